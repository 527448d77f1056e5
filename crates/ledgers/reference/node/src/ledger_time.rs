//! The rules for the ledger's time and for the time used in pruning. Clock readings are arguments.
//!
//! Header timestamps never decrease, so a ledger whose time jumps ahead cannot return. Its time is
//! therefore the median of its replicas' clocks only while the validators' median agrees with that.
//! Until the validators have answered, it is also bounded by [`BlockTimeBound`].

use std::collections::VecDeque;

/// Returns `own_ms`, or the validators' offset if the two differ by more than `skew_ms`.
pub fn corrected_ms(own_ms: i64, validators_ms: Option<i64>, skew_ms: u64) -> i64 {
    validators_ms.filter(|theirs| theirs.abs_diff(own_ms) > skew_ms).unwrap_or(own_ms)
}

/// The latest time that a replica uses while no validator has confirmed any wall clock: that of the
/// blocks which it has seen, advanced by its monotonic clock.
#[derive(Default)]
pub struct BlockTimeBound {
    /// How far that time is ahead of the monotonic clock.
    offset_ms: Option<i64>,
}

/// The allowance for the age of the first block. It is granted once, since a step for each block
/// would add up to any leap.
const FIRST_STEP_MS: i64 = 1000;

impl BlockTimeBound {
    /// Takes the newest block's time, and returns the bound as an offset from `monotonic_ms`. Genesis
    /// has no time, and bounds nothing.
    pub fn offset_ms(&mut self, monotonic_ms: u64, block_ms: u64) -> Option<i64> {
        if block_ms > 0 {
            let seen_ms = block_ms.wrapping_sub(monotonic_ms).cast_signed();
            let first_ms = seen_ms.saturating_add(FIRST_STEP_MS);
            self.offset_ms = Some(self.offset_ms.map_or(first_ms, |known| known.max(seen_ms)));
        }
        self.offset_ms
    }
}

/// Measures the age of blocks on the monotonic clock, so that a wrong wall clock cannot cause early
/// pruning. Only the time for which the replica has run counts, in this process and in earlier ones.
pub struct RetentionTimer {
    retention_ms: u64,
    /// Pairs of monotonic time and the newest block's timestamp, oldest first.
    samples: VecDeque<(u64, u64)>,
    expired_ms: Option<u64>,
}

/// The number of samples in one retention period.
const SAMPLES: u64 = 1000;

impl RetentionTimer {
    pub fn new(retention_ms: u64) -> Self {
        Self { retention_ms, samples: VecDeque::new(), expired_ms: None }
    }

    /// Continues from the [`ages`](Self::ages) that an earlier process had measured.
    pub fn resume(mut self, ages: &[(u64, u64)], monotonic_ms: u64) -> Self {
        let sample =
            |&(age_ms, block_ms): &(u64, u64)| (monotonic_ms.saturating_sub(age_ms), block_ms);
        self.samples = ages.iter().map(sample).collect();
        self
    }

    /// Pairs of an age and the timestamp of a block that is at least so old, oldest first.
    pub fn ages(&self, monotonic_ms: u64) -> Vec<(u64, u64)> {
        let expired = self.expired_ms.map(|block_ms| (self.retention_ms, block_ms));
        let age =
            |&(then_ms, block_ms): &(u64, u64)| (monotonic_ms.saturating_sub(then_ms), block_ms);
        expired.into_iter().chain(self.samples.iter().map(age)).collect()
    }

    /// Records the newest block's timestamp, and returns the latest time that pruning may use as
    /// the present. This replica has held, for a retention period, every block that is that much
    /// older.
    pub fn latest_present_ms(&mut self, monotonic_ms: u64, block_ms: u64) -> u64 {
        let age_ms = |&(then_ms, _): &(u64, u64)| monotonic_ms.saturating_sub(then_ms);
        if self.samples.back().is_none_or(|last| age_ms(last) > self.retention_ms / SAMPLES) {
            self.samples.push_back((monotonic_ms, block_ms));
        }
        while let Some((_, then)) = self.samples.pop_front_if(|it| age_ms(it) >= self.retention_ms)
        {
            self.expired_ms = Some(then);
        }
        // Later blocks may have the same timestamp, so only strictly earlier times are safe.
        self.expired_ms.map_or(0, |it| it.saturating_add(self.retention_ms).saturating_sub(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: i64 = 3_600_000;

    #[test]
    fn a_clock_is_corrected_only_beyond_the_skew() {
        assert_eq!(corrected_ms(0, Some(2000), 2000), 0);
        assert_eq!(corrected_ms(0, Some(-HOUR_MS), 2000), -HOUR_MS);
        assert_eq!(corrected_ms(HOUR_MS, Some(5), 2000), 5);
        assert_eq!(corrected_ms(7, None, 2000), 7);
    }

    #[test]
    fn blocks_that_are_dated_at_the_bound_never_push_it_ahead() {
        let (mut bound, true_ms, wrong_ms) =
            (BlockTimeBound::default(), 5000, 5000 + HOUR_MS as u64);
        assert_eq!(bound.offset_ms(wrong_ms, 0), None);
        let mut block_ms = true_ms;
        for elapsed_ms in (0..600_000).step_by(40) {
            let offset_ms = bound.offset_ms(wrong_ms + elapsed_ms, block_ms).unwrap();
            block_ms = (wrong_ms + elapsed_ms).saturating_add_signed(offset_ms);
            assert_eq!(block_ms, true_ms + elapsed_ms + 1000);
        }
        // It follows a block that the others have made final.
        assert_eq!(bound.offset_ms(wrong_ms, wrong_ms + 7), Some(7));
    }

    #[test]
    fn a_restart_keeps_the_ages_and_adds_nothing_for_the_time_between() {
        let mut timer = RetentionTimer::new(10_000);
        (0..=6).for_each(|s| assert_eq!(timer.latest_present_ms(1000 * s, 1 + s), 0));
        let later_ms = HOUR_MS as u64;
        let mut timer = RetentionTimer::new(10_000).resume(&timer.ages(6000), later_ms);
        assert_eq!(timer.latest_present_ms(later_ms + 3999, later_ms), 0);
        assert_eq!(timer.latest_present_ms(later_ms + 4000, later_ms), 10_000);
    }

    #[test]
    fn a_leap_of_block_time_prunes_nothing_before_its_retention_has_elapsed() {
        let (retention_ms, leap_ms) = (600_000, HOUR_MS as u64);
        let mut timer = RetentionTimer::new(retention_ms);
        for now_ms in (0..3 * retention_ms).step_by(1000) {
            let time_of = |at_ms| 1 + if at_ms < 45_000 { at_ms } else { at_ms + leap_ms };
            let present_ms = timer.latest_present_ms(now_ms, time_of(now_ms));
            let expected = now_ms.checked_sub(retention_ms).map_or(0, |then| time_of(then) - 1);
            assert_eq!(present_ms.saturating_sub(retention_ms), expected);
        }
    }
}
