//! A ledger that has forked, and stops before a block has recorded that, still starts and is recovered.

use tidewater_ledger_node::RestartRefusal;
use tidewater_protocol::testing::{Testnet, finalize};
use tidewater_protocol::{Digest, Era, Evidence, Header, Height, Submission};
use tidewater_server::Reputation;

use crate::cluster::{Cluster, HERE, run_test};

/// Restarts the ledger beside validators that hold another branch, which is `lead` blocks longer than
/// the ledger's last shown header. Returns that header.
async fn restart_beside_other_branch(cluster: &mut Cluster, lead: u64) -> Header {
    cluster.begin().await;
    let own = cluster.tip(0).unwrap();
    cluster.sleep(2000).await;
    cluster.cut_power(&[0, 1, 2, 3], 1).await;
    let other = Header { height: Height(own.height.0 + lead), ..rival(&own) };
    cluster.world().certified = Some(finalize(&other).verify(&cluster.config.genesis).unwrap());
    for index in 0..4 {
        cluster.start(index).await;
    }
    own
}

fn rival(header: &Header) -> Header {
    Header { block: Digest::of(b"another branch"), ..header.clone() }
}

pub async fn submit_to_all(cluster: &Cluster, submission: Submission) {
    for index in 0..4 {
        cluster.replica(index).relay(submission.clone(), &mut Reputation::Good).await;
    }
}

/// The recovery has no delay only because the evidence has frozen the ledger.
async fn assert_is_recovered_at_once(cluster: &mut Cluster) {
    cluster.pay(0, 20_000).await.unwrap_or_else(|state| panic!("{state}"));
    assert!(cluster.replica(0).state().relay_state().evidence().iter().any(Evidence::is_fork));
    let network = Testnet::new(4, 2);
    let recovery = network.recovery(HERE, Era(1), Default::default(), &network.genesis.committee);
    submit_to_all(cluster, Submission::Recovery { recovery, lost: None }).await;
    cluster.sleep(3000).await;
    assert_eq!(cluster.tip(0).unwrap().era, Era(1));
}

#[test]
fn a_ledger_that_is_shown_a_rival_of_its_own_header_records_the_fork_and_can_be_recovered() {
    run_test(async |cluster| {
        restart_beside_other_branch(cluster, 0).await;
        assert_is_recovered_at_once(cluster).await;
    });
}

#[test]
fn data_from_before_a_fork_is_refused_whatever_evidence_arrives() {
    run_test(async |cluster| {
        let own = restart_beside_other_branch(cluster, 1000).await;
        cluster.sleep(10_000).await;
        let later = Header { height: Height(own.height.0 + 900), ..own };
        let (genesis, other) = (&cluster.config.genesis, finalize(&rival(&later)));
        let (evidence, _) = Evidence::find(genesis, finalize(&later), other, None, &[]).unwrap();
        submit_to_all(cluster, Submission::Evidence(evidence)).await;
        cluster.sleep(10_000).await;
        assert!((0..4).all(|it| cluster.tip(it).is_none()), "{}", cluster.describe());
    });
}

#[test]
fn a_longer_branch_counts_as_a_loss_until_evidence_of_the_fork_arrives() {
    run_test(async |cluster| {
        let own = restart_beside_other_branch(cluster, 1000).await;
        cluster.sleep(10_000).await;
        assert!(matches!(cluster.replica(0).restart_refusal(), Some(RestartRefusal::Restored(_))));
        let (genesis, other) = (&cluster.config.genesis, finalize(&rival(&own)));
        let (evidence, _) = Evidence::find(genesis, finalize(&own), other, None, &[]).unwrap();
        submit_to_all(cluster, Submission::Evidence(evidence)).await;
        assert_is_recovered_at_once(cluster).await;
    });
}
