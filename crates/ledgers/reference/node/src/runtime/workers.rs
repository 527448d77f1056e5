//! Worker threads for blocking work: signature checks, hashing and disk I/O.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::oneshot;

use crate::runtime::Runtime;

const MAX_THREADS: usize = 8;

/// A type-erased runtime, so that [`crate::Replica`] need not be generic.
trait ErasedRuntime: Send + Sync {
    fn start(&self, work: Box<dyn FnOnce() + Send>);
    fn launch(&self, task: BoxFuture<'static, ()>);
    fn pause(&self, duration: Duration) -> BoxFuture<'static, ()>;
    fn now_us(&self) -> u64;
}

impl<R: Runtime> ErasedRuntime for R {
    fn start(&self, work: Box<dyn FnOnce() + Send>) {
        self.child("worker").shared(true).spawn(|_| async { work() });
    }

    fn launch(&self, task: BoxFuture<'static, ()>) {
        self.child("task").spawn(|_| task);
    }

    fn pause(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.sleep(duration).boxed()
    }

    fn now_us(&self) -> u64 {
        crate::runtime::unix_us(self)
    }
}

#[derive(Clone)]
pub struct Workers(Arc<dyn ErasedRuntime>);

impl Workers {
    pub fn new(context: impl Runtime) -> Self {
        Self(Arc::new(context))
    }

    /// Starts `work` on a worker thread. The caller must bound the amount of such work.
    pub fn start(&self, work: impl FnOnce() + Send + 'static) {
        self.0.start(Box::new(work));
    }

    /// Runs `work` on another thread. Never returns if the replica stops first.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (reply, result) = oneshot::channel();
        self.start(move || drop(reply.send(work())));
        match result.await {
            Ok(value) => value,
            Err(_) => std::future::pending().await,
        }
    }

    /// Starts an async task, which must not block. The caller must bound the number of such tasks.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.0.launch(task.boxed());
    }

    pub async fn sleep(&self, duration: Duration) {
        self.0.pause(duration).await;
    }

    pub fn now(&self) -> Duration {
        Duration::from_micros(self.0.now_us())
    }
}

/// A parallel map that preserves order. It uses several threads only if each gets `least` items.
pub fn parallel_map<T: Sync, U: Send>(
    items: &[T],
    least: usize,
    work: impl Fn(&[T]) -> Vec<U> + Sync,
) -> Vec<U> {
    let threads = (items.len() / least).min(MAX_THREADS);
    if threads <= 1 {
        return work(items);
    }
    std::thread::scope(|scope| {
        let chunks = items.chunks(items.len().div_ceil(threads));
        let running: Vec<_> = chunks.map(|chunk| scope.spawn(|| work(chunk))).collect();
        let results = running.into_iter().map(|thread| thread.join());
        results.flat_map(|result| result.unwrap_or_else(|e| std::panic::resume_unwind(e))).collect()
    })
}
