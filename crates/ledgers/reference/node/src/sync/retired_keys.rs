//! What replicas do about the signatures of their retired keys (protocol.md, rules 5.10 and 5.11).
//!
//! The certificates that were in flight during a revision are still needed, so retired keys count until
//! the ledger has run for a while. After that a peer's header needs current signatures. Each replica signs
//! any header of its own history on request.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidewater_protocol::{Digest, Header, Height, Signature, SigningKey};
use tidewater_server::rpc::MAX_SIGNED_AGAIN;

use crate::ledger::Ledger;
use crate::oldest_revision::OldestRevision;
use crate::p2p::message::{PeerRequest, PeerResponse};
use crate::p2p::peers::Peers;
use crate::progress::Progress;
use crate::runtime::workers::Workers;
use crate::timing::TIMERS;

/// How much block time after a revision its predecessor's certificates are still taken.
const OVERLAP_MS: u64 = 30_000;
/// How often the peers are asked for signatures. A busy one drops the request.
const ATTEMPTS: usize = 3;

/// Keeps `oldest` at the oldest revision that a quorum, with this replica in it, still needs. It returns
/// once this replica needs none but the current one.
pub async fn run(
    ledger: &Ledger,
    progress: &Progress,
    peers: &Peers,
    workers: &Workers,
    oldest: OldestRevision,
) {
    let current = ledger.revision();
    while ledger.settled_revision.load(Relaxed) < current {
        let then_ms = progress.executed().time_ms.saturating_sub(OVERLAP_MS);
        let own = ledger.with_recent_relay_state(|state| state.own_revision_at(then_ms));
        let mut others = Vec::from_iter(peers.statuses().iter().map(|(_, it)| it.settled_revision));
        others.sort_unstable();
        others.resize(peers.quorum() - 1, current);
        oldest.set(others.into_iter().fold(own, u32::max).min(current));
        ledger.settled_revision.store(own, Relaxed);
        workers.sleep(TIMERS.joining_status_poll).await;
    }
}

/// Signs this replica's durable headers at `heights`. A pruned one may be in its state. This blocks.
pub fn sign_kept(ledger: &Ledger, key: &SigningKey, heights: &[Height]) -> Vec<Option<Signature>> {
    let in_state = |height| {
        ledger.with_recent_relay_state(|state| {
            let handovers = state.epoch_changes().iter().map(|it| &it.header);
            let mut kept = handovers.chain(state.recoveries().iter().map(|it| &it.header));
            kept.find(|it| it.height == height && height <= ledger.store.committed()).cloned()
        })
    };
    let kept = |&height: &Height| -> Option<Header> {
        let stored = ledger.store.header(height).ok()?.found();
        stored.or_else(|| in_state(height))
    };
    heights.iter().take(MAX_SIGNED_AGAIN).map(|it| Some(kept(it)?.sign(key))).collect()
}

/// Asks the peers to sign some headers, given by height and digest, until so many as `needed` have signed
/// each. Returns the valid signatures of each header, by peer.
pub async fn collect_signatures(
    (ledger, peers, workers): (&Ledger, &Peers, &Workers),
    headers: &[(Height, Digest)],
    needed: usize,
) -> Vec<BTreeMap<u16, Signature>> {
    let (mut signed, mut silent) =
        (vec![BTreeMap::new(); headers.len()], Vec::from_iter(peers.others()));
    let Ok(keys) = ledger.genesis().keys(ledger.id()) else { return signed };
    let heights = Vec::from_iter(headers.iter().map(|(height, _)| *height));
    let mut replies = FuturesUnordered::new();
    for _ in 0..ATTEMPTS {
        for &peer in &silent {
            let reply = peers.request(peer, PeerRequest::Signatures(heights.clone()));
            replies.push(reply.map(move |reply| (peer, reply)));
        }
        let mut timeout =
            std::pin::pin!(workers.sleep(TIMERS.signature_retry + 2 * peers.round_trip()));
        loop {
            if silent.is_empty() || signed.iter().all(|it| it.len() >= needed) {
                return signed;
            }
            let (peer, reply) = tokio::select! {
                biased;
                Some(reply) = replies.next() => reply,
                () = &mut timeout => break,
            };
            silent.retain(|other| *other != peer);
            let Ok(PeerResponse::Signatures(signatures)) = reply else { continue };
            for (((_, digest), signature), signed) in
                headers.iter().zip(signatures).zip(&mut signed)
            {
                let is_valid =
                    |it: &_| keys.replicas[usize::from(peer)].verify_raw(&digest.0, it).is_ok();
                signed.extend(signature.filter(is_valid).map(|it| (peer, it)));
            }
        }
    }
    signed
}
