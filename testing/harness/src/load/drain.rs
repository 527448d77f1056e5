//! Waits for a network to finish what a load gave it, refunds included.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tidewater_deploy::NetworkDir;
use tidewater_net::NodeName;
use tidewater_protocol::{Header, Lane, LedgerId};
use tokio::time::sleep;

use super::{Load, Progress};
use crate::audit::standings;

const BETWEEN_LOOKS: Duration = Duration::from_millis(200);

/// Returns once every transaction is answered, `settled` holds, and `replicas` say twice running that
/// each lane is empty, its receipts all in, or frozen. With `until_frozen`, one must be frozen.
/// Nothing is expected of the `captured` ledgers, or of the lanes to and from them.
pub async fn drained(
    load: &Load,
    dir: &NetworkDir,
    replicas: &[NodeName],
    captured: &BTreeSet<LedgerId>,
    until_frozen: bool,
    settled: impl Fn() -> bool,
) {
    let standings = standings(dir, replicas);
    let mut looks = 0;
    while looks < 2 {
        sleep(BETWEEN_LOOKS).await;
        let progress = load.progress();
        if !load.is_answered_except_by(captured) || !settled() {
            continue;
        }
        let mut standings = Vec::from_iter(standings().await.into_values());
        standings.sort_by_key(|(header, _)| header.height);
        let newest = BTreeMap::from_iter(standings.into_iter().map(|it| (it.0.ledger, it)));
        let ledgers = Vec::from_iter(dir.network().ledgers().filter(|it| !captured.contains(it)));
        let done = is_at_rest(&ledgers, &newest, &progress)
            && (!until_frozen || newest.values().any(|(_, frozen)| !frozen.is_empty()));
        looks = if done { looks + 1 } else { 0 };
    }
}

/// Whether nothing is in flight between `ledgers`, given each one's newest header and frozen sources.
///
/// The load awaits no refund, so only the headers show one. A ledger that is silent, or that shows an
/// older block than the load has seen, may owe a refund and is therefore not at rest.
fn is_at_rest(
    ledgers: &[LedgerId],
    newest: &BTreeMap<LedgerId, (Header, Vec<LedgerId>)>,
    progress: &Progress,
) -> bool {
    let current = |id| newest.get(id).filter(|it| Some(&it.0.height) >= progress.heights.get(id));
    let Some(all) = ledgers.iter().map(current).collect::<Option<Vec<_>>>() else { return false };
    let is_done = |(source, _): &(Header, _), (destination, frozen): &(Header, Vec<LedgerId>)| {
        let lane = Lane { source: source.ledger, destination: destination.ledger };
        let sent = source.outbound.get(lane.destination.index()).map(|head| head.size);
        let is_empty = destination.cursors().nth(lane.source.index()) >= sent;
        let is_told = progress.awaited.get(&lane).is_none_or(|&awaited| awaited == 0);
        let is_trail = lane.source == lane.destination;
        is_trail || is_empty && is_told || frozen.contains(&lane.source)
    };
    all.iter().all(|from| all.iter().all(|to| is_done(from, to)))
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::testing::Testnet;

    use super::*;

    #[test]
    fn a_refund_is_waited_for_although_its_ledger_is_silent_or_shows_an_old_block() {
        let (net, ledgers) = (Testnet::new(4, 2), [LedgerId(0), LedgerId(1)]);
        let [mut payer, mut payee] = ledgers.map(|id| net.source(id));
        let before = [payer.cut(), payee.cut()];
        payer.send(ledgers[1], b"a transfer");
        payee.send(ledgers[0], b"its refund");
        let heads = |sizes: [u64; 2]| {
            sizes
                .map(|size| tidewater_protocol::TreeHead { size, root: Default::default() })
                .to_vec()
        };
        let (paid, refused) = (payer.cut(), Header { applied: heads([1, 0]), ..payee.cut() });
        let refunded = Header { applied: heads([0, 1]), ..payer.cut() };
        let heights = [&paid, &refused].map(|it| (it.ledger, it.height)).into();
        let progress = Progress { heights, ..Progress::default() };
        let at_rest = |headers: [Option<&Header>; 2]| {
            let newest = headers.into_iter().flatten().map(|it| (it.ledger, (it.clone(), vec![])));
            is_at_rest(&ledgers, &newest.collect(), &progress)
        };
        assert!(!at_rest([Some(&paid), Some(&refused)]));
        assert!(!at_rest([Some(&paid), None]));
        assert!(!at_rest(before.each_ref().map(Some)));
        assert!(at_rest([Some(&refunded), Some(&refused)]));
    }
}
