//! The receipt of an adoption, which shows from which number on a lane's earlier receipts were replaced.

use tidewater_connector::replicas::{ReplicaError, Route};
use tidewater_ledger_state::{EventSalt, LaneExcerpt, LedgerEvent, Receipt};
use tidewater_protocol::{Era, Height, Lane, MemoryTree, RangeProof, Versioned, leaf_hash};

use crate::blocks::read_block_or_excerpt;
use crate::{Client, Error, FinalBlock};

impl Client {
    /// Returns the verified receipt of the event by which the destination of `lane` adopted `era` of its
    /// source, in its block at `height`.
    pub async fn adoption_receipt(
        &self,
        lane: Lane,
        era: Era,
        height: Height,
    ) -> Result<Receipt, Error> {
        let replicas = self.ledger(lane.destination)?;
        let is_meant = |event: &LedgerEvent| matches!(*event, LedgerEvent::Adopted { source, era: it, .. } if (source, it) == (lane.source, era));
        let read = |stub| async move {
            let (block, excerpt) =
                read_block_or_excerpt(replicas, stub, height, Some(lane.source)).await?;
            let place = block.entries.iter().position(is_meant);
            place.and_then(|it| receipt_at(&block, &excerpt, it)).ok_or(ReplicaError::Pruned)
        };
        Ok(replicas.ask(Route::Bulk, read).await?)
    }
}

/// The receipt of the event at `place` among those that were served, in the whole block or in its `excerpt`.
fn receipt_at(block: &FinalBlock, excerpt: &LaneExcerpt, place: usize) -> Option<Receipt> {
    let signed_header = block.finality.proof().clone();
    let (index, salt, path) = match excerpt.events.get(place) {
        Some(it) => (it.index, EventSalt(it.salt), it.path.clone()),
        None => {
            let (index, leaf) = (place as u64, block.leaves.get(place)?.clone());
            let (salt, _): (_, LedgerEvent) = EventSalt::split(signed_header.rules(), leaf).ok()?;
            let tree = MemoryTree::from_iter(block.leaves.iter().map(|it| leaf_hash(it)));
            (index, salt, RangeProof::build(&tree, index..index + 1, tree.size())?)
        }
    };
    Some(Receipt { signed_header, index, salt, event: block.entries.get(place)?.clone(), path })
}
