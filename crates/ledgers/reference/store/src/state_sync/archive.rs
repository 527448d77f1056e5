//! Backfills the Merkle nodes for consistency proofs from before a restored snapshot, newest first.
//! A validator can then return even after every replica has lost its disk in turn.
//!
//! Each chunk must hash to the tree at which the lane's stored nodes begin, so no peer can supply a
//! false node. A Byzantine peer can withhold nodes, and validators then get those proofs from
//! another replica.

use futures::StreamExt;
use tidewater_protocol::{Frontier, Genesis, LedgerId};

use super::peer_set::PeerSet;
use super::{ArchiveChunk, Backfill, Peers, Request, Response, serve_quarantined};
use crate::outbox::{CHUNK_PAGES, PAGE_MESSAGES};
use crate::{Lookup, Result, Store};

/// Extends each lane's archive backwards until no peer of replica `me` has more. An interruption
/// keeps what was fetched. It sends no request for a lane whose archive is complete or old enough.
pub async fn backfill_archive(
    store: &Store,
    peers: &impl Peers,
    genesis: &Genesis,
    me: u16,
    now_ms: u64,
) -> Result<()> {
    // Only half of the retention is backfilled, or nodes that have just expired would be fetched
    // again.
    let old_ms = store.horizon_ms(now_ms).saturating_sub(store.options.proof_retention_ms / 2);
    let (sources, current) = (PeerSet::new(store, peers, genesis, me), store.current());
    let mut outcome = Backfill::Complete;
    for (destination, lane) in (0..).map(LedgerId).zip(current.lanes()) {
        let needed_page = store.first_needed_page(destination.index());
        let is_complete =
            || lane.is_archived_back_to(old_ms) && lane.oldest_archived_page() <= needed_page;
        if !is_complete() {
            let end = backfill_lane(store, &sources, destination, old_ms, now_ms).await?;
            if !is_complete() {
                outcome = outcome.min(end);
            }
        }
    }
    let best = &mut current.backfilled.lock().archive;
    *best = outcome.max(*best);
    Ok(())
}

/// Fetches one lane's chunks until no peer supplies more, and returns why that was so.
async fn backfill_lane(
    store: &Store,
    sources: &PeerSet<'_, impl Peers>,
    destination: LedgerId,
    old_ms: u64,
    now_ms: u64,
) -> Result<Backfill> {
    let mut has_reached_old = false;
    while let Lookup::Found(mut chunk) =
        store.ask_lane(destination, |lane| lane.archive_start().map(Lookup::Found))?
    {
        // Small responses are merged, so that no peer can fill the directory with small files.
        let (mut pruned_ms, mut end) = (None, None);
        while chunk.pages().count() < CHUNK_PAGES as usize && !chunk.is_bridge() {
            let fetched = fetch(store, sources, destination, &chunk, old_ms).await;
            let Ok(older) = fetched.inspect_err(|why| end = Some(*why)) else { break };
            // The first old chunk begins a file of its own, or it would lose its age.
            if older.pruned_ms < old_ms
                && !std::mem::replace(&mut has_reached_old, true)
                && pruned_ms.is_some()
            {
                break;
            }
            // A bridge has a file of its own, since it can only be served whole.
            if older.is_bridge() && pruned_ms.is_some() {
                break;
            }
            pruned_ms = pruned_ms.max(Some(older.pruned_ms));
            chunk.subtrees.splice(..0, older.subtrees);
            chunk.before = older.before;
        }
        if let Some(pruned_ms) = pruned_ms {
            chunk.pruned_ms = pruned_ms.min(store.horizon_ms(now_ms));
            let _background = store.background.lock();
            let Some(lane) = store.current().lane(destination) else { break };
            if !lane.prepend_to_archive(&chunk)? {
                break;
            }
        }
        if let Some(end) = end {
            return Ok(end);
        }
    }
    Ok(Backfill::Unfinished)
}

/// A verified chunk that ends where `newer` begins.
async fn fetch(
    store: &Store,
    sources: &PeerSet<'_, impl Peers>,
    destination: LedgerId,
    newer: &ArchiveChunk,
    old_ms: u64,
) -> Result<ArchiveChunk, Backfill> {
    let end = Some(newer.pages().start).filter(|&end| end > 0).ok_or(Backfill::Complete)?;
    let ask = |takes_bridge: bool| {
        let is_good = move |it: &ArchiveChunk| {
            (takes_bridge || !it.is_bridge()) && leads_to(it, &newer.before)
        };
        sources.fetch_older(Request::Archive { destination, end }, move |response| match response {
            Response::Archive(chunk) if is_good(&chunk) => Some(chunk),
            _ => None,
        })
    };
    let chunk = ask(true).await?;
    let pruned_ms =
        confirmed_age(store, sources, Request::ArchiveAge { destination, end }, old_ms).await;
    // An honest peer bridges only what is beyond the retention.
    let chunk = if chunk.is_bridge() && pruned_ms >= old_ms { ask(false).await? } else { chunk };
    Ok(ArchiveChunk { pruned_ms, ..chunk })
}

/// When a chunk's messages were pruned, or later. No header commits to that, and too early a time
/// would end the backfill and expire the chunk. So it takes f + 1 peers' word, or an answer from
/// every peer. Otherwise the chunk counts as new.
async fn confirmed_age(
    store: &Store,
    sources: &PeerSet<'_, impl Peers>,
    request: Request,
    old_ms: u64,
) -> u64 {
    if let Response::ArchiveAge(own) = serve_quarantined(store, &request) {
        return own;
    }
    let (mut answers, mut ages, mut has_all) = (sources.ask_all(request), Vec::new(), true);
    while let Some(answer) = answers.next().await {
        match answer {
            Some(Response::ArchiveAge(age)) => ages.push(age),
            other => has_all &= other.is_some(),
        }
        ages.sort_unstable();
        // The slower peers are awaited only if the others disagree on whether the chunk is old.
        if ages.get(sources.faults).is_some_and(|it| (*it < old_ms) == (ages[0] < old_ms)) {
            break;
        }
    }
    ages.get(sources.faults).or(ages.last().filter(|_| has_all)).copied().unwrap_or(u64::MAX)
}

fn leads_to(chunk: &ArchiveChunk, tree: &Frontier) -> bool {
    !chunk.pages().is_empty()
        && chunk.subtrees.len() as u64 <= CHUNK_PAGES * PAGE_MESSAGES
        && chunk.expand().is_some_and(|nodes| nodes.after == *tree)
}
