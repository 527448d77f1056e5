//! The outcomes of one outbound lane, which its closing and its destination's succession need.
//!
//! Those reach further back than the blocks that a ledger keeps, so this is part of the state. Refusals
//! are rare, and the last [`KEPT_REFUSALS`] of them are enough to tell every later outcome.

use std::collections::VecDeque;
use std::sync::Arc;

use tidewater_protocol::{Sequence, canonical};

use crate::{MessageError, Settled};

/// The most refusals that are kept for one lane.
pub const KEPT_REFUSALS: usize = 65_536;
/// Refusals are kept and dropped in chunks of this many, so that a block copies only the last chunk.
const CHUNK: usize = 256;

type Chunk = Arc<Vec<(Sequence, MessageError)>>;

/// What a ledger has learnt of its messages to one destination. No recovery voids it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OutcomeLog {
    /// Every refusal of this message, or of a later one, is listed.
    pub known_from: Sequence,
    /// This message and all later ones have no outcome.
    pub decided: Sequence,
    refusals: Arc<VecDeque<Chunk>>,
}

canonical!(struct OutcomeLog { known_from, decided, refusals });

impl OutcomeLog {
    /// A log that begins after `settled` outcomes, which an earlier release did not keep.
    pub(super) fn after(settled: Sequence) -> Self {
        Self { known_from: settled, decided: settled, ..Self::default() }
    }

    /// The refused messages, with their reasons.
    pub fn refusals(&self) -> impl Iterator<Item = (Sequence, MessageError)> {
        self.refusals.iter().flat_map(|chunk| chunk.iter().copied())
    }

    pub(super) fn record(&mut self, settled: &Settled) {
        let last = Sequence(settled.sequences.end.0.saturating_sub(1));
        // Events may cover a message more than once.
        let is_new = last >= self.decided;
        self.decided = self.decided.max(settled.sequences.end);
        let Some(Err(reason)) = settled.outcome(last) else { return };
        let is_listed = |chunk: &Chunk| chunk.iter().any(|it| it.0 == last);
        let is_near = |chunk: &&Chunk| chunk.first().is_some_and(|it| it.0 <= last);
        if !is_new && self.refusals.iter().rfind(is_near).is_some_and(is_listed) {
            return;
        }
        let chunks = Arc::make_mut(&mut self.refusals);
        match chunks.back_mut().filter(|it| it.len() < CHUNK) {
            Some(chunk) => Arc::make_mut(chunk).push((last, reason)),
            None => chunks.push_back(Arc::new(vec![(last, reason)])),
        }
        for chunk in chunks.drain(..chunks.len().saturating_sub(KEPT_REFUSALS / CHUNK)) {
            self.known_from = chunk.iter().map(|it| it.0.next()).fold(self.known_from, Ord::max);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{LedgerId, TreeHead};

    use super::*;

    #[test]
    fn a_full_log_says_from_where_it_is_complete_and_lists_no_refusal_twice() {
        let (mut log, count) = (OutcomeLog::default(), KEPT_REFUSALS as u64 + 1);
        for refused in (0..count).chain(count - 300..count).map(|it| Sequence(2 * it)) {
            let (destination, head, refusal) =
                (LedgerId(1), TreeHead::empty(), Some(MessageError::Expired));
            log.record(&Settled { destination, sequences: refused..refused.next(), head, refusal });
        }
        assert_eq!((log.known_from.0, log.decided.0), (2 * CHUNK as u64 - 1, 2 * count - 1));
        assert!(log.refusals().map(|it| it.0.0).eq((CHUNK as u64..count).map(|it| 2 * it)));
    }
}
