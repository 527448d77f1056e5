//! `tidewater database`: runs a PostgreSQL server that `tidewater up` has created. The server
//! replaces this process.

use std::fs;
use std::io::ErrorKind;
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
    // PostgreSQL takes any process with the lock file's id for a running server, even one that was
    // killed and not reaped, or a stranger after a reboot. Without the lock file, it still refuses
    // to start while any old backend holds the shared memory.
    let lock_file = server.data_directory().join("postmaster.pid");
    if is_stale(&lock_file, &server.data_directory()) {
        fs::remove_file(&lock_file).with_context(|| lock_file.display().to_string())?;
    }
    Err(server.command().exec()).context("cannot run the PostgreSQL server")
}

/// Whether the lock file exists, and names no server of `data`. A server works in its data directory.
fn is_stale(lock_file: &Path, data: &Path) -> bool {
    let Ok(text) = fs::read_to_string(lock_file) else { return false };
    let Some(pid) = text.lines().next().and_then(|line| line.parse::<u32>().ok()) else {
        // A power cut can leave the file empty.
        return true;
    };
    match fs::read_link(format!("/proc/{pid}/cwd")) {
        Ok(folder) => fs::canonicalize(data).is_ok_and(|data| data != folder),
        // A zombie has no working directory. Without /proc, nothing is known.
        Err(error) => {
            error.kind() == ErrorKind::NotFound && Path::new(&format!("/proc/{pid}")).exists()
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_lock_file_is_stale_unless_its_process_works_in_the_data_directory() {
        let folder = tempfile::tempdir().unwrap();
        let lock_file = folder.path().join("postmaster.pid");
        fs::write(&lock_file, format!("{}\n", std::process::id())).unwrap();
        assert!(is_stale(&lock_file, folder.path()));
        assert!(!is_stale(&lock_file, &std::env::current_dir().unwrap()));
    }
}
