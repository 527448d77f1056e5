//! The plan of a run on several hosts, and the network's directory that goes with it.

use std::{collections::BTreeSet, fs, path::Path};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tidewater_deploy::{Host, HostPlan, Kind, NetworkDir, Topology};
use tidewater_net::{Network, NodeName, durable_file};

use super::placement::{place_primaries, read_servers};
use crate::bench::founding;
use crate::faults::Servers;
use crate::load::{GovernorSettings, Options, Share, list_gateways};
use crate::scenario::{Action, Scenario};
use crate::seed::Seed;

const PLAN_FILE: &str = "run.json";

/// What every host must know of a run.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    /// The seed of the load and the faults.
    pub seed: u64,
    /// The hosts that run nodes, databases or gateways.
    pub servers: Vec<String>,
    /// The hosts that play the load.
    pub loads: Vec<String>,
    /// Where the databases and the gateways run.
    pub(super) places: Servers,
    /// The text of the scenario.
    scenario: String,
}

impl Plan {
    pub(super) fn read(dir: &NetworkDir) -> Result<(Self, Scenario)> {
        let file = dir.folder().join(PLAN_FILE);
        let missing = || format!("cannot read {}, which `hosts prepare` writes", file.display());
        let plan: Self = serde_json::from_slice(&fs::read(&file).with_context(missing)?)?;
        let scenario = plan.scenario.parse()?;
        Ok((plan, scenario))
    }

    /// The part of the load that `host` plays, if any.
    pub(super) fn share(&self, host: &str) -> Option<Share> {
        let index = self.loads.iter().position(|it| it == host)?;
        Some(Share { index: index as u32, of: self.loads.len() as u32 })
    }
}

/// Creates the network of the scenario in `text` on the hosts of `topology_file`, in `folder`.
/// `servers_file` places its databases and gateways, if it has any.
pub fn prepare(
    text: String,
    topology_file: &Path,
    servers_file: Option<&Path>,
    seed: Seed,
    folder: &Path,
) -> Result<Plan> {
    let (scenario, mut topology) = (text.parse()?, Topology::read(topology_file)?);
    check_playable(&scenario, seed)?;
    let places = read_servers(servers_file, topology_file, &scenario)?;
    place_primaries(&places, &mut topology);
    let needed = BTreeSet::from_iter(founding::nodes(&scenario));
    let placed = BTreeSet::from_iter(topology.nodes().into_keys());
    if let Some(node) = needed.symmetric_difference(&placed).next() {
        let lacking = if placed.contains(node) { "scenario" } else { "topology" };
        bail!("the {lacking} has no {node}: both must have the same nodes");
    }
    let hosts = |is_load| {
        let servers = || places.databases.values().flatten().chain(&places.gateways);
        let is_empty =
            |host: &HostPlan| host.nodes.is_empty() && servers().all(|it| it.host != host.name);
        let chosen = topology.hosts.iter().filter(|it| is_empty(it) == is_load);
        Vec::from_iter(chosen.map(|it| it.name.clone()))
    };
    let (servers, loads) = (hosts(false), hosts(true));
    let plan = Plan { seed: seed.0, servers, loads, places, scenario: text };
    ensure!(!plan.loads.is_empty(), "no host plays the load: add one with `nodes = []`");

    let settings = GovernorSettings::of(&scenario, &Options::new(seed));
    founding::configure(&mut topology, &scenario, &settings);
    let dir = tidewater_deploy::init(&topology, folder)?;
    // The accounts' keys can take gigabytes, so each host derives its own in `restore_account_keys`.
    for name in &plan.servers {
        for file in [dir.host(name)?.network_path(), dir.network_path()] {
            let keys = dir.network().ledgers().map(|it| Network::keys_path(&file, it));
            keys.filter(|it| it.exists()).try_for_each(fs::remove_file)?;
        }
    }
    plan.places.write_urls(&dir)?;
    list_gateways(&dir, &Vec::from_iter(plan.places.gateways.iter().map(|it| it.address)))?;
    fs::write(folder.join(PLAN_FILE), serde_json::to_vec_pretty(&plan)?)?;
    Ok(plan)
}

/// Writes the files of accounts that the replicas of `host` lack.
pub(super) fn restore_account_keys(dir: &NetworkDir, host: &Host) -> Result<()> {
    let faucet = dir.faucet()?;
    for name in host.nodes() {
        let NodeName::Replica(ledger, _) = name else { continue };
        let file = Network::keys_path(&host.network_path(), ledger);
        if !file.exists() {
            let (kind, entry) = (host.kind(name), &dir.network().file().ledgers[ledger.index()]);
            let accounts = if kind.has_replicas() { entry.accounts } else { 0 };
            durable_file::create(&file, &faucet.public_keys(kind, ledger, accounts))?;
        }
    }
    Ok(())
}

/// Refuses whatever needs one process to see or to hold every node.
fn check_playable(scenario: &Scenario, seed: Seed) -> Result<()> {
    let is_local = |it: &_| {
        matches!(
            it,
            Action::Kill(_)
                | Action::Pause
                | Action::Byzantine(_)
                | Action::Failover { comes_back: false }
        )
    };
    let (kinds, episodes) =
        (scenario.network.kinds.first(scenario.network.ledgers), scenario.episodes(seed));
    let failovers = episodes.iter().filter(|it| matches!(it.action, Action::Failover { .. }));
    let mut failed_over = failovers.flat_map(|it| &it.who).peekable();
    let unplayable = if !scenario.faults.iter().all(|it| is_local(&it.action)) {
        "any fault but `kill`, `pause`, `byzantine` and a `failover` without `comes_back`"
    } else if kinds.contains(&Kind::Evm) {
        "an EVM ledger"
    } else if failed_over.peek().is_some() && scenario.network.standbys < 2 {
        "a `failover` that leaves no standby"
    } else if failed_over
        .any(|&it| episodes.iter().filter(|episode| episode.disables(it)).count() > 1)
    {
        "a second fault on a database that fails over"
    } else if scenario.retention_s.is_some() {
        "`retention_s`"
    } else if scenario.expect.iter().any(|it| it.key == "catch_up_s") {
        "`catch_up_s`"
    } else {
        return Ok(());
    };
    bail!("{unplayable} can be played only on one machine, with `bench`")
}
