//! What governors read from another ledger, in place of the client's requests. The planners judge it.

use std::convert::Infallible;
use std::sync::Arc;

use tidewater_governance::{
    AppliedSuffix, Coverage, LostHistory, LostHistoryScan, LostLane, RecoveredLane, coverage,
};
use tidewater_host::inbox_archive::{InboxRecord, lane_position};
use tidewater_host::{AccountAddress, Body, Content, Event, LaneExcerpt};
use tidewater_protocol::{
    Checkpoint, ConsistencyProof, Era, Lane, LedgerId, LimitChange, LostTransfer, MemoryTree,
    Sequence, TreeHead,
};

use super::history::{Block, History};
use super::ledger::Ledger;

/// How many of a ledger's oldest blocks are gone, and how many of those have left its inbox archive too.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pruned {
    pub blocks: usize,
    pub archive: usize,
}

/// What the `destination` of a restored ledger's lane shows of its lost history.
pub fn lost_history(destination: &Ledger, lost: LostLane, pruned: Pruned) -> LostHistory {
    let (source, tip) = (lost.lane.source, destination.host().header());
    // An agent stores no block that did nothing.
    let is_stored =
        |it: &&Arc<Block>| !destination.is_database() || !it.events.is_empty() || it.header == *tip;
    let mut scan = LostHistoryScan::new(lost);
    let blocks = destination.history.blocks[pruned.blocks..].iter().filter(is_stored);
    let found = blocks
        .map(|it| lost.lost_among(scan.on_block(&it.header, it.events.to_vec()), &it.deliveries));
    let found = found.collect();
    if let Some((height, end)) = scan.needed_archive(lost.may_have_claims(tip)) {
        let mut records = archive(&destination.history, source);
        records.retain(|it| {
            (pruned.archive as u64 + 1..height.0).contains(&it.signed_header.header.height.0)
        });
        scan.on_archive(&records, coverage(&records, source, lost.loss, end) != Coverage::Gap);
    }
    let relay = destination.host().relay_state();
    scan.finish(found, tip.era, &relay.outcome_log(source, tip), &relay.era_log(source))
}

/// A record of each block that concerns the lane from `source`.
fn archive(history: &History, source: LedgerId) -> Vec<InboxRecord> {
    let mut position = Default::default();
    let record = |block: &Arc<Block>| {
        let before = std::mem::replace(&mut position, lane_position(&block.header, source));
        let excerpt = LaneExcerpt::build(source, &block.events, &block.deliveries);
        (before != position || !excerpt.events.is_empty()).then(|| InboxRecord {
            signed_header: history.sign(&block.header),
            before,
            excerpt,
        })
    };
    history.blocks.iter().filter_map(record).collect()
}

/// The lost payments that these `blocks` credited or held, as their ledger's operators know from their books.
pub fn credited_in(blocks: &[Arc<Block>], lost: LostLane) -> Vec<LostTransfer> {
    let mut credited = Vec::new();
    for block in blocks {
        for (event, delivery) in block.applied(lost.lane.source) {
            let is_kept = |it| {
                event.sequences.contains(&it)
                    && event.failure(it).is_none_or(|it| it.refusal.is_none())
            };
            let kept = delivery.batch.messages.iter().filter(|it| is_kept(it.0));
            credited.extend(kept.filter_map(|(sequence, bytes)| {
                let Body { from, to, content: Content::Transfer { asset, amount, .. }, .. } =
                    Body::parse(bytes)?
                else {
                    return None;
                };
                let (from, to) = (AccountAddress::new(from).ok()?, AccountAddress::new(to).ok()?);
                Some(LostTransfer {
                    era: delivery.certificate.checkpoint.era,
                    sequence,
                    from,
                    to,
                    asset,
                    amount,
                })
            }));
        }
        for event in block.events.iter().filter(|it| it.peer() == Some(lost.lane.source)) {
            if let Event::LimitsChanged { change: LimitChange::ClaimLost(transfers), .. } = event {
                credited.extend_from_slice(transfers);
            }
        }
    }
    let LostLane { loss, .. } = lost;
    credited
        .retain(|it| (loss.backup_era..loss.new_era).contains(&it.era) && it.sequence >= loss.sent);
    credited
}

