//! Watches a run: until the network is ready, through the phases, and until the lanes are empty.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures::future::{join, join_all};
use tidewater_connector::pb::{self, validator_client::ValidatorClient};
use tidewater_deploy::{Host, NetworkDir};
use tidewater_net::NodeName;
use tokio::time::{sleep, sleep_until, timeout};

use super::catch_up::CatchUp;
use super::traffic::{RoleTraffic, TrafficReading};
use crate::{
    audit::standings,
    faults::{FaultInjector, mirror_folder},
    load::{Load, drained},
    scenario::{Phase, Scenario},
    stats::{DATABASES, DiskMeter, Meter, ResourceSample, STANDBYS},
};

const TICK: Duration = Duration::from_millis(250);
const TO_START: Duration = Duration::from_secs(120);

/// What was seen while the scenario played.
pub(super) struct Observations {
    pub(super) network: Meter,
    /// The load, the proxy through which faults are played, and the hostile users.
    pub(super) load: Meter,
    pub(super) disk: DiskMeter,
    pub(super) traffic: BTreeMap<&'static str, RoleTraffic>,
    pub(super) resources: Vec<ResourceSample>,
    pub(super) drain: Duration,
    pub(super) catch_up_s: Option<f64>,
    pub(super) violations: Vec<String>,
}

impl Observations {
    pub(super) fn start(scenario: &Scenario, host: &Host, injector: &FaultInjector) -> Self {
        let own_folders = |name| {
            let journal = host.config(name).with_extension("last-signed.journal");
            let role = role(scenario, injector, name);
            [host.data(name), mirror_folder(host, name), journal].map(|folder| (role, folder))
        };
        let folders = host.nodes().into_iter().flat_map(own_folders);
        let folders = folders.chain(injector.standby_folders().map(|folder| (STANDBYS, folder)));
        Self {
            network: Meter::default(),
            load: Meter::default(),
            disk: DiskMeter::start(folders.collect()),
            traffic: BTreeMap::new(),
            resources: Vec::new(),
            drain: Duration::ZERO,
            catch_up_s: None,
            violations: Vec::new(),
        }
    }
}

/// Waits until every replica and standby of the injector has caught up, and every validator answers.
pub(super) async fn readiness(dir: &NetworkDir, injector: &FaultInjector) -> Result<()> {
    let supervisor = injector.supervisor();
    let mut replicas = Vec::from_iter(supervisor.pids().into_keys());
    replicas.retain(|name| matches!(name, NodeName::Replica(..)));
    let standings = standings(dir, &replicas);
    let (mut members, running) = (dir.network().file().validators.clone(), supervisor.pids());
    members.retain(|it| running.contains_key(&it.name));
    let dial = |it: &tidewater_net::ValidatorEntry| dir.dialer().channel(&it.contact());
    let validators = Vec::from_iter(members.iter().map(dial).map(ValidatorClient::new));
    let began = Instant::now();
    loop {
        let ready = standings().await;
        let answers = validators.clone().into_iter().map(async |mut validator| {
            let status = validator.status(pb::ValidatorStatusRequest::default());
            matches!(timeout(4 * TICK, status).await, Ok(Ok(_)))
        });
        let silent = members.iter().zip(join_all(answers).await).filter(|(_, answered)| !answered);
        let behind = replicas.iter().filter(|name| !ready.contains_key(name));
        let missing = behind.map(ToString::to_string).chain(silent.map(|it| it.0.name.to_string()));
        let missing = Vec::from_iter(missing).join(", ");
        match supervisor.unexpected_exits().first() {
            Some(exit) => bail!("the network did not start: {exit}"),
            None if missing.is_empty() => return injector.await_standbys().await,
            None if began.elapsed() > TO_START => bail!("not ready after {TO_START:?}: {missing}"),
            None => sleep(TICK).await,
        }
    }
}

