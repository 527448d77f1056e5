//! Tests that a ledger survives power failures, lost disks, wrong clocks and floods, and pays only
//! once.

use std::sync::atomic::Ordering::Relaxed;

use tidewater_ledger_node::message::{Answer, Frame};
use tidewater_protocol::Sequence;
use tidewater_server::FinalChain;

use crate::cluster::{FLOODER, HERE, Rig, play};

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
fn a_ledger_proves_its_first_checkpoint_after_pruning_it_and_losing_every_disk_in_turn() {
    play(async |rig| {
        let trail = |rig: &Rig, index: usize| {
            let tip = rig.replica(index).tip().borrow().clone().unwrap();
            tip.finality.header().outbound[HERE.index()]
        };
        rig.pay_through(0).await;
        let first = trail(rig, 0);
        while trail(rig, 0).size < 150 {
            rig.pay_through(0).await;
        }
        for index in 0..4 {
            rig.crash(index).await;
            rig.wipe(index);
            rig.sleep(40_000).await;
            rig.start(index as u16).await;
            rig.pay_through(index).await;
            rig.sleep(5000).await;
        }
        for index in 0..4 {
            let (store, last) = (rig.replica(index).store(), trail(rig, index));
            let message = store.excerpt(HERE, Sequence(0)..Sequence(1), last.size, 100);
            assert!(message.unwrap().here().is_none());
            let proof = store.consistency(HERE, first.size, last.size).unwrap().here();
            proof.unwrap().verify(&first, &last).unwrap();
        }
    });
}

#[test]
fn a_ledger_that_has_pruned_recovers_from_a_flipped_bit_on_three_replicas_or_on_all() {
    let alike = ["identity", "blocks", "history", "snapshot"].map(|kind| vec![(kind, 30); 3]);
    let all = vec![("snapshot", 0), ("history", 20), ("blocks", 70), ("snapshot", 50)];
    for damage in alike.into_iter().chain([all]) {
        play(async |rig| {
            for _ in 0..8 {
                rig.pay_through(0).await;
                rig.sleep(3000).await;
            }
            assert!(rig.replica(3).store().oldest().0 > 1);
            for index in 0..4 {
                rig.crash(index).await;
            }
            for (index, (kind, percent)) in damage.iter().enumerate() {
                rig.damage(index, kind, *percent);
            }
            for index in 0..4 {
                rig.start(index).await;
            }
            rig.pay_through(0).await;
            while (0..4).any(|index| rig.replica(index).store().salvageable().is_some()) {
                rig.sleep(500).await;
            }
        });
    }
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
fn a_replica_that_its_ledger_has_left_behind_knows_it_until_it_has_caught_up() {
    play(async |rig| {
        rig.pay_through(0).await;
        let is_status = |it: &Frame| matches!(it, Frame::Answer(_, Answer::Status(_)));
        rig.tamper(move |_, to, frame| (to != 3 || is_status(&frame)).then_some(frame));
        rig.sleep(6000).await;
        assert_eq!(
            [0, 1, 2, 3].map(|it| rig.replica(it).is_lagging()),
            [false, false, false, true]
        );
        rig.tamper(|_, _, frame| Some(frame));
        rig.sleep(6000).await;
        assert!(!rig.replica(3).is_lagging());
    });
}
