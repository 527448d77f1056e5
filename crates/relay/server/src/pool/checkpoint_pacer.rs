//! Delay-based congestion control, as in LEDBAT, for a ledger's checkpoints in a wide network.
//!
//! Every validator and relayer verifies every checkpoint, and each lane that moved in it needs a delivery.
//! Among many ledgers that is most of their work, and it does not shrink when they fall behind. So a ledger
//! that receives late certificates makes its own checkpoints at every second, fourth or eighth tick only.
//!
//! The interval is never more than half of a delay that was seen lately. The delay is the median over the
//! sources that deliver steadily, less the least such median, so neither a few captured sources nor a
//! distant or wrong clock sets it. With few such sources nothing changes. Safety does not depend on this.

use std::collections::BTreeMap;

use tidewater_connector::MAX_CHECKPOINT_STRIDE;
use tidewater_protocol::LedgerId;

/// The fewest steady sources whose median counts.
const FEWEST_SOURCES: usize = 8;
/// A source delivers steadily while its certificates are less than this far apart.
const STEADY_MS: u64 = 8000;
/// The time constant with which a delay is forgotten.
const MEMORY_MS: u64 = 8000;
/// A longer delay counts as this one, so that it is forgotten as soon.
const LONGEST_DELAY_MS: u64 = 5000;
/// A shorter delay ends a spell of lateness.
const LATE_MS: u64 = 500;
/// A delay counts only as far as its spell has outlasted this. A change of committee causes a shorter one.
const BRIEF_SPELL_MS: u64 = 2000;
/// The base delay rises by this fraction of the time that passes, since a clock or a route can change.
const BASE_AGEING: u64 = 32;

/// The newest certificate of a source.
struct Sample {
    checkpoint_ms: u64,
    applied_ms: u64,
    /// Whether it came soon after another. The first after a pause may be old without being late.
    is_steady: bool,
}

/// Measures how late certificates reach a ledger. All times are that ledger's, in Unix milliseconds.
#[derive(Default)]
pub struct CheckpointPacer {
    samples: BTreeMap<LedgerId, Sample>,
    /// The least median age, and when it was measured.
    base: Option<(i64, u64)>,
    /// The greatest recent excess over that, and when it was measured.
    peak: (u64, u64),
    /// When the present spell of lateness began.
    late_since: Option<u64>,
}

impl CheckpointPacer {
    /// Takes the source and the checkpoint's time of each delivery that a block of `now_ms` has applied.
    pub(super) fn on_block(&mut self, now_ms: u64, applied: impl Iterator<Item = (LedgerId, u64)>) {
        self.samples.retain(|_, it| now_ms.saturating_sub(it.applied_ms) < STEADY_MS);
        let mut has_news = false;
        for (source, checkpoint_ms) in applied {
            let last = self.samples.get(&source).map(|it| it.checkpoint_ms);
            if last < Some(checkpoint_ms) {
                let is_steady = last.is_some();
                self.samples
                    .insert(source, Sample { checkpoint_ms, applied_ms: now_ms, is_steady });
                has_news = true;
            }
        }
        let Some(age_ms) = has_news.then(|| self.median_age_ms()).flatten() else { return };
        let aged = |(base, at): (i64, u64)| {
            base.saturating_add_unsigned(now_ms.saturating_sub(at) / BASE_AGEING)
        };
        let Some(base_ms) = self.base.map(aged).filter(|base| *base < age_ms) else {
            (self.base, self.late_since) = (Some((age_ms, now_ms)), None);
            return;
        };
        let delay_ms = age_ms.abs_diff(base_ms).min(LONGEST_DELAY_MS);
        self.late_since = (delay_ms >= LATE_MS).then(|| self.late_since.unwrap_or(now_ms));
        let spell_ms = self.late_since.map_or(0, |since| now_ms.saturating_sub(since));
        let delay_ms = delay_ms.min(spell_ms.saturating_sub(BRIEF_SPELL_MS));
        if delay_ms >= self.delay_ms(now_ms) {
            self.peak = (delay_ms, now_ms);
        }
    }

