//! Tests of state syncs that outlast the peers' snapshots and retention.

use std::cell::Cell;
use std::time::Duration;

use futures::executor::block_on;
use tidewater_ledger_store::Store;
use tidewater_ledger_store::state_sync::{Peers, Request, Response, restore, serve_peer};
use tidewater_protocol::Height;

use crate::audit::audit;
use crate::chain::*;

const END_MS: u64 = RETENTION_MS + 1000 * HEIGHTS;
const CHUNK: Request = Request::Chunk { height: Height(20), index: 0 };

/// Three peers with one store, which run to the chain's end and prune once they have served a chunk.
struct Hurried {
    store: Store,
    chunks_served: Cell<usize>,
    /// The peers that answer after that first chunk.
    answering: Cell<&'static [u16]>,
}

impl Hurried {
    fn new(answering: &'static [u16]) -> Self {
        Self { store: played(25).1, chunks_served: Cell::new(0), answering: Cell::new(answering) }
    }

    fn restore(&self, store: &Store) -> Option<Height> {
        block_on(restore(store, self, &GENESIS, &Default::default(), 0)).unwrap()
    }
}

impl Peers for Hurried {
    fn now(&self) -> Duration {
        Duration::ZERO
    }

    async fn ask(&self, peer: u16, request: Request) -> Option<Response> {
        if self.chunks_served.get() > 0 && !self.answering.get().contains(&peer) {
            return None;
        }
        let response = serve_peer(&self.store, 0, &request).unwrap();
        if matches!(response, Response::Chunk(_)) {
            self.chunks_served.set(self.chunks_served.get() + 1);
            play(&self.store, HEIGHTS).unwrap();
            prune(&self.store, 0, 0);
        }
        Some(response)
    }
}

/// Prunes all that the lease of peer 0 allows.
fn prune(store: &Store, monotonic_ms: u64, reached: u64) {
    store.review_leases(monotonic_ms, &[(0, Height(reached))]);
    store.prune(END_MS, &[]).unwrap();
}

fn serves_chunk(store: &Store, peer: u16) -> bool {
    matches!(serve_peer(store, peer, &CHUNK).unwrap(), Response::Chunk(_))
}

#[test]
fn a_snapshot_and_the_blocks_after_it_stay_until_their_reader_has_caught_up() {
    let (peers, (_, store)) = (Hurried::new(&[1, 2, 3]), played(0));
    assert_eq!(peers.restore(&store), Some(Height(20)));
    audit(&store).unwrap();
    assert!(serves_chunk(&peers.store, 0) && !serves_chunk(&peers.store, 1));
    assert!(peers.store.oldest() <= Height(20));

    prune(&peers.store, 1000, 35);
    assert!(!serves_chunk(&peers.store, 0));
    assert!((21..=35).contains(&peers.store.oldest().0));
    prune(&peers.store, 2000, 55);
    assert!(peers.store.oldest() > Height(35));
}

#[test]
fn a_peer_that_never_catches_up_holds_one_snapshot_for_one_term() {
    let (_, store) = played(25);
    assert!(serves_chunk(&store, 0));
    play(&store, HEIGHTS).unwrap();
    for monotonic_ms in [0, 300_000, 599_000] {
        prune(&store, monotonic_ms, 0);
        assert!(serves_chunk(&store, 0) && store.oldest() <= Height(20));
    }
    prune(&store, 601_000, 0);
    assert!(!serves_chunk(&store, 0) && store.oldest() > Height(35));

    let (_, store) = played(25);
    assert!(serves_chunk(&store, 0));
    play(&store, HEIGHTS).unwrap();
    serve_peer(&store, 0, &Request::Chunk { height: Height(60), index: 0 }).unwrap();
    assert!(!serves_chunk(&store, 0));
}

#[test]
fn an_attempt_that_timed_out_is_resumed_without_its_chunks_being_fetched_again() {
    let (peers, (_, store)) = (Hurried::new(&[]), played(0));
    assert_eq!([peers.restore(&store), peers.restore(&store)], [None, None]);
    peers.answering.set(&[1, 2, 3]);
    assert_eq!((peers.restore(&store), peers.chunks_served.get()), (Some(Height(20)), 1));
    audit(&store).unwrap();
}

#[test]
fn a_silent_peer_does_not_tie_a_replica_to_a_snapshot_that_the_others_have_removed() {
    let (peers, (_, store)) = (Hurried::new(&[]), played(0));
    assert_eq!(peers.restore(&store), None);
    prune(&peers.store, u64::MAX, 0);
    peers.answering.set(&[1, 2]);
    assert_eq!(peers.restore(&store).or_else(|| peers.restore(&store)), Some(Height(60)));
}
