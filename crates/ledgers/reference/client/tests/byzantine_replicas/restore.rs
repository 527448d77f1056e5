//! Tests that after a restore, a Byzantine and a stale replica cannot pass off the lost history.

use std::time::Duration;

use futures::{StreamExt, future::join_all};
use tidewater_connector::LedgerError;
use tidewater_ledger_client::{Client, Error};
use tidewater_ledger_state::{AccountId, Item, Transaction};
use tidewater_net::Dialer;
use tidewater_protocol::{Height, LedgerId};
use tokio::time::timeout;

use crate::{network::TestNetwork, replica::Behaviour};

/// The height of the last lost block, which holds the payment. The restored ledger stays below it.
const LOST: Height = Height(50);
const LIMIT: Duration = Duration::from_secs(60);

/// A ledger 0 that has lost a payment from account 0, and a client that has seen nothing yet.
fn after_a_lost_payment() -> (TestNetwork, Client, Transaction) {
    let network = TestNetwork::start(Behaviour::Stale);
    let (payment, lost) = (network.transfer(0, 0, 0, 5), &network.stale_chains[0]);
    (2..LOST.0).for_each(|_| lost.finalize(Vec::new()));
    lost.finalize(vec![Item::Transaction(payment.clone())]);
    network.chains[0].restore(1);
    let client = Client::new(&network.file, &Dialer::anonymous());
    (network, client, payment)
}

#[tokio::test]
async fn two_quick_replicas_cannot_hide_the_era_that_voids_a_receipt() {
    let (_network, client, _) = after_a_lost_payment();
    let receipt = client.transaction(LedgerId(0), AccountId(0), 0).await;
    assert!(matches!(receipt, Err(Error::Ledger(LedgerError::Unavailable(_)))), "{receipt:?}");
}

#[tokio::test]
async fn a_greater_height_of_an_earlier_era_does_not_make_a_balance_current() {
    let (network, client, _) = after_a_lost_payment();
    let current = network.chains[0].state.lock().account(AccountId(0)).unwrap();
    let read = client.account(LedgerId(0), AccountId(0)).await.unwrap();
    assert_eq!(read.balances, current.balances);
}

#[tokio::test]
async fn a_payment_that_is_sent_again_is_not_accepted_in_its_lost_block() {
    // Each client picks at random which replica it follows first.
    let cases = [(); 8].map(|()| after_a_lost_payment());
    let sent = cases.iter().map(|(_, client, payment)| client.send(payment.clone()));
    for accepted in join_all(sent).await {
        assert!(accepted.unwrap().height < LOST);
    }
}

#[tokio::test]
async fn a_stream_of_blocks_ends_when_a_restore_has_lost_what_it_gave() {
    let network = TestNetwork::start(Behaviour::Stale);
    (2..LOST.0).for_each(|_| network.chains[0].finalize(Vec::new()));
    let (client, tip) = (Client::new(&network.file, &Dialer::anonymous()), network.chains[0].tip());
    let mut blocks = client.blocks(LedgerId(0), Some(tip.header.height)).unwrap();
    let first = timeout(LIMIT, blocks.next()).await.unwrap();
    assert_eq!(first.unwrap().finality.header(), &tip.header);
    network.chains[0].restore(1);
    let next = timeout(LIMIT, blocks.next()).await;
    assert!(matches!(next, Ok(None)), "{next:?}");
}

#[tokio::test]
async fn two_stale_replicas_cannot_silence_a_stream_of_blocks() {
    let network = TestNetwork::start(Behaviour::Stale);
    network.chains[0].finalize(Vec::new());
    // One client in four follows just these two at first.
    let clients = [(); 64].map(|()| Client::new(&network.file, &Dialer::anonymous()));
    let first = async |it: &Client| it.blocks(LedgerId(0), Some(Height(2))).unwrap().next().await;
    let blocks = timeout(LIMIT, join_all(clients.iter().map(first))).await;
    assert!(blocks.expect("a stream is silent").iter().all(Option::is_some));
}
