//! Leases: what a store keeps for the peers that are in a state sync.
//!
//! A download can outlast the two kept snapshots and the retention. So a peer's request for a chunk
//! keeps that snapshot readable, and keeps the blocks and messages after it, until the peer has
//! caught up. A peer has one lease, which begins only on a kept snapshot and has a fixed term. A
//! Byzantine peer therefore holds one more snapshot and one term of history at most.
//!
//! A leased snapshot's file is removed as usual, and is read through its open handle. So nothing is
//! stored, and a restart ends every lease.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidewater_protocol::Height;

use crate::snapshots::Snapshot;

/// The term of a lease on an empty snapshot. It equals the default retention.
const BASE_TERM_MS: u64 = 600_000;
/// The term grows by the time that the snapshot takes at this rate, which is 4 Mbit/s.
const SLOWEST_BYTES_PER_MS: u64 = 500;

struct Lease {
    /// The snapshot, until the peer has installed it.
    snapshot: Option<Snapshot>,
    /// The oldest block that the peer may still need.
    needed_from: Height,
    term_ms: u64,
    /// The monotonic time of its first review.
    began_ms: Option<u64>,
}

/// The lease of each peer, by its index.
#[derive(Default)]
pub struct Leases(Mutex<BTreeMap<u16, Lease>>);

impl Leases {
    /// The snapshot at `height`, if `peer` has leased it or it is among the `kept` ones. In the second
    /// case a lease on it replaces the peer's last.
    pub fn lease(&self, peer: u16, height: Height, kept: &[Snapshot]) -> Option<Snapshot> {
        let is_it = |snapshot: &&Snapshot| snapshot.manifest.height == height;
        let mut leases = self.0.lock();
        if let Some(leased) = leases.get(&peer).and_then(|it| it.snapshot.as_ref()).filter(is_it) {
            return Some(leased.clone());
        }
        let snapshot = kept.iter().find(is_it)?;
        let lease = Lease {
            snapshot: Some(snapshot.clone()),
            needed_from: height,
            term_ms: BASE_TERM_MS + snapshot.manifest.length / SLOWEST_BYTES_PER_MS,
            began_ms: None,
        };
        leases.insert(peer, lease);
        Some(snapshot.clone())
    }

    /// Moves each lease up to the height that its peer has `reached`. It ends the lease once its term
    /// is over, or the peer has passed the `oldest_kept` snapshot, after which nothing is pruned.
    pub fn review(&self, monotonic_ms: u64, reached: &[(u16, Height)], oldest_kept: Height) {
        self.0.lock().retain(|peer, lease| {
            let reached = reached.iter().find(|it| it.0 == *peer).map(|it| it.1);
            if let Some(reached) = reached.filter(|it| *it >= lease.needed_from) {
                (lease.snapshot, lease.needed_from) = (None, reached);
            }
            let age_ms = monotonic_ms.saturating_sub(*lease.began_ms.get_or_insert(monotonic_ms));
            let has_caught_up = lease.snapshot.is_none() && lease.needed_from >= oldest_kept;
            if age_ms >= lease.term_ms {
                tracing::warn!(peer, age_ms, "a peer's state sync has outlasted its lease");
            }
            !has_caught_up && age_ms < lease.term_ms
        });
    }

    /// The oldest block that any peer may still need.
    pub fn needed_from(&self) -> Option<Height> {
        self.0.lock().values().map(|it| it.needed_from).min()
    }
}
