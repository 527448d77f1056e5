//! Two libraries check transactions' signatures. If they ever differed, so would a replica and its audit.
#![allow(clippy::unwrap_used)]

use proptest::prelude::*;
use tidewater_books::*;
use tidewater_proof::*;

use crate::network::*;

const NETWORK: NetworkId = NetworkId(Digest([7; 32]));
/// Where a transaction's key begins.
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

/// The verdict, which must be the same by either library, alone and anywhere in a batch of any size.
fn is_signed(transaction: &Transaction) -> bool {
    let verdict = transaction.verify(NETWORK).is_ok();
    for (others, place) in [(0, 0), (5, 5), (8, 0), (20, 11)] {
        let mut batch = Vec::from_iter((0..others).map(honest));
        let mut expected = vec![true; batch.len()];
        batch.insert(place, transaction.clone());
        expected.insert(place, verdict);
        assert_eq!(Transaction::verify_batch(NETWORK, &batch), expected);
    }
    verdict
}

#[test]
fn points_of_small_order_are_taken_however_they_are_spelled() {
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

#[test]
fn a_scalar_beyond_the_groups_order_is_refused() {
    let order = [0x14de_f9de_a2f7_9cd6_5812_631a_5cf5_d3ed_u128, 1 << 124];
    assert!(!is_signed(&altered(|[_, _, scalar]| {
        let mut carry = false;
        for (half, addend) in scalar.as_chunks_mut::<16>().0.iter_mut().zip(order) {
            let sum;
            (sum, carry) = u128::from_le_bytes(*half).carrying_add(addend, carry);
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
    fn a_quick_key_signs_the_same_bytes(seed: [u8; 32], digest: [u8; 32]) {
        let (quick, plain) = (QuickKey::from_seed(seed), SigningKey::from_seed(seed));
        prop_assert_eq!(quick.public(), plain.public());
        prop_assert_eq!(quick.sign_transaction(Digest(digest)), plain.sign_transaction(Digest(digest)));
    }

    #[test]
    fn one_wrong_bit_spoils_only_its_own_transaction(part in 0..3usize, bit in 0..256usize) {
        prop_assert!(!is_signed(&altered(|parts| parts[part][bit / 8] ^= 1 << (bit % 8))));
    }
}
