//! The rule that decides at which heights every replica takes a snapshot.

use tidewater_protocol::{Header, canonical};

use crate::{Block, Item, SnapshotInterval};

/// The time, work and blocks since the last snapshot.
#[derive(Clone, Copy, Default)]
pub(crate) struct SinceSnapshot {
    ms: u64,
    work: u64,
    blocks: u64,
}

canonical!(struct SinceSnapshot { ms, work, blocks });

/// Nothing after the newest snapshot can be pruned, so the size of messages counts as work too.
const BYTES_PER_WORK: u64 = 512;

impl SinceSnapshot {
    /// Counts the block between two headers. Returns whether a snapshot is due.
    pub fn count(
        &mut self,
        before: &Header,
        after: &Header,
        block: &Block,
        interval: SnapshotInterval,
    ) -> bool {
        let messages = |header: &Header| -> u64 {
            header.lanes().map(|(_, head)| head.size).chain(header.cursors()).sum()
        };
        // The genesis header has no time, so the first block counts for none.
        self.ms += if before.time_ms == 0 { 0 } else { after.time_ms - before.time_ms };
        self.work += block.items.len() as u64 + messages(after).saturating_sub(messages(before));
        let size = |item: &Item| match item {
            Item::Transaction(transaction) => transaction.bytes().len(),
            Item::Submission(_) => item.delivery().map_or(0, |it| it.batch.messages.packed().len()),
        };
        self.work += block.items.iter().map(size).sum::<usize>() as u64 / BYTES_PER_WORK;
        self.blocks += 1;
        let due = (self.ms >= interval.ms && self.work >= interval.work)
            || self.blocks >= interval.blocks;
        if due {
            *self = Self::default();
        }
        due
    }
}
