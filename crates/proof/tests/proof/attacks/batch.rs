//! Attacks on certificates that are verified together. A replica does so with whichever of a block's
//! it has not met, so a verdict that depended on the company would split a ledger.

use blst::min_pk::{AggregateSignature, Signature as Point};
use tidewater_proof::testing::{certify, certify_by, committee, vote_key};
use tidewater_proof::*;

use super::{NET, Target};
use crate::world::{changed, unchecked_committee};

fn together(all: &[&Certificate]) -> Option<Vec<Certified>> {
    let all = Vec::from_iter(all.iter().map(|&it| (it, &NET.genesis.committee)));
    Certificate::verify_all(&all, &Digest::of(b"secret"))
}

/// Every refused delivery of these tests comes through here.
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
    let ([first, second], others) = (two_heights(), committee(100..104));
    agrees_on(&first, &second);
    let theirs = certify(&changed(&second.checkpoint, |c| c.committee = others.digest()), &others);
    let (sitting, secret) = (&NET.genesis.committee, Digest::of(b"secret"));
    assert!(Certificate::verify_all(&[(&first, sitting), (&theirs, &others)], &secret).is_some());
    assert!(Certificate::verify_all(&[(&first, &others), (&theirs, sitting)], &secret).is_none());
}

#[test]
fn two_false_certificates_that_cancel_out_are_refused() {
    let [mut first, mut second] = two_heights();
    let true_sum = sum([first.signature, second.signature]);
    let error = vote_key(99).sign(&Digest::of(b"anything")).compact();
    first.signature = sum([first.signature, error]);
    second.signature = sum([second.signature, changed(&error, |it| it.0[0] ^= 0x20)]);
    assert_eq!(sum([first.signature, second.signature]), true_sum);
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
    let unproven = unchecked_committee(&members);
    let named = changed(&other.checkpoint, |c| c.committee = unproven.digest());
    let all = [(&honest, &NET.genesis.committee), (&certify(&named, &unproven), &unproven)];
    assert_eq!(Certificate::verify_all(&all, &Digest::of(b"secret")), None);
}
