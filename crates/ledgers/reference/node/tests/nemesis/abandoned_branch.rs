//! Every copy and witness of some blocks is rolled back, the ledger forks, and a recovery goes on from the
//! shorter branch. Nothing that remains of the other may halt the ledger, or be signed again.

use tidewater_ledger_node::hooks::Channel;
use tidewater_ledger_node::hooks::message::{Frame, PeerResponse};
use tidewater_ledger_store::MemoryDisk;
use tidewater_protocol::testing::{Testnet, endorse, finalize, revise, spare_key};
use tidewater_protocol::{Epoch, Era, Evidence, Submission};
use tidewater_server::Reputation;

use crate::cluster::{Cluster, HERE, run_test};
use crate::forked_start::submit_to_all;

/// Returns the disks of the abandoned branch, which is 20 s longer, and its last decision.
async fn fork_and_recover(cluster: &mut Cluster) -> ([[MemoryDisk; 2]; 4], Frame) {
    cluster.begin().await;
    cluster.cut_power(&[0, 1, 2, 3], 1).await;
    let backups = [0, 1, 2, 3].map(|index| cluster.backup(index));
    let witnessed = cluster.world().certified.clone();
    for index in 0..4 {
        cluster.start(index).await;
    }
    cluster.load(20_000, 0).await;
    let replica = cluster.replica(3);
    let decision = replica.store().decision(replica.store().committed()).unwrap().found().unwrap();
    cluster.cut_power(&[0, 1, 2, 3], 1).await;
    let abandoned = [0, 1, 2, 3].map(|index| cluster.backup(index));

    cluster.world().certified = witnessed;
    for (index, backup) in (0..).zip(backups) {
        cluster.restore(index, backup);
        cluster.start(index).await;
    }
    cluster.pay(0, 10_000).await.unwrap_or_else(|state| panic!("{state}"));
    let (network, own) = (Testnet::new(4, 2), cluster.tip(0).unwrap());
    let rival = finalize(&cluster.world().confirmed[&own.height]);
    let (evidence, _) = Evidence::find(&network.genesis, finalize(&own), rival, None, &[]).unwrap();
    submit_to_all(cluster, Submission::Evidence(evidence)).await;
    cluster.sleep(1000).await;
    let recovery = network.recovery(HERE, Era(1), Default::default(), &network.genesis.committee);
    submit_to_all(cluster, Submission::Recovery { recovery, lost: None }).await;
    cluster.sleep(1000).await;
    assert_goes_on(cluster, 0).await;
    (abandoned, Frame::Engine(Channel::Certificates, decision))
}

async fn assert_goes_on(cluster: &mut Cluster, index: u16) {
    cluster.pay(index, 10_000).await.unwrap_or_else(|state| panic!("{state}"));
    assert_eq!(cluster.tip(index).unwrap().era, Era(1));
}

fn assert_has_given_up(cluster: &Cluster, index: usize) {
    let failure = cluster.world().failures[index].clone();
    assert!(failure.is_some_and(|it| it.contains("given up")), "{}", cluster.describe());
}

