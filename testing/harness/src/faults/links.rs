//! What partitions, delays and throttles do to each link. Cuts prevail, and delays that overlap add up.

use std::collections::BTreeSet;
use std::time::Instant;

use tidewater_net::NodeName;

use super::cluster::{Cluster, turning_points};
use super::proxy::{Link, Proxy};
use super::shaped_link::Condition;
use super::throttle;
use crate::scenario::{Action, Episode};

/// The links that any episode ever touches.
pub fn affected(episodes: &[Episode], everyone: &[NodeName]) -> BTreeSet<Link> {
    // A database has no link but the one to its own agent, which no fault touches. Nor has a chain.
    let nodes =
        || everyone.iter().filter(|it| !matches!(it, NodeName::Database(_) | NodeName::Chain(_)));
    let links = nodes().flat_map(|&from| nodes().map(move |&to| (from, to)));
    links.filter(|&link| episodes.iter().any(|episode| touches(episode, link))).collect()
}

/// A link's condition while these episodes are in force.
pub fn condition<'a>(in_force: impl IntoIterator<Item = &'a Episode>, link: Link) -> Condition {
    let mut condition = Condition::default();
    let in_force = Vec::from_iter(in_force.into_iter().filter(|episode| touches(episode, link)));
    for episode in &in_force {
        match episode.action {
            Action::Delay { by, jitter, .. } => {
                condition.delay += by;
                condition.jitter += jitter;
            }
            Action::Partition { .. } => condition.cut = true,
            _ => {}
        }
    }
    condition.bytes_per_s =
        [link.0, link.1].map(|node| throttle::of(node, in_force.iter().copied()).bytes_per_s);
    condition
}

pub fn play(cluster: &Cluster, proxy: &Proxy, start: Instant) {
    let on_links = |episode: &Episode| {
        matches!(
            episode.action,
            Action::Partition { .. } | Action::Delay { .. } | Action::Throttle(_)
        )
    };
    let episodes = || cluster.episodes.iter().enumerate().filter(|(_, episode)| on_links(episode));
    for time in turning_points(episodes().map(|(_, episode)| episode)) {
        if !cluster.wait_until(start + time) {
            return;
        }
        let in_force: Vec<_> = cluster.episodes.iter().filter(|it| it.covers(time)).collect();
        proxy.set(|link| condition(in_force.iter().copied(), link));
        // A throttle's beginning and end are recorded by its nodes.
        for (number, episode) in
            episodes().filter(|(_, it)| !matches!(it.action, Action::Throttle(_)))
        {
            if episode.start == time {
                cluster.began(number);
            }
            if episode.end == Some(time) {
                cluster.released(number, episode.who.len());
            }
        }
    }
}

fn touches(episode: &Episode, (sender, receiver): Link) -> bool {
    let (others, both_ways) = match &episode.action {
        Action::Partition { from, one_way } => (from, !one_way),
        Action::Delay { from, .. } => (from, true),
        Action::Throttle(throttle) if throttle.bytes_per_s.is_some() => (&None, true),
        _ => return false,
    };
    let crosses = |inside, outside| {
        episode.who.contains(inside)
            && others.as_ref().map_or(!episode.who.contains(outside), |it| it.contains(outside))
    };
    sender != receiver && (crosses(&sender, &receiver) || both_ways && crosses(&receiver, &sender))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const NODES: [NodeName; 3] =
        [NodeName::Validator(0), NodeName::Validator(1), NodeName::Relayer(0)];

    fn on(who: &[NodeName], action: Action) -> Episode {
        Episode { start: Duration::ZERO, end: None, action, who: who.to_vec() }
    }

    #[test]
    fn a_one_way_partition_loses_only_what_its_nodes_send_outside() {
        let [a, b, c] = NODES;
        let cut = [on(&[a, b], Action::Partition { from: None, one_way: true })];
        assert_eq!(affected(&cut, &NODES), BTreeSet::from([(a, c), (b, c)]));
    }

    #[test]
    fn delays_that_overlap_add_up_each_way() {
        let [a, b, c] = NODES;
        let ms = Duration::from_millis;
        let delays = [
            on(&[a], Action::Delay { from: None, by: ms(40), jitter: ms(1) }),
            on(&[b], Action::Delay { from: Some(vec![a]), by: ms(80), jitter: ms(2) }),
        ];
        let both = Condition { delay: ms(120), jitter: ms(3), ..Condition::default() };
        assert_eq!([(a, b), (b, a)].map(|link| condition(&delays, link)), [both; 2]);
        assert_eq!(condition(&delays, (c, a)).delay, ms(40));
        assert_eq!(condition(&delays, (b, c)), Condition::default());
    }
}
