//! A CPU-time throttle for one peer, on the thread that all of a replica's peers share.
//!
//! The tasks that work for one peer use at most half of the thread, whatever the peer sends or asks
//! for. Throttled tasks wait, so nothing is lost. A poll cannot be interrupted, so `short_polls`
//! keeps a connection's short.

use std::{future::poll_fn, sync::Arc, task::ready, time::Duration};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::Gcra;

/// The factor by which a poll's duration is charged.
const PRICE: u32 = 2;
/// How much unused time a peer can save up.
const BURST: Duration = Duration::from_millis(100);
/// The most that one poll is charged. A longer one means that the whole process was paused.
const LONGEST_STEP: Duration = Duration::from_millis(100);

/// One peer's throttle, shared by its clones. The default never waits.
#[derive(Clone, Default)]
pub struct CpuThrottle(Option<Arc<Mutex<Gcra<Instant>>>>);

impl CpuThrottle {
    /// Creates the throttle for one peer replica.
    pub fn for_peer() -> Self {
        Self(Some(Arc::new(Mutex::new(Gcra::new(Instant::now())))))
    }

    /// Runs `work`, and waits after each poll that takes the peer over its limit.
    pub fn run<T>(self, work: impl Future<Output = T>) -> impl Future<Output = T> {
        let (mut work, mut pause) = (Box::pin(work), None);
        poll_fn(move |cx| {
            let Some(account) = &self.0 else { return work.as_mut().poll(cx) };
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
    }
}

impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for CpuThrottle {
    fn execute(&self, work: F) {
        tokio::spawn(self.clone().run(work));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_peer_with_many_busy_tasks_leaves_the_thread_alone_for_half_of_the_time() {
        let (throttle, began, step) =
            (CpuThrottle::for_peer(), Instant::now(), Duration::from_millis(2));
        let hog = || async move {
            for _ in 0..50 {
                std::thread::sleep(step);
                tokio::task::yield_now().await;
            }
        };
        let hogs = (0..4).map(|_| tokio::spawn(throttle.clone().run(hog())));
        futures::future::try_join_all(hogs).await.unwrap();
        assert!(began.elapsed() + 2 * BURST >= 2 * 200 * step);
    }
}
