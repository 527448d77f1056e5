//! Tests of what pruning removes and what it must keep.

use tidewater_ledger_state::AccountId;
use tidewater_ledger_store::{Disk, Lookup, Store};
use tidewater_protocol::{Height, Sequence};

use crate::audit::audit;
use crate::chain::*;

fn holds_first_message(store: &Store, to: tidewater_protocol::LedgerId) -> bool {
    store.read_messages(to, Sequence(0)..Sequence(1), 1, 100).unwrap() != Lookup::Pruned
}

#[test]
fn nothing_is_pruned_within_the_retention_period() {
    let (_, store) = played(HEIGHTS);
    store.prune(RETENTION_MS + 999, &[]).unwrap();
    assert!(store.oldest() == Height(1) && holds_first_message(&store, PARTNER));
    store.prune(RETENTION_MS + 30_000, &[]).unwrap();
    assert!((Height(25)..=Height(30)).contains(&store.oldest()));
    audit(&store).unwrap();
}

#[test]
fn a_stuck_lane_keeps_its_messages_and_pins_nothing_else() {
    let (disk, store) = played(HEIGHTS);
    let files = disk.list().unwrap().len();
    store.prune(u64::MAX, &[]).unwrap();
    assert!(holds_first_message(&store, STUCK) && !holds_first_message(&store, PARTNER));
    assert!(disk.list().unwrap().len() < files / 2);
    assert_eq!(store.find_transaction(AccountId(1), 1).unwrap(), Lookup::Pruned);
    audit(&store).unwrap();
    disk.crash(0);
    audit(&start(&disk).unwrap()).unwrap();
}

#[test]
fn what_the_older_snapshot_needs_outlives_the_retention() {
    let (_, store) = played(HEIGHTS);
    store.prune(u64::MAX, &[]).unwrap();
    assert!((Height(45)..=Height(50)).contains(&store.oldest()));
    let first = Sequence(step(50).executed.acknowledged[PARTNER.index()]);
    let size = head(50, PARTNER).size;
    assert!(
        store.read_messages(PARTNER, first..first.next(), size, 100).unwrap().found().is_some()
    );

    let (_, young) = played(9);
    young.prune(u64::MAX, &[]).unwrap();
    assert_eq!(young.oldest(), Height(1));
}

#[test]
fn a_lane_whose_acknowledgements_are_in_doubt_keeps_its_messages_and_pins_no_history() {
    let (_, store) = played(HEIGHTS);
    store.prune(u64::MAX, &[(PARTNER, 0)]).unwrap();
    assert!(holds_first_message(&store, PARTNER) && store.oldest() >= Height(45));
    store.prune(u64::MAX, &[]).unwrap();
    assert!(!holds_first_message(&store, PARTNER));
}
