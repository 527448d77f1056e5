//! The runtime that the engine sees: storage is the [`ConsensusWal`], time is the [`EngineClock`],
//! and everything else is delegated to the inner runtime.
//!
//! It also stops the engine's tasks, which a real process's runtime does not supervise.

use std::convert::Infallible;
use std::future::pending;
use std::ops::RangeInclusive;
use std::time::{Duration, SystemTime};

use commonware_runtime::signal::Signal;
use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor,
};
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use rand_core::{TryCryptoRng, TryRng};

use super::{Blob, ConsensusWal};
use crate::consensus::simplex::EngineClock;
use crate::runtime::Runtime;

pub struct WalContext<R> {
    inner: R,
    wal: ConsensusWal,
    clock: EngineClock,
    stopped: Shared<oneshot::Receiver<Infallible>>,
}

/// The engine's tasks do nothing more once this is dropped.
pub type StopGuard = oneshot::Sender<Infallible>;

impl<R> WalContext<R> {
    pub fn new(inner: R, wal: ConsensusWal, clock: EngineClock) -> (Self, StopGuard) {
        let (guard, stopped) = oneshot::channel();
        (Self { inner, wal, clock, stopped: stopped.shared() }, guard)
    }
}

impl<R: Runtime> Storage for WalContext<R> {
    type Blob = Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Blob, u64, BlobVersion), Error> {
        let (blob, size) = self.wal.blob(partition, name);
        Ok((blob, size, *versions.end()))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.wal.remove(partition, name);
        Ok(())
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        Ok(self.wal.names(partition))
    }
}

impl<R: Runtime> Supervisor for WalContext<R> {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        let (wal, clock, stopped) = (self.wal.clone(), self.clock.clone(), self.stopped.clone());
        Self { inner: self.inner.child(label), wal, clock, stopped }
    }

    fn with_attribute(self, key: &'static str, value: impl std::fmt::Display) -> Self {
        Self { inner: self.inner.with_attribute(key, value), ..self }
    }
}

impl<R: Runtime> Spawner for WalContext<R> {
    fn shared(self, blocking: bool) -> Self {
        Self { inner: self.inner.shared(blocking), ..self }
    }

    fn dedicated(self) -> Self {
        Self { inner: self.inner.dedicated(), ..self }
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { inner, wal, clock, stopped } = self;
        inner.spawn(move |inner| async move {
            let task = Box::pin(task(Self { inner, wal, clock, stopped: stopped.clone() }));
            tokio::select! {
                biased;
                _ = stopped => pending().await,
                output = task => output,
            }
        })
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl<R: Runtime> Metrics for WalContext<R> {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.inner.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.inner.encode()
    }
}

impl<R: Runtime> Clock for WalContext<R> {
    fn current(&self) -> SystemTime {
        self.clock.now()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<R> {
        self.sleep_until(self.current() + duration)
    }

    fn sleep_until(&self, at: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<R> {
        self.clock.clone().sleep_until(at)
    }
}

impl<R: Runtime> governor::clock::Clock for WalContext<R> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<R: Runtime> governor::clock::ReasonablyRealtime for WalContext<R> {}

impl<R: Runtime> TryRng for WalContext<R> {
    type Error = R::Error;

    fn try_next_u32(&mut self) -> Result<u32, R::Error> {
        self.inner.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, R::Error> {
        self.inner.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), R::Error> {
        self.inner.try_fill_bytes(bytes)
    }
}

impl<R: Runtime> TryCryptoRng for WalContext<R> {}
