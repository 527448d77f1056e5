//! Collects the refusals that a source's state has dropped, from its blocks (protocol.md, section 6,
//! "After a restore"). Without them a restored ledger would run a call that it had refused.
//!
//! They do not lower `known_from`. After an earlier restore an event may call a transfer delivered that was
//! only held, so the other messages stay in doubt.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewater_host::Event;
use tidewater_protocol::{LedgerId, ReconciliationPage, Sequence};

use crate::lost_history::LostHistory;
use crate::lost_sends::tag;

/// The most that are added to an order. The restored ledger's state holds them until it has caught up.
const MAX_REFUSALS: usize = 1 << 20;

/// A pass over the source's verified blocks, oldest first.
pub struct OlderRefusals {
    destination: LedgerId,
    /// The messages whose outcomes have not been seen yet.
    unseen: Range<Sequence>,
    refusals: BTreeMap<Sequence, u8>,
}

impl OlderRefusals {
    /// A search for the outcomes of these `sequences` of the lane to `destination`.
    pub fn new(destination: LedgerId, sequences: Range<Sequence>) -> Self {
        Self { destination, unseen: sequences, refusals: BTreeMap::new() }
    }

    /// Takes the next block's `events`. An event that leaves a gap is passed over, so that all governors
    /// find the same refusals or none, however much has been pruned.
    pub fn on_block<T>(&mut self, events: &[Event<T>]) {
        for event in events {
            if let Event::Settled(settled) = event
                && settled.destination == self.destination
                && settled.sequences.contains(&self.unseen.start)
                && !self.is_complete()
            {
                let last = Sequence(settled.sequences.end.0 - 1);
                let reason = settled.outcome(last).and_then(Result::err);
                self.refusals.extend(reason.map(|it| (last, tag(it))));
                self.unseen.start = settled.sequences.end;
            }
        }
    }

    /// Whether no further block is needed.
    pub fn is_complete(&self) -> bool {
        self.unseen.is_empty() || self.refusals.len() >= MAX_REFUSALS
    }

    /// Adds the refusals to the order of `history`.
    pub fn add_to(mut self, history: &mut LostHistory) {
        let LostHistory { order, pages, .. } = history;
        self.refusals.extend(pages.iter().flat_map(|it| it.refusals.iter().copied()));
        let sends = Vec::from_iter(pages.drain(..).flat_map(|it| it.sends));
        *pages = ReconciliationPage::split(&Vec::from_iter(self.refusals), &sends);
        order.pages = pages.iter().map(ReconciliationPage::digest).collect();
    }
}
