//! Tests of reads in edge cases: range limits, concurrent pruning, large backlogs and governance
//! recoveries.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tidewater_ledger_state::{Applied, Block, LedgerEvent};
use tidewater_ledger_store::{Disk, Lookup, MemoryDisk, Options, Store};
use tidewater_protocol::{
    Epoch, Frontier, Height, Lane, LedgerId, MAX_BODY, MessageBatch, MessageBatchBuilder, Sequence,
    TreeHead,
};

use crate::chain::*;

#[test]
fn a_read_of_messages_respects_its_byte_limit_and_accepts_any_range() {
    let (disk, _) = played(HEIGHTS);
    disk.restart();
    let (store, tip) = (start(&disk).unwrap(), head(HEIGHTS, PARTNER));
    let read = |start, end, size, bytes| {
        store.read_messages(PARTNER, Sequence(start)..Sequence(end), size, bytes)
    };
    for (start, bytes) in [(0, 0), (63, 100), (64, 5_000), (1_000, 20_000)] {
        let proven = read(start, u64::MAX, tip.size, bytes).unwrap().found().unwrap();
        let length = proven.messages.packed().len();
        assert!(proven.messages.len() == 1 || length <= bytes && length + 100 > bytes);
        proven.verify(&tip).unwrap();
    }
    for (start, end, size) in [(5, 5, 9), (9, 5, 9), (9, 10, 9), (0, 1, u64::MAX), (u64::MAX, 0, 0)]
    {
        assert_eq!(read(start, end, size, 100).unwrap(), Lookup::NotYet);
    }
    assert_eq!(store.consistency(PARTNER, 1, u64::MAX).unwrap(), Lookup::NotYet);
    assert_eq!(store.consistency(LedgerId(9), 0, 0).unwrap(), Lookup::NotYet);
}

