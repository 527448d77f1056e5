//! A rate limiter (GCRA) for the work that a replica or a ledger causes. Costs are given as time.

use std::time::Duration;

use tidewater_net::Gcra;
use tokio::time::Instant;

/// How much cost a replica may incur at once.
const BURST: Duration = Duration::from_secs(8);

/// Allows one second of cost in each second, and a burst.
#[derive(Clone, Debug)]
pub struct RateLimit(Gcra<Instant>);

impl RateLimit {
    pub fn new(now: Instant) -> Self {
        Self(Gcra::new(now))
    }

    /// Records a cost, and tells whether the replica is still within its limit.
    pub fn charge(&mut self, now: Instant, cost: Duration) -> bool {
        self.0.charge(now, cost);
        self.0.blocked_until(now, BURST).is_none()
    }

    /// Returns when one second of the burst will be available again.
    pub fn ready_at(&self, now: Instant) -> Instant {
        self.0.blocked_until(now, BURST - Duration::from_secs(1)).unwrap_or(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_gets_its_burst_and_then_the_rate() {
        let (start, cost) = (Instant::now(), Duration::from_millis(40));
        let (mut limit, mut now, mut allowed) = (RateLimit::new(start), start, 0);
        while now < start + Duration::from_secs(60) {
            match limit.charge(now, cost) {
                true => allowed += 1,
                false => now = limit.ready_at(now),
            }
        }
        assert!((1500..=1700).contains(&allowed), "{allowed}");
    }
}
