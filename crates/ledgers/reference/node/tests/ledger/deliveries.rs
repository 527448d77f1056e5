//! Tests of how a ledger admits and applies deliveries from honest and Byzantine relayers.

use tidewater_connector::LARGE_DELIVERY;
use tidewater_protocol::{Delivery, Encode, Submission, VerifyError};
use tidewater_server::{Reputation, SubmitResult};

use crate::cluster::{Cluster, HERE, THERE, run_test};

#[test]
fn deliveries_that_arrive_out_of_order_are_applied_in_order() {
    run_test(async |cluster| {
        // Only replica 0 gets the deliveries, so it must lead. If it began to vote too late for its
        // first view, it is skipped until the first period of eight seconds has ended.
        cluster.sleep(8500).await;
        let mut source = cluster.network.source(THERE);
        for _ in 0..10 {
            source.send(HERE, b"not a body, so refused");
        }
        let checkpoint = source.cut().checkpoint();
        let (replica, mut reputation) = (cluster.replica(0).clone(), Reputation::default());
        let mut relay =
            async |delivery| replica.relay(Submission::Delivery(delivery), &mut reputation).await;

        assert_eq!(relay(source.delivery(&checkpoint, HERE, 4..10)).await, SubmitResult::Accepted);
        assert_eq!(relay(source.delivery(&checkpoint, HERE, 5..7)).await, SubmitResult::Redundant);
        cluster.sleep(2000).await;
        assert_eq!(replica.state().header().applied[1].size, 0);

        let mut forged = source.delivery(&checkpoint, HERE, 0..5);
        forged.certificate.checkpoint.height.0 += 1;
        assert_eq!(relay(forged).await, SubmitResult::Invalid(VerifyError::BadSignature));
        assert_eq!(relay(source.delivery(&checkpoint, HERE, 0..5)).await, SubmitResult::Accepted);
        cluster.sleep(2000).await;
        assert_eq!(cluster.replica(1).state().header().applied[1].size, 10);
    });
}

#[test]
fn a_relayer_that_was_caught_once_is_not_shut_out_by_one_that_floods() {
    run_test(async |cluster| {
        let mut source = cluster.network.source(THERE);
        source.send(HERE, b"not a body, so refused");
        let checkpoint = source.cut().checkpoint();
        let honest = source.delivery(&checkpoint, HERE, 0..1);
        let mut forged = honest.clone();
        forged.certificate.checkpoint.height.0 += 1;
        let relay = async |delivery| {
            cluster
                .replica(0)
                .relay(Submission::Delivery(delivery), &mut Reputation::Penalized)
                .await
        };
        let verdicts = tokio::join!(relay(forged), relay(honest));
        assert_eq!(
            verdicts,
            (SubmitResult::Invalid(VerifyError::BadSignature), SubmitResult::Accepted)
        );
    });
}

#[test]
fn a_relayer_is_not_blamed_for_acknowledging_what_a_lagging_replica_has_yet_to_send() {
    run_test(async |cluster| {
        let mut source = cluster.network.source(THERE);
        source.applied[HERE.index()].size = 1;
        let checkpoint = source.cut().checkpoint();
        let early = Submission::Acknowledgement(source.certify(&checkpoint));
        let mut reputation = Reputation::Good;
        let verdict = cluster.replica(0).relay(early, &mut reputation).await;
        assert_eq!(verdict, SubmitResult::Invalid(VerifyError::NeverSent { found: 1, sent: 0 }));
        assert_eq!(reputation, Reputation::Good);
    });
}

#[test]
fn a_delivery_sent_to_one_replica_is_applied_though_the_other_leaders_lack_it_or_are_dead() {
    run_test(async |cluster| {
        let mut source = cluster.network.source(THERE);
        cluster.pay_through(0).await;
        for sequence in 0..12 {
            if sequence == 6 {
                cluster.crash(3).await;
            }
            source.send(HERE, b"not a body, so refused");
            let checkpoint = source.cut().checkpoint();
            let delivery = source.delivery(&checkpoint, HERE, sequence..sequence + 1);
            let (replica, reputation) =
                (cluster.replica(sequence as usize % 3), &mut Reputation::Good);
            assert_eq!(
                replica.relay(Submission::Delivery(delivery), reputation).await,
                SubmitResult::Accepted
            );
            while (0..3)
                .any(|index| cluster.replica(index).state().header().applied[1].size <= sequence)
            {
                cluster.sleep(30).await;
            }
        }
    });
}

