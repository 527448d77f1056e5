//! Tests of state sync from peers that have pruned and may be Byzantine.

use bytes::Bytes;
use futures::executor::block_on;
use tidewater_ledger_state::SNAPSHOT_VERSION;
use tidewater_ledger_store::state_sync::{
    Manifest, Request, Response, backfill, restore, serve, serve_ancestors,
};
use tidewater_ledger_store::{Disk, Fault, Result, Store};
use tidewater_protocol::Height;
use tidewater_protocol::testing::{replica_key, revise, spare_key};

use crate::audit::audit;
use crate::chain::*;
use crate::peers::Behaviour::*;
use crate::peers::ThreePeers;

/// A store at height 55, with snapshots at 40 and 50, and history pruned below about 20.
fn pruned_store() -> Store {
    let (_, store) = played(55);
    store.prune(RETENTION_MS + 22_000, &[]).unwrap();
    store
}

fn recover(store: &Store, peers: &ThreePeers) -> Result<Option<Height>> {
    let restored = block_on(restore(store, peers, &GENESIS, &Default::default(), 0))?;
    audit(store)?;
    block_on(backfill(store, peers, &GENESIS, &Default::default(), 0, 0))?;
    Ok(restored)
}

#[test]
fn one_bad_peer_in_any_place_neither_stops_nor_misleads_a_restore() {
    let pruned_store = pruned_store();
    let villains = [Honest, Silent, InflatesClaims, SendsOneAtATime, AltersBodies, OmitsEvents];
    for villain in villains.into_iter().chain((0..24).map(FlipsBits)) {
        for place in 0..3 {
            let mut conduct = [Honest; 3];
            conduct[place] = villain;
            let ((_, store), peers) = (played(0), ThreePeers::new(&pruned_store, conduct));
            assert_eq!(recover(&store, &peers).unwrap(), Some(Height(50)), "{conduct:?}");
            assert_eq!(store.oldest(), pruned_store.oldest());
            assert!(peers.asked.get() < 20);
            play(&store, HEIGHTS).and_then(|()| audit(&store)).unwrap();
        }
    }
}

#[test]
fn a_snapshot_from_one_peer_is_not_trusted_and_no_store_goes_backwards() {
    let pruned_store = pruned_store();
    let (_, store) = played(5);
    assert_eq!(
        recover(&store, &ThreePeers::new(&pruned_store, [Honest, InflatesClaims, Silent])).unwrap(),
        None
    );
    assert_eq!(store.committed(), Height(5));
    let (_, store) = played(52);
    assert_eq!(recover(&store, &ThreePeers::new(&pruned_store, [Honest; 3])).unwrap(), None);
}

#[test]
fn a_snapshot_from_one_peer_is_trusted_only_if_two_replicas_have_signed_its_manifest() {
    let pruned_store = pruned_store();
    let [(older, _), (newest, _)] = &pruned_store.manifests()[..] else { panic!() };
    let sign = |manifest: &Manifest, by| (by, manifest.sign(&replica_key(options().ledger, by)));
    for (signatures, restored) in [
        (vec![sign(newest, 1)], None),
        (vec![sign(newest, 1); 2], None),
        (vec![sign(newest, 1), (2, sign(newest, 1).1)], None),
        (vec![sign(newest, 1), sign(older, 2)], None),
        (vec![sign(newest, 1), sign(newest, 2)], Some(Height(50))),
    ] {
        pruned_store.certify_snapshot(newest.height, signatures).unwrap();
        let peers = ThreePeers::new(&pruned_store, [Honest, InflatesClaims, Silent]);
        assert_eq!(recover(&played(0).1, &peers).unwrap(), restored);
    }
}

