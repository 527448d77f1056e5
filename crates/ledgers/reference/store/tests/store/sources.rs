//! Other copies are read-only sources of a store, and no file of one replaces a file of another.

use std::sync::Arc;

use tidewater_ledger_state::AccountId;
use tidewater_ledger_store::state_sync::{Request, Response, serve_quarantined};
use tidewater_ledger_store::{
    Disk, Fault, Lookup, MemoryDisk, Mirrored, Notice, Result, Scrubber, SourceRole, Store,
};
use tidewater_protocol::Height;

use crate::acknowledged::recover;
use crate::chain::*;
use crate::peers::Behaviour::Honest;
use crate::peers::ThreePeers;

fn files_of(disk: &MemoryDisk, prefix: &str) -> Vec<(String, Vec<u8>)> {
    let names = disk.list().unwrap().into_iter();
    let own = |name: String| Some((name.strip_prefix(prefix)?.into(), disk.contents(&name)?));
    names.filter_map(own).collect()
}

fn with_damaged_source(height: u64, at: usize) -> MemoryDisk {
    let disk = played(height).0;
    disk.damage("blocks-0-1-0", |bytes| bytes[at] ^= 1);
    Store::quarantine(&disk).and_then(|()| start(&disk)).unwrap();
    disk
}

/// Damage to the last frame looks like a crash, so that store opens without the block.
#[test]
fn a_damaged_twin_shows_and_supplies_the_voted_block_that_damage_has_cut_off() {
    let ((cut, store), voted) = (played(3), &step(4).block);
    store.persist_block(voted).unwrap();
    drop(store);
    let twin = cut.copy();
    let length = cut.contents("blocks-0-1-0").unwrap().iter().rposition(|it| *it != 0).unwrap();
    cut.damage("blocks-0-1-0", |bytes| bytes[length] ^= 1);
    let (ours, theirs) = (start(&cut).unwrap(), start(&twin).unwrap());
    assert!(theirs.has_block_beyond(&ours) && !ours.has_block_beyond(&theirs));
    drop((ours, theirs));

    twin.damage("blocks-0-1-0", |bytes| bytes[100] ^= 1);
    Store::add_source(&twin, &cut, SourceRole::Repair).unwrap();
    assert!(start(&cut).unwrap().block(&voted.digest()).unwrap().is_some());
}

#[test]
fn sources_with_one_name_are_both_kept_whole_after_a_crash_at_any_write() {
    let (ours, theirs) = (with_damaged_source(12, 50), with_damaged_source(15, 5000));
    let from: Arc<dyn Disk> = Arc::new(theirs.clone());
    for operations in 0.. {
        let disk = ours.copy();
        disk.fail_after(operations, Fault::Crash);
        let has_ended = Store::add_sources_of(&from, &disk, SourceRole::Repair).is_ok();
        disk.crash(operations);
        for _ in 0..2 {
            Store::add_sources_of(&from, &disk, SourceRole::Repair).unwrap();
        }
        assert!(files_of(&disk, "damaged-1.") == files_of(&ours, "damaged-1."));
        assert!(files_of(&disk, "damaged-2.") == files_of(&theirs, "damaged-1."));
        assert!(files_of(&disk, "damaged-3.").is_empty());
        if has_ended {
            return;
        }
    }
}

#[test]
fn two_copies_that_have_lost_different_logs_supply_every_block() {
    let (first, _) = played(12);
    let second = first.copy();
    for (disk, kind) in [(&first, "blocks"), (&second, "history")] {
        let lost = disk.list().unwrap().into_iter().filter(|it| it.starts_with(kind));
        lost.for_each(|name| disk.remove(&name).unwrap());
    }
    Store::quarantine(&first).and_then(|()| start(&first)).unwrap();
    Store::add_source(&second, &first, SourceRole::Repair).unwrap();
    let request = Request::Blocks { heights: Height(1)..Height(13) };
    let Response::Blocks(blocks) = serve_quarantined(&start(&first).unwrap(), &request) else {
        panic!("no block is served");
    };
    assert!(blocks.iter().map(|it| &it.block).eq((1..=12).map(|it| &step(it).block)));
}

/// The peers have pruned what the store has, and what follows it.
#[test]
fn a_state_sync_keeps_the_blocks_and_messages_that_the_store_still_retains() {
    let ((disk, store), (_, holder)) = (played(12), played(55));
    holder.prune(RETENTION_MS + 35_000, &[]).unwrap();
    assert!(holder.oldest() > Height(13));
    recover(&store, &ThreePeers::new(&holder, [Honest; 3]), 0).unwrap();
    store.discard_replaced(0).and_then(|_| store.prune(0, &[])).unwrap();

    let store = start(&disk).unwrap();
    let block = |store: &Store| store.or_older(|it| it.block_at(Height(5))).unwrap();
    assert_eq!(block(&store), Lookup::Found(step(5).block.clone()));
    let (sent, first) = (head(5, PARTNER), tidewater_protocol::Sequence(0));
    let read = store.or_older(|it| it.read_messages(PARTNER, first..first.next(), sent.size, 0));
    read.unwrap().found().unwrap().verify(&sent).unwrap();

    let start = Notice { height: Height(0), id: step(2).executed.notices[0].1 };
    let page =
        |after: Notice| store.older_notices(AccountId(0), (after, after.height.max(Height(1))), 99);
    let expected = played(12).1.notices(AccountId(0), None, 99).unwrap().notices;
    assert!(page(start) == expected && page(*expected.last().unwrap()).is_empty());

    assert!(store.damaged_older_files().unwrap().is_empty());
    disk.damage("history-1-1", |bytes| bytes[30] ^= 1);
    assert_eq!(store.damaged_older_files().unwrap(), ["history-1-1"]);

    store.discard_replaced(RETENTION_MS + 60_000).unwrap();
    assert_eq!(block(&store), Lookup::Pruned);
}

#[test]
fn the_scrubber_finds_a_quarantined_file_that_differs_from_its_mirror() {
    let (intact, _) = played(15);
    Store::quarantine(&intact).unwrap();
    let scrub = |damaged: Option<&String>| -> Result<()> {
        let disks = [intact.copy(), MemoryDisk::new()].map(|it| Arc::new(it) as Arc<dyn Disk>);
        let mirrored = Mirrored::new(disks.clone(), 0, |_| false).unwrap();
        let store = Store::open(Arc::new(mirrored), options()).unwrap();
        if let Some(file) = damaged.map(|it| disks[0].open(it).unwrap()) {
            file.write(file.size().unwrap() - 4, b"junk").unwrap();
        }
        let mut scrubber = Scrubber::default();
        while scrubber.passes == 0 {
            scrubber.step(&store, 5_000)?;
        }
        Ok(())
    };
    scrub(None).unwrap();
    for name in intact.list().unwrap().iter().filter(|it| it.starts_with("damaged-1.")) {
        assert!(scrub(Some(name)).unwrap_err().is_corruption(), "{name}");
    }
}
