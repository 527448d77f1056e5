//! One host's part of a run: its nodes with their faults, or its share of the load.

use std::{
    convert::Infallible,
    fs,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::future::join;
use tidewater_deploy::NetworkDir;
use tidewater_net::durable_file;
use tokio::{
    task::block_in_place,
    time::{sleep, sleep_until},
};

use super::plan::{Plan, restore_account_keys};
use super::results::{self, HostResults, LoadResults};
use crate::bench::{founding, traffic, watch};
use crate::faults::{Binaries, FaultInjector};
use crate::load::{self, GovernorSettings, NextNonces, Options, unix_us};
use crate::seed::Seed;

/// Time for a load to connect and to sign its first transactions.
const RUN_UP: Duration = Duration::from_secs(10);
/// How often a host that has finished writes its results again.
const REWRITE_EVERY: Duration = Duration::from_secs(1);

/// Plays the part of the host `name`, with the first phase beginning at `start_us` of Unix time. Then it
/// keeps its nodes running for the audit, and its results current, until it is dropped.
pub async fn play(
    dir: &NetworkDir,
    name: &str,
    binaries: &Binaries,
    start_us: u64,
    say: &dyn Fn(&str),
) -> Result<Infallible> {
    let ((plan, scenario), host) = (Plan::read(dir)?, dir.host(name)?);
    let _lock = host.lock()?;
    let (seed, start) = (Seed(plan.seed), instant(start_us)?);
    let marker = results::file(dir, name, "started");
    let restarted_us = marker.exists().then(unix_us);
    ensure!(restarted_us.is_some() || start_us > unix_us(), "the time to start at has passed");
    durable_file::create_folder(&results::folder(dir))?;
    durable_file::create(&marker, b"")?;
    block_in_place(|| restore_account_keys(dir, &host))?;

    let launched = Instant::now();
    let injector = block_in_place(|| {
        FaultInjector::prepare_part(dir, &host, binaries, &scenario, seed, plan.places.clone())
    })?;
    if restarted_us.is_none() {
        watch::readiness(dir, &injector).await?;
    }
    let ready_s = launched.elapsed().as_secs_f64();
    injector.prepare_attackers().await?;
    say(&format!("{name} is ready"));
    injector.play(start);

    let honest = Vec::from_iter(host.nodes().into_iter().filter(|&it| injector.is_honest(it)));
    let last_end = scenario.episodes(seed).iter().filter_map(|it| it.end).max().unwrap_or_default();
    let loading = async {
        let Some(share) = plan.share(name) else { return anyhow::Ok(None) };
        if share.index == 0 {
            let settings = GovernorSettings::of(&scenario, &Options::new(seed));
            founding::set_shares(dir, &settings.shares).await?;
        }
        sleep_until(start.checked_sub(RUN_UP).unwrap_or(start).into()).await;
        let (options, settled) = (Options { seed, share, record: true }, start + last_end);
        load::play_share(dir, &scenario, options, start..settled, NextNonces::default())
            .await
            .map(Some)
    };
    let metering = watch::traffic(&scenario, &host, &injector, &honest, start);
    let mut watched = watch::Observations::start(&scenario, &host, &injector);
    let (played, traffic) = tokio::select! {
        ended = join(loading, metering) => ended,
        never = watch::sample(&scenario, &injector, start, &mut watched, |_| ()) => match never {},
    };
    let drain_s = (start + scenario.length()).elapsed().as_secs_f64();
    let mut load = None;
    if let Some(load::Played { is_at_rest, progress, lateness, answers, record }) = played? {
        block_in_place(|| record.save(&results::file(dir, name, "record")))?;
        let usage = watched.load.total();
        load = Some(LoadResults {
            ended_us: unix_us(),
            is_at_rest,
            progress,
            lateness,
            answers,
            usage,
            drain_s,
        });
    }

    sleep_until((start + last_end).into()).await;
    say(&format!("{name} has finished, and runs on for the audit"));
    loop {
        let timings = |&node: &_| Some((node, fs::read_to_string(host.timings(node)).ok()?));
        let results = HostResults {
            restarted_us,
            written_us: unix_us(),
            ready_s,
            total: watched.network.total(),
            usage: watched.network.by_role(),
            traffic: traffic.clone(),
            disk_bytes: watched.disk.peak_bytes(),
            disk_gb_by_role: watched.disk.peak_gb_by_role(),
            uploaded_bytes: traffic::uploaded_bytes(&host, &honest).await,
            alive: honest.iter().copied().filter(|&it| injector.is_up(it)).collect(),
            timings: honest.iter().filter_map(timings).collect(),
            faults: injector.host_report(),
            load: load.clone(),
        };
        results.write(dir, name)?;
        sleep(REWRITE_EVERY).await;
    }
}

/// The moment that this machine's clock calls `time_us`.
fn instant(time_us: u64) -> Result<Instant> {
    let (now, now_us) = (Instant::now(), unix_us());
    let distance = Duration::from_micros(time_us.abs_diff(now_us));
    let moment = if time_us < now_us { now.checked_sub(distance) } else { Some(now + distance) };
    moment.context("the time to start at has long passed")
}
