//! How a scenario's traffic is spread over the lanes: a Zipf law over a ranking that the seed decides.

use rand::seq::SliceRandom;

use super::{Scenario, Traffic};
use crate::seed::Seed;

impl Scenario {
    /// Each lane that `traffic` uses, as source and destination, with its weight. The heaviest is first.
    /// The same lanes are busy in every phase.
    pub fn lane_weights(&self, traffic: &Traffic, seed: Seed) -> Vec<((u16, u16), f64)> {
        let mut ranked = Vec::from_iter(Traffic::ordinary(self.ledgers()).lanes());
        ranked.shuffle(&mut seed.stream("lanes", 0));
        ranked.retain(|(from, to)| traffic.from.contains(from) && traffic.to.contains(to));
        ranked.into_iter().zip((1..).map(|rank| f64::from(rank).powf(-traffic.lane_skew))).collect()
    }

    /// By ledger, how many messages it is expected to send in all the phases.
    pub fn messages_by_source(&self, seed: Seed) -> Vec<f64> {
        let mut messages = vec![0.0; self.ledgers().into()];
        for phase in &self.phases {
            let lanes = self.lane_weights(&phase.traffic, seed);
            let total: f64 = lanes.iter().map(|(_, weight)| weight).sum();
            for ((source, _), weight) in lanes {
                messages[usize::from(source)] += phase.messages() * weight / total;
            }
        }
        messages
    }
}
