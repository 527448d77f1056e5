//! A ledger whose replicas show two histories side by side.

use std::time::Duration;

use futures::StreamExt;
use tidewater_connector::connect_all;
use tidewater_ledger_state::Item;
use tidewater_net::Dialer;
use tidewater_protocol::{Evidence, Offence};
use tokio::time::timeout;

use crate::network::TestNetwork;
use crate::replica::Behaviour;

/// Ledger 0 makes one block on the branch of `replica`, and so many on that of the others.
fn forked(replica: u16, blocks: u64) -> TestNetwork {
    let network = TestNetwork::start(Behaviour::Forked(replica));
    let pay = |nonce, amount| vec![Item::Transaction(network.transfer(0, nonce, 0, amount))];
    network.stale_chains[0].finalize(pay(0, 2));
    (0..blocks).for_each(|nonce| network.chains[0].finalize(pay(nonce, 1)));
    network
}

#[tokio::test]
async fn a_second_header_for_a_height_on_a_stream_is_a_fork() {
    let network = forked(1, 1);
    let source = &connect_all(&network.file, &Dialer::anonymous(), 0).0[0];
    let mut checkpoints = source.checkpoints(false);
    checkpoints.next().await.unwrap();
    // `find_fork` is never given the time for a request, so only the stream can have found it.
    let found = async {
        loop {
            timeout(Duration::from_millis(20), checkpoints.next()).await.ok();
            if let Some(Some(fork)) = futures::FutureExt::now_or_never(source.find_fork()) {
                return fork;
            }
        }
    };
    let [a, b] = timeout(Duration::from_secs(30), found).await.expect("a fork");
    assert_eq!(a.header().position(), b.header().position());
    assert_ne!(a.header(), b.header());
}

#[tokio::test]
async fn a_branch_that_is_behind_on_a_replica_that_nobody_follows_is_a_fork() {
    let network = forked(3, 3);
    let source = &connect_all(&network.file, &Dialer::anonymous(), 0).0[0];
    let found = async {
        loop {
            if let Some(fork) = source.find_fork().await {
                return fork;
            }
        }
    };
    let [a, b] = timeout(Duration::from_secs(30), found).await.expect("a fork");
    let (_, verified) = Evidence::find(network.file.genesis(), &a, &b, None, &[]).unwrap();
    assert_eq!(verified.offence(), Offence::Fork);
}

#[tokio::test]
async fn one_replica_that_alters_its_headers_makes_no_fork() {
    let network = TestNetwork::start(Behaviour::Forger);
    network.chains[0].finalize(vec![Item::Transaction(network.transfer(0, 0, 0, 1))]);
    let source = &connect_all(&network.file, &Dialer::anonymous(), 0).0[0];
    for _ in 0..4 {
        assert_eq!(source.find_fork().await, None);
    }
}
