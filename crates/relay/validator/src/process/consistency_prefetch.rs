//! Prefetches consistency proofs for checkpoints that a replica streams without them.
//!
//! The proofs for many checkpoints are fetched concurrently, so a replica that withholds them costs
//! a distant validator one round trip, and not one for each checkpoint. A proof that cannot be
//! fetched stays missing.

use futures::{Stream, StreamExt, future::try_join_all};
use tidewater_connector::{CheckpointUpdate, Source};
use tidewater_protocol::{ConsistencyProof, LedgerId, VerifiedHeader};

const AT_ONCE: usize = 32;

/// The source's checkpoints, each with the consistency proofs from the one before, where available.
pub(super) fn checkpoints(source: &dyn Source) -> impl Stream<Item = CheckpointUpdate> + Unpin {
    let mut last = None;
    let complete = move |mut item: CheckpointUpdate| {
        let previous = last.replace(item.finality.clone());
        async move {
            if let (None, Some(previous)) = (&item.consistency_proofs, previous) {
                item.consistency_proofs = fetch(source, &previous, &item.finality).await;
            }
            item
        }
    };
    source.compact_checkpoints().map(complete).buffered(AT_ONCE)
}

async fn fetch(
    source: &dyn Source,
    old: &VerifiedHeader,
    new: &VerifiedHeader,
) -> Option<Vec<ConsistencyProof>> {
    let lanes = (0..=u16::MAX).zip(old.header().outbound.iter().zip(&new.header().outbound));
    let proofs = lanes.map(|(to, (old, new))| source.consistency(LedgerId(to), *old, *new));
    try_join_all(proofs).await.ok()
}
