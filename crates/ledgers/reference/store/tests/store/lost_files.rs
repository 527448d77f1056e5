//! Tests that tell a lost file from a pruned one, in a store that keeps messages beyond their blocks.

use std::sync::Arc;

use futures::executor::block_on;
use tidewater_ledger_state::{Block, ExecutedBlock};
use tidewater_ledger_store::state_sync::restore;
use tidewater_ledger_store::{Disk, Fault, MemoryDisk, Options, Scrubber, SourceRole, Store};
use tidewater_protocol::{Encode, Header, Height, Sequence, testing::finalize};

use crate::acknowledged::recover;
use crate::chain::*;
use crate::peers::Behaviour::Honest;
use crate::peers::ThreePeers;

/// The flood has more than this, and its share for the lanes has room for every message.
const KEEP_BYTES: u64 = 2_000_000;

fn open(disk: &MemoryDisk, keep_bytes: u64) -> Store {
    Store::open(Arc::new(disk.clone()), Options { keep_bytes, ..options() }).unwrap()
}

/// Adds large blocks that apply nothing from the partner.
fn flood(store: &Store) {
    let mut last = step(HEIGHTS).executed.clone();
    let item = &step(4).block.items[0];
    let items = vec![item.clone(); KEEP_BYTES as usize / 2 / item.to_bytes().len()];
    for _ in 0..3 {
        let (height, parent) = (last.header.height.next(), last.header.digest());
        let block = Block { height, items: items.clone(), ..Block::default() };
        let header = Header { height, parent, block: block.digest(), ..last.header };
        last = ExecutedBlock {
            header,
            events: Default::default(),
            sent: Vec::new(),
            notices: Vec::new(),
            ..last
        };
        store.persist_block(&block).and_then(|()| store.commit(&last)).unwrap();
        store.seal(&finalize(&last.header)).unwrap();
    }
}

fn pruned(disk: &MemoryDisk) -> Store {
    let store = open(disk, KEEP_BYTES);
    play(&store, HEIGHTS).unwrap();
    flood(&store);
    store.prune(u64::MAX, &[]).unwrap();
    assert!((3..HEIGHTS).contains(&store.oldest().0));
    store
}

/// A store that has restored the snapshot of `holder`, and has no room for any block before it.
fn restored(disk: &MemoryDisk, holder: &Store) -> Store {
    let (store, peers) = (open(disk, KEEP_BYTES), ThreePeers::new(holder, [Honest; 3]));
    block_on(restore(&store, &peers, &GENESIS, &Default::default(), 0)).unwrap();
    flood(&store);
    store
}

#[test]
fn a_crash_at_any_point_of_pruning_looks_like_no_loss() {
    let flooded = MemoryDisk::new();
    let store = open(&flooded, KEEP_BYTES);
    play(&store, HEIGHTS).unwrap();
    flood(&store);
    for operations in 0.. {
        let disk = flooded.copy();
        let store = open(&disk, KEEP_BYTES);
        disk.fail_after(operations, Fault::Crash);
        let has_finished = store.prune(u64::MAX, &[]).is_ok();
        disk.crash(operations);
        let store = open(&disk, KEEP_BYTES);
        store.prune(u64::MAX, &[]).unwrap();
        assert!(store.oldest() > Height(2), "nothing was pruned");
        Scrubber::default().step(&store, 1 << 30).unwrap();
        if has_finished {
            return;
        }
    }
}

/// The backup is of another replica, whose files have other checksums.
#[test]
fn a_lost_oldest_file_is_damage_that_any_copy_repairs() {
    let (damaged, backup) = (MemoryDisk::new(), MemoryDisk::new());
    let holder = pruned(&MemoryDisk::new());
    // A disk's salt depends on its past.
    backup.sync().unwrap();
    assert!(!pruned(&damaged).has_origin_of(&pruned(&backup)));
    damaged.remove("pages-1-1-0").unwrap();
    assert!(Store::open(Arc::new(damaged.clone()), options()).is_err_and(|it| it.is_corruption()));

    Store::quarantine(&damaged).unwrap();
    Store::add_source(&backup, &damaged, SourceRole::Repair).unwrap();
    let (store, new) = (restored(&damaged, &holder), restored(&MemoryDisk::new(), &holder));
    recover(&store, &ThreePeers::new(&new, [Honest; 3]), u64::MAX).unwrap();
    let sent = head(HEIGHTS, PARTNER);
    let first = store.read_messages(PARTNER, Sequence(0)..Sequence(1), sent.size, 0).unwrap();
    first.found().unwrap().verify(&sent).unwrap();
}

#[test]
fn the_inbox_archive_of_an_earlier_release_is_removed_however_damaged() {
    let (disk, _) = played(20);
    disk.create("inbox-0-1-2").and_then(|it| it.write(0, b"no frame")).unwrap();
    Scrubber::default().step(&start(&disk).unwrap(), 1 << 30).unwrap();
    assert!(disk.list().unwrap().iter().all(|it| !it.starts_with("inbox")));
}
