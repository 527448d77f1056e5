//! What one certificate of 27 out of 40 costs an aggregator, with and without attackers.
#![allow(missing_docs)]

use std::time::Duration;

use criterion::{BatchSize::SmallInput, Criterion, criterion_group, criterion_main};
use tidewater_aggregator::VoteAggregator;
use tidewater_protocol::{Epoch, LedgerId, ValidatorIndex, Vote, testing};

fn collect(aggregator: &mut VoteAggregator, votes: &[Vote]) {
    for vote in votes {
        aggregator.on_vote(vote.signer, vote.clone());
        aggregator.poll(Duration::ZERO);
    }
    assert_eq!(aggregator.height(), votes.last().map(|vote| vote.checkpoint.height));
}

fn certificates(criterion: &mut Criterion) {
    let network = testing::Testnet::new(40, 6);
    let (genesis, mut source) = (&network.genesis, network.source(LedgerId(0)));
    let mut votes = |garbage: u16| -> Vec<_> {
        let checkpoint = source.cut().checkpoint();
        let key = |signer| testing::vote_key(if signer < garbage { 100 + signer } else { signer });
        (0..40)
            .map(|signer| Vote::sign(checkpoint.clone(), ValidatorIndex(signer), &key(signer)))
            .collect()
    };
    let (honest, first, later) = (votes(0), votes(13), votes(13));
    let fresh = || VoteAggregator::new(genesis, LedgerId(0), Epoch(0), genesis.committee.clone());
    let wary = || {
        let mut aggregator = fresh();
        collect(&mut aggregator, &first);
        aggregator
    };

    criterion.bench_function("checking 27 votes singly", |bencher| {
        bencher.iter(|| honest[..27].iter().all(|vote| vote.verify(&genesis.committee).is_ok()));
    });
    criterion.bench_function("40 honest votes", |bencher| {
        bencher.iter_batched_ref(fresh, |aggregator| collect(aggregator, &honest), SmallInput);
    });
    criterion.bench_function("13 garbage votes first, the first time", |bencher| {
        bencher.iter_batched_ref(fresh, |aggregator| collect(aggregator, &first), SmallInput);
    });
    criterion.bench_function("13 garbage votes first, later", |bencher| {
        bencher.iter_batched_ref(wary, |aggregator| collect(aggregator, &later), SmallInput);
    });
}

criterion_group!(benches, certificates);
criterion_main!(benches);
