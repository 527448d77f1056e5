//! The client against real sockets and real books, with one bad replica in each ledger.

mod answers;
mod chain;
mod examine;
mod replica;
mod world;

use std::time::Duration;

use futures::{StreamExt, future::join_all};
use replica::Conduct::{self, Censor, Dead, Forger, Honest, Mute};
use tidewater_connector::{LedgerError, connect_all};
use tidewater_ledger_client::{Client, Error, Event, MessageStatus, Session, SessionOptions};
use tidewater_ledger_rpc::pb::Declined;
use tidewater_ledger_state::{AccountId, Item, MessageError, Outcome};
use tidewater_net::Dialer;
use tidewater_protocol::{Epoch, Height, LedgerId, Sequence};
use world::{ACCOUNTS, World};

async fn whatever_one_replica_does(claim: impl AsyncFn(World)) {
    let check = async |conduct: Conduct| {
        let held =
            tokio::time::timeout(Duration::from_secs(60), claim(World::start(conduct))).await;
        assert!(held.is_ok(), "it never ended beside a replica that is {conduct:?}");
    };
    join_all([Honest, Dead, Mute, Censor, Forger].map(check)).await;
}

#[tokio::test]
async fn a_session_learns_each_acceptance_and_each_receipt_once() {
    whatever_one_replica_does(async |world| {
        let options = SessionOptions::default();
        let (session, mut events) = Session::start(&world.network, &Dialer::anonymous(), options);
        for tag in 0..40 {
            let to = if tag == 5 { u64::MAX } else { 0 };
            session.submit(world.transfer(tag % ACCOUNTS, tag, to, 1), tag).unwrap();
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
                world.deliver();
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
    whatever_one_replica_does(async |world| {
        let client = Client::new(&world.network, &Dialer::anonymous());
        let balance = async || client.account(LedgerId(0), AccountId(0)).await.unwrap().balances[0];
        let before = balance().await;
        client.send(world.transfer(1, 0, 0, 1)).await.unwrap();
        let first = client.send(world.transfer(0, 0, 0, 5)).await.unwrap();
        world.chains[0].finalize(Vec::new());
        assert_eq!(client.send(world.transfer(0, 0, 0, 5)).await.unwrap(), first);
        assert_eq!(balance().await, before - 5);

        let message = &first.messages[0];
        assert_eq!(client.status(message.id).await, Ok(MessageStatus::Pending));
        world.deliver();
        let outcome = client.receipt(message).await.unwrap().outcome();
        assert_eq!(outcome, Ok((message.clone(), Outcome::Delivered)));
    })
    .await;
}

#[tokio::test]
async fn what_cannot_take_effect_ends_with_its_reason() {
    whatever_one_replica_does(async |world| {
        let client = Client::new(&world.network, &Dialer::anonymous());
        let overdraft = client.send(world.transfer(0, 0, 0, u64::MAX)).await;
        assert!(matches!(overdraft, Err(Error::Rejected(_))), "{overdraft:?}");
        let rival = client.send(world.transfer(0, 0, 0, 1)).await;
        assert!(matches!(rival, Err(Error::TurnedAway(Declined::NonceUsed, _))), "{rival:?}");
        let nobody = client.send(world.transfer(400, 0, 0, 1)).await;
        assert!(matches!(nobody, Err(Error::TurnedAway(Declined::Invalid, _))), "{nobody:?}");
    })
    .await;
}

#[tokio::test]
async fn a_source_yields_only_what_is_final() {
    whatever_one_replica_does(async |world| {
        let (sources, _) = connect_all(&world.network, &Dialer::anonymous(), 0);
        let (source, chain) = (&sources[0], &world.chains[0]);
        let mut checkpoints = source.checkpoints(false);
        for nonce in 0..10 {
            chain.finalize(vec![Item::Transaction(world.transfer(0, nonce, 0, 1))]);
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
    whatever_one_replica_does(async |world| {
        for nonce in 0..10 {
            world.chains[0].finalize(vec![Item::Transaction(world.transfer(0, nonce, 0, 1))]);
        }
        let client = Client::new(&world.network, &Dialer::anonymous());
        let blocks = client.blocks(LedgerId(0), Some(Height(1))).unwrap().take(11);
        let seen = blocks.map(|block| (block.finality.proof().clone(), block.entries));
        assert_eq!(seen.collect::<Vec<_>>().await, *world.chains[0].history.borrow());
    })
    .await;
}

#[tokio::test]
async fn a_handover_is_certified_on_the_word_of_two_slow_replicas_and_never_of_one() {
    for (conduct, certified) in [(Conduct::Stale, 1), (Forger, 0)] {
        let world = World::start(conduct);
        let (sources, _) = connect_all(&world.network, &Dialer::anonymous(), 0);
        assert_eq!(sources[0].handovers(Epoch(0)).await.unwrap().certified.len(), certified);
    }
}

#[tokio::test]
async fn a_quick_replica_cannot_answer_a_read_with_fewer_messages_than_fit() {
    let world = World::start(Conduct::Starver);
    let transfers = (0..10).map(|nonce| Item::Transaction(world.transfer(0, nonce, 0, 1)));
    world.chains[0].finalize(transfers.collect());
    let (sources, _) = connect_all(&world.network, &Dialer::anonymous(), 0);
    let head = world.chains[0].tip().header.outbound[1];
    for end in [6, 10, 99] {
        let read = sources[0].read(LedgerId(1), Sequence(2)..Sequence(end), head, 1536 << 10);
        assert_eq!(read.await.unwrap().messages, world.chains[0].run(2, end.min(10)));
    }
}

#[tokio::test]
async fn no_replica_decides_on_a_lanes_claims_for_good() {
    let world = World::start(Conduct::Starver);
    let (_, destinations) = connect_all(&world.network, &Dialer::anonymous(), 0);
    let granted = async {
        while destinations[1].claim(LedgerId(0), 9).await.unwrap().is_none() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), granted).await.expect("a grant");
}
