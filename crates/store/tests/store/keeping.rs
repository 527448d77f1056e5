//! What goes in comes out.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tidewater_books::{AccountId, Applied, Block, Entry};
use tidewater_proof::{Digest, Epoch, Frontier, Height, Lane, LedgerId, NetworkId};
use tidewater_proof::{MAX_BODY, RunBuilder, Sequence};
use tidewater_store::{Error, Folder, Held, MemoryDisk, Options, Store};

use crate::audit::audit;
use crate::chain::*;

#[test]
fn all_that_was_committed_is_found_before_and_after_a_restart() {
    let (disk, store) = played(HEIGHTS - 3);
    assert!(!store.notices(AccountId(0), None, 1).unwrap().notices.is_empty());
    assert_eq!(store.find_transaction(AccountId(0), 999).unwrap(), Held::NotYet);
    assert_eq!(store.find_applied(PARTNER, Sequence(u64::MAX)).unwrap(), Held::NotYet);
    audit(&store).unwrap();
    disk.crash(0);
    audit(&start(&disk).unwrap()).unwrap();
}

#[test]
fn recent_blocks_are_found_by_digest_after_a_restart_whichever_file_they_are_in() {
    let store = start(&played(20).0).unwrap();
    for Step { block, .. } in (1..=20).map(step) {
        assert_eq!(store.block(&block.digest()).unwrap().as_ref(), Some(block));
    }
}

#[test]
fn a_real_folder_keeps_it_too_and_admits_one_process() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("data/store");
    let open = || Store::open(Arc::new(Folder::open(&path)?), options());
    let store = open().unwrap();
    play(&store, 20).unwrap();
    assert!(matches!(open(), Err(Error::Locked { .. })));
    drop(store);
    audit(&open().unwrap()).unwrap();
}

#[test]
fn another_networks_or_ledgers_folder_is_refused_untouched() {
    let (disk, _) = played(3);
    let before = disk.operations();
    let network = NetworkId(Digest::of(b"other"));
    for options in [Options { network, ..options() }, Options { ledger: PARTNER, ..options() }] {
        let refusal = Store::open(Arc::new(disk.clone()), options).err();
        assert!(matches!(refusal, Some(Error::Foreign { ledger: LedgerId(0), .. })));
    }
    assert_eq!(disk.operations(), before);
}

#[test]
fn blocks_that_never_became_final_wait_until_their_height_is_settled() {
    let (disk, store) = played(5);
    let rivals: Vec<_> = (1..40).map(|view| Block { view, ..step(6).block.clone() }).collect();
    rivals.iter().for_each(|rival| store.keep_block(rival).unwrap());
    disk.crash(0);
    let store = start(&disk).unwrap();
    assert_eq!(store.unsettled_blocks().unwrap().len(), rivals.len());
    assert_eq!(store.block(&rivals[0].digest()).unwrap().as_ref(), rivals.first());
    play(&store, 6).unwrap();
    assert_eq!(store.unsettled_blocks().unwrap(), []);
    audit(&store).unwrap();
}

#[test]
fn a_block_and_a_commit_cost_one_write_and_one_sync_each_and_a_second_keep_none() {
    let disk = MemoryDisk::new();
    let roomy = Options::new(GENESIS.network, LedgerId(0), 3);
    let store = Store::open(Arc::new(disk.clone()), roomy).unwrap();
    play(&store, 4).unwrap();
    let before = disk.operations();
    store.keep_blocks((5..9).map(|height| &step(height).block)).unwrap();
    store.keep_block(&step(5).block).unwrap();
    assert_eq!(disk.operations(), before + 2);
    let mut quiet = step(5).executed.clone();
    quiet.sent.clear();
    store.commit(&quiet).unwrap();
    assert_eq!(disk.operations(), before + 4);
}

#[test]
fn a_commit_needs_its_block_its_parent_and_its_replay() {
    let (disk, store) = played(12);
    let is_early =
        |height| matches!(store.commit(&step(height).executed), Err(Error::OutOfOrder { .. }));
    store.keep_block(&step(14).block).unwrap();
    assert!(is_early(13) && is_early(14));
    assert!(matches!(store.seal(&step(13).finality), Err(Error::OutOfOrder { .. })));
    let mut other = step(12).executed.clone();
    other.header.time_ms += 1;
    assert!(matches!(store.commit(&other), Err(Error::Diverged { .. })));

    disk.restart();
    let store = Store::open(Arc::new(disk), options()).unwrap();
    assert!(matches!(store.commit(&step(12).executed), Err(Error::OutOfOrder { .. })));
}

#[test]
fn seals_may_come_late_and_in_any_order() {
    let disk = MemoryDisk::new();
    let store = start(&disk).unwrap();
    store.keep_blocks((1..=9).map(|height| &step(height).block)).unwrap();
    store.commit_all((1..=4).map(|height| &step(height).executed)).unwrap();
    store.commit_all((3..=8).map(|height| &step(height).executed)).unwrap();
    [8, 2, 1, 4, 2].iter().for_each(|&height| store.seal(&step(height).finality).unwrap());
    store.commit(&step(9).executed).unwrap();
    disk.crash(0);
    let store = Store::open(Arc::new(disk), options()).unwrap();
    assert_eq!(store.first_unsealed(), Height(3));
    assert_eq!(store.finality(Height(3)).unwrap(), Held::NotYet);
    store.seal(&step(3).finality).unwrap();
    assert_eq!(store.first_unsealed(), Height(5));
}

