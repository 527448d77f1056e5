//! Process setup and output, shared by `tidewater` and `tidewater-harness`.
//!
//! Results go to standard output, and everything else to standard error. The exit code is 0 only if
//! the command succeeded. A binary that links this crate uses mimalloc as its allocator.

mod log_queue;
mod logging;
mod output;
#[cfg(debug_assertions)]
mod panic_log;
mod process;

pub use output::Output;
pub use process::{block_on, block_on_threads, run_command, shutdown_signal};
