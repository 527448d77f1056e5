//! Runs a scenario from start to end: makes a network, loads it, injects the faults, drains it and
//! audits it.
//!
//! Every node is a process of one of the given binaries on this machine. They all end when [`play`]
//! does, even if its future is dropped. The caller must remove the folder.

mod catch_up;
mod founding;
pub mod hosts;
mod page;
mod report;
mod table;
mod traffic;
mod watch;

use std::{
    collections::BTreeSet,
    fs,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use tidewater_deploy::Host;
use tidewater_net::{Dialer, NodeName};
use tidewater_protocol::{LedgerId, SigningKey};
use tokio::task::{JoinSet, block_in_place};

use founding::{found, set_shares};
pub use page::Page;
pub use report::{CheckedExpectation, NetworkActivity, Report};
pub use traffic::RoleTraffic;

use crate::{
    audit::{self, Archive, RunContext},
    faults::{Binaries, FaultInjector},
    load::{GovernorSettings, Load, Options},
    scenario::{Action, Episode, Scenario},
    seed::Seed,
    stats::{Latency, LoadTimeline, Skew, Timings, TrafficGroups},
};

/// Time for the load to connect and to sign its first transactions.
const RUN_UP: Duration = Duration::from_secs(1);
/// Plays `scenario` in `folder`, which must be empty, on a runtime with several threads.
/// `say` is told how far it has come, about once a second.
pub async fn play(
    scenario: &Scenario,
    seed: Seed,
    binaries: &Binaries,
    folder: &Path,
    say: &dyn Fn(&str),
) -> Result<Report> {
    say(&format!("seed {seed}: making keys for {} accounts", scenario.accounts));
    let auditor = SigningKey::from_seed(rand::random());
    let settings = GovernorSettings::of(scenario, &Options::new(seed));
    let dir = block_in_place(|| found(scenario, folder, &auditor, &settings))?;
    let host = dir.local()?;
    let episodes = scenario.episodes(seed);
    let is_lasting_cut =
        |it: &Episode| it.end.is_none() && matches!(it.action, Action::Partition { .. });
    let partitioned = episodes.iter().any(is_lasting_cut);
    let launched = Instant::now();
    let injector = block_in_place(|| FaultInjector::prepare(&dir, binaries, scenario, seed))?;
    say(&format!("starting {} processes", injector.supervisor().pids().len()));
    watch::readiness(&dir, &injector).await?;
    let ready_s = launched.elapsed().as_secs_f64();
    set_shares(&dir, &settings.shares).await?;
    injector.prepare_attackers().await?;
    // From here on, the network includes the ledgers that are to join.
    let dir = dir.latest();
    let network = dir.network();

    let start = Instant::now() + RUN_UP;
    let faucet = dir.faucet()?;
    let keyring = Arc::new(move |ledger, account| faucet.seed(ledger, account));
    let load = Load::start(&dir, keyring, scenario, Options::new(seed), start)?;
    injector.play(start);
    let honest = Vec::from_iter(host.nodes().into_iter().filter(|&name| injector.is_honest(name)));
    let archive = Archive::new(
        &dir,
        Dialer::new(&auditor),
        injector.captured(),
        scenario.unrecorded_accounts(),
    );
    archive.add_committees(injector.later_committees());
    let mut following = JoinSet::new();
    if scenario.retention_s.is_some() {
        following.spawn(archive.clone().follow(honest.clone()));
    }
    let watched = watch::run(scenario, (&dir, &host), &injector, &honest, &load, start, say).await;
    let disk_bytes = watched.disk.peak_bytes();
    let disk_gb_by_role = watched.disk.peak_gb_by_role();
    drop(watched.disk);
    following.shutdown().await;
    let (progress, lateness, answers) = (load.progress(), load.lateness(), load.answer_times());
    let mut record = load.finish().context("the load kept no record")?;
    let uploaded_bytes = traffic::uploaded_bytes(&host, &honest).await;

    say("auditing");
    injector.stop_hostile_users();
    injector.pause_captured_ledgers();
    let audit_began = Instant::now();
    let alive = Vec::from_iter(honest.iter().copied().filter(|&name| injector.is_up(name)));
    let contents = audit::survey(archive, &alive, partitioned).await?;
    let mut violations = watched.violations;
    if !contents.unread.is_empty() {
        violations.extend(host.databases().into_iter().flat_map(|id| log_tails(&host, id)));
    }
    let (faults, later_members) = (injector.report(), injector.later_members());
    block_in_place(|| drop(injector));
    let run_context = RunContext {
        byzantine: faults.byzantine.keys().copied().collect(),
        later_members,
        evidence_expected: scenario.expects_evidence(),
        captured: faults.captured_us.keys().copied().collect(),
        shared: false,
        partitioned,
    };
    block_in_place(|| record.resolve(&contents));
    let records = std::slice::from_ref(&record);
    let audit = block_in_place(|| audit::judge(network, records, &contents, &run_context));
    let audit_s = audit_began.elapsed().as_secs_f64();

    let load_timeline = LoadTimeline {
        recoveries_us: faults.recoveries_us.clone(),
        groups: TrafficGroups::of(scenario, seed),
        ..LoadTimeline::of(records)
    };
    // A captured ledger's replicas were honest until then, and nothing later on its lanes is timed.
    let was_captured =
        |name: &_| matches!(name, NodeName::Replica(it, _) if run_context.captured.contains(it));
    let timed = Vec::from_iter(host.nodes().into_iter().filter(was_captured).chain(honest));
    let timings = timings(&host, &timed, scenario.ledgers());
    let journeys = record.journeys(&timings).filter(|journey| {
        let ends = [journey.lane.0, journey.lane.1].map(LedgerId);
        ends.iter().filter_map(|end| faults.captured_us.get(end)).all(|&us| journey.told_us < us)
    });
    let report = Report {
        seed,
        changed_limits: settings.changes(),
        latency: block_in_place(|| Latency::of(journeys, &load_timeline)),
        pulse: NetworkActivity::of(&contents, &load_timeline, uploaded_bytes),
        usage: watched.network.by_role(),
        traffic: watched.traffic,
        disk_gb_by_role,
        ready_s,
        resources: watched.resources,
        load: progress,
        load_lateness: lateness,
        answers,
        load_usage: watched.load.total(),
        start_us: record.start_us,
        drain_s: watched.drain.as_secs_f64(),
        catch_up_s: watched.catch_up_s,
        audit_s,
        audit,
        faults,
        violations,
        ..Report::default()
    };
    Ok(report.judged(&scenario.expect, watched.network.total(), disk_bytes))
}

/// The last distinct lines in the logs of a database and its agent, which go when the folder does.
fn log_tails(host: &Host, ledger: LedgerId) -> [String; 2] {
    [NodeName::Database(ledger), NodeName::Replica(ledger, 0)].map(|name| {
        let log = fs::read_to_string(host.log(name)).unwrap_or_default();
        let mut seen = BTreeSet::new();
        let is_new = |line: &&str| seen.insert(line.replace(|it: char| it.is_ascii_digit(), ""));
        let lines = Vec::from_iter(log.lines().rev().filter(is_new).take(4));
        format!("{name} logged, newest first: {}", lines.join(" | "))
    })
}

/// By ledger, what its honest replicas noted.
fn timings(host: &Host, honest: &[NodeName], ledgers: u16) -> Vec<Timings> {
    let of_ledger = |id| {
        let own = |name: &&NodeName| matches!(name, NodeName::Replica(ledger, _) if ledger.0 == id);
        let files = honest.iter().filter(own).map(|&name| fs::read_to_string(host.timings(name)));
        Timings::merge(&Vec::from_iter(files.flatten().map(|file| (file, Skew::default()))))
    };
    (0..ledgers).map(of_ledger).collect()
}
