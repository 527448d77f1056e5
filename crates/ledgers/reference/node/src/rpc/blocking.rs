//! Requests that read the books or the disk. Each runs within its caller's [`Quota`](tidewater_net::Quota),
//! and there is no queue that two listed keys share.

use std::sync::Arc;

use tidewater_ledger_state::LedgerState;
use tidewater_ledger_store::Store;
use tidewater_protocol::Height;
use tidewater_server::rpc::to_status;

use super::{Answer, Connection, RpcState};

impl RpcState {
    /// Does `work` at the caller's expense.
    pub(super) async fn query<T: Send + 'static>(
        self: &Arc<Self>,
        visitor: &Connection,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Answer<T> {
        let parts = self.clone();
        visitor.query(move || work(&parts)).await
    }

    /// Asks the store. Damage that comes to light stops the replica.
    pub(super) fn stored<T>(
        &self,
        ask: impl FnOnce(&Store) -> tidewater_ledger_store::Result<T>,
    ) -> Answer<T> {
        self.replica.read_store(ask).map_err(to_status)
    }

    /// Asks the books, and holds the answer back until the height that it is true at is sealed.
    pub(super) async fn settled<T: Send + 'static>(
        self: &Arc<Self>,
        visitor: &Connection,
        ask: impl FnOnce(&LedgerState) -> T + Send + 'static,
    ) -> Answer<(Height, T)> {
        let asked = self.query(visitor, |parts| {
            let books = parts.replica.books();
            (books.header().height, ask(&books))
        });
        let (height, answer) = asked.await?;
        self.frontend.wait_until_final(height).await?;
        Ok((height, answer))
    }
}
