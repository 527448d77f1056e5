//! Replicas whose newest snapshot is an earlier release's (ledger.md, "Upgrades").

use bytes::Bytes;
use tidewater_protocol::Height;

use crate::cluster::{Cluster, run_test};

/// Gives some replicas a snapshot of version 7, restarts them, and returns its height.
async fn upgrade(cluster: &mut Cluster, replicas: &[u16]) -> Height {
    cluster.begin().await;
    cluster.load(500, 0).await;
    let state = cluster.replica(0).state().clone();
    let (height, after_upgraded_at) = (state.header().height, 1 + size_of::<Height>());
    let snapshot = Bytes::from([&[7], &state.snapshot()[after_upgraded_at..]].concat());
    cluster.sleep(1000).await;
    for &index in replicas {
        cluster.replica(index).store().save_snapshot(height, snapshot.clone()).unwrap();
        cluster.kill(index).await;
    }
    for &index in replicas {
        cluster.start(index).await;
    }
    height
}

#[test]
fn a_replica_that_was_upgraded_from_another_state_stops_but_not_on_one_peers_word() {
    for upgraded in [&[0, 1, 2][..], &[0]] {
        run_test(async |cluster| {
            upgrade(cluster, upgraded).await;
            cluster.pay(1, 10_000).await.unwrap();
            cluster.sleep(1000).await;
            let failure = cluster.world().failures[3].clone();
            let has_stopped = failure.is_some_and(|it| it.contains("upgraded from the snapshot"));
            assert_eq!(has_stopped, upgraded.len() > 1, "{}", cluster.describe());
        });
    }
}

#[test]
fn an_empty_or_damaged_disk_is_filled_from_the_snapshot_of_the_upgrade_and_not_from_genesis() {
    for is_empty in [true, false] {
        run_test(async |cluster| {
            let height = upgrade(cluster, &[0, 1, 2, 3]).await;
            cluster.pay(3, 10_000).await.unwrap();
            cluster.kill(3).await;
            if is_empty {
                cluster.wipe(3)
            } else {
                cluster.damage(3, "snapshot", 50)
            }
            cluster.start(3).await;
            cluster.pay(3, 20_000).await.unwrap();
            assert_eq!(cluster.replica(3).state().upgraded_at(), height);
        });
    }
}
