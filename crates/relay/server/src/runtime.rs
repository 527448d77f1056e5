//! The clock and the worker threads, behind a trait that the simulation also implements.

use std::time::Duration;

/// A clock, and threads for slow work.
pub trait Runtime: Send + Sync {
    /// Returns this machine's time since the Unix epoch.
    fn now(&self) -> Duration;

    /// Waits for `duration`.
    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send;

    /// Runs `work` on a thread that may block. The caller bounds how much such work there is.
    fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = T> + Send;
}
