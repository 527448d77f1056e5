//! Chooses the few checkpoints that get a BLS vote after their batch vote.
//!
//! Roots are cumulative, so one aggregate certificate proves every earlier message. Validators
//! must choose the same checkpoints without talking, so each takes the first of every window of
//! the source's own time, and the last before a silence. Only votes that have left are signed
//! again, so a BLS vote needs no write to the write-ahead log and can break no rule.
//! Whatever times a source claims, it gets at most one BLS vote in each pass.

use std::{collections::BTreeMap, time::Duration};

use tidewater_proof::{Checkpoint, LedgerId, Vote};

/// Each window of so many milliseconds of a source's time gets one aggregate certificate.
const WINDOW_MS: u64 = 500;

/// The batch votes that await a BLS vote, by source.
#[derive(Debug, Default)]
pub struct BlsSchedule(BTreeMap<LedgerId, Pending>);

#[derive(Debug)]
struct Pending {
    /// The highest vote.
    last: Vote,
    /// The first vote of the newest window, until it is taken.
    first_in_window: Option<Vote>,
    is_last_taken: bool,
    /// Whether there has been no vote since the last pass.
    is_quiet: bool,
}

impl BlsSchedule {
    /// How often to call [`Self::take_due`]: twice in each window, so that none is missed.
    pub const PASS: Duration = Duration::from_millis(WINDOW_MS / 2);

    /// Notes a vote that was released.
    pub fn on_vote(&mut self, vote: Vote) {
        let checkpoint = &vote.checkpoint;
        let known = self.0.get_mut(&checkpoint.source);
        if known.as_ref().is_some_and(|it| it.last.checkpoint.position() >= checkpoint.position()) {
            return;
        }
        let window = |it: &Checkpoint| (it.era, it.epoch, it.time_ms / WINDOW_MS);
        // A handover has had its BLS vote already.
        let is_last_taken = vote.signature.bls().is_some();
        let first_in_window = match known {
            _ if is_last_taken => None,
            Some(it) if window(&it.last.checkpoint) == window(checkpoint) => {
                it.first_in_window.take()
            }
            _ => Some(vote.clone()),
        };
        let source = checkpoint.source;
        self.0.insert(
            source,
            Pending { last: vote, first_in_window, is_last_taken, is_quiet: false },
        );
    }

    /// The votes to cast again with BLS: at most one for each source.
    pub fn take_due(&mut self) -> Vec<Vote> {
        let due = |it: &mut Pending| {
            let is_quiet = std::mem::replace(&mut it.is_quiet, true);
            let last = || (is_quiet && !it.is_last_taken).then(|| it.last.clone());
            let due = it.first_in_window.take().or_else(last)?;
            it.is_last_taken |= due == it.last;
            Some(due)
        };
        self.0.values_mut().filter_map(due).collect()
    }
}

#[cfg(test)]
mod tests {
    use tidewater_proof::testing::{Testnet, batch_vote};
    use tidewater_proof::{Height, LedgerId};

    use super::*;

    /// The times of the checkpoints that are chosen, when passes begin at `phase_ms`.
    fn chosen(times_ms: &[u64], heard_at_ms: impl Fn(usize) -> u64, phase_ms: u64) -> Vec<u64> {
        let network = Testnet::new(4, 2);
        let first = network.source(LedgerId(0)).cut().checkpoint();
        let (mut schedule, mut chosen) = (BlsSchedule::default(), Vec::new());
        for now_ms in 0..4000 {
            for (index, &time_ms) in times_ms.iter().enumerate() {
                if heard_at_ms(index) == now_ms {
                    let checkpoint =
                        Checkpoint { height: Height(index as u64), time_ms, ..first.clone() };
                    schedule.on_vote(batch_vote(&checkpoint, &[], &network.genesis.committee, 0));
                }
            }
            if now_ms % BlsSchedule::PASS.as_millis() as u64 == phase_ms {
                chosen.extend(schedule.take_due().iter().map(|vote| vote.checkpoint.time_ms));
            }
        }
        chosen
    }

    #[test]
    fn validators_with_any_clocks_choose_the_same_checkpoints_and_the_last_before_a_silence() {
        let times = Vec::from_iter((0..1700).step_by(30));
        for (delay_ms, phase_ms) in [(0, 0), (7, 100), (900, 249)] {
            let chosen = chosen(&times, |index| times[index] + delay_ms, phase_ms);
            assert_eq!(chosen, [0, 510, 1020, 1500, 1680]);
        }
    }

    #[test]
    fn a_source_whose_time_leaps_gets_one_bls_vote_in_each_pass() {
        let times = Vec::from_iter((0..200).map(|index| index * WINDOW_MS));
        assert_eq!(chosen(&times, |index| 5 * index as u64, 249).len(), 4);
    }
}
