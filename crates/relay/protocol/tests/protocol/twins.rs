//! Twins tests: a forked source and 40 validators, of whom some sign both branches and the rest
//! one.

use rand::prelude::*;
use tidewater_protocol::testing::{Testnet, certify_by};
use tidewater_protocol::*;

use super::RULES;
use crate::fixtures::{forge, indices, source};

/// What each branch can certify at one height, and the twins' members. Odd seeds fork at a handover.
fn play(net: &Testnet, twins: usize, seed: u64) -> ([Option<Certificate>; 2], Vec<u16>) {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut order: Vec<u16> = (0..40).collect();
    order.shuffle(&mut rng);
    let (both, honest) = order.split_at(twins);
    let (left_only, right_only) = honest.split_at(honest.len() / 2);

    let mut left = source(net, rng.random_range(0..20));
    let right = forge(&left, 1).cut().checkpoint();
    let left = if seed % 2 == 1 {
        left.hand_over(&net.committee(40..44)).checkpoint()
    } else {
        left.cut().checkpoint()
    };
    let certificate = |checkpoint, only: &[u16]| {
        let current = &net.genesis.committee;
        let certificate = certify_by(checkpoint, current, [both, only].concat());
        certificate.verify(current).is_ok().then_some(certificate)
    };
    let mut both_sorted = both.to_vec();
    both_sorted.sort();
    ([certificate(&left, left_only), certificate(&right, right_only)], both_sorted)
}

#[test]
fn fourteen_twins_fork_a_lane_and_exactly_they_are_named() {
    let net = Testnet::under(RULES, 40, 2);
    for seed in 0..20 {
        let ([left, right], twins) = play(&net, 14, seed);
        let (_, verified) =
            OfflineEvidence::find(&net.genesis, left.unwrap(), right.unwrap(), &Chain::EMPTY, &[])
                .unwrap();
        assert_eq!((indices(&verified), verified.freezes()), (twins, true), "seed {seed}");
    }
}

#[test]
fn thirteen_twins_cannot_fork_a_lane() {
    let net = Testnet::under(RULES, 40, 2);
    for seed in 0..20 {
        assert!(matches!(play(&net, 13, seed).0, [None, Some(_)]), "seed {seed}");
    }
}
