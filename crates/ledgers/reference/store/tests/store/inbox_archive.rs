//! Tests that a lane's part of the pruned blocks is kept, through crashes and new disks, within its share.

use std::sync::Arc;

use futures::executor::block_on;
use tidewater_ledger_state::inbox_archive::{InboxRecord, lane_position};
use tidewater_ledger_state::{Block, ExecutedBlock};
use tidewater_ledger_store::state_sync::{Backfill, restore};
use tidewater_ledger_store::{Disk, Fault, MemoryDisk, Options, Scrubber, SourceRole, Store};
use tidewater_protocol::{Decode, Encode, Header, Height, Sequence, testing::finalize};

use crate::acknowledged::recover;
use crate::chain::*;
use crate::peers::Behaviour::{self, *};
use crate::peers::ThreePeers;

/// The flood has more than this, and a quarter of it has room for all that the partner has sent.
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

/// The heights of the archived blocks, whose records must verify and follow each other.
fn archived(store: &Store) -> Vec<u64> {
    let (mut heights, mut position) = (Vec::new(), Default::default());
    for bytes in store.inbox_records(PARTNER, Height(0), usize::MAX).unwrap() {
        let InboxRecord { signed_header, before, excerpt } = Decode::from_bytes(bytes).unwrap();
        let header = signed_header.verify_narrowed(&GENESIS).unwrap().header().clone();
        excerpt.verify(PARTNER, &header).unwrap();
        assert_eq!((excerpt.events.len(), excerpt.deliveries.len()), (1, 1));
        assert_eq!(before, std::mem::replace(&mut position, lane_position(&header, PARTNER)));
        heights.push(header.height.0);
    }
    heights
}

#[test]
fn a_lane_that_has_its_share_in_the_kept_blocks_is_not_copied() {
    let store = open(&MemoryDisk::new(), 400_000);
    play(&store, HEIGHTS).and_then(|()| store.prune(u64::MAX, &[])).unwrap();
    assert!(store.oldest() > Height(2) && archived(&store).is_empty());
}

#[test]
fn a_crash_at_any_point_of_pruning_loses_and_repeats_no_record() {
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
        assert_eq!(archived(&store), Vec::from_iter(2..=store.oldest().0));
        Scrubber::default().step(&store, 1 << 30).unwrap();
        if has_finished {
            assert_eq!(store.inbox_records(PARTNER, Height(3), 0).unwrap().len(), 1);
            let emptied = open(&disk, 0);
            emptied.prune(u64::MAX, &[]).unwrap();
            return assert_eq!(archived(&emptied), [0; 0]);
        }
    }
}

/// A store whose older records are in its archive, and whose newer ones are still in its blocks.
fn pruned(disk: &MemoryDisk) -> Store {
    let store = open(disk, KEEP_BYTES);
    play(&store, HEIGHTS).unwrap();
    flood(&store);
    store.prune(u64::MAX, &[]).unwrap();
    assert!((3..HEIGHTS).contains(&store.oldest().0));
    store
}

/// The backup is of another replica, whose files have other checksums.
#[test]
fn a_lost_oldest_file_is_damage_that_any_copy_repairs() {
    let (holder, whole, backup) =
        (pruned(&MemoryDisk::new()), MemoryDisk::new(), MemoryDisk::new());
    // A disk's salt depends on its past.
    backup.sync().unwrap();
    assert!(!pruned(&whole).has_origin_of(&pruned(&backup)));
    for log in ["inbox-0-1-", "pages-1-1-"] {
        let numbers = |name: &String| name[log.len()..].split('-').next()?.parse::<u64>().ok();
        let names = whole.list().unwrap().into_iter().filter(|it| it.starts_with(log));
        let (oldest, damaged) = (names.min_by_key(numbers).unwrap(), whole.copy());
        damaged.remove(&oldest).unwrap();
        let opened = Store::open(Arc::new(damaged.clone()), options());
        assert!(opened.is_err_and(|it| it.is_corruption()), "{oldest}");

        Store::quarantine(&damaged).unwrap();
        Store::add_source(&backup, &damaged, SourceRole::Repair).unwrap();
        let (store, new) = (restored(&damaged, &holder), restored(&MemoryDisk::new(), &holder));
        backfill(&store, &new, [Honest; 3]);
        assert_eq!(archived(&store), Vec::from_iter(2..=HEIGHTS), "{oldest}");
        let sent = head(HEIGHTS, PARTNER);
        let first = store.read_messages(PARTNER, Sequence(0)..Sequence(1), sent.size, 0).unwrap();
        first.found().unwrap().verify(&sent).unwrap();
    }
}

