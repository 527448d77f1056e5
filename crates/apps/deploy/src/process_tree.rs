//! Signals a PostgreSQL server together with its backends, each of which has a session of its own,
//! and stops a local chain in order.
//!
//! The children are listed through `/proc`. Where that is missing only the parent is signalled, and
//! the backends exit by themselves when they notice its death.

use std::net::SocketAddr;
use std::process::Child;
use std::time::{Duration, Instant};
use std::{fs, io};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tidewater_evm::Anvil;
use tidewater_protocol::LedgerId;

/// How long a process may take to stop or to exit.
const TIMEOUT: Duration = Duration::from_secs(3);
/// How long anvil may take to load its chain, and again to save it.
const SAVE_TIMEOUT: Duration = Duration::from_secs(300);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The ids of a single-threaded process's children.
pub fn children(pid: u32) -> Vec<u32> {
    let list = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap_or_default();
    list.split_whitespace().filter_map(|word| word.parse().ok()).collect()
}

/// Sends `signal` to the children of `parent`, and returns their ids. It leaves the parent stopped,
/// because a stopped parent neither forks nor reaps, and so no child's id can be reused meanwhile.
pub(crate) fn signal_children(parent: &Child, signal: Signal) -> Vec<u32> {
    let _ = kill_process(Pid::from_child(parent), Signal::STOP);
    wait_for(|| has_changed(parent, WaitIdOptions::STOPPED | WaitIdOptions::EXITED));
    let children = children(parent.id());
    for pid in children.iter().filter_map(|&id| Pid::from_raw(id.cast_signed())) {
        let _ = kill_process(pid, signal);
    }
    children
}

/// Kills the children of `parent`, and waits until they have released its shared memory.
pub(crate) fn kill_children(parent: &Child) {
    let has_memory = |id: &u32| {
        fs::read_to_string(format!("/proc/{id}/statm")).is_ok_and(|it| !it.starts_with("0 "))
    };
    let children = signal_children(parent, Signal::KILL);
    wait_for(|| !children.iter().any(has_memory));
}

/// Asks for PostgreSQL's immediate shutdown, which unlike SIGKILL frees its System V shared memory.
pub(crate) fn shut_down(server: &Child) {
    signal_children(server, Signal::CONT);
    for signal in [Signal::QUIT, Signal::CONT] {
        let _ = kill_process(Pid::from_child(server), signal);
    }
    wait_for(|| has_changed(server, WaitIdOptions::EXITED));
}

/// Asks anvil to save its chain and exit, and waits until it has.
///
/// First it must answer at `address` and stop mining. One that is still loading its chain would
/// exit without saving it.
pub(crate) fn save_chain(anvil: &Child, ledger: LedgerId, address: Option<SocketAddr>) {
    let has_exited = || has_changed(anvil, WaitIdOptions::EXITED);
    let _ = kill_process(Pid::from_child(anvil), Signal::CONT);
    if let Some(address) = address {
        let halt = async {
            while !has_exited() && Anvil::stop_mining(ledger, address).await.is_err() {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        };
        let halt = async { tokio::time::timeout(SAVE_TIMEOUT, halt).await };
        if !matches!(std::thread::scope(|it| it.spawn(|| block_on(halt)).join()), Ok(Ok(Ok(())))) {
            tracing::warn!(%ledger, "the chain did not stop mining, so it may be saved incomplete");
        }
    }
    let _ = kill_process(Pid::from_child(anvil), Signal::TERM);
    wait_within(SAVE_TIMEOUT, has_exited);
}

/// Runs `work` in a runtime of its own. Call it on a new thread, since the caller's may be in one.
pub(crate) fn block_on<T>(work: impl Future<Output = T>) -> io::Result<T> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work))
}

/// Whether `child` is in one of `states`. It is not reaped.
pub(crate) fn has_changed(child: &Child, states: WaitIdOptions) -> bool {
    let peek = states | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    matches!(waitid(WaitId::Pid(Pid::from_child(child)), peek), Ok(Some(_)))
}

fn wait_for(condition: impl Fn() -> bool) {
    wait_within(TIMEOUT, condition);
}

fn wait_within(timeout: Duration, condition: impl Fn() -> bool) {
    let deadline = Instant::now() + timeout;
    while !condition() && Instant::now() < deadline {
        std::thread::sleep(POLL_INTERVAL);
    }
}
