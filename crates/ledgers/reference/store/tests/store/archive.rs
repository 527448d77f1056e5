//! Tests of consistency proofs from checkpoints whose messages were pruned.

use futures::executor::block_on;
use tidewater_ledger_store::state_sync::{Request, Response, backfill_archive, restore, serve};
use tidewater_ledger_store::{Disk, Lookup, MemoryDisk, Options, SourceRole, Store};
use tidewater_protocol::Sequence;

use crate::acknowledged::recover;
use crate::chain::*;
use crate::peers::Behaviour::*;
use crate::peers::ThreePeers;

/// A time at which the whole test chain is beyond the retention period.
const LATER_MS: u64 = 100_000;

/// Whether the store has the proof between the lane's heads at two heights. Panics if it is
/// invalid.
fn proves(store: &Store, old: u64, new: u64) -> bool {
    let (old, new) = (head(old, PARTNER), head(new, PARTNER));
    let proof = store.consistency(PARTNER, old.size, new.size).unwrap().found();
    proof.inspect(|proof| proof.verify(&old, &new).unwrap()).is_some()
}

fn assert_proves_all_without_the_first_message(store: &Store) {
    let first = store.read_messages(PARTNER, Sequence(0)..Sequence(1), 1, 100).unwrap();
    assert_eq!(first, Lookup::Pruned);
    for (old, new) in (1..=HEIGHTS).flat_map(|new| (1..=new).map(move |old| (old, new))) {
        assert!(proves(store, old, new), "from height {old} to {new}");
    }
}

#[test]
fn every_checkpoint_is_proved_consistent_with_every_later_one_after_pruning_and_a_crash() {
    let (disk, store) = played(35);
    disk.crash(0);
    drop(store);
    let store = start(&disk).unwrap();
    play(&store, HEIGHTS).unwrap();
    store.prune(LATER_MS, &[]).unwrap();
    assert_proves_all_without_the_first_message(&store);
    disk.crash(0);
    assert_proves_all_without_the_first_message(&start(&disk).unwrap());
}

#[test]
fn the_nodes_for_proofs_are_pruned_after_their_own_retention() {
    // The store is reopened, because the pages of so short a lane would otherwise all stay in
    // memory.
    let store = start(&played(HEIGHTS).0).unwrap();
    store.prune(LATER_MS, &[]).unwrap();
    store.prune(LATER_MS + options().proof_retention_ms, &[]).unwrap();
    assert_proves_all_without_the_first_message(&store);
    store.prune(LATER_MS + options().proof_retention_ms + 1, &[]).unwrap();
    assert!(!proves(&store, 1, HEIGHTS) && proves(&store, 55, HEIGHTS));
}

#[test]
fn the_proofs_survive_the_loss_of_every_disk_in_turn_despite_a_byzantine_peer() {
    let (_, mut pruned_store) = played(HEIGHTS);
    pruned_store.prune(LATER_MS, &[]).unwrap();
    for byzantine in [InflatesClaims, FlipsBits(1), FlipsBits(2), Silent] {
        let (_, store) = played(0);
        let peers = ThreePeers::new(&pruned_store, [byzantine, Honest, Honest]);
        block_on(restore(&store, &peers, &GENESIS, &Default::default(), 0)).unwrap().unwrap();
        assert!(!proves(&store, 1, HEIGHTS));
        block_on(backfill_archive(&store, &peers, &GENESIS, 0, LATER_MS)).unwrap();
        assert_proves_all_without_the_first_message(&store);
        pruned_store = store;
    }
}

#[test]
fn a_lost_segment_that_no_peer_has_comes_back_from_a_backup() {
    let pruned = || {
        let (disk, _) = played(HEIGHTS);
        start(&disk).and_then(|it| it.prune(LATER_MS, &[])).unwrap();
        disk
    };
    let (backup, peer) = (pruned(), played(0).1);
    let holder = start(&backup.copy()).unwrap();
    let peers = ThreePeers::new(&holder, [Honest; 3]);
    block_on(restore(&peer, &peers, &GENESIS, &Default::default(), 0)).unwrap().unwrap();
    for has_backup in [false, true] {
        let damaged = pruned();
        let mut names = damaged.list().unwrap().into_iter();
        damaged.remove(&names.find(|it| it.starts_with("archive-1-1-0-")).unwrap()).unwrap();
        assert!(start(&damaged).is_err_and(|it| it.is_corruption()));

        Store::quarantine(&damaged).unwrap();
        if has_backup {
            Store::add_source(&backup, &damaged, SourceRole::Repair).unwrap();
        }
        let store = start(&damaged).unwrap();
        recover(&store, &ThreePeers::new(&peer, [Honest; 3]), LATER_MS).unwrap();
        assert_eq!(proves(&store, 1, HEIGHTS), has_backup);
    }
}

