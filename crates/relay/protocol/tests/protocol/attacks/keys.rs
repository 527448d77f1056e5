//! Attacks on BLS aggregation, and on which keys may join a committee.

use blst::min_pk::{AggregatePublicKey, PublicKey as Point, Signature as SignaturePoint};
use tidewater_protocol::testing::{member, vote, vote_key};
use tidewater_protocol::*;

use super::{NET, Target};
use crate::fixtures::{changed, unchecked_committee_in};

fn negated(key: PublicKey) -> PublicKey {
    PublicKey::from_bytes(changed(&key.to_bytes().to_vec(), |bytes| bytes[0] ^= 0x20).into())
        .unwrap()
}

/// A compressed point with these flags and a small x coordinate.
fn point<const N: usize>(flags: u8, x: u8) -> [u8; N] {
    changed(&[0; N], |bytes| (bytes[0], bytes[N - 1]) = (flags, x))
}

#[test]
fn one_vote_cannot_count_27_times() {
    let target = Target::new();
    let current = &NET.genesis.committee;
    let only = vote(&target.checkpoint, current, 0).signature;
    let aggregate =
        |votes: Vec<_>| Certificate::from_votes(target.checkpoint.clone(), current, votes);
    target.refuses("TooFewSigners", |d| {
        d.certificate = aggregate(vec![(ValidatorIndex(0), &only); 27]).unwrap()
    });
    let in_every_name = (0..27).map(|signer| (ValidatorIndex(signer), &only)).collect();
    target.refuses("BadSignature", |d| d.certificate = aggregate(in_every_name).unwrap());
}

#[test]
fn a_key_or_its_negation_cannot_join_twice() {
    let first = member(0);
    let changes: [&dyn Fn(&mut ValidatorInfo); 3] =
        [&|m| m.batch_key = first.batch_key, &|m| m.key = first.key, &|m| {
            m.key = negated(first.key)
        }];
    for change in changes {
        let members = vec![first.clone(), changed(&member(1), change)];
        assert_eq!(
            Committee::from_bytes((&members, RegisterEntries::default()).to_bytes()),
            Err(DecodeError::Invalid("committee"))
        );
        assert_eq!(
            Committee::new(members),
            Err(VerifyError::SeatedTwice { signer: ValidatorIndex(1) })
        );
    }
}

#[test]
fn an_address_cannot_rewrite_an_operators_terminal_or_take_another_members_number() {
    let committee = testing::committee(0..4);
    let check = |change: fn(&mut Address)| {
        changed(&testing::addresses(&committee), |it| change(&mut it.validators[0]))
            .check(committee.len(), &[])
    };
    assert_eq!(check(|it| it.number = 9), Ok(()));
    assert_eq!(check(|it| it.number = 1), Err(VerifyError::BadAddresses));
    assert_eq!(check(|it| it.endpoint = "\u{1b}[2Khost:1".into()), Err(VerifyError::BadAddresses));
}

#[test]
fn a_rogue_key_cannot_sign_for_an_honest_member() {
    let (honest, attacker) = (member(0), vote_key(1));
    let parts = [attacker.public_key(), negated(honest.key)]
        .map(|key| Point::from_bytes(&key.to_bytes()).unwrap());
    let rogue = AggregatePublicKey::aggregate(&parts.each_ref(), false).unwrap().to_public_key();
    let rogue = PublicKey::from_bytes(rogue.compress().to_bytes()).unwrap();

    // The rogue-key arithmetic works: the attacker alone makes the aggregate of both signatures.
    let digest = Digest::of(b"a lie");
    assert_eq!(attacker.sign(&digest).verify(&digest.0, [&honest.key, &rogue]), Ok(()));

    let members = vec![honest, changed(&member(1), |member| member.key = rogue)];
    let error = VerifyError::NoPossession { signer: ValidatorIndex(1) };
    let decoded = unchecked_committee_in(&NET, &members);
    assert_eq!(
        decoded.verify(&digest, decoded.indices(), &attacker.sign(&digest)),
        Err(error.clone())
    );
    assert_eq!(Committee::new(members), Err(error));
}