/// Follows the phases and the drain, sampling the processes all along.
pub(super) async fn run(
    scenario: &Scenario,
    (dir, host): (&NetworkDir, &Host),
    injector: &FaultInjector,
    honest: &[NodeName],
    load: &Load,
    start: Instant,
    say: &dyn Fn(&str),
) -> Observations {
    let mut watched = Observations::start(scenario, host, injector);
    let end = start + scenario.length();
    let draining = async {
        sleep_until(end.into()).await;
        let settled = || injector.open_faults() == 0;
        let expects_evidence = scenario.expects_evidence();
        let captured = injector.captured();
        let drained = drained(load, dir, honest, &captured, expects_evidence, settled);
        let stop_hostile_users = async {
            while !load.is_complete_except_for(&captured) {
                sleep(TICK).await;
            }
            injector.stop_hostile_users();
            std::future::pending().await
        };
        let drained = async {
            tokio::select! { () = drained => {}, () = stop_hostile_users => {} }
        };
        timeout(scenario.drain_timeout, drained).await
    };
    let mut catch_up = CatchUp::default();
    let metering = traffic(scenario, host, injector, honest, start);
    let (mut applied_before, mut seconds) = (0, 0);
    let show = |now: Duration| {
        let (progress, elapsed) = (load.progress(), now.as_secs() - seconds);
        let phase = scenario.phase_at(now - TICK).map_or("draining", |phase| &phase.name);
        let rate = (progress.applied - applied_before) / elapsed;
        (applied_before, seconds) = (progress.applied, now.as_secs());
        say(&format!("{seconds:>4} s  {phase}: {progress}, {rate} a second"));
    };
    let (outcome, traffic) = tokio::select! {
        never = catch_up.watch(dir, injector) => match never {},
        ended = join(draining, metering) => ended,
        never = sample(scenario, injector, start, &mut watched, show) => match never {},
    };
    if outcome.is_err() {
        let limit = scenario.drain_timeout;
        watched.violations.push(format!("the network had not come to rest after {limit:?}"));
    }
    Observations { drain: end.elapsed(), catch_up_s: catch_up.longest_s(), traffic, ..watched }
}

/// The traffic of the `honest` nodes, from the first measured phase to the end of the last phase.
pub(super) async fn traffic(
    scenario: &Scenario,
    host: &Host,
    injector: &FaultInjector,
    honest: &[NodeName],
    start: Instant,
) -> BTreeMap<&'static str, RoleTraffic> {
    let is_measured = |it: &Phase| it.measured;
    sleep_until(start.into()).await;
    while !scenario.phase_at(start.elapsed()).is_none_or(is_measured) {
        sleep(TICK).await;
    }
    let first = TrafficReading::take(host, honest).await;
    sleep_until((start + scenario.length()).into()).await;
    TrafficReading::take(host, honest).await.since(&first, |name| role(scenario, injector, name))
}

fn role(scenario: &Scenario, injector: &FaultInjector, name: NodeName) -> &'static str {
    match name {
        _ if !injector.is_honest(name) => "attackers",
        NodeName::Replica(ledger, _) if scenario.network.kinds.is_database(ledger) => "agents",
        NodeName::Replica(ledger, _) if scenario.network.kinds.is_chain(ledger) => "sealers",
        NodeName::Replica(..) => "replicas",
        NodeName::Validator(_) => "validators",
        NodeName::Relayer(_) => "relayers",
        NodeName::Database(_) => DATABASES,
        NodeName::Chain(_) => "chains",
        NodeName::Archive(_) => "archives",
    }
}

/// Samples the processes until it is dropped, and calls `each_second` with the time since `start`.
pub(super) async fn sample(
    scenario: &Scenario,
    injector: &FaultInjector,
    start: Instant,
    watched: &mut Observations,
    mut each_second: impl FnMut(Duration),
) -> std::convert::Infallible {
    let (mut before, mut seconds) = (Duration::ZERO, 0);
    let mut ticks = tokio::time::interval_at(start.into(), TICK);
    loop {
        ticks.tick().await;
        let now = start.elapsed();
        let measured = scenario.phase_at((before + now) / 2).is_some_and(|phase| phase.measured);
        let measured_s = (measured && !before.is_zero()).then(|| (now - before).as_secs_f64());
        let role = |name| role(scenario, injector, name);
        let pids = injector.supervisor().pids().into_iter().map(|(name, pid)| (role(name), pid));
        let pids = pids.chain(injector.other_processes());
        watched.network.sample(&Vec::from_iter(pids), measured_s);
        let own = [std::process::id()].into_iter().chain(injector.hostile_pids().iter().copied());
        watched.load.sample(&Vec::from_iter(own.map(|pid| ("load", pid))), measured_s);
        before = now;
        if now.as_secs() > seconds {
            let Observations { network, load: bench, disk, resources, .. } = watched;
            resources.push(ResourceSample::new(now.as_secs_f64(), network, bench, disk.latest()));
            seconds = now.as_secs();
            each_second(now);
        }
    }
}
