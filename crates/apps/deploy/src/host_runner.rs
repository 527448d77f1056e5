//! Keeps a host's nodes running, except those that the operator has stopped.
//!
//! A node that exits is restarted after one second, however often it has exited: a backoff would
//! prolong an outage after its cause, such as a full disk, is gone. The runner communicates with
//! the operator's other commands only through files in the host's `run` directory.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use tidewater_net::{Network, NodeName};

use crate::error::{At, Result};
use crate::host::{Host, HostLock};
use crate::layout::file_stem;
use crate::supervisor::{Exit, Supervisor};

const RESTART_DELAY: Duration = Duration::from_secs(1);

/// Runs and restarts one host's nodes. Dropping it kills them.
pub struct HostRunner {
    host: Host,
    binary: PathBuf,
    supervisor: Supervisor,
    /// The earliest time at which each exited node may be restarted.
    restart_at: BTreeMap<NodeName, Instant>,
    published: BTreeMap<NodeName, u32>,
    has_started: bool,
    _lock: HostLock,
}

impl HostRunner {
    /// Creates the host's databases and chains if they are new, and starts all its nodes with `binary`.
    pub fn start(host: Host, network: &Network, binary: &Path) -> Result<Self> {
        let _lock = host.lock()?;
        host.create_databases(network)?;
        host.create_chains(network)?;
        let run = host.run_folder();
        if run.exists() {
            fs::remove_dir_all(&run).at(&run)?;
        }
        fs::create_dir(&run).at(&run)?;
        let (supervisor, binary) =
            (Supervisor::of_host(!host.databases().is_empty())?, binary.to_owned());
        let (restart_at, published) = Default::default();
        let mut runner =
            Self { host, binary, supervisor, restart_at, published, has_started: false, _lock };
        runner.reconcile()?;
        runner.has_started = true;
        Ok(runner)
    }

    /// Starts every node that should be running, including new ones, and kills those marked as
    /// stopped. Returns the unexpected exits since the last call.
    pub fn reconcile(&mut self) -> Result<Vec<Exit>> {
        // Read the running nodes before the exits, so that a node that exits in between still waits
        // for its restart delay.
        let running = self.supervisor.pids();
        let exits = self.supervisor.take_unexpected_exits();
        let now = Instant::now();
        self.restart_at.retain(|_, at| *at > now);
        self.restart_at.extend(exits.iter().map(|exit| (exit.name, now + RESTART_DELAY)));
        for name in self.host.nodes() {
            crate::log_file::rotate_if_full(&self.host.log(name));
            if self.host.is_stopped(name) {
                self.supervisor.kill(name);
                self.host.confirm_stop(name);
            } else if !running.contains_key(&name) && !self.restart_at.contains_key(&name) {
                match self.supervisor.start(name, self.host.launch(name, &self.binary)) {
                    // Once the host is up, one node that cannot be started must not end the others.
                    Err(error) if self.has_started => {
                        tracing::warn!(%name, %error, "cannot start this node; trying again");
                        self.restart_at.insert(name, now + RESTART_DELAY);
                    }
                    started => started?,
                }
            }
        }
        let pids = self.supervisor.pids();
        // A full disk must not stop the nodes that can still run, so a failed write is only retried
        // on the next call.
        if pids != self.published && self.publish(&pids).is_ok() {
            self.published = pids;
        }
        Ok(exits)
    }

    /// The host's directory.
    pub fn host(&self) -> &Host {
        &self.host
    }

    /// The process id of each running node.
    pub fn pids(&self) -> BTreeMap<NodeName, u32> {
        self.supervisor.pids()
    }

    fn publish(&self, pids: &BTreeMap<NodeName, u32>) -> Result<()> {
        let path = self.host.pids_file();
        crate::files::write(&path, toml::to_string(pids).at(&path)?)
    }
}

impl Host {
    /// The process id of each running node, or `None` if no [`HostRunner`] runs this host.
    pub fn pids(&self) -> Option<BTreeMap<NodeName, u32>> {
        self.is_running().then(|| crate::files::read_toml(&self.pids_file()).unwrap_or_default())
    }

    /// Asks the [`HostRunner`] to kill a node and leave it stopped, or to start it again.
    pub fn set_stopped(&self, name: NodeName, stopped: bool) -> Result<()> {
        let marker = self.stop_marker(name);
        match (self.is_stopped(name), stopped) {
            (false, true) => fs::write(&marker, "").at(&marker),
            (true, false) => fs::remove_file(&marker).at(&marker),
            _ => Ok(()),
        }
    }

    /// Whether the operator has stopped a node.
    pub fn is_stopped(&self, name: NodeName) -> bool {
        self.stop_marker(name).exists()
    }

    /// Whether the [`HostRunner`] has seen that a node is stopped, and has killed it. [`Self::pids`]
    /// cannot tell, since it also lacks a node that is just being started.
    pub fn is_stop_confirmed(&self, name: NodeName) -> bool {
        fs::metadata(self.stop_marker(name)).is_ok_and(|it| it.len() > 0)
    }

    /// Lengthens the marker, which takes no room on a full disk. The next call retries a failure.
    fn confirm_stop(&self, name: NodeName) {
        if !self.is_stop_confirmed(name) {
            let marker = fs::OpenOptions::new().write(true).open(self.stop_marker(name));
            let _ = marker.and_then(|it| it.set_len(1));
        }
    }

    /// Whether a [`HostRunner`] has ever started this host's nodes.
    pub fn has_run(&self) -> bool {
        !crate::files::is_absent(&self.run_folder())
    }

    fn run_folder(&self) -> PathBuf {
        self.folder().join("run")
    }

    fn pids_file(&self) -> PathBuf {
        self.run_folder().join("pids.toml")
    }

    fn stop_marker(&self, name: NodeName) -> PathBuf {
        self.run_folder().join(file_stem(name) + ".stopped")
    }
}
