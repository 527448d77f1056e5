//! Size-based retention: which of a ledger's blocks and outbound messages are its newest `keep_bytes`
//! (limits.md, "Backups"). It is a local setting of each node, and no part of the ledger's state.
//!
//! The bytes are divided by max-min fairness, first between the blocks and the lanes, and then among
//! the lanes. So nothing is given up while everything fits, and no lane can take another's equal share.

use tidewater_protocol::canonical;

/// Consecutive blocks or messages, which are kept or given up together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Extent {
    /// The height or sequence number of the first.
    pub first: u64,
    /// Their size in storage.
    pub bytes: u64,
}

canonical!(struct Extent { first, bytes });

/// What a node stores. Each list is ordered oldest first.
#[derive(Clone, Debug, Default)]
pub struct StorageUsage {
    /// The blocks, with their events.
    pub blocks: Vec<Extent>,
    /// The outbound messages, by destination.
    pub lanes: Vec<Vec<Extent>>,
}

canonical!(struct StorageUsage { blocks, lanes });

impl StorageUsage {
    /// The first height within the newest `keep_bytes`. `u64::MAX` if none is.
    pub fn first_kept_block(&self, keep_bytes: u64) -> u64 {
        first_within(&self.blocks, self.block_share(keep_bytes))
    }

    /// How many more bytes of blocks would be kept.
    pub fn room_for_blocks(&self, keep_bytes: u64) -> u64 {
        self.block_share(keep_bytes).saturating_sub(Extent::total(&self.blocks))
    }

    /// Each lane's first message within the newest `keep_bytes`. `u64::MAX` if none is.
    pub fn first_kept_messages(&self, keep_bytes: u64) -> Vec<u64> {
        let mut left = keep_bytes - Extent::total(&self.blocks).min(keep_bytes / 2);
        let mut sizes = Vec::from_iter(self.lanes.iter().map(|it| Extent::total(it)).zip(0..));
        sizes.sort_unstable();
        // The smallest lane comes first, and leaves what it does not use to the others.
        let mut firsts = vec![0; sizes.len()];
        for (served, &(bytes, lane)) in sizes.iter().enumerate() {
            let share = left / (sizes.len() - served) as u64;
            firsts[lane] = first_within(&self.lanes[lane], share);
            left -= bytes.min(share);
        }
        firsts
    }

    fn block_share(&self, keep_bytes: u64) -> u64 {
        let lanes: u64 = self.lanes.iter().map(|it| Extent::total(it)).sum();
        keep_bytes - lanes.min(keep_bytes / 2)
    }
}

impl Extent {
    /// The size of all `extents`.
    pub fn total(extents: &[Self]) -> u64 {
        extents.iter().map(|it| it.bytes).sum()
    }
}

/// The start of the shortest suffix that has `bytes`. It is 0 if there is none, which also keeps
/// whatever is older than the first extent.
fn first_within(extents: &[Extent], mut bytes: u64) -> u64 {
    if bytes == 0 {
        return u64::MAX;
    }
    let last_needed = extents.iter().rfind(|it| {
        bytes = bytes.saturating_sub(it.bytes);
        bytes == 0
    });
    last_needed.map_or(0, |it| it.first)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So many blocks and messages, of ten bytes each.
    fn usage(blocks: u64, lanes: &[u64]) -> StorageUsage {
        let log = |count| Vec::from_iter((0..count).map(|first| Extent { first, bytes: 10 }));
        StorageUsage { blocks: log(blocks), lanes: lanes.iter().copied().map(log).collect() }
    }

    #[test]
    fn nothing_is_given_up_while_everything_fits() {
        for usage in [usage(90, &[1, 9]), usage(2, &[1, 97])] {
            assert_eq!(usage.first_kept_block(1000), 0);
            assert_eq!(usage.first_kept_messages(1000), [0, 0]);
        }
        assert_eq!(usage(20, &[1, 9]).room_for_blocks(1000), 700);
    }

    #[test]
    fn a_flood_takes_neither_the_blocks_half_nor_another_lanes_share() {
        let usage = usage(1000, &[1000, 10, 30]);
        assert_eq!((usage.first_kept_block(1000), usage.room_for_blocks(1000)), (950, 0));
        assert_eq!(usage.first_kept_messages(1000), [980, 0, 10]);
    }

    #[test]
    fn an_extent_that_is_partly_within_the_limit_is_kept_and_zero_keeps_none() {
        let usage = usage(10, &[10]);
        assert_eq!((usage.first_kept_block(22), usage.first_kept_messages(22)), (8, vec![8]));
        assert_eq!(usage.first_kept_block(0), u64::MAX);
        assert_eq!(usage.first_kept_messages(0), [u64::MAX]);
    }
}
