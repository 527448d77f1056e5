//! A ledger is restored from a backup. It goes on with every block that it has signed, or not at all.

use tidewater_ledger_node::RestartRefusal;
use tidewater_ledger_store::MemoryDisk;
use tidewater_protocol::testing::{Testnet, abandonment};
use tidewater_protocol::{Era, Submission};
use tidewater_server::Reputation;

use crate::cluster::{Cluster, HERE, run_test};

/// Puts every replica back by 20 s, except for the logs of votes of those in `kept_logs`. Returns the
/// disks from before the restore.
async fn restore(cluster: &mut Cluster, kept_logs: &[u16]) -> [[MemoryDisk; 2]; 4] {
    let backups = [0, 1, 2, 3].map(|index| cluster.backup(index));
    cluster.load(20_000, 0).await;
    cluster.cut_power(&[0, 1, 2, 3], 1).await;
    let newer = [0, 1, 2, 3].map(|index| cluster.backup(index));
    for (index, [store, old_log]) in (0..).zip(backups) {
        let [_, log] = cluster.backup(index);
        cluster.restore(index, [store, if kept_logs.contains(&index) { log } else { old_log }]);
        cluster.start(index).await;
    }
    cluster.sleep(5000).await;
    newer
}

/// Gives every replica an earlier release's order to abandon the validators' newest header.
async fn order_abandonment(cluster: &Cluster) {
    let (network, lost) = (Testnet::new(4, 2), cluster.world().certified.clone().unwrap());
    let recovery = network.recovery(HERE, Era(1), Default::default(), &network.genesis.committee);
    let lost = Some(abandonment(&recovery, lost.proof().clone()));
    let order = Submission::Recovery { recovery, lost };
    for index in 0..4 {
        cluster.replica(index).relay(order.clone(), &mut Reputation::Good).await;
    }
}

fn assert_signs_nothing(cluster: &Cluster) {
    assert!((0..4).all(|it| cluster.tip(it).is_none()), "{}", cluster.describe());
}

/// Waits until every replica lacks only the proof that its store is whole, and vouches for each.
pub async fn vouch_when_unproven(cluster: &mut Cluster, limit_ms: u64) {
    let end_ms = cluster.now_ms() + limit_ms;
    let height = loop {
        let state = |index| {
            let replica = cluster.running(index)?;
            let is_unproven = replica.restart_refusal() == Some(RestartRefusal::Unproven);
            is_unproven.then(|| replica.store().committed())
        };
        if let Some(height) = state(0).filter(|it| (1..4).all(|index| state(index) == Some(*it))) {
            break height;
        }
        assert!(cluster.now_ms() < end_ms, "{}", cluster.describe());
        cluster.sleep(100).await;
    };
    assert_signs_nothing(cluster);
    (0..4).for_each(|index| assert!(cluster.replica(index).vouch(height)));
}

pub async fn assert_goes_on(cluster: &mut Cluster, index: u16) {
    cluster.pay(index, 10_000).await.unwrap_or_else(|state| panic!("{state}"));
    assert_eq!(cluster.tip(index).unwrap().era, Era(0));
}

#[test]
fn no_order_starts_an_old_backup_and_the_lost_blocks_are_kept_when_they_turn_up() {
    for kept_logs in [&[0, 1, 2, 3][..], &[0, 1, 2], &[0, 1], &[0], &[]] {
        run_test(async |cluster| {
            cluster.begin().await;
            let [.., newer] = restore(cluster, kept_logs).await;
            order_abandonment(cluster).await;
            cluster.sleep(20_000).await;
            assert_signs_nothing(cluster);
            cluster.kill(3).await;
            cluster.restore(3, newer);
            cluster.start(3).await;
            assert_goes_on(cluster, 0).await;
            assert_eq!(cluster.world().forks, []);
        });
    }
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
            assert_signs_nothing(cluster);
            for index in 0..4 {
                assert_eq!(
                    cluster.replica(index).restart_refusal(),
                    Some(RestartRefusal::Unproven)
                );
            }
        });
    }
}

#[test]
fn kept_logs_of_votes_refute_a_word_although_no_validator_saw_the_lost_blocks() {
    run_test(async |cluster| {
        cluster.begin().await;
        cluster.sleep(1000).await;
        cluster.world().are_validators_deaf = true;
        restore(cluster, &[0, 1, 2, 3]).await;
        for replica in (0..4).map(|index| cluster.replica(index)) {
            replica.vouch(replica.store().committed());
        }
        cluster.sleep(20_000).await;
        assert_signs_nothing(cluster);
    });
}
