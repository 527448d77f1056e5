//! What one caller may use of a server: memory, and processor time on its own thread and on workers.

use std::sync::Arc;

use tokio::sync::Semaphore;
use tokio::task::{spawn_blocking, yield_now};

use super::connection_limiter::{ConnectionPermit, Flow};
use crate::CpuShare;

/// One connection's handle on its caller's limits. The default belongs to no caller, and has none.
#[derive(Clone, Default)]
pub struct Quota {
    /// The connection's permit. It lasts while any work is charged to it, so a caller that
    /// disconnects releases nothing early.
    pub(super) connection: Option<Arc<ConnectionPermit>>,
    pub(super) cpu: CpuShare,
    /// A listed key's worker threads. The public has none.
    pub(super) workers: Option<Workers>,
}

/// The threads on which one listed key's long steps run, and their share of the processor.
#[derive(Clone)]
pub(super) struct Workers {
    pub threads: Arc<Semaphore>,
    pub cpu: CpuShare,
}

/// Bytes that count against a connection until this is dropped.
pub struct Charge(Option<Arc<ConnectionPermit>>, usize);

impl Quota {
    /// The quota of the connection that `request` came on.
    pub fn of<T>(request: &tonic::Request<T>) -> Self {
        request.extensions().get().cloned().unwrap_or_default()
    }

    /// The bytes that have arrived on the connection, pings and parts of messages included.
    pub fn received(&self) -> u64 {
        self.connection
            .as_ref()
            .map_or(0, |it| it.received.load(std::sync::atomic::Ordering::Relaxed))
    }

    /// Starts a task whose steps are charged to the caller.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.cpu.clone().run(task));
    }

    /// Runs blocking `work`: on a worker thread for a listed key, and inline for the public.
    /// Returns `None` if the server is stopping.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let Some(Workers { threads, cpu }) = self.workers.clone() else {
            yield_now().await;
            return Some(work());
        };
        let permit = threads.acquire_owned().await;
        cpu.ready().await;
        // The permit moves into the worker, so a caller that disconnects does not release it early.
        spawn_blocking(move || (cpu.measure(work), permit).0).await.ok()
    }

    /// Charges `bytes` of memory to the connection. If its class is then over its allowance, some
    /// connection is evicted.
    pub fn charge(&self, bytes: usize) -> Charge {
        self.connection.iter().for_each(|it| it.charge(Flow::Kept, bytes));
        Charge(self.connection.clone(), bytes)
    }

    /// Awaits `work`, and charges `bytes` meanwhile. Returns `None` if the connection is evicted.
    pub async fn holding<T>(&self, bytes: usize, work: impl Future<Output = T>) -> Option<T> {
        let Some(connection) = &self.connection else { return Some(work.await) };
        let _charge = self.charge(bytes);
        tokio::select! {
            biased;
            () = connection.evicted() => None,
            done = work => Some(done),
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.iter().for_each(|it| it.release(Flow::Kept, self.1));
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures::FutureExt;

    use super::super::connection_limiter::{ConnectionLimiter, PeerClass};
    use super::*;
    use crate::Limits;

    #[tokio::test]
    async fn public_clients_that_fill_their_allowance_lose_their_work_and_a_newcomer_gets_its_own_done()
     {
        let (limiter, all) =
            (ConnectionLimiter::new(Limits::default()), Limits::default().public.bytes);
        let [victim, newcomer] = [(); 2].map(|()| {
            let permit = limiter.admit([127, 0, 0, 1].into(), PeerClass::Handshakes);
            permit.enter(PeerClass::Public);
            Quota { connection: Some(permit), ..Quota::default() }
        });
        let mut hoard = Box::pin(victim.holding(all, pending::<()>()));
        assert_eq!((&mut hoard).now_or_never(), None);
        assert_eq!(newcomer.holding(1 << 20, async {}).await, Some(()));
        assert_eq!(hoard.await, None);
    }
}
