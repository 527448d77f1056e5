//! Whether the faults in force leave a network what it needs to deliver on every lane.
//!
//! It needs, of its sound nodes: in each ledger, a quorum of replicas that hear a quorum; for each
//! destination, a relayer that serves it and reaches those of every ledger; and a quorum of validators
//! that each reach those of every ledger, and that relayer, directly or through one other. Delay is
//! always tolerated.

use std::collections::BTreeMap;

use tidewater_net::{NodeName, Shard};
use tidewater_protocol::quorum;

use super::links::condition;
use crate::scenario::Episode;

pub fn tolerates(nodes: &[NodeName], in_force: &[&Episode]) -> bool {
    let sound = |node: &NodeName| !in_force.iter().any(|episode| episode.disables(*node));
    let open = |link| !condition(in_force.iter().copied(), link).cut;
    let linked = |a: NodeName, b: NodeName| open((a, b)) && open((b, a));

    let (mut ledgers, mut validators, mut relayers) = (BTreeMap::new(), Vec::new(), Vec::new());
    for &node in nodes {
        match node {
            NodeName::Replica(ledger, _) => ledgers.entry(ledger).or_insert(Vec::new()).push(node),
            NodeName::Validator(_) => validators.push(node),
            NodeName::Relayer(_) => relayers.push(node),
            NodeName::Archive(_) => {}
            NodeName::Database(_) | NodeName::Chain(_) if sound(&node) => {}
            NodeName::Database(_) | NodeName::Chain(_) => return false,
        }
    }

    for replicas in ledgers.values_mut() {
        let needed = quorum(replicas.len());
        let alive: Vec<_> = replicas.iter().copied().filter(sound).collect();
        let peers = |replica| alive.iter().filter(|&&peer| linked(replica, peer)).count();
        *replicas = alive.iter().copied().filter(|&replica| peers(replica) >= needed).collect();
        if replicas.len() < needed {
            return false;
        }
    }

    let needed = quorum(validators.len());
    let useful = |node: &NodeName| {
        let reaches = |replicas: &Vec<_>| replicas.iter().any(|&replica| linked(*node, replica));
        sound(node) && ledgers.values().all(reaches)
    };
    validators.retain(useful);
    let counts = (relayers.len() as u16, ledgers.keys().next_back().map_or(0, |last| last.0 + 1));
    relayers.retain(useful);
    relayers.retain(|&relayer| {
        let near: Vec<_> = validators.iter().filter(|&&it| linked(relayer, it)).collect();
        let heard = |validator: &&NodeName| near.iter().any(|&&it| linked(it, **validator));
        validators.iter().filter(heard).count() >= needed
    });
    ledgers.keys().all(|&destination| {
        let serves = |index| {
            Shard::by_default(index, counts.0, counts.1).is_none_or(|it| it.serves(destination))
        };
        relayers.iter().any(|it| matches!(it, NodeName::Relayer(index) if serves(*index)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;
    use crate::seed::Seed;

    fn tolerated(faults: &[(&str, &str)]) -> bool {
        let mut text = String::from("[[phase]]\nname = 'x'\nseconds = 1\nrate = 1\n");
        for (verb, who) in faults {
            text += &format!("[[fault]]\nat = 0\ndo = '{verb}'\nwho = ['{who}']\n");
        }
        let episodes = text.parse::<Scenario>().unwrap().episodes(Seed(0));
        tolerates(&tidewater_deploy::Shape::default().nodes(&[]), &Vec::from_iter(&episodes))
    }

    #[test]
    fn thirteen_validators_a_replica_of_each_ledger_and_all_relayers_but_one_may_fail() {
        assert!(tolerated(&[
            ("kill", "validator/0..9"),
            ("partition", "validator/8..12"),
            ("pause", "ledger/0..5/2"),
            ("partition", "relayer/0..1"),
        ]));
    }

    #[test]
    fn sharded_relayers_may_fail_while_each_destination_keeps_one() {
        let tolerated = |who: &str| {
            let text = format!(
                "network = {{ ledgers = 12, relayers = 12 }}\nphase = [{{ seconds = 1, rate = 1 }}]\n\
                 fault = [{{ at = 0, do = 'kill', who = [{who}] }}]"
            );
            let episodes = text.parse::<Scenario>().unwrap().episodes(Seed(0));
            let shape = tidewater_deploy::Shape { ledgers: 12, relayers: 12, ..Default::default() };
            tolerates(&shape.nodes(&[]), &Vec::from_iter(&episodes))
        };
        assert!(tolerated("'relayer/1..4', 'relayer/7..10'"));
        assert!(!tolerated("'relayer/3..5'"));
    }

    #[test]
    fn one_more_of_any_kind_is_too_many() {
        assert!(!tolerated(&[("kill", "validator/0..12"), ("pause", "validator/39")]));
        assert!(!tolerated(&[("kill", "ledger/3/0"), ("partition", "ledger/3/1")]));
        assert!(!tolerated(&[("kill", "relayer/0..1"), ("partition", "relayer/2")]));
        assert!(!tolerated(&[("partition", "validator/0..19")]));
        assert!(!tolerated(&[("partition", "ledger/5")]));
    }
}
