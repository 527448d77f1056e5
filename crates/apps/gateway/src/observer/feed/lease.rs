//! Leases on lanes: for how long polls may be answered without a lookup. No I/O.
//!
//! A destination that answers a lookup shows that it lets this key read the lane, and that it is up. One
//! poll in each [`RENEWAL`] makes that lookup for all.

use std::{collections::HashMap, time::Duration};

use tidewater_protocol::Lane;
use tokio::time::Instant;

const RENEWAL: Duration = Duration::from_secs(1);
/// It leaves a busy ledger time to answer the renewal.
const TERM: Duration = Duration::from_secs(3);

struct Lease {
    /// The start of the unbroken run of terms.
    since: Instant,
    until: Instant,
    renew_at: Instant,
}

#[derive(Default)]
pub struct Leases(HashMap<Lane, Lease>);

impl Leases {
    /// Since when the lane has been leased. `None` tells the caller to make a lookup.
    pub fn since(&mut self, lane: Lane, now: Instant) -> Option<Instant> {
        let lease = self.0.get_mut(&lane)?;
        if now >= lease.renew_at {
            lease.renew_at = now + RENEWAL;
            return None;
        }
        (now < lease.until).then_some(lease.since)
    }

    /// Records that the destination has answered a lookup which `began` then.
    pub fn renew(&mut self, lane: Lane, began: Instant) {
        let new = Lease { since: began, until: began, renew_at: began };
        let lease = self.0.entry(lane).or_insert(new);
        if began >= lease.until {
            lease.since = began;
        }
        lease.until = lease.until.max(began + TERM);
        lease.renew_at = lease.renew_at.max(began + RENEWAL);
    }

    pub fn end(&mut self, lane: Lane) {
        self.0.remove(&lane);
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::LedgerId;

    use super::*;

    #[test]
    fn one_poll_renews_a_lease_for_all_and_one_that_has_lapsed_or_ended_covers_nothing_earlier() {
        let lane = Lane { source: LedgerId(0), destination: LedgerId(1) };
        let (mut leases, start) = (Leases::default(), Instant::now());
        let twice = |leases: &mut Leases, now| [(); 2].map(|()| leases.since(lane, now));
        assert_eq!(twice(&mut leases, start), [None, None]);
        leases.renew(lane, start);
        assert_eq!(leases.since(lane.reverse(), start), None);
        assert_eq!(twice(&mut leases, start + RENEWAL), [None, Some(start)]);
        leases.renew(lane, start + RENEWAL);
        assert_eq!(twice(&mut leases, start + TERM), [None, Some(start)]);

        let later = start + RENEWAL + TERM;
        assert_eq!(twice(&mut leases, later), [None, None]);
        leases.renew(lane, later);
        assert_eq!(twice(&mut leases, later), [Some(later); 2]);
        leases.end(lane);
        assert_eq!(twice(&mut leases, later), [None, None]);
    }
}
