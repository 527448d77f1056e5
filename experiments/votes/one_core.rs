//! What one round's signatures cost one verifier and one validator: six sources, 27 of 40.
//! Prints the least of 30 rounds in microseconds, since other work on the machine only adds to it.
#![allow(missing_docs)]

use std::time::Instant;

use tidewater_proof::testing::{Testnet, vote_key};
use tidewater_proof::*;

/// Which of a validator's batches a source's checkpoint is in. `None` gives it a BLS vote of its own.
type Split = fn(seat: u16, source: u16) -> Option<u16>;

fn main() {
    let network = Testnet::new(40, 6);
    let (committee, keys) = (&network.genesis.committee, Vec::from_iter((0..27).map(vote_key)));
    let mut sources = Vec::from_iter((0..6).map(|id| network.source(LedgerId(id))));
    let cases: [(&str, Split); 5] = [
        ("all sign the same six", |_, _| Some(0)),
        ("one source is late for half", |seat, source| Some((seat % 2 == 0 && source == 5).into())),
        ("each splits at its own point", |seat, source| Some((source < seat % 6).into())),
        ("each source is signed alone", |_, source| Some(source)),
        ("a BLS vote for each source", |_, _| None),
    ];
    for (name, split) in cases {
        let (mut sign_us, mut verify_us, mut bytes) = (u128::MAX, u128::MAX, 0);
        for _ in 0..30 {
            let checkpoints = Vec::from_iter(sources.iter_mut().map(|it| it.cut().checkpoint()));
            let (began, mut votes) = (Instant::now(), Vec::new());
            for (seat, key) in (0..).zip(&keys) {
                let entries = |batch| {
                    let all = checkpoints.iter().filter(|it| split(seat, it.source.0) == batch);
                    Vec::from_iter(all.map(|it| (it.clone(), Seat(seat))))
                };
                votes.extend((0..6).flat_map(|batch| Vote::sign_batch(&entries(Some(batch)), key)));
                votes.extend(entries(None).into_iter().map(|(it, seat)| Vote::sign(it, seat, key)));
            }
            sign_us = sign_us.min(began.elapsed().as_micros() / 27);
            let certificates = Vec::from_iter(checkpoints.iter().map(|checkpoint| {
                let votes = votes.iter().filter(|vote| vote.checkpoint == *checkpoint);
                let votes = votes.map(|vote| (vote.seat, &vote.signature));
                Certificate::from_votes(checkpoint.clone(), committee, votes).unwrap()
            }));
            let began = Instant::now();
            certificates.iter().for_each(|it| drop(it.verify(committee).unwrap()));
            verify_us = verify_us.min(began.elapsed().as_micros());
            bytes = certificates[0].to_bytes().len();
        }
        println!("{name}: sign {sign_us}, verify all six {verify_us}, {bytes} bytes a certificate");
    }
}
