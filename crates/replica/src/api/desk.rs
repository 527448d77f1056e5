//! Where questions wait for a thread. However many are asked, they take only so many threads, and
//! a storm at one desk lengthens no other's queue.

use std::sync::Arc;
use std::time::Duration;

use tidewater_books::Books;
use tidewater_proof::Height;
use tidewater_store::Store;
use tidewater_wire::tonic::Status;
use tokio::sync::Semaphore;

use super::{Answer, Parts, Visitor, behind};

/// How long an answer from the books waits for their block to be sealed.
const SEALING: Duration = Duration::from_secs(2);

/// Who a question is typical of.
#[derive(Clone, Copy)]
pub enum Desk {
    /// Validators and relayers, whom deliveries wait for.
    Couriers,
    /// Clients that send, or catch up on blocks.
    Senders,
    /// Everybody who wants to know a status or a balance.
    Enquiries,
}

pub struct Desks([Arc<Semaphore>; 3]);

impl Default for Desks {
    fn default() -> Self {
        Self([4, 2, 1].map(|threads| Arc::new(Semaphore::new(threads))))
    }
}

impl Parts {
    /// Does `work` on one of the desk's threads, when it is the visitor's turn.
    pub(super) async fn at<T: Send + 'static>(
        self: &Arc<Self>,
        desk: Desk,
        visitor: &Visitor,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Answer<T> {
        let _share = visitor.questions.acquire().await;
        let turn = self.desks.0[desk as usize].clone().acquire_owned().await;
        // The turn goes with the work, so hanging up frees no thread that is still busy.
        self.aside(move |parts| (work(parts), turn).0).await
    }

    /// Does `work` off the async threads at once. The caller bounds how much of it there is.
    pub(super) async fn aside<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Answer<T> {
        let parts = self.clone();
        let done = tokio::task::spawn_blocking(move || work(&parts)).await;
        done.map_err(|_| Status::unavailable("this replica is stopping"))
    }

    /// Asks the store. Damage that comes to light stops the replica.
    pub(super) fn stored<T>(
        &self,
        ask: impl FnOnce(&Store) -> tidewater_store::Result<T>,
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
        desk: Desk,
        visitor: &Visitor,
        ask: impl FnOnce(&Books) -> T + Send + 'static,
    ) -> Answer<(Height, T)> {
        let asked = self.at(desk, visitor, |parts| {
            let books = parts.replica.books();
            (books.header().height, ask(&books))
        });
        let (height, answer) = asked.await?;
        let mut tip = self.tip.clone();
        let sealed = tip.wait_for(|tip| tip.as_ref().is_some_and(|tip| tip.block.height >= height));
        let is_sealed = matches!(tokio::time::timeout(SEALING, sealed).await, Ok(Ok(_)));
        is_sealed.then_some((height, answer)).ok_or_else(behind)
    }
}
