//! The inbox archive: what a node keeps of each inbound lane when it prunes its blocks, for the day on
//! which that lane's source is restored (limits.md, "Backups").
//!
//! The blocks hold all lanes together, so one peer's flood shortens the history of all. The archive
//! divides its bytes by max-min fairness. It is local to each node, and no part of the ledger's state.

use tidewater_protocol::{
    Era, Genesis, Header, LedgerId, Sequence, SignedHeader, VerifyError, canonical,
};

use crate::{Event, Extent, LaneExcerpt, StorageUsage};

/// The archive has one part in so many of `keep_bytes`, in addition to that.
const PARTS_OF_KEEP_BYTES: u64 = 4;
/// What each message in the kept blocks counts for, towards its lane's share.
const MESSAGE_BYTES: u64 = 512;

/// The adopted era of an inbound lane's source, and that lane's cursor. It never falls.
pub type LanePosition = (Era, Sequence);

/// The position of the lane from `source` after the block with this `header`.
pub fn lane_position(header: &Header, source: LedgerId) -> LanePosition {
    header.row(source).map(|row| (row.adopted, Sequence(row.applied.size))).unwrap_or_default()
}

/// One block's part of one inbound lane, with its proofs. It is unverified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InboxRecord {
    /// The block's header. Under rules 2 it has only the source's row.
    pub signed_header: SignedHeader,
    /// The lane's position before the block. Nothing proves it.
    pub before: LanePosition,
    /// The block's events and deliveries from the source.
    pub excerpt: LaneExcerpt,
}

canonical!(struct InboxRecord { signed_header, before, excerpt });

impl InboxRecord {
    /// The position of the lane from `source` after the block.
    pub fn after(&self, source: LedgerId) -> LanePosition {
        lane_position(&self.signed_header.header, source)
    }

    /// Verifies that the header is final and has the row of `source`, and that the excerpt is of its block.
    pub fn verify(&self, source: LedgerId, genesis: &Genesis) -> Result<(), VerifyError> {
        self.signed_header.verify_narrowed(genesis)?;
        self.check_excerpt(source)
    }

    /// Like [`verify`](Self::verify), under the keys of [any revision](SignedHeader::verify_since). Returns
    /// the record with that revision's number in place of the one that its sender claimed.
    pub fn verify_under_any_keys(
        self,
        source: LedgerId,
        genesis: &Genesis,
    ) -> Result<Self, VerifyError> {
        let signed_header = self.signed_header.verify_since(genesis, 0)?.proof().clone();
        self.check_excerpt(source).map(|()| Self { signed_header, ..self })
    }

    fn check_excerpt(&self, source: LedgerId) -> Result<(), VerifyError> {
        self.signed_header.header.row(source)?;
        self.excerpt.verify(source, &self.signed_header.header)
    }

    /// Whether two replicas show the same. Each may hold other signatures of the header.
    pub fn is_same_as(&self, other: &Self) -> bool {
        let [a, b] = [self, other].map(|it| (&it.signed_header.header, it.before, &it.excerpt));
        a == b
    }

    /// Whether the events lead from the lane's position before the block to that after it.
    pub fn is_contiguous(&self, source: LedgerId) -> bool {
        let reached = self.excerpt.events().try_fold(self.before.1, |cursor, event| match event {
            Event::Applied(it) => (it.sequences.start == cursor).then_some(it.sequences.end),
            _ => Some(cursor),
        });
        reached.map(|cursor| (self.before.0, cursor)) == Some(self.after(source))
    }

    /// Whether the record is contiguous, moves the cursor, and has the messages of all its events.
    pub fn is_whole(&self, source: LedgerId) -> bool {
        let (ledger, deliveries) = (self.signed_header.header.ledger, &self.excerpt.deliveries);
        let is_carried = |event: &Event<u8>| match event {
            Event::Applied(applied) => {
                deliveries.iter().any(|it| applied.is_carried_by(it, ledger))
            }
            _ => true,
        };
        self.before < self.after(source)
            && self.is_contiguous(source)
            && self.excerpt.events().all(is_carried)
    }
}

/// The size of the archive of a node with these `keep_bytes`.
pub fn archive_bytes(keep_bytes: u64) -> u64 {
    keep_bytes / PARTS_OF_KEEP_BYTES
}

/// The sources whose lanes are to be archived from the blocks before `first_kept`. The others have
/// their equal share in the blocks from there to the `tip`, so even traffic is never copied.
pub fn lanes_to_archive(first_kept: &Header, tip: &Header, keep_bytes: u64) -> Vec<LedgerId> {
    let sources = Vec::from_iter(tip.lanes().map(|(source, _)| source));
    let share = archive_bytes(keep_bytes) / sources.len().max(1) as u64;
    let kept = |source| tip.cursor(source).saturating_sub(first_kept.cursor(source));
    sources.into_iter().filter(|it| kept(*it).saturating_mul(MESSAGE_BYTES) < share).collect()
}

/// Each lane's first height that the archive keeps, given the extents of all. `u64::MAX` if it keeps none.
pub fn first_archived_heights(lanes: Vec<Vec<Extent>>, keep_bytes: u64) -> Vec<u64> {
    StorageUsage { blocks: Vec::new(), lanes }.first_kept_messages(archive_bytes(keep_bytes))
}
