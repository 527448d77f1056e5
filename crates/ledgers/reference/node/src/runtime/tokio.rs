//! The [`crate::runtime::Runtime`] of a real process, on tokio's tasks and timers.
//!
//! It replaces commonware's tokio runtime, which syncs the whole file system when it starts
//! (journal/decisions/engine-journal.md). Its clock is monotonic. It does not supervise tasks: they end with
//! the tokio runtime, because a replica only stops as a whole.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use commonware_runtime::signal::{Signal, Signaler};
use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::{Clock, Error, Handle, Metrics, Name, Spawner, Supervisor};
use futures::future::select;
use rand_core::{TryCryptoRng, TryRng};
use tokio::runtime::Builder;
use tokio::sync::{oneshot, watch};

struct Shared {
    tokio: tokio::runtime::Handle,
    started: (SystemTime, Instant),
    /// Signals the end of the tokio runtime to tasks on dedicated threads, which would not
    /// otherwise notice.
    ended: watch::Receiver<()>,
    never: (Signaler, Signal),
}

#[derive(Clone, Copy)]
enum Thread {
    Shared,
    Blocking,
    /// A dedicated thread, which the task shares only with the tasks that it spawns.
    Own,
}

pub struct TokioRuntime {
    machine: Arc<Shared>,
    /// The tokio runtime on which this context's shared tasks run.
    tasks: tokio::runtime::Handle,
    thread: Thread,
}

impl TokioRuntime {
    /// Must be called inside a tokio runtime.
    pub fn new() -> Self {
        let (tokio, started) =
            (tokio::runtime::Handle::current(), (SystemTime::now(), Instant::now()));
        let (alive, ended) = watch::channel(());
        tokio.spawn(async move { alive.closed().await });
        let machine = Shared { tokio: tokio.clone(), started, ended, never: Signaler::new() };
        Self { machine: Arc::new(machine), tasks: tokio, thread: Thread::Shared }
    }
}

impl Supervisor for TokioRuntime {
    fn name(&self) -> Name {
        Name::default()
    }

    fn child(&self, _label: &'static str) -> Self {
        Self { machine: self.machine.clone(), tasks: self.tasks.clone(), thread: Thread::Shared }
    }

    fn with_attribute(self, _key: &'static str, _value: impl std::fmt::Display) -> Self {
        self
    }
}

impl Spawner for TokioRuntime {
    fn shared(self, blocking: bool) -> Self {
        Self { thread: if blocking { Thread::Blocking } else { Thread::Shared }, ..self }
    }

    fn dedicated(self) -> Self {
        Self { thread: Thread::Own, ..self }
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let (reply, result) = oneshot::channel();
        let run = |context| async move { drop(reply.send(Ok(task(context).await))) };
        let (context, ended) = (self.child("task"), self.machine.ended.clone());
        match self.thread {
            Thread::Shared => drop(self.tasks.spawn(run(context))),
            Thread::Blocking => drop(self.machine.tokio.spawn_blocking(move || {
                futures::executor::block_on(until_ended(ended, run(context)));
            })),
            Thread::Own => drop(self.machine.tokio.spawn_blocking(move || {
                if let Ok(own) = Builder::new_current_thread().enable_time().build() {
                    let context = Self { tasks: own.handle().clone(), ..context };
                    own.block_on(until_ended(ended, run(context)));
                }
            })),
        }
        Handle::from_receiver(result)
    }

    async fn stop(self, _value: i32, _timeout: Option<Duration>) -> Result<(), Error> {
        Err(Error::Closed)
    }

    fn stopped(&self) -> Signal {
        self.machine.never.1.clone()
    }
}

async fn until_ended(mut ended: watch::Receiver<()>, task: impl Future<Output = ()>) {
    select(pin!(ended.changed()), pin!(task)).await;
}

impl Metrics for TokioRuntime {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        _name: N,
        _help: H,
        metric: M,
    ) -> Registered<M> {
        Registered::detached(metric)
    }

    fn encode(&self) -> String {
        String::new()
    }
}

impl Clock for TokioRuntime {
    fn current(&self) -> SystemTime {
        self.machine.started.0 + self.machine.started.1.elapsed()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        tokio::time::sleep(duration)
    }

    fn sleep_until(&self, at: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<> {
        tokio::time::sleep(at.duration_since(self.current()).unwrap_or_default())
    }
}

impl governor::clock::Clock for TokioRuntime {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for TokioRuntime {}

impl TryRng for TokioRuntime {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(rand::random())
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(rand::random())
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        rand::fill(bytes);
        Ok(())
    }
}

impl TryCryptoRng for TokioRuntime {}
