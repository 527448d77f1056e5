//! Watches the journal and the store for what their owner must act on, for the metrics and `health`.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_connector::api::DescribeRequest;
use tidewater_connector::pb;

use crate::Config;
use crate::journal::{self, JournalSummary, Scrubber};
use crate::ledger::Agent;
use crate::records::with_timeout;

/// The least time between two looks.
const INTERVAL: Duration = Duration::from_secs(2);
/// The rest after a look is this many times as long, since a journal may have very many segments.
const REST_FACTOR: u32 = 20;

/// Checks the journal and keeps its gauges current, whether or not the agent is active. It raises
/// `first_open` past each segment whose pruning ends a warning.
pub async fn watch_journal(
    config: &Config,
    agent: &Agent,
    first_open: Arc<AtomicU64>,
) -> Infallible {
    let scrubber = Arc::new(Mutex::new(Scrubber::default()));
    let (folder, keep_bytes) = (Arc::new(journal::folder(config)), journal::least_bound(config));
    let (gauges, mut gaps) = (&agent.metrics.alerts, Vec::new());
    loop {
        let (folder, began) = (folder.clone(), Instant::now());
        let (scrubber, first_open) = (scrubber.clone(), first_open.clone());
        let measure = move || {
            let catalog = scrubber.lock().look(&folder)?;
            let damaged = catalog.segments.iter().rfind(|it| !it.damaged.is_empty());
            let began_late = catalog.late_start().is_some();
            let first = damaged.map_or(began_late.into(), |it| it.number + 1);
            first_open.store(first, Ordering::Relaxed);
            JournalSummary::measure(&folder, &catalog, keep_bytes)
        };
        // The session reports a journal that cannot be read.
        if let Ok(Ok(summary)) = tokio::task::spawn_blocking(measure).await {
            gauges.journal_bytes.set(summary.bytes as i64);
            gauges.journal_reach_s.set((summary.reach_ms / 1000) as i64);
            gauges.journal_gaps.set(summary.gaps.len() as i64);
            gauges.journal_full_in_s.set(summary.full_in_s.map_or(-1, |it| it.min(1 << 62) as i64));
            for gap in summary.gaps.iter().filter(|it| !gaps.contains(*it)) {
                tracing::warn!(
                    "the journal lacks steps {} to {}, so it cannot bring forward an older backup \
                     alone. Take a new backup",
                    gap.start,
                    gap.end - 1
                );
            }
            gaps = summary.gaps;
        }
        tokio::time::sleep(INTERVAL.max(began.elapsed().min(INTERVAL) * REST_FACTOR)).await;
    }
}

/// Keeps the store's gauges current during a session.
pub async fn watch_store(agent: &Agent) -> Infallible {
    loop {
        if let Ok(status) = with_timeout(agent.records.connector.describe(DescribeRequest {})).await
        {
            agent.metrics.alerts.unposted.set(status.unposted as i64);
            agent.metrics.alerts.gate_shut.set((status.replayed_from > 0).into());
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

/// Adds the gauges' values to an agent's `condition`.
pub fn add_to(condition: pb::ConditionReply, agent: &Agent) -> pb::ConditionReply {
    let gauges = &agent.metrics.alerts;
    pb::ConditionReply {
        journal_reach_s: gauges.journal_reach_s.get() as u64,
        journal_full_in_s: gauges.journal_full_in_s.get().try_into().ok(),
        journal_has_gap: gauges.journal_gaps.get() > 0,
        unposted: gauges.unposted.get() as u64,
        gate_is_shut: gauges.gate_shut.get() > 0,
        backlog_ms: gauges.backlog_ms.get() as u64,
        backlog_destination: gauges.backlog_destination.get() as u32,
        ..condition
    }
}
