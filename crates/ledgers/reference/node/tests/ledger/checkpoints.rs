//! Which blocks the validators get to see.

use tidewater_ledger_state::LedgerEvent;
use tidewater_protocol::Height;

use crate::cluster::{Cluster, run_test};

/// The heights of the blocks with a transaction, and of the checkpoints, in the next two seconds.
async fn watch(cluster: &Cluster) -> (Vec<Height>, Vec<Height>) {
    let (mut sealed, end_ms) = (cluster.replica(1).sealed(), cluster.now_ms() + 2000);
    let (mut transactions, mut checkpoints) = (Vec::new(), Vec::new());
    while cluster.now_ms() < end_ms {
        let block = sealed.recv().await.unwrap();
        let header = block.finality.header();
        if block.executed.events.iter().any(|it| matches!(it, LedgerEvent::Transaction(_))) {
            transactions.push(header.height);
        }
        checkpoints.extend(header.is_checkpoint.then_some(header.height));
    }
    (transactions, checkpoints)
}

#[test]
fn a_transaction_that_moves_no_lane_gets_one_checkpoint_and_then_the_ledger_is_quiet() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        cluster.sleep(1000).await;
        assert_eq!(watch(cluster).await, (vec![], vec![]));
        let deployment = cluster.deployment(16 << 10);
        cluster.submit(&deployment);
        let (transactions, checkpoints) = watch(cluster).await;
        assert_eq!((transactions.len(), &transactions), (1, &checkpoints));
        assert_eq!(watch(cluster).await, (vec![], vec![]));
    });
}

#[test]
fn the_next_leader_asks_for_the_checkpoint_that_a_faulty_one_left_out() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        cluster.sleep(1000).await;
        cluster.edit(0, |block, _| block.recovery_nonces.clear());
        // Only the faulty leader gets the transaction.
        let deployment = cluster.deployment(16 << 10);
        cluster.replica(0).submit(vec![deployment]).await;
        let (transactions, checkpoints) = watch(cluster).await;
        assert_eq!((transactions.len(), checkpoints.len()), (1, 1));
        assert!((1..=2).contains(&(checkpoints[0].0 - transactions[0].0)));
    });
}
