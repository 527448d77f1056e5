//! A thread with an async runtime of its own, for work that must not delay any other.

use std::time::Duration;
use std::{io, thread};

use tokio::{
    runtime::{Builder, Handle},
    sync::oneshot,
    task::JoinSet,
};

/// How long an idle blocking thread is kept. Idle threads are woken in turn, so with Tokio's ten seconds
/// a trickle of work keeps all those of a burst, and the allocator keeps megabytes for each.
const WORKER_KEEP_ALIVE: Duration = Duration::from_millis(100);

/// A thread with a runtime of its own. Dropping this ends its tasks, and waits for that.
pub struct RuntimeThread {
    runtime: Handle,
    running: Option<(oneshot::Sender<()>, thread::JoinHandle<()>)>,
}

impl RuntimeThread {
    /// Starts the thread.
    pub fn start(name: &str) -> io::Result<Self> {
        Self::build(name, Builder::new_current_thread())
    }

    /// Starts a runtime with so many `workers`, for tasks that one core cannot carry.
    pub fn with_workers(name: &str, workers: usize) -> io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(workers).thread_name(name);
        Self::build(name, builder)
    }

    fn build(name: &str, mut builder: Builder) -> io::Result<Self> {
        // Tasks from other threads arrive in the global queue, which is polled as often as the
        // local one.
        builder.global_queue_interval(2).thread_keep_alive(WORKER_KEEP_ALIVE);
        let runtime = builder.enable_all().build()?;
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        let run = move || _ = runtime.block_on(stopped);
        let thread = thread::Builder::new().name(name.into()).spawn(run)?;
        Ok(Self { runtime: handle, running: Some((stop, thread)) })
    }

    /// The runtime's handle.
    pub fn runtime(&self) -> &Handle {
        &self.runtime
    }
}

impl Drop for RuntimeThread {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            thread.join().ok();
        }
    }
}

/// Runs `work` on `runtime`. Dropping this abandons it. It fails only if that runtime has stopped.
pub async fn run_on<T: Send + 'static>(
    runtime: &Handle,
    work: impl Future<Output = T> + Send + 'static,
) -> io::Result<T> {
    let mut task = JoinSet::new();
    task.spawn_on(work, runtime);
    Ok(task.join_next().await.ok_or(io::ErrorKind::Interrupted)??)
}
