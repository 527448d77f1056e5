//! Measures how old a chain's newest final block usually gets before there is a newer one. Commands
//! need that to tell a chain whose finality is slow from one that has halted.
//!
//! The lag is measured on the chain's own clock, so that no error of a clock passes for slow finality.

/// The most of a new block's age that counts as lag. The rest shows that the chain's clock is slow.
const MAX_ARRIVAL_MS: u64 = 5000;

/// What the last two final blocks show. Each figure is the lesser of two, so that one halt or one
/// slow read does not count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChainTiming {
    pub finality_lag_ms: u64,
    /// How far the chain's clock is behind this sealer's monotonic one, if it is slow.
    pub slow_by_ms: Option<i64>,
}

#[derive(Clone, Copy)]
struct Sample {
    final_ms: u64,
    /// How old the final block before it had got, by the chain's clock.
    age_ms: u64,
    /// How far the chain's newest block was behind the monotonic clock.
    behind_ms: i64,
}

#[derive(Default)]
pub struct FinalityLag {
    last: Option<Sample>,
}

impl FinalityLag {
    /// Takes the times of a new final block and of the chain's newest block, the monotonic time, and the
    /// correction that makes that the validators' time.
    pub fn on_final_block(
        &mut self,
        final_ms: u64,
        newest_ms: u64,
        monotonic_ms: u64,
        correction_ms: i64,
    ) -> ChainTiming {
        let age_ms = newest_ms.saturating_sub(self.last.map_or(final_ms, |it| it.final_ms));
        let behind_ms = monotonic_ms.wrapping_sub(newest_ms).cast_signed();
        let last = self.last.replace(Sample { final_ms, age_ms, behind_ms });
        // The first block may be that of a halted chain, so it shows nothing of the chain's clock.
        let behind_ms = last.map_or(behind_ms, |it| it.behind_ms.min(behind_ms));
        let arrival_ms = behind_ms.saturating_add(correction_ms).max(0).cast_unsigned();
        let age_ms = last.map_or(age_ms, |it| it.age_ms.min(age_ms));
        ChainTiming {
            finality_lag_ms: age_ms.saturating_add(arrival_ms.min(MAX_ARRIVAL_MS)),
            slow_by_ms: (last.is_some() && arrival_ms > MAX_ARRIVAL_MS)
                .then(|| behind_ms.saturating_sub_unsigned(MAX_ARRIVAL_MS)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: u64 = 3_600_000;

    #[test]
    fn the_lag_covers_the_wait_for_the_next_final_block_but_no_halt() {
        for newest in [0, 6] {
            let mut lag = FinalityLag::default();
            let found = [0, 12, 24, 3600, 3612]
                .map(|time| lag.on_final_block(time, time + newest, time + 8, 0).finality_lag_ms);
            assert_eq!(found, [8, 8, 20, 20, 20]);
        }
    }

    #[test]
    fn no_error_of_a_clock_passes_for_slow_finality() {
        let timing = |correction_ms| {
            let mut lag = FinalityLag::default();
            [0, 1000, 2000].map(|it| lag.on_final_block(it, it, it + HOUR_MS, correction_ms))
        };
        let fast_sealer = timing(-HOUR_MS.cast_signed())[2];
        assert_eq!(fast_sealer, ChainTiming { finality_lag_ms: 1000, slow_by_ms: None });
        let [first, _, slow_chain] = timing(0);
        assert_eq!(first, ChainTiming { finality_lag_ms: 5000, slow_by_ms: None });
        assert_eq!(slow_chain, ChainTiming { finality_lag_ms: 6000, slow_by_ms: Some(3_595_000) });
    }
}
