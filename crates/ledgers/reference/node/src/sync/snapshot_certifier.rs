//! The task that collects f + 1 replicas' signatures on the manifest of each snapshot, and stores them
//! beside it. One replica can then restore all the others.
//!
//! No header commits to a snapshot, because encoding one takes seconds. The signatures travel in the
//! statuses instead. Every quorum has f + 1 honest replicas, which take the same snapshots.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_protocol::{Height, Signature, SigningKey};

use crate::error::FatalError;
use crate::replica::Replica;
use crate::runtime::Runtime;

/// This replica's signature on the manifest of each of its snapshots, by height.
pub type SignedSnapshots = Arc<Mutex<Vec<(Height, Signature)>>>;

/// Runs until the store fails.
pub async fn run(
    context: impl Runtime,
    replica: Replica,
    key: SigningKey,
    signed: SignedSnapshots,
) -> Result<(), FatalError> {
    let Replica { ledger, peers, workers, .. } = &replica;
    let replicas = &ledger.genesis().keys(ledger.id())?.replicas;
    // A certificate from before this start may be of retired keys.
    let mut stale = Vec::from_iter(ledger.store.manifests().iter().map(|(it, _)| it.height));
    stale.retain(|_| ledger.revision() > 0);
    loop {
        let (manifests, earlier) = (ledger.store.manifests(), signed.lock().clone());
        let own = Vec::from_iter(manifests.iter().map(|(it, _)| {
            (it.height, signature_at(&earlier, it.height).unwrap_or_else(|| it.sign(&key)))
        }));
        signed.lock().clone_from(&own);
        for (manifest, is_certified) in manifests {
            if is_certified && !stale.contains(&manifest.height) {
                continue;
            }
            let theirs = peers.statuses().into_iter().map(|(peer, it)| (peer, it.signed_snapshots));
            let signatures = theirs
                .chain([(peers.me(), own.clone())])
                .filter_map(|(by, all)| Some((by, signature_at(&all, manifest.height)?)));
            if let Some(certificate) = manifest.certificate(replicas, &Vec::from_iter(signatures)) {
                let (ledger, height) = (ledger.clone(), manifest.height);
                workers.run(move || ledger.store.certify_snapshot(height, certificate)).await?;
                stale.retain(|it| *it != height);
            }
        }
        context.sleep(peers.review_interval()).await;
    }
}

fn signature_at(signed: &[(Height, Signature)], height: Height) -> Option<Signature> {
    signed.iter().find(|(at, _)| *at == height).map(|(_, signature)| *signature)
}
