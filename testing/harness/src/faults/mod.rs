//! Injects a scenario's faults into a local network's real processes, without root.
//!
//! The state of a node or link at any moment is a pure function of the episodes in force, so faults
//! can be combined in any way. Each node has a thread of its own, so that a slow disk delays no
//! other node's fault. The player checks only what it alone can see, and the audit checks the rest.

mod abuse;
mod allowance;
mod attackers;
mod chain_owner;
mod cluster;
mod disk;
mod gateways;
mod join;
mod links;
mod node;
mod proxy;
mod report;
mod rotation;
mod shaped_link;
mod throttle;
mod tolerance;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Instant;

use anyhow::Result;
use parking_lot::Mutex;
use tidewater_byzantine::user::Accounts;
use tidewater_deploy::{Host, NetworkDir, Supervisor};
use tidewater_net::NodeName;
use tidewater_protocol::{Committee, LedgerId};

use self::cluster::Cluster;
use self::node::NodeController;
use self::proxy::Proxy;
pub use self::report::{HostReport, PlayedEpisode, Report};
use self::rotation::Rotation;
use crate::scenario::{Action, Episode, Scenario};
use crate::seed::Seed;

/// A running network, and the faults that it is to suffer. Dropping it kills every process.
pub struct FaultInjector {
    cluster: Arc<Cluster>,
    proxy: Arc<Proxy>,
    dir: NetworkDir,
    rotations: Vec<Rotation>,
    actors: Vec<Arc<Mutex<NodeController>>>,
    hostile_accounts: Vec<Arc<Accounts>>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

/// The programs that a scenario's processes run.
pub struct Binaries {
    /// The shipped binary, for honest nodes.
    pub tidewater: PathBuf,
    /// The harness's binary, for attackers.
    pub harness: PathBuf,
}

impl FaultInjector {
    /// Starts every process of the network's genesis, honest and unhindered.
    pub fn prepare(
        dir: &NetworkDir,
        binaries: &Binaries,
        scenario: &Scenario,
        seed: Seed,
    ) -> Result<Self> {
        Self::start(dir, dir.local()?, binaries, (scenario, seed), scenario.episodes(seed))
    }

    /// The same for one host of several, which suffers only the faults of its own nodes.
    pub fn prepare_part(
        dir: &NetworkDir,
        host: &Host,
        binaries: &Binaries,
        scenario: &Scenario,
        seed: Seed,
    ) -> Result<Self> {
        let own = host.nodes();
        let episodes = scenario.episodes(seed).iter().map(|it| it.among(&own)).collect();
        Self::start(dir, host.clone(), binaries, (scenario, seed), episodes)
    }

    fn start(
        dir: &NetworkDir,
        host: Host,
        binaries: &Binaries,
        (scenario, seed): (&Scenario, Seed),
        episodes: Vec<Episode>,
    ) -> Result<Self> {
        host.create_databases(dir.network())?;
        host.create_chains(dir.network())?;
        let hostile_accounts = abuse::prepare(&episodes, dir)?;
        let founders = host.nodes();
        let rotations = rotation::plan(dir, &host, (scenario, seed), &episodes)?;
        let everyone = host.nodes();

        let proxy = Proxy::start(&links::affected(&episodes, &everyone), seed.0)?;
        for &name in &everyone {
            if let Some((door, reached)) = proxy.route(name) {
                host.route(name, door, &reached)?;
            }
        }

        let gateways = gateways::Gateways::start(dir, &binaries.tidewater, scenario.gateways)?;
        let cluster = Arc::new(Cluster::new(
            host,
            binaries,
            episodes,
            scenario.length(),
            founders,
            gateways,
        )?);
        let mut actors = Vec::new();
        for name in everyone {
            let joins = rotations.iter().find(|rotation| rotation.brings(name));
            let actor = NodeController::enter(
                name,
                joins.map(|rotation| rotation.start),
                cluster.clone(),
                seed,
            )?;
            actors.push(Arc::new(Mutex::new(actor)));
        }
        let (proxy, dir) = (Arc::new(proxy), dir.clone());
        Ok(Self {
            cluster,
            proxy,
            dir,
            rotations,
            actors,
            hostile_accounts,
            threads: Mutex::default(),
        })
    }

    /// The processes.
    pub fn supervisor(&self) -> Arc<Supervisor> {
        self.cluster.supervisor.clone()
    }

    /// The process ids of the gateways.
    pub fn gateways(&self) -> impl Iterator<Item = u32> {
        self.cluster.gateways.pids()
    }

    /// Deploys the hostile users' contracts. It comes before [`play`](Self::play), so that a slow
    /// deployment takes no time from their attack.
    pub async fn deploy_hostile_contracts(&self) {
        abuse::deploy(&self.cluster.episodes, &self.dir, &self.hostile_accounts).await;
    }