#[test]
fn the_proofs_of_an_unfinished_epoch_never_expire_and_are_backfilled() {
    let (store, much_later_ms) =
        (start(&played(HEIGHTS).0).unwrap(), 9 * options().proof_retention_ms);
    store.keep_proofs_from(vec![0; PARTNER.index() + 1]);
    store.prune(LATER_MS, &[]).unwrap();
    store.prune(LATER_MS + much_later_ms, &[]).unwrap();
    assert_proves_all_without_the_first_message(&store);

    let (restored, peers) = (played(0).1, ThreePeers::new(&store, [Honest, Honest, Honest]));
    block_on(restore(&restored, &peers, &GENESIS, &Default::default(), 0)).unwrap().unwrap();
    restored.keep_proofs_from(vec![0; PARTNER.index() + 1]);
    block_on(backfill_archive(&restored, &peers, &GENESIS, 0, LATER_MS + much_later_ms)).unwrap();
    assert_proves_all_without_the_first_message(&restored);

    store.keep_proofs_from(vec![head(55, PARTNER).size; PARTNER.index() + 1]);
    store.prune(LATER_MS + much_later_ms, &[]).unwrap();
    assert!(!proves(&store, 1, HEIGHTS) && proves(&store, 55, HEIGHTS));
}

#[test]
fn one_peer_cannot_make_the_proofs_expire_by_calling_them_old() {
    let (holder, week_ms) = (start(&played(HEIGHTS).0).unwrap(), options().proof_retention_ms);
    let now_ms = LATER_MS + 2 * week_ms;
    holder.prune(now_ms, &[]).unwrap();
    for others in [Honest, Silent] {
        let (store, honest) = (played(0).1, ThreePeers::new(&holder, [Honest; 3]));
        block_on(restore(&store, &honest, &GENESIS, &Default::default(), 0)).unwrap().unwrap();
        let peers = ThreePeers::new(&holder, [AgesTheArchive, others, others]);
        block_on(backfill_archive(&store, &peers, &GENESIS, 0, now_ms)).unwrap();
        assert_proves_all_without_the_first_message(&store);
        let age = serve(&store, &Request::ArchiveAge { destination: PARTNER, end: 1 }).unwrap();
        assert!(
            matches!(age, Response::ArchiveAge(ms) if ms == store.horizon_ms(now_ms)),
            "{age:?}"
        );
    }
}

#[test]
fn old_proofs_shrink_to_those_from_what_a_validator_may_have_signed_and_are_backfilled() {
    let now_ms = LATER_MS + 9 * options().proof_retention_ms;
    let count = |disk: &dyn Disk| {
        disk.list().unwrap().iter().filter(|it| it.starts_with("archive")).count()
    };
    for signed in [1, 7, 20, 33] {
        let (disk, size) = (MemoryDisk::new(), head(signed, PARTNER).size);
        let small_segments = Options { segment_bytes: 4 << 10, ..options() };
        play(&start_with(&disk, small_segments).unwrap(), HEIGHTS).unwrap();
        let store = start(&disk).unwrap();
        store.keep_proofs_from(vec![0; PARTNER.index() + 1]);
        store.keep_old_proofs_only_from(vec![vec![size..=size]; PARTNER.index() + 1]);
        store.prune(LATER_MS, &[]).unwrap();
        assert_proves_all_without_the_first_message(&store);
        let before = count(&disk);
        (0..before).for_each(|_| store.prune(now_ms, &[]).unwrap());
        assert!(count(&disk) < before && count(&disk) <= 4, "{} of {before}", count(&disk));

        disk.crash(0);
        let (store, restored) = (start(&disk).unwrap(), played(0).1);
        let peers = ThreePeers::new(&store, [FlipsBits(1), Honest, Honest]);
        block_on(restore(&restored, &peers, &GENESIS, &Default::default(), 0)).unwrap().unwrap();
        restored.keep_proofs_from(vec![0; PARTNER.index() + 1]);
        block_on(backfill_archive(&restored, &peers, &GENESIS, 0, now_ms)).unwrap();
        for store in [&store, &restored] {
            let proven = Vec::from_iter((1..=HEIGHTS).filter(|old| proves(store, *old, HEIGHTS)));
            assert!(proven.contains(&signed) && proven.len() < HEIGHTS as usize, "{proven:?}");
        }
    }
}
