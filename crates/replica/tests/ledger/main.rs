//! One ledger, put through what its replicas promise to survive. A test that hangs fails.

#![allow(clippy::unwrap_used, reason = "a test may panic anywhere")]

mod liars;
mod rig;

use std::sync::atomic::Ordering::Relaxed;

use rig::{FLOODER, HERE, THERE, play};
use tidewater_proof::{Refusal, Submission};
use tidewater_replica::{Relayed, Standing};

#[test]
fn a_transaction_sent_to_every_replica_pays_once() {
    play(async |rig| {
        let transfer = rig.transfer();
        for index in 0..4 {
            assert!(rig.replica(index).submit(vec![transfer.clone()]).await.is_empty());
        }
        rig.pay_through(0).await;
    });
}

#[test]
fn the_whole_ledger_loses_power_and_goes_on() {
    play(async |rig| {
        for round in 0..5 {
            rig.pay_through(round % 4).await;
            for index in 0..4 {
                rig.crash(index).await;
            }
            for index in 0..4 {
                rig.start(index).await;
            }
        }
        rig.pay_through(0).await;
    });
}

#[test]
fn a_ledger_goes_on_when_its_fast_clocks_are_put_right() {
    const HOUR_MS: u64 = 3_600_000;
    play(async |rig| {
        for fast_ms in [HOUR_MS, 0] {
            rig.fast_ms.store(fast_ms, Relaxed);
            rig.sleep(5000).await;
            rig.pay_through(0).await;
            let tip = rig.replica(0).tip().borrow().clone().unwrap();
            assert!(tip.finality.header().time_ms >= HOUR_MS);
        }
    });
}

#[test]
fn an_idle_ledger_that_restarts_as_a_whole_cuts_a_fresh_checkpoint() {
    play(async |rig| {
        rig.pay_through(0).await;
        rig.sleep(3000).await;
        for index in 0..4 {
            rig.crash(index).await;
        }
        for index in 0..4 {
            rig.start(index).await;
        }
        let (mut sealed, idle_ms) = (rig.replica(0).sealed(), rig.now_ms());
        loop {
            let tip = sealed.recv().await.unwrap();
            if tip.finality.header().is_checkpoint && tip.block.time_ms >= idle_ms {
                break;
            }
        }
    });
}

#[test]
fn a_replica_that_lagged_takes_over_from_one_that_died() {
    play(async |rig| {
        rig.pay_through(0).await;
        rig.crash(3).await;
        rig.pay_through(0).await;
        rig.crash(2).await;
        rig.start(3).await;
        rig.pay_through(3).await;
    });
}

#[test]
fn each_replica_in_turn_loses_its_disk_after_its_peers_have_pruned() {
    play(async |rig| {
        for index in 0..4 {
            rig.pay_through(index).await;
            rig.crash(index).await;
            rig.wipe(index);
            rig.sleep(40_000).await;
            rig.start(index as u16).await;
            rig.pay_through(index).await;
        }
    });
}

#[test]
fn a_replica_without_peers_answers_nothing() {
    play(async |rig| {
        rig.pay_through(0).await;
        for index in 0..4 {
            rig.crash(index).await;
        }
        rig.start(0).await;
        rig.sleep(20_000).await;
        assert!(rig.replica(0).tip().borrow().is_none());
    });
}