/// A store that has restored the snapshot of `holder`, and has no room for any block before it.
fn restored(disk: &MemoryDisk, holder: &Store) -> Store {
    let (store, peers) = (open(disk, KEEP_BYTES), ThreePeers::new(holder, [Honest; 3]));
    block_on(restore(&store, &peers, &GENESIS, &Default::default(), 0)).unwrap();
    flood(&store);
    store
}

fn backfill(store: &Store, holder: &Store, conduct: [Behaviour; 3]) -> Backfill {
    recover(store, &ThreePeers::new(holder, conduct), u64::MAX).unwrap()
}

#[test]
fn the_archive_outlasts_every_disk_although_one_peer_lies() {
    let mut holder = pruned(&MemoryDisk::new());
    let villains = [Honest, Silent, InflatesClaims, ThinsTheInbox, DelaysTheInbox];
    for villain in villains.into_iter().chain((0..8).map(FlipsBits)) {
        for place in 0..3 {
            let (store, mut conduct) = (restored(&MemoryDisk::new(), &holder), [Honest; 3]);
            conduct[place] = villain;
            assert_ne!(backfill(&store, &holder, conduct), Backfill::Unfinished, "{conduct:?}");
            assert_eq!(archived(&store), Vec::from_iter(2..=HEIGHTS), "{conduct:?}");
            holder = store;
        }
    }
}

#[test]
fn a_record_that_one_peer_has_is_taken_only_with_all_its_messages() {
    let (holder, (_, empty)) = (pruned(&MemoryDisk::new()), played(0));
    for (conduct, expected) in [(Honest, Vec::from_iter(2..=HEIGHTS)), (ThinsTheInbox, vec![])] {
        let store = restored(&MemoryDisk::new(), &holder);
        let others = restored(&MemoryDisk::new(), &holder);
        let mut peers = ThreePeers::new(&empty, [Honest; 3]);
        peers.peers[..2].copy_from_slice(&[(&holder, conduct), (&others, Honest)]);
        recover(&store, &peers, u64::MAX).unwrap();
        assert_eq!(archived(&store), expected);
    }
}

#[test]
fn a_new_disk_is_not_ready_until_enough_peers_have_shown_their_archives() {
    let (holder, disk) = (pruned(&MemoryDisk::new()), MemoryDisk::new());
    let store = restored(&disk, &holder);
    assert_eq!(backfill(&store, &holder, [Silent, Silent, Honest]), Backfill::Unfinished);
    for operations in 0.. {
        let disk = disk.copy();
        let store = open(&disk, KEEP_BYTES);
        disk.fail_after(operations, Fault::Crash);
        let peers = ThreePeers::new(&holder, [Honest; 3]);
        let has_finished = recover(&store, &peers, u64::MAX).is_ok();
        disk.crash(operations);
        let store = open(&disk, KEEP_BYTES);
        assert_ne!(backfill(&store, &holder, [Honest; 3]), Backfill::Unfinished);
        assert_eq!(archived(&store), Vec::from_iter(2..=HEIGHTS));
        if has_finished {
            return;
        }
    }
}

#[test]
fn a_repair_without_peers_loses_only_the_damaged_record() {
    let (holder, disk) = (pruned(&MemoryDisk::new()), MemoryDisk::new());
    drop(pruned(&disk));
    let name = disk.list().unwrap().into_iter().find(|it| it.starts_with("inbox")).unwrap();
    disk.damage(&name, |bytes| bytes[100] ^= 1);
    Store::quarantine(&disk).unwrap();
    let (store, new) = (restored(&disk, &holder), restored(&MemoryDisk::new(), &holder));
    backfill(&store, &new, [Honest; 3]);
    let records = store.inbox_records(PARTNER, Height(0), usize::MAX).unwrap();
    assert_eq!(records.len() as u64, HEIGHTS - 2);
}

#[test]
fn an_old_backup_that_is_lent_to_a_repair_hides_no_later_record() {
    let (holder, disk) = (pruned(&MemoryDisk::new()), MemoryDisk::new());
    drop(pruned(&disk));
    Store::quarantine(&disk).unwrap();
    Store::add_source(&played(20).0, &disk, SourceRole::Repair).unwrap();
    let (store, new) = (restored(&disk, &holder), restored(&MemoryDisk::new(), &holder));
    backfill(&store, &new, [Honest; 3]);
    assert_eq!(archived(&store).len() as u64, HEIGHTS - 1);
}
