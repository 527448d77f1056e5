//! Tests that a state sync keeps the acknowledged messages that are within the retention.

use futures::executor::block_on;
use tidewater_ledger_store::state_sync::{
    Backfill, backfill, backfill_archive, backfill_messages, restore,
};
use tidewater_ledger_store::{Fault, MemoryDisk, Options, Result, Scrubber, Store};
use tidewater_protocol::Sequence;

use crate::audit::audit;
use crate::chain::*;
use crate::peers::Behaviour::*;
use crate::peers::ThreePeers;

pub fn recover(store: &Store, peers: &ThreePeers, now_ms: u64) -> Result<Backfill> {
    block_on(async {
        restore(store, peers, &GENESIS, &Default::default(), 0).await?;
        backfill(store, peers, &GENESIS, &Default::default(), 0, now_ms).await?;
        if backfill_messages(store, peers, &GENESIS, 0, now_ms, &[]).await? {
            backfill_archive(store, peers, &GENESIS, 0, now_ms).await?;
        }
        Ok(store.backfill())
    })
}

pub fn oldest_message(store: &Store) -> u64 {
    let size = head(store.committed().0, PARTNER).size;
    let read = |it| store.read_messages(PARTNER, Sequence(it)..Sequence(size), size, 1).unwrap();
    (0..size).find(|it| read(*it).found().is_some()).unwrap()
}

#[test]
fn acknowledged_messages_survive_the_loss_of_every_disk_in_turn_despite_a_byzantine_peer() {
    let (_, mut holder) = played(55);
    for byzantine in [InflatesClaims, FlipsBits(1), SendsOneAtATime, Silent] {
        let ((disk, store), peers) =
            (played(0), ThreePeers::new(&holder, [byzantine, Honest, Honest]));
        block_on(restore(&store, &peers, &GENESIS, &Default::default(), 0)).unwrap();
        assert!(oldest_message(&store) > 0);
        assert_eq!(recover(&store, &peers, 0).unwrap(), Backfill::Complete);
        Scrubber::default().step(&store, 1 << 30).and_then(|()| audit(&store)).unwrap();
        disk.crash(0);
        holder = start(&disk).unwrap();
        play(&holder, 55).and_then(|()| audit(&holder)).unwrap();
        assert_eq!(oldest_message(&holder), 0);
    }
}

#[test]
fn a_restored_store_gets_every_message_that_its_pruned_peers_have_kept() {
    let ((_, pruned), (_, store), now_ms) = (played(55), played(0), RETENTION_MS + 30_000);
    pruned.prune(now_ms, &[]).unwrap();
    let peers = ThreePeers::new(&pruned, [Silent, Honest, Honest]);
    assert_eq!(recover(&store, &peers, now_ms).unwrap(), Backfill::Complete);
    assert!(oldest_message(&pruned) > 0);
    assert_eq!(oldest_message(&store), oldest_message(&pruned));
    audit(&store).unwrap();
}

#[test]
fn a_crash_at_any_step_of_the_backfill_leaves_a_sound_store_that_completes_it() {
    let (_, holder) = played(55);
    let peers = ThreePeers::new(&holder, [Honest; 3]);
    for at in 0.. {
        let (disk, store) = played(0);
        disk.fail_after(at, Fault::Crash);
        if recover(&store, &peers, 0).is_ok() {
            return;
        }
        disk.crash(at);
        let store = start(&disk).unwrap();
        assert_eq!(recover(&store, &peers, 0).unwrap(), Backfill::Complete);
        Scrubber::default().step(&store, 1 << 30).and_then(|()| audit(&store)).unwrap();
        assert_eq!(oldest_message(&store), 0);
    }
}

/// All messages were sent before the retention, so only the peers know which to keep.
#[test]
fn messages_that_silent_peers_may_hold_are_awaited() {
    let ((_, holder), now_ms) = (played(55), RETENTION_MS + 100_000);
    for reachable in [[Silent; 3], [Honest, Silent, Silent]] {
        let ((_, store), all) = (played(0), ThreePeers::new(&holder, [Honest; 3]));
        block_on(restore(&store, &all, &GENESIS, &Default::default(), 0)).unwrap();
        let end = recover(&store, &ThreePeers::new(&holder, reachable), now_ms).unwrap();
        assert!(end == Backfill::Unfinished || oldest_message(&store) == 0, "{reachable:?}");
        assert_eq!(recover(&store, &all, now_ms).unwrap(), Backfill::Complete);
        assert_eq!(oldest_message(&store), 0, "{reachable:?}");
    }
}

#[test]
fn kept_messages_are_fetched_from_the_only_peer_that_has_them() {
    let ((_, holder), now_ms) = (played(55), RETENTION_MS + 100_000);
    let [store, other] = [played(0).1, played(0).1];
    for new in [&store, &other] {
        let all = ThreePeers::new(&holder, [Honest; 3]);
        block_on(restore(new, &all, &GENESIS, &Default::default(), 0)).unwrap();
    }
    let mut peers = ThreePeers::new(&other, [Honest; 3]);
    peers.peers[2].0 = &holder;
    assert_eq!(recover(&store, &peers, now_ms).unwrap(), Backfill::Complete);
    assert_eq!(oldest_message(&store), 0);
}

/// Two peers have pruned the old messages, and have only their archive.
#[test]
fn a_ready_store_gets_the_messages_of_a_silent_peer_once_it_answers_and_no_crash_undoes_that() {
    let ((_, holder), (_, pruned), now_ms) = (played(55), played(55), RETENTION_MS + 100_000);
    pruned.prune(now_ms, &[]).unwrap();
    let peers = |conduct| ThreePeers {
        peers: [(&pruned, Honest), (&pruned, Honest), (&holder, conduct)],
        asked: 0.into(),
    };
    let (options, waiting) = (Options { keep_bytes: 1 << 30, ..options() }, MemoryDisk::new());
    let store = start_with(&waiting, options).unwrap();
    assert_ne!(recover(&store, &peers(Silent), now_ms).unwrap(), Backfill::Unfinished);
    assert!(oldest_message(&store) > 0 && store.awaits_peer() && store.lacks_past().unwrap());
    for at in 0.. {
        let disk = waiting.copy();
        let store = start_with(&disk, options).unwrap();
        disk.fail_after(at, Fault::Crash);
        let has_ended = recover(&store, &peers(Honest), now_ms).is_ok();
        disk.crash(at);
        let store = start_with(&disk, options).unwrap();
        let sizes = [3, 50].map(|height| head(height, PARTNER).size);
        assert!(store.consistency(PARTNER, sizes[0], sizes[1]).unwrap().found().is_some());
        recover(&store, &peers(Honest), now_ms).and_then(|_| audit(&store)).unwrap();
        assert!(oldest_message(&store) == 0 && !store.awaits_peer());
        if has_ended {
            return;
        }
    }
}
