//! How long an agent that was fenced before its first step leaves the lease to the other. No I/O.
//!
//! An agent is silent until that step, so two could fence each other for ever. The loser of each race therefore
//! waits twice as long. But a wait for the validators may last any time, and must not outlast the outage that caused it.

use std::time::Duration;

/// The longest backoff, in times of `takeover_ms`.
const MOST: u32 = 255;
/// What an agent leaves the other for its restore check, in the same unit. One that can sign by its own files
/// leaves less, so that it soon has the lease for long enough.
const FOR_CHECK_WITH_PROOF: u32 = 1;
const FOR_CHECK_WITHOUT_PROOF: u32 = 7;

/// The wait beyond `takeover_ms`, without jitter.
#[derive(Default)]
pub struct Backoff {
    wait: Duration,
    /// While the restore check runs: how long the state took to load, and whether the agent has a proof.
    check: Option<(Duration, bool)>,
}

impl Backoff {
    pub fn wait(&self) -> Duration {
        self.wait
    }

    /// Either agent has been active.
    pub fn reset(&mut self) {
        *self = Self::default();
    }

    pub fn on_check_begun(&mut self, load_time: Duration, has_proof: bool) {
        self.check = Some((load_time, has_proof));
    }

    pub fn on_check_passed(&mut self) {
        self.check = None;
    }

    /// A session has ended before its first step.
    pub fn on_failure(&mut self, was_fenced: bool, takeover: Duration) {
        let doubled = (2 * self.wait + takeover).min(MOST * takeover);
        self.wait = match self.check.take() {
            _ if !was_fenced => self.wait,
            Some((load, true)) => doubled.min(load + FOR_CHECK_WITH_PROOF * takeover),
            Some((load, false)) => doubled.min(load + FOR_CHECK_WITHOUT_PROOF * takeover),
            None => doubled,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// The waits in seconds after five races, each of which was lost after `session`.
    fn waits(session: impl Fn(&mut Backoff)) -> [u64; 5] {
        let mut backoff = Backoff::default();
        [(); 5].map(|()| {
            session(&mut backoff);
            backoff.on_failure(true, 2 * SECOND);
            backoff.wait().as_secs()
        })
    }

    #[test]
    fn the_backoff_grows_for_a_slow_start_and_not_during_an_outage_of_the_validators() {
        assert_eq!(waits(|_| ()), [2, 6, 14, 30, 62]);
        assert_eq!(waits(|it| it.on_check_begun(SECOND, true)), [2, 3, 3, 3, 3]);
        assert_eq!(waits(|it| it.on_check_begun(SECOND, false)), [2, 6, 14, 15, 15]);
        let slow_first_step = |it: &mut Backoff| {
            it.on_check_begun(SECOND, true);
            it.on_check_passed();
        };
        assert_eq!(waits(slow_first_step), [2, 6, 14, 30, 62]);
    }
}
