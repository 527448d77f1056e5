//! Votes that travel as digests, and their way back to whole votes.

use std::time::Duration;

use tidewater_aggregator::*;
use tidewater_protocol::testing::{Testnet, vote_key};
use tidewater_protocol::*;

const SENDER: VerifyingKey = VerifyingKey([1; 32]);
const START: Duration = Duration::ZERO;

/// One validator's votes on so many checkpoints in a row, in the form of `rules`.
fn votes(rules: Rules, count: usize) -> Vec<Vote> {
    let mut source = Testnet::new(4, 2).source(LedgerId(0));
    let next = |_| {
        let mut header = source.cut();
        header.set_rules(rules);
        (header.checkpoint(), ValidatorIndex(0))
    };
    Vote::sign_batch(&Vec::from_iter((0..count).map(next)), &vote_key(0))
}

fn as_digests(votes: &[Vote]) -> Vec<DigestVote> {
    let sent = BatchVote::of(votes).into_values().map(|it| it.to_bytes());
    let mut digests =
        Vec::from_iter(sent.flat_map(|it| BatchVote::from_bytes(it).unwrap().votes()));
    digests.sort_by_key(|it| it.height);
    digests
}

#[test]
fn a_vote_travels_in_under_fifty_bytes_and_is_rebuilt_exactly() {
    for votes in [Rules::ONE, Rules::TWO].map(|rules| votes(rules, 100)) {
        let bytes: usize = BatchVote::of(&votes).values().map(|it| it.to_bytes().len()).sum();
        assert!(bytes < 50 * votes.len());
        let rebuilt = as_digests(&votes).into_iter().zip(&votes);
        assert_eq!(Vec::from_iter(rebuilt.map(|(it, vote)| it.with(&vote.checkpoint))), votes);
    }
}

#[test]
fn a_vote_is_resolved_whether_it_comes_before_or_after_its_checkpoint() {
    let (votes, mut resolver) = (votes(Rules::TWO, 1), DigestResolver::default());
    let digest = as_digests(&votes).remove(0);
    assert_eq!(resolver.on_vote(SENDER, digest.clone(), START), None);
    assert_eq!(resolver.on_checkpoint(&votes[0].checkpoint), [(SENDER, votes[0].clone())]);
    assert_eq!(resolver.on_vote(SENDER, digest, START).as_ref(), votes.first());
    assert_eq!(resolver.deadline(), None);
}

#[test]
fn a_flood_of_unknown_digests_keeps_few_votes_and_causes_one_request() {
    let (votes, mut resolver) = (votes(Rules::TWO, 500), DigestResolver::default());
    let flood = |resolver: &mut DigestResolver| {
        assert!(
            as_digests(&votes).into_iter().all(|it| resolver.on_vote(SENDER, it, START).is_none())
        );
    };
    flood(&mut resolver);
    assert_eq!(resolver.take_overdue(START), []);
    assert_eq!(resolver.take_overdue(resolver.deadline().unwrap()), [(SENDER, Height(500))]);
    assert_eq!(resolver.deadline(), None);
    flood(&mut resolver);
    assert_eq!(votes.iter().flat_map(|it| resolver.release(&it.checkpoint)).count(), 8);
}

#[test]
fn a_vote_for_a_second_checkpoint_at_a_certified_height_is_fetched_before_any_other() {
    let (mut votes, mut resolver) = (votes(Rules::TWO, 2), DigestResolver::default());
    resolver.on_checkpoint(&votes[0].checkpoint);
    resolver.on_certified(&votes[0].checkpoint);
    votes[0].checkpoint.time_ms += 1;
    assert!(as_digests(&votes).into_iter().all(|it| resolver.on_vote(SENDER, it, START).is_none()));
    assert_eq!(resolver.take_overdue(TIMERS.unknown_digest), [(SENDER, Height(1))]);
}

#[test]
fn among_many_ledgers_a_stream_that_is_only_behind_causes_no_request_at_first() {
    let (mut source, mut resolver) =
        (Testnet::new(4, 40).source(LedgerId(0)), DigestResolver::default());
    resolver.on_checkpoint(&source.cut().checkpoint());
    let votes = Vote::sign_batch(&[(source.cut().checkpoint(), ValidatorIndex(0))], &vote_key(0));
    assert_eq!(resolver.on_vote(SENDER, as_digests(&votes).remove(0), START), None);
    assert_eq!(resolver.take_overdue(TIMERS.unknown_digest), []);
    assert_eq!(resolver.take_overdue(40 * TIMERS.vote_patience), [(SENDER, Height(2))]);
}