    /// The time between the ledger's checkpoints, which is `tick_ms` times a power of two. Checkpoints
    /// at its multiples coincide with those of all ledgers that are slowed no more.
    pub fn interval_ms(&self, tick_ms: u64, now_ms: u64) -> u64 {
        let most_ticks = self.delay_ms(now_ms) / 2 / tick_ms.max(1);
        tick_ms << most_ticks.clamp(1, MAX_CHECKPOINT_STRIDE).ilog2()
    }

    fn median_age_ms(&self) -> Option<i64> {
        let steady = self.samples.values().filter(|it| it.is_steady);
        let age = |it: &Sample| (it.applied_ms as i64).saturating_sub_unsigned(it.checkpoint_ms);
        let mut ages = Vec::from_iter(steady.map(age));
        let middle = ages.len().saturating_sub(1) / 2;
        (ages.len() >= FEWEST_SOURCES).then(|| *ages.select_nth_unstable(middle).1)
    }

    fn delay_ms(&self, now_ms: u64) -> u64 {
        let (peak_ms, at) = self.peak;
        (peak_ms as f64 / (now_ms.saturating_sub(at) as f64 / MEMORY_MS as f64).exp()) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK_MS: u64 = 250;

    struct Ledger(CheckpointPacer, u64);

    impl Ledger {
        /// A ledger that has had timely certificates of so many `sources`.
        fn among(sources: u16) -> Self {
            let mut ledger = Self(CheckpointPacer::default(), 1 << 40);
            assert_eq!(ledger.run(8, sources, |_| 100), TICK_MS);
            ledger
        }

        /// Plays `rounds` in which each source's certificate has its `age`, and returns the last interval.
        fn run(&mut self, rounds: u64, sources: u16, age: impl Fn(u16) -> u64) -> u64 {
            let Self(pacer, now_ms) = self;
            for _ in 0..rounds {
                *now_ms += TICK_MS;
                pacer.on_block(*now_ms, (0..sources).map(|it| (LedgerId(it), *now_ms - age(it))));
            }
            pacer.interval_ms(TICK_MS, *now_ms)
        }
    }

    #[test]
    fn late_certificates_lengthen_the_interval_until_they_are_timely_again() {
        let mut ledger = Ledger::among(63);
        let intervals = [1000, 1700, 3200, 9000].map(|age| ledger.run(16 + age / 300, 63, |_| age));
        assert_eq!(intervals, [1, 2, 4, 8].map(|it| it * TICK_MS));
        assert_eq!(ledger.run(60, 63, |_| 100), TICK_MS);
    }

    #[test]
    fn neither_half_of_the_sources_nor_a_small_network_slows_a_ledger() {
        assert_eq!(Ledger::among(8).run(40, 8, |it| if it < 4 { 5000 } else { 100 }), TICK_MS);
        assert_eq!(Ledger::among(7).run(40, 7, |_| 5000), TICK_MS);
    }

    #[test]
    fn a_brief_stall_slows_no_ledger() {
        let mut ledger = Ledger::among(63);
        ledger.1 += 3000;
        assert_eq!(ledger.run(8, 63, |_| 3000), TICK_MS);
    }

    #[test]
    fn the_old_certificates_at_the_end_of_an_outage_are_not_late() {
        let mut ledger = Ledger::among(63);
        ledger.1 += 600_000;
        assert_eq!(ledger.run(1, 63, |_| 300_000), TICK_MS);
    }

    #[test]
    fn a_clock_that_is_ahead_slows_no_ledger_for_good() {
        assert_eq!(Ledger(CheckpointPacer::default(), 1 << 40).run(8, 63, |_| 9000), TICK_MS);
        assert_eq!(Ledger::among(63).run(400, 63, |_| 3000), TICK_MS);
    }
}
