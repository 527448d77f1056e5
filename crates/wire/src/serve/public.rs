//! The public listener: where callers without a listed key connect, and the one thread that serves them all.

use std::{io, net::SocketAddr, thread};

use serde::{Deserialize, Serialize};
use tokio::{
    runtime::{Builder, Handle},
    sync::oneshot,
};

/// Where a node serves the public. Its configuration says `"shared"`, `"closed"` or an address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PublicAccess {
    /// On the same port as nodes and listed clients.
    #[default]
    Shared,
    /// Nowhere: a caller whose key is not listed is disconnected after the handshake.
    Closed,
    /// Only on a port of its own, which a proxy or a firewall can guard.
    #[serde(untagged)]
    At(SocketAddr),
}

/// A thread with a runtime of its own. Dropping this ends its tasks, and waits for that.
pub struct PublicThread {
    pub runtime: Handle,
    running: Option<(oneshot::Sender<()>, thread::JoinHandle<()>)>,
}

impl PublicThread {
    pub fn start() -> io::Result<Self> {
        // New connections come through the global queue, and take turns with the others' steps.
        let runtime =
            Builder::new_current_thread().global_queue_interval(2).enable_all().build()?;
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        let run = move || _ = runtime.block_on(stopped);
        let thread = thread::Builder::new().name("public".into()).spawn(run)?;
        Ok(Self { runtime: handle, running: Some((stop, thread)) })
    }
}

impl Drop for PublicThread {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            thread.join().ok();
        }
    }
}
