//! Tests of the client over real sockets and real ledger state, with one faulty replica in each
//! ledger.

mod answers;
mod chain;
mod forks;
mod history;
mod lane_diff;
mod lane_excerpts;
mod network;
mod proof_file;
mod repeats;
mod replica;
mod restore;

use std::time::Duration;

use futures::{StreamExt, future::join_all};
use network::{ACCOUNTS, TestNetwork};
use replica::Behaviour::{self, Censor, Dead, Forger, Honest, Silent};
use tidewater_connector::{LedgerError, connect_all};
use tidewater_ledger_client::{Client, Error, Event, MessageStatus, Session, SessionOptions};
use tidewater_ledger_rpc::pb::Declined;
use tidewater_ledger_state::{AccountId, Item, MessageError, Outcome};
use tidewater_net::Dialer;
use tidewater_protocol::{Epoch, Height, LedgerId, Sequence};

async fn whatever_one_replica_does(claim: impl AsyncFn(TestNetwork)) {
    let check = async |behaviour: Behaviour| {
        let held =
            tokio::time::timeout(Duration::from_secs(60), claim(TestNetwork::start(behaviour)))
                .await;
        assert!(held.is_ok(), "it never ended beside a replica that is {behaviour:?}");
    };
    join_all([Honest, Dead, Silent, Censor, Forger].map(check)).await;
}

#[tokio::test]
async fn a_session_learns_each_acceptance_and_each_receipt_once() {
    whatever_one_replica_does(async |network| {
        let options = SessionOptions::default();
        let (session, mut events) = Session::start(&network.file, &Dialer::anonymous(), options);
        for tag in 0..40 {
            let to = if tag == 5 { u64::MAX } else { 0 };
            session.submit(network.transfer(tag % ACCOUNTS, tag, to, 1), tag).unwrap();
        }
        let (mut accepted, mut applied, mut refused) = (Vec::new(), Vec::new(), Vec::new());
        while applied.len() < 40 {
            for event in events.recv().await.unwrap().events {
                match event {
                    Event::Accepted { tag, messages, .. } => {
                        accepted.push((tag, messages[0].sequence))
                    }
                    Event::Receipts { sequences, refusals, .. } => {
                        applied.extend(sequences.start.0..sequences.end.0);
                        refused.extend(refusals);
                    }
                    other => panic!("{other:?}"),
                }
            }
            if accepted.len() == 40 && applied.is_empty() {
                network.deliver();
            }
        }
        accepted.sort();
        assert!(accepted.iter().map(|(tag, _)| *tag).eq(0..40));
        assert_eq!(applied, Vec::from_iter(0..40));
        assert_eq!(refused, [(accepted[5].1, MessageError::UnknownRecipient)]);
        assert_eq!(session.pending(), 0);
    })
    .await;
}

#[tokio::test]
async fn sending_again_gives_the_same_answer_and_pays_once() {
    whatever_one_replica_does(async |network| {
        let client = Client::new(&network.file, &Dialer::anonymous());
        let balance = async || client.account(LedgerId(0), AccountId(0)).await.unwrap().balances[0];
        let before = balance().await;
        client.send(network.transfer(1, 0, 0, 1)).await.unwrap();
        let first = client.send(network.transfer(0, 0, 0, 5)).await.unwrap();
        network.chains[0].finalize(Vec::new());
        assert_eq!(client.send(network.transfer(0, 0, 0, 5)).await.unwrap(), first);
        assert_eq!(balance().await, before - 5);

        let message = &first.messages[0];
        assert_eq!(client.status(message.id).await, Ok(MessageStatus::Pending));
        network.deliver();
        let outcome = client.receipt(message).await.unwrap().outcome();
        assert_eq!(outcome, Ok((message.clone(), Outcome::Delivered)));
    })
    .await;
}

#[tokio::test]
async fn what_cannot_take_effect_ends_with_its_reason() {
    whatever_one_replica_does(async |network| {
        let client = Client::new(&network.file, &Dialer::anonymous());
        let overdraft = client.send(network.transfer(0, 0, 0, u64::MAX.into())).await;
        assert!(matches!(overdraft, Err(Error::Failed(_))), "{overdraft:?}");
        let rival = client.send(network.transfer(0, 0, 0, 1)).await;
        assert!(matches!(rival, Err(Error::Invalid(Declined::NonceUsed, _))), "{rival:?}");
        let nobody = client.send(network.transfer(u64::MAX, 0, 0, 1)).await;
        assert!(matches!(nobody, Err(Error::Invalid(Declined::Invalid, _))), "{nobody:?}");
    })
    .await;
}

