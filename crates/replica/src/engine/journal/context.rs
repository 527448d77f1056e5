//! Any runtime, with a [`Journal`] for its storage. All but the storage is passed through.

use std::ops::RangeInclusive;
use std::time::{Duration, SystemTime};

use commonware_runtime::signal::Signal;
use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor,
};
use rand_core::{TryCryptoRng, TryRng};

use super::{Blob, Journal};
use crate::Runtime;

pub struct Journalled<R>(pub R, pub Journal);

impl<R: Runtime> Storage for Journalled<R> {
    type Blob = Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Blob, u64, BlobVersion), Error> {
        let (blob, size) = self.1.blob(partition, name);
        Ok((blob, size, *versions.end()))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.1.remove(partition, name);
        Ok(())
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        Ok(self.1.names(partition))
    }
}

impl<R: Runtime> Supervisor for Journalled<R> {
    fn name(&self) -> Name {
        self.0.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self(self.0.child(label), self.1.clone())
    }

    fn with_attribute(self, key: &'static str, value: impl std::fmt::Display) -> Self {
        Self(self.0.with_attribute(key, value), self.1)
    }
}

impl<R: Runtime> Spawner for Journalled<R> {
    fn shared(self, blocking: bool) -> Self {
        Self(self.0.shared(blocking), self.1)
    }

    fn dedicated(self) -> Self {
        Self(self.0.dedicated(), self.1)
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        self.0.spawn(|context| task(Self(context, self.1)))
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.0.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.0.stopped()
    }
}

impl<R: Runtime> Metrics for Journalled<R> {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.0.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.0.encode()
    }
}

impl<R: Runtime> Clock for Journalled<R> {
    fn current(&self) -> SystemTime {
        self.0.current()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<R> {
        self.0.sleep(duration)
    }

    fn sleep_until(&self, at: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<R> {
        self.0.sleep_until(at)
    }
}

impl<R: Runtime> governor::clock::Clock for Journalled<R> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<R: Runtime> governor::clock::ReasonablyRealtime for Journalled<R> {}

impl<R: Runtime> TryRng for Journalled<R> {
    type Error = R::Error;

    fn try_next_u32(&mut self) -> Result<u32, R::Error> {
        self.0.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, R::Error> {
        self.0.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), R::Error> {
        self.0.try_fill_bytes(bytes)
    }
}

impl<R: Runtime> TryCryptoRng for Journalled<R> {}
