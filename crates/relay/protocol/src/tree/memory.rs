//! An in-memory Merkle tree that can be pruned, and still proves everything about the remaining
//! leaves.

use alloc::collections::VecDeque;
use alloc::vec::Vec;
use core::iter::successors;

use super::{Frontier, Nodes, TreeHead, parents};
use crate::Digest;

/// Every node of a tree from some leaf on.
#[derive(Clone, Debug, Default)]
pub struct MemoryTree {
    frontier: Frontier,
    levels: Vec<Level>,
}

#[derive(Clone, Debug, Default)]
struct Level {
    first: u64,
    nodes: VecDeque<Digest>,
}

impl MemoryTree {
    /// An empty tree.
    pub fn new() -> Self {
        Self::default()
    }

    /// A tree that goes on from `frontier`, as if all before it had been pruned.
    pub fn resume(frontier: Frontier) -> Self {
        let mut levels = Vec::new();
        frontier.nodes().for_each(|(level, index, node)| keep(&mut levels, level, index, node));
        Self { frontier, levels }
    }

    /// Appends a leaf's hash.
    pub fn append(&mut self, leaf: Digest) {
        let levels = &mut self.levels;
        self.frontier.append_with(leaf, |level, index, node| keep(levels, level, index, node));
    }

    /// How many leaves were ever appended.
    pub fn size(&self) -> u64 {
        self.frontier.size()
    }

    /// The tree's size and root.
    pub fn head(&self) -> TreeHead {
        self.frontier.head()
    }

    /// The head that the tree had at `size`, unless that is pruned or still to come.
    pub fn head_at(&self, size: u64) -> Option<TreeHead> {
        Frontier::build(self, size).map(|frontier| frontier.head())
    }

    /// The tree's frontier.
    pub fn frontier(&self) -> &Frontier {
        &self.frontier
    }

    /// Drops the nodes that only proofs about leaves before `first` need.
    pub fn prune(&mut self, first: u64) {
        let first = first.min(self.size());
        for (height, level) in self.levels.iter_mut().enumerate() {
            // The left sibling of the first leaf's ancestor stays.
            let forgotten = ((first >> height) & !1).saturating_sub(level.first);
            level.nodes.drain(..level.nodes.len().min(forgotten as usize));
            level.first += forgotten;
        }
    }
}

fn keep(levels: &mut Vec<Level>, level: u8, index: u64, node: Digest) {
    let level = usize::from(level);
    if levels.len() <= level {
        levels.resize_with(level + 1, Level::default);
    }
    if levels[level].nodes.is_empty() {
        levels[level].first = index;
    }
    levels[level].nodes.push_back(node);
}

impl Nodes for MemoryTree {
    fn node(&self, level: u8, index: u64) -> Option<Digest> {
        let level = self.levels.get(usize::from(level))?;
        level.nodes.get(usize::try_from(index.checked_sub(level.first)?).ok()?).copied()
    }
}

impl FromIterator<Digest> for MemoryTree {
    fn from_iter<I: IntoIterator<Item = Digest>>(leaves: I) -> Self {
        // Each level is hashed in one go, which the processor may do side by side.
        let higher = |nodes: &Vec<Digest>| (nodes.len() > 1).then(|| parents(nodes));
        let levels = Vec::from_iter(successors(Some(Vec::from_iter(leaves)), higher));
        let peaks = levels.iter().rev().filter_map(|nodes| nodes.as_chunks::<2>().1.first());
        let frontier = Frontier::from_peaks(levels[0].len() as u64, peaks.copied().collect());
        Self {
            frontier: frontier.expect("each level of odd length ends with a peak"),
            levels: levels.into_iter().map(|it| Level { first: 0, nodes: it.into() }).collect(),
        }
    }
}