#[test]
#[should_panic(expected = "its certificate needs a retired key")]
fn one_peer_with_a_backup_from_before_a_revision_restores_the_others() {
    let (backup, ledger) = (pruned_store(), options().ledger);
    let (newest, _) = backup.manifests().pop().unwrap();
    let signatures = [1, 2].map(|by| (by, newest.sign(&replica_key(ledger, by))));
    backup.certify_snapshot(newest.height, signatures.into()).unwrap();
    let list = revise(&GENESIS, ledger, |it| it.keys.replicas[2] = spare_key(0).verifying_key());
    let (peers, genesis) =
        (ThreePeers::new(&backup, [Honest, Silent, Silent]), GENESIS.revised(&list).unwrap());
    let restored = block_on(restore(&played(0).1, &peers, &genesis, &Default::default(), 0));
    assert_eq!(restored.unwrap(), Some(newest.height), "its certificate needs a retired key");
}

#[test]
fn peers_that_send_one_message_at_a_time_are_dropped() {
    let (pruned_store, (_, store)) = (pruned_store(), played(0));
    let peers = ThreePeers::new(&pruned_store, [SendsOneAtATime; 3]);
    assert_eq!(recover(&store, &peers).unwrap(), None);
    assert!(peers.asked.get() < 10);
}

#[test]
fn peers_a_snapshot_apart_agree_on_the_one_they_share() {
    let (behind, ahead, (_, store)) = (pruned_store(), played(HEIGHTS).1, played(0));
    let peers = [(&behind, Honest), (&ahead, Honest), (&ahead, Silent)];
    assert_eq!(recover(&store, &ThreePeers { peers, asked: 0.into() }).unwrap(), Some(Height(50)));
}

#[test]
fn a_restore_keeps_unsettled_blocks_and_clears_the_old_state_away() {
    let (pruned_store, (disk, store)) = (pruned_store(), played(15));
    store.persist_block(&step(51).block).unwrap();
    recover(&store, &ThreePeers::new(&pruned_store, [Honest; 3])).unwrap();
    store.discard_replaced(RETENTION_MS + 30_000).unwrap();
    assert!(!disk.list().unwrap().iter().any(|name| name.starts_with("history-1-")));
    disk.crash(0);
    let store = start(&disk).unwrap();
    assert_eq!(store.uncommitted_blocks().unwrap(), [step(51).block.clone()]);
    assert_eq!(store.block(&step(50).block.digest()).unwrap(), Some(step(50).block.clone()));
}

#[test]
fn a_crash_at_any_step_of_a_restore_leaves_the_old_state_or_the_new() {
    let (pruned_store, (old, _)) = (pruned_store(), played(15));
    let peers = ThreePeers::new(&pruned_store, [Honest; 3]);
    for (at, seed) in (0..).flat_map(|at| [(at, at), (at, !at)]) {
        let disk = old.copy();
        let store = start(&disk).unwrap();
        disk.fail_after(at, Fault::Crash);
        if recover(&store, &peers).and_then(|_| store.prune(0, &[])).is_ok() {
            return;
        }
        disk.crash(seed);
        let store = start(&disk).unwrap();
        assert!(matches!(store.committed().0, 15 | 50));
        audit(&store).unwrap();
        recover(&store, &peers).unwrap();
        assert_eq!((store.committed(), store.oldest()), (Height(50), pruned_store.oldest()));
        audit(&store).unwrap();
    }
}

#[test]
fn receipts_and_notices_survive_the_loss_of_every_disk_in_turn() {
    let mut replicas: Vec<_> = (0..4).map(|_| played(55).1).collect();
    for _ in 0..4 {
        replicas.remove(0);
        let peers = [0, 1, 2].map(|n| (&replicas[n], Honest));
        let (_, store) = played(0);
        recover(&store, &ThreePeers { peers, asked: 0.into() }).unwrap();
        play(&store, 55).unwrap();
        replicas.push(store);
    }
    for store in &replicas {
        assert_eq!(store.oldest(), Height(1));
        audit(store).unwrap();
    }
}

