//! Serves state sync requests. The work for one request is bounded, and the caller limits their
//! rate.

use std::ops::Range;

use tidewater_ledger_state::Block;
use tidewater_protocol::{Digest, Encode, Height};

use super::message::{RESPONSE_BYTES, RESPONSE_HEIGHTS};
use super::{HistoricBlock, Manifest, Request, Response};
use crate::snapshots::SNAPSHOTS_KEPT;
use crate::{Lookup, Result, Store};

/// How many heights are searched for the end of a gap in the finality proofs.
const GAP_HEIGHTS: usize = 4096;

/// Answers a request. An error means a local storage failure, and a request cannot cause one.
/// During a repair, data that the new store lacks comes from the quarantined stores.
pub fn serve(store: &Store, request: &Request) -> Result<Response> {
    Ok(match answer(store, request)? {
        response if store.salvageable().is_none() => response,
        Response::Manifests(manifests) => newest_manifests(store, manifests),
        Response::Pruned | Response::NotYet => serve_quarantined(store, request),
        response => response,
    })
}

/// Like [`serve`], for the replica with index `peer`. Its request for a chunk leases the snapshot: see
/// [`Store::review_leases`].
pub fn serve_peer(store: &Store, peer: u16, request: &Request) -> Result<Response> {
    let Request::Chunk { height, index } = *request else { return serve(store, request) };
    let current = store.current();
    let leased = current.leases.lease(peer, height, &current.snapshots.kept());
    match leased.map(|it| store.root.read(|| it.chunk(index))).transpose()?.flatten() {
        Some(chunk) => Ok(Response::Chunk(chunk)),
        None => serve(store, request),
    }
}

/// The stored block with `digest`, which is the last of `heights`, and as many of its ancestors in
/// that range as fit in a response. They need no finality proofs, since each is its child's parent.
pub fn serve_ancestors(
    store: &Store,
    mut digest: Digest,
    heights: Range<Height>,
) -> Result<Vec<Block>> {
    let (mut blocks, mut bytes) = (Vec::new(), 0);
    for height in (heights.start.0..heights.end.0).rev().take(RESPONSE_HEIGHTS).map(Height) {
        let block = match store.block(&digest)? {
            None if store.header(height)?.found().is_some_and(|it| it.block == digest) => {
                store.block_at(height)?.found()
            }
            recent => recent,
        };
        let is_served = |it: &Block| bytes < RESPONSE_BYTES && it.height > store.upgraded_at();
        let Some(block) = block.filter(is_served) else { break };
        (digest, bytes) = (block.parent, bytes + block.to_bytes().len());
        blocks.push(block);
    }
    Ok(blocks)
}

/// Answers a request from the quarantined stores and the kept generations only.
pub fn serve_quarantined(store: &Store, request: &Request) -> Response {
    if *request == Request::Manifests {
        return newest_manifests(store, Vec::new());
    }
    let mut answers = store.older_stores().into_iter().flat_map(|it| answer(&it, request));
    answers
        .find(|it| !matches!(it, Response::Pruned | Response::NotYet))
        .unwrap_or(Response::Damaged)
}

/// The newest among `manifests` and the manifests of the quarantined stores.
fn newest_manifests(store: &Store, mut manifests: Vec<Manifest>) -> Response {
    for old in store.quarantined.read().iter().flat_map(|it| &it.store) {
        manifests.extend(old.current().snapshots.kept().into_iter().map(|it| it.manifest));
    }
    manifests.sort_by_key(|manifest| manifest.height);
    manifests.dedup();
    Response::Manifests(manifests.split_off(manifests.len().saturating_sub(SNAPSHOTS_KEPT + 1)))
}

