//! The replica's Prometheus metrics. Gauges are sampled a few times a second, and those of a
//! lane only when it may have changed.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use tidewater_ledger_state::{LedgerEvent, TransactionEvent, TransactionResult};
use tidewater_net::{Gauge, Metrics};
use tokio::sync::broadcast::error::RecvError;
use tokio::time::{Instant, sleep_until};

use crate::progress::RestartRefusal;
use crate::reason_counter::ReasonCounter;
use crate::replica::Replica;
use crate::timing::TIMERS;

/// Among more assets than this, a lane has series only for those that have moved on it.
const ALWAYS_SHOWN_ASSETS: usize = 16;

pub async fn report(replica: Replica, metrics: Metrics) {
    let has_changed = AtomicBool::new(true);
    tokio::join!(
        note_changes(&replica, &has_changed),
        report_lanes(&replica, &metrics),
        report_failures(&replica, &metrics),
        report_limits(&replica, &metrics, &has_changed),
        report_health(&replica, &metrics),
        report_consensus(&replica, &metrics)
    );
}

/// Reports the storage, clock and restart metrics, which apply even before the replica has caught
/// up.
async fn report_health(replica: &Replica, metrics: &Metrics) {
    let repairing =
        metrics.gauge("storage_repairing", "Whether a damaged store awaits its replacement");
    let passes = metrics.counter("storage_scrub_passes", "Times that the whole store was checked");
    let lost = metrics.gauge(
        "ledger_blocks_lost",
        "Whether the ledger made, or may have made, a block final that no running replica has",
    );
    let clock = metrics.gauge(
        "clock_error_ms",
        "How far the clock is ahead of the validators', if beyond the skew",
    );
    loop {
        lost.set(
            matches!(
                replica.restart_refusal(),
                Some(
                    RestartRefusal::Restored(_)
                        | RestartRefusal::Unproven
                        | RestartRefusal::Unprovable
                )
            )
            .into(),
        );
        clock.set(replica.clock_error_ms());
        repairing.set(replica.store().salvageable().is_some().into());
        passes.inc_by(replica.scrub_passes.load(Ordering::Relaxed) - passes.get());
        next_sample().await;
    }
}

async fn report_consensus(replica: &Replica, metrics: &Metrics) {
    let overloaded = metrics.gauge("ledger_overloaded", "Whether the ledger cannot keep up");
    let leader = metrics.gauge("ledger_leader", "The replica that leads the current view");
    let view = metrics.gauge("ledger_view", "The current consensus view");
    let failed = metrics.counter("ledger_failed_views", "Views that timed out without a block");
    let skipped =
        metrics.labelled::<Gauge>("leader_skipped", "Whether a replica is skipped as leader");
    let timeout = metrics.gauge("view_timeout_ms", "The current view timeout");
    let limit = metrics.gauge("block_limit_bytes", "This replica's block size limit");
    let peers = &replica.peers;
    loop {
        next_sample().await;
        overloaded.set(replica.is_overloaded().into());
        let pacemaker = replica.pacemaker.lock();
        leader.set(pacemaker.leader().into());
        view.set(pacemaker.view() as i64);
        failed.inc_by(pacemaker.failed_views - failed.get());
        timeout.set(pacemaker.timeout().as_millis() as i64);
        limit.set(pacemaker.block_size().limit() as i64);
        for index in peers.others().chain([peers.me()]) {
            let is_skipped = pacemaker.skipped().contains(&index);
            skipped.get_or_create(&vec![("replica", index.to_string())]).set(is_skipped.into());
        }
    }
}

/// Waits for the next multiple of the metrics' interval, so that all reports share one wake-up.
async fn next_sample() {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    let samples = START.elapsed().div_duration_f64(TIMERS.metrics_interval).floor() + 1.0;
    sleep_until(*START + TIMERS.metrics_interval.mul_f64(samples)).await;
}

/// Sets `has_changed` after each block that may have changed a lane's limits.
async fn note_changes(replica: &Replica, has_changed: &AtomicBool) {
    let (mut blocks, mut last) = (replica.sealed(), None);
    loop {
        let block = match blocks.recv().await {
            Ok(block) => block,
            Err(RecvError::Lagged(_)) => continue,
            Err(RecvError::Closed) => return,
        };
        let is_idle = last.replace(block.clone()).is_some_and(|last| {
            last.finality.header().height.next() == block.finality.header().height
                && block.executed.events.is_empty()
                && last.inbound == block.inbound
        });
        has_changed.fetch_or(!is_idle, Ordering::Relaxed);
    }
}

