//! Counts the bytes of the records that the agent has not released, for [`crate::Config::keep_bytes`].

use tidewater_host::Extent;

/// A new extent begins once the last has one part in so many of its log. So a log has a few hundred
/// extents at most, and keeps about that part more than its share.
const PARTS: u64 = 32;
const MIN_EXTENT_BYTES: u64 = 16 << 10;

/// Adds a record of so many `bytes` at `position` to the extents of its `log`, and forgets those that
/// are entirely before `released`.
pub fn count(log: &mut Vec<Extent>, position: u64, bytes: usize, released: u64) {
    log.drain(..log.partition_point(|it| it.first <= released).saturating_sub(1));
    let full = (Extent::total(log) / PARTS).max(MIN_EXTENT_BYTES);
    match log.last_mut().filter(|it| it.bytes < full) {
        Some(last) => last.bytes += bytes as u64,
        None => log.push(Extent { first: position, bytes: bytes as u64 }),
    }
}

#[cfg(test)]
mod tests {
    use tidewater_host::StorageUsage;

    use super::*;

    #[test]
    fn a_few_extents_keep_all_of_the_newest_bytes_and_little_more() {
        let (mut usage, mut released) = (StorageUsage::default(), 0);
        for position in 0..50_000 {
            count(&mut usage.blocks, position, 1000, released);
            released = usage.first_kept_block(10_000_000).max(released);
            let kept = position + 1 - released;
            assert!((10_000.min(position + 1)..10_500).contains(&kept), "{kept} at {position}");
            assert!(usage.blocks.len() < 200);
        }
    }
}