#[tokio::test]
async fn a_source_yields_only_what_is_final() {
    whatever_one_replica_does(async |network| {
        let (sources, _) = connect_all(&network.file, &Dialer::anonymous(), 0);
        let (source, chain) = (&sources[0], &network.chains[0]);
        let mut checkpoints = source.checkpoints(false);
        for nonce in 0..10 {
            chain.finalize(vec![Item::Transaction(network.transfer(0, nonce, 0, 1))]);
            assert_eq!(*checkpoints.next().await.unwrap().finality.proof(), chain.tip());
        }
        let tip = chain.tip();
        assert_eq!(*source.header_at(tip.header.height).await.unwrap().proof(), tip);
        assert_eq!(source.header_at(Height(99)).await, Err(LedgerError::NotYet));
        let read = source.read(LedgerId(1), Sequence(2)..Sequence(6), tip.header.outbound[1], 4096);
        assert_eq!(read.await.unwrap().messages, chain.run(2, 6));
    })
    .await;
}

#[tokio::test]
async fn blocks_are_followed_without_a_gap() {
    whatever_one_replica_does(async |network| {
        for nonce in 0..10 {
            network.chains[0].finalize(vec![Item::Transaction(network.transfer(0, nonce, 0, 1))]);
        }
        let client = Client::new(&network.file, &Dialer::anonymous());
        let blocks = client.blocks(LedgerId(0), Some(Height(1))).unwrap().take(11);
        let seen = blocks.map(|block| (block.finality.proof().clone(), block.entries));
        let seen = seen.collect::<Vec<_>>().await;
        let history = network.chains[0].history.borrow().clone();
        assert_eq!(
            seen,
            Vec::from_iter(history.into_iter().map(|(it, events)| (it, events.to_vec())))
        );
    })
    .await;
}

#[tokio::test]
async fn a_handover_is_certified_on_the_word_of_two_slow_replicas_and_never_of_one() {
    for (behaviour, certified) in [(Behaviour::Stale, 1), (Forger, 0)] {
        let network = TestNetwork::start(behaviour);
        let (sources, _) = connect_all(&network.file, &Dialer::anonymous(), 0);
        assert_eq!(sources[0].handovers(Epoch(0)).await.unwrap().certified.len(), certified);
    }
}

#[tokio::test]
async fn a_quick_replica_cannot_answer_a_read_with_fewer_messages_than_fit() {
    let network = TestNetwork::start(Behaviour::Throttler);
    let transfers = (0..10).map(|nonce| Item::Transaction(network.transfer(0, nonce, 0, 1)));
    network.chains[0].finalize(transfers.collect());
    let (sources, _) = connect_all(&network.file, &Dialer::anonymous(), 0);
    let head = network.chains[0].tip().header.outbound[1];
    for end in [6, 10, 99] {
        let read = sources[0].read(LedgerId(1), Sequence(2)..Sequence(end), head, 1536 << 10);
        assert_eq!(read.await.unwrap().messages, network.chains[0].run(2, end.min(10)));
    }
}

#[tokio::test]
async fn no_replica_decides_on_a_lanes_claims_for_good() {
    let network = TestNetwork::start(Behaviour::Throttler);
    let (_, destinations) = connect_all(&network.file, &Dialer::anonymous(), 0);
    let granted = async {
        while destinations[1].claim(LedgerId(0), 9, None).await.unwrap().is_none() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), granted).await.expect("a grant");
}

#[tokio::test]
async fn a_slow_claim_is_not_repeated_at_another_replica() {
    use tidewater_connector::replicas::{Replicas, Route};

    let network = TestNetwork::start(Behaviour::Throttler);
    let replicas = Replicas::new(&network.file, LedgerId(1), &Dialer::anonymous(), 0);
    let asked = std::cell::Cell::new(0);
    let slow = async |_| {
        asked.set(asked.get() + 1);
        tokio::time::sleep(Duration::from_millis(150)).await;
        Ok(())
    };
    replicas.ask(Route::Shared(0), slow).await.unwrap();
    assert_eq!(asked.get(), 1);
}
