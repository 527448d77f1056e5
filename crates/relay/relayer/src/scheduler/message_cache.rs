//! A cache of one lane's newest messages, as they arrived with their checkpoints.
//!
//! Each batch must have been verified under the head that came with it. Batches are evicted by age
//! and by size, and must then be read from the source again.

use std::{collections::VecDeque, time::Duration};

use super::action::SMALL_GAP;
use crate::timing::TIMERS;
use tidewater_connector::LARGE_DELIVERY;
use tidewater_protocol::{BatchWithProof, Era, MessageBatch, Sequence, TreeHead};

const MAX_BYTES: usize = 2 * 1024 * 1024;

#[derive(Debug)]
struct CachedBatch {
    batch: BatchWithProof,
    head: TreeHead,
    arrived: Duration,
}

#[derive(Debug, Default)]
pub(super) struct MessageCache {
    batches: VecDeque<CachedBatch>,
    bytes: usize,
    era: Era,
}

impl MessageCache {
    /// Caches a batch, if it ends at the lane's head.
    pub fn insert(&mut self, now: Duration, era: Era, batch: BatchWithProof, head: TreeHead) {
        // In a new era, the same sequence numbers may belong to other messages.
        if era != self.era {
            *self = Self { era, ..Self::default() };
        }
        if batch.messages.end().0 == head.size {
            self.bytes += batch.messages.packed().len();
            self.batches.push_back(CachedBatch { batch, head, arrived: now });
        }
    }

    /// When the oldest batch becomes too old.
    pub fn expiry(&self) -> Option<Duration> {
        let (oldest, newest) = (self.batches.front()?, self.batches.back()?);
        let are_few = newest.head.size.saturating_sub(oldest.batch.messages.first().0) <= SMALL_GAP
            && self.bytes < LARGE_DELIVERY;
        let lifetime =
            if are_few { TIMERS.small_cache_lifetime } else { TIMERS.message_cache_lifetime };
        Some(oldest.arrived + lifetime)
    }

    pub fn evict(&mut self, now: Duration, cursor: Sequence) {
        while let Some(oldest) = self.batches.front() {
            let stale = self.expiry() <= Some(now) || oldest.batch.messages.end() <= cursor;
            if !stale && self.bytes <= MAX_BYTES {
                break;
            }
            self.bytes -= oldest.batch.messages.packed().len();
            self.batches.pop_front();
        }
    }

    /// The start of the contiguous range of cached messages that ends at `head`.
    pub fn contiguous_start(&self, head: &TreeHead) -> Sequence {
        self.back_from(head).last().map_or(Sequence(head.size), |batch| batch.messages.first())
    }

    /// The contiguous cached messages that end at `head`, as one batch. Batches that lie wholly
    /// before `from` are left out.
    ///
    /// A range that ends where its tree does is proven by the frontier at its start alone. So the
    /// first batch's proof holds under every later head, and joining needs no hashing.
    pub fn join(&self, from: Sequence, head: &TreeHead) -> Option<BatchWithProof> {
        let wanted = self.back_from(head).take_while(|batch| batch.messages.end() > from);
        let mut batches: Vec<_> = wanted.collect();
        batches.reverse();
        let first = *batches.first()?;
        if batches.len() == 1 {
            return Some(first.clone());
        }
        let packed: Vec<&[u8]> =
            batches.iter().map(|cached| &cached.messages.packed()[..]).collect();
        let run = MessageBatch::from_packed(
            first.messages.lane(),
            first.messages.first(),
            packed.concat().into(),
        );
        Some(BatchWithProof { messages: run.ok()?, proof: first.proof.clone() })
    }

    fn back_from(&self, head: &TreeHead) -> impl Iterator<Item = &BatchWithProof> {
        let batches = self.batches.iter().rev().skip_while(move |cached| cached.head != *head);
        batches.scan(Sequence(head.size), |end, CachedBatch { batch, .. }| {
            let adjoins = batch.messages.end() == *end;
            *end = batch.messages.first();
            adjoins.then_some(batch)
        })
    }
}