#[test]
fn an_excerpt_keeps_to_its_bytes_and_no_range_upsets_it() {
    let (disk, _) = played(HEIGHTS);
    disk.restart();
    let (store, tip) = (start(&disk).unwrap(), head(HEIGHTS, PARTNER));
    let read = |start, end, size, bytes| {
        store.excerpt(PARTNER, Sequence(start)..Sequence(end), size, bytes)
    };
    for (start, bytes) in [(0, 0), (63, 100), (64, 5_000), (1_000, 20_000)] {
        let excerpt = read(start, u64::MAX, tip.size, bytes).unwrap().here().unwrap();
        let length = excerpt.run.packed().len();
        assert!(excerpt.run.len() == 1 || length <= bytes && length + 100 > bytes);
        excerpt.verify(&tip).unwrap();
    }
    for (start, end, size) in [(5, 5, 9), (9, 5, 9), (9, 10, 9), (0, 1, u64::MAX), (u64::MAX, 0, 0)]
    {
        assert_eq!(read(start, end, size, 100).unwrap(), Held::NotYet);
    }
    assert_eq!(store.consistency(PARTNER, 1, u64::MAX).unwrap(), Held::NotYet);
    assert_eq!(store.consistency(LedgerId(9), 0, 0).unwrap(), Held::NotYet);
}

#[test]
fn readers_that_race_with_pruning_get_the_truth_or_pruned() {
    let (store, done) = (&start(&MemoryDisk::new()).unwrap(), &AtomicBool::new(false));
    let read = move || {
        for height in (1..=HEIGHTS).cycle().take_while(|_| !done.load(Ordering::Relaxed)) {
            let block = store.block_at(Height(height)).unwrap().here();
            assert!(block.is_none_or(|block| block == step(height).block));
            let tip = head(height, PARTNER);
            let excerpt =
                store.excerpt(PARTNER, Sequence(tip.size / 2)..Sequence(tip.size), tip.size, 999);
            assert!(excerpt.unwrap().here().is_none_or(|excerpt| excerpt.verify(&tip).is_ok()));
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(read);
        scope.spawn(read);
        let played = (1..=HEIGHTS).try_for_each(|to| play(store, to).and(store.prune(u64::MAX)));
        done.store(true, Ordering::Relaxed);
        played.unwrap();
    });
}

#[test]
fn after_a_recovery_moves_a_cursor_back_the_last_application_is_the_one_found() {
    let (_, store) = played(1);
    let (mut executed, mut last_applied) = (step(1).executed.clone(), Vec::new());
    executed.sent.clear();
    for height in 2..=HEIGHTS {
        let header = &mut executed.header;
        let block = Block { height: Height(height), time_ms: height * 1000, ..Block::default() };
        (header.parent, header.block) = (header.digest(), block.digest());
        (header.height, header.time_ms) = (block.height, block.time_ms);
        executed.entries.clear();
        if height % 13 == 0 {
            executed.entries.push(Entry::Followed { source: PARTNER, epoch: Epoch(height) });
            last_applied.truncate(last_applied.len() - [0, 2, 20, 0, 30][height as usize / 13]);
        }
        let first = last_applied.len() as u64;
        last_applied.extend([Height(height); 3]);
        header.applied[PARTNER.index()] = first + 3;
        let (sequences, head) = (Sequence(first)..Sequence(first + 3), header.entries);
        let (source, certified, refusals, replies) = (PARTNER, Height(1), vec![], vec![]);
        let applied = Applied { source, sequences, certified, head, refusals, replies };
        executed.entries.push(Entry::Applied(applied));
        store.keep_block(&block).and(store.commit(&executed)).unwrap();

        for sequence in 0..200 {
            let expected = last_applied.get(sequence).map_or(Held::NotYet, |&at| Held::Here(at));
            assert_eq!(store.find_applied(PARTNER, Sequence(sequence as u64)).unwrap(), expected);
        }
    }
}

#[test]
fn a_backlog_larger_than_the_memory_for_it_is_proven_across_disk_and_memory() {
    let (_, store) = played(0);
    let (lane, mut tree) = (Lane { source: LedgerId(0), destination: STUCK }, Frontier::new());
    let mut executed = step(1).executed.clone();
    let mut run = RunBuilder::new(lane, Sequence(0));
    (0..700_usize).for_each(|n| _ = run.push(&vec![n as u8; n * 97 % MAX_BODY]));
    let run = run.finish();
    run.leaf_hashes().for_each(|leaf| tree.append(leaf));
    (executed.sent, executed.header.outbound[STUCK.index()]) = (vec![run], tree.head());
    store.keep_block(&step(1).block).and(store.commit(&executed)).unwrap();

    let mut next = Sequence(0);
    while let Held::Here(excerpt) = store.excerpt(STUCK, next..Sequence(700), 700, 3 << 20).unwrap()
    {
        assert_eq!((excerpt.run.first(), excerpt.verify(&tree.head())), (next, Ok(())));
        next = excerpt.run.end();
    }
    assert_eq!(next, Sequence(700));
}
