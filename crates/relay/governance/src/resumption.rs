//! Decides where a lane resumes when its destination adopts a recovery (protocol.md, section 7,
//! "Adoption").

use std::ops::Range;

use tidewater_protocol::{
    BatchWithProof, ConsistencyProof, Era, MemoryTree, Resumption, Sequence, TreeHead,
};

/// The last leaves that a lane's destination has applied.
#[derive(Clone, Debug)]
pub struct AppliedSuffix {
    /// Their numbers.
    pub sequences: Range<Sequence>,
    /// The destination's tree, which holds those leaves.
    pub tree: MemoryTree,
}

impl AppliedSuffix {
    /// The suffix of a destination that holds no leaf before its `cursor`.
    pub fn empty(cursor: Sequence) -> Self {
        Self { sequences: cursor..cursor, tree: MemoryTree::new() }
    }

    /// The `earlier` suffix with the batch's messages before `end`, or those alone if they do not follow it.
    pub fn extended(earlier: Option<Self>, batch: &BatchWithProof, end: Sequence) -> Option<Self> {
        let (messages, first) = (&batch.messages, batch.messages.first());
        let (start, mut tree) = match earlier {
            Some(it) if (first..end).contains(&it.sequences.end) => (it.sequences.start, it.tree),
            _ => (first, MemoryTree::resume(batch.proof.frontier(first.0)?)),
        };
        let added = messages.split_at(end).0.skip_to(Sequence(tree.size()));
        added.leaf_hashes().for_each(|leaf| tree.append(leaf));
        Some(Self { sequences: start..Sequence(tree.size()), tree })
    }

    /// This suffix, or the `other` if that has the same end and reaches further back.
    pub fn or_longer<'a>(&'a self, other: Option<&'a Self>) -> &'a Self {
        let Range { start, end } = self.sequences;
        other.filter(|it| it.sequences.end == end && it.sequences.start < start).unwrap_or(self)
    }
}

/// The verified answers of a recovered source about one lane, as it was when the new era began. Each
/// question of a binary search depends on the last answer, so they cannot be read beforehand.
#[expect(async_fn_in_trait, reason = "no caller is generic over the lane")]
pub trait RecoveredLane {
    /// The failure to get an answer.
    type Error;

    /// The head up to and including message `sequence`, or `None` if that is pruned.
    async fn head_after(&self, sequence: Sequence) -> Result<Option<TreeHead>, Self::Error>;

    /// The head before message `end`, with its consistency proof.
    async fn prefix(&self, end: Sequence) -> Result<(TreeHead, ConsistencyProof), Self::Error>;

    /// The head at the start of each era of the source's present history.
    async fn era_starts(&self) -> Result<Vec<(Era, TreeHead)>, Self::Error>;

    /// The consistency proof of an earlier head. A source keeps those longer than its messages.
    async fn consistency(&self, from: TreeHead) -> Result<ConsistencyProof, Self::Error>;
}

/// Plans the resumption of a lane whose head is `sent`. `eras` lead from the adopted one to the new one.
///
/// The lane resumes where the two trees diverge, as far back as both ledgers hold them, or else at `sent`,
/// and never after a restore that the destination has not adopted. A forgery is never too far back, since
/// neither ledger forgets what the other has not confirmed.
pub async fn plan_resumption<L: RecoveredLane>(
    source: &L,
    sent: TreeHead,
    eras: Range<Era>,
    AppliedSuffix { sequences: held, tree }: &AppliedSuffix,
) -> Result<Resumption, L::Error> {
    // This is a binary search over the trees. A list of forgeries would miss a skipped message,
    // which has no effect but still takes a true message's sequence number.
    let (mut shared, mut first) = (held.start, held.end.min(Sequence(sent.size)));
    let mut has_matched = false;
    while shared < first {
        let probe = Sequence(shared.0.midpoint(first.0));
        let head = source.head_after(probe).await?;
        let have_diverged = head.is_some() && head != tree.head_at(probe.next().0);
        has_matched |= head.is_some() && !have_diverged;
        if have_diverged { first = probe } else { shared = probe.next() }
    }
    // Without a match the trees were not compared before `first`, since one ledger or the other no longer
    // has those messages. A skipped era may have sent others there.
    let mut skipped_start = None;
    if !has_matched && eras.end > eras.start.next() {
        let start = source.era_starts().await?.into_iter().find(|(era, _)| *era > eras.start);
        skipped_start = start.map(|(_, head)| head).filter(|head| head.size < first.0);
    }
    let (from, proof) = match skipped_start {
        Some(start) => (start, source.consistency(start).await?),
        None if first.0 == sent.size => (sent, ConsistencyProof::default()),
        None => source.prefix(first).await?,
    };
    Ok(Resumption::at(from, proof, Sequence(from.size).max(held.start)))
}
