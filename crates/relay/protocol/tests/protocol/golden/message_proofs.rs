//! `vectors/message_proofs.json`. One message, proved offline from genesis.

use serde_json::json;
use tidewater_protocol::testing::fuzz::{FORGED, LANE, network};
use tidewater_protocol::testing::{certify, certify_by, committee, finalize, member, vote_key};
use tidewater_protocol::*;

use super::{Cases, pin};
use crate::fixtures::{TO, changed, run, source, unchecked_committee};

#[test]
fn message_proofs_keep_their_bytes_and_verdicts() {
    let net = network();
    let founders = &net.genesis.committee;
    let mut cases = Cases::new(|bytes| {
        let proof = MessageProof::from_bytes(bytes)?;
        let (message, certified) = proof.verify(&net.genesis)?;
        let height = certified.checkpoint().height;
        Ok(json!({ "id": message.id, "body": hex::encode(message.body), "height": height,
            "rests_on_governors": proof.chain.recovery.is_some() }))
    });
    let mut source = source(&net, 11);
    let checkpoint = source.cut().checkpoint();
    let proof = |handovers: &[&Handover], delivery: &Delivery| MessageProof {
        chain: Vec::from_iter(handovers.iter().copied().cloned()).into(),
        delivery: delivery.clone(),
    };
    let good = source.delivery(&checkpoint, TO, 6..7);
    let with = |change: &dyn Fn(&mut Delivery)| proof(&[], &changed(&good, change));
    let signed = |certificate: Certificate| with(&|d| d.certificate = certificate.clone());
    let carrying = |run: MessageBatch| with(&|d| d.batch.messages = run.clone());

    cases.valid("a message in the middle", &proof(&[], &good));
    cases.valid("the first message", &proof(&[], &source.delivery(&checkpoint, TO, 0..1)));
    cases.valid("the last message", &proof(&[], &source.delivery(&checkpoint, TO, 10..11)));
    cases.valid("every validator signed", &signed(certify_by(&checkpoint, founders, 0..7)));

    let bytes = proof(&[], &good).to_bytes();
    cases.refused_bytes("nothing", "Malformed", &[]);
    cases.refused_bytes("a byte too few", "Malformed", &bytes[..bytes.len() - 1]);
    cases.refused_bytes("a byte too many", "Malformed", &[&bytes[..], &[0]].concat());
    cases.refused_bytes(
        "a huge count",
        "Malformed",
        &[&bytes[..5], &[0xff; 4], &bytes[9..]].concat(),
    );
    cases.refused(
        "two messages",
        "Malformed",
        &proof(&[], &source.delivery(&checkpoint, TO, 6..8)),
    );
    cases.refused("no message", "Malformed", &carrying(run(LANE, 6, &[])));

    let six: &[u8] = b"message 6";
    cases.refused("another body", "WrongRoot", &carrying(run(LANE, 6, &[FORGED])));
    cases.refused("another sequence number", "WrongRoot", &carrying(run(LANE, 5, &[six])));
    cases.refused("past the lane's end", "OutsideTree", &carrying(run(LANE, 11, &[six])));
    let lane =
        |source, destination| Lane { source: LedgerId(source), destination: LedgerId(destination) };
    cases.refused("another source", "WrongLane", &carrying(run(lane(2, 1), 6, &[six])));
    cases.refused("an empty lane", "OutsideTree", &carrying(run(lane(0, 2), 6, &[six])));
    cases.refused("no such lane", "WrongLane", &carrying(run(lane(0, 3), 6, &[six])));
    cases.refused(
        "a hash too many",
        "ProofShape",
        &with(&|d| d.batch.proof.right.push(Digest::default())),
    );
    cases.refused("a hash too few", "ProofShape", &with(&|d| _ = d.batch.proof.left.pop()));
    cases.refused("hashes reversed", "WrongRoot", &with(&|d| d.batch.proof.right.reverse()));

    cases.refused(
        "four signers of seven",
        "TooFewSigners",
        &signed(certify_by(&checkpoint, founders, 0..4)),
    );
    cases.refused("an empty bitmap", "BitmapLength", &with(&|d| d.certificate.signers.0.clear()));
    cases.refused("a longer bitmap", "BitmapLength", &with(&|d| d.certificate.signers.0.push(0)));
    cases.refused(
        "a bit past the last seat",
        "NoSuchSeat",
        &with(&|d| d.certificate.signers.0[0] |= 0x80),
    );
    cases.refused(
        "a signer who did not sign",
        "BadSignature",
        &with(&|d| d.certificate.signers.0[0] |= 0x40),
    );
    cases.refused(
        "another height",
        "BadSignature",
        &with(&|d| d.certificate.checkpoint.height.0 += 1),
    );
    let repeated = VoteSignature::sum([&vote_key(0).sign(&checkpoint.digest()); 5]).unwrap();
    cases.refused(
        "one vote five times",
        "BadSignature",
        &with(&|d| {
            d.certificate.signature =
                CertificateSignature::Aggregate(BatchPath::Direct, repeated.compact())
        }),
    );
    let identity = CompactSignature(std::array::from_fn(|i| if i == 0 { 0xc0 } else { 0 }));
    cases.refused(
        "the identity as signature",
        "BadSignature",
        &with(&|d| {
            d.certificate.signature = CertificateSignature::Aggregate(BatchPath::Direct, identity)
        }),
    );
    let batched = testing::certify_in_batches(&checkpoint, founders, 0..5);
    let regrouped = |change: &dyn Fn(&mut Vec<SignatureGroup>)| {
        signed(changed(&batched, |certificate| {
            if let CertificateSignature::Batch(groups) = &mut certificate.signature {
                change(groups);
            }
        }))
    };
    cases.valid("batch votes in three groups", &signed(batched.clone()));
    let four = testing::certify_in_batches(&checkpoint, founders, 0..4);
    cases.refused("four batch votes of seven", "TooFewSigners", &signed(four.clone()));
    let padded = changed(&four, |it| it.signers = batched.signers.clone());
    cases.refused("a signer without a batch vote", "SignersMismatch", &signed(padded));
    let twice = regrouped(&|groups| groups.push(groups[0].clone()));
    cases.refused("a batch vote twice", "SignersMismatch", &twice);
    let empty = SignatureGroup { path: BatchPath::Sided(Vec::new()), signatures: Vec::new() };
    cases.refused("an empty group", "SignersMismatch", &regrouped(&|it| it.push(empty.clone())));
    let outsider = regrouped(&|groups| groups[0].signatures[0].0 = ValidatorIndex(7));
    cases.refused("a batch vote past the last seat", "NoSuchSeat", &outsider);
    let flipped = regrouped(&|groups| {
        let BatchPath::Sided(steps) = &mut groups[1].path else { unreachable!() };
        steps[0].0 ^= true;
    });
    cases.refused("a sibling on the wrong side", "BadSignature", &flipped);
    let borrowed = regrouped(&|groups| groups[0].signatures[0].1 = groups[0].signatures[1].1);
    cases.refused("a batch vote in another's name", "BadSignature", &borrowed);
    let long =
        regrouped(&|groups| groups[0].path = BatchPath::Sided(vec![(false, Digest::default()); 7]));
    cases.refused("a path of seven hashes", "Malformed", &long);
    let moved = changed(&batched, |it| it.checkpoint.height.0 += 1);
    cases.refused("batch votes for another height", "BadSignature", &signed(moved));
    let mut rotated = source.clone();
    let mut handover = rotated.hand_over(&committee(1..8));
    handover.certificate = testing::certify_in_batches(&handover.checkpoint(), founders, 0..5);
    let after = rotated.cut().checkpoint();
    let unaggregated = proof(&[&handover], &rotated.delivery(&after, TO, 6..7));
    cases.refused("a handover with batch votes", "NotAHandover", &unaggregated);

    let mut shrunk = source.clone();
    let handover = shrunk.hand_over(&committee(0..3));
    let after = shrunk.cut().checkpoint();
    let small = proof(&[&handover], &shrunk.delivery(&after, TO, 6..7));
    cases.refused("a handover to fewer than the minimum", "CommitteeTooSmall", &small);
    let outsiders = committee(100..107);
    let theirs = changed(&checkpoint, |c| c.committee = outsiders.digest());
    cases.refused(
        "outsiders naming themselves",
        "WrongCommittee",
        &signed(certify(&theirs, &outsiders)),
    );
    cases.refused(
        "outsiders naming the founders",
        "BadSignature",
        &signed(certify(&checkpoint, &outsiders)),
    );
    let elsewhere = changed(&checkpoint, |c| c.network = NetworkId::default());
    cases.refused("another network", "WrongNetwork", &signed(certify(&elsewhere, founders)));

    let unsound = |members: &[ValidatorInfo]| {
        let mut source = source.clone();
        let handover = source.hand_over(&unchecked_committee(members));
        let checkpoint = source.cut().checkpoint();
        proof(&[&handover], &source.delivery(&checkpoint, TO, 6..7))
    };
    let rebound = changed(&member(8), |it| it.batch_key = member(9).batch_key);
    let members = [member(0), member(1), member(2), rebound];
    cases.refused(
        "a member with a batch key that it did not choose",
        "NoPossession",
        &unsound(&members),
    );
    let ordinary = vote_key(8).sign(&Digest::default()).compact();
    let pretender = changed(&member(8), |member| member.possession = ordinary);
    cases.refused(
        "a member without possession",
        "NoPossession",
        &unsound(&[member(7), pretender, member(9), member(10)]),
    );

    let first = source.hand_over(&committee(3..7));
    let in_first = source.cut().checkpoint();
    let after_first = source.delivery(&in_first, TO, 6..7);
    let second = source.hand_over(&committee(5..9));
    let in_second = source.cut().checkpoint();
    let after_second = source.delivery(&in_second, TO, 6..7);
    cases.valid("after a handover", &proof(&[&first], &after_first));
    cases.valid("after two handovers", &proof(&[&first, &second], &after_second));
    cases.refused("a handover left out", "EpochAhead", &proof(&[], &after_first));
    cases.refused("a handover skipped", "EpochAhead", &proof(&[&second], &after_second));
    cases.refused("a handover replayed", "EpochOver", &proof(&[&first, &first], &after_first));
    cases.refused("the old committee after its handover", "EpochOver", &proof(&[&first], &good));
    let swapped =
        changed(&first, |handover| handover.next = NextCommittee::Whole(outsiders.clone()));
    cases.refused("another committee attached", "NotAHandover", &proof(&[&swapped], &after_first));
    let early = changed(&in_first, |c| c.height = first.height());
    cases.refused(
        "the new committee at the handover's height",
        "BeforeHandover",
        &proof(&[&first], &source.delivery(&early, TO, 6..7)),
    );

    let mut puppet = source.clone();
    let recovery = source.recover(&committee(10..14));
    let recovered = source.cut().checkpoint();
    let after_recovery = source.delivery(&recovered, TO, 6..7);
    let under = |recovery: &RecoveryProof, delivery: &Delivery| MessageProof {
        chain: recovery.clone().into(),
        delivery: delivery.clone(),
    };
    let altered =
        |change: &dyn Fn(&mut RecoveryProof)| under(&changed(&recovery, change), &after_recovery);
    let verdict = cases.valid("after a recovery, which needs no past", &altered(&|_| {}));
    assert_eq!(verdict["rests_on_governors"], true);
    let third = source.hand_over(&committee(11..15));
    let in_third = source.cut().checkpoint();
    let rotated = under(&recovery, &source.delivery(&in_third, TO, 6..7));
    cases.valid(
        "after a recovery and a handover",
        &changed(&rotated, |it| it.chain.handovers.push(third)),
    );
    cases.refused("a recovery left out", "OtherEra", &proof(&[&first, &second], &after_recovery));
    cases.refused(
        "a certificate from before the recovery",
        "OtherEra",
        &under(&recovery, &after_second),
    );
    cases.refused(
        "one governor",
        "TooFewSigners",
        &altered(&|it| it.recovery.approvals.truncate(1)),
    );
    cases.refused(
        "one governor twice",
        "SignersOutOfOrder",
        &altered(&|it| it.recovery.approvals[1] = it.recovery.approvals[0]),
    );
    cases.refused(
        "one governor under two indices",
        "BadSignature",
        &altered(&|it| it.recovery.approvals[1].1 = it.recovery.approvals[0].1),
    );
    cases.refused(
        "a recovery that is not final",
        "TooFewSigners",
        &altered(&|it| it.signed_header.signatures.truncate(2)),
    );
    let waiting = finalize(&puppet.cut());
    cases.refused(
        "a recovery that has not taken effect",
        "NotARecovery",
        &altered(&|it| it.signed_header = waiting.clone()),
    );
    let lone = puppet.recover(&committee(10..11));
    let signed_alone = puppet.cut().checkpoint();
    cases.refused(
        "a recovery to a committee of one",
        "CommitteeTooSmall",
        &under(&lone, &puppet.delivery(&signed_alone, TO, 6..7)),
    );
    let handed = |certificate| proof(&[&Handover { certificate, ..first.clone() }], &after_first);
    cases.refused(
        "a handover short of a quorum",
        "TooFewSigners",
        &handed(certify_by(&first.checkpoint(), founders, 0..4)),
    );
    cases.refused(
        "a handover signed by outsiders",
        "BadSignature",
        &handed(certify(&first.checkpoint(), &outsiders)),
    );
    cases.refused(
        "an ordinary checkpoint as a handover",
        "NotAHandover",
        &handed(good.certificate.clone()),
    );
    super::joins::message_proofs(&mut cases);
    pin("message_proofs.json", cases.cases.into());
}
