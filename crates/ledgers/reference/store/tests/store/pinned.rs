//! Copies of a store that is being written and pruned.

use std::sync::Arc;

use tidewater_ledger_store::{Directory, MemoryDisk, PinnedStore, Scrubber, Store};

use crate::chain::{HEIGHTS, options, play, start};

#[test]
fn a_store_that_was_pinned_at_any_moment_can_be_copied_after_its_files_are_pruned() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(Arc::new(Directory::open(&folder).unwrap()), options()).unwrap();
    let pin = || (store.committed(), PinnedStore::open(folder.path()).unwrap());
    let check = |(committed, pinned): (_, PinnedStore)| {
        let disk = MemoryDisk::new();
        pinned.copy_to(&disk).unwrap();
        let (copy, mut scrubber) = (start(&disk).unwrap(), Scrubber::default());
        while scrubber.passes == 0 {
            scrubber.step(&copy, 1 << 20).unwrap();
        }
        assert!(copy.committed() >= committed);
        assert_eq!(copy.committed(), pinned.read(options()).unwrap().committed());
    };
    play(&store, 15).unwrap();
    let early = pin();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for height in 16..=HEIGHTS {
                play(&store, height).unwrap();
                store.prune(height * 1000, &[]).unwrap();
            }
        });
        while !writer.is_finished() {
            check(pin());
        }
    });
    assert!(store.oldest() > early.0);
    check(early);
}