#[test]
fn backfill_asks_nothing_once_it_has_reached_the_retention() {
    let (pruned_store, (_, store)) = (pruned_store(), played(0));
    let peers = ThreePeers::new(&pruned_store, [Honest; 3]);
    block_on(restore(&store, &peers, &GENESIS, &Default::default(), 0)).unwrap();
    let asked = peers.asked.get();
    let oldest =
        block_on(backfill(&store, &peers, &GENESIS, &Default::default(), 0, 50_000 + RETENTION_MS));
    assert_eq!((oldest.unwrap(), peers.asked.get()), (Height(50), asked));
}

#[test]
fn sealed_blocks_are_served_upwards_and_absurd_requests_are_answered() {
    let pruned_store = pruned_store();
    pruned_store
        .persist_block(&step(56).block)
        .and(pruned_store.commit(&step(56).executed))
        .unwrap();
    let ask = |request| serve(&pruned_store, &request).unwrap();
    let ask_blocks = |start, end| ask(Request::Blocks { heights: Height(start)..Height(end) });
    assert!(matches!(ask_blocks(53, 55), Response::Blocks(blocks) if blocks.len() == 2));
    let Response::Blocks(blocks) = ask_blocks(53, u64::MAX) else { panic!() };
    assert!(blocks.iter().zip(53..).all(|(past, h)| past.events == step(h).executed.events));
    let blocks = Vec::from_iter(blocks.into_iter().map(|past| (past.finality, past.block)));
    assert_eq!(blocks, [53, 54, 55].map(|h| (step(h).finality.clone(), step(h).block.clone())));
    assert!(matches!(ask_blocks(0, u64::MAX), Response::Pruned));
    assert!(matches!(ask_blocks(u64::MAX - 1, u64::MAX), Response::NotYet));
    assert!(matches!(ask(Request::History { from: Height(u64::MAX) }), Response::NotYet));
    assert!(matches!(
        ask(Request::Chunk { height: Height(50), index: u32::MAX }),
        Response::Pruned
    ));
}

#[test]
fn a_snapshot_of_many_chunks_is_read_and_transferred_whole() {
    for length in [0, 512 << 10, (512 << 10) + 1] {
        let ((disk, store), (_, empty)) = (played(5), played(0));
        let state: Bytes = (0..length).map(|n: u32| (n % 251) as u8 ^ SNAPSHOT_VERSION).collect();
        store.save_snapshot(Height(5), state.clone()).unwrap();
        disk.crash(0);
        let store = start(&disk).unwrap();
        block_on(restore(
            &empty,
            &ThreePeers::new(&store, [Honest; 3]),
            &GENESIS,
            &Default::default(),
            0,
        ))
        .unwrap();
        assert!(empty.latest_snapshot().unwrap() == Some((Height(5), state)));
    }
}

#[test]
fn no_block_up_to_an_earlier_releases_snapshot_is_served_for_execution() {
    let earlier = vec![5; 50];
    let later = [&[SNAPSHOT_VERSION][..], &5u64.to_be_bytes(), &earlier].concat();
    for (height, snapshot) in [(5, earlier), (7, later)] {
        let (_, store) = played(9);
        let blocks = |first| serve(&store, &Request::Blocks { heights: Height(first)..Height(9) });
        let ancestors = || serve_ancestors(&store, step(8).block.digest(), Height(1)..Height(9));
        assert!(matches!(blocks(5), Ok(Response::Blocks(_))) && ancestors().unwrap().len() == 8);
        store.save_snapshot(Height(height), snapshot.into()).unwrap();
        assert!(matches!(blocks(5), Ok(Response::Pruned)) && ancestors().unwrap().len() == 3);
        assert!(matches!(blocks(6), Ok(Response::Blocks(_))));
        let history = serve(&store, &Request::History { from: Height(5) });
        assert!(matches!(history, Ok(Response::History(it)) if it.len() == 5));
    }
}
