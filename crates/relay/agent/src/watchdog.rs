//! A watchdog for the thread that makes steps, which a disk that hangs would block.
//!
//! Other threads answer callers. While this one is blocked they refuse diagnostics, so that a standby
//! takes over, and `/readyz` fails.

use std::time::Duration;

use tidewater_net::Metrics;
use tidewater_net::tonic::service::Interceptor;
use tidewater_net::tonic::{Request, Status};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// A thread hangs if it runs no task for this long. A wait for the connector does not block it.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Watchdog(pub Metrics);

impl Watchdog {
    /// Probes the `watched` runtime from another, until it is dropped.
    pub async fn run(self, watched: Handle) {
        loop {
            let mut probe = watched.spawn(async {});
            if timeout(PATIENCE, &mut probe).await.is_err() {
                self.0.set_hung(true);
                _ = probe.await;
            }
            self.0.set_hung(false);
            sleep(PROBE_INTERVAL).await;
        }
    }
}

impl Interceptor for Watchdog {
    fn call(&mut self, request: Request<()>) -> Result<Request<()>, Status> {
        if self.0.is_hung() { Err(Status::unavailable("this agent hangs")) } else { Ok(request) }
    }
}
