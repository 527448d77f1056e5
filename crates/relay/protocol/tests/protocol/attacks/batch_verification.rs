//! Attacks on batch verification of certificates. Replicas batch different subsets of a block's
//! certificates, so a result that depended on the rest of the batch would split a ledger.

use blst::min_pk::{AggregateSignature, Signature as Point};
use tidewater_protocol::testing::{certify, certify_by, vote_key};
use tidewater_protocol::*;

use super::{NET, Target};
use crate::fixtures::{changed, unchecked_committee_in};

fn together(all: &[&Certificate]) -> Option<Vec<VerifiedCertificate>> {
    let all = Vec::from_iter(all.iter().map(|&it| (it, &NET.genesis.committee)));
    Certificate::verify_all(&all, &Digest::of(b"secret"))
}

/// Every invalid delivery of these tests is also checked here.
#[track_caller]
pub fn agrees_on(suspect: &Certificate, honest: &Certificate) {
    for all in [&[suspect][..], &[suspect, honest], &[honest, suspect], &[suspect, suspect]] {
        let singly = all.iter().map(|it| it.verify(&NET.genesis.committee).ok());
        assert_eq!(together(all), singly.collect());
    }
}

fn two_heights() -> [Certificate; 2] {
    let Target { mut source, honest, .. } = Target::new();
    let later = source.cut().checkpoint();
    [honest.certificate, certify_by(&later, &NET.genesis.committee, 13..40)]
}

fn sum(signatures: [CompactSignature; 2]) -> CompactSignature {
    let points = signatures.map(|it| Point::uncompress(&it.0).unwrap());
    let sum = AggregateSignature::aggregate(&points.each_ref(), true).unwrap();
    CompactSignature(sum.to_signature().compress())
}

#[test]
fn true_certificates_pass_together_each_under_its_own_committee() {
    let ([first, second], others) = (two_heights(), NET.committee(100..104));
    agrees_on(&first, &second);
    let theirs = certify(&changed(&second.checkpoint, |c| c.committee = others.digest()), &others);
    let (current, secret) = (&NET.genesis.committee, Digest::of(b"secret"));
    assert!(Certificate::verify_all(&[(&first, current), (&theirs, &others)], &secret).is_some());
    assert!(Certificate::verify_all(&[(&first, &others), (&theirs, current)], &secret).is_none());
}

#[test]
fn every_checkpoint_of_a_batch_of_any_size_has_a_valid_vote_and_no_other_has() {
    let (checkpoint, current) = (Target::new().checkpoint, &NET.genesis.committee);
    let at = |height| (changed(&checkpoint, |it| it.height = Height(height)), ValidatorIndex(0));
    for size in 1..=max_batch(Rules::ONE) as u64 + 2 {
        let votes = Vote::sign_batch(&Vec::from_iter((0..size).map(at)), &vote_key(0));
        for vote in &votes {
            assert_eq!(Vote::from_bytes(vote.to_bytes()).unwrap().verify(current), Ok(()));
        }
        let stray = changed(&votes[votes.len() / 2], |it| it.checkpoint = at(size).0);
        assert_eq!(stray.verify(current), Err(VerifyError::BadSignature));
    }
}

#[test]
fn batch_votes_that_were_verified_vouch_for_no_other_bytes() {
    let ([aggregate, later], current) = (two_heights(), &NET.genesis.committee);
    let honest = testing::certify_in_batches(&aggregate.checkpoint, current, 0..27);
    assert!(together(&[&honest, &aggregate]).is_some());
    let other_signature = changed(&honest, |it| {
        let CertificateSignature::Batch(groups) = &mut it.signature else { unreachable!() };
        groups[0].signatures[0].1 = groups[0].signatures[1].1;
    });
    for forged in [other_signature, changed(&honest, |it| it.checkpoint = later.checkpoint.clone())]
    {
        assert_eq!(forged.verify(current), Err(VerifyError::BadSignature));
        agrees_on(&forged, &honest);
        agrees_on(&forged, &aggregate);
    }
}

/// Otherwise a forged committee could sign in an honest validator's name, and evidence would accuse
/// that validator.
#[test]
fn an_honest_key_cannot_join_with_anothers_batch_key() {
    let (honest, attacker) = (testing::member(0), vote_key(99));
    assert!(Committee::new(vec![honest.clone()]).is_ok());
    let framed = changed(&honest, |it| it.batch_key = attacker.batch_key().verifying_key());
    let attackers = unchecked_committee_in(&NET, &[framed]);
    attackers.inherit_possession(&NET.genesis.committee);
    let lie = changed(&Target::new().checkpoint, |it| it.committee = attackers.digest());
    let vote = Vote::sign_batch(&[(lie.clone(), ValidatorIndex(0))], &attacker).remove(0);
    let certificate =
        Certificate::from_votes(lie, &attackers, [(ValidatorIndex(0), &vote.signature)]).unwrap();
    assert_eq!(
        vote.verify(&attackers),
        Err(VerifyError::NoPossession { signer: ValidatorIndex(0) })
    );
    assert_eq!(
        certificate.verify(&attackers),
        Err(VerifyError::NoPossession { signer: ValidatorIndex(0) })
    );
}

#[test]
fn two_false_certificates_that_cancel_out_are_rejected() {
    let [mut first, mut second] = two_heights();
    let [CertificateSignature::Aggregate(_, a), CertificateSignature::Aggregate(_, b)] =
        [&mut first.signature, &mut second.signature]
    else {
        unreachable!()
    };
    let true_sum = sum([*a, *b]);
    let error = vote_key(99).sign(&Digest::of(b"anything")).compact();
    *a = sum([*a, error]);
    *b = sum([*b, changed(&error, |it| it.0[0] ^= 0x20)]);
    assert_eq!(sum([*a, *b]), true_sum);
    assert_eq!(together(&[&first, &second]), None);
}

#[test]
fn two_certificates_cannot_swap_their_signatures() {
    let [mut first, mut second] = two_heights();
    std::mem::swap(&mut first.signature, &mut second.signature);
    assert_eq!(together(&[&first, &second]), None);
}

#[test]
fn a_committee_without_possession_certifies_nothing_in_company_either() {
    let [honest, other] = two_heights();
    let mut members = Vec::from_iter((0..4).map(testing::member));
    members[1].possession = members[0].possession;
    let unproven = unchecked_committee_in(&NET, &members);
    let named = changed(&other.checkpoint, |c| c.committee = unproven.digest());
    let all = [(&honest, &NET.genesis.committee), (&certify(&named, &unproven), &unproven)];
    assert_eq!(Certificate::verify_all(&all, &Digest::of(b"secret")), None);
}