    /// Begins to play, counting from `start`, and returns at once.
    pub fn play(&self, start: Instant) {
        for actor in self.actors.clone() {
            self.spawn(move |_| actor.lock().play(start));
        }
        let proxy = self.proxy.clone();
        self.spawn(move |cluster| {
            links::play(cluster, &proxy, start);
            Ok(())
        });
        let (dir, accounts) = (self.dir.clone(), self.hostile_accounts.clone());
        self.spawn(move |cluster| abuse::play(cluster, &dir, accounts, start));
        let (dir, rotations) = (self.dir.latest(), self.rotations.clone());
        self.spawn(move |cluster| rotation::play(cluster, &dir, &rotations, start));
    }

    /// Ends the abuse that has no end of its own. Until then the lanes cannot come to rest.
    pub fn stop_hostile_users(&self) {
        self.cluster.set_load_done();
    }

    /// Pauses the replicas of captured ledgers, which never stop sending. The audit can read
    /// an honest ledger's balances only while none of its lanes moves.
    pub fn pause_captured_ledgers(&self) {
        let supervisor = &self.cluster.supervisor;
        for name in supervisor.pids().into_keys() {
            if self.cluster.episodes.iter().any(|episode| episode.captures(name)) {
                supervisor.pause(name);
            }
        }
    }

    /// The members of every committee that a rotation seats.
    pub fn later_members(&self) -> Vec<tidewater_net::ValidatorEntry> {
        self.rotations.iter().flat_map(|rotation| rotation.members.clone()).collect()
    }

    /// The committees that the rotations and joins install.
    pub fn later_committees(&self) -> impl Iterator<Item = Committee> {
        self.rotations.iter().filter_map(Rotation::committee)
    }

    /// How many episodes have yet to end: those with an end, the rotations and the joins.
    pub fn open_faults(&self) -> usize {
        let ends =
            |episode: &Episode| episode.end.is_some() || episode.action.is_committee_change();
        let times = self.cluster.times();
        let episodes = self.cluster.episodes.iter().zip(times);
        episodes.filter(|(episode, times)| ends(episode) && times.ended_us.is_none()).count()
    }

    /// Whether the node is never Byzantine in this run.
    pub fn is_honest(&self, name: NodeName) -> bool {
        let turns =
            |it: &Episode| it.captures(name) || it.attackers().any(|(node, _)| node == name);
        !self.cluster.episodes.iter().any(turns)
    }

    /// Each node that an episode has hit and let go, with the time of that end in Unix microseconds.
    pub fn ended(&self) -> impl Iterator<Item = (NodeName, u64)> {
        let episodes = self.cluster.episodes.iter().zip(self.cluster.times());
        let ended = episodes
            .filter_map(|(episode, times)| Some((episode, episode.end.and(times.ended_us)?)));
        ended.flat_map(|(episode, ended_us)| episode.who.iter().map(move |&node| (node, ended_us)))
    }

    /// Whether the node is neither down, Byzantine, cut off nor out of the committee now.
    pub fn is_sound(&self, name: NodeName) -> bool {
        let mut episodes = self.cluster.episodes.iter().zip(self.cluster.times());
        !episodes.any(|(episode, times)| {
            let takes_away = episode.disables(name)
                || matches!(episode.action, Action::Partition { .. } | Action::Rotate)
                    && episode.who.contains(&name);
            takes_away
                && times.began_us.is_some()
                && (times.ended_us.is_none() || episode.end.is_none())
        })
    }

    /// The ledgers that are captured in this run.
    pub fn captured(&self) -> BTreeSet<LedgerId> {
        self.cluster.captured()
    }

    /// Whether the node's process is running now, and not paused.
    pub fn is_up(&self, name: NodeName) -> bool {
        let supervisor = &self.cluster.supervisor;
        supervisor.pids().contains_key(&name) && !supervisor.is_paused(name)
    }

    /// What has been played so far.
    pub fn report(&self) -> Report {
        Report::of(&self.cluster, &self.rotations)
    }

    /// The same, in the form from which [`Report::of_hosts`] makes that of the whole network.
    pub fn host_report(&self) -> HostReport {
        HostReport { report: self.report(), times: self.cluster.times() }
    }

    /// Stops playing and lifts every kill, pause, partition and delay. Attackers stay.
    pub fn heal(&self) {
        self.stop_playing();
        self.proxy.set(|_| shaped_link::Condition::default());
        for actor in &self.actors {
            self.cluster.note(actor.lock().heal());
        }
    }

    fn spawn(&self, part: impl FnOnce(&Cluster) -> Result<()> + Send + 'static) {
        let cluster = self.cluster.clone();
        self.threads.lock().push(std::thread::spawn(move || cluster.note(part(&cluster))));
    }

    fn stop_playing(&self) {
        self.cluster.close();
        for thread in self.threads.lock().drain(..) {
            let _ = thread.join();
        }
    }
}

impl Drop for FaultInjector {
    fn drop(&mut self) {
        self.stop_playing();
        self.cluster.supervisor.stop();
    }
}
