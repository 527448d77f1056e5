//! `tidewater database`: runs a PostgreSQL server that `tidewater up` has created. The server
//! replaces this process.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use tidewater_net::versioned_toml;
use tidewater_postgres::LocalServer;

#[derive(clap::Args)]
pub struct Args {
    /// The node's configuration file, as `tidewater init` writes it
    #[arg(long, short, value_name = "FILE")]
    config: PathBuf,
}

#[derive(serde::Deserialize)]
struct Config {
    /// The server's directory, relative to the configuration file.
    data: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let path = args.config.display();
    let Config { data } = versioned_toml::load(&args.config).with_context(|| path.to_string())?;
    let server = LocalServer::open(&args.config.with_file_name(data))?;
    // PostgreSQL takes a killed server that nobody has reaped yet for a running one. Without the
    // lock file, it still refuses to start while any old backend holds the shared memory.
    let lock_file = server.data_directory().join("postmaster.pid");
    if names_zombie(&lock_file) == Some(true) {
        fs::remove_file(&lock_file).with_context(|| lock_file.display().to_string())?;
    }
    Err(server.command().exec()).context("cannot run the PostgreSQL server")
}

/// Whether the process on the file's first line has exited and was not reaped.
fn names_zombie(lock_file: &Path) -> Option<bool> {
    let pid: u32 = fs::read_to_string(lock_file).ok()?.lines().next()?.parse().ok()?;
    Some(fs::read_to_string(format!("/proc/{pid}/status")).ok()?.contains("\nState:\tZ"))
}
