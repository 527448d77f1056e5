//! Measures for how long sends have been queueing for each lane, before they become messages.
//!
//! A lane has a backlog from the step that fills its share or leaves a taken send waiting, until one finds
//! room for all that the store has. That needs no word of the connector's, and no send has waited longer.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::LedgerId;
use tokio::time::Instant;

/// By destination, when its backlog began.
#[derive(Default)]
pub struct Backlogs(BTreeMap<LedgerId, Instant>);

impl Backlogs {
    /// Notes whether a step that asked for the sends to `destination` has left any, here or in the store.
    pub fn on_take(&mut self, destination: LedgerId, has_left_any: bool, now: Instant) {
        if has_left_any {
            self.0.entry(destination).or_insert(now);
        } else {
            self.0.remove(&destination);
        }
    }

    /// The backlog that has lasted longest.
    pub fn longest(&self, now: Instant) -> Option<(LedgerId, Duration)> {
        self.0.iter().min_by_key(|(_, since)| **since).map(|(lane, since)| (*lane, now - *since))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_lasts_until_a_step_leaves_nothing() {
        let (mut backlogs, start) = (Backlogs::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        for (second, lane, has_left_any) in
            [(0, 1, true), (1, 2, true), (2, 2, true), (3, 1, false)]
        {
            backlogs.on_take(LedgerId(lane), has_left_any, at(second));
        }
        assert_eq!(backlogs.longest(at(11)), Some((LedgerId(2), Duration::from_secs(10))));
        backlogs.on_take(LedgerId(2), false, at(12));
        assert_eq!(backlogs.longest(at(12)), None);
    }
}
