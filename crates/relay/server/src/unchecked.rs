//! The checkpoints that a ledger has accepted, and that this node has yet to compare with their
//! sources' own headers (protocol.md, rules 2.6 and 2.9).

use std::collections::{BTreeMap, HashSet};

use parking_lot::Mutex;
use tidewater_protocol::{Checkpoint, Digest, Era, Height, LedgerId, VerifyError};

/// With so many unchecked checkpoints of one source, the node admits no other.
pub const ROOM: usize = 4096;
/// The most that are kept of one source. The rest is for those that were admitted earlier, or that
/// other replicas have proposed.
const CAPACITY: usize = 2 * ROOM;

/// Where on disk an unchecked checkpoint's certificate is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Location {
    /// The block at this height has accepted it.
    Block(Height),
    /// It is in one scan of the blocks from this height on. Nothing is known of its signatures, so it
    /// takes no room: a Byzantine leader could otherwise stop its lane.
    Scanned(Height),
    /// It has been copied to its source's file.
    File,
}

impl Location {
    /// The height from which a scan of the blocks finds the certificate.
    pub fn block(self) -> Option<Height> {
        match self {
            Self::Block(height) | Self::Scanned(height) => Some(height),
            Self::File => None,
        }
    }
}

/// One unchecked checkpoint. Certificates are too large to hold minutes of them in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub digest: Digest,
    pub era: Era,
    pub height: Height,
    pub location: Location,
}

#[derive(Default)]
struct Queue {
    entries: BTreeMap<Digest, Entry>,
    /// How many of them take room.
    accepted: usize,
    /// When the first was added, or the source was last asked.
    since_ms: u64,
}

/// The unchecked checkpoints, by source. A source that has none has no entry.
#[derive(Default)]
pub struct Unchecked(Mutex<BTreeMap<LedgerId, Queue>>);

impl Unchecked {
    /// Adds a checkpoint, unless it is there. Returns false if there is no room.
    pub fn insert(&self, checkpoint: &Checkpoint, location: Location, now_ms: u64) -> bool {
        let entry = Entry {
            digest: checkpoint.digest(),
            era: checkpoint.era,
            height: checkpoint.height,
            location,
        };
        let mut queues = self.0.lock();
        let queue = queues
            .entry(checkpoint.source)
            .or_insert_with(|| Queue { since_ms: now_ms, ..Queue::default() });
        if queue.entries.contains_key(&entry.digest) {
            return true;
        } else if queue.entries.len() >= CAPACITY {
            return false;
        }
        queue.accepted += usize::from(takes_room(&entry));
        queue.entries.insert(entry.digest, entry);
        true
    }

    /// Rule 2.9: fails if a certificate of `checkpoint` must wait for room.
    pub fn check_room(&self, checkpoint: &Checkpoint) -> Result<(), VerifyError> {
        let is_full =
            |it: &Queue| it.accepted >= ROOM && !it.entries.contains_key(&checkpoint.digest());
        match self.0.lock().get(&checkpoint.source).is_some_and(is_full) {
            true => Err(VerifyError::Unchecked { ledger: checkpoint.source }),
            false => Ok(()),
        }
    }

    /// Returns the source that has waited longest among those that `are_free` and due, with its entries.
    /// A source is due `period_ms` after it was last asked, or `busy_ms` if it uses a quarter of its room.
    pub fn next_due(
        &self,
        now_ms: u64,
        [period_ms, busy_ms]: [u64; 2],
        are_free: impl Fn(LedgerId) -> bool,
    ) -> Option<(LedgerId, Vec<Entry>)> {
        let mut queues = self.0.lock();
        let due = queues.iter_mut().filter(|(source, queue)| {
            let wait_ms = if queue.entries.len() >= ROOM / 4 { busy_ms } else { period_ms };
            now_ms.abs_diff(queue.since_ms) >= wait_ms && are_free(**source)
        });
        let (source, queue) = due.min_by_key(|(_, it)| it.since_ms)?;
        queue.since_ms = now_ms;
        Some((*source, queue.entries.values().copied().collect()))
    }

    /// Removes the `settled` checkpoints of `source`, and notes that the `saved` ones are in its file.
    pub fn update(&self, source: LedgerId, settled: &HashSet<Digest>, saved: &HashSet<Digest>) {
        let mut queues = self.0.lock();
        let Some(queue) = queues.get_mut(&source) else { return };
        queue.entries.retain(|digest, entry| {
            if saved.contains(digest) {
                entry.location = Location::File;
            }
            !settled.contains(digest)
        });
        queue.accepted = queue.entries.values().filter(|it| takes_room(it)).count();
        if queue.entries.is_empty() {
            queues.remove(&source);
        }
    }

    /// The lowest block that has the only copy of an unchecked certificate.
    pub fn first_needed_block(&self) -> Option<Height> {
        let queues = self.0.lock();
        queues
            .values()
            .flat_map(|it| it.entries.values())
            .filter_map(|it| it.location.block())
            .min()
    }
}

fn takes_room(entry: &Entry) -> bool {
    !matches!(entry.location, Location::Scanned(_))
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::testing::Testnet;

    use super::*;

    fn checkpoints(source: u16, count: usize) -> Vec<Checkpoint> {
        let first = Testnet::new(4, 3).source(LedgerId(source)).cut().checkpoint();
        (0..count as u64).map(|it| Checkpoint { height: Height(it), ..first.clone() }).collect()
    }

    #[test]
    fn a_full_source_waits_alone_and_only_until_some_checkpoint_is_checked() {
        let (unchecked, all) = (Unchecked::default(), checkpoints(1, CAPACITY + 1));
        let insert = |it| unchecked.insert(it, Location::Block(Height(7)), 0);
        assert!(all[..ROOM].iter().all(insert));
        assert_eq!(
            unchecked.check_room(&all[ROOM]),
            Err(VerifyError::Unchecked { ledger: LedgerId(1) })
        );
        assert_eq!(unchecked.check_room(&all[0]), Ok(()));
        assert_eq!(unchecked.check_room(&checkpoints(2, 1)[0]), Ok(()));
        unchecked.update(LedgerId(1), &[all[0].digest()].into(), &HashSet::new());
        assert_eq!(unchecked.check_room(&all[ROOM]), Ok(()));
        assert_eq!(all.iter().filter(|it| !insert(it)).count(), 1);
    }

    #[test]
    fn unverified_certificates_from_a_scan_stop_no_lane() {
        let (unchecked, all) = (Unchecked::default(), checkpoints(1, ROOM + 1));
        assert!(all[..ROOM].iter().all(|it| unchecked.insert(it, Location::Scanned(Height(7)), 0)));
        assert_eq!(unchecked.check_room(&all[ROOM]), Ok(()));
    }

    #[test]
    fn a_source_is_asked_once_a_period_and_never_while_it_has_nothing_unchecked() {
        let (unchecked, checkpoint) = (Unchecked::default(), checkpoints(1, 1).remove(0));
        let is_due = |now_ms| unchecked.next_due(now_ms, [100, 10], |_| true).is_some();
        unchecked.insert(&checkpoint, Location::Block(Height(7)), 0);
        assert_eq!([99, 100, 199].map(is_due), [false, true, false]);
        assert_eq!(unchecked.first_needed_block(), Some(Height(7)));
        unchecked.update(LedgerId(1), &HashSet::new(), &[checkpoint.digest()].into());
        assert_eq!((unchecked.first_needed_block(), is_due(200)), (None, true));
        unchecked.update(LedgerId(1), &[checkpoint.digest()].into(), &HashSet::new());
        assert!(!is_due(1000));
    }
}
