//! A per-peer rate limiter (GCRA) for violations of the consensus protocol.
//!
//! The engine logs each violation and asks to block the offender. That may be an honest replica with
//! an old disk, which the ledger will need again, so nobody is blocked for good. A peer that exceeds
//! its rate is only not heard until it is within it again, which bounds what it can have logged.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use commonware_actor::Feedback;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{BlockedSubscription, Blocker};
use commonware_utils::channel::ring;
use parking_lot::Mutex;
use tidewater_net::Gcra;

use crate::clock::LedgerClock;

/// A peer may commit one violation in this time, after a burst of [`BURST`].
const COST: Duration = Duration::from_secs(1);
const BURST: Duration = Duration::from_secs(100);
/// The longest that a peer is not heard after its last violation.
const MAX_PAUSE: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(super) struct Violations {
    clock: LedgerClock,
    debts: Arc<Mutex<BTreeMap<PublicKey, Gcra<Duration>>>>,
}

impl Violations {
    pub fn new(clock: LedgerClock) -> Self {
        Self { clock, debts: Arc::default() }
    }

    /// Whether the engine may see a message from `peer`.
    pub fn admits(&self, peer: &PublicKey) -> bool {
        let debts = self.debts.lock();
        debts.get(peer).is_none_or(|debt| debt.blocked_until(self.clock.now(), BURST).is_none())
    }
}

impl Blocker for Violations {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        let now = self.clock.now();
        self.debts.lock().entry(peer).or_default().try_charge(now, COST, BURST + MAX_PAUSE);
        Feedback::Ok
    }

    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        ring::channel(NonZeroUsize::MIN).1
    }
}
