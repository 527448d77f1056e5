//! One peer's turns on a thread that its ledger's replicas share.
//!
//! Promises that the tasks which work for one peer keep the thread for at most half of the time,
//! whatever it sends or asks for. They wait meanwhile, so nothing is lost.
//! Cannot interrupt a step, and the longest copies one frame.

use std::{future::poll_fn, pin::pin, sync::Arc, task::ready, time::Duration};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::Gcra;

/// A step is paid for with so many times its length.
const PRICE: u32 = 2;
/// How much unused time a peer can save up.
const BURST: Duration = Duration::from_millis(100);
/// A step that took longer was paused with the whole process.
const LONGEST_STEP: Duration = Duration::from_millis(100);

/// The time until which a peer's steps have paid. The default is nobody's, and never waits.
#[derive(Clone, Default)]
pub struct Turns(Option<Arc<Mutex<Gcra<Instant>>>>);

impl Turns {
    /// Creates the throttle for one peer replica.
    pub fn of_a_peer() -> Self {
        Self(Some(Arc::new(Mutex::new(Gcra::new(Instant::now())))))
    }

    /// Does `work`. After a step that overdraws the account, it waits until that is paid off.
    pub async fn take<T>(self, work: impl Future<Output = T>) -> T {
        let Some(account) = self.0 else { return work.await };
        let (mut work, mut pause) = (pin!(work), None);
        poll_fn(|cx| {
            if let Some(pause) = &mut pause {
                ready!(FutureExt::poll_unpin(pause, cx));
            }
            let began = Instant::now();
            let step = work.as_mut().poll(cx);
            let (ended, mut limiter) = (Instant::now(), account.lock());
            limiter.charge(began, PRICE * LONGEST_STEP.min(ended - began));
            pause = limiter.blocked_until(ended, BURST).map(|until| Box::pin(sleep_until(until)));
            step
        })
        .await
    }
}

impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for Turns {
    fn execute(&self, work: F) {
        tokio::spawn(self.clone().take(work));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_peer_with_many_busy_tasks_leaves_the_thread_alone_for_half_of_the_time() {
        let (turns, began, step) = (Turns::of_a_peer(), Instant::now(), Duration::from_millis(2));
        let hog = || async move {
            for _ in 0..50 {
                std::thread::sleep(step);
                tokio::task::yield_now().await;
            }
        };
        let hogs = (0..4).map(|_| tokio::spawn(turns.clone().take(hog())));
        futures::future::try_join_all(hogs).await.unwrap();
        assert!(began.elapsed() + 2 * BURST >= 2 * 200 * step);
    }
}
