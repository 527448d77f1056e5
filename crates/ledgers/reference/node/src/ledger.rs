//! This replica's copy of the ledger: its configuration, its state in memory and its store on disk.
//!
//! Lock order: a task that needs both locks [`Ledger::state`] before the mempool.

use std::sync::atomic::AtomicU32;

use parking_lot::{Mutex, RwLock};
use tidewater_ledger_state::{LedgerConfig, LedgerState, RelayState};
use tidewater_ledger_store::{Lookup, Store};
use tidewater_protocol::{
    Checkpoint, Committee, Genesis, Height, LedgerId, SignedHeader, VerifiedHeader, VerifyError,
};
use tidewater_server::CertificateCache;
use tokio::sync::mpsc;

use crate::error::FatalError;
use crate::recent_certificates::RecentCertificates;

pub struct Ledger {
    pub config: LedgerConfig,
    pub store: Store,
    /// The state after the last executed block, which may not be on disk yet.
    pub state: RwLock<LedgerState>,
    /// A copy of the relay state, for readers while a large block holds the write lock on `state`.
    pub relay_state_snapshot: Mutex<Option<RelayState>>,
    /// The cache of verified certificates.
    pub certificates: CertificateCache,
    pub recent_certificates: Mutex<RecentCertificates>,
    /// See [`Status::settled_revision`](crate::p2p::message::Status::settled_revision).
    pub settled_revision: AtomicU32,
    pub fatal_errors: mpsc::Sender<FatalError>,
}

impl Ledger {
    pub fn id(&self) -> LedgerId {
        self.config.ledger
    }

    pub fn genesis(&self) -> &Genesis {
        &self.config.genesis
    }

    /// Stops the replica. This is for storage errors in tasks that have no caller to return them to.
    pub fn fail(&self, error: impl Into<FatalError>) {
        let _ = self.fatal_errors.try_send(error.into());
    }

    /// The committee that this ledger's light client requires for a certificate of `checkpoint`
    /// (protocol.md, section 7).
    pub fn committee_for(&self, checkpoint: &Checkpoint) -> Result<Committee, VerifyError> {
        self.with_recent_relay_state(|state| {
            let unknown = VerifyError::UnknownLedger { ledger: checkpoint.source };
            state.light_client(checkpoint.source).ok_or(unknown)?.committee_for(checkpoint).cloned()
        })
    }

    /// Reads the relay state, without waiting for a large block to be executed.
    pub fn with_recent_relay_state<T>(&self, read: impl Fn(&RelayState) -> T) -> T {
        let from_snapshot = self.relay_state_snapshot.lock().as_ref().map(&read);
        from_snapshot.unwrap_or_else(|| read(self.state.read().relay_state()))
    }

    pub fn stored_proof(&self, height: Height) -> Result<Option<VerifiedHeader>, FatalError> {
        let Lookup::Found(record) = self.store.record(height)? else { return Ok(None) };
        Ok(record.finality.and_then(|proof| self.verify_under_any_keys(&proof).ok()))
    }

    /// Verifies a whole header under the keys of any revision. If those are retired, the caller needs
    /// another reason to believe it.
    pub fn verify_under_any_keys(
        &self,
        proof: &SignedHeader,
    ) -> Result<VerifiedHeader, VerifyError> {
        match proof.header.has_all_rows() {
            true => proof.verify_since(self.genesis(), 0),
            false => proof.verify(self.genesis()),
        }
    }

    /// The number of the revision with whose keys this replica runs.
    pub fn revision(&self) -> u32 {
        self.genesis().ring.number(self.id())
    }
}
