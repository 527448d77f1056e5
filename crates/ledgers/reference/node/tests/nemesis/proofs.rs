//! Every kept block gets its finality proof, without which it has no receipts.

use std::ops::Range;
use std::sync::Arc;

use tidewater_ledger_node::hooks::message::{Frame, PeerRequest, PeerResponse};
use tidewater_ledger_state::{LedgerState, UncachedVerifier};
use tidewater_ledger_store::state_sync::Request;
use tidewater_ledger_store::{MemoryDisk, Store};
use tidewater_protocol::testing::replica_key;
use tidewater_protocol::{Digest, Header, Height};

use crate::cluster::{BYZANTINE, Cluster, HERE, run_test};

const ABSENTEE: u16 = 2;

/// The absentee loses the signatures and proofs of these `heights`. While it `is_deaf`, it gets no
/// answer to a request for signatures either.
fn lose_signatures(cluster: &Cluster, heights: Range<u64>, is_deaf: bool) {
    cluster.tamper(move |_, to, frame| match (to, &frame) {
        (ABSENTEE, Frame::Signature { height, .. }) if heights.contains(&height.0) => None,
        (ABSENTEE, Frame::Proof(it)) if heights.contains(&it.header.height.0) => None,
        (ABSENTEE, Frame::Response(_, PeerResponse::Signatures(_))) if is_deaf => None,
        _ => Some(frame),
    });
}

/// Asserts that a backup of the absentee has a valid proof of each block up to `newest`.
fn assert_backup_has_receipts(cluster: &Cluster, newest: Height) {
    let [disk, _] = cluster.backup(ABSENTEE);
    let backup = Store::open(Arc::new(disk), cluster.options).unwrap();
    let is_proven = |height: &u64| {
        let record = backup.record(Height(*height)).unwrap().found();
        record.is_some_and(|it| {
            it.finality.is_some_and(|proof| proof.verify(&cluster.config.genesis).is_ok())
        })
    };
    let unproven = Vec::from_iter((1..=newest.0).filter(|it| !is_proven(it)));
    assert!(
        unproven.is_empty(),
        "the blocks {unproven:?} have no receipts\n{}",
        cluster.describe()
    );
    assert!(!backup.lacks_proofs());
}

/// The absentee keeps everything by size. It executes a few blocks whose signatures it loses, and is
/// then away for longer than the retention. In the second case its peers prune those blocks meanwhile.
#[test]
fn a_replica_that_was_away_for_longer_than_the_retention_has_every_receipt_in_its_backup() {
    for peers_prune in [false, true] {
        run_test(async |cluster| {
            cluster.prune_soon();
            for index in 0..4 {
                cluster.options.keep_bytes = u64::from(index == ABSENTEE || !peers_prune) << 30;
                cluster.start(index).await;
            }
            cluster.pay(ABSENTEE, 10_000).await.unwrap();
            let first = cluster.replica(0).store().committed().0 + 3;
            let lost = first..first + 5;
            lose_signatures(cluster, lost.clone(), true);
            cluster.load(6000, 0).await;
            while peers_prune && cluster.replica(0).store().oldest().0 < lost.end + 200 {
                cluster.load(1000, 0).await;
            }
            cluster.cut_off(Some(ABSENTEE));
            cluster.load(1500, 0).await;
            cluster.cut_off(None);
            cluster.load(1500, 0).await;

            lose_signatures(cluster, lost, false);
            let newest = cluster.replica(0).store().committed();
            cluster.pay(ABSENTEE, 10_000).await.unwrap_or_else(|state| panic!("{state}"));
            cluster.pay(ABSENTEE, 10_000).await.unwrap();
            assert_backup_has_receipts(cluster, newest);
        });
    }
}

/// A copy of replica 0's store, with a snapshot, that lacks the proofs of the `skipped` heights.
fn store_that_skipped(cluster: &Cluster, skipped: Range<u64>) -> MemoryDisk {
    let (disk, original) = (MemoryDisk::new(), cluster.replica(0));
    let (store, original) =
        (Store::open(Arc::new(disk.clone()), cluster.options).unwrap(), original.store());
    let mut state = LedgerState::new(cluster.config.clone());
    for height in (1..original.first_unsealed().0).map(Height) {
        let block = original.block_at(height).unwrap().found().unwrap();
        store.persist_block(&block).unwrap();
        store.commit(&state.execute(&block, &mut UncachedVerifier)).unwrap();
        if !skipped.contains(&height.0) {
            store.seal(&original.finality(height).unwrap().found().unwrap()).unwrap();
        }
    }
    store.save_snapshot(store.committed(), state.snapshot()).unwrap();
    assert!(store.lacks_proofs());
    disk
}

/// Stops the ledger once it has so many `blocks`, and gives the absentee a store without the proofs of
/// the `skipped` heights. Returns the newest confirmed height.
async fn stop_with_gap(cluster: &mut Cluster, blocks: u64, skipped: Range<u64>) -> Height {
    cluster.begin().await;
    while cluster.replica(0).store().committed().0 < blocks {
        cluster.load(500, 0).await;
    }
    cluster.cut_off(Some(0));
    cluster.sleep(100).await;
    let skipped = store_that_skipped(cluster, skipped);
    for index in 0..4 {
        cluster.kill(index).await;
    }
    cluster.cut_off(None);
    cluster.disks[usize::from(ABSENTEE)][0] = skipped;
    cluster.world().confirmed.keys().last().copied().unwrap()
}

