//! A ledger is restored from a backup, and its governors order a recovery. Nothing that remains of the
//! lost history may halt it: no decision, no block and no log of votes.

use tidewater_ledger_node::hooks::Channel;
use tidewater_ledger_node::hooks::message::{Frame, PeerResponse};
use tidewater_ledger_store::MemoryDisk;
use tidewater_protocol::testing::{Testnet, abandonment, governor_key};
use tidewater_protocol::{Abandonment, Era, LossProof, LossStatement, Submission};
use tidewater_server::Reputation;

use crate::cluster::{Cluster, HERE, run_test};

type Disks = [[MemoryDisk; 2]; 4];

/// Puts every replica back by 20 s, except for the logs of votes of those in `kept_logs`. Returns the
/// disks from before the restore, and a decision of the history that was lost.
async fn restore(cluster: &mut Cluster, kept_logs: &[u16]) -> (Disks, Frame) {
    let backups = [0, 1, 2, 3].map(|index| cluster.backup(index));
    cluster.load(20_000, 0).await;
    let store = cluster.replica(3);
    let decision = store.store().decision(store.store().committed()).unwrap().found().unwrap();
    cluster.cut_power(&[0, 1, 2, 3], 1).await;
    let newer = [0, 1, 2, 3].map(|index| cluster.backup(index));
    for (index, [store, old_log]) in (0..).zip(backups) {
        let [_, log] = cluster.backup(index);
        cluster.restore(index, [store, if kept_logs.contains(&index) { log } else { old_log }]);
        cluster.start(index).await;
    }
    cluster.sleep(5000).await;
    (newer, Frame::Engine(Channel::Certificates, decision))
}

/// Gives some replicas the governors' order to abandon the newest header that the validators have.
async fn order(cluster: &Cluster, era: Era, replicas: &[u16]) {
    order_with(cluster, era, replicas, |header| header).await;
}

async fn order_with(
    cluster: &Cluster,
    era: Era,
    replicas: &[u16],
    proof: impl FnOnce(LossProof) -> LossProof,
) {
    let (network, lost) = (Testnet::new(4, 2), cluster.world().certified.clone().unwrap());
    let recovery = network.recovery(HERE, era, Default::default(), &network.genesis.committee);
    let lost = abandonment(&recovery, lost.proof().clone());
    let lost = Some(Abandonment { proof: proof(lost.proof), ..lost });
    let order = Submission::Recovery { recovery, lost };
    for &index in replicas {
        cluster.replica(index).relay(order.clone(), &mut Reputation::Good).await;
    }
}

/// Waits until a quorum of replicas state that they cannot prove their history, and orders `era`.
pub async fn order_when_unproven(cluster: &mut Cluster, era: Era, limit_ms: u64) {
    let (genesis, end_ms) = (Testnet::new(4, 2).genesis, cluster.now_ms() + limit_ms);
    let statement = loop {
        let signed = Vec::from_iter((0..4).filter_map(|it| cluster.running(it)?.loss_statement()));
        if let Some(statement) = LossStatement::combine(&signed, &genesis) {
            break statement;
        }
        assert!(cluster.now_ms() < end_ms, "{}", cluster.describe());
        cluster.sleep(100).await;
    };
    assert!((0..4).all(|it| cluster.tip(it).is_none()), "{}", cluster.describe());
    order_with(cluster, era, &[0, 1, 2, 3], |_| LossProof::Statement(statement)).await;
}

pub async fn assert_goes_on(cluster: &mut Cluster, index: u16, era: Era) {
    let end_ms = cluster.now_ms() + 10_000;
    if era > Era(0) {
        cluster.reconcile(era, 10_000).await;
    }
    let left_ms = end_ms.saturating_sub(cluster.now_ms());
    cluster.pay(index, left_ms).await.unwrap_or_else(|state| panic!("{state}"));
    assert_eq!(cluster.tip(index).unwrap().era, era);
}

async fn restore_and_recover(cluster: &mut Cluster) -> (Disks, Frame) {
    cluster.begin().await;
    let lost = restore(cluster, &[]).await;
    order(cluster, Era(1), &[0, 1, 2, 3]).await;
    assert_goes_on(cluster, 0, Era(1)).await;
    lost
}

