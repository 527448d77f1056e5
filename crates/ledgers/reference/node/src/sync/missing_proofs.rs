//! Gets the finality proofs that the sealer cannot: those that the peers have pruned or lack too, and
//! those that an earlier release has skipped. Every kept block thus has its receipts.
//!
//! A replica signs any header that a chain of parents links to one of its own. A header is its own if
//! it stores that header, or has signed it. So a long chain is sent in pieces, newest first, each with
//! the peer's signature from the piece before, and the peer keeps no state.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::pin::pin;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewater_ledger_store::Store;
use tidewater_protocol::{Header, Height, Signature, SignedHeader, SigningKey};
use tidewater_server::rpc::MAX_SIGNED_AGAIN;
use tokio::sync::mpsc;

use crate::error::FatalError;
use crate::execution::finality::SealerInput;
use crate::p2p::message::{PeerRequest, PeerResponse};
use crate::replica::Replica;
use crate::timing::TIMERS;

/// The most headers in one request.
const PIECE: u64 = MAX_SIGNED_AGAIN as u64;
/// The most heights that one round proves.
const ROUND: u64 = 64 * PIECE;

/// Signs the consecutive `headers`, oldest first, up to the last that is this replica's own: `store` has
/// it, or it ends the list and is `signed` with `key`. This blocks.
pub fn sign_ancestors(
    store: &Store,
    key: &SigningKey,
    headers: &[Header],
    signed: Option<Signature>,
) -> Vec<Option<Signature>> {
    let headers = &headers[..headers.len().min(MAX_SIGNED_AGAIN)];
    // A signature counts only at a height that the store has pruned. At any other, the store decides.
    let was_signed = headers.last().zip(signed).is_some_and(|(last, signature)| {
        last.height < store.oldest() && last.verify(&key.verifying_key(), &signature).is_ok()
    });
    let is_stored = |header: &Header| {
        store.header(header.height).ok().and_then(|it| it.found()).is_some_and(|it| it == *header)
    };
    let own = &headers
        [..headers.iter().rposition(|it| was_signed || is_stored(it)).map_or(0, |it| it + 1)];
    let is_chain = own.windows(2).all(|pair| pair[1].parent == pair[0].digest());
    own.iter().filter(|_| is_chain).map(|it| Some(it.sign(key))).collect()
}

/// Each peer's last signatures by height, which are not verified yet.
type Signatures = BTreeMap<u16, BTreeMap<u64, Signature>>;

/// Proves the oldest blocks without a proof, whenever they have waited for a whole interval. It runs
/// until the store fails.
///
/// Each peer is asked on its own, and each answer is used at once. So a slow or Byzantine peer, which can
/// draw its answer out for hours, delays nothing.
pub async fn run(replica: Replica, sealer: mpsc::Sender<SealerInput>) -> Result<(), FatalError> {
    let (replica, peers, mut waited) = (&replica, &replica.peers, None);
    let (mut asks, mut asked) = (FuturesUnordered::new(), BTreeSet::new());
    let mut signed = Signatures::new();
    loop {
        let pause = peers.review_interval().max(TIMERS.maintenance_interval);
        let mut pause = pin!(replica.workers.sleep(pause));
        loop {
            let (peer, signatures) = tokio::select! {
                biased;
                Some(answer) = asks.next() => answer,
                () = &mut pause => break,
            };
            asked.remove(&peer);
            signed.insert(peer, signatures);
            prove(replica, &signed, &sealer).await?;
        }
        let Some(wanted) = wanted_heights(replica) else {
            asks.clear();
            (asked, signed, waited) = Default::default();
            continue;
        };
        let (first, statuses) = (*wanted.start(), peers.statuses());
        // Until some replica has a proof, the sealers still exchange their signatures.
        let sealed = statuses.iter().map(|(_, it)| it.sealed);
        let is_sealed = sealed.fold(replica.progress.sealed_height(), Height::max).0 >= first;
        if waited.replace(first) != Some(first) || !is_sealed {
            continue;
        }
        if peers.quorum() == 1 {
            prove(replica, &signed, &sealer).await?;
        }
        for (peer, status) in statuses.into_iter().filter(|(peer, _)| asked.insert(*peer)) {
            let newest = replica.store().committed().0.min(status.sealed.0.max(first + PIECE - 1));
            let wanted = wanted.clone();
            asks.push(async move { (peer, collect(replica, peer, &wanted, newest).await) });
        }
    }
}

