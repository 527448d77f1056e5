//! A limit on how many threads one kind of work may take, for tasks that a
//! [`CpuShare`](tidewater_wire::CpuShare) may hold back.
//!
//! A semaphore hands a free permit to its first waiter, even one whose connection is suspended, and everybody
//! behind it then waits as long. Here a free slot goes to the first waiter that runs, so the scheduler decides.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use tokio::sync::Notify;

pub struct Slots {
    free: AtomicUsize,
    freed: Notify,
}

/// One of the [`Slots`], which is free again when this is dropped.
pub struct Slot(Arc<Slots>);

impl Slots {
    pub fn new(count: usize) -> Arc<Self> {
        Arc::new(Self { free: count.into(), freed: Notify::new() })
    }

    pub async fn acquire(self: &Arc<Self>) -> Slot {
        loop {
            let freed = self.freed.notified();
            if self.free.fetch_update(SeqCst, SeqCst, |free| free.checked_sub(1)).is_ok() {
                return Slot(self.clone());
            }
            freed.await;
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.0.free.fetch_add(1, SeqCst);
        self.0.freed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_waiter_that_does_not_run_holds_up_nobody() {
        let slots = Slots::new(1);
        let taken = slots.acquire().now_or_never();
        let [mut suspended, mut running] = [(); 2].map(|()| slots.acquire().boxed());
        assert!((&mut suspended).now_or_never().or((&mut running).now_or_never()).is_none());
        drop(taken);
        assert!(running.now_or_never().is_some());
    }
}