/// Whoever submits the order chooses its proof, and here shows a block from before the signed time.
#[test]
fn an_order_abandons_no_block_after_its_time_whatever_its_proof() {
    run_test(async |cluster| {
        cluster.begin().await;
        let backups = [0, 1, 2, 3].map(|index| cluster.backup(index));
        cluster.load(5000, 0).await;
        let older = cluster.world().certified.clone().unwrap();
        cluster.load(5000, 0).await;
        cluster.cut_power(&[0, 1, 2, 3], 1).await;
        for (index, backup) in (0..).zip(backups) {
            cluster.restore(index, backup);
            cluster.start(index).await;
        }
        cluster.sleep(5000).await;
        let network = Testnet::new(4, 2);
        let recovery =
            network.recovery(HERE, Era(1), Default::default(), &network.genesis.committee);
        let order_until = async |cluster: &Cluster, time_ms| {
            let digest = Abandonment::digest(&recovery, Some(time_ms), network.genesis.network);
            let lost = Some(Abandonment {
                proof: LossProof::Header(older.proof().clone()),
                approvals: (0..2)
                    .map(|it| (it, governor_key(HERE, it).sign_digest(&digest)))
                    .collect(),
                until_ms: Some(time_ms),
            });
            let order = Submission::Recovery { recovery: recovery.clone(), lost };
            for index in 0..4 {
                cluster.replica(index).relay(order.clone(), &mut Reputation::Good).await;
            }
        };
        order_until(cluster, older.header().time_ms).await;
        cluster.sleep(20_000).await;
        assert!((0..4).all(|it| cluster.tip(it).is_none()), "{}", cluster.describe());
        let newest_ms = cluster.world().certified.as_ref().unwrap().header().time_ms;
        order_until(cluster, newest_ms).await;
        assert_goes_on(cluster, 0, Era(1)).await;
    });
}

#[test]
fn a_decision_of_the_lost_history_does_not_halt_a_recovered_ledger() {
    run_test(async |cluster| {
        let (_, old_decision) = restore_and_recover(cluster).await;
        cluster.send(0, &old_decision);
        cluster.sleep(1000).await;
        let Err(before) = cluster.pay(0, 120_000).await else { return };
        cluster.cut_power(&[0, 1, 2, 3], 1).await;
        for index in 0..3 {
            cluster.start(index).await;
        }
        let after = cluster.pay(0, 120_000).await.err().unwrap_or_default();
        panic!("{before}After a restart of the honest three: {after}");
    });
}

/// No replica is Byzantine: one machine comes back with the disk that was thought to be lost.
#[test]
fn a_replica_that_returns_with_the_lost_history_does_not_halt_a_recovered_ledger() {
    run_test(async |cluster| {
        let ([.., newer], _) = restore_and_recover(cluster).await;
        cluster.kill(3).await;
        cluster.restore(3, newer);
        cluster.start(3).await;
        cluster.sleep(10_000).await;
        cluster.pay(0, 120_000).await.unwrap_or_else(|state| panic!("{state}"));
        let failure = cluster.world().failures[3].clone();
        assert!(failure.is_some_and(|it| it.contains("given up")), "{}", cluster.describe());
    });
}

#[test]
fn logs_of_votes_that_are_newer_than_the_restored_stores_do_not_halt_a_recovery() {
    for kept_logs in [&[0, 1, 2, 3][..], &[0, 1, 2], &[0, 1], &[0]] {
        run_test(async |cluster| {
            cluster.begin().await;
            // The second restore goes back to the middle of an era that a recovery began.
            for era in [Era(1), Era(2)] {
                restore(cluster, kept_logs).await;
                order(cluster, era, &[0, 1, 2, 3]).await;
                for index in 0..4 {
                    assert_goes_on(cluster, index, era).await;
                }
            }
            cluster.cut_power(&[0, 1, 2, 3], 1).await;
            for index in 0..3 {
                cluster.start(index).await;
            }
            assert_goes_on(cluster, 0, Era(2)).await;
        });
    }
}

/// Replica 3 has the lost blocks, whose finality proofs are valid, and answers before the others.
#[test]
fn a_wiped_replica_of_a_recovered_ledger_takes_no_block_of_the_lost_history() {
    run_test(async |cluster| {
        let ([.., newer], _) = restore_and_recover(cluster).await;
        cluster.kill(3).await;
        cluster.restore(3, newer);
        cluster.world().is_cut[0][3] = true;
        cluster.start(3).await;
        cluster.sleep(1000).await;
        cluster.kill(2).await;
        cluster.wipe(2);
        cluster.tamper(|from, to, frame| (to != 2 || from == 3).then_some(frame));
        cluster.start(2).await;
        cluster.sleep(500).await;
        cluster.tamper(|from, to, frame| {
            let is_data = matches!(frame, Frame::Response(_, PeerResponse::StateSync(_)));
            (to != 2 || from == 3 || !is_data).then_some(frame)
        });
        cluster.sleep(3000).await;
        cluster.tamper(|_, _, frame| Some(frame));
        cluster.sleep(10_000).await;
        cluster.replica(2).vote_without_log(&[3]);
        assert_goes_on(cluster, 2, Era(1)).await;
    });
}

/// The first order reaches too few replicas, which then wait in its era.
#[test]
fn a_later_order_replaces_a_recovery_that_has_not_begun() {
    run_test(async |cluster| {
        cluster.begin().await;
        restore(cluster, &[]).await;
        order(cluster, Era(1), &[0, 1]).await;
        cluster.sleep(10_000).await;
        order(cluster, Era(2), &[0, 1, 2, 3]).await;
        assert_goes_on(cluster, 0, Era(2)).await;
    });
}

