//! A receipt is about the sender's own bytes, and "no" is never the word of too few replicas.

use tidewater_connector::LedgerError;
use tidewater_ledger_client::{
    Client, Error, Event, MessageStatus, Session, SessionOptions, TransactionId,
};
use tidewater_ledger_state::{AccountId, Action, Item, Transaction, TransactionResult};
use tidewater_net::Dialer;
use tidewater_protocol::{LedgerId, MessageId, Sequence};

use crate::{
    replica::Conduct,
    whatever_one_replica_does,
    world::{ACCOUNTS, World, owner},
};

fn client(world: &World) -> Client {
    Client::new(&world.network, &Dialer::anonymous())
}

fn first_message() -> MessageId {
    "0/1/0".parse().expect("a name")
}

#[tokio::test]
async fn the_receipt_of_other_bytes_with_the_same_number_is_not_ours() {
    whatever_one_replica_does(async |world| {
        world.deliver_from(&world.other_history(vec![world.transfer(0, 0, 0, 1)]));
        let client = client(&world);
        let accepted = client.send(world.transfer(0, 0, 0, 500)).await.unwrap();
        let receipt = client.receipt(&accepted.messages[0]).await;
        assert_eq!(receipt, Err(Error::Displaced(first_message())));
    })
    .await;
}

#[tokio::test]
async fn a_session_tells_its_own_messages_in_a_forged_tree_from_those_that_were_displaced() {
    whatever_one_replica_does(async |world| {
        let options = SessionOptions::default();
        let (session, mut events) = Session::start(&world.network, &Dialer::anonymous(), options);
        let ours = [0, 1].map(|nonce| world.transfer(0, nonce, 0, 10 + nonce));
        for (tag, transaction) in (0..).zip(&ours) {
            session.submit(transaction.clone(), tag).unwrap();
            assert_eq!(events.recv().await.unwrap().events[0].tag(), Some(tag));
        }
        let forged = vec![world.transfer(0, 0, 0, 999), ours[1].clone()];
        world.deliver_from(&world.other_history(forged));

        let mut told = Vec::new();
        while told.len() < 2 {
            told.extend(events.recv().await.unwrap().events);
        }
        assert!(told.contains(&Event::Displaced(first_message())), "{told:?}");
        let is_second = |event: &Event| matches!(event, Event::Receipts { sequences, .. } if *sequences == (Sequence(1)..Sequence(2)));
        assert!(told.iter().any(is_second), "{told:?}");
    })
    .await;
}

#[tokio::test]
async fn not_yet_takes_a_quorum_of_replicas() {
    for cut_off in 1..=3 {
        let world = World::start(Conduct::CutOff(cut_off));
        let (client, id) = (client(&world), TransactionId::of(&world.transfer(0, 0, 0, 1)));
        let message = client.status(first_message()).await;
        let transaction = client.transaction_by_id(id).await;
        let answers = (message.clone(), transaction.clone());
        if cut_off == 3 {
            assert_eq!(answers, (Ok(MessageStatus::Pending), Err(LedgerError::NotYet.into())));
        } else {
            let is_unavailable =
                |it| matches!(it, Some(Error::Unanswered(LedgerError::Unavailable(_))));
            assert!(
                is_unavailable(message.err()) && is_unavailable(transaction.err()),
                "{answers:?}"
            );
        }
    }
}

#[tokio::test]
async fn a_payment_whose_record_is_pruned_is_too_old_to_know_and_has_not_failed() {
    let world = World::start(Conduct::Pruned);
    let payment = world.transfer(0, 7, 0, 1);
    world.chains[0].finalize(vec![Item::Transaction(payment.clone())]);
    world.chains[0].finalize(Vec::new());
    assert_eq!(client(&world).send(payment).await, Err(Error::TooOld(7)));
}

#[tokio::test]
async fn a_not_yet_that_was_asked_for_before_the_refusals_turns_no_payment_away() {
    let world = World::start(Conduct::Early);
    let payment = world.transfer(0, 7, 0, 1);
    world.chains[0].finalize(vec![Item::Transaction(payment.clone())]);
    world.chains[0].finalize(Vec::new());
    let accepted = client(&world).send(payment).await.unwrap();
    assert_eq!(accepted.messages[0].id, first_message());
}

#[tokio::test]
async fn a_liar_and_a_stale_replica_cannot_show_the_balance_from_before_a_payment() {
    let world = World::start(Conduct::Stale);
    world.chains[0].finalize(vec![Item::Transaction(world.transfer(0, 0, 0, 5))]);
    let truth = world.chains[0].books.lock().account(AccountId(0)).unwrap();
    let told = client(&world).account(LedgerId(0), AccountId(0)).await.unwrap();
    assert_eq!(told.balances, truth.balances);
}

#[tokio::test]
async fn a_liar_and_a_stale_replica_cannot_call_a_new_accounts_transaction_invalid() {
    let world = World::start(Conduct::Stale);
    let open = |account| {
        let (action, account) = (Action::Open { key: owner().verifying_key() }, AccountId(account));
        Transaction::sign(world.network.id(), LedgerId(0), account, 0, action, &owner()).unwrap()
    };
    world.chains[0].finalize(vec![Item::Transaction(open(0))]);
    // The first number after the funded accounts is the example contract's.
    let accepted = client(&world).send(open(ACCOUNTS + 1)).await.unwrap();
    assert_eq!(accepted.verdict, TransactionResult::Opened(AccountId(ACCOUNTS + 2)));
}
