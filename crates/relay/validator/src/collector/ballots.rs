//! The votes that a collector holds, none of them verified.
//!
//! Each seat has a shelf of its own, so whatever a seat sends can push out only that seat's votes.
//! A full shelf first loses the votes that a certificate covers. The others are thinned out by age
//! and digest, so that all seats keep their votes for the same few old checkpoints. A needed validator
//! that stays far behind then still completes a quorum, on fewer checkpoints the further behind it is.
//! Assumes that a vote came from the seat that it names.

use std::collections::{BTreeMap, VecDeque};

use tidewater_protocol::{Digest, Height, ValidatorIndex, Vote};

/// How many votes are held for each seat: some seconds' worth.
pub(super) const SHELF: usize = 128;

/// Names a ballot: a checkpoint's height and digest.
pub(super) type Ballot = (Height, Digest);

#[derive(Debug, Default)]
pub(super) struct Ballots {
    /// Boxed, since a map takes room for eleven, and a flooder's ballots hold one each.
    votes: BTreeMap<Ballot, BTreeMap<ValidatorIndex, Box<Vote>>>,
    /// The ballots that each seat voted in, oldest first, each with its number in order of arrival.
    shelves: BTreeMap<ValidatorIndex, VecDeque<(u64, Ballot)>>,
}

impl Ballots {
    /// Files a vote, unless it repeats one or its seat already has two at that height.
    /// `certified` is the height of the newest certificate.
    pub fn cast(&mut self, vote: Vote, certified: Option<Height>) -> Option<Ballot> {
        let (height, seat) = (vote.checkpoint.height, vote.signer);
        // Only the first vote for a checkpoint hashes it.
        let is_for_it = |ballot: &Ballot| {
            self.votes(*ballot).next().is_some_and(|held| held.checkpoint == vote.checkpoint)
        };
        let ballot = self.at(height).find(is_for_it);
        let ballot = ballot.unwrap_or_else(|| (height, vote.checkpoint.digest()));
        if self.vote(ballot, seat).is_some() || self.cast_by(seat, height).count() >= 2 {
            return None;
        }
        self.votes.entry(ballot).or_default().insert(seat, Box::new(vote));
        let shelf = self.shelves.entry(seat).or_default();
        let newest = shelf.back().map_or(0, |(number, _)| number + 1);
        shelf.push_back((newest, ballot));
        if shelf.len() > SHELF {
            let covered = shelf.iter().find(|(_, (height, _))| Some(*height) <= certified);
            let weighted_age = |(number, (_, digest)): &&(u64, Ballot)| {
                (newest - number) >> leading_zero_bits(digest)
            };
            let evicted = covered.or_else(|| shelf.iter().rev().max_by_key(weighted_age));
            if let Some(&(_, evicted)) = evicted {
                self.withdraw(evicted, seat);
            }
        }
        Some(ballot)
    }

    pub fn withdraw(&mut self, ballot: Ballot, seat: ValidatorIndex) {
        if let Some(shelf) = self.shelves.get_mut(&seat)
            && let Some(index) = shelf.iter().position(|(_, held)| *held == ballot)
        {
            shelf.remove(index);
        }
        if let Some(votes) = self.votes.get_mut(&ballot) {
            votes.remove(&seat);
            if votes.is_empty() {
                self.votes.remove(&ballot);
            }
        }
    }

    pub fn vote(&self, ballot: Ballot, seat: ValidatorIndex) -> Option<&Vote> {
        self.votes.get(&ballot)?.get(&seat).map(Box::as_ref)
    }

    pub fn votes(&self, ballot: Ballot) -> impl Iterator<Item = &Vote> {
        self.votes.get(&ballot).into_iter().flat_map(BTreeMap::values).map(Box::as_ref)
    }

    pub fn size(&self, ballot: Ballot) -> usize {
        self.votes.get(&ballot).map_or(0, BTreeMap::len)
    }

    /// The ballots at one height.
    pub fn at(&self, height: Height) -> impl Iterator<Item = Ballot> {
        let all = (height, Digest([0; 32]))..=(height, Digest([u8::MAX; 32]));
        self.votes.range(all).map(|(ballot, _)| *ballot)
    }

    /// One seat's votes at one height.
    pub fn cast_by(&self, seat: ValidatorIndex, height: Height) -> impl Iterator<Item = &Vote> {
        self.at(height).filter_map(move |ballot| self.vote(ballot, seat))
    }

    /// The highest ballot with at least so many votes.
    pub fn highest_with(&self, votes: usize) -> Option<Ballot> {
        self.votes.iter().rev().find(|(_, held)| held.len() >= votes).map(|(ballot, _)| *ballot)
    }

    pub fn len(&self) -> usize {
        self.shelves.values().map(VecDeque::len).sum()
    }
}

/// Half of all digests have one or more, a quarter have two or more, and so on, up to 32.
fn leading_zero_bits(Digest([a, b, c, d, ..]): &Digest) -> u32 {
    u32::from_be_bytes([*a, *b, *c, *d]).leading_zeros()
}
