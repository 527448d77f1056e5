//! What every command's process needs: a log, enough file descriptors, a runtime, a way to stop.

use std::io::{self, IsTerminal, stderr};

use futures::future::select_all;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

/// Libraries speak only of trouble, unless `TIDEWATER_LOG` says otherwise.
const DEFAULT_LOG: &str = "warn,tidewater=info";

/// What to ask for where the hard limit is infinite, which some systems refuse to grant.
const AMPLE_FILES: u64 = 10_240;

pub fn log_to_stderr(json: bool) {
    let filter = EnvFilter::try_from_env("TIDEWATER_LOG").unwrap_or_else(|_| DEFAULT_LOG.into());
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(stderr);
    if json { log.json().init() } else { log.with_ansi(stderr().is_terminal()).init() }
}

/// The usual soft limit of 1,024 is fewer than a replica's connections and files.
pub fn raise_open_file_limit() {
    let limit = getrlimit(Resource::Nofile);
    let raised = Rlimit { current: limit.maximum.or(Some(AMPLE_FILES)), ..limit };
    if let Err(error) = setrlimit(Resource::Nofile, raised) {
        tracing::warn!(%error, "could not raise the limit on open files");
    }
}

/// Runs `work` to its end on this thread alone.
pub fn on_one_thread<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    run(&mut Builder::new_current_thread(), work)
}

/// Runs `work` to its end, with `threads` more for the tasks that it spawns.
pub fn on_threads<T>(
    threads: usize,
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    run(Builder::new_multi_thread().worker_threads(threads), work)
}

fn run<T>(
    builder: &mut Builder,
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let runtime = builder.enable_all().build()?;
    let result = runtime.block_on(work);
    runtime.shutdown_background();
    result
}

/// From now on these signals complete the future instead, so that there is time to clean up.
pub fn interruption<const N: usize>(
    kinds: [SignalKind; N],
) -> io::Result<impl Future<Output = ()>> {
    let mut signals = kinds.into_iter().map(signal).collect::<io::Result<Vec<_>>>()?;
    Ok(async move { _ = select_all(signals.iter_mut().map(|it| Box::pin(it.recv()))).await })
}
