//! Waits for a network to finish what a load gave it, refunds included.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tidewater_proof::{Header, Lane, LedgerId};
use tidewater_wire::{Network, NodeName};
use tokio::time::sleep;

use super::Load;
use crate::audit::standings;

const BETWEEN_LOOKS: Duration = Duration::from_millis(200);

/// Returns once every transaction is answered, `settled` holds, and `replicas` say twice running that
/// each lane is empty, its receipts all in, or frozen. With `until_frozen`, one must be frozen.
/// Nothing is expected of the `captured` ledgers, or of the lanes to and from them.
pub async fn drained(
    load: &Load,
    network: &Network,
    replicas: &[NodeName],
    captured: &BTreeSet<LedgerId>,
    until_frozen: bool,
    settled: impl Fn() -> bool,
) {
    let standings = standings(network, replicas);
    let mut looks = 0;
    while looks < 2 {
        sleep(BETWEEN_LOOKS).await;
        let progress = load.progress();
        if !load.is_answered_except_by(captured) || !settled() {
            continue;
        }
        let mut standings = Vec::from_iter(standings().await.into_values());
        standings.sort_by_key(|(header, _)| header.height);
        let newest = BTreeMap::from_iter(standings.iter().map(|it| (it.0.ledger, it)));
        let is_done = |(source, _): &(Header, _),
                       (destination, frozen): &(Header, Vec<LedgerId>)| {
            let lane = Lane { source: source.ledger, destination: destination.ledger };
            let sent = source.outbound.get(lane.destination.index()).map(|head| head.size);
            let is_empty = destination.applied.get(lane.source.index()).copied() >= sent;
            let is_told = progress.awaited.get(&lane).is_none_or(|&awaited| awaited == 0);
            let is_trail = lane.source == lane.destination;
            is_trail || is_empty && is_told || frozen.contains(&lane.source)
        };
        let is_heard = |lane: &Lane| {
            let ends = [lane.source, lane.destination];
            ends.iter().all(|it| newest.contains_key(it))
                || ends.iter().any(|it| captured.contains(it))
        };
        let done = newest.values().all(|from| newest.values().all(|to| is_done(from, to)))
            && progress.awaited.iter().all(|(lane, &awaited)| awaited == 0 || is_heard(lane))
            && (!until_frozen || newest.values().any(|(_, frozen)| !frozen.is_empty()));
        looks = if done { looks + 1 } else { 0 };
    }
}