async fn report_limits(replica: &Replica, metrics: &Metrics, has_changed: &AtomicBool) {
    let amount = |name, help| metrics.labelled::<Gauge<f64, AtomicU64>>(name, help);
    let position = amount("lane_position", "Value credited from the source, less value sent to it");
    let cap = amount("lane_position_cap", "The highest position that a credit may lead to");
    let suspense = amount("lane_suspense", "Refunds from the source that await a pay-out");
    let paused = metrics.labelled::<Gauge>("lane_paused", "Whether the lane is paused");
    // By source, whether its lane is paused, and the values of each asset that has ever moved on it.
    let mut shown = BTreeMap::<_, (Option<bool>, BTreeMap<usize, _>)>::new();
    loop {
        next_sample().await;
        // The executor may hold the state lock, and this thread must not wait for it.
        let state = replica.ledger.state.try_read();
        let state = state.filter(|_| has_changed.swap(false, Ordering::Relaxed));
        let lanes = state.map(|state| state.limit_summaries());
        for lane in lanes.into_iter().flatten().filter(|it| it.source != replica.ledger.id()) {
            let source = || ("source", lane.source.to_string());
            let ((was_paused, moved), is_paused) =
                (shown.entry(lane.source).or_default(), lane.pause.is_some());
            if was_paused.replace(is_paused) != Some(is_paused) {
                paused.get_or_create(&vec![source()]).set(is_paused.into());
            }
            for (asset, summary) in lane.assets.iter().enumerate() {
                let values = (summary.position, summary.suspense, summary.cap);
                let has_moved = (values.0, values.1) != (0, 0) || moved.contains_key(&asset);
                let is_shown = has_moved || lane.assets.len() <= ALWAYS_SHOWN_ASSETS;
                if !is_shown || moved.insert(asset, values) == Some(values) {
                    continue;
                }
                let labels = vec![source(), ("asset", asset.to_string())];
                position.get_or_create(&labels).set(summary.position as f64);
                cap.get_or_create(&labels).set(summary.cap as f64);
                suspense.get_or_create(&labels).set(summary.suspense as f64);
            }
        }
    }
}

/// Counts failures by reason. Blocks that a state sync skips are not counted.
async fn report_failures(replica: &Replica, metrics: &Metrics) {
    let help = "Invalid submissions, by reason. Duplicates are not counted";
    metrics.register("submissions_invalid", help, replica.refused.0.clone());
    let help = "Transactions that were told to try later, by the limit that they met";
    metrics.register("transactions_rate_limited", help, replica.rate_limited.0.clone());
    let refused = ReasonCounter(
        metrics.labelled("messages_refused", "Messages that this ledger refused, by reason"),
    );
    let failed = ReasonCounter(
        metrics.labelled("transactions_failed", "Transactions that failed in execution, by reason"),
    );
    let mut blocks = replica.sealed();
    loop {
        let block = match blocks.recv().await {
            Ok(block) => block,
            Err(RecvError::Lagged(_)) => continue,
            Err(RecvError::Closed) => return,
        };
        for entry in &block.executed.events {
            match entry {
                LedgerEvent::Applied(it) => {
                    it.failures.iter().for_each(|it| refused.count(&it.reason))
                }
                LedgerEvent::Transaction(TransactionEvent {
                    result: TransactionResult::Failed(why),
                    ..
                }) => failed.count(why),
                _ => {}
            }
        }
    }
}

async fn report_lanes(replica: &Replica, metrics: &Metrics) {
    let height = metrics.gauge("ledger_height", "The newest block with a finality proof");
    let pending = metrics.gauge("pending_transactions", "Transactions in the mempool");
    let sent = metrics.labelled::<Gauge>("lane_sent", "Messages sent, by destination");
    let unacknowledged =
        metrics.labelled::<Gauge>("lane_unacknowledged", "Messages sent and not acknowledged");
    let applied = metrics.labelled::<Gauge>("lane_applied", "Messages applied, by source");
    let frozen = metrics.labelled::<Gauge>("lane_frozen", "Whether evidence has frozen the lane");
    let (tip, mut shown) = (replica.tip(), BTreeMap::new());
    loop {
        next_sample().await;
        let tip = tip.borrow().clone();
        metrics.set_ready(replica.is_ready() && !replica.is_overloaded());
        pending.set(replica.pending() as i64);
        let Some(tip) = tip else { continue };
        let header = tip.finality.header();
        height.set(header.height.0 as i64);
        for lane in tip.inbound.iter().filter(|lane| lane.source != header.ledger) {
            let size = header.outbound.get(lane.source.index()).map_or(0, |it| it.size);
            let values = (size, lane.acknowledged, lane.cursor, lane.frozen);
            if shown.insert(lane.source, values) == Some(values) {
                continue;
            }
            let to = vec![("destination", lane.source.to_string())];
            let from = vec![("source", lane.source.to_string())];
            sent.get_or_create(&to).set(size as i64);
            unacknowledged.get_or_create(&to).set(size.saturating_sub(lane.acknowledged) as i64);
            applied.get_or_create(&from).set(lane.cursor.0 as i64);
            frozen.get_or_create(&from).set(lane.frozen.into());
        }
    }
}