#[test]
fn lost_blocks_that_turn_up_before_a_recovery_has_begun_are_kept() {
    run_test(async |cluster| {
        cluster.begin().await;
        let ([.., newer], _) = restore(cluster, &[0, 1, 2]).await;
        order(cluster, Era(1), &[0, 1]).await;
        cluster.sleep(10_000).await;
        cluster.kill(3).await;
        cluster.restore(3, newer);
        cluster.start(3).await;
        assert_goes_on(cluster, 0, Era(0)).await;
        assert_eq!(cluster.world().forks, []);
    });
}

/// The second backup has more blocks, and has pruned the height of the later era's newest header.
#[test]
fn a_backup_of_the_lost_history_signs_nothing_after_a_recovery() {
    run_test(async |cluster| {
        cluster.prune_soon();
        let (newer, _) = restore_and_recover(cluster).await;
        let paid = cluster.tip(0).unwrap();
        cluster.cut_power(&[0, 1, 2, 3], 1).await;
        for (index, disks) in (0..).zip(newer) {
            cluster.restore(index, disks);
            cluster.start(index).await;
        }
        assert!(cluster.replica(0).store().oldest() > paid.height);
        assert!(cluster.pay(0, 10_000).await.is_err(), "{}", cluster.describe());
    });
}

/// Two wiped replicas can reach only the one that has the lost history, until replica 0 starts.
#[test]
fn replicas_with_the_lost_history_stop_beside_a_single_one_of_the_later_era() {
    run_test(async |cluster| {
        let ([.., newer], _) = restore_and_recover(cluster).await;
        cluster.cut_power(&[0, 1, 2, 3], 1).await;
        [1, 2].into_iter().for_each(|index| cluster.wipe(index));
        cluster.restore(3, newer);
        for index in [1, 2, 3, 0] {
            cluster.start(index).await;
            cluster.sleep(3000).await;
        }
        for index in 1..4 {
            let failure = cluster.world().failures[usize::from(index)].clone();
            assert!(failure.is_some_and(|it| it.contains("given up")), "{}", cluster.describe());
            cluster.kill(index).await;
            cluster.wipe(index);
        }
        for index in 1..4 {
            cluster.start(index).await;
        }
        order_when_unproven(cluster, Era(2), 10_000).await;
        assert_eq!(cluster.replica(1).state().header().era, Era(1));
        assert_goes_on(cluster, 1, Era(2)).await;
    });
}

/// No validator saw the lost blocks. Replica 0 may keep its disks, but was down for those blocks.
#[test]
fn restored_replicas_do_not_take_silence_for_proof_that_nothing_is_lost() {
    for first_restored in [0, 1] {
        run_test(async |cluster| {
            cluster.begin().await;
            cluster.world().are_validators_deaf = true;
            cluster.sleep(1000).await;
            cluster.kill(0).await;
            cluster.pay(1, 10_000).await.unwrap();
            cluster.cut_power(&[1, 2, 3], 1).await;
            for index in first_restored..4 {
                let [store, _] = cluster.backup(0);
                cluster.restore(index, [store, MemoryDisk::new()]);
                cluster.world().is_store_current[usize::from(index)] = Some(false);
            }
            // Running on a copy does not make it current.
            for round in 0..2 {
                if round > 0 {
                    cluster.cut_power(&[0, 1, 2, 3], 1).await;
                }
                for index in 0..4 {
                    cluster.start(index).await;
                }
                cluster.sleep(30_000).await;
            }
            order_when_unproven(cluster, Era(1), 0).await;
            assert_goes_on(cluster, 0, Era(1)).await;
        });
    }
}

/// No header shows the loss, so the governors' order carries the replicas' statement of it.
#[test]
fn kept_logs_of_votes_do_not_halt_a_ledger_whose_lost_blocks_no_validator_saw() {
    run_test(async |cluster| {
        cluster.begin().await;
        cluster.sleep(1000).await;
        cluster.world().are_validators_deaf = true;
        assert_eq!(cluster.replica(0).loss_statement(), None);
        restore(cluster, &[0, 1, 2, 3]).await;
        let network = Testnet::new(4, 2);
        let statements = [0, 1, 2].map(|it| cluster.replica(it).loss_statement().unwrap());
        let combined = LossStatement::combine(&statements, &network.genesis).unwrap();
        for statement in [statements[0].clone(), combined] {
            assert_eq!(cluster.tip(0), None);
            order_with(cluster, Era(1), &[0, 1, 2, 3], |_| LossProof::Statement(statement)).await;
            cluster.sleep(5000).await;
        }
        assert_goes_on(cluster, 0, Era(1)).await;
    });
}