fn answer(store: &Store, request: &Request) -> Result<Response> {
    let answer = match *request {
        Request::Manifests => {
            let kept = store.current().snapshots.kept().into_iter();
            Lookup::Found(Response::Manifests(kept.map(|snapshot| snapshot.manifest).collect()))
        }
        Request::Chunk { height, index } => store.root.read(|| {
            let kept = store.current().snapshots.kept();
            let snapshot = kept.iter().find(|snapshot| snapshot.manifest.height == height);
            let chunk = snapshot.map(|snapshot| snapshot.chunk(index)).transpose()?.flatten();
            Ok(chunk.map_or(Lookup::Pruned, |chunk| Lookup::Found(Response::Chunk(chunk))))
        })?,
        Request::Certificate { height } => {
            let mut kept = store.current().snapshots.kept().into_iter();
            let certificate =
                kept.find(|it| it.manifest.height == height).and_then(|it| it.certificate);
            certificate.map_or(Lookup::NotYet, |it| Lookup::Found(Response::Certificate(it)))
        }
        Request::Messages { destination, ref range } => store
            .read_messages(destination, range.clone(), range.end.0, RESPONSE_BYTES)?
            .map(Response::Messages),
        // ledger.md, "Upgrades": the requester would execute these blocks under other rules.
        Request::Blocks { ref heights }
            if (Height(1)..=store.upgraded_at()).contains(&heights.start) =>
        {
            Lookup::Pruned
        }
        Request::Blocks { ref heights } => {
            let sealed = |height| {
                // The events only save the requester work, so damage to them must not withhold the
                // block.
                let record = store.record(height).ok().and_then(Lookup::found);
                // Their size must not withhold it either, so they are omitted above a third of the
                // largest message.
                let events = record.map(|record| record.events);
                let events =
                    events.filter(|it| it.to_bytes().len() <= 20 << 20).unwrap_or_default();
                store.finality(height)?.and_then(|finality| {
                    Ok(store.block_at(height)?.map(|block| HistoricBlock {
                        finality,
                        events,
                        block,
                    }))
                })
            };
            read_prefix(heights.start.0..heights.end.0, sealed)?.map(Response::Blocks)
        }
        Request::NextSealed { after } => {
            let end = store.oldest_without_gap();
            let near = (after.0.saturating_add(1)..end.0).take(GAP_HEIGHTS).map(Height);
            let is_sealed = |it: &Height| matches!(store.finality(*it), Ok(Lookup::Found(_)));
            match near.chain([end]).filter(|it| *it > after).find(is_sealed) {
                Some(next) => {
                    return answer(store, &Request::Blocks { heights: next..next.next() });
                }
                None => Lookup::NotYet,
            }
        }
        Request::History { from } => {
            read_prefix((0..=from.0).rev(), |height| read_historic_block(store, height))?
                .map(Response::History)
        }
        Request::HistoryAt { height } => {
            read_historic_block(store, height)?.map(|block| Response::History(vec![block]))
        }
        Request::Consistency { destination, ref sizes } => {
            store.consistency(destination, sizes.start, sizes.end)?.map(Response::Consistency)
        }
        Request::ArchiveAge { destination, end } => store
            .ask_lane(destination, |lane| lane.chunk_before(end))?
            .map(|chunk| Response::ArchiveAge(chunk.pruned_ms)),
        Request::Archive { destination, end } => {
            store.ask_lane(destination, |lane| lane.chunk_before(end))?.map(Response::Archive)
        }
    };
    Ok(match answer {
        Lookup::Found(response) => response,
        Lookup::Pruned => Response::Pruned,
        Lookup::NotYet => Response::NotYet,
    })
}

fn read_historic_block(store: &Store, height: Height) -> Result<Lookup<HistoricBlock>> {
    store.record(height)?.and_then(|record| {
        let (Some(finality), events) = (record.finality, record.events) else {
            return Ok(Lookup::NotYet);
        };
        Ok(store.block_at(height)?.map(|block| HistoricBlock { finality, events, block }))
    })
}

/// Reads the longest prefix of `heights` that is stored and fits in a response. If the first height
/// is absent, returns the reason.
fn read_prefix<T: Encode>(
    heights: impl Iterator<Item = u64>,
    read: impl Fn(Height) -> Result<Lookup<T>>,
) -> Result<Lookup<Vec<T>>> {
    let (mut prefix, mut bytes) = (Vec::new(), 0);
    for height in heights.take(RESPONSE_HEIGHTS) {
        match read(Height(height)) {
            Ok(Lookup::Found(one)) => {
                bytes += one.to_bytes().len();
                prefix.push(one);
            }
            absent if prefix.is_empty() => return Ok(absent?.map(|one| vec![one])),
            _ => break,
        }
        if bytes >= RESPONSE_BYTES {
            break;
        }
    }
    Ok(Lookup::Found(prefix))
}
