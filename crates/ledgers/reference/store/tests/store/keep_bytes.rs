//! Tests that the newest `keep_bytes` outlast the retention, a restart and a new disk.

use futures::executor::block_on;
use tidewater_ledger_state::{AccountId, Action, Block, Item, Payload, SendRequest, Transaction};
use tidewater_ledger_store::state_sync::{Backfill, restore};
use tidewater_ledger_store::{Disk, MemoryDisk, Options, Scrubber, Store};
use tidewater_protocol::{Height, LedgerId, SigningKey};

use crate::acknowledged::{oldest_message, recover};
use crate::audit::audit;
use crate::chain::*;
use crate::peers::Behaviour::*;
use crate::peers::ThreePeers;

/// A store at height `to`, all of which is beyond the retention.
fn keeping(keep_bytes: u64, to: u64) -> (MemoryDisk, Store) {
    let (disk, options) = (MemoryDisk::new(), Options { keep_bytes, ..options() });
    play(&start_with(&disk, options).unwrap(), to).unwrap();
    disk.crash(0);
    let store = start_with(&disk, options).unwrap();
    store.prune(u64::MAX, &[]).unwrap();
    (disk, store)
}

/// The size of the blocks and messages on `disk`.
fn stored(disk: &MemoryDisk) -> u64 {
    let kinds = ["blocks", "history", "index", "pages", "offsets"];
    let mut names = disk.list().unwrap();
    names.retain(|name| kinds.iter().any(|kind| name.starts_with(kind)));
    names.iter().map(|name| disk.open(name).unwrap().size().unwrap()).sum()
}

#[test]
fn only_what_is_outside_the_newest_bytes_is_pruned() {
    let all = stored(&keeping(u64::MAX, HEIGHTS).0);
    let (_, whole) = keeping(all, HEIGHTS);
    assert_eq!((whole.oldest(), oldest_message(&whole)), (Height(1), 0));

    let (disk, half) = keeping(all / 2, HEIGHTS);
    (0..3).for_each(|_| half.prune(u64::MAX, &[]).unwrap());
    assert!((all / 2..all * 3 / 4).contains(&stored(&disk)), "{} of {all}", stored(&disk));
    assert!(Height(1) < half.oldest() && half.oldest() < keeping(0, HEIGHTS).1.oldest());
    audit(&half).unwrap();
}

#[test]
fn large_blocks_are_pruned_although_their_history_is_small() {
    let options = Options { keep_bytes: 16 << 20, segment_bytes: 1 << 20, ..options() };
    let disk = MemoryDisk::new();
    let store = start_with(&disk, options).unwrap();
    let (payload, account) = (Payload::Notice { text: vec![1; 1 << 20].into() }, AccountId(0));
    let request =
        SendRequest { destination: PARTNER, to: account.into(), expires_ms: None, payload };
    let (action, key) = (Action::Send(vec![request]), SigningKey::from_seed([9; 32]));
    let large = Transaction::sign(GENESIS.network, LedgerId(0), account, 0, action, &key).unwrap();
    for height in 1..=HEIGHTS {
        // A proposal that is not decided fills the block log as well as any.
        let items = vec![Item::Transaction(large.clone())];
        store.persist_block(&Block { items, ..step(height).block.clone() }).unwrap();
        play(&store, height).unwrap();
    }
    store.prune(u64::MAX, &[]).unwrap();
    assert!(stored(&disk) < 20 << 20, "{}", stored(&disk));
}

#[test]
fn a_new_disk_gets_the_kept_blocks_and_messages_that_only_one_peer_serves() {
    let ((_, holder), (_, store)) = (keeping(1 << 30, 55), keeping(1 << 30, 0));
    let all = ThreePeers::new(&holder, [Honest; 3]);
    block_on(restore(&store, &all, &GENESIS, &Default::default(), 0)).unwrap();
    let peers = ThreePeers::new(&holder, [Silent, Silent, Honest]);
    assert_eq!(recover(&store, &peers, u64::MAX).unwrap(), Backfill::Complete);
    store.prune(u64::MAX, &[]).unwrap();
    assert_eq!((store.oldest(), oldest_message(&store)), (Height(1), 0));
    Scrubber::default().step(&store, 1 << 30).and_then(|()| audit(&store)).unwrap();
}

#[test]
fn a_new_disk_does_not_fetch_again_what_it_has_pruned() {
    let (disk, holder) = keeping(1 << 30, 55);
    let ((_, store), peers) =
        (keeping(stored(&disk) / 3, 0), ThreePeers::new(&holder, [SendsOneBlock; 3]));
    assert_eq!(recover(&store, &peers, u64::MAX).unwrap(), Backfill::Complete);
    store.prune(u64::MAX, &[]).unwrap();
    let oldest = store.oldest();
    assert!(Height(1) < oldest && oldest < Height(45), "{oldest}");
    recover(&store, &peers, u64::MAX).unwrap();
    assert_eq!(store.oldest(), oldest);
}

#[test]
fn a_new_disk_is_complete_beside_a_silent_peer_although_the_others_kept_less() {
    let ((_, pruned), (_, store)) = (keeping(0, 55), keeping(1 << 30, 0));
    let peers = ThreePeers::new(&pruned, [Silent, Honest, Honest]);
    assert_eq!(recover(&store, &peers, u64::MAX).unwrap(), Backfill::Complete);
    assert_eq!(store.oldest(), pruned.oldest());
}
