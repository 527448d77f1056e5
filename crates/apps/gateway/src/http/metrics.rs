//! Prometheus metrics that no single node can know: each lane's backlog and age, each validator's
//! lag, and the margin to the quorum. They are read at each scrape. An unknown value has no series.

use std::sync::atomic::AtomicU64;

use axum::{Extension, Router, http::StatusCode, response::IntoResponse, routing::get};
use tidewater_net::{Gauge, Metrics};

use super::Shared;
use crate::{Health, observer::STALE_MS};

pub fn routes() -> Router {
    Router::new()
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(readiness))
        .route("/metrics", get(exposition))
}

async fn readiness(Extension(gateway): Shared) -> (StatusCode, &'static str) {
    let snapshots = gateway.observer.snapshots().await;
    match snapshots.iter().flatten().any(|it| it.block_age_ms() < STALE_MS) {
        true => (StatusCode::OK, "ready\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    }
}

async fn exposition(Extension(gateway): Shared) -> impl IntoResponse {
    measure(&*gateway.observer.health().await).exposition()
}

fn measure(health: &Health) -> Metrics {
    let metrics = Metrics::new();
    metrics.gauge("quorum_margin", "How many more validators can be lost").set(health.margin);
    let count = |name, help| metrics.labelled::<Gauge>(name, help);
    let seconds = |name, help| metrics.labelled::<Gauge<f64, AtomicU64>>(name, help);

    let live = count("ledger_live", "Whether the ledger answers and makes blocks");
    let margin = count("ledger_margin", "How many more replicas the ledger can lose");
    for ledger in health.ledgers.iter().filter(|it| !it.gone) {
        margin.get_or_create(&vec![("ledger", ledger.ledger.to_string())]).set(ledger.margin);
        live.get_or_create(&vec![("ledger", ledger.ledger.to_string())]).set(ledger.live.into());
    }

    let live = count("archive_live", "Whether the ledger's archive answers");
    for archive in &health.archives {
        live.get_or_create(&vec![("ledger", archive.ledger.to_string())]).set(archive.live.into());
    }
    let lag = seconds("archive_lag_seconds", "How long ago it last had all of its ledger's blocks");
    for archive in health.archives.iter().filter(|it| it.live) {
        let labels = vec![("ledger", archive.ledger.to_string())];
        lag.get_or_create(&labels).set(archive.lag_ms as f64 / 1000.0);
    }

    let margin = count("source_margin", "How many more validators a ledger's lanes can lose");
    for (source, spare) in health.ledgers.iter().zip(&health.source_margins).filter(|it| !it.0.gone)
    {
        margin.get_or_create(&vec![("source", source.ledger.to_string())]).set(*spare);
    }

    let due = seconds("recovery_due_seconds", "How long until a pending recovery takes effect");
    for recovery in &health.pending_recoveries {
        let labels = vec![("ledger", recovery.ledger.to_string())];
        due.get_or_create(&labels)
            .set(recovery.due_ms.saturating_sub(health.time_ms) as f64 / 1000.0);
    }

    let backlogs = count("lane_backlog", "Messages that are final and not applied");
    let oldest = seconds("lane_oldest_seconds", "How long the oldest of them has waited");
    for lane in &health.lanes {
        let Some(backlog) = lane.backlog else { continue };
        let ends = [("source", lane.source), ("destination", lane.destination)];
        let labels = ends.map(|(end, ledger)| (end, ledger.to_string())).to_vec();
        backlogs.get_or_create(&labels).set(backlog as i64);
        if let Some(oldest_ms) = lane.oldest_ms.or((backlog == 0).then_some(0)) {
            oldest.get_or_create(&labels).set(oldest_ms as f64 / 1000.0);
        }
    }

    let frozen = count("lane_freeze", "1 for each frozen lane, with the offence that froze it");
    for lane in health.lanes.iter().filter(|lane| lane.is_frozen() && !lane.closed) {
        let offence = lane.freeze.as_ref().map_or("unknown".into(), |it| it.offence.to_string());
        let (source, destination) = (lane.source.to_string(), lane.destination.to_string());
        let labels = vec![("source", source), ("destination", destination), ("offence", offence)];
        frozen.get_or_create(&labels).set(1);
    }

    let voting = count("validator_voting", "Whether the validator answers and keeps up");
    let lag =
        seconds("validator_lag_seconds", "The age of the oldest block that it has yet to sign");
    for (index, validator) in health.validators.iter().enumerate() {
        let labels = vec![("index", index.to_string())];
        voting.get_or_create(&labels).set(validator.voting.into());
        if let Some(lag_ms) = validator.lag_ms {
            lag.get_or_create(&labels).set(lag_ms as f64 / 1000.0);
        }
    }
    metrics
}
