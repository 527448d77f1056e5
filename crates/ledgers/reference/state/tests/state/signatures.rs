//! The two libraries that verify transactions' signatures agree. Otherwise replicas and audits
//! could diverge.
#![allow(clippy::unwrap_used)]

use commonware_cryptography::{Hasher, Sha512};
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use proptest::prelude::*;
use tidewater_ledger_state::*;
use tidewater_protocol::*;

use crate::network::*;

const NETWORK: NetworkId = NetworkId(Digest([7; 32]));
/// The offset of a transaction's key.
const KEY: usize = 2 + 8 + 8;

fn honest(number: u8) -> Transaction {
    let (action, key) =
        (Action::Send(vec![transfer(B, BOB, 1)]), SigningKey::from_seed([number % 5; 32]));
    Transaction::sign(NETWORK, A, ALICE, number.into(), action, &key).unwrap()
}

/// Changes a transaction's key, and its signature's point and scalar.
fn altered(change: impl FnOnce([&mut [u8]; 3])) -> Transaction {
    let mut bytes = honest(200).bytes().to_vec();
    let end = bytes.len();
    change(bytes.get_disjoint_mut([KEY..KEY + 32, end - 64..end - 32, end - 32..end]).unwrap());
    Transaction::from_bytes(bytes.into()).unwrap()
}

/// Whether the signature is valid. Both libraries must agree, alone and at any place in a batch of
/// any size.
fn is_signed(transaction: &Transaction) -> bool {
    let result = transaction.verify(NETWORK).is_ok();
    for (others, place) in [(0, 0), (5, 5), (8, 0), (20, 11)] {
        let mut batch = Vec::from_iter((0..others).map(honest));
        let mut expected = vec![true; batch.len()];
        batch.insert(place, transaction.clone());
        expected.insert(place, result);
        assert_eq!(Transaction::verify_batch(NETWORK, &batch), expected);
    }
    result
}

#[test]
fn points_of_small_order_are_taken_in_any_encoding() {
    let point = |first: u8, middle: u8, last: u8| {
        let mut bytes = [middle; 32];
        (bytes[0], bytes[31]) = (first, last);
        bytes
    };
    let spellings = |sign: u8| {
        let beyond = [0xec, 0xed, 0xee].map(|first| point(first, 0xff, 0x7f | sign));
        [point(0, 0, sign), point(1, 0, sign)].into_iter().chain(beyond)
    };
    let points = Vec::from_iter([0, 0x80].into_iter().flat_map(spellings));
    for (a, r) in points.iter().flat_map(|a| points.iter().map(move |r| (a, r))) {
        assert!(is_signed(&altered(|[key, point, scalar]| {
            key.copy_from_slice(a);
            point.copy_from_slice(r);
            scalar.fill(0);
        })));
    }
}

/// Signs by hand, with a point of small order added to the key and another to the signature's point.
fn twisted([secret, nonce]: [Scalar; 2], twists: [EdwardsPoint; 2], error: Scalar) -> Transaction {
    let point = |scalar: Scalar, twist: EdwardsPoint| {
        (EdwardsPoint::mul_base(&scalar) + twist).compress().0
    };
    let (a, r) = (point(secret, twists[0]), point(nonce, twists[1]));
    let keyed = altered(|[key, ..]| key.copy_from_slice(&a));
    let unsigned = &keyed.bytes()[..keyed.bytes().len() - 64];
    let digest = Digest::tagged("tidewater/transaction/2", &[&NETWORK.0.0, unsigned].concat());
    let challenge = Scalar::from_bytes_mod_order_wide(&Sha512::hash(&[&r, &a, &[0], &digest.0]).0);
    let s = (nonce + challenge * secret + error).to_bytes();
    altered(|parts| parts.into_iter().zip([a, r, s]).for_each(|(to, it)| to.copy_from_slice(&it)))
}

#[test]
fn points_of_mixed_order_are_judged_by_their_large_part_alone() {
    let secrets = [[3; 32], [5; 32]].map(Scalar::from_bytes_mod_order);
    for twists in EIGHT_TORSION.into_iter().flat_map(|a| EIGHT_TORSION.map(|r| [a, r])) {
        assert!(is_signed(&twisted(secrets, twists, Scalar::ZERO)));
        assert!(!is_signed(&twisted(secrets, twists, Scalar::ONE)));
    }
}

/// Under a key of small order, the signature's scalar is whatever the signer likes.
#[test]
fn scalars_at_which_arithmetic_carries_are_taken() {
    let powers = std::iter::successors(Some(Scalar::ONE), |power| Some(power + power));
    for (power, &twist) in powers.take(253).zip(EIGHT_TORSION.iter().cycle()) {
        for s in [power, power - Scalar::ONE, -power] {
            assert!(is_signed(&twisted([Scalar::ZERO, s], [twist; 2], Scalar::ZERO)));
        }
    }
}

/// The second library changes its method with a batch's size, and adds up each key's signatures.
#[test]
fn one_forgery_is_found_in_a_batch_of_any_size() {
    let (forgery, many) = (altered(|[_, _, s]| s[0] ^= 1), Vec::from_iter((0..=255).map(honest)));
    for size in (1..40).chain([63, 64, 65, 191, 192, 193, 1025, 6000]) {
        let mut batch = Vec::from_iter(many.iter().cycle().take(size).cloned());
        batch[size - 1] = forgery.clone();
        let verdicts = Transaction::verify_batch(NETWORK, &batch);
        assert_eq!(verdicts.iter().position(|is_signed| !is_signed), Some(size - 1));
    }
}

#[test]
fn a_scalar_beyond_the_groups_order_is_refused() {
    let order = [0x14de_f9de_a2f7_9cd6_5812_631a_5cf5_d3ed_u128, 1 << 124];
    assert!(!is_signed(&altered(|[_, _, scalar]| {
        let mut deliver_all = false;
        for (half, addend) in scalar.as_chunks_mut::<16>().0.iter_mut().zip(order) {
            let sum;
            (sum, deliver_all) = u128::from_le_bytes(*half).carrying_add(addend, deliver_all);
            *half = sum.to_le_bytes();
        }
    })));
}

#[test]
fn two_errors_that_would_cancel_in_a_plain_sum_are_both_found() {
    let nudged = |by: u8| altered(|[_, _, scalar]| scalar[0] = scalar[0].wrapping_add(by));
    let batch = Vec::from_iter([nudged(1), nudged(u8::MAX)].into_iter().chain((0..8).map(honest)));
    assert_eq!(Transaction::verify_batch(NETWORK, &batch)[..3], [false, false, true]);
}

#[test]
fn a_signature_is_good_for_one_network() {
    let batch = Vec::from_iter((0..8).map(honest));
    assert_eq!(Transaction::verify_batch(NetworkId(Digest([8; 32])), &batch), [false; 8]);
}

proptest! {
    #[test]
    fn a_fast_key_signs_the_same_bytes(seed: [u8; 32], digest: [u8; 32]) {
        let (quick, plain) = (FastSigningKey::from_seed(seed), SigningKey::from_seed(seed));
        prop_assert_eq!(quick.public(), plain.public());
        prop_assert_eq!(quick.sign_transaction(Digest(digest)), plain.sign_transaction(Digest(digest)));
    }

    #[test]
    fn one_wrong_bit_spoils_only_its_own_transaction(part in 0..3usize, bit in 0..256usize) {
        prop_assert!(!is_signed(&altered(|parts| parts[part][bit / 8] ^= 1 << (bit % 8))));
    }
}
