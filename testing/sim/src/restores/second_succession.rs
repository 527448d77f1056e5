//! A peer of a succeeded ledger ends too, with a backup from any earlier time. The product's planner gets the
//! first succession's extract, and the two files must move each payment between those ledgers once.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use tidewater_governance::succession::{
    EarlierSuccession, EndedCopy, Peer, PeerRecords, Plan, plan_succession,
};
use tidewater_protocol::{Lane, LedgerId};

use super::network::{LEDGERS, Network};
use super::succession::{Successor, applied_payments, books, gains, lane_end};

/// Ends a peer of `first`. Its third ledger is not heard, so only the lanes between the two are settled.
pub fn succeed_a_peer(net: &mut Network, first: &Successor) -> Result<Successor> {
    let peers = || LEDGERS.into_iter().filter(|it| *it != first.ended);
    let ended = net.rng.any(peers()).expect("there are three ledgers");
    // A backup may have a step that was never signed, and that its ledger has not gone on from.
    let backups = net[ended].copies.backups.iter().map(|it| &it.0).filter(|store| {
        store.chain.last().is_some_and(|it| net[ended].has((&it.header.checkpoint()).into()))
    });
    let backup = net.rng.any(Vec::from_iter(backups)).expect("the first backup stays").clone();
    net[ended].open(backup)?;

    let (copy, register) = (&net[ended], &net.keys.genesis.register);
    let extract = first.file.extract(&register.ledger_name(ended));
    let earlier = EarlierSuccession::new(&extract, ended, register)?;
    let applied = applied_payments(net, Lane { source: ended, destination: first.ended }, 0)?;
    let records = PeerRecords { end: lane_end(&net[first.ended], copy), applied };
    let others = || LEDGERS.into_iter().filter(|it| *it != ended);
    let mut peers = BTreeMap::from_iter(others().map(|it| (it, Peer::Unheard)));
    peers.insert(first.ended, Peer::Succeeded(Some(records), earlier));
    let copy = EndedCopy {
        ledger: ended,
        height: copy.host().header().height,
        books: books(net, copy)?,
        lanes: others().map(|it| (it, lane_end(copy, &net[it]))).collect(),
        moved_assets: BTreeMap::new(),
    };
    let file = match plan_succession(&net.keys.genesis, copy, &peers, "second", net.now_ms)? {
        Plan::Ready(file) => *file,
        Plan::Waits(waiting) => bail!("the succession of ledger {ended} waits for {waiting:?}"),
    };
    let gaps = others().zip(&file.lanes).filter(|it| it.1.may_lack_sent || it.1.may_lack_received);
    let inexact: BTreeSet<LedgerId> = gaps.map(|it| it.0).collect();
    let event = match inexact.contains(&first.ended) {
        true => "second successions that admit a gap",
        false => "exact second successions",
    };
    net.note(event, (ended, &file.lanes, &file.suspense));
    let (gains, unexplained) = gains(net, ended, &file)?;
    Ok(Successor { ended, gains, unexplained, inexact, file })
}
