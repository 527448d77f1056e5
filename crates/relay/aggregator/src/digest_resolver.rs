//! Joins votes that carry only digests with the checkpoints that their source has shown. It has no I/O
//! and no clock.
//!
//! A vote may come before its checkpoint, or be for one that this node is never shown, as on a fork.
//! So it waits a moment, and then a few of its senders are asked for the whole vote, whose checkpoint
//! serves them all. Each sender has a bounded queue, and is asked about one height at a time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_protocol::{Checkpoint, Digest, Era, Height, VerifyingKey, Vote};

use crate::DigestVote;
use crate::timing::TIMERS;

/// The most checkpoints that are kept while they lack a certificate.
const UNCERTIFIED: usize = 64;
/// The most votes of one sender that wait for their checkpoints.
const WAITING_PER_SENDER: usize = 8;
/// How many senders are asked for one checkpoint at a time.
const ASKED_AT_ONCE: usize = 3;

/// The recent checkpoints of one source, and the votes that wait for others.
#[derive(Debug, Default)]
pub struct DigestResolver {
    /// Oldest first.
    shown: VecDeque<(Digest, Checkpoint)>,
    certified: Option<(Era, Height)>,
    /// By sender, oldest first, each with the time at which it is overdue.
    waiting: BTreeMap<VerifyingKey, VecDeque<(Duration, DigestVote)>>,
    deadline: Option<Duration>,
    /// How many senders have had their turn to be asked first.
    turn: usize,
}

impl DigestResolver {
    /// Keeps the source's next checkpoint, and returns the votes that waited for it.
    pub fn on_checkpoint(&mut self, checkpoint: &Checkpoint) -> Vec<(VerifyingKey, Vote)> {
        self.shown.push_back((checkpoint.digest(), checkpoint.clone()));
        // Late votes on a certified checkpoint still serve to find equivocations.
        let kept = crate::vote_buffer::quota(checkpoint.ledgers()).min(UNCERTIFIED);
        let is_covered = |(_, it): &(_, Checkpoint)| Some(it.position()) <= self.certified;
        while self.shown.len() > if is_covered(&self.shown[0]) { kept } else { UNCERTIFIED } {
            self.shown.pop_front();
        }
        self.release(checkpoint)
    }

    /// Returns the votes that waited for `checkpoint`, which anybody may have supplied.
    pub fn release(&mut self, checkpoint: &Checkpoint) -> Vec<(VerifyingKey, Vote)> {
        let (digest, mut released) = (std::cell::LazyCell::new(|| checkpoint.digest()), Vec::new());
        let is_for_it = |(_, it): &(_, DigestVote)| {
            it.height == checkpoint.height && it.digest == *digest && it.has_form_of(checkpoint)
        };
        self.waiting.retain(|from, votes| {
            let found = votes.iter().position(is_for_it).and_then(|index| votes.remove(index));
            released.extend(found.map(|(_, vote)| (*from, vote.with(checkpoint))));
            !votes.is_empty()
        });
        released
    }

    /// Notes the newest certificate.
    pub fn on_certified(&mut self, checkpoint: &Checkpoint) {
        self.certified = self.certified.max(Some(checkpoint.position()));
    }

    /// Returns the whole vote, or keeps it until its checkpoint is known.
    pub fn on_vote(&mut self, from: VerifyingKey, vote: DigestVote, now: Duration) -> Option<Vote> {
        if let Some((_, checkpoint)) = self.shown.iter().rfind(|(it, _)| *it == vote.digest) {
            return vote.has_form_of(checkpoint).then(|| vote.with(checkpoint));
        }
        let overdue = now + self.patience(&vote);
        let votes = self.waiting.entry(from).or_default();
        // The oldest stays, so that a steady stream of unknown digests becomes overdue too.
        if votes.len() == WAITING_PER_SENDER {
            votes.remove(1);
        }
        votes.push_back((overdue, vote));
        self.deadline.get_or_insert(now + TIMERS.unknown_digest);
        None
    }

    /// How long `vote` waits for its checkpoint. Among many ledgers, a stream that has yet to reach its
    /// height is most likely short of processor time, of which requests would take more.
    fn patience(&self, vote: &DigestVote) -> Duration {
        let behind = self.tip().filter(|tip| tip.height < vote.height);
        let ledgers = behind.map_or(0, |tip| tip.ledgers() as u32);
        TIMERS.unknown_digest.max(TIMERS.vote_patience * ledgers)
    }

    /// When to call [`Self::take_overdue`].
    pub fn deadline(&self) -> Option<Duration> {
        self.deadline.filter(|_| !self.waiting.is_empty())
    }

    /// Returns whom to ask about votes that have waited too long, and for which height. It drops those
    /// votes, and the overdue ones that a certificate has made useless.
    pub fn take_overdue(&mut self, now: Duration) -> Vec<(VerifyingKey, Height)> {
        if self.deadline.take_if(|deadline| *deadline <= now).is_none() {
            return Vec::new();
        }
        let is_disputed =
            |it: &DigestVote| self.shown.iter().any(|(_, shown)| shown.height == it.height);
        let certified = self.certified.map(|(_, height)| height);
        let (mut senders, mut asked) =
            (Vec::from_iter(&mut self.waiting), BTreeMap::<_, Vec<_>>::new());
        let first = self.turn % senders.len().max(1);
        senders.rotate_left(first);
        for (from, votes) in senders {
            votes.retain(|(due, it)| *due > now || Some(it.height) > certified || is_disputed(it));
            let overdue = votes.iter().filter(|(due, _)| *due <= now).map(|(_, vote)| vote);
            let Some(vote) = overdue.max_by_key(|it| (is_disputed(it), it.height)) else {
                continue;
            };
            let others = asked.entry((vote.height, vote.digest)).or_default();
            if others.len() < ASKED_AT_ONCE {
                others.push((*from, vote.height));
                votes.retain(|(due, _)| *due > now);
            }
        }
        self.waiting.retain(|_, votes| !votes.is_empty());
        self.turn = self.turn.wrapping_add(ASKED_AT_ONCE);
        self.deadline = (!self.waiting.is_empty()).then(|| now + TIMERS.unknown_digest);
        asked.into_values().flatten().collect()
    }

    /// The newest checkpoint that the source has shown.
    pub fn tip(&self) -> Option<&Checkpoint> {
        self.shown.back().map(|(_, checkpoint)| checkpoint)
    }
}
