//! This replica's copy of the ledger: its configuration, its state in memory and its store on disk.
//!
//! Lock order: a task that needs both locks [`Ledger::state`] before the mempool.

use parking_lot::{Mutex, RwLock};
use tidewater_ledger_state::{LedgerConfig, LedgerState, RelayState};
use tidewater_ledger_store::{Lookup, Store};
use tidewater_protocol::{
    Checkpoint, Committee, Genesis, Height, LedgerId, LightClient, VerifiedHeader, VerifyError,
};
use tokio::sync::mpsc;

use crate::certificates::Certificates;
use crate::error::FatalError;

pub struct Ledger {
    pub config: LedgerConfig,
    pub store: Store,
    /// The state after the last executed block, which may not be on disk yet.
    pub state: RwLock<LedgerState>,
    /// A copy of the relay state, for readers while a large block holds the write lock on `state`.
    pub relay_state_snapshot: Mutex<Option<RelayState>>,
    /// The cache of verified certificates.
    pub certificates: Certificates,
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
        self.ask_light_client(checkpoint.source, |client| client.committee_for(checkpoint).cloned())
    }

    /// Queries the light client of `source`, without waiting for a large block to finish executing.
    pub fn ask_light_client<T>(
        &self,
        source: LedgerId,
        ask: impl Fn(&LightClient) -> Result<T, VerifyError>,
    ) -> Result<T, VerifyError> {
        let by = |trust: &RelayState| {
            ask(trust.light_client(source).ok_or(VerifyError::UnknownLedger { ledger: source })?)
        };
        let meanwhile = self.relay_state_snapshot.lock().as_ref().map(by);
        meanwhile.unwrap_or_else(|| by(self.state.read().relay_state()))
    }

    pub fn stored_proof(&self, height: Height) -> Result<Option<VerifiedHeader>, FatalError> {
        let Lookup::Found(record) = self.store.record(height)? else { return Ok(None) };
        Ok(record.finality.and_then(|proof| proof.verify(self.genesis()).ok()))
    }
}
