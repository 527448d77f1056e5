//! Round-trip times to a ledger's replicas.
//!
//! Every replica has a block's finality proof at about the same time, so the nearest one delivers
//! it first. Round-trip times only choose among replicas, and add no trust. See
//! journal/decisions/distance.md.

use std::{sync::Arc, time::Duration};

use super::{DEADLINE, Stub};
use crate::pb;
use parking_lot::Mutex;
use tidewater_protocol::faults;
use tokio::{
    sync::Notify,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

/// Round-trip times within this much of each other count as equal, and shorter ones as zero.
const TOLERANCE: Duration = Duration::from_millis(20);
/// The pause before each measurement, so that a short command makes none.
const PAUSE: Duration = Duration::from_secs(1);
/// The pause for a replica whose last round trip was within [`TOLERANCE`].
const PAUSE_IF_NEAR: Duration = Duration::from_secs(3);

/// The round-trip time of each replica that has ever answered.
#[derive(Clone)]
pub struct RoundTrips(pub Vec<Option<Duration>>);

impl RoundTrips {
    /// Whether another replica is known to be clearly nearer.
    pub fn is_far(&self, replica: usize) -> bool {
        let nearest = self.0.iter().flatten().min();
        nearest.zip(self.0[replica]).is_some_and(|(&nearest, own)| own > nearest + TOLERANCE)
    }

    /// Returns the index of the first near replica in `others`, if all of `ours` are far.
    pub fn nearer(&self, mut ours: impl Iterator<Item = usize>, others: &[usize]) -> Option<usize> {
        ours.all(|replica| self.is_far(replica)).then_some(())?;
        others.iter().position(|&replica| self.0[replica].is_some() && !self.is_far(replica))
    }

    /// Returns the longest round-trip time, ignoring the f longest, which Byzantine replicas may
    /// inflate.
    pub fn reach(&self) -> Duration {
        let mut far = Vec::from_iter(self.0.iter().flatten().filter(|&&trip| trip > TOLERANCE));
        far.sort_unstable();
        far.into_iter().nth_back(faults(self.0.len())).copied().unwrap_or_default()
    }
}

/// One replica's round trips.
#[derive(Clone, Copy)]
struct Samples {
    shortest: Duration,
    last_two: [Duration; 2],
}

/// Measures each replica's round-trip time for as long as somebody asks for it.
pub struct RttProbe {
    known: Arc<Mutex<Vec<Option<Samples>>>>,
    /// By replica, the signal that one more measurement is wanted.
    wanted: Vec<Arc<Notify>>,
    measuring: Mutex<(Vec<Stub>, JoinSet<()>)>,
}

impl RttProbe {
    /// Prepares to measure the round trips over these connections.
    pub fn new(stubs: Vec<Stub>) -> Self {
        let known = Arc::new(Mutex::new(vec![None; stubs.len()]));
        let wanted = stubs.iter().map(|_| Arc::default()).collect();
        Self { known, wanted, measuring: Mutex::new((stubs, JoinSet::new())) }
    }

    /// Returns each replica's minimum round-trip time, which load does not affect.
    pub fn round_trips(&self) -> RoundTrips {
        self.want(0..self.wanted.len());
        self.by(|it| it.shortest)
    }

    /// As [`RoundTrips::nearer`], by the shorter of each replica's last two round trips, since a near
    /// replica can become slow. The `others` are measured only if one of them could be clearly nearer.
    pub fn nearer(&self, ours: &[usize], others: &[usize]) -> Option<usize> {
        let recent = self.by(|it| it.last_two[0].min(it.last_two[1]));
        let nearest = ours.iter().filter_map(|&replica| recent.0[replica]).min();
        let rivals = if nearest > Some(TOLERANCE) { others } else { &[] };
        self.want(ours.iter().chain(rivals).copied());
        recent.nearer(ours.iter().copied(), others)
    }

    fn want(&self, replicas: impl Iterator<Item = usize>) {
        let (unasked, tasks) = &mut *self.measuring.lock();
        for (replica, stub) in unasked.drain(..).enumerate() {
            tasks.spawn(measure(replica, stub, self.wanted[replica].clone(), self.known.clone()));
        }
        replicas.for_each(|replica| self.wanted[replica].notify_one());
    }

    fn by(&self, estimate: fn(Samples) -> Duration) -> RoundTrips {
        RoundTrips(self.known.lock().iter().map(|it| it.map(estimate)).collect())
    }
}

async fn measure(
    replica: usize,
    stub: Stub,
    wanted: Arc<Notify>,
    known: Arc<Mutex<Vec<Option<Samples>>>>,
) {
    let (mut shortest, mut last) = (DEADLINE, DEADLINE);
    loop {
        sleep(if last > TOLERANCE { PAUSE } else { PAUSE_IF_NEAR }).await;
        wanted.notified().await;
        let ask = async || timeout(DEADLINE, stub.relay().status(pb::StatusRequest {})).await;
        // A handshake is no part of the round trip.
        if !stub.channel.is_connected() && !matches!(ask().await, Ok(Ok(_))) {
            continue;
        }
        let began = Instant::now();
        if let Ok(Ok(_)) = ask().await {
            let last_two = [std::mem::replace(&mut last, began.elapsed()), last];
            shortest = shortest.min(last);
            known.lock()[replica] = Some(Samples { shortest, last_two });
        }
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    /// Zero stands for a replica that never answered.
    pub fn round_trips(millis: [u64; 4]) -> RoundTrips {
        RoundTrips(millis.map(|ms| (ms > 0).then(|| Duration::from_millis(ms))).to_vec())
    }

    #[test]
    fn a_follower_moves_only_to_a_replica_that_has_answered_and_only_if_it_has_no_near_one() {
        let nearer = |millis| round_trips(millis).nearer([0, 1].into_iter(), &[2, 3]);
        assert_eq!(nearer([220, 220, 80, 1]), Some(1));
        assert_eq!(nearer([220, 220, 0, 80]), Some(1));
        assert_eq!(nearer([220, 15, 80, 1]), None);
        assert_eq!(nearer([220, 221, 219, 220]), None);
        assert_eq!(nearer([0, 0, 0, 0]), None);
    }

    #[test]
    fn a_byzantine_replica_that_delays_cannot_make_its_ledger_seem_far() {
        assert_eq!(round_trips([4_000, 1, 15, 15]).reach(), Duration::ZERO);
        assert_eq!(round_trips([4_000, 1, 80, 220]).reach(), Duration::from_millis(220));
    }
}
