//! Requests that read the books or the disk. Each runs within its caller's [`Quota`](tidewater_net::Quota),
//! and there is no queue that two listed keys share.

use std::sync::Arc;

use tidewater_ledger_state::LedgerState;
use tidewater_ledger_store::Store;
use tidewater_net::tonic::Status;
use tidewater_protocol::Height;

use super::{Answer, Connection, RpcState, behind};
use crate::timing::TIMERS;

pub fn stopping() -> Status {
    Status::unavailable("this replica is stopping")
}

impl RpcState {
    /// Does `work` at the caller's expense.
    pub(super) async fn query<T: Send + 'static>(
        self: &Arc<Self>,
        visitor: &Connection,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Answer<T> {
        let (_permit, parts) = (visitor.questions.acquire().await, self.clone());
        visitor.quota.run_blocking(move || work(&parts)).await.ok_or_else(stopping)
    }

    /// Does `work` off the async threads at once. The caller bounds how much of it there is.
    pub(super) async fn aside<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Answer<T> {
        let parts = self.clone();
        let done = tokio::task::spawn_blocking(move || work(&parts)).await;
        done.map_err(|_| stopping())
    }

    /// Asks the store. Damage that comes to light stops the replica.
    pub(super) fn stored<T>(
        &self,
        ask: impl FnOnce(&Store) -> tidewater_ledger_store::Result<T>,
    ) -> Answer<T> {
        ask(self.replica.store()).map_err(|error| {
            tracing::warn!(%error, "cannot answer from the disk");
            if error.is_corruption() {
                self.replica.fail(error);
            }
            Status::unavailable("this replica cannot read its disk; ask another")
        })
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
        self.sealed_through(height).await?;
        Ok((height, answer))
    }

    /// Waits briefly until every block up to `height` has its finality proof.
    pub(super) async fn sealed_through(&self, height: Height) -> Answer<()> {
        let mut tip = self.tip.clone();
        let sealed = tip.wait_for(|tip| tip.as_ref().is_some_and(|tip| tip.block.height >= height));
        let is_sealed = matches!(tokio::time::timeout(TIMERS.seal_wait, sealed).await, Ok(Ok(_)));
        is_sealed.then_some(()).ok_or_else(behind)
    }
}
