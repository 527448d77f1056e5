//! A captured ledger fills the blocks of an honest one.

use std::ops::Range;
use std::time::{Duration, Instant};

use tidewater_aggregator::{AggregatorEvent, subscribe};
use tidewater_byzantine::forged_handover::attacker_committee;
use tidewater_connector::{SubmitResult, connect_all};
use tidewater_net::Dialer;
use tidewater_protocol::*;

use crate::capture::{CAPTURED, Capture, finalize};
use crate::driver::eventually;

const LANE: Lane = Lane { source: CAPTURED, destination: LedgerId(2) };
const REPLICA: &str = "ledger/2/0";
const MIB: u64 = 1 << 20;

/// Has the validators certify a lane of messages with these sizes, which no relayer gets to read.
fn certified_lane(capture: &Capture, sizes: &[usize]) -> impl Fn(Range<u64>) -> Submission + use<> {
    let mut run = MessageBatchBuilder::new(LANE, Sequence(0));
    sizes.iter().for_each(|size| _ = run.push(&vec![0xff; *size]));
    let run = run.finish();
    let (tree, mut header): (MemoryTree, _) = (run.leaf_hashes().collect(), capture.next_header());
    header.outbound[2] = tree.head();
    capture.show(header.clone());
    let certificate = capture.runtime.block_on(async {
        let dialer = Dialer::new(&capture.keys[0]);
        let own = vec![connect_all(&capture.network, &dialer, 0).0.remove(0)];
        let mut follower = subscribe(capture.network.genesis().clone(), dialer, own);
        loop {
            match follower.next().await.unwrap() {
                AggregatorEvent::Certified(it) if it.checkpoint().height == header.height => {
                    break it.certificate().clone();
                }
                _ => {}
            }
        }
    });
    move |range| {
        let part = run.skip_to(Sequence(range.start)).split_at(Sequence(range.end)).0;
        let excerpt = BatchWithProof::build(&tree, part, tree.head().size).unwrap();
        Submission::Delivery(Delivery { certificate: certificate.clone(), batch: excerpt })
    }
}

/// Delivers until ledger 2 has applied that range.
fn deliver(capture: &Capture, delivery: &Submission, end: u64) {
    let (victim, dialer) = (capture.victim(), Dialer::new(&capture.keys[0]));
    let source = capture.runtime.block_on(async { connect_all(&capture.network, &dialer, 0).0 });
    eventually(|| {
        let applied =
            capture.runtime.block_on(source[2].newest()).map(|it| it.header().applied[0].size);
        applied.is_ok_and(|it| it >= end) || {
            capture.runtime.block_on(victim.submit(delivery.clone()));
            false
        }
    });
}

#[test]
fn messages_that_were_applied_are_not_stored_again_with_each_new_one() {
    let capture = Capture::after(|_| {});
    let delivery = certified_lane(&capture, &[&[1 << 20; 3][..], &[0; 30]].concat());
    deliver(&capture, &delivery(0..3), 3);
    let before = capture.stored(REPLICA);
    (4..=33).for_each(|end| deliver(&capture, &delivery(0..end), end));
    let grown = capture.stored(REPLICA).saturating_sub(before);
    assert!(grown < 8 * MIB, "30 empty messages took {} MiB of the disk", grown / MIB);
}

#[test]
fn no_delivery_can_take_a_whole_block_from_the_other_lanes() {
    let capture = Capture::after(|_| {});
    let delivery = certified_lane(&capture, &[vec![0; 400_000], vec![1 << 20; 13]].concat());
    let victim = capture.victim();
    let verdict = |range| {
        let mut verdict = SubmitResult::TryLater;
        eventually(|| {
            verdict = capture.runtime.block_on(victim.submit(delivery(Range::clone(&range))));
            verdict != SubmitResult::TryLater
        });
        verdict
    };
    for too_large in [400_000..400_013, 0..400_000] {
        let verdict = verdict(too_large.clone());
        assert!(matches!(verdict, SubmitResult::Invalid(_)), "{too_large:?}: {verdict:?}");
    }
    deliver(&capture, &delivery(0..8192), 8192);
}

#[test]
fn a_ledger_that_begins_era_after_era_gets_little_room_in_the_others_blocks() {
    let capture = Capture::after(|_| {});
    let (dir, victim) = (capture.workspace.network_dir(), capture.victim());
    let committee = attacker_committee(&dir.network().genesis().committee, MAX_MEMBERS).unwrap();
    let address = |number| Address { number, endpoint: "a".repeat(255) };
    let addresses = Addresses::new((0..MAX_MEMBERS as u16).map(address).collect());
    let era_ended = |era| {
        let (source, epoch) = (CAPTURED, Epoch(0));
        let (committee, addresses) = (committee.clone(), addresses.clone());
        let header = Header { era, committee: committee.digest(), ..capture.next_header() };
        let mut recovery = Recovery::new(source, era, epoch, committee, addresses);
        let governor = |index| dir.faucet().unwrap().governor(source, index);
        (0..2).for_each(|index| recovery.approve(capture.network.id(), index, &governor(index)));
        Submission::EraEnded(RecoveryProof {
            recovery,
            signed_header: finalize(&capture.keys, header),
        })
    };
    let (before, began) = (capture.stored(REPLICA), Instant::now());
    let payments = std::thread::scope(|scope| {
        let is_on = || began.elapsed() < Duration::from_secs(15);
        for first in 1..=4 {
            let (victim, runtime, era_ended) = (&victim, &capture.runtime, &era_ended);
            let eras = (first..).step_by(4).take_while(move |_| is_on()).map(Era);
            scope.spawn(move || {
                eras.for_each(|it| _ = runtime.block_on(victim.submit(era_ended(it))))
            });
        }
        Vec::from_iter(std::iter::from_fn(|| is_on().then(|| capture.honest_payment())))
    });
    let grown = capture.stored(REPLICA).saturating_sub(before);
    println!("the disk grew by {grown} bytes, during {} payments", payments.len());
    assert!(grown < 3 * MIB, "the ends of eras took {} MiB of the disk", grown / MIB);
}