/// A fork's recovery keeps the views of consensus, so that decision is still valid, and far ahead.
#[test]
#[should_panic(expected = "After a restart of the honest three: no payment is final")]
fn a_decision_of_the_abandoned_branch_does_not_halt_a_recovered_ledger() {
    run_test(async |cluster| {
        let (_, old_decision) = fork_and_recover(cluster).await;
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

/// No replica is Byzantine. Replica 0 finds its own vote in the decision of replica 3's status, takes
/// its log for old, and waits for a block that the other two cannot decide.
#[test]
#[should_panic(expected = "no payment is final after 120000 ms")]
fn an_abandoned_disk_that_answers_a_starting_replica_does_not_halt_a_recovered_ledger() {
    run_test(async |cluster| {
        let ([.., abandoned], _) = fork_and_recover(cluster).await;
        cluster.cut_power(&[0, 1, 2, 3], 1).await;
        cluster.restore(3, abandoned);
        for index in [3, 0, 1, 2] {
            cluster.start(index).await;
            cluster.sleep(3000).await;
        }
        cluster.pay(0, 120_000).await.unwrap_or_else(|state| panic!("{state}"));
    });
}

/// Follows recovery.md, "After a fork".
#[test]
fn a_halted_ledger_goes_on_without_its_logs_and_new_keys_void_the_abandoned_decision() {
    run_test(async |cluster| {
        let (_, old_decision) = fork_and_recover(cluster).await;
        cluster.send(0, &old_decision);
        cluster.sleep(1000).await;
        assert!(cluster.pay(0, 10_000).await.is_err(), "the runbook is no longer needed");
        let last = cluster.tip(0).unwrap();

        cluster.cut_power(&[0, 1, 2, 3], 1).await;
        for index in 0..3 {
            let [store, _] = cluster.backup(index);
            cluster.restore(index, [store, MemoryDisk::default()]);
            cluster.start(index).await;
        }
        cluster.sleep(3000).await;
        (0..3).for_each(|index| cluster.replica(index).vote_without_log(&[]));
        assert_goes_on(cluster, 0).await;
        assert_eq!(cluster.replica(0).store().header(last.height).unwrap().found(), Some(last));

        revise_keys(cluster).await;
        cluster.sleep(31_000).await;
        (0..3).for_each(|index| cluster.send(index, &old_decision));
        cluster.sleep(1000).await;
        assert_goes_on(cluster, 0).await;
    });
}

/// Replaces all four replicas' keys, and restarts the first three with theirs.
async fn revise_keys(cluster: &mut Cluster) {
    let genesis = cluster.config.genesis.clone();
    let revisions = revise(&genesis, HERE, |terms| {
        terms.keys.replicas = (0..4).map(|it| spare_key(it).verifying_key()).collect();
    });
    let (change, _) = endorse(genesis.network, Epoch(0), &genesis.committee, &revisions);
    cluster.replica(0).relay(Submission::CommitteeChange(change), &mut Reputation::Good).await;
    cluster.sleep(1000).await;
    cluster.cut_power(&[0, 1, 2], 1).await;
    cluster.config.genesis = genesis.revised(&revisions).unwrap();
    for index in 0..3 {
        cluster.start(index).await;
    }
    assert_goes_on(cluster, 0).await;
}

/// No replica is Byzantine: one machine comes back with the disk that was thought to be lost.
#[test]
fn a_replica_that_returns_with_the_abandoned_branch_does_not_halt_a_recovered_ledger() {
    run_test(async |cluster| {
        let ([.., abandoned], _) = fork_and_recover(cluster).await;
        cluster.kill(3).await;
        cluster.restore(3, abandoned);
        cluster.start(3).await;
        cluster.sleep(10_000).await;
        assert_goes_on(cluster, 0).await;
        assert_has_given_up(cluster, 3);
    });
}

/// Replica 3 has the abandoned blocks, whose finality proofs are valid, and answers before the others.
#[test]
fn a_wiped_replica_of_a_recovered_ledger_takes_no_block_of_the_abandoned_branch() {
    run_test(async |cluster| {
        let ([.., abandoned], _) = fork_and_recover(cluster).await;
        cluster.kill(3).await;
        cluster.restore(3, abandoned);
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
        assert_goes_on(cluster, 2).await;
    });
}

/// That backup has more blocks, and has pruned the height of the later era's newest header.
#[test]
fn a_backup_of_the_abandoned_branch_signs_nothing_after_a_recovery() {
    run_test(async |cluster| {
        cluster.prune_soon();
        let (abandoned, _) = fork_and_recover(cluster).await;
        let paid = cluster.tip(0).unwrap();
        cluster.cut_power(&[0, 1, 2, 3], 1).await;
        for (index, disks) in (0..).zip(abandoned) {
            cluster.restore(index, disks);
            cluster.start(index).await;
        }
        assert!(cluster.replica(0).store().oldest() > paid.height);
        assert!(cluster.pay(0, 10_000).await.is_err(), "{}", cluster.describe());
    });
}

/// Two wiped replicas can reach only the one that has the abandoned branch, until replica 0 starts.
#[test]
fn replicas_with_the_abandoned_branch_stop_beside_a_single_one_of_the_later_era() {
    run_test(async |cluster| {
        let ([.., abandoned], _) = fork_and_recover(cluster).await;
        cluster.cut_power(&[0, 1, 2, 3], 1).await;
        [1, 2].into_iter().for_each(|index| cluster.wipe(index));
        cluster.restore(3, abandoned);
        for index in [1, 2, 3, 0] {
            cluster.start(index).await;
            cluster.sleep(3000).await;
        }
        (1..4).for_each(|index| assert_has_given_up(cluster, index));
    });
}
