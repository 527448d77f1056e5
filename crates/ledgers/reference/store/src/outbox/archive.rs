//! The archive: the Merkle nodes that a lane keeps of its pruned messages, for consistency proofs.
//!
//! A validator signs only with a proof from the last checkpoint that it signed, however old that
//! is. Such a proof starts and ends at block boundaries, so it never looks inside the largest
//! perfect subtrees between two of them. The archive keeps the roots of those subtrees, at 33 bytes
//! each, and recomputes the nodes above them on demand. No subtree spans more than a page, except in a
//! *bridge*: a chunk from whose inside no proof will start, and which keeps only the few subtrees by
//! which older proofs cross it.

use std::ops::Range;

use tidewater_protocol::{Digest, Frontier, Nodes, canonical, node_hash};

use super::page::{self, LEVEL, MESSAGES};

/// The most pages in one chunk. This bounds the hashing for one node of a proof.
pub const CHUNK_PAGES: u64 = 1024;
/// No lane has a higher subtree.
const MAX_LEVEL: u8 = 61;

/// Consecutive full pages of a lane, reduced to subtree roots. Each chunk is stored as one file.
#[derive(Clone, Debug)]
pub struct ArchiveChunk {
    /// The frontier of the tree before the first page.
    pub(crate) before: Frontier,
    /// Each subtree's level and root, from left to right.
    pub(crate) subtrees: Vec<(u8, Digest)>,
    /// The pruning horizon at which the messages were removed.
    pub(crate) pruned_ms: u64,
}

canonical!(struct ArchiveChunk { before, subtrees, pruned_ms });

/// The metadata of a chunk, which is encoded in its file name.
#[derive(Clone, Debug)]
pub struct ChunkFile {
    pub pages: Range<u64>,
    pub pruned_ms: u64,
}

/// All Merkle nodes that can be computed from a chunk.
pub struct ChunkNodes {
    before: Frontier,
    /// The nodes, sorted by last leaf and level, which is the order in which they were completed.
    nodes: Vec<((u64, u8), Digest)>,
    /// The frontier of the tree after the last page.
    pub after: Frontier,
}

impl ArchiveChunk {
    /// The page numbers that the chunk covers.
    pub(crate) fn pages(&self) -> Range<u64> {
        let widths = self.subtrees.iter().map(|(level, _)| 1 << level.min(&MAX_LEVEL));
        let leaves = widths.fold(0, u64::saturating_add);
        let first = self.before.size() / MESSAGES;
        first..first + leaves / MESSAGES
    }

    /// Computes the nodes above the subtrees. Returns `None` unless those are aligned and form full
    /// pages.
    pub(crate) fn expand(&self) -> Option<ChunkNodes> {
        let (mut after, mut nodes) = (self.before.clone(), Vec::new());
        let is_at_a_page = |tree: &Frontier| tree.size().is_multiple_of(MESSAGES);
        if !is_at_a_page(&after) || after.size() > u64::MAX / 4 {
            return None;
        }
        for &(level, root) in &self.subtrees {
            let is_aligned = after.size().trailing_zeros() >= level.into();
            if level > MAX_LEVEL || !is_aligned || after.size() > u64::MAX / 4 {
                return None;
            }
            after.append_subtree(level, root, |level, index, node| {
                nodes.push(((page::last_leaf(level, index), level), node));
            });
        }
        is_at_a_page(&after).then(|| ChunkNodes { before: self.before.clone(), nodes, after })
    }

    /// Whether a subtree spans several pages, so that the chunk cannot be cut between them.
    pub(crate) fn is_bridge(&self) -> bool {
        self.subtrees.iter().any(|(level, _)| *level > LEVEL)
    }

    /// The bridge over this well-formed chunk and the `next`.
    pub(crate) fn bridged_with(self, next: Self) -> Self {
        let (mut end, mut subtrees) = (self.before.size(), Vec::<(u8, Digest)>::new());
        for (mut level, mut root) in self.subtrees.into_iter().chain(next.subtrees) {
            end += 1 << level;
            while let Some((_, left)) =
                subtrees.pop_if(|(of, _)| *of == level && end.trailing_zeros() > level.into())
            {
                (level, root) = (level + 1, node_hash(&left, &root));
            }
            subtrees.push((level, root));
        }
        Self { before: self.before, subtrees, pruned_ms: self.pruned_ms.max(next.pruned_ms) }
    }

    /// The part of a well-formed chunk, which is no bridge, that lies in `pages`.
    pub(crate) fn slice(self, pages: Range<u64>) -> Self {
        let (mut before, mut subtrees) = (self.before, Vec::new());
        let mut start = before.size();
        for (level, root) in self.subtrees {
            if start / MESSAGES < pages.start {
                before.append_subtree(level, root, |_, _, _| {});
            } else if start / MESSAGES < pages.end {
                subtrees.push((level, root));
            }
            start += 1 << level;
        }
        Self { before, subtrees, ..self }
    }
}

impl Nodes for ChunkNodes {
    fn node(&self, level: u8, index: u64) -> Option<Digest> {
        let place = (page::last_leaf(level, index), level);
        let found = self.nodes.binary_search_by_key(&place, |(place, _)| *place);
        found.ok().map(|at| self.nodes[at].1).or_else(|| self.before.node(level, index))
    }
}

/// The levels and indices of the largest perfect subtrees of a page that cross none of its
/// boundaries. Bit `i` of `boundaries` is set if there is one after the page's message `i`.
pub fn subtrees_of(page: u64, boundaries: u64) -> impl Iterator<Item = (u8, u64)> {
    let mut offset = 0;
    std::iter::from_fn(move || {
        let ahead = boundaries.checked_shr(offset)?;
        let room = (ahead.trailing_zeros() + 1).min(MESSAGES as u32 - offset);
        let level = room.ilog2().min(offset.trailing_zeros());
        let index = (page * MESSAGES + u64::from(offset)) >> level;
        offset += 1 << level;
        Some((level as u8, index))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_is_cut_into_the_fewest_subtrees_that_respect_its_boundaries() {
        assert!(subtrees_of(3, 0).eq([(6, 3)]));
        assert!(subtrees_of(0, 1 << 63).eq([(6, 0)]));
        assert!(subtrees_of(0, 1 << 47).eq([(5, 0), (4, 2), (4, 3)]));
        assert_eq!(subtrees_of(0, u64::MAX).count(), 64);
    }

    /// Reproduces the measurements in journal/decisions/consistency-archive.md.
    #[test]
    fn the_archive_takes_a_few_bytes_for_each_message_of_a_busy_lane() {
        let bytes_per_message = |per_block: u64| {
            let is_boundary = |leaf: u64| (leaf + 1).is_multiple_of(per_block);
            let boundaries = |page: u64| {
                (0..MESSAGES).filter(|i| is_boundary(page * MESSAGES + i)).map(|i| 1 << i).sum()
            };
            let count = |page| subtrees_of(page, boundaries(page)).count();
            let subtrees: usize = (0..per_block).map(count).sum();
            format!("{:.1}", (33 * subtrees) as f64 / (per_block * MESSAGES) as f64)
        };
        assert_eq!([1, 51, 501].map(bytes_per_message), ["33.0", "3.6", "0.8"]);
    }
}
