//! Estimates the offset of each replica's clock from the load's, with an error bound.
//!
//! A replica read its clock between the load's request and the reply, so half of that round trip
//! bounds the error, however asymmetric the path is. The replica is assumed to be honest. A clock
//! that drifts or jumps for more than a few readings is not tracked, and widens the error.

use tidewater_net::NodeName;
use tidewater_protocol::{LedgerId, canonical};

/// Of so many readings in a row only the quickest counts: the others waited for a handshake, or in a queue.
const RUN: usize = 10;

/// One look at a replica's clock. Times are Unix microseconds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ClockReading {
    /// The replica's ledger.
    pub ledger: LedgerId,
    /// Its number there.
    pub replica: u16,
    /// When it was asked, on our clock.
    pub asked_us: u64,
    /// What its own clock said.
    pub said_us: u64,
    /// When the answer came, on our clock.
    pub answered_us: u64,
}

canonical!(struct ClockReading { ledger, replica, asked_us, said_us, answered_us });

/// A clock was `ahead_us` ahead of ours throughout, give or take `error_us`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Skew {
    /// Negative if it was behind.
    pub ahead_us: i64,
    /// The most by which that can be wrong.
    pub error_us: u64,
}

impl Skew {
    /// The skew of one replica's clock, unless it was never read.
    pub fn of(name: NodeName, readings: &[ClockReading]) -> Option<Self> {
        let is_its = |it: &&ClockReading| NodeName::Replica(it.ledger, it.replica) == name;
        let own = Vec::from_iter(readings.iter().filter(is_its));
        let round_trip = |it: &&&ClockReading| it.answered_us.abs_diff(it.asked_us);
        let runs = own.windows(own.len().clamp(1, RUN));
        let quickest = runs.filter_map(|run| run.iter().min_by_key(round_trip));
        let ahead = |it: &ClockReading, ours_us| it.said_us.wrapping_sub(ours_us).cast_signed();
        let least = quickest.clone().map(|it| ahead(it, it.answered_us)).min()?;
        let most = quickest.map(|it| ahead(it, it.asked_us)).max()?;
        Some(Self { ahead_us: least.midpoint(most), error_us: most.abs_diff(least).div_ceil(2) })
    }

    /// What our clock said when that one said `theirs_us`.
    pub fn ours_us(self, theirs_us: u64) -> u64 {
        theirs_us.saturating_sub_signed(self.ahead_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAME: NodeName = NodeName::Replica(LedgerId(0), 0);
    const SLOW_US: i64 = -300_000_000;

    fn reading(second: u64, out_us: u64, back_us: u64, ahead_us: i64) -> ClockReading {
        let asked_us = (1_000 + second) * 1_000_000;
        let said_us = (asked_us + out_us).saturating_add_signed(ahead_us);
        let answered_us = asked_us + out_us + back_us;
        ClockReading { ledger: LedgerId(0), replica: 0, asked_us, said_us, answered_us }
    }

    #[test]
    fn the_truth_is_within_half_the_quickest_round_trip_however_lopsided_the_link() {
        for (out_us, back_us) in [(0, 800), (400, 400), (800, 0)] {
            let mut readings =
                Vec::from_iter((0..23).map(|at| reading(at, out_us, back_us, SLOW_US)));
            [0, 22].into_iter().for_each(|slow| readings[slow].asked_us -= 90_000);
            let skew = Skew::of(NAME, &readings).unwrap();
            assert_eq!(skew.error_us, 400);
            assert!(skew.ahead_us.abs_diff(SLOW_US) <= skew.error_us);
        }
    }

    #[test]
    fn a_clock_that_jumps_shows_as_error_and_one_that_was_never_read_has_no_skew() {
        let ahead_us = |second| if second < 30 { 0 } else { SLOW_US };
        let readings = Vec::from_iter((0..60).map(|at| reading(at, 100, 100, ahead_us(at))));
        assert_eq!(Skew::of(NAME, &readings).unwrap().error_us, 150_000_100);
        assert_eq!(Skew::of(NodeName::Replica(LedgerId(0), 1), &readings), None);
    }
}
