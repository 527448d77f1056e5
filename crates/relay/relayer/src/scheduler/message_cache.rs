//! A lane's newest messages, as they came with their checkpoints.
//! Assumes that each excerpt was verified under the head that it came with.
//! Forgets by age and by size: what is forgotten has to be read again.

use std::{collections::VecDeque, time::Duration};

use crate::timing::TIMERS;
use tidewater_protocol::{BatchWithProof, MessageBatch, Sequence, TreeHead};

const MAX_BYTES: usize = 2 * 1024 * 1024;

#[derive(Debug)]
struct CachedBatch {
    excerpt: BatchWithProof,
    head: TreeHead,
    arrived: Duration,
}

#[derive(Debug, Default)]
pub(super) struct MessageCache {
    pieces: VecDeque<CachedBatch>,
    bytes: usize,
}

impl MessageCache {
    /// Keeps an excerpt that ends where its lane does.
    pub fn keep(&mut self, now: Duration, excerpt: BatchWithProof, head: TreeHead) {
        if excerpt.messages.end().0 == head.size {
            self.bytes += excerpt.messages.packed().len();
            self.pieces.push_back(CachedBatch { excerpt, head, arrived: now });
        }
    }

    pub fn forget(&mut self, now: Duration, cursor: Sequence) {
        while let Some(oldest) = self.pieces.front() {
            let stale = oldest.arrived + TIMERS.message_cache_lifetime <= now
                || oldest.excerpt.messages.end() <= cursor;
            if !stale && self.bytes <= MAX_BYTES {
                break;
            }
            self.bytes -= oldest.excerpt.messages.packed().len();
            self.pieces.pop_front();
        }
    }

    /// Where the unbroken stretch of held messages that ends at `head` begins.
    pub fn reach(&self, head: &TreeHead) -> Sequence {
        self.back_from(head).last().map_or(Sequence(head.size), |excerpt| excerpt.messages.first())
    }

    /// That stretch as one excerpt, without the pieces that lie wholly before `from`.
    ///
    /// A range that ends where its tree does is proven by the frontier at its start alone, so the
    /// first piece's proof holds under every later head, and joining costs no hashing.
    pub fn join(&self, from: Sequence, head: &TreeHead) -> Option<BatchWithProof> {
        let wanted = self.back_from(head).take_while(|excerpt| excerpt.messages.end() > from);
        let mut pieces: Vec<_> = wanted.collect();
        pieces.reverse();
        let first = *pieces.first()?;
        if pieces.len() == 1 {
            return Some(first.clone());
        }
        let packed: Vec<&[u8]> = pieces.iter().map(|piece| &piece.messages.packed()[..]).collect();
        let run = MessageBatch::from_packed(
            first.messages.lane(),
            first.messages.first(),
            packed.concat().into(),
        );
        Some(BatchWithProof { messages: run.ok()?, proof: first.proof.clone() })
    }

    fn back_from(&self, head: &TreeHead) -> impl Iterator<Item = &BatchWithProof> {
        let pieces = self.pieces.iter().rev().skip_while(move |piece| piece.head != *head);
        pieces.scan(Sequence(head.size), |end, CachedBatch { excerpt, .. }| {
            let adjoins = excerpt.messages.end() == *end;
            *end = excerpt.messages.first();
            adjoins.then_some(excerpt)
        })
    }
}
