//! The state that the fault player's threads share: the episodes, the processes, and the record of
//! what was done when.

use std::collections::BTreeSet;
use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use parking_lot::{Condvar, Mutex};
use tidewater_deploy::{Host, NetworkDir, Supervisor};
use tidewater_net::NodeName;
use tidewater_protocol::LedgerId;
use tokio::{runtime::Builder, time::sleep};

use super::Binaries;
use super::attackers::Attackers;
use super::databases::Databases;
use super::gateways::Gateways;
use super::servers::Servers;
use crate::load::unix_us;
use crate::scenario::{Episode, Scenario};

const KNOCK_EVERY: Duration = Duration::from_millis(10);

/// When an episode really began and ended, in Unix microseconds.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Times {
    pub began_us: Option<u64>,
    pub ended_us: Option<u64>,
}

pub struct Cluster {
    pub host: Host,
    pub supervisor: Arc<Supervisor>,
    pub episodes: Vec<Episode>,
    /// How long the phases last together.
    pub length: Duration,
    /// The nodes that were there before any rotation.
    pub founders: Vec<NodeName>,
    pub attackers: Attackers,
    pub gateways: Gateways,
    pub databases: Databases,
    record: Mutex<Record>,
    changed: Condvar,
}

struct Record {
    times: Vec<Times>,
    /// For each episode, how many of its nodes are out of it.
    released: Vec<usize>,
    failures: Vec<String>,
    closed: bool,
    load_done: bool,
}

impl Cluster {
    pub fn new(
        (dir, host): (&NetworkDir, Host),
        binaries: &Binaries,
        episodes: Vec<Episode>,
        scenario: &Scenario,
        founders: Vec<NodeName>,
        servers: Servers,
    ) -> Result<Self> {
        let record = Mutex::new(Record {
            times: vec![Times::default(); episodes.len()],
            released: vec![0; episodes.len()],
            failures: Vec::new(),
            closed: false,
            load_done: false,
        });
        let supervisor = Arc::new(Supervisor::of_host(!host.databases().is_empty())?);
        let (binary, standbys) = (&binaries.tidewater, scenario.network.standbys.into());
        Ok(Self {
            gateways: Gateways::start((dir, &host), binary, &servers.gateways)?,
            databases: Databases::configure(
                (dir, &host),
                (binary, supervisor.clone()),
                servers,
                standbys,
            )?,
            attackers: Attackers::new(host.clone(), &binaries.harness, &episodes)?,
            changed: Condvar::new(),
            host,
            episodes,
            length: scenario.length(),
            supervisor,
            founders,
            record,
        })
    }

    pub fn captured(&self) -> BTreeSet<LedgerId> {
        self.episodes.iter().flat_map(Episode::captured).collect()
    }

    /// Does `work` on this thread, which must have no runtime, unless playing stops first.
    pub fn block_on<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let closed = async {
            while !self.is_closed() {
                sleep(KNOCK_EVERY).await;
            }
        };
        Builder::new_current_thread().enable_all().build()?.block_on(async {
            tokio::select! {
                done = work => done,
                () = closed => bail!("the run ended first"),
            }
        })
    }

    /// Sleeps until `moment`. False if playing has stopped.
    pub fn wait_until(&self, moment: Instant) -> bool {
        let mut record = self.record.lock();
        self.changed.wait_while_until(&mut record, |record| !record.closed, moment);
        !record.closed
    }

    /// Waits until the episode has really ended, or `deadline`.
    pub fn wait_for_end(&self, episode: usize, deadline: Instant) {
        let open = |record: &mut Record| !record.closed && record.times[episode].ended_us.is_none();
        self.changed.wait_while_until(&mut self.record.lock(), open, deadline);
    }

    /// Waits until the node accepts connections, if its role does, or `deadline`.
    pub fn wait_for_listener(&self, name: NodeName, deadline: Instant) {
        let Some(address) = self.host.listen(name) else { return };
        while TcpStream::connect_timeout(&address, KNOCK_EVERY).is_err()
            && Instant::now() < deadline
            && self.wait_until(Instant::now() + KNOCK_EVERY)
        {}
    }

    pub fn is_closed(&self) -> bool {
        self.record.lock().closed
    }

    pub fn is_load_done(&self) -> bool {
        self.record.lock().load_done
    }

    pub fn set_load_done(&self) {
        self.record.lock().load_done = true;
    }

    pub fn close(&self) {
        self.record.lock().closed = true;
        self.changed.notify_all();
    }

    /// The episode has begun, for one of its nodes at least.
    pub fn began(&self, episode: usize) {
        self.record.lock().times[episode].began_us.get_or_insert(unix_us());
    }

    /// The episode is over for `nodes` more of its nodes. It ends with the last.
    pub fn released(&self, episode: usize, nodes: usize) {
        let mut record = self.record.lock();
        record.released[episode] += nodes;
        if record.released[episode] == self.episodes[episode].who.len() {
            record.times[episode].ended_us = Some(unix_us());
            self.changed.notify_all();
        }
    }

    /// Keeps a failure to play for the report: a fault that did not happen must not pass.
    pub fn note(&self, played: Result<()>) {
        if let Err(error) = played {
            self.record.lock().failures.push(format!("a fault could not be played: {error:#}"));
        }
    }

    pub fn times(&self) -> Vec<Times> {
        self.record.lock().times.clone()
    }

    pub fn failures(&self) -> Vec<String> {
        self.record.lock().failures.clone()
    }
}

/// The moments at which any of these episodes begins or ends.
pub fn turning_points<'a>(episodes: impl Iterator<Item = &'a Episode>) -> BTreeSet<Duration> {
    episodes.flat_map(|episode| [Some(episode.start), episode.end]).flatten().collect()
}