#[test]
fn an_ordinary_signature_over_the_key_is_no_proof_of_possession() {
    let secret = blst::min_pk::SecretKey::from_bytes(&vote_key(0).scalar()).unwrap();
    let key = vote_key(0).public_key();
    let keys = (key, member(0).batch_key).to_bytes();
    let ordinary = secret.sign(&keys, b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_", &[]);
    let ordinary = CompactSignature(ordinary.compress());
    assert_eq!(ordinary.expand().unwrap().verify(&keys, [&key]), Ok(()));
    assert!(!key.is_possessed(&member(0).batch_key, &ordinary));
}

#[test]
fn only_canonical_points_of_the_subgroup_are_keys() {
    let on_curve = |bytes: &[u8; 48]| Point::uncompress(bytes).is_ok();
    let outside = (1..=255).map(|x| point(0x80, x)).find(on_curve).unwrap();
    let unreduced = changed(&[0xff; 48], |bytes| bytes[0] = 0x9f);
    let key: [u8; 48] = Decode::from_bytes(member(0).key.to_bytes()).unwrap();
    let unflagged = changed(&key, |bytes| bytes[0] &= 0x7f);
    for bytes in [point(0xc0, 0), point(0xe0, 0), point(0xc0, 1), outside, unreduced, unflagged] {
        assert_eq!(PublicKey::from_bytes(bytes.to_bytes()), Err(DecodeError::Invalid("BLS key")));
    }
}

#[test]
fn only_canonical_points_of_the_subgroup_are_signatures() {
    let target = Target::new();
    let on_curve = |bytes: &[u8; 96]| SignaturePoint::uncompress(bytes).is_ok();
    let outside = (1..=255).map(|x| point(0x80, x)).find(on_curve).unwrap();
    for bytes in [point(0xc0, 0), point(0xe0, 0), outside, [0; 96], [0xff; 96]] {
        target.refuses("BadSignature", |d| {
            d.certificate.signature = CertificateSignature::Aggregate(
                BatchPath::alone(super::super::RULES),
                CompactSignature(bytes),
            )
        });
    }
    let compressed = vote_key(0).sign(&Digest::default()).compact().0;
    let padded = [compressed, [0; 96]].concat();
    assert_eq!(
        VoteSignature::from_bytes(padded.into()),
        Err(DecodeError::Invalid("BLS signature"))
    );
}

#[test]
fn one_bad_signature_in_a_batch_spoils_only_itself() {
    let signed = |i: u16| {
        let (key, digest) = (testing::identity_key(i), Digest::of(&i.to_be_bytes()));
        (key.verifying_key(), digest, key.sign_digest(&digest))
    };
    let mut batch: Vec<_> = (0..5).map(signed).collect();
    assert_eq!(verify_batch(&batch), [true; 5]);
    batch[3].2 = batch[1].2;
    assert_eq!(verify_batch(&batch), [true, true, true, false, true]);
}

#[test]
fn nobody_can_install_a_committee_without_possession() {
    let Target { mut client, mut source, .. } = Target::new();
    let unproved = unchecked_committee_in(
        &NET,
        &[
            changed(&member(0), |m| m.possession = member(1).possession),
            member(1),
            member(2),
            member(3),
        ],
    );
    let (genesis, refused) =
        (&NET.genesis, Err(VerifyError::NoPossession { signer: ValidatorIndex(0) }));
    assert_eq!(client.apply_handover(&source.hand_over(&unproved), genesis), refused);
    assert_eq!(NET.recovery(LedgerId(0), Era(1), Epoch(0), &unproved).verify(genesis), refused);
    let change = NET.change(Epoch(0), &genesis.committee, &unproved);
    assert_eq!(change.verify(genesis, &genesis.committee).map(drop), refused);

    // The end of an era installs nothing, and so costs no pairing.
    let proof = NET.source(LedgerId(0)).recover(&unproved);
    assert_eq!(proof.verify(genesis), refused);
    assert_eq!(client.end_era(&proof, genesis), Ok(true));
}
