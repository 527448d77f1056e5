//! Tests that a ledger survives power failures, lost disks, wrong clocks and floods, and pays only
//! once.

use std::sync::atomic::Ordering::Relaxed;

use tidewater_ledger_node::hooks::message::{Frame, PeerResponse};
use tidewater_protocol::Sequence;
use tidewater_server::FinalChain;

use crate::cluster::{Cluster, FLOODER, HERE, run_test};

#[test]
fn a_transaction_sent_to_every_replica_pays_once() {
    run_test(async |cluster| {
        let transfer = cluster.transfer();
        for index in 0..4 {
            assert!(cluster.replica(index).submit(vec![transfer.clone()]).await.is_empty());
        }
        cluster.pay_through(0).await;
    });
}

#[test]
fn the_whole_ledger_loses_power_and_goes_on() {
    run_test(async |cluster| {
        for round in 0..5 {
            cluster.pay_through(round % 4).await;
            for index in 0..4 {
                cluster.crash(index).await;
            }
            for index in 0..4 {
                cluster.start(index).await;
            }
        }
        cluster.pay_through(0).await;
    });
}

#[test]
fn a_ledger_goes_on_when_its_fast_clocks_are_put_right() {
    const HOUR_MS: u64 = 3_600_000;
    run_test(async |cluster| {
        for fast_ms in [HOUR_MS, 0] {
            cluster.fast_ms.store(fast_ms, Relaxed);
            cluster.sleep(5000).await;
            cluster.pay_through(0).await;
            let tip = cluster.replica(0).tip().borrow().clone().unwrap();
            assert!(tip.finality.header().time_ms >= HOUR_MS);
        }
    });
}

#[test]
fn an_idle_ledger_that_restarts_as_a_whole_cuts_a_fresh_checkpoint() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        cluster.sleep(3000).await;
        for index in 0..4 {
            cluster.crash(index).await;
        }
        for index in 0..4 {
            cluster.start(index).await;
        }
        let (mut sealed, idle_ms) = (cluster.replica(0).sealed(), cluster.now_ms());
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
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        cluster.crash(3).await;
        cluster.pay_through(0).await;
        cluster.crash(2).await;
        cluster.start(3).await;
        cluster.pay_through(3).await;
    });
}

#[test]
fn each_replica_in_turn_loses_its_disk_after_its_peers_have_pruned() {
    run_test(async |cluster| {
        for index in 0..4 {
            cluster.pay_through(index).await;
            cluster.crash(index).await;
            cluster.wipe(index);
            cluster.sleep(40_000).await;
            cluster.start(index as u16).await;
            cluster.pay_through(index).await;
        }
    });
}

#[test]
fn a_ledger_proves_its_first_checkpoint_after_pruning_it_and_losing_every_disk_in_turn() {
    run_test(async |cluster| {
        let trail = |cluster: &Cluster, index: usize| {
            let tip = cluster.replica(index).tip().borrow().clone().unwrap();
            tip.finality.header().outbound[HERE.index()]
        };
        cluster.pay_through(0).await;
        let first = trail(cluster, 0);
        // A new disk gets back the messages that its peers hold, so they must have pruned the first.
        let holds_first = |cluster: &Cluster, index: usize| {
            let store = cluster.replica(index).store();
            store.read_messages(HERE, Sequence(0)..Sequence(1), 1, 100).unwrap().found().is_some()
        };
        while trail(cluster, 0).size < 150 || (0..4).any(|index| holds_first(cluster, index)) {
            cluster.pay_through(0).await;
        }
        for index in 0..4 {
            cluster.crash(index).await;
            cluster.wipe(index);
            cluster.sleep(40_000).await;
            cluster.start(index as u16).await;
            cluster.pay_through(index).await;
            cluster.sleep(5000).await;
        }
        for index in 0..4 {
            let (store, last) = (cluster.replica(index).store(), trail(cluster, index));
            let message = store.read_messages(HERE, Sequence(0)..Sequence(1), last.size, 100);
            assert!(message.unwrap().found().is_none());
            let proof = store.consistency(HERE, first.size, last.size).unwrap().found();
            proof.unwrap().verify(&first, &last).unwrap();
        }
    });
}

#[test]
fn a_ledger_that_has_pruned_recovers_from_a_flipped_bit_on_three_replicas_or_on_all() {
    let alike = ["identity", "blocks", "history", "snapshot"].map(|kind| vec![(kind, 30); 3]);
    let all = vec![("snapshot", 0), ("history", 20), ("blocks", 70), ("snapshot", 50)];
    for damage in alike.into_iter().chain([all]) {
        run_test(async |cluster| {
            for _ in 0..8 {
                cluster.pay_through(0).await;
                cluster.sleep(3000).await;
            }
            assert!(cluster.replica(3).store().oldest().0 > 1);
            for index in 0..4 {
                cluster.crash(index).await;
            }
            for (index, (kind, percent)) in damage.iter().enumerate() {
                cluster.damage(index, kind, *percent);
            }
            for index in 0..4 {
                cluster.start(index).await;
            }
            cluster.pay_through(0).await;
            while (0..4).any(|index| cluster.replica(index).store().salvageable().is_some()) {
                cluster.sleep(500).await;
            }
        });
    }
}

#[test]
fn a_replica_without_peers_answers_nothing() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        for index in 0..4 {
            cluster.crash(index).await;
        }
        cluster.start(0).await;
        cluster.sleep(20_000).await;
        assert!(cluster.replica(0).tip().borrow().is_none());
    });
}

#[test]
fn a_replica_that_floods_crowds_out_no_other_replicas_signature() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        cluster.crash(FLOODER.into()).await;
        cluster.is_flooded.store(true, Relaxed);
        for index in 0..3 {
            cluster.pay_through(index).await;
        }
    });
}

#[test]
fn a_replica_that_its_ledger_has_left_behind_knows_it_until_it_has_caught_up() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        let is_status = |it: &Frame| matches!(it, Frame::Response(_, PeerResponse::Status(_)));
        cluster.tamper(move |_, to, frame| (to != 3 || is_status(&frame)).then_some(frame));
        cluster.sleep(6000).await;
        assert_eq!(
            [0, 1, 2, 3].map(|it| cluster.replica(it).is_lagging()),
            [false, false, false, true]
        );
        cluster.tamper(|_, _, frame| Some(frame));
        cluster.sleep(6000).await;
        assert!(!cluster.replica(3).is_lagging());
    });
}
