//! The leaves of an inbound lane that rest on the committee's word alone (protocol.md, section 7,
//! "Confirmation").
//!
//! Any forged messages are among these. They are state, and not history, so an adoption finds them
//! however late it comes, and no block has to be kept for it.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use tidewater_protocol::{
    Digest, Frontier, MAX_REOPENED, ProvenDelivery, Sequence, TreeHead, canonical,
};

/// What a run weighs besides its leaves, in leaves. This bounds the number of runs too.
const RUN_WEIGHT: u64 = 64;

/// Consecutive leaves of a lane.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeafRun {
    /// The tree before them.
    pub before: Frontier,
    /// The leaves' hashes.
    pub leaves: Vec<Digest>,
}

canonical!(struct LeafRun { before, leaves });

impl LeafRun {
    fn end(&self) -> u64 {
        self.before.size() + self.leaves.len() as u64
    }

    /// The tree of the lane's first `size` leaves, if that ends in this run or at its start.
    fn frontier_at(&self, size: u64) -> Option<Frontier> {
        let count = usize::try_from(size.checked_sub(self.before.size())?).ok()?;
        let mut frontier = self.before.clone();
        self.leaves.get(..count)?.iter().for_each(|leaf| frontier.append(*leaf));
        Some(frontier)
    }
}

/// The unconfirmed leaves, up to the cursor: one run for each delivery. Cloning is cheap.
#[derive(Clone, Default)]
pub(super) struct Unconfirmed(Arc<VecDeque<Arc<LeafRun>>>);

canonical!(struct Unconfirmed(_));

impl Unconfirmed {
    /// Adds the `sequences` of a delivery, over which the cursor has just moved.
    pub fn push(&mut self, delivery: &ProvenDelivery, sequences: Range<Sequence>) {
        let run = delivery.frontier_at(sequences.start).zip(delivery.leaves(sequences));
        let (before, leaves) = run.expect("the cursor moved within the delivery");
        Arc::make_mut(&mut self.0).push_back(Arc::new(LeafRun { before, leaves: leaves.into() }));
    }

    /// The memory that this takes, counted in leaves.
    pub fn weight(&self) -> u64 {
        let ends = self.0.front().zip(self.0.back());
        let leaves = ends.map_or(0, |(first, last)| last.end() - first.before.size());
        leaves + RUN_WEIGHT * self.0.len() as u64
    }

    /// The number of the first leaf that is held.
    pub fn start(&self) -> Option<u64> {
        self.0.front().map(|run| run.before.size())
    }

    /// Whether one of the runs begins at `head`.
    pub fn has_run_at(&self, head: &TreeHead) -> bool {
        let run = self.0.get(self.runs_before(head.size));
        run.is_some_and(|run| run.before.head() == *head)
    }

    /// The head that the lane had at `size`, if the leaf with that number is held.
    pub fn head_at(&self, size: u64) -> Option<TreeHead> {
        Some(self.0.get(self.runs_before(size))?.frontier_at(size)?.head())
    }

    /// Drops the runs that lie within the first `count` leaves.
    pub fn confirm(&mut self, count: u64) {
        let confirmed = self.runs_before(count);
        Arc::make_mut(&mut self.0).drain(..confirmed);
    }

    /// The first [`MAX_REOPENED`] leaves that are held from number `first` on, if there are any.
    pub fn page(&self, first: u64) -> Option<LeafRun> {
        let mut runs = self.0.range(self.runs_before(first)..).peekable();
        let start = runs.peek()?.before.size();
        let before = runs.peek()?.frontier_at(first.max(start))?;
        let leaves = runs.flat_map(|run| &run.leaves).skip((before.size() - start) as usize);
        Some(LeafRun { before, leaves: leaves.take(MAX_REOPENED).copied().collect() })
    }

    fn runs_before(&self, count: u64) -> usize {
        self.0.partition_point(|run| run.end() <= count)
    }
}
