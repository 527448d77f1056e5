//! Which pages of a lane's leaves the consistency proofs from some old sizes read.
//!
//! A proof from size `old` has the peaks at `old`, then subtrees of rising size, then the last peaks of the
//! new tree. The first are in the page of leaf `old - 1`. Each rising subtree ends where `old` is rounded
//! up to a multiple of a power of two, and is in the page of its last leaf. The others are peaks before
//! every later page. So a range of old sizes needs its own pages, and at most 64 more however long the
//! lane grows.

use std::ops::{Range, RangeInclusive};

use crate::outbox::PAGE_MESSAGES;

/// The parts of `positions` in which no proof from one of `sizes` reads a page. They ascend.
pub fn unneeded(
    positions: Range<u64>,
    sizes: impl Iterator<Item = RangeInclusive<u64>>,
) -> Vec<Range<u64>> {
    let mut needed = Vec::from_iter(sizes.flat_map(needed_positions));
    needed.sort_unstable_by_key(|it| it.start);
    let (mut gaps, mut start) = (Vec::new(), positions.start);
    for kept in needed {
        gaps.push(start..kept.start.min(positions.end));
        start = start.max(kept.end);
    }
    gaps.push(start..positions.end);
    gaps.retain(|it| !it.is_empty());
    gaps
}

fn needed_positions(sizes: RangeInclusive<u64>) -> impl Iterator<Item = Range<u64>> {
    // A page is stored at the position of its last leaf.
    let pages = |first_size: u64, last_size: u64| {
        first_size.saturating_sub(1)..last_size.saturating_add(PAGE_MESSAGES - 1)
    };
    let (first, last) = sizes.into_inner();
    let ends = (0..u64::BITS).filter_map(move |level| last.checked_next_multiple_of(1 << level));
    ends.map(move |end| pages(end, end)).chain([pages(first, last)])
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewater_connector::LedgerError;
    use tidewater_connector::api::{CommitRequest, Connector, LoadRequest};
    use tidewater_protocol::testing::{Testnet, replica_key};
    use tidewater_protocol::{Decode, Digest, Encode, Growth, LedgerId, MemoryTree, MessageId};

    use crate::Config;
    use crate::effects::{self, NoEvent};
    use crate::outbox::Outbox;
    use crate::outcomes::Outcomes;
    use crate::records::{Log, Records};
    use crate::sealer::store::Store;
    use crate::stored_history::{Parts, StoredHistory};

    const OWN: LedgerId = LedgerId(0);

    /// The lane is the ledger's trail, which has a message for each checkpoint. A sealer's store deletes
    /// whatever is released.
    #[tokio::test]
    async fn absent_validators_hold_few_pages_and_can_return_at_any_time() {
        let folder = tempfile::tempdir().unwrap();
        let store = Arc::new(Store::create(&folder.path().join("store")).unwrap());
        let records = Records::new(store.clone(), &replica_key(OWN, 0), Digest::default());
        let config = Config::new("".into(), OWN, "".into(), ([127, 0, 0, 1], 0).into());
        let config = Config { retention_s: Some(0), proof_retention_s: Some(0), ..config };
        let mut host = effects::tests::host(&Testnet::new(4, 2), OWN);
        let mut history = StoredHistory::new(&host, Parts::default());
        let (absences, mut tree) = ([0..=0, 500..=1100, 2817..=2817], MemoryTree::default());
        let needed = [Vec::from(absences.clone())];

        for _ in 0..12 {
            let mut request = CommitRequest::default();
            for _ in 0..3001 {
                let mut block = host.begin_block::<NoEvent>(1000, Some(Digest::default()));
                block.mark_dirty();
                let output = block.finish(Digest::default(), true);
                for batch in &output.sent {
                    for (sequence, body) in batch.iter() {
                        tree.append(MessageId { lane: batch.lane(), sequence }.leaf_hash(body));
                    }
                }
                request.records.extend(history.add(&host, &output, 0, &records));
            }
            // The second call releases all that the first has marked.
            for _ in 0..2 {
                (request.releases, request.released_ranges) =
                    history.release(&host, &Outcomes::default(), &config, (0, &needed[..]));
                store.commit(std::mem::take(&mut request)).await.unwrap();
            }

            // After a restart only the open page is in memory.
            let mut outbox = Outbox::from_bytes(history.outboxes[0].to_bytes()).unwrap();
            outbox.set_released(|log| history.retention.first_kept(log));
            let (olds, records, tree) = (absences.clone(), records.clone(), tree.clone());
            let prove = move || {
                let new = tree.size();
                for old in olds.into_iter().flatten() {
                    let proof = outbox.growth(old, new, &records).ok();
                    assert!(proof == Growth::build(&tree, old, new), "from {old} to {new}");
                }
                outbox.growth(2400, new, &records)
            };
            let unneeded = tokio::task::spawn_blocking(prove).await.unwrap();
            assert!(matches!(unneeded, Err(LedgerError::Pruned)));
        }
        let log = Log::Leaves(OWN).number();
        let all = LoadRequest { log, start: 0, max_records: u32::MAX, max_bytes: u32::MAX };
        let pages = store.load(all).await.unwrap().records.len();
        assert!(tree.size() > 36_000 && pages <= 20, "{pages} pages of {} leaves", tree.size());
    }
}
