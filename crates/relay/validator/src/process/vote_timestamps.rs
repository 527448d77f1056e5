//! A ring buffer of the times at which this validator released its votes, for reporting when a
//! message was certified. It is in memory only, and no decision depends on it.

use std::collections::{BTreeMap, VecDeque};

use tidewater_protocol::{Height, LedgerId};

/// The entries kept for each source: five minutes' worth at 50 checkpoints a second.
const VOTES: usize = 1 << 14;

/// For each source, ascending heights with the Unix time of each vote in milliseconds.
#[derive(Default)]
pub(super) struct VoteTimestamps(BTreeMap<LedgerId, VecDeque<(Height, u64)>>);

impl VoteTimestamps {
    pub fn note(&mut self, source: LedgerId, height: Height, now_ms: u64) {
        let votes = self.0.entry(source).or_default();
        if votes.back().is_none_or(|(newest, _)| *newest < height) {
            if votes.len() == VOTES {
                votes.pop_front();
            }
            votes.push_back((height, now_ms));
        }
    }

    /// The time of the first vote at `height` or above, unless that may have been forgotten.
    pub fn voted_ms(&self, source: LedgerId, height: Height) -> Option<u64> {
        let votes = self.0.get(&source)?;
        let first = votes.partition_point(|(voted, _)| *voted < height);
        votes.get(first).filter(|_| first > 0 || votes.len() < VOTES).map(|(_, time_ms)| *time_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_has_the_time_of_the_first_vote_that_covers_it_or_none() {
        let (mut timestamps, source) = (VoteTimestamps::default(), LedgerId(0));
        for (height, now_ms) in [(10, 100), (20, 200), (15, 300), (20, 400)] {
            timestamps.note(source, Height(height), now_ms);
        }
        let times = [1, 10, 15, 21].map(|height| timestamps.voted_ms(source, Height(height)));
        assert_eq!(times, [Some(100), Some(100), Some(200), None]);

        (0..VOTES as u64).for_each(|later| timestamps.note(source, Height(21 + later), 500));
        assert_eq!(timestamps.voted_ms(source, Height(15)), None);
    }
}
