//! Starts, signals and reaps child processes.
//!
//! No child outlives the supervisor, even if the supervisor is killed while the child is paused.
//! The children share a process group with a watchdog shell, which kills the group when its pipe
//! from this process closes, and also the processes that have left the group for a session of their
//! own. The supervisor never restarts a child by itself: the caller decides what to do about an exit.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, WaitIdOptions, kill_process};
use tidewater_net::NodeName;

use crate::error::{At, Error, Result};
use crate::{log_file, process_tree};

/// The watchdog ignores SIGHUP, which the kernel sends to an orphaned process group that has a
/// stopped member. Each line of its input lists all the processes outside its group.
const WATCHDOG_SCRIPT: &str =
    "trap '' HUP INT TERM; while read -r line; do pids=$line; done; kill -s KILL $pids 0";

/// How much of a process's log is reported when it exits.
const TAIL_BYTES: u64 = 2048;
const TAIL_LINES: usize = 6;

/// A process's command line and log file.
#[derive(Clone, Debug)]
pub struct Launch {
    /// The executable.
    pub program: PathBuf,
    /// The arguments.
    pub args: Vec<OsString>,
    /// The file to which standard output and standard error are appended.
    pub log: PathBuf,
    /// The address of a chain that mines by itself, and so must be halted before it is saved.
    pub chain_rpc: Option<SocketAddr>,
}

/// An unexpected exit: one that the supervisor did not cause.
#[derive(Clone, Debug)]
pub struct Exit {
    /// The node whose process exited.
    pub name: NodeName,
    /// The exit status.
    pub status: ExitStatus,
    /// The last lines of the process's log.
    pub log_tail: String,
}

impl std::fmt::Display for Exit {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} died ({}). Its log ends with:\n{}", self.name, self.status, self.log_tail)
    }
}

/// The processes of one host. Dropping it kills them all.
pub struct Supervisor {
    watchdog: Child,
    /// Whether each child starts a session of its own.
    has_sessions: bool,
    table: Mutex<Table>,
}

/// The process table. A child stays in it until it is reaped, so the kernel cannot have reused its
/// id.
#[derive(Default)]
struct Table {
    launches: BTreeMap<NodeName, Launch>,
    running: BTreeMap<NodeName, Child>,
    exits: Vec<Exit>,
    /// The backends of each paused database.
    paused: BTreeMap<NodeName, Vec<u32>>,
}

impl Table {
    fn chain_rpc(&self, name: NodeName) -> Option<SocketAddr> {
        self.launches.get(&name)?.chain_rpc
    }
}

impl Supervisor {
    /// Starts the watchdog, with no other children yet.
    pub fn new() -> Result<Self> {
        let watchdog = Command::new("/bin/sh")
            .args(["-c", WATCHDOG_SCRIPT])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .at("/bin/sh")?;
        Ok(Self { watchdog, has_sessions: false, table: Mutex::default() })
    }

    /// Starts the watchdog of a host's nodes. If it has databases, each node gets its own session.
    ///
    /// Every PostgreSQL backend has one, and Linux shares the processor equally among sessions
    /// (`autogroup` in sched(7)). Otherwise all the nodes together would weigh as much as one backend.
    pub fn of_host(has_databases: bool) -> Result<Self> {
        let mut supervisor = Self::new()?;
        supervisor.has_sessions = has_databases;
        Ok(supervisor)
    }

    /// Starts a node's process, after killing any that it already has.
    pub fn start(&self, name: NodeName, launch: Launch) -> Result<()> {
        self.kill(name);
        let log = log_file::open(&launch.log).at(&launch.log)?;
        let child = Command::new(&launch.program)
            .args(&launch.args)
            .envs(self.has_sessions.then_some(("TIDEWATER_NEW_SESSION", "1")))
            .stdin(Stdio::null())
            .stdout(log.try_clone().at(&launch.log)?)
            .stderr(log)
            .process_group(Pid::from_child(&self.watchdog).as_raw_nonzero().get())
            .spawn()
            .at(&launch.program)?;
        let mut table = self.table.lock();
        if let Some(mut previous) = table.running.insert(name, child) {
            kill_and_wait(name, &mut previous, table.chain_rpc(name));
        }
        table.launches.insert(name, launch);
        self.update_watchdog(&mut table);
        Ok(())
    }

    /// Restarts a node with its most recent command line.
    pub fn restart(&self, name: NodeName) -> Result<()> {
        let launch = self.table.lock().launches.get(&name).cloned();
        self.start(name, launch.ok_or(Error::NeverStarted(name))?)
    }

    /// Kills a node's process, if it has one, and returns once its files and ports are free.
    pub fn kill(&self, name: NodeName) {
        let child = self.reaped().running.remove(&name);
        if let Some(mut child) = child {
            let chain_rpc = self.table.lock().chain_rpc(name);
            kill_and_wait(name, &mut child, chain_rpc);
            self.update_watchdog(&mut self.table.lock());
        }
    }

