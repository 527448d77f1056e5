//! Where questions wait for a thread. However many are asked, they take only so many threads, and
//! a storm at one desk lengthens no other's queue. At each desk, addresses take turns.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidewater_books::Books;
use tidewater_proof::Height;
use tidewater_store::Store;
use tidewater_wire::{CpuShare, tonic::Status};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{Answer, Parts, Visitor, behind};
use crate::slots::{Slot, Slots};
use crate::timing::TIMERS;

/// Who a question is typical of.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Desk {
    /// Validators, whose questions are small, and whom every lane waits for.
    Signers,
    /// Relayers that read what has yet to be delivered.
    Couriers,
    /// Those who bring a handover, evidence or the like, of a usual size.
    Handovers,
    /// Those who can wait: they read what has been delivered, or bring a long chain of handovers.
    Archive,
    /// Clients that catch up on blocks.
    Senders,
    /// Everybody who wants to know a status or a balance.
    Enquiries,
}

/// By [`Desk`].
const THREADS: [usize; 6] = [2, 4, 1, 1, 2, 1];

pub struct Desks {
    threads: [Arc<Slots>; THREADS.len()],
    /// An address may queue for as many turns as the desk has threads, however many its connections.
    places: Mutex<HashMap<(Desk, IpAddr), Weak<Semaphore>>>,
}

impl Default for Desks {
    fn default() -> Self {
        Self { threads: THREADS.map(Slots::new), places: Mutex::default() }
    }
}

impl Desks {
    async fn turn(&self, desk: Desk, origin: IpAddr) -> Option<(Slot, OwnedSemaphorePermit)> {
        let place = self.places(desk, origin).acquire_owned().await.ok()?;
        Some((self.threads[desk as usize].acquire().await, place))
    }

    fn places(&self, desk: Desk, origin: IpAddr) -> Arc<Semaphore> {
        let mut all = self.places.lock();
        all.get(&(desk, origin)).and_then(Weak::upgrade).unwrap_or_else(|| {
            if all.len() == all.capacity() {
                all.retain(|_, places| places.strong_count() > 0);
            }
            let places = Arc::new(Semaphore::new(THREADS[desk as usize]));
            all.insert((desk, origin), Arc::downgrade(&places));
            places
        })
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
        // Known callers are bounded by their threads alone, since a backlog's reads take whole cores.
        let (desks, cpu) = match visitor.identity.is_some() {
            true => (&self.known_desks, CpuShare::default()),
            false => (&self.public_desks, visitor.cpu.clone()),
        };
        let turn = desks.turn(desk, visitor.origin).await;
        // The turn goes with the work, so hanging up frees no thread that is still busy.
        self.aside(move |parts| (cpu.measure(|| work(parts)), turn).0).await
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

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_flood_of_reads_holds_up_no_validator_and_another_address_for_one_turn() {
        let (desks, flooder, relayer) =
            (Desks::default(), [10, 0, 0, 1].into(), [10, 0, 0, 2].into());
        let mut flood =
            Vec::from_iter((0..1000).map(|_| desks.turn(Desk::Couriers, flooder).boxed()));
        let mut served = Vec::from_iter(flood.iter_mut().filter_map(|turn| turn.now_or_never()));
        assert!(desks.turn(Desk::Signers, flooder).now_or_never().is_some());

        let mut honest = desks.turn(Desk::Couriers, relayer).boxed();
        assert!((&mut honest).now_or_never().is_none());
        served.pop();
        assert!(honest.now_or_never().is_some());
    }
}
