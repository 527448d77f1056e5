//! The [`crate::Runtime`] of a real process: tokio's tasks and timers, and a [`Journal`].
//!
//! It stands in for commonware's own, which syncs the whole file system when it starts and gives
//! each view a file (journal/engine-journal.md). Its clock never jumps, whatever the machine's does.
//! It supervises nothing: tasks end with the tokio runtime, since a replica stops only as a whole.

mod journal;
mod log;

use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use commonware_runtime::signal::{Signal, Signaler};
use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor,
};
use futures::future::select;
use rand_core::{TryCryptoRng, TryRng};
use tokio::sync::{oneshot, watch};

pub use journal::Journal;

struct Machine {
    tokio: tokio::runtime::Handle,
    started: (SystemTime, Instant),
    journal: Journal,
    /// Changes when the tokio runtime ends, which tasks on threads of their own would not notice.
    ended: watch::Receiver<()>,
    never: (Signaler, Signal),
}

#[derive(Clone, Copy)]
enum Thread {
    Shared,
    Blocking,
}

pub struct Host {
    machine: Arc<Machine>,
    thread: Thread,
}

impl Host {
    /// Must be called inside a tokio runtime.
    pub fn new(journal: Journal) -> Self {
        let (tokio, started) =
            (tokio::runtime::Handle::current(), (SystemTime::now(), Instant::now()));
        let (alive, ended) = watch::channel(());
        tokio.spawn(async move { alive.closed().await });
        let machine = Machine { tokio, started, journal, ended, never: Signaler::new() };
        Self { machine: Arc::new(machine), thread: Thread::Shared }
    }
}

impl Supervisor for Host {
    fn name(&self) -> Name {
        Name::default()
    }

    fn child(&self, _label: &'static str) -> Self {
        Self { machine: self.machine.clone(), thread: Thread::Shared }
    }

    fn with_attribute(self, _key: &'static str, _value: impl std::fmt::Display) -> Self {
        self
    }
}

impl Spawner for Host {
    fn shared(self, blocking: bool) -> Self {
        Self { thread: if blocking { Thread::Blocking } else { Thread::Shared }, ..self }
    }

    fn dedicated(self) -> Self {
        self.shared(true)
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let (reply, result) = oneshot::channel();
        let (tokio, task) = (&self.machine.tokio, task(self.child("task")));
        let task = async move { drop(reply.send(Ok(task.await))) };
        match self.thread {
            Thread::Shared => drop(tokio.spawn(task)),
            Thread::Blocking => {
                let mut ended = self.machine.ended.clone();
                tokio.spawn_blocking(move || {
                    futures::executor::block_on(select(pin!(ended.changed()), pin!(task)));
                });
            }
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

impl Metrics for Host {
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

impl Clock for Host {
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

impl governor::clock::Clock for Host {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for Host {}

impl TryRng for Host {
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

impl TryCryptoRng for Host {}

impl Storage for Host {
    type Blob = journal::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        let (blob, size) = self.machine.journal.blob(partition, name);
        Ok((blob, size, *versions.end()))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.machine.journal.remove(partition, name);
        Ok(())
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        Ok(self.machine.journal.names(partition))
    }
}
