//! Watches a run: until the network is ready, through the phases, and until the lanes are empty.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures::future::join_all;
use tidewater_connector::pb::{self, validator_client::ValidatorClient};
use tidewater_deploy::{Host, NetworkDir};
use tidewater_net::NodeName;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, sleep_until, timeout},
};

use super::catch_up::CatchUp;
use crate::{
    audit::standings,
    faults::FaultInjector,
    load::{Load, drained},
    scenario::Scenario,
    stats::{DATABASES, DiskMeter, Meter, ResourceSample},
};

const TICK: Duration = Duration::from_millis(250);
const TO_START: Duration = Duration::from_secs(120);

/// What was seen while the scenario played.
pub(super) struct Observations {
    pub(super) network: Meter,
    /// This process: the load, and the proxy through which faults are played.
    pub(super) load: Meter,
    pub(super) disk: DiskMeter,
    pub(super) resources: Vec<ResourceSample>,
    pub(super) drain: Duration,
    pub(super) catch_up_s: Option<f64>,
    pub(super) violations: Vec<String>,
}

/// Waits until every replica has caught up and every validator answers.
pub(super) async fn readiness(dir: &NetworkDir, injector: &FaultInjector) -> Result<()> {
    let supervisor = injector.supervisor();
    let mut replicas = Vec::from_iter(supervisor.pids().into_keys());
    replicas.retain(|name| matches!(name, NodeName::Replica(..)));
    let standings = standings(dir, &replicas);
    let members = &dir.network().file().validators;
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
            None if missing.is_empty() => return Ok(()),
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
    let mut watched = Observations {
        network: Meter::default(),
        load: Meter::default(),
        disk: DiskMeter::start(host.nodes().into_iter().map(|name| host.data(name)).collect()),
        resources: Vec::new(),
        drain: Duration::ZERO,
        catch_up_s: None,
        violations: Vec::new(),
    };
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
    let outcome = tokio::select! {
        never = catch_up.watch(dir, injector) => match never {},
        outcome = draining => outcome,
        never = sample(scenario, injector, load, start, &mut watched, say) => match never {},
    };
    if outcome.is_err() {
        let limit = scenario.drain_timeout;
        watched.violations.push(format!("the network had not come to rest after {limit:?}"));
    }
    Observations { drain: end.elapsed(), catch_up_s: catch_up.longest_s(), ..watched }
}

async fn sample(
    scenario: &Scenario,
    injector: &FaultInjector,
    load: &Load,
    start: Instant,
    watched: &mut Observations,
    say: &dyn Fn(&str),
) -> std::convert::Infallible {
    let (mut before, mut applied_before, mut seconds) = (Duration::ZERO, 0, 0);
    let mut ticks = tokio::time::interval_at(start.into(), TICK);
    loop {
        ticks.tick().await;
        let now = start.elapsed();
        let measured = scenario.phase_at((before + now) / 2).is_some_and(|phase| phase.measured);
        let measured_s = (measured && !before.is_zero()).then(|| (now - before).as_secs_f64());
        let role = |name| match name {
            _ if !injector.is_honest(name) => "attackers",
            NodeName::Replica(ledger, _) if scenario.network.kinds.is_database(ledger) => "agents",
            NodeName::Replica(..) => "replicas",
            NodeName::Validator(_) => "validators",
            NodeName::Relayer(_) => "relayers",
            NodeName::Database(_) => DATABASES,
        };
        let pids = injector.supervisor().pids().into_iter().map(|(name, pid)| (role(name), pid));
        watched.network.sample(&Vec::from_iter(pids), measured_s);
        watched.load.sample(&[("load", std::process::id())], measured_s);
        before = now;
        if now.as_secs() > seconds {
            let Observations { network, load: bench, disk, resources, .. } = watched;
            resources.push(ResourceSample::new(now.as_secs_f64(), network, bench, disk.latest()));
            let (progress, elapsed) = (load.progress(), now.as_secs() - seconds);
            let phase = scenario.phase_at(now - TICK).map_or("draining", |phase| &phase.name);
            let rate = (progress.applied - applied_before) / elapsed;
            (applied_before, seconds) = (progress.applied, now.as_secs());
            say(&format!("{seconds:>4} s  {phase}: {progress}, {rate} a second"));
        }
    }
}

/// What the honest relayers say that they have uploaded since each last started.
pub(super) async fn uploaded_bytes(host: &Host, honest: &[NodeName]) -> Option<u64> {
    let scrape = async |name| {
        let mut socket = TcpStream::connect(host.metrics(name)?).await.ok()?;
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.ok()?;
        let mut page = String::new();
        socket.read_to_string(&mut page).await.ok()?;
        let samples =
            page.lines().filter(|it| !it.starts_with('#') && it.contains("uploaded_bytes"));
        samples.filter_map(|line| line.rsplit(' ').next()?.parse().ok()).reduce(u64::saturating_add)
    };
    let relayers = honest.iter().filter(|name| matches!(name, NodeName::Relayer(_)));
    let counts = join_all(relayers.map(|&name| timeout(4 * TICK, scrape(name)))).await;
    counts.into_iter().flatten().flatten().reduce(u64::saturating_add)
}
