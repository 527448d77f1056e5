//! A scenario's faults as they occur under one seed, with every repetition expanded and every
//! `pick` drawn.

use std::time::Duration;

use rand::seq::index;
use tidewater_net::NodeName;
use tidewater_protocol::LedgerId;

use super::{Action, Behaviour, Scenario, names::ledger_of};
use crate::seed::Seed;

/// One occurrence of a fault. Times count from the start of the first phase.
#[derive(Clone, Debug, PartialEq)]
pub struct Episode {
    /// When it begins.
    pub start: Duration,
    /// When it ends, if it does. That may be after the last phase.
    pub end: Option<Duration>,
    /// What happens.
    pub action: Action,
    /// The nodes that are affected, in the order in which the file names them. For a join, they
    /// are the new replicas.
    pub who: Vec<NodeName>,
}

impl Episode {
    /// Whether it is in force at `time`.
    pub fn covers(&self, time: Duration) -> bool {
        self.start <= time && self.end.is_none_or(|end| time < end)
    }

    /// Its part that affects `nodes`. Each attacker keeps its behaviour.
    pub fn among(&self, nodes: &[NodeName]) -> Self {
        let mut part = self.clone();
        part.who.retain(|it| nodes.contains(it));
        if let Action::Byzantine(behaviours) = &mut part.action {
            let own = self.attackers().filter(|(node, _)| nodes.contains(node));
            *behaviours = own.map(|(_, behaviour)| behaviour).collect();
        }
        part
    }

    /// Whether the episode kills or pauses `node` or makes it Byzantine, as opposed to affecting
    /// its links or its membership.
    pub fn disables(&self, node: NodeName) -> bool {
        matches!(
            self.action,
            Action::Kill(_)
                | Action::Failover { .. }
                | Action::Pause
                | Action::Byzantine(..)
                | Action::Capture(_)
        ) && self.who.contains(&node)
    }

    /// Whether it slows `node`.
    pub fn throttles(&self, node: NodeName) -> bool {
        matches!(self.action, Action::Throttle(_)) && self.who.contains(&node)
    }

    /// Whether it hands `node`'s key to the attacker of a captured ledger.
    pub fn captures(&self, node: NodeName) -> bool {
        matches!(self.action, Action::Capture(_)) && self.who.contains(&node)
    }

    /// The ledgers that it captures.
    pub fn captured(&self) -> impl Iterator<Item = LedgerId> {
        self.ledgers().filter(|_| matches!(self.action, Action::Capture(_)))
    }

    /// The ledgers that it hits, if it is aimed at whole ledgers.
    pub fn ledgers(&self) -> impl Iterator<Item = LedgerId> {
        self.who.iter().filter_map(|&node| match node {
            NodeName::Replica(ledger, 0) => Some(ledger),
            _ => None,
        })
    }

    /// The ledgers of which it kills any process.
    pub fn killed_ledgers(&self) -> impl Iterator<Item = LedgerId> {
        let kills = matches!(self.action, Action::Kill(_) | Action::Failover { .. });
        self.who.iter().filter(move |_| kills).filter_map(|&node| ledger_of(node))
    }

    /// Each attacker with the behaviour dealt to it. Empty unless the action is Byzantine.
    pub fn attackers(&self) -> impl Iterator<Item = (NodeName, Behaviour)> {
        let behaviours = match &self.action {
            Action::Byzantine(behaviours) => behaviours.as_slice(),
            _ => &[],
        };
        self.who.iter().copied().zip(behaviours.iter().copied().cycle())
    }
}

impl Scenario {
    /// All occurrences of all faults, by their start, and in the file's order at one moment.
    pub fn episodes(&self, seed: Seed) -> Vec<Episode> {
        let mut episodes = Vec::new();
        for (number, fault) in (0..).zip(&self.faults) {
            let mut draws = seed.stream("fault", number);
            let targets = fault.targets();
            let busiest = fault.busiest.then(|| self.busiest(&targets, fault.pick, seed));
            for start in fault.starts(self.length()) {
                let mut drawn = busiest.clone().unwrap_or_else(|| {
                    index::sample(&mut draws, targets.len(), fault.pick).into_vec()
                });
                drawn.sort_unstable();
                episodes.push(Episode {
                    start,
                    end: fault.lasts.map(|lasts| start + lasts),
                    action: fault.action.clone(),
                    who: drawn.into_iter().flat_map(|place| targets[place]).copied().collect(),
                });
            }
        }
        episodes.sort_by_key(|episode| episode.start);
        let joins = episodes.iter_mut().filter(|it| matches!(it.action, Action::Join(_)));
        for (ledger, join) in (self.network.ledgers..).map(LedgerId).zip(joins) {
            join.who = (0..self.network.replicas).map(|it| NodeName::Replica(ledger, it)).collect();
        }
        episodes
    }

    /// The places of the `count` targets whose ledgers send the most.
    fn busiest(&self, targets: &[&[NodeName]], count: usize, seed: Seed) -> Vec<usize> {
        let messages = self.messages_by_source(seed);
        let sent =
            |place: usize| ledger_of(targets[place][0]).map_or(0.0, |it| messages[it.index()]);
        let mut places = Vec::from_iter(0..targets.len());
        places.sort_by(|&one, &other| sent(other).total_cmp(&sent(one)));
        places.truncate(count);
        places
    }
}