#[test]
fn a_replica_that_lacks_one_delivery_of_a_block_is_sent_only_that_one() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        let (sizes, sent) = std::sync::mpsc::channel();
        cluster.tamper(move |_, _, frame| {
            _ = sizes.send(frame.to_bytes().len());
            Some(frame)
        });
        let mut source = cluster.network.source(THERE);
        (0..2).for_each(|_| _ = source.send(HERE, &[0; LARGE_DELIVERY - 4]));
        let checkpoint = source.cut().checkpoint();
        for (range, replicas) in [(1..2, 0..4), (0..1, 1..3)] {
            let delivery = Submission::Delivery(source.delivery(&checkpoint, HERE, range));
            for index in replicas {
                cluster.replica(index).relay(delivery.clone(), &mut Reputation::Good).await;
            }
        }
        while cluster.replica(0).state().header().applied[1].size < 2 {
            cluster.sleep(30).await;
        }
        assert_eq!(sent.try_iter().max().map(|bytes| bytes / LARGE_DELIVERY), Some(1));
    });
}

#[test]
fn a_delivery_is_taken_even_if_no_block_is_ever_made() {
    run_test(async |cluster| {
        let mut source = cluster.network.source(THERE);
        cluster.pay_through(0).await;
        cluster.tamper(|_, _, _| None);
        cluster.sleep(2000).await;
        source.send(HERE, b"not a body, so refused");
        let checkpoint = source.cut().checkpoint();
        for index in 0..4 {
            let delivery = Submission::Delivery(source.delivery(&checkpoint, HERE, 0..1));
            let verdict = cluster.replica(index).relay(delivery, &mut Reputation::Good).await;
            assert_eq!(verdict, SubmitResult::Accepted);
        }
    });
}

#[test]
fn evidence_that_freezes_a_lane_does_not_wait_behind_replays_of_other_evidence() {
    use tidewater_protocol::testing::vote;
    use tidewater_protocol::{Attestation, Checkpoint, ConflictKind, Evidence};

    run_test(async |cluster| {
        let mut source = cluster.network.source(THERE);
        let truth = source.cut().checkpoint();
        let pair = [Checkpoint { time_ms: 1, ..truth.clone() }, truth];
        let accuse = |[first, second]: [Attestation; 2]| {
            let (clash, committee) = (ConflictKind::SameHeight, Some(source.committee().clone()));
            Submission::Evidence(Evidence {
                first,
                second,
                conflict: clash,
                committee: committee.map(Into::into),
            })
        };
        let replayed = accuse(pair.each_ref().map(|it| vote(it, source.committee(), 3).into()));
        let freezing = accuse(pair.each_ref().map(|it| source.certify(it).into()));

        let (replica, finished) = (cluster.replica(0), parking_lot::Mutex::new(Vec::new()));
        let relay = async |submission: &Submission| {
            let verdict = replica.relay(submission.clone(), &mut Reputation::Unknown).await;
            assert!(matches!(verdict, SubmitResult::Accepted | SubmitResult::Redundant));
            finished.lock().push(*submission == freezing);
        };
        futures::future::join_all([&replayed; 20].into_iter().chain([&freezing]).map(relay)).await;
        let place = finished.lock().iter().position(|is_freezing| *is_freezing);
        assert!(place < Some(5), "{place:?}");
    });
}

/// Deliveries of one message each.
fn single_message_deliveries(cluster: &Cluster, count: u64) -> Vec<Delivery> {
    let mut source = cluster.network.source(THERE);
    let single = |sequence| {
        source.send(HERE, b"not a body, so refused");
        let checkpoint = source.cut().checkpoint();
        source.delivery(&checkpoint, HERE, sequence..sequence + 1)
    };
    (0..count).map(single).collect()
}