/// Whether the `source` of `lane` has been brought a refusal of its message `sequence`.
pub fn has_refusal(source: &Ledger, lane: Lane, sequence: Sequence) -> bool {
    let own = source.history.lanes.tree(lane.destination).head_at(sequence.next().0);
    let refuses_it = |bytes| match Body::parse(bytes).map(|it| it.content) {
        Some(Content::Refusal { root, .. }) => own.is_some_and(|it| it.root == root),
        _ => false,
    };
    let mut applied = source.history.blocks.iter().flat_map(|it| it.applied(lane.destination));
    applied.any(|(event, delivery)| {
        delivery
            .batch
            .messages
            .iter()
            .any(|(at, bytes)| event.sequences.contains(&at) && refuses_it(bytes))
    })
}

/// The leaves from `source` that `destination` keeps in its state, since they are not confirmed.
pub fn unconfirmed_suffix(destination: &Ledger, source: LedgerId) -> AppliedSuffix {
    let page = |first| destination.host().relay_state().unconfirmed_leaves(source, first);
    let cursor = Sequence(destination.host().header().cursor(source));
    let Some(first) = page(Sequence(0)) else { return AppliedSuffix::empty(cursor) };
    let (sequences, mut tree) =
        (Sequence(first.before.size())..cursor, MemoryTree::resume(first.before));
    while let Some(run) = page(Sequence(tree.size())).filter(|it| it.before == *tree.frontier()) {
        run.leaves.into_iter().for_each(|leaf| tree.append(leaf));
    }
    AppliedSuffix { sequences, tree }
}

/// The last leaves in the blocks of `destination`, as far back as they came under checkpoints that `source`
/// has lost.
pub fn lost_suffix(destination: &Ledger, source: &Ledger) -> Option<AppliedSuffix> {
    let (id, mut suffix) = (source.id(), None);
    let adopted = destination.host().header().adopted[id.index()];
    for block in &destination.history.blocks {
        for (event, delivery) in block.applied(id) {
            let Checkpoint { era, height, .. } = delivery.certificate.checkpoint;
            let own = source.history.blocks.get(height.0 as usize - 1).map(|it| &it.header);
            let is_kept = own.is_some_and(|it| {
                it.era <= adopted && it.lane_head(destination.id()) == event.head
            });
            suffix = match !is_kept && [era, block.header.adopted[id.index()]] == [adopted; 2] {
                true => AppliedSuffix::extended(suffix, &delivery.batch, event.sequences.end),
                false => None,
            };
        }
    }
    suffix
}

/// A recovered source's lane to `destination`, which had `size` messages when the era began.
pub struct SentLane<'a> {
    pub source: &'a Ledger,
    pub destination: LedgerId,
    pub size: u64,
}

impl SentLane<'_> {
    fn tree(&self) -> &MemoryTree {
        self.source.history.lanes.tree(self.destination)
    }
}

impl RecoveredLane for SentLane<'_> {
    type Error = Infallible;

    async fn head_after(&self, sequence: Sequence) -> Result<Option<TreeHead>, Infallible> {
        Ok(self.tree().head_at(sequence.next().0))
    }

    async fn prefix(&self, end: Sequence) -> Result<(TreeHead, ConsistencyProof), Infallible> {
        let head = self.tree().head_at(end.0).expect("it is within the lane");
        Ok((head, self.consistency(head).await?))
    }

    async fn era_starts(&self) -> Result<Vec<(Era, TreeHead)>, Infallible> {
        Ok(self
            .source
            .host()
            .relay_state()
            .lost_transfers_page(self.destination, u64::MAX)
            .era_starts)
    }

    async fn consistency(&self, from: TreeHead) -> Result<ConsistencyProof, Infallible> {
        Ok(ConsistencyProof::build(self.tree(), from.size, self.size)
            .expect("it is within the lane"))
    }
}
