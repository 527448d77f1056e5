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
mod databases;
mod disk;
mod gateways;
mod hostile_process;
mod join;
mod links;
mod mirrors;
mod node;
mod proxy;
mod replication;
mod report;
mod rotation;
mod servers;
mod shaped_link;
mod throttle;
mod tolerance;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;
use tidewater_deploy::{Host, NetworkDir, Supervisor};
use tidewater_net::NodeName;
use tidewater_protocol::{Committee, LedgerId};
use tokio::{task::block_in_place, time::sleep};

use self::cluster::Cluster;
pub use self::hostile_process::run_hostile_users;
pub use self::mirrors::mirror_folder;
use self::node::NodeController;
use self::proxy::Proxy;
pub use self::report::{HostReport, PlayedEpisode, Report};
use self::rotation::Rotation;
pub use self::servers::{Server, Servers};
use crate::load::list_gateways;
use crate::scenario::{Action, Episode, Scenario};
use crate::seed::Seed;

/// How long the attackers that are there from the beginning may take to start.
const TO_START: Duration = Duration::from_secs(120);
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// A running network, and the faults that it is to suffer. Dropping it kills every process.
pub struct FaultInjector {
    cluster: Arc<Cluster>,
    proxy: Arc<Proxy>,
    dir: NetworkDir,
    rotations: Vec<Rotation>,
    actors: Vec<Arc<Mutex<NodeController>>>,
    harness: PathBuf,
    /// Until they are played.
    hostile_users: Mutex<abuse::HostileProcesses>,
    hostile_pids: OnceLock<Vec<u32>>,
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
        let (host, episodes) = (dir.local()?, scenario.episodes(seed));
        let injector = Self::start((dir, host), binaries, (scenario, seed), episodes, None)?;
        list_gateways(dir, &injector.cluster.gateways.addresses)?;
        Ok(injector)
    }

    /// The same for one host of several, which suffers only the faults of its own nodes and of its agents' databases.
    pub fn prepare_part(
        dir: &NetworkDir,
        host: &Host,
        binaries: &Binaries,
        scenario: &Scenario,
        seed: Seed,
        servers: Servers,
    ) -> Result<Self> {
        let own = with_databases(host.nodes(), &servers);
        let episodes = scenario.episodes(seed).iter().map(|it| it.among(&own)).collect();
        Self::start((dir, host.clone()), binaries, (scenario, seed), episodes, Some(servers))
    }

    fn start(
        (dir, host): (&NetworkDir, Host),
        binaries: &Binaries,
        (scenario, seed): (&Scenario, Seed),
        episodes: Vec<Episode>,
        servers: Option<Servers>,
    ) -> Result<Self> {
        host.create_databases(dir.network())?;
        host.create_chains(dir.network())?;
        let founders = host.nodes();
        let rotations = rotation::plan(dir, &host, (scenario, seed), &episodes)?;
        let everyone = host.nodes();
        let servers = match servers {
            Some(servers) => servers,
            None => {
                let servers = Servers::local(&host, scenario, &episodes)?;
                servers.write_urls(dir)?;
                servers
            }
        };
        if scenario.mirrors {
            mirrors::add_mirrors(&host)?;
        }

        let proxy = Proxy::start(&links::affected(&episodes, &everyone), seed.0)?;
        for &name in &everyone {
            if let Some((door, reached)) = proxy.route(name) {
                host.route(name, door, &reached)?;
            }
        }

        let everyone = with_databases(everyone, &servers);
        let cluster =
            Arc::new(Cluster::new((dir, host), binaries, episodes, scenario, founders, servers)?);
        let enter = |name| {
            let joins = rotations.iter().find(|it| it.brings(name)).map(|it| it.start);
            Ok(Arc::new(Mutex::new(NodeController::enter(name, joins, cluster.clone(), seed)?)))
        };
        // The primaries come first, since two hosts may each have the other's agent.
        let (primaries, others): (Vec<_>, Vec<_>) =
            everyone.into_iter().partition(|name| matches!(name, NodeName::Database(_)));
        let mut actors = primaries.into_iter().map(enter).collect::<Result<Vec<_>>>()?;
        cluster.databases.await_remote_databases()?;
        actors.extend(others.into_iter().map(enter).collect::<Result<Vec<_>>>()?);
        cluster.databases.start_standbys(|it| it.0 < scenario.network.ledgers)?;
        let (proxy, dir) = (Arc::new(proxy), dir.clone());
        Ok(Self {
            cluster,
            proxy,
            dir,
            rotations,
            actors,
            harness: binaries.harness.clone(),
            hostile_users: Mutex::default(),
            hostile_pids: OnceLock::new(),
            threads: Mutex::default(),
        })
    }

    /// The processes.
    pub fn supervisor(&self) -> Arc<Supervisor> {
        self.cluster.supervisor.clone()
    }

    /// The process ids of the gateways and the standbys, which are no nodes, each with its role.
    pub fn other_processes(&self) -> impl Iterator<Item = (&'static str, u32)> {
        let gateways = self.cluster.gateways.pids().map(|pid| ("gateways", pid));
        gateways.chain(self.cluster.databases.pids())
    }

    /// The ids of the hostile users' processes.
    pub fn hostile_pids(&self) -> &[u32] {
        self.hostile_pids.get().map_or(&[], Vec::as_slice)
    }

    /// The folders of the standbys.
    pub fn standby_folders(&self) -> impl Iterator<Item = PathBuf> {
        self.cluster.databases.folders()
    }

    /// Waits until every standby of the first agents' databases follows its primary.
    pub async fn await_standbys(&self) -> Result<()> {
        for name in &self.cluster.founders {
            if let NodeName::Replica(ledger, 0) = *name {
                self.cluster.databases.await_standbys(ledger).await?;
            }
        }
        Ok(())
    }

    /// Prepares the hostile users, and starts the nodes that are Byzantine from the beginning. It comes
    /// before [`play`](Self::play), so that a slow start takes no time from an attack.
    pub async fn prepare_attackers(&self) -> Result<()> {
        let cluster = &self.cluster;
        let hostile_users = abuse::prepare(cluster, &self.dir, &self.harness).await?;
        self.hostile_pids.get_or_init(|| hostile_users.values().map(|it| it.id()).collect());
        *self.hostile_users.lock() = hostile_users;

        block_in_place(|| self.actors.iter().try_for_each(|it| it.lock().turn_byzantine_early()))?;
        let deadline = Instant::now() + TO_START;
        while let Some(name) = cluster.attackers.unstarted().first() {
            if let Some(exit) = cluster.supervisor.unexpected_exits().first() {
                bail!("the attackers did not start: {exit}");
            }
            ensure!(Instant::now() < deadline, "{name} did not start as an attacker");
            sleep(LOOK_EVERY).await;
        }
        let started = cluster.attackers.counters().into_keys();
        block_in_place(|| started.for_each(|(name, _)| cluster.wait_for_listener(name, deadline)));
        Ok(())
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
        let hostile_users = std::mem::take(&mut *self.hostile_users.lock());
        self.spawn(move |cluster| abuse::play(cluster, hostile_users, start));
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
        let supervisor = self.cluster.databases.supervisor(name);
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

/// These `nodes`, and the databases on other hosts whose agents are among them.
fn with_databases(mut nodes: Vec<NodeName>, servers: &Servers) -> Vec<NodeName> {
    for ledger in servers.databases.keys().copied().map(LedgerId) {
        let database = NodeName::Database(ledger);
        if nodes.contains(&NodeName::Replica(ledger, 0)) && !nodes.contains(&database) {
            nodes.push(database);
        }
    }
    nodes
}

impl Drop for FaultInjector {
    fn drop(&mut self) {
        self.stop_playing();
        self.cluster.supervisor.stop();
    }
}
