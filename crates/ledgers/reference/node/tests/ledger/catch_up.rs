//! Tests of catch-up from peers that may withhold or alter blocks.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tidewater_ledger_node::hooks::message::{Frame, PeerResponse};
use tidewater_ledger_store::state_sync::Response;

use crate::cluster::{Cluster, run_test};

/// Keeps replica 3 down during a few payments, and returns the milliseconds that it takes to catch
/// up.
async fn return_ms(cluster: &mut Cluster) -> u64 {
    cluster.pay_through(0).await;
    cluster.crash(3).await;
    for _ in 0..8 {
        cluster.pay_through(0).await;
    }
    cluster.start(3).await;
    let started_ms = cluster.now_ms();
    cluster.pay_through(0).await;
    cluster.now_ms() - started_ms
}

#[test]
fn a_peer_that_never_answers_for_blocks_does_not_delay_catching_up() {
    for silent in 0..3 {
        run_test(async |cluster| {
            cluster.tamper(move |from, _, frame| {
                let is_blocks = matches!(frame, Frame::Response(_, PeerResponse::StateSync(_)));
                (from != silent || !is_blocks).then_some(frame)
            });
            assert!(return_ms(cluster).await <= 500);
        });
    }
}

#[test]
fn events_that_the_header_does_not_commit_to_cause_no_transaction_to_be_skipped() {
    run_test(async |cluster| {
        cluster.tamper(|_, _, mut frame| {
            if let Frame::Response(_, PeerResponse::StateSync(Response::Blocks(blocks))) =
                &mut frame
            {
                blocks.iter_mut().for_each(|past| past.events.clear());
            }
            Some(frame)
        });
        assert!(return_ms(cluster).await <= 500);
    });
}

#[test]
fn a_replica_that_is_far_behind_does_not_ask_for_its_finality_proofs_singly() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        cluster.crash(3).await;
        cluster.pay_through(0).await;
        // Replica 3 receives the proposals and the decisions, but cannot execute them yet.
        let missed = cluster.replica(0).store().committed();
        cluster.tamper(move |_, to, frame| {
            use Frame::{Block, Response, Signature};
            let is_lost = matches!(frame, Response(..) | Signature { .. })
                || matches!(&frame, Block(block) if block.height <= missed);
            (to != 3 || !is_lost).then_some(frame)
        });
        cluster.start(3).await;
        for _ in 0..90 {
            let transfer = cluster.transfer();
            cluster.replica(0).submit(vec![transfer.clone()]).await;
            cluster.replica(1).submit(vec![transfer]).await;
            cluster.sleep(40).await;
        }
        let proofs = Arc::new(AtomicUsize::new(0));
        let sent = proofs.clone();
        cluster.tamper(move |_, _, frame| {
            sent.fetch_add(matches!(frame, Frame::Proof(_)).into(), Relaxed);
            Some(frame)
        });
        cluster.pay_through(0).await;
        assert!(proofs.load(Relaxed) <= 3 * 48, "{proofs:?}");
    });
}
