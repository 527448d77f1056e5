//! The lock file with which a standby on the same machine ends an agent that hangs with their port.
//!
//! The agent that listens holds a POSIX lock on the file, so the kernel knows its process id, and it
//! touches the file as a heartbeat. Ending it is as safe as a crash.

use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, SystemTime};

use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{FlockType, Signal, fcntl_getlk, kill_process};
use tokio::task::JoinSet;

const HEARTBEAT: Duration = Duration::from_millis(100);

fn open(folder: &Path, address: SocketAddr) -> io::Result<File> {
    let path = folder.join(format!("agent-{}-{}.lock", address.ip(), address.port()));
    File::options().write(true).create(true).truncate(false).open(path)
}

/// Takes the lock, and touches its file from the current runtime, until the result is dropped.
pub fn hold(folder: &Path, address: SocketAddr) -> io::Result<JoinSet<()>> {
    let (file, mut heartbeat) = (open(folder, address)?, JoinSet::new());
    fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive)?;
    heartbeat.spawn(async move {
        loop {
            _ = file.set_modified(SystemTime::now());
            tokio::time::sleep(HEARTBEAT).await;
        }
    });
    Ok(heartbeat)
}

/// Kills the process that holds the lock, if it does not touch the file within `patience`.
pub async fn end_if_hung(folder: &Path, address: SocketAddr, patience: Duration) -> io::Result<()> {
    let file = open(folder, address)?;
    let observe = || {
        let holder = fcntl_getlk(&file, &FlockType::WriteLock.into())?.and_then(|it| it.pid);
        io::Result::Ok(holder.zip(Some(file.metadata()?.modified()?)))
    };
    let Some((holder, touched)) = observe()? else { return Ok(()) };
    tokio::time::sleep(patience.max(10 * HEARTBEAT)).await;
    if observe()? == Some((holder, touched)) {
        tracing::warn!(
            pid = holder.as_raw_pid(),
            "the agent that listens at {address} hangs, so it is killed"
        );
        kill_process(holder, Signal::KILL)?;
    }
    Ok(())
}
