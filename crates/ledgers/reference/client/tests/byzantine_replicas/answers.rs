//! Tests that a receipt is for the sender's own bytes, and that too few replicas can never answer
//! "no".

use std::time::Duration;

use tidewater_connector::LedgerError;
use tidewater_ledger_client::{
    Client, Error, Event, MessageStatus, Session, SessionOptions, SourceCheck, TransactionId,
};
use tidewater_ledger_state::{AccountId, Action, Item, Transaction, TransactionResult};
use tidewater_net::Dialer;
use tidewater_protocol::{LedgerId, Message, MessageId, Rules, Sequence, Versioned};

use crate::{
    network::{ACCOUNTS, TestNetwork, owner},
    replica::Behaviour,
    whatever_one_replica_does,
};

fn client(network: &TestNetwork) -> Client {
    Client::new(&network.file, &Dialer::anonymous())
}

fn first_message() -> MessageId {
    "0/1/0".parse().expect("a name")
}

#[tokio::test]
async fn the_receipt_of_other_bytes_with_the_same_number_is_not_ours() {
    whatever_one_replica_does(async |network| {
        network.deliver_from(&network.other_history(vec![network.transfer(0, 0, 0, 1)]));
        let client = client(&network);
        let accepted = client.send(network.transfer(0, 0, 0, 500)).await.unwrap();
        let receipt = client.receipt(&accepted.messages[0]).await;
        assert_eq!(receipt, Err(Error::Displaced(first_message())));
    })
    .await;
}

#[tokio::test]
async fn a_message_that_its_source_has_lost_is_neither_displaced_nor_awaited() {
    for is_number_applied in [false, true] {
        let network = TestNetwork::start(Behaviour::Honest);
        let client = client(&network);
        let source = &network.chains[0];
        source.finalize(vec![Item::Transaction(network.transfer(0, 0, 0, 500))]);
        let body = source.run(0, 1).iter().next().unwrap().1.to_vec().into();
        let message = Message { id: first_message(), body };
        source.restore(1);
        if is_number_applied {
            network.deliver_from(&network.other_history(vec![network.transfer(0, 0, 0, 1)]));
        }
        let receipt = client.receipt(&message);
        let receipt = tokio::time::timeout(Duration::from_secs(60), receipt).await;
        assert_eq!(receipt, Ok(Err(Error::MayBeLost(first_message().into()))));
    }
}

#[tokio::test]
async fn an_id_has_the_same_answer_as_the_bytes_that_were_sent_under_it() {
    for applied in [1, 500] {
        let network = TestNetwork::start(Behaviour::Honest);
        let client = client(&network);
        let accepted = client.send(network.transfer(0, 0, 0, 500)).await.unwrap();
        network.deliver_from(&network.other_history(vec![network.transfer(0, 0, 0, applied)]));
        let by_bytes = client.receipt(&accepted.messages[0]).await;
        let by_id = client.resolver().receipt(first_message().into(), SourceCheck::Required).await;
        assert_eq!(by_id, by_bytes);
        assert_eq!(by_id.err(), (applied != 500).then(|| Error::Displaced(first_message())));
    }
}

#[tokio::test]
async fn one_replica_cannot_have_a_forgery_proved_after_a_recovery_and_a_pruning() {
    let network = TestNetwork::start(Behaviour::Forked(0));
    let [source, destination] = &network.chains;
    let forgery = network.other_history(vec![network.transfer(0, 0, 0, 999)]);
    network.deliver_between(&forgery, &network.stale_chains[1]);
    source.finalize(vec![Item::Transaction(network.transfer(0, 0, 0, 5))]);
    destination.finalize(Vec::new());
    network.deliver();
    // It loses no block, like any recovery from a forgery.
    source.restore(2);
    for chain in [source, &network.stale_chains[0]] {
        *chain.is_outbox_pruned.lock() = true;
    }
    let (client, sent) = (client(&network), source.run(0, 1));
    // Each replica is asked first at least once.
    for _ in 0..8 {
        let proof = client.prove(first_message()).await.unwrap();
        let proven = proof.verify(network.file.genesis()).unwrap().message;
        assert!(sent.iter().eq([(Sequence(0), &proven.body[..])]), "the forgery was proved");
    }
}

#[tokio::test]
async fn a_session_tells_its_own_messages_in_a_forged_tree_from_those_that_were_displaced() {
    whatever_one_replica_does(async |network| {
        let options = SessionOptions::default();
        let (session, mut events) = Session::start(&network.file, &Dialer::anonymous(), options);
        let ours = [0, 1].map(|nonce| network.transfer(0, nonce, 0, (10 + nonce).into()));
        for (tag, transaction) in (0..).zip(&ours) {
            session.submit(transaction.clone(), tag).unwrap();
            assert_eq!(events.recv().await.unwrap().events[0].tag(), Some(tag));
        }
        let forged = vec![network.transfer(0, 0, 0, 999), ours[1].clone()];
        network.deliver_from(&network.other_history(forged));

        let mut outcomes = Vec::new();
        while outcomes.len() < 2 {
            outcomes.extend(events.recv().await.unwrap().events);
        }
        assert!(outcomes.contains(&Event::Displaced(first_message())), "{outcomes:?}");
        let is_second = |event: &Event| matches!(event, Event::Receipts { sequences, .. } if *sequences == (Sequence(1)..Sequence(2)));
        assert!(outcomes.iter().any(is_second), "{outcomes:?}");
    })
    .await;
}

