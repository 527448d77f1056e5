//! Audits a run on several hosts, adds up their results, and judges the scenario's expectations.

use std::{collections::BTreeSet, time::Instant};

use anyhow::{Context, Result, ensure};
use tidewater_deploy::NetworkDir;
use tidewater_net::NodeName;
use tokio::task::block_in_place;

use super::plan::Plan;
use super::results::{self, HostResults};
use crate::audit::{self, RunContext};
use crate::bench::{NetworkActivity, Report, founding};
use crate::faults;
use crate::load::{GovernorSettings, Options};
use crate::record::Record;
use crate::seed::Seed;
use crate::stats::{Distribution, Latency, LoadTimeline, Timings, TrafficGroups, Usage};

/// Reads every host's results from the directory, and the ledgers from their surveys or else from the running network.
///
/// The `interrupted` hosts were meant to fail. Their restarts count as the ends of faults, and the lanes of
/// their ledgers are in the timeline and the recoveries, but in no other latency.
pub async fn judge(dir: &NetworkDir, interrupted: &[String]) -> Result<Report> {
    let ((plan, scenario), network) = (Plan::read(dir)?, dir.network());
    let seed = Seed(plan.seed);
    let changed_limits = GovernorSettings::of(&scenario, &Options::new(seed)).changes();
    let mut report = Report { seed, changed_limits, ..Report::default() };
    let mut hosts = Vec::new();
    for name in plan.servers.iter().chain(&plan.loads) {
        let host = HostResults::read(dir, name)?;
        match (host.restarted_us.is_some(), interrupted.contains(name)) {
            (true, false) => report.violations.push(format!("{name} was interrupted")),
            (false, true) => report.violations.push(format!("{name} was never interrupted")),
            _ => {}
        }
        add(&mut report, name, &host);
        hosts.push(host);
    }
    let ended_us = hosts.iter().filter_map(|it| Some(it.load.as_ref()?.ended_us)).max();
    for (name, host) in plan.servers.iter().zip(&hosts) {
        let is_current = Some(host.written_us) >= ended_us;
        ensure!(is_current, "{name}'s results are from before the load ended: copy them again");
    }
    let mut excused = BTreeSet::new();
    for name in interrupted {
        excused.extend(dir.host(name)?.nodes().into_iter().filter_map(|node| match node {
            NodeName::Replica(ledger, _) => Some(ledger.0),
            _ => None,
        }));
    }
    let read = |name: &String| {
        let file = results::file(dir, name, "record");
        let record = Record::load(&file).with_context(|| format!("copy {}", file.display()))?;
        ensure!(record.network == network.id(), "{} is of another network", file.display());
        Ok(record)
    };
    let mut records = plan.loads.iter().map(read).collect::<Result<Vec<_>>>()?;

    let began = Instant::now();
    let alive = Vec::from_iter(hosts.iter().flat_map(|it| it.alive.iter().copied()));
    let contents = super::survey::gather(dir, &plan.servers, &alive).await?;
    let everyone = founding::nodes(&scenario);
    report.faults =
        faults::Report::of_hosts(hosts.iter().map(|it| &it.faults), &scenario, seed, &everyone);
    let run_context = RunContext {
        byzantine: report.faults.byzantine.keys().copied().collect(),
        evidence_expected: scenario.expects_evidence(),
        ..RunContext::default()
    };
    block_in_place(|| {
        records.iter_mut().for_each(|record| record.resolve(&contents));
        report.audit = audit::judge(network, &records, &contents, &run_context);
    });
    report.audit_s = began.elapsed().as_secs_f64();

    let files =
        || hosts.iter().flat_map(|it| it.timings.clone()).map(|(node, text)| (node, Ok(text)));
    let on_its_clock =
        |it: &Record| Timings::by_ledger(network.ledgers().len(), files(), &it.clocks);
    let timed = records.iter().map(on_its_clock).collect::<Result<Vec<_>>>()?;
    let journeys = || records.iter().zip(&timed).flat_map(|(record, it)| record.journeys(&it.0));
    let restarts_us = hosts.iter().filter_map(|it| it.restarted_us);
    let recoveries_us = restarts_us.chain(report.faults.recoveries_us.clone()).collect();
    let groups = TrafficGroups::of(&scenario, seed);
    let timeline = LoadTimeline { recoveries_us, groups, ..LoadTimeline::of(&records) };
    report.latency = block_in_place(|| Latency::of(journeys(), &timeline));
    if !excused.is_empty() {
        let is_spared = |(from, to)| !excused.contains(&from) && !excused.contains(&to);
        let spared = Latency::of(journeys().filter(|it| is_spared(it.lane)), &timeline);
        let Latency { rate, recoveries_s, timeline, .. } = report.latency;
        report.latency = Latency { rate, recoveries_s, timeline, ..spared };
    }

    let uploaded = |kind: usize| hosts.iter().filter_map(move |it| it.uploaded_bytes[kind]);
    let uploaded = [0, 1].map(|kind| uploaded(kind).reduce(u64::saturating_add));
    report.pulse = NetworkActivity::of(&contents, &timeline, uploaded);
    report.start_us = timeline.start_us;
    let total = hosts.iter().fold(Usage::default(), |sum, it| sum + it.total);
    Ok(report.judged(&scenario.expect, total, hosts.iter().map(|it| it.disk_bytes).sum()))
}

/// Adds one host's figures. Peaks are summed although they need not coincide, and of the loads'
/// distributions the worst stands for all, so both err upwards.
fn add(report: &mut Report, name: &str, host: &HostResults) {
    report.ready_s = report.ready_s.max(host.ready_s);
    for (role, &usage) in &host.usage {
        let sum = report.usage.entry(role).or_default();
        *sum = *sum + usage;
    }
    for (role, traffic) in &host.traffic {
        let sum = report.traffic.entry(role).or_default();
        sum.received_mb_s += traffic.received_mb_s;
        sum.sent_mb_s += traffic.sent_mb_s;
        sum.busiest_mb_s = sum.busiest_mb_s.max(traffic.busiest_mb_s);
    }
    for (role, gb) in &host.disk_gb_by_role {
        *report.disk_gb_by_role.entry(role).or_default() += gb;
    }
    let Some(load) = &host.load else { return };
    let worse = |one: Option<Distribution>, other| {
        one.into_iter().chain(other).max_by(|one, other| one.p99_ms.total_cmp(&other.p99_ms))
    };
    report.load.add(&load.progress);
    report.load_lateness = worse(report.load_lateness, load.lateness);
    report.answers = worse(report.answers, load.answers);
    report.load_usage = report.load_usage + load.usage;
    report.drain_s = report.drain_s.max(load.drain_s);
    if !load.is_at_rest {
        report.violations.push(format!("{name} did not see the network come to rest"));
    }
}
