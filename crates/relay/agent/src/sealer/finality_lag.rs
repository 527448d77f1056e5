//! Measures how old a chain's newest final block usually gets before there is a newer one. Commands
//! need that to tell a chain whose finality is slow from one that has halted.

#[derive(Default)]
pub struct FinalityLag {
    /// The time of the newest final block, and how old the one before it had got.
    last: Option<(u64, u64)>,
}

impl FinalityLag {
    /// Takes the time of a new final block, and returns the lag. That is the lesser of the last two
    /// ages, so that one halt does not count.
    pub fn on_final_block(&mut self, time_ms: u64, now_ms: u64) -> u64 {
        let (earlier_ms, earlier_age_ms) = self.last.unwrap_or((time_ms, u64::MAX));
        let age_ms = now_ms.saturating_sub(earlier_ms);
        self.last = Some((time_ms, age_ms));
        age_ms.min(earlier_age_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lag_covers_the_wait_for_the_next_final_block_but_no_halt() {
        let mut lag = FinalityLag::default();
        let found = [0, 12, 24, 3600, 3612].map(|time| lag.on_final_block(time, time + 8));
        assert_eq!(found, [8, 8, 20, 20, 20]);
    }
}