#[tokio::test]
async fn no_replica_can_hide_the_era_that_its_ledger_had_adopted_from_a_receipt() {
    let network = TestNetwork::start(Behaviour::HidesRows);
    network.chains[0].finalize(vec![Item::Transaction(network.transfer(0, 0, 0, 1))]);
    network.deliver();
    let client = client(&network);
    // Each replica is asked first once.
    for _ in 0..4 {
        let status = client.status(first_message()).await;
        let Ok(MessageStatus::Applied(bound)) = status else { panic!("{status:?}") };
        let header = &bound.receipt.signed_header.header;
        assert_eq!((header.rules(), header.adopted.len()), (Rules::TWO, 2));
    }
}

#[tokio::test]
async fn not_yet_takes_a_quorum_of_replicas() {
    for cut_off in 1..=3 {
        let network = TestNetwork::start(Behaviour::CutOff(cut_off));
        let (client, id) = (client(&network), TransactionId::of(&network.transfer(0, 0, 0, 1)));
        let message = client.status(first_message()).await;
        let transaction = client.transaction_by_id(id).await;
        let answers = (message.clone(), transaction.clone());
        if cut_off == 3 {
            assert_eq!(answers, (Ok(MessageStatus::Pending), Err(LedgerError::NotYet.into())));
        } else {
            let is_unavailable =
                |it| matches!(it, Some(Error::Ledger(LedgerError::Unavailable(_))));
            assert!(
                is_unavailable(message.err()) && is_unavailable(transaction.err()),
                "{answers:?}"
            );
        }
    }
}

#[tokio::test]
async fn a_payment_whose_record_is_pruned_is_too_old_to_know_and_has_not_failed() {
    let network = TestNetwork::start(Behaviour::Pruned);
    let payment = network.transfer(0, 7, 0, 1);
    network.chains[0].finalize(vec![Item::Transaction(payment.clone())]);
    network.chains[0].finalize(Vec::new());
    assert_eq!(client(&network).send(payment).await, Err(Error::TooOld(7)));
}

#[tokio::test]
async fn a_not_yet_that_was_asked_for_before_the_refusals_does_not_make_a_payment_invalid() {
    let network = TestNetwork::start(Behaviour::Early);
    let payment = network.transfer(0, 7, 0, 1);
    network.chains[0].finalize(vec![Item::Transaction(payment.clone())]);
    network.chains[0].finalize(Vec::new());
    let accepted = client(&network).send(payment).await.unwrap();
    assert_eq!(accepted.messages[0].id, first_message());
}

#[tokio::test]
async fn a_byzantine_and_a_stale_replica_cannot_show_the_balance_from_before_a_payment() {
    let network = TestNetwork::start(Behaviour::Stale);
    network.chains[0].finalize(vec![Item::Transaction(network.transfer(0, 0, 0, 5))]);
    let source_head = network.chains[0].state.lock().account(AccountId(0)).unwrap();
    let batch = client(&network).account(LedgerId(0), AccountId(0)).await.unwrap();
    assert_eq!(batch.balances, source_head.balances);
}

#[tokio::test]
async fn a_byzantine_and_a_stale_replica_cannot_call_a_new_accounts_transaction_invalid() {
    let network = TestNetwork::start(Behaviour::Stale);
    let open = |account| {
        let (action, account) = (Action::Open { key: owner().verifying_key() }, AccountId(account));
        Transaction::sign(network.file.id(), LedgerId(0), account, 0, action, &owner()).unwrap()
    };
    network.chains[0].finalize(vec![Item::Transaction(open(0))]);
    // The first number after the funded accounts is the example contract's.
    let accepted = client(&network).send(open(ACCOUNTS + 1)).await.unwrap();
    assert_eq!(accepted.verdict, TransactionResult::Opened(AccountId(ACCOUNTS + 2)));
}

#[tokio::test]
async fn a_byzantine_and_a_stale_replica_cannot_show_a_lane_as_it_was() {
    let network = TestNetwork::start(Behaviour::Stale);
    network.chains[0].finalize(vec![Item::Transaction(network.transfer(0, 0, 0, 5))]);
    network.deliver();
    let lanes = client(&network).inbound(LedgerId(1)).await.unwrap();
    assert_eq!(lanes[0].cursor, Sequence(1));
}

#[tokio::test]
async fn half_of_a_ledger_cannot_tell_the_state_of_its_lanes() {
    let network = TestNetwork::start(Behaviour::CutOff(2));
    let lanes = client(&network).inbound(LedgerId(1)).await;
    assert!(matches!(lanes, Err(Error::Ledger(LedgerError::Unavailable(_)))), "{lanes:?}");
}

#[tokio::test]
async fn two_wallets_that_sign_the_same_payment_are_not_both_told_that_they_paid() {
    let network = TestNetwork::start(Behaviour::Honest);
    let (client, action) = (client(&network), network.transfer(0, 0, 0, 5).action().clone());
    let wallet = async || client.wallet(LedgerId(0), AccountId(0), owner()).await.unwrap();
    let [first, second] = [wallet().await, wallet().await].map(|mut it| it.sign(action.clone()));
    client.send(first.unwrap()).await.unwrap();
    assert!(client.send(second.unwrap()).await.is_err());
}

#[tokio::test]
async fn a_rival_from_before_a_recovery_counts_only_if_the_ledger_has_kept_it() {
    let network = TestNetwork::start(Behaviour::Replayer);
    for nonce in [0, 1] {
        network.chains[0].finalize(vec![Item::Transaction(network.transfer(0, nonce, 0, 1))]);
    }
    network.chains[0].restore(2);
    let client = client(&network);
    // Each lookup begins at the next replica.
    for _ in 0..4 {
        let lost = client.rival(&network.transfer(0, 1, 0, 500)).await;
        assert_eq!(lost, Err(LedgerError::NotYet.into()));
    }
    assert!(client.rival(&network.transfer(0, 0, 0, 500)).await.unwrap().is_some());
}
