//! Tests that committed data can be read back, before and after a restart.

use std::sync::Arc;

use tidewater_ledger_state::{AccountId, Block, Item};
use tidewater_ledger_store::{Directory, Disk, Error, Lookup, MemoryDisk, Options, Store};
use tidewater_protocol::testing::{Testnet, certify_in_batches};
use tidewater_protocol::{
    Digest, Encode, Height, LedgerId, NetworkId, Rules, Sequence, Submission,
};

use crate::audit::audit;
use crate::chain::*;

#[test]
fn all_that_was_committed_is_found_before_and_after_a_restart() {
    let (disk, store) = played(HEIGHTS - 3);
    assert!(!store.notices(AccountId(0), None, 1).unwrap().notices.is_empty());
    assert_eq!(store.find_transaction(AccountId(0), 999).unwrap(), Lookup::NotYet);
    assert_eq!(store.find_applied(PARTNER, Sequence(u64::MAX)).unwrap(), Lookup::NotYet);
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
fn a_real_directory_persists_the_store_and_admits_one_process() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("data/store");
    let open = || Store::open(Arc::new(Directory::open(&path)?), options());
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
    let other = Options { genesis: Digest::of(b"other accounts"), ..options() };
    assert!(matches!(Store::open(Arc::new(disk.clone()), other).err(), Some(Error::OtherGenesis)));
    assert_eq!(disk.operations(), before);
}

#[test]
fn blocks_that_never_became_final_are_kept_until_their_height_is_committed() {
    let (disk, store) = played(5);
    let rivals: Vec<_> = (1..40).map(|view| Block { view, ..step(6).block.clone() }).collect();
    rivals.iter().for_each(|rival| store.persist_block(rival).unwrap());
    disk.crash(0);
    let store = start(&disk).unwrap();
    assert_eq!(store.uncommitted_blocks().unwrap().len(), rivals.len());
    assert_eq!(store.block(&rivals[0].digest()).unwrap().as_ref(), rivals.first());
    play(&store, 6).unwrap();
    assert_eq!(store.uncommitted_blocks().unwrap(), []);
    audit(&store).unwrap();
}

#[test]
fn a_block_and_a_commit_cost_one_write_and_one_sync_each_and_a_duplicate_none() {
    let disk = MemoryDisk::new();
    let roomy = Options::new(GENESIS.network, LedgerId(0), 3);
    let store = Store::open(Arc::new(disk.clone()), roomy).unwrap();
    play(&store, 4).unwrap();
    let before = disk.operations();
    store.persist_blocks((5..9).map(|height| &step(height).block)).unwrap();
    store.persist_block(&step(5).block).unwrap();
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
    store.persist_block(&step(14).block).unwrap();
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
    store.persist_blocks((1..=9).map(|height| &step(height).block)).unwrap();
    store.commit_all((1..=4).map(|height| &step(height).executed), &Default::default()).unwrap();
    store.commit_all((3..=8).map(|height| &step(height).executed), &Default::default()).unwrap();
    [8, 2, 1, 4, 2].iter().for_each(|&height| store.seal(&step(height).finality).unwrap());
    store.commit(&step(9).executed).unwrap();
    disk.crash(0);
    let store = Store::open(Arc::new(disk), options()).unwrap();
    assert_eq!(store.first_unsealed(), Height(3));
    assert_eq!(store.finality(Height(3)).unwrap(), Lookup::NotYet);
    store.seal(&step(3).finality).unwrap();
    assert_eq!(store.first_unsealed(), Height(5));
}

#[test]
fn a_skipped_proof_counts_as_pruned_and_still_does_after_a_restart() {
    let disk = MemoryDisk::new();
    let store = start(&disk).unwrap();
    store.persist_blocks((1..=8).map(|height| &step(height).block)).unwrap();
    store.commit_all((1..=8).map(|height| &step(height).executed), &Default::default()).unwrap();
    [1, 2].iter().for_each(|&height| store.seal(&step(height).finality).unwrap());
    assert_eq!(store.oldest_without_gap(), Height(1));
    [5, 6].iter().for_each(|&height| store.seal(&step(height).finality).unwrap());
    store.sync_seals().unwrap();
    let reopened = Store::open(Arc::new(disk.copy()), options()).unwrap();
    for store in [store, reopened] {
        assert_eq!(store.oldest_without_gap(), Height(5));
        let reasons = [4, 7].map(|height| store.missing_proof::<()>(Height(height)));
        assert_eq!(reasons, [Lookup::Pruned, Lookup::NotYet]);
        assert!(store.lacks_proofs());
        [4, 3].iter().for_each(|&height| store.seal(&step(height).finality).unwrap());
        assert!(!store.lacks_proofs() && store.oldest_without_gap() == Height(1));
    }
}

/// Two blocks of large and small deliveries, of which the first has a table of votes under rules 2.
fn blocks_of_a_backlog(rules: Rules) -> [Block; 2] {
    let (to, mut source) = (LedgerId(0), Testnet::under(rules, 4, 2).source(LedgerId(1)));
    (0..9).for_each(|byte| _ = source.send(to, &vec![byte; 100_000]));
    let checkpoint = source.cut().checkpoint();
    let in_batches = certify_in_batches(&checkpoint, source.committee(), 0..3);
    let in_batches = Some(in_batches).filter(|_| rules == Rules::TWO);
    [(1, in_batches), (2, None)].map(|(height, certificate)| {
        let item = |range| {
            let mut delivery = source.delivery(&checkpoint, to, range);
            delivery.certificate = certificate.clone().unwrap_or(delivery.certificate);
            Item::from(Submission::Delivery(delivery))
        };
        let items = [0..9, 0..1, 1..9, 2..9, 0..8, 3..9, 0..9].map(item).into();
        Block { height: Height(height), seed: Some(Digest::default()), items, ..Block::default() }
    })
}

#[test]
fn large_deliveries_are_written_from_their_own_buffers_as_the_blocks_encoding() {
    for rules in [Rules::ONE, Rules::TWO] {
        let (blocks, folder) = (blocks_of_a_backlog(rules), tempfile::tempdir().unwrap());
        let (mut rest, mut gaps) = (Vec::new(), Vec::new());
        blocks[0].encode_with_gaps(&mut rest, Some(&mut gaps));
        let first = blocks[0].deliveries().next().unwrap().batch.messages.packed();
        assert_eq!((gaps.len(), gaps[0].bytes.as_ptr()), (6, first.as_ptr()));

        let memory = MemoryDisk::new();
        let disks: [&dyn Fn() -> Arc<dyn Disk>; 2] =
            [&|| Arc::new(memory.clone()), &|| Arc::new(Directory::open(&folder).unwrap())];
        for disk in disks {
            Store::open(disk(), options()).unwrap().persist_blocks(&blocks).unwrap();
            memory.crash(0);
            let store = Store::open(disk(), options()).unwrap();
            for block in &blocks {
                let stored = store.block(&block.digest()).unwrap().unwrap();
                assert!(stored.to_bytes() == block.to_bytes(), "under rules {rules}");
            }
        }
    }
}
