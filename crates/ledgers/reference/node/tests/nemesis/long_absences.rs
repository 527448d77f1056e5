//! Replicas that return after an outage, or whose state sync outlasts their peers' retention.

use crate::cluster::run_test;

#[test]
fn a_wiped_replica_catches_up_although_its_state_sync_outlasts_the_retention() {
    run_test(async |cluster| {
        cluster.prune_soon();
        cluster.begin().await;
        // Nothing acknowledges these 12 MB, so a state sync fetches them all, which takes 12 s.
        cluster.load(6000, 40_000).await;
        cluster.kill(1).await;
        cluster.wipe(1);
        cluster.load(8000, 0).await;
        cluster.world().mbit[1] = 8;
        cluster.start(1).await;
        // The ledger cannot go on without it.
        cluster.sleep(90_000).await;
        cluster.kill(0).await;
        cluster.pay(1, 4000).await.unwrap();
    });
}

#[test]
#[should_panic(expected = "ms early")]
fn no_payment_is_dated_before_an_outage_by_a_leader_that_has_yet_to_hear_the_validators() {
    for deaf in [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]] {
        run_test(async |cluster| {
            cluster.begin().await;
            cluster.cut_power(&[0, 1, 2, 3], 0).await;
            cluster.sleep(60_000).await;
            cluster.world().unheard_by = deaf.to_vec();
            for index in 0..4 {
                cluster.start(index).await;
            }
            let (payment, sent_ms) = (cluster.transfer(0), cluster.now_ms());
            for round in 0..100 {
                cluster.world().unheard_by.retain(|_| round < 50);
                cluster.submit(&payment).await;
                cluster.sleep(100).await;
            }
            let height = cluster.replica(0).store().find_transaction_id(&payment.id()).unwrap();
            let time_ms = cluster.world().confirmed[&height.found().unwrap()].time_ms;
            assert!(time_ms >= sent_ms, "{deaf:?}: it is dated {} ms early", sent_ms - time_ms);
        });
    }
}
