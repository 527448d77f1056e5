//! [`Frontend`]: the checks and waits that all of a replica's gRPC calls have in common.

use std::sync::Arc;

use tidewater_connector::LedgerError;
use tidewater_host::Host;
use tidewater_net::tonic::{Request, Status};
use tidewater_protocol::{Height, LedgerId};
use tokio::sync::watch;

use super::connection::{Connection, Connections};
use crate::ledger::{FinalBlock, FinalChain};
use crate::timing::FINALITY_WAIT;

/// A ledger as its gRPC services see it, with the record of their callers.
pub struct Frontend<L: FinalChain> {
    /// The ledger.
    pub ledger: L,
    tip: watch::Receiver<Option<Arc<L::Block>>>,
    pub(super) connections: Connections,
}

impl<L: FinalChain> Frontend<L> {
    /// Creates the frontend. All of a replica's services should share one.
    pub fn new(ledger: L) -> Arc<Self> {
        Arc::new(Self { tip: ledger.tip(), ledger, connections: Connections::default() })
    }

    /// Splits a request into its connection and its message. Fails until the replica has caught up.
    pub fn accept<T>(&self, request: Request<T>) -> Result<(Arc<Connection>, T), Status> {
        self.tip()?;
        Ok((self.connections.of(&request), request.into_inner()))
    }

    /// Returns the newest final block. Fails until the replica has caught up.
    pub fn tip(&self) -> Result<Arc<L::Block>, Status> {
        self.tip.borrow().clone().ok_or_else(catching_up)
    }

    /// Waits briefly until the block at `height` is final.
    pub async fn wait_until_final(&self, height: Height) -> Result<(), Status> {
        let mut tip = self.tip.clone();
        let reached = tip
            .wait_for(|tip| tip.as_ref().is_some_and(|it| it.header().header().height >= height));
        let is_final = matches!(tokio::time::timeout(FINALITY_WAIT, reached).await, Ok(Ok(_)));
        is_final.then_some(()).ok_or_else(catching_up)
    }

    /// Waits briefly for [`FinalChain::confirm_lease`]. Every answer that says "newest" or "not yet"
    /// needs that first, like a read under Raft's ReadIndex.
    pub async fn confirm_lease(&self) -> Result<(), Status> {
        let confirmed = tokio::time::timeout(FINALITY_WAIT, self.ledger.confirm_lease()).await;
        confirmed.map_err(|_| Status::unavailable("this agent has no fresh word from its store"))
    }

    /// Checks that a request names a ledger of the network other than this one.
    pub fn other_ledger(&self, number: u32) -> Result<LedgerId, Status> {
        let own = self.ledger.id();
        let ledgers = self.ledger.with_recent_relay_state(|state| state.genesis().ledger_ids());
        let mut others = ledgers.filter(|ledger| *ledger != own);
        others.find(|ledger| u32::from(ledger.0) == number).ok_or_else(|| {
            Status::invalid_argument(format!("ledger {own} has no lane with ledger {number}"))
        })
    }

    /// Runs `read` on a blocking thread, charged to `connection`.
    pub(super) async fn query<T: Send + 'static>(
        &self,
        connection: &Connection,
        read: impl FnOnce(&L) -> T + Send + 'static,
    ) -> Result<T, Status> {
        let ledger = self.ledger.clone();
        connection.query(move || read(&ledger)).await
    }

    /// Reads the relay's state, and returns the answer with its height once that height is final.
    pub(super) async fn query_host<T: Send + 'static>(
        &self,
        connection: &Connection,
        read: impl FnOnce(&Host) -> T + Send + 'static,
    ) -> Result<(Height, T), Status> {
        self.confirm_lease().await?;
        let read = |ledger: &L| ledger.with_host(|host| (host.header().height, read(host)));
        let (height, answer) = self.query(connection, read).await?;
        self.wait_until_final(height).await?;
        Ok((height, answer))
    }
}

pub(super) fn catching_up() -> Status {
    Status::unavailable("this replica is catching up; ask another")
}

/// Returns the status code that `relay.proto` specifies for a failed read.
pub fn to_status(error: LedgerError) -> Status {
    match error {
        LedgerError::NotYet => Status::out_of_range("this replica has not come that far"),
        LedgerError::Pruned => Status::not_found("it is older than what this replica keeps"),
        LedgerError::Unavailable(reason) => Status::unavailable(reason),
    }
}