/// The Byzantine replica gives true signatures, but each piece only just before the request times out.
#[test]
fn a_peer_that_draws_out_its_answers_does_not_delay_the_missing_proofs() {
    run_test(async |cluster| {
        stop_with_gap(cluster, 400, 10..100).await;
        let (hold, held) = std::sync::mpsc::channel();
        cluster.tamper(move |from, to, frame| match (from, to, &frame) {
            (BYZANTINE, ABSENTEE, Frame::Response(_, PeerResponse::Signatures(_))) => {
                hold.send(frame).ok().and(None)
            }
            _ => Some(frame),
        });
        for index in 0..4 {
            cluster.start(index).await;
        }
        let mut pieces = 0;
        while cluster.running(ABSENTEE).is_none_or(|it| it.store().first_unsealed().0 < 100) {
            cluster.sleep(1500).await;
            for frame in held.try_iter() {
                cluster.send(ABSENTEE, &frame);
                pieces += 1;
            }
        }
        assert!(pieces < 4, "the proofs waited for {pieces} of its pieces");
    });
}

/// The gap is below the snapshot, so no replay reaches it. One peer sends only false signatures.
#[test]
fn the_proofs_that_an_earlier_release_skipped_are_made_again() {
    run_test(async |cluster| {
        let newest = stop_with_gap(cluster, 120, 10..100).await;
        let false_signature =
            cluster.world().confirmed[&newest].sign(&replica_key(HERE, BYZANTINE));
        cluster.tamper(move |from, _, frame| match (from, frame) {
            (BYZANTINE, Frame::Response(id, PeerResponse::Signatures(all))) => {
                let all = vec![Some(false_signature); all.len()];
                Some(Frame::Response(id, PeerResponse::Signatures(all)))
            }
            (_, frame) => Some(frame),
        });
        for index in 0..4 {
            cluster.start(index).await;
        }
        cluster.pay(ABSENTEE, 30_000).await.unwrap_or_else(|state| panic!("{state}"));
        cluster.load(5000, 0).await;
        assert_backup_has_receipts(cluster, newest);
    });
}

/// The peers answer the absentee as if they lacked the proofs of the `gap`: they serve none of its
/// blocks by height. They say where it ends only if they `name_its_end`.
fn hide_proofs(cluster: &Cluster, gap: Range<u64>, name_its_end: bool) {
    cluster.tamper(move |from, _, frame| {
        let (ABSENTEE, Frame::Request(id, PeerRequest::StateSync(request))) = (from, &frame) else {
            return Some(frame);
        };
        let request = match request.clone() {
            Request::Blocks { heights } if heights.start.0 < gap.start => {
                Request::Blocks { heights: heights.start..heights.end.min(Height(gap.start)) }
            }
            Request::Blocks { heights } if heights.start.0 < gap.end => {
                Request::Blocks { heights: Height(u64::MAX - 1)..Height(u64::MAX) }
            }
            Request::NextSealed { .. } if !name_its_end => return None,
            Request::NextSealed { .. } => {
                Request::Blocks { heights: Height(gap.end)..Height(gap.end + 1) }
            }
            other => other,
        };
        Some(Frame::Request(*id, PeerRequest::StateSync(request)))
    });
}

/// Until the absentee learns where the gap ends it is stuck, so nothing else can be what helps it.
#[test]
fn a_replica_catches_up_across_blocks_whose_proofs_every_peer_has_lost() {
    run_test(async |cluster| {
        cluster.begin().await;
        cluster.kill(ABSENTEE).await;
        let first = cluster.replica(0).store().committed().0 + 10;
        while cluster.replica(0).store().committed().0 < first + 200 {
            cluster.load(500, 0).await;
        }
        let (gap, newest) = (first..first + 90, cluster.tip(0).unwrap().height);
        hide_proofs(cluster, gap.clone(), false);
        cluster.start(ABSENTEE).await;
        cluster.sleep(30_000).await;
        let committed = cluster.replica(ABSENTEE).store().committed();
        assert_eq!(committed.next().0, gap.start, "{}", cluster.describe());

        hide_proofs(cluster, gap, true);
        cluster.pay(ABSENTEE, 30_000).await.unwrap_or_else(|state| panic!("{state}"));
        assert_backup_has_receipts(cluster, newest);
    });
}

#[test]
fn a_replica_signs_only_the_ancestors_of_its_own_headers() {
    run_test(async |cluster| {
        cluster.begin().await;
        cluster.load(1000, 0).await;
        let header = |it| cluster.replica(0).store().header(Height(it)).unwrap().found().unwrap();
        let chain = [1, 2, 3].map(header);
        let altered = |index: usize| {
            let mut chain = chain.clone();
            chain[index] = Header { block: Digest::of(b"another"), ..chain[index].clone() };
            chain
        };
        let stolen = altered(2)[2].sign(&replica_key(HERE, 0));
        let requests = [
            (chain.clone(), None),
            (altered(0), None),
            (altered(2), None),
            (altered(2), Some(stolen)),
        ];
        let (answer, answers) = std::sync::mpsc::channel();
        let script = move |_, frame| {
            if let Frame::Response(_, PeerResponse::Signatures(all)) = frame {
                answer.send(all.len()).unwrap();
            }
            Vec::new()
        };
        cluster.script(script).await;
        for (id, (headers, signed)) in (0..).zip(requests) {
            cluster
                .send(0, &Frame::Request(id, PeerRequest::SignAncestors(headers.into(), signed)));
            cluster.sleep(100).await;
        }
        assert_eq!(Vec::from_iter(answers.try_iter()), [3, 0, 2, 2]);
    });
}
