//! What a validator signs and does not sign within one epoch, on true and on forked sources.

use std::time::Duration;

use tidewater_aggregator::*;
use tidewater_protocol::*;

use crate::{fixtures::*, test_disk::*};

#[test]
fn one_height_gets_one_checkpoint_even_after_a_power_cut() {
    let (mut history, mut core, disk) = start();
    let forked = history.clone().send("b");
    let block = history.send("a");
    core.signer.on_header(&block, NO_PROOFS).unwrap();
    let votes = core.flush();

    disk.lose_power(0);
    let mut core = TestValidator::start(&history.genesis, 1, &disk);
    assert_eq!(core.offer(&forked, &history), Err(SignError::Conflict(Height(1))));
    core.signer.on_header(&block, NO_PROOFS).unwrap();
    assert_eq!(core.flush(), votes);
}

#[test]
fn a_longer_fork_is_not_signed_for_want_of_a_proof() {
    let (mut history, mut core, _) = start();
    let mut fork = history.clone();
    let signed = history.send("a");
    core.signer.on_header(&signed, NO_PROOFS).unwrap();

    let (first, second) = (fork.send("b"), fork.send("c"));
    let declined = core.signer.on_header(&second, &fork.proofs(&first, &second));
    assert!(matches!(declined, Err(SignError::MissingProofs(_))));
    let next = history.send("c");
    core.signer.on_header(&next, &history.proofs(&signed, &next)).unwrap();
}

#[test]
fn an_older_height_is_signed_only_if_it_fits_between_its_neighbours() {
    let (mut history, mut core, _) = start();
    let blocks: Vec<_> = (0..6).map(|_| history.send("a")).collect();
    for index in [1, 3, 5] {
        core.offer(&blocks[index], &history).unwrap();
    }
    let mut offer =
        |block: &VerifiedHeader| core.signer.on_header(block, &history.proofs(block, &blocks[5]));
    let too_long = history.finalize(Header { height: Height(3), ..blocks[4].header().clone() });
    assert_eq!(offer(&too_long), Err(SignError::Conflict(Height(4))));
    assert_eq!(offer(&blocks[0]), Err(SignError::TooOld(Height(1))));
    assert_eq!(offer(&blocks[2]), Ok(()));
}

#[test]
fn a_height_that_has_left_the_window_is_never_signed_again() {
    let (mut history, mut core, _) = start();
    let forked = history.clone().send("b");
    let mut blocks = Vec::from_iter((0..100).map(|_| history.send("a")));
    blocks.iter().for_each(|block| core.offer(block, &history).unwrap());
    assert_eq!(core.offer(&forked, &history), Err(SignError::TooOld(Height(1))));
    // It signs exactly the four newest, and of the others the four with the lowest digests.
    blocks[..96].sort_by_key(|block| block.header().checkpoint().digest());
    let mut due =
        Vec::from_iter(blocks[..4].iter().chain(&blocks[96..]).map(|it| it.header().height.0));
    due.sort_unstable();
    assert_eq!(heights(core.flush()), due);
}

#[test]
fn validators_with_slow_disks_sign_common_heights_although_their_batches_end_apart() {
    let mut history = start().0;
    let blocks = Vec::from_iter((0..400).map(|_| history.send("a")));
    let signed = [23, 29, 35].map(|checkpoints_per_sync| {
        let (mut core, mut signed) = (start().1, Vec::new());
        for batch in blocks.chunks(checkpoints_per_sync) {
            batch.iter().for_each(|block| core.offer(block, &history).unwrap());
            signed.extend(heights(core.flush()));
        }
        signed
    });
    let common = (1..=400).filter(|height| signed.iter().all(|it| it.contains(height)));
    let common = Vec::from_iter([0].into_iter().chain(common));
    assert!(common.windows(2).all(|pair| pair[1] - pair[0] <= 35), "{common:?}");
}

#[test]
fn a_block_that_is_not_a_checkpoint_is_not_signed() {
    let (mut history, mut core, _) = start();
    let header = Header { is_checkpoint: false, ..history.send("a").header().clone() };
    let declined = core.signer.on_header(&history.finalize(header), NO_PROOFS);
    assert_eq!(declined, Err(SignError::NotACheckpoint(Height(1))));
}

/// Regression test for a failure that is known from BEEFY.
#[test]
fn with_thirteen_silent_all_others_restart_between_log_and_send_and_still_certify() {
    let genesis = genesis(40);
    let tip = History::new(&genesis, SOURCE).send("a");
    let mut aggregator = VoteAggregator::new(&genesis, SOURCE, Epoch(0), genesis.committee.clone());
    for number in 13..40 {
        let disk = Disk::new();
        let mut core = TestValidator::start(&genesis, number, &disk);
        core.signer.on_header(&tip, NO_PROOFS).unwrap();
        drop(core.flush());
        disk.lose_power(0);

        let mut core = TestValidator::start(&genesis, number, &disk);
        core.signer.on_header(&tip, NO_PROOFS).unwrap();
        core.flush().into_iter().for_each(|vote| aggregator.on_vote(ValidatorIndex(number), vote));
    }
    assert!(matches!(aggregator.poll(Duration::ZERO)[..], [AggregationOutcome::Certified(_)]));
}

#[test]
fn one_signature_covers_a_whole_batch_and_all_of_it_is_logged() {
    let (mut history, mut core, disk) = start();
    let first = history.send("a");
    let (forked, second) = (history.clone().send("c"), history.send("b"));
    core.signer.on_header(&first, NO_PROOFS).unwrap();
    core.signer.on_header(&second, &history.proofs(&first, &second)).unwrap();
    assert!(core.signer.has_batch() && !core.signer.is_batch_full());
    let other = History::new(&history.genesis, DESTINATION).send("d");
    core.signer.on_header(&other, NO_PROOFS).unwrap();
    assert!(core.signer.is_batch_full());
    let votes = core.flush();
    let signature = |vote: &Vote| match vote.signature {
        CheckpointSignature::Batch(_, signature) => signature,
        CheckpointSignature::Bls(..) => panic!("a BLS vote"),
    };
    for vote in &votes {
        assert_eq!(vote.verify(&history.genesis.committee), Ok(()));
        assert_eq!(signature(vote), signature(&votes[0]));
    }
    assert_eq!(heights(votes), [1, 2, 1]);

    disk.lose_power(0);
    let mut core = TestValidator::start(&history.genesis, 1, &disk);
    assert_eq!(core.offer(&forked, &history), Err(SignError::Conflict(Height(2))));
}

#[test]
#[should_panic(expected = "the log synced another batch")]
fn votes_of_a_batch_that_was_never_logged_cannot_leave_with_another() {
    let (mut history, mut core, _) = start();
    let (first, second) = (history.send("a"), history.send("b"));
    core.signer.on_header(&first, NO_PROOFS).unwrap();
    let stray = core.signer.take_batch().unwrap().sign();
    core.signer.on_header(&second, &history.proofs(&first, &second)).unwrap();
    let batch = core.signer.take_batch().unwrap();
    stray.release(core.log.record(&batch).unwrap());
}
