//! Restores a store from a snapshot that f + 1 replicas offer or have signed.
//!
//! The new generation is built beside the old one, which is still served, and replaces it
//! atomically. A crash or failure before that changes nothing. The block log is kept. The old
//! history does not adjoin the snapshot, so it stays as an older store until
//! [`super::backfill`] has fetched all of it that this store retains.

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_ledger_state::AccountNames;
use tidewater_protocol::{
    BatchWithProof, Frontier, Genesis, Header, Height, Lane, LedgerId, MAX_BODY,
};
use tidewater_protocol::{Sequence, TreeHead};

use super::message::RESPONSE_BYTES;
use super::peer_set::{Failures, IN_PARALLEL, PeerSet};
use super::{Manifest, Peers, Request, Response};
use crate::history::{History, VerifiedBlock};
use crate::outbox::{self, Boundaries, LaneLog, LanePosition};
use crate::snapshots::{SnapshotDownload, Snapshots, WriteSpeed, check_version};
use crate::volume::Volume;
use crate::{Error, Lookup, Result, Store};

/// Installs the newest trusted snapshot that the peers of replica `me` can supply, with its block, its
/// finality proof and its unacknowledged messages. Returns the snapshot's height.
///
/// `None` means that the store is unchanged, because no newer snapshot is offered or the peers
/// stopped serving it. A later attempt may succeed, and resumes a download that timed out. A
/// snapshot of another branch is an error, and changes nothing either.
pub async fn restore(
    store: &Store,
    peers: &impl Peers,
    genesis: &Genesis,
    names: &AccountNames,
    me: u16,
) -> Result<Option<Height>> {
    let mut interrupted = store.restoring.lock().await;
    let mut sources = PeerSet::new(store, peers, genesis, me);
    let manifests = sources.trusted_manifests().await;
    // The peers have leased the interrupted one, although they may no longer offer it.
    let resumed = interrupted.take().filter(|it| it.manifest.height > store.committed());
    // The newest may be damaged in the same place on every replica.
    for mut download in resumed.into_iter().chain(manifests.into_iter().map(SnapshotDownload::new))
    {
        let before = download.state.len();
        let restored = restore_snapshot(store, &sources, &mut download, genesis, names).await?;
        if restored.is_some() {
            return Ok(restored);
        }
        let (Failures { timeouts, refusals }, fetched) =
            (sources.take_failures(), download.state.len());
        // A timeout can pass. A refusal ends a download that makes no progress, or a silent peer
        // could tie this replica to a snapshot that the others have removed.
        let resumes = fetched > 0
            && sources.is_exhausted()
            && (refusals == 0 || (timeouts > 0 && fetched > before));
        if fetched > 0 {
            let (height, length) = (download.manifest.height, download.manifest.length);
            tracing::info!(
                %height, fetched, length, timeouts, refusals, resumes,
                "the peers stopped serving their snapshot"
            );
        }
        if resumes {
            *interrupted = Some(download);
            break;
        }
    }
    Ok(None)
}

async fn restore_snapshot(
    store: &Store,
    sources: &PeerSet<'_, impl Peers>,
    download: &mut SnapshotDownload,
    genesis: &Genesis,
    names: &AccountNames,
) -> Result<Option<Height>> {
    let (source, manifest) = (store.options.ledger, &download.manifest);
    let Some(tip) = fetch_tip(sources, manifest, genesis, names).await else { return Ok(None) };
    if sources.peers.is_abandoned(&tip.finality.header) {
        return Ok(None);
    }
    if let Lookup::Found(own) = store.header(store.committed())?
        && is_other_branch(sources, &own, &tip.finality.header).await
    {
        return Err(Error::OtherBranch(tip.finality.into()));
    }
    let Some(()) = download.complete(sources).await else { return Ok(None) };
    let SnapshotDownload { manifest, state, .. } = &*download;
    check_version(state)?;

    let volume = store.next_generation()?;
    let lanes = tip.finality.header.outbound.iter().zip(&manifest.acknowledged);
    let restores = Vec::from_iter(lanes.zip(0..).map(|((head, &acknowledged), destination)| {
        let lane = Lane { source, destination: LedgerId(destination) };
        restore_lane(sources, store, &volume, lane, acknowledged, head)
    }));
    let positions: Vec<_> = stream::iter(restores).buffered(IN_PARALLEL).try_collect().await?;
    let Some(positions) = positions.into_iter().collect::<Option<Vec<_>>>() else {
        return store.next_generation().map(|_| None);
    };
    History::write_segment(&volume, &[tip])?;
    Snapshots::open(volume.clone())?.save(manifest, state, &positions, WriteSpeed::Full)?;
    store.install(volume)
}

