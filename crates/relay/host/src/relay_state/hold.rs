//! A hold: the confirmed messages that a source keeps so that their destination can be restored from
//! its last backup (limits.md, "Backups").
//!
//! The destination chooses where the hold begins, and the source how large it may be. Held messages
//! are not in the backlog, so a hold never stops a sender: above the limit it loses its oldest.
//!
//! The source also keeps its blocks since that backup, within the same limit again. They are the only
//! record of the payments that the destination has sent since, which a restore must debit again.

use std::collections::VecDeque;

use tidewater_protocol::{Height, Sequence, canonical};

/// The limit until the source's governors set one: as much as a full backlog at the default budget.
const DEFAULT_LIMIT: u64 = 8 << 30;
/// The limit is kept to within one of this many chunks.
const CHUNKS: u64 = 64;
/// The most chunks, with the unconfirmed ones. Further messages are added to the last.
const MAX_CHUNKS: usize = 4 * CHUNKS as usize;

/// The hold on one outbound lane.
#[derive(Clone)]
pub(crate) struct Hold {
    /// The first message that the destination has asked for.
    pub from: Option<Sequence>,
    /// The most bytes of confirmed messages that are held.
    pub limit: u64,
    /// The first message that is within the limit.
    pub floor: u64,
    /// The messages from `floor` on: the lane's size at the end of each chunk, and its bytes. They are
    /// counted with or without a hold, so that no series of announcements can reset the count.
    chunks: VecDeque<(u64, u64)>,
    /// The blocks within the limit, oldest first. They too are counted with or without a hold, so a hold
    /// that is ordered after its backup keeps all of them that have not been pruned.
    blocks: VecDeque<BlockChunk>,
}

canonical!(struct Hold { from, limit, floor, chunks, blocks });

/// Consecutive blocks.
#[derive(Clone)]
struct BlockChunk {
    first: Height,
    /// The lane's size after the first of them.
    size: u64,
    bytes: u64,
}

canonical!(struct BlockChunk { first, size, bytes });

impl Default for Hold {
    fn default() -> Self {
        let (chunks, blocks) = Default::default();
        Self { from: None, limit: DEFAULT_LIMIT, floor: 0, chunks, blocks }
    }
}

impl Hold {
    /// The first message that is held, if there is a hold.
    pub fn start(&self) -> Option<u64> {
        self.from.map(|from| from.0.max(self.floor))
    }

    /// The first block that is held, if any is.
    pub fn first_block(&self) -> Option<Height> {
        // The backup has applied `from` messages, so it is newer than any block that had sent fewer.
        let from = self.from?;
        let before_backup = self.blocks.iter().take_while(|it| it.size < from.0).last();
        before_backup.or(self.blocks.front()).map(|it| it.first)
    }

    /// Records the block at `height`, which has about so many `bytes`, and after which the lane has
    /// `size` messages.
    pub fn record_block(&mut self, height: Height, bytes: u64, size: u64) {
        let (is_last, chunk) = (self.blocks.len() >= MAX_CHUNKS, self.limit / CHUNKS);
        match self.blocks.back_mut().filter(|it| is_last || it.bytes < chunk) {
            Some(last) => last.bytes = last.bytes.saturating_add(bytes),
            None => self.blocks.push_back(BlockChunk { first: height, size, bytes }),
        }
        let mut total = self.blocks.iter().fold(0, |sum: u64, it| sum.saturating_add(it.bytes));
        while let Some(oldest) = self.blocks.pop_front_if(|_| total > self.limit) {
            total = total.saturating_sub(oldest.bytes);
        }
    }

    /// Records that new messages of so many `bytes` have brought the lane to `size` messages, of which
    /// `confirmed` are confirmed.
    pub fn update(&mut self, bytes: u64, size: u64, confirmed: u64) {
        if bytes > 0 {
            let (is_last, chunk) = (self.chunks.len() >= MAX_CHUNKS, self.limit / CHUNKS);
            match self.chunks.back_mut().filter(|(_, held)| is_last || *held < chunk) {
                Some(last) => *last = (size, last.1.saturating_add(bytes)),
                None => self.chunks.push_back((size, bytes)),
            }
        }
        let held = self.chunks.iter().take_while(|(end, _)| *end <= confirmed);
        let mut total = held.fold(0, |sum: u64, (_, bytes)| sum.saturating_add(*bytes));
        while let Some((end, bytes)) = self.chunks.pop_front_if(|_| total > self.limit) {
            (self.floor, total) = (end, total.saturating_sub(bytes));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_are_held_from_before_the_backup_and_within_the_limit() {
        let mut hold = Hold { limit: 6400, ..Hold::default() };
        // Each block sends one message.
        let mut first_after = |from: Option<u64>, heights: std::ops::Range<u64>| {
            hold.from = from.map(Sequence);
            heights.for_each(|it| hold.record_block(Height(it), 100, it));
            hold.first_block().map(|it| it.0)
        };
        assert_eq!(first_after(None, 1..10), None);
        assert_eq!(first_after(Some(0), 10..30), Some(1), "a late hold keeps the earlier blocks");
        assert_eq!(first_after(Some(20), 30..40), Some(19));
        assert_eq!(first_after(Some(5), 40..41), Some(4), "so does one that moves back");
        assert_eq!(first_after(Some(20), 41..200), Some(136));
        assert_eq!(first_after(None, 200..201), None);
    }
}