    /// Sends SIGSTOP to a node's process, if it has one.
    pub fn pause(&self, name: NodeName) {
        self.signal(name, Signal::STOP);
    }

    /// Sends SIGCONT to a node's process, if it has one.
    pub fn resume(&self, name: NodeName) {
        self.signal(name, Signal::CONT);
    }

    /// Whether every thread of a node's process has stopped after [`Self::pause`].
    pub fn is_paused(&self, name: NodeName) -> bool {
        let is_stopped = |child| process_tree::has_changed(child, WaitIdOptions::STOPPED);
        self.table.lock().running.get(&name).is_some_and(is_stopped)
    }

    /// The id of each live process, including paused ones.
    pub fn pids(&self) -> BTreeMap<NodeName, u32> {
        self.reaped().running.iter().map(|(name, child)| (*name, child.id())).collect()
    }

    /// The unexpected exits that have not been taken, oldest first.
    pub fn unexpected_exits(&self) -> Vec<Exit> {
        self.reaped().exits.clone()
    }

    /// Like [`Self::unexpected_exits`], but returns each exit only once.
    pub fn take_unexpected_exits(&self) -> Vec<Exit> {
        std::mem::take(&mut self.reaped().exits)
    }

    /// Kills every process. Nodes are crash-safe, so only a local chain has a graceful shutdown.
    pub fn stop(&self) {
        let mut running = std::mem::take(&mut self.reaped().running);
        for (&name, child) in &mut running {
            match name {
                NodeName::Database(_) => process_tree::shut_down(child),
                NodeName::Chain(_) => {}
                _ => drop(child.kill()),
            }
        }
        for (&name, child) in &mut running {
            let chain_rpc = self.table.lock().chain_rpc(name);
            kill_and_wait(name, child, chain_rpc);
        }
        self.update_watchdog(&mut self.table.lock());
    }

    fn signal(&self, name: NodeName, signal: Signal) {
        let mut table = self.table.lock();
        let Some(child) = table.running.get(&name) else { return };
        let pid = Pid::from_child(child);
        let is_pause = signal == Signal::STOP;
        if matches!(name, NodeName::Database(_)) && is_pause != table.paused.contains_key(&name) {
            let backends = process_tree::signal_children(child, signal);
            if table.paused.remove(&name).is_none() {
                table.paused.insert(name, backends);
            }
            self.update_watchdog(&mut table);
        }
        // This fails only if the process has just exited, which is reported when it is reaped.
        let _ = kill_process(pid, signal);
    }

    /// Tells the watchdog which processes are outside its group and would outlive it. A database's
    /// backends exit with their parent, unless they are paused.
    fn update_watchdog(&self, table: &mut Table) {
        let Table { running, paused, .. } = table;
        paused.retain(|name, _| running.contains_key(name));
        if self.has_sessions {
            let pids = running.values().map(Child::id).chain(paused.values().flatten().copied());
            let line: String = pids.map(|pid| format!("{pid} ")).chain(["\n".into()]).collect();
            let _ = self.watchdog.stdin.as_ref().map(|mut pipe| pipe.write_all(line.as_bytes()));
        }
    }

    fn reaped(&self) -> parking_lot::MutexGuard<'_, Table> {
        let mut table = self.table.lock();
        let Table { launches, running, exits, .. } = &mut *table;
        let before = running.len();
        running.retain(|&name, child| {
            let Ok(Some(status)) = child.try_wait() else { return true };
            let log_tail = launches.get(&name).and_then(|launch| tail(&launch.log).ok());
            exits.push(Exit { name, status, log_tail: log_tail.unwrap_or_default() });
            false
        });
        if running.len() < before {
            self.update_watchdog(&mut table);
        }
        table
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.stop();
        // `wait` first closes the watchdog's pipe, which makes it kill the group.
        let _ = self.watchdog.wait();
    }
}

fn kill_and_wait(name: NodeName, child: &mut Child, chain_rpc: Option<SocketAddr>) {
    match name {
        NodeName::Database(_) => process_tree::kill_children(child),
        NodeName::Chain(ledger) => process_tree::save_chain(child, ledger, chain_rpc),
        _ => {}
    }
    let _ = child.kill();
    let _ = child.wait();
}

fn tail(log: &Path) -> io::Result<String> {
    let mut file = File::open(log)?;
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(TAIL_BYTES)))?;
    let mut bytes = Vec::new();
    file.take(TAIL_BYTES).read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    let lines: Vec<_> = text.lines().collect();
    Ok(lines[lines.len().saturating_sub(TAIL_LINES)..].join("\n"))
}