/// The number of applied messages, as replica 1 sees it.
fn applied(cluster: &Cluster) -> u64 {
    cluster.replica(1).state().header().applied[1].size
}

#[test]
fn a_bundle_is_applied_in_one_block_at_once_whichever_replica_leads() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        for bundle in single_message_deliveries(cluster, 8).chunks(2) {
            let mut sealed = cluster.replica(1).sealed();
            let relay = async |index| {
                let replica = cluster.replica(index);
                assert_eq!(replica.relay_bundle(bundle.to_vec(), &mut Reputation::Good).await, 2);
                assert_eq!(replica.relay_bundle(bundle.to_vec(), &mut Reputation::Good).await, 0);
            };
            futures::future::join_all((0..4).map(relay)).await;
            cluster.sleep(40).await;
            let blocks = std::iter::from_fn(|| sealed.try_recv().ok());
            let counts = blocks.map(|it| it.block.deliveries().count()).filter(|count| *count > 0);
            assert_eq!(Vec::from_iter(counts), [2]);
        }
    });
}

#[test]
fn a_delivery_just_before_a_tick_shares_that_ticks_block() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        let (mut sealed, mut phases_ms) = (cluster.replica(1).sealed(), Vec::new());
        for delivery in single_message_deliveries(cluster, 80) {
            for index in 0..4 {
                let bundle = vec![delivery.clone()];
                cluster.replica(index).relay_bundle(bundle, &mut Reputation::Good).await;
            }
            cluster.sleep(7).await;
            let blocks = std::iter::from_fn(|| Some(sealed.try_recv().ok()?.block.clone()));
            let early = blocks.filter(|it| !it.checkpoint_requested);
            phases_ms.extend(early.map(|it| it.time_ms % cluster.config.checkpoint_ms));
        }
        assert!(phases_ms.iter().max().is_some_and(|it| *it <= 35), "{phases_ms:?}");
    });
}

#[test]
fn an_untimely_delivery_holds_up_no_other_in_its_bundle_and_a_false_one_ends_it() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        let (single_message_deliveries, reputation) =
            (single_message_deliveries(cluster, 2), &mut Reputation::Good);
        let (mut early, mut forged) =
            (single_message_deliveries[1].clone(), single_message_deliveries[1].clone());
        early.certificate.checkpoint.epoch.0 += 1;
        forged.certificate.checkpoint.height.0 += 1;
        assert_eq!(
            cluster
                .replica(0)
                .relay_bundle(vec![early, single_message_deliveries[0].clone()], reputation)
                .await,
            1
        );
        assert_eq!(*reputation, Reputation::Good);
        assert_eq!(
            cluster
                .replica(0)
                .relay_bundle(vec![forged, single_message_deliveries[1].clone()], reputation)
                .await,
            0
        );
        assert_eq!(*reputation, Reputation::Penalized);
    });
}

async fn upload_to_all_but_the_first(cluster: &Cluster, delivery: Delivery) {
    for index in 1..4 {
        let submission = Submission::Delivery(delivery.clone());
        cluster.replica(index).relay(submission, &mut Reputation::Good).await;
    }
}

#[test]
fn a_relayer_cannot_have_an_honest_leader_skipped_by_uploading_only_to_the_others() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        for delivery in single_message_deliveries(cluster, 30) {
            upload_to_all_but_the_first(cluster, delivery).await;
            cluster.sleep(70).await;
        }
        cluster.sleep(2000).await;
        assert_eq!((applied(cluster), cluster.replica(1).skipped_leaders()), (30, vec![]));
    });
}

#[test]
fn a_leader_that_leaves_deliveries_out_keeps_none_waiting() {
    // One of these replicas would have been the first to propose the delivery.
    for byzantine in 1..4 {
        run_test(async |cluster| {
            cluster.pay_through(0).await;
            cluster.edit(byzantine, |block, _| block.items.clear());
            upload_to_all_but_the_first(cluster, single_message_deliveries(cluster, 1).remove(0))
                .await;
            cluster.sleep(1000).await;
            assert_eq!(applied(cluster), 1, "Byzantine replica {byzantine}");
        });
    }
}