#[test]
fn deliveries_that_arrive_out_of_order_are_applied_in_order() {
    play(async |rig| {
        let mut source = rig.network.source(THERE);
        for _ in 0..10 {
            source.send(HERE, b"not a body, so refused");
        }
        let checkpoint = source.cut().checkpoint();
        let (replica, mut standing) = (rig.replica(0).clone(), Standing::default());
        let mut relay =
            async |delivery| replica.relay(Submission::Delivery(delivery), &mut standing).await;

        assert_eq!(relay(source.delivery(&checkpoint, HERE, 4..10)).await, Relayed::Taken);
        assert_eq!(relay(source.delivery(&checkpoint, HERE, 5..7)).await, Relayed::Redundant);
        rig.sleep(2000).await;
        assert_eq!(replica.books().header().applied[1], 0);

        let mut forged = source.delivery(&checkpoint, HERE, 0..5);
        forged.certificate.checkpoint.height.0 += 1;
        assert_eq!(relay(forged).await, Relayed::Refused(Refusal::BadSignature));
        assert_eq!(relay(source.delivery(&checkpoint, HERE, 0..5)).await, Relayed::Taken);
        rig.sleep(2000).await;
        assert_eq!(rig.replica(1).books().header().applied[1], 10);
    });
}

#[test]
fn a_relayer_that_was_caught_once_is_not_shut_out_by_one_that_floods() {
    play(async |rig| {
        let mut source = rig.network.source(THERE);
        source.send(HERE, b"not a body, so refused");
        let checkpoint = source.cut().checkpoint();
        let honest = source.delivery(&checkpoint, HERE, 0..1);
        let mut forged = honest.clone();
        forged.certificate.checkpoint.height.0 += 1;
        let relay = async |delivery| {
            rig.replica(0).relay(Submission::Delivery(delivery), &mut Standing::Caught).await
        };
        let verdicts = tokio::join!(relay(forged), relay(honest));
        assert_eq!(verdicts, (Relayed::Refused(Refusal::BadSignature), Relayed::Taken));
    });
}

#[test]
fn a_relayer_is_not_blamed_for_acknowledging_what_a_lagging_replica_has_yet_to_send() {
    play(async |rig| {
        let mut source = rig.network.source(THERE);
        source.applied[HERE.index()] = 1;
        let checkpoint = source.cut().checkpoint();
        let early = Submission::Acknowledgement(source.certify(&checkpoint));
        let mut standing = Standing::Proven;
        let verdict = rig.replica(0).relay(early, &mut standing).await;
        assert_eq!(verdict, Relayed::Refused(Refusal::NeverSent { found: 1, sent: 0 }));
        assert_eq!(standing, Standing::Proven);
    });
}

#[test]
fn a_replica_that_floods_crowds_out_no_other_replicas_signature() {
    play(async |rig| {
        rig.pay_through(0).await;
        rig.crash(FLOODER.into()).await;
        rig.is_flooded.store(true, Relaxed);
        for index in 0..3 {
            rig.pay_through(index).await;
        }
    });
}

#[test]
fn a_delivery_left_at_one_door_is_applied_though_the_other_leaders_lack_it_or_are_dead() {
    play(async |rig| {
        let mut source = rig.network.source(THERE);
        rig.pay_through(0).await;
        for sequence in 0..12 {
            if sequence == 6 {
                rig.crash(3).await;
            }
            source.send(HERE, b"not a body, so refused");
            let checkpoint = source.cut().checkpoint();
            let delivery = source.delivery(&checkpoint, HERE, sequence..sequence + 1);
            let (door, standing) = (rig.replica(sequence as usize % 3), &mut Standing::Proven);
            assert_eq!(door.relay(Submission::Delivery(delivery), standing).await, Relayed::Taken);
            while (0..3).any(|index| rig.replica(index).books().header().applied[1] <= sequence) {
                rig.sleep(30).await;
            }
        }
    });
}

#[test]
fn a_delivery_is_taken_even_if_no_block_is_ever_made() {
    play(async |rig| {
        let mut source = rig.network.source(THERE);
        rig.pay_through(0).await;
        rig.tamper(|_, _, _| None);
        rig.sleep(2000).await;
        source.send(HERE, b"not a body, so refused");
        let checkpoint = source.cut().checkpoint();
        for index in 0..4 {
            let delivery = Submission::Delivery(source.delivery(&checkpoint, HERE, 0..1));
            let verdict = rig.replica(index).relay(delivery, &mut Standing::Proven).await;
            assert_eq!(verdict, Relayed::Taken);
        }
    });
}
