//! Process setup: the allocator, logging, the open-file limit, Tokio runtimes and shutdown signals.

use std::io;
use std::process::ExitCode;

use anyhow::Result;
use futures::future::select_all;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};

use crate::Output;
use crate::logging::log_to_stderr;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The soft limit on open files if the hard limit is infinite, which some systems refuse to grant.
const FALLBACK_OPEN_FILES: u64 = 10_240;

/// Sets up the process, runs `command`, and prints its error if it fails.
pub fn run_command(out: Output, command: impl FnOnce() -> Result<ExitCode>) -> ExitCode {
    #[cfg(debug_assertions)]
    crate::panic_log::install();
    log_to_stderr(out.json);
    raise_open_file_limit();
    // Gives the node its own share of the processor, which cut the median from final to applied
    // from 87 to 40 ms beside databases. It is off because the node then leaves its terminal. `up`
    // turns it on for a host with databases. See journal/decisions/ledger-kinds.md.
    if std::env::var_os("TIDEWATER_NEW_SESSION").is_some() {
        let _ = rustix::process::setsid();
    }
    command().unwrap_or_else(|error| {
        out.failure(&error);
        ExitCode::FAILURE
    })
}

/// Raises the soft limit to the hard one. The usual 1,024 is too few for a replica's connections and files.
fn raise_open_file_limit() {
    let limit = getrlimit(Resource::Nofile);
    let raised = Rlimit { current: limit.maximum.or(Some(FALLBACK_OPEN_FILES)), ..limit };
    if let Err(error) = setrlimit(Resource::Nofile, raised) {
        tracing::warn!(%error, "could not raise the limit on open files");
    }
}

/// Runs `work` to completion on a single-threaded runtime.
pub fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    run(&mut Builder::new_current_thread(), work)
}

/// Runs `work` to completion, with `threads` worker threads for the tasks that it spawns.
pub fn block_on_threads<T>(threads: usize, work: impl Future<Output = Result<T>>) -> Result<T> {
    run(Builder::new_multi_thread().worker_threads(threads), work)
}

fn run<T>(builder: &mut Builder, work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = builder.enable_all().build()?;
    let result = runtime.block_on(work);
    runtime.shutdown_background();
    result
}

/// Returns a future that completes on any of these signals. From this call on, they no longer kill the process.
pub fn shutdown_signal<const N: usize>(
    kinds: [SignalKind; N],
) -> io::Result<impl Future<Output = ()>> {
    let mut signals = kinds.into_iter().map(signal).collect::<io::Result<Vec<_>>>()?;
    Ok(async move { _ = select_all(signals.iter_mut().map(|it| Box::pin(it.recv()))).await })
}
