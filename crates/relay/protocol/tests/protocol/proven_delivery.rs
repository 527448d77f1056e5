//! What a proven delivery answers without hashing equals what hashing one leaf at a time gives.

use std::ops::Range;

use proptest::prelude::*;
use tidewater_protocol::testing::{TestSource, Testnet};
use tidewater_protocol::*;

const TO: LedgerId = LedgerId(1);

fn send(source: &mut TestSource, numbers: Range<u64>, filler: u8) -> Checkpoint {
    for number in numbers {
        let len = if number % 9 == 0 { number % 200 } else { 40 + number % 2 * 110 };
        source.send(
            TO,
            &[&number.to_be_bytes()[..], &vec![filler; len as usize], &[filler]].concat(),
        );
    }
    source.cut().checkpoint()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn prefixes_and_parts_are_those_of_the_whole_tree(mut cuts in [0..1200u64, 0..1200, 0..1200, 0..1200]) {
        cuts.sort_unstable();
        let (whole, part) = (cuts[0]..cuts[3] + 1, cuts[1]..cuts[2] + 1);
        let mut source = Testnet::new(4, 2).source(LedgerId(0));
        let (earlier, later) = (send(&mut source, 0..1200, 0), send(&mut source, 1200..1300, 0));
        let proven = source.delivery(&earlier, TO, whole.clone()).prove().unwrap();
        for size in 0..=1200 {
            let expected = source.tree(TO).head_at(size).filter(|_| (whole.start..=whole.end).contains(&size));
            prop_assert_eq!(proven.head_at(Sequence(size)), expected);
        }
        let cut = proven.part(Sequence(part.start)..Sequence(part.end)).unwrap();
        prop_assert_eq!(&cut, &source.delivery(&earlier, TO, part.clone()));
        for other in [cut, source.delivery(&later, TO, part)] {
            prop_assert_eq!(proven.prove_contained(&other), Some(other.prove().unwrap()));
        }
    }
}

#[test]
fn a_known_delivery_proves_nothing_that_its_own_proof_would_not() {
    let net = Testnet::new(4, 2);
    let [mut source, mut fork] = [LedgerId(0); 2].map(|id| net.source(id));
    let checkpoint = send(&mut source, 0..100, 0);
    send(&mut fork, 0..5, 1);
    let forked = send(&mut fork, 5..100, 0);
    let proven = source.delivery(&checkpoint, TO, 2..90).prove().unwrap();
    let genuine = source.delivery(&checkpoint, TO, 3..70);
    let tamperings: [&dyn Fn(&mut Delivery); 8] = [
        &|it| it.batch.messages = fork.batch(TO, 3..70, 100).messages,
        &|it| it.batch.messages = source.batch(TO, 3..71, 100).messages,
        &|it| it.batch.proof.left[0].0[0] ^= 1,
        &|it| it.batch.proof.right[0].0[0] ^= 1,
        &|it| it.batch.proof.right.push(Digest::default()),
        &|it| it.certificate = fork.delivery(&forked, TO, 3..70).certificate,
        // These are valid, but have other messages before them, or more messages.
        &|it| *it = fork.delivery(&forked, TO, 10..70),
        &|it| *it = source.delivery(&checkpoint, TO, 1..70),
    ];
    assert!(proven.prove_contained(&genuine).is_some());
    for (number, tamper) in tamperings.iter().enumerate() {
        let mut other = genuine.clone();
        tamper(&mut other);
        assert!(proven.prove_contained(&other).is_none(), "tampering {number}");
    }
}