/// Whether `later` is shown not to descend from `own`, because one of its lanes or its trail does not
/// extend ours. The peers keep the proofs of that for much longer than the header at our height.
async fn is_other_branch(sources: &PeerSet<'_, impl Peers>, own: &Header, later: &Header) -> bool {
    for (destination, (old, new)) in
        (0..).map(LedgerId).zip(own.outbound.iter().zip(&later.outbound))
    {
        let is_contradicted = match old.size {
            0 => false,
            size if size >= new.size => old != new,
            _ => is_disproved(sources, destination, old, new).await,
        };
        if is_contradicted {
            return true;
        }
    }
    false
}

/// Whether f + 1 peers have a consistency proof between these sizes that does not fit `old`.
async fn is_disproved(
    sources: &PeerSet<'_, impl Peers>,
    destination: LedgerId,
    old: &TreeHead,
    new: &TreeHead,
) -> bool {
    let request = Request::Consistency { destination, sizes: old.size..new.size };
    let (mut answers, mut unfit) = (sources.ask_all(request), 0);
    while unfit <= sources.faults && unfit + answers.len() > sources.faults {
        match answers.next().await.flatten() {
            Some(Response::Consistency(proof)) if proof.verify(old, new).is_ok() => return false,
            Some(Response::Consistency(_)) => unfit += 1,
            _ => {}
        }
    }
    unfit > sources.faults
}

async fn fetch_tip(
    sources: &PeerSet<'_, impl Peers>,
    manifest: &Manifest,
    genesis: &Genesis,
    names: &AccountNames,
) -> Option<VerifiedBlock> {
    let verify = |response| match response {
        Response::History(heights) => {
            heights.into_iter().next()?.verify(&manifest.header, genesis, names)
        }
        _ => None,
    };
    let tip = sources.fetch(Request::HistoryAt { height: manifest.height }, verify).await?;
    Some(VerifiedBlock { acknowledged: manifest.acknowledged.clone(), ..tip })
}

/// Fetches and syncs the unacknowledged messages of one lane.
async fn restore_lane(
    sources: &PeerSet<'_, impl Peers>,
    store: &Store,
    volume: &Volume,
    lane: Lane,
    acknowledged: u64,
    head: &TreeHead,
) -> Result<Option<LanePosition>> {
    let mut next = outbox::first_needed(acknowledged, head.size);
    let (mut log, mut position) = (None, LanePosition::at(lane, Frontier::new()));
    while next < head.size {
        let Some((before, proven)) = fetch_messages(sources, lane, next, head).await else {
            return Ok(None);
        };
        let log = match &mut log {
            Some(log) => log,
            None => {
                let start = LanePosition::at(lane, before);
                log.insert(LaneLog::open(volume.clone(), store.options.segment_bytes, start)?)
            }
        };
        log.append(&proven.messages, Boundaries::Unknown)?;
        (next, position) = (proven.messages.end().0, log.sync()?);
    }
    Ok(Some(position))
}

/// Fetches and verifies messages from `first` on, and returns them with the tree's frontier before
/// them.
async fn fetch_messages(
    sources: &PeerSet<'_, impl Peers>,
    lane: Lane,
    first: u64,
    head: &TreeHead,
) -> Option<(Frontier, BatchWithProof)> {
    let (destination, range) = (lane.destination, Sequence(first)..Sequence(head.size));
    let verify = |response| verify_messages(response, lane, first, head);
    sources.fetch(Request::Messages { destination, range }, verify).await
}

/// Verifies a response to a request for the messages from `first` up to `head`.
pub(super) fn verify_messages(
    response: Response,
    lane: Lane,
    first: u64,
    head: &TreeHead,
) -> Option<(Frontier, BatchWithProof)> {
    let Response::Messages(proven) = response else { return None };
    let batch = &proven.messages;
    // A response must be full, or a peer could stall the sync by sending a few valid messages at a
    // time.
    let is_full =
        batch.end().0 == head.size || batch.packed().len() + 4 + MAX_BODY > RESPONSE_BYTES;
    let fits = is_full && batch.lane() == lane && batch.first().0 == first;
    (fits && proven.verify(head).is_ok()).then_some((proven.proof.frontier(first)?, proven))
}