/// The heights of one round, from the oldest block that has no proof.
fn wanted_heights(replica: &Replica) -> Option<RangeInclusive<u64>> {
    let (first, committed) = (replica.store().first_unsealed().0, replica.store().committed().0);
    (first <= committed).then(|| first..=committed.min(first + ROUND - 1))
}

/// Stores each wanted proof that is complete with these signatures.
async fn prove(
    replica: &Replica,
    signed: &Signatures,
    sealer: &mpsc::Sender<SealerInput>,
) -> Result<(), FatalError> {
    let Some(wanted) = wanted_heights(replica) else { return Ok(()) };
    let signers = signed.values().filter(|it| it.range(wanted.clone()).next().is_some());
    if signers.count() + 1 < replica.peers.quorum() {
        return Ok(());
    }
    let (prover, signed) = (replica.clone(), signed.clone());
    let proofs = replica.workers.run(move || assemble(&prover, wanted, &signed)).await?;
    for proof in proofs {
        // The sealer publishes a block that still waits, and stores its proof then.
        if proof.header.height > replica.progress.sealed_height() {
            let _ = sealer.send(SealerInput::Proof(proof.into())).await;
        } else {
            let sealing = replica.clone();
            replica.workers.run(move || sealing.store().seal(&proof)).await?;
        }
    }
    let syncing = replica.clone();
    Ok(replica.workers.run(move || syncing.store().sync_seals()).await?)
}

/// One peer's signatures on the `wanted` headers, not yet verified. It first searches upwards, in
/// growing steps up to `newest`, for a header that the peer has kept, and then walks down from there.
async fn collect(
    replica: &Replica,
    peer: u16,
    wanted: &RangeInclusive<u64>,
    newest: u64,
) -> BTreeMap<u64, Signature> {
    let (first, mut all) = (*wanted.start(), BTreeMap::new());
    let (mut last, mut signed) = (newest.min(*wanted.end()), None);
    loop {
        let start = first.max(last.saturating_sub(PIECE - 1));
        let Some(signatures) = ask(replica, peer, start..=last, signed).await else { return all };
        if let Some(&Some(lowest)) = signatures.first() {
            let signatures = (start..=last).zip(signatures).filter(|(at, _)| wanted.contains(at));
            all.extend(signatures.filter_map(|(at, it)| Some((at, it?))));
            if start == first {
                return all;
            }
            (last, signed) = (start, Some(lowest));
        } else if signed.is_none() && last < newest {
            last = newest.min(last + (last - first) + 1);
        } else {
            return all;
        }
    }
}

/// Asks `peer` to sign this replica's headers at `heights`. Returns `None` if it does not answer, or
/// those headers cannot be read.
async fn ask(
    replica: &Replica,
    peer: u16,
    heights: RangeInclusive<u64>,
    signed: Option<Signature>,
) -> Option<Vec<Option<Signature>>> {
    let reader = replica.clone();
    let read = move || heights.map(|it| reader.store().header(Height(it)).ok()?.found()).collect();
    let headers: Option<Vec<Header>> = replica.workers.run(read).await;
    let response = replica.peers.request(peer, PeerRequest::SignAncestors(headers?, signed));
    tokio::select! {
        biased;
        Ok(PeerResponse::Signatures(signatures)) = response => Some(signatures),
        () = replica.workers.sleep(TIMERS.transfer_timeout) => None,
    }
}

/// The proofs that the peers' valid signatures and this replica's own make, for those of the `heights`
/// that have none. This blocks.
fn assemble(
    replica: &Replica,
    heights: RangeInclusive<u64>,
    signed: &Signatures,
) -> Result<Vec<SignedHeader>, FatalError> {
    let (store, peers, mut proofs) = (replica.store(), &replica.peers, Vec::new());
    let keys = &replica.ledger.genesis().keys(replica.ledger.id())?.replicas;
    for height in heights {
        let Some(header) = store.header(Height(height))?.found() else { continue };
        if store.finality(header.height)?.found().is_some() {
            continue;
        }
        let valid = signed.iter().filter_map(|(peer, all)| {
            let signature = *all.get(&height)?;
            header
                .verify(keys.get(usize::from(*peer))?, &signature)
                .ok()
                .map(|_| (*peer, signature))
        });
        let mut signatures = BTreeMap::from_iter(valid.take(peers.quorum() - 1));
        signatures.insert(peers.me(), header.sign(&replica.key));
        if signatures.len() == peers.quorum() {
            proofs.push(SignedHeader::new(header, signatures.into_iter().collect()));
        }
    }
    Ok(proofs)
}
