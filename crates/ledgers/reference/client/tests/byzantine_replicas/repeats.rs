//! Tests that a session answers a repeat from its recent blocks, but never from a lost one.

use std::time::Duration;

use tidewater_ledger_client::{Client, Event, Events, Session, SessionOptions, TransactionId};
use tidewater_ledger_state::{Item, Transaction};
use tidewater_net::Dialer;
use tidewater_protocol::{Height, LedgerId};
use tokio::{
    sync::mpsc::Receiver,
    time::{sleep, timeout},
};

use crate::{network::TestNetwork, replica::Behaviour};

const LIMIT: Duration = Duration::from_secs(120);

async fn until(holds: impl Fn() -> bool) {
    let wait = async {
        while !holds() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(LIMIT, wait).await.expect("it holds in time");
}

/// A session that has read a payment which somebody else sent, at height 2.
async fn after_a_payment(
    network: &TestNetwork,
) -> (Client, Session, Receiver<Events>, Transaction) {
    let payment = network.transfer(0, 0, 0, 5);
    network.chains[0].finalize(vec![Item::Transaction(payment.clone())]);
    let client = Client::new(&network.file, &Dialer::anonymous());
    let options = SessionOptions { recent_bytes: 1 << 20, ..SessionOptions::default() };
    let (session, events) = client.session_with(LedgerId(0), options).expect("a reference ledger");
    until(|| session.has_recent(TransactionId::of(&payment))).await;
    (client, session, events, payment)
}

#[tokio::test]
async fn a_repeat_gets_its_first_result_although_no_replica_can_look_it_up() {
    let network = TestNetwork::start(Behaviour::Pruned);
    let (_client, session, mut events, payment) = after_a_payment(&network).await;
    let later = Vec::from_iter((0..20).map(|nonce| network.transfer(1, nonce, 0, 1)));
    later.iter().for_each(|it| network.chains[0].finalize(vec![Item::Transaction(it.clone())]));
    until(|| session.has_recent(TransactionId::of(&later[19]))).await;

    session.submit_unqueued(payment.clone(), 7).unwrap();
    let events = timeout(LIMIT, events.recv()).await.unwrap().unwrap().events;
    assert!(
        matches!(events[..], [Event::Accepted { tag: 7, height: Height(2), .. }]),
        "{events:?}"
    );
    assert_eq!((session.pending(), session.resent()), (0, 0));
    let receipt = session.recent_receipt(TransactionId::of(&payment)).unwrap();
    receipt.verify(network.file.genesis()).unwrap();
}

#[tokio::test]
async fn a_repeat_goes_to_the_replicas_once_a_restore_may_have_lost_its_block() {
    let network = TestNetwork::start(Behaviour::Honest);
    let (client, session, mut events, payment) = after_a_payment(&network).await;
    network.chains[0].restore(1);
    while client.newest(LedgerId(0)).await.is_err() {}

    session.submit_unqueued(payment, 7).unwrap();
    until(|| session.resent() > 0 || !events.is_empty()).await;
    // These replicas keep their state through a restore, and so call the nonce used.
    let told = events.try_recv().map(|it| it.events).unwrap_or_default();
    assert!(!told.iter().any(|it| matches!(it, Event::Accepted { .. })), "{told:?}");
}