#[test]
fn readers_that_race_with_pruning_get_the_truth_or_pruned() {
    let (store, done) = (&start(&MemoryDisk::new()).unwrap(), &AtomicBool::new(false));
    let read = move || {
        for height in (1..=HEIGHTS).cycle().take_while(|_| !done.load(Ordering::Relaxed)) {
            let block = store.block_at(Height(height)).unwrap().found();
            assert!(block.is_none_or(|block| block == step(height).block));
            let tip = head(height, PARTNER);
            let proven = store.read_messages(
                PARTNER,
                Sequence(tip.size / 2)..Sequence(tip.size),
                tip.size,
                999,
            );
            assert!(proven.unwrap().found().is_none_or(|proven| proven.verify(&tip).is_ok()));
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(read);
        scope.spawn(read);
        let played =
            (1..=HEIGHTS).try_for_each(|to| play(store, to).and(store.prune(u64::MAX, &[])));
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
        executed.events.clear();
        if height % 13 == 0 {
            executed
                .events
                .push(LedgerEvent::HandoverFollowed { source: PARTNER, epoch: Epoch(height) });
            last_applied.truncate(last_applied.len() - [0, 2, 20, 0, 30][height as usize / 13]);
        }
        let first = last_applied.len() as u64;
        last_applied.extend([Height(height); 3]);
        header.applied[PARTNER.index()].size = first + 3;
        let (sequences, head) = (Sequence(first)..Sequence(first + 3), header.entries);
        let (source, certified, refusals, replies) = (PARTNER, Height(1), vec![], vec![]);
        let applied = Applied {
            source,
            sequences,
            certified,
            head,
            failures: refusals,
            replies,
            burned: vec![],
        };
        executed.events.push(LedgerEvent::Applied(applied));
        store.persist_block(&block).and(store.commit(&executed)).unwrap();

        for sequence in 0..200 {
            let expected =
                last_applied.get(sequence).map_or(Lookup::NotYet, |&at| Lookup::Found(at));
            assert_eq!(store.find_applied(PARTNER, Sequence(sequence as u64)).unwrap(), expected);
        }
    }
}

#[test]
fn a_backlog_larger_than_the_memory_for_it_is_proven_across_disk_and_memory() {
    let (_, store) = played(0);
    let (lane, mut tree) = (Lane { source: LedgerId(0), destination: STUCK }, Frontier::new());
    let mut executed = step(1).executed.clone();
    let mut batch = MessageBatchBuilder::new(lane, Sequence(0));
    (0..700_usize).for_each(|n| _ = batch.push(&vec![n as u8; n * 97 % MAX_BODY]));
    let batch = batch.finish();
    batch.leaf_hashes().for_each(|leaf| tree.append(leaf));
    (executed.sent, executed.header.outbound[STUCK.index()]) = (vec![batch], tree.head());
    store.persist_block(&step(1).block).and(store.commit(&executed)).unwrap();

    let mut next = Sequence(0);
    while let Lookup::Found(proven) =
        store.read_messages(STUCK, next..Sequence(700), 700, 3 << 20).unwrap()
    {
        assert_eq!((proven.messages.first(), proven.verify(&tree.head())), (next, Ok(())));
        next = proven.messages.end();
    }
    assert_eq!(next, Sequence(700));
}

/// The sizes give parts of one message and of several. The restart continues behind a large page.
#[test]
fn a_read_among_large_messages_costs_about_as_much_as_it_returns() {
    let (disk, store) = played(0);
    let (lane, mut tree) = (Lane { source: LedgerId(0), destination: STUCK }, Frontier::new());
    let mut executed = step(1).executed.clone();
    let mut batch = MessageBatchBuilder::new(lane, Sequence(0));
    let body = |n: u64| vec![n as u8; [1 << 20, 0, 50_000, 50_000, 50_000][n as usize % 5]];
    (0..130).for_each(|n| _ = batch.push(&body(n)));
    let batch = batch.finish();
    batch.leaf_hashes().for_each(|leaf| tree.append(leaf));
    *executed.sent.iter_mut().find(|it| it.lane() == lane).unwrap() = batch.clone();
    executed.header.outbound[STUCK.index()] = tree.head();
    store.persist_block(&step(1).block).and(store.commit(&executed)).unwrap();
    store.save_snapshot(Height(1), step(10).snapshot.clone().unwrap()).unwrap();
    drop(store);
    disk.restart();
    let store = Store::open(Arc::new(disk.clone()), options()).unwrap();

    for n in 0..130 {
        let before = disk.bytes_read();
        let proven = store.read_messages(STUCK, Sequence(n)..Sequence(n + 1), 130, 1).unwrap();
        let (proven, read) = (proven.found().unwrap(), disk.bytes_read() - before);
        proven.verify(&tree.head()).unwrap();
        assert!(proven.messages.iter().eq([(Sequence(n), &body(n)[..])]));
        assert!(read < body(n).len() as u64 + 200_000, "message {n} took {read} bytes");
    }
    let all = store.read_messages(STUCK, Sequence(0)..Sequence(130), 130, usize::MAX).unwrap();
    assert_eq!(all.found().unwrap().messages, batch);
}

/// A store whose lane to [`STUCK`] holds 40,000 small messages, in segments of 10,000.
fn small_messages(disk: &MemoryDisk) -> (Store, MessageBatch, TreeHead) {
    let store = start_with(disk, Options { segment_bytes: 1 << 20, ..options() }).unwrap();
    let (lane, mut tree) = (Lane { source: LedgerId(0), destination: STUCK }, Frontier::new());
    let mut all = MessageBatchBuilder::new(lane, Sequence(0));
    (0..40_000_usize).for_each(|n| _ = all.push(&vec![n as u8; n * 97 % 400]));
    let (all, mut executed) = (all.finish(), step(1).executed.clone());
    for height in 1..=4 {
        let sent = all.split_at(Sequence(height * 10_000)).0.skip_to(Sequence(tree.size()));
        sent.leaf_hashes().for_each(|leaf| tree.append(leaf));
        let block = Block { height: Height(height), ..Block::default() };
        let header = &mut executed.header;
        if height > 1 {
            header.parent = header.digest();
        }
        (header.block, header.height) = (block.digest(), block.height);
        (executed.sent, header.outbound[STUCK.index()]) = (vec![sent], tree.head());
        store.persist_block(&block).and(store.commit(&executed)).unwrap();
    }
    (store, all, tree.head())
}

#[test]
fn a_read_of_small_messages_returns_all_that_fit_wherever_it_begins_and_ends() {
    let disk = MemoryDisk::new();
    let (store, all, head) = small_messages(&disk);
    for start in [0, 1, 63, 64, 9_920, 9_984, 19_000, 29_000, 39_990] {
        for count in [1, 64, 129, 20_000] {
            for max_bytes in [0, 13_000, 100_000, usize::MAX] {
                let range = Sequence(start)..Sequence(start + count);
                let (wanted, mut bytes) = (all.split_at(range.end).0.skip_to(range.start), 0);
                let fitting = wanted.iter().take_while(|(_, body)| {
                    bytes += 4 + body.len();
                    bytes <= max_bytes
                });
                let due = wanted.split_at(Sequence(start + fitting.count().max(1) as u64)).0;
                let before = disk.bytes_read();
                let proven = store.read_messages(STUCK, range, head.size, max_bytes).unwrap();
                let (proven, read) = (proven.found().unwrap(), disk.bytes_read() - before);
                assert!(proven.messages == due && proven.verify(&head).is_ok());
                assert!(read as usize <= due.packed().len() * 11 / 10 + 100_000, "{read} bytes");
            }
        }
    }
}

#[test]
fn a_chunk_of_small_messages_takes_few_reads_and_damage_in_it_is_found() {
    let disk = MemoryDisk::new();
    let (store, _, head) = small_messages(&disk);
    let read = || store.read_messages(STUCK, Sequence(0)..Sequence(8192), head.size, usize::MAX);
    let before = disk.reads();
    assert_eq!(read().unwrap().found().unwrap().messages.len(), 8192);
    assert!(disk.reads() - before < 32, "128 pages took {} reads", disk.reads() - before);

    for (kind, at) in [("pages", 500_000), ("offsets", 8 * 40), ("offsets", 8 * 40 + 7)] {
        let name = disk.list().unwrap().into_iter().find(|it| it.starts_with(kind)).unwrap();
        disk.damage(&name, |bytes| bytes[at] ^= 1);
        assert!(read().unwrap_err().is_corruption());
        disk.damage(&name, |bytes| bytes[at] ^= 1);
    }
}
