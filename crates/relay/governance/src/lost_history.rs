//! Collects what another ledger has recorded of a restored ledger's lost history, and so decides who is
//! debited again (protocol.md, section 6, "After a restore").
//!
//! Outcomes rest on that ledger's own word, since they concern only its own messages.

use std::collections::BTreeMap;

use tidewater_host::inbox_archive::{InboxRecord, LanePosition};
use tidewater_host::{Applied, EraLog, Event, OutcomeLog};
use tidewater_protocol::{
    Bytes, Era, Header, Height, LostTransfer, Reconciliation, ReconciliationPage, Sequence,
};

use crate::lost_sends::{LostInBlock, LostLane, distinct_sends, tag};

/// One other ledger's records.
pub struct LostHistory {
    /// The unsigned order that states them.
    pub order: Reconciliation,
    /// Its pages.
    pub pages: Vec<ReconciliationPage>,
    /// The bodies of the pages' lost messages, in the same order.
    pub bodies: Vec<Bytes>,
    /// The other lost transfers that it has made claims after a restore of its own. No certificate proves
    /// them, so only a statement can have them debited.
    pub claimed: Vec<LostTransfer>,
}

/// A pass over the destination's verified blocks, oldest first, and then over its inbox archive.
pub struct LostHistoryScan<'a> {
    lost: LostLane<'a>,
    /// The height of the first block, and the lane's position before it.
    first_block: Option<(Height, LanePosition)>,
    /// Whether a block before the first may have made claims.
    may_have_earlier_claims: bool,
    previous: Option<Header>,
    has_gap: bool,
    claimed: BTreeMap<LanePosition, LostTransfer>,
    archived: Vec<LostInBlock>,
}

impl<'a> LostHistoryScan<'a> {
    /// A scan that has seen no block.
    pub fn new(lost: LostLane<'a>) -> Self {
        let (first_block, previous, has_gap, claimed, archived) = Default::default();
        Self {
            lost,
            may_have_earlier_claims: false,
            first_block,
            previous,
            has_gap,
            claimed,
            archived,
        }
    }

    /// Takes the next block, and returns those of its events that may have applied lost messages. They
    /// are for [`LostLane::lost_among`].
    pub fn on_block<T>(&mut self, header: &Header, events: Vec<Event<T>>) -> Vec<Applied> {
        let lost @ LostLane { lane, loss, .. } = self.lost;
        self.claimed.extend(lost.claims_among(&events).map(|it| (it.position(), it.clone())));
        let mut applied = Vec::from_iter(events.into_iter().filter_map(|event| match event {
            Event::Applied(it) if it.source == lane.source => Some(it),
            _ => None,
        }));
        let cursor = |it: &Header| Sequence(it.cursor(lane.source));
        let before =
            (lost.adopted(header), applied.first().map_or(cursor(header), |it| it.sequences.start));
        if self.first_block.is_none() {
            self.first_block = Some((header.height, before));
            self.may_have_earlier_claims = lost.may_have_claims(header);
        }
        let previous = self.previous.replace(header.clone());
        // An agent does not say which blocks it has pruned, before or during the scan. So the lost
        // messages that were applied before this block must all have been seen.
        let skips_messages = previous.as_ref().is_some_and(|it| {
            let is_next = header.height == it.height.next() || before.0 >= loss.new_era;
            !is_next && lost.adopted(it) == before.0 && cursor(it) < before.1
        });
        self.has_gap |= skips_messages && before > (loss.backup_era, loss.sent);
        let may_have_lost = before.0 >= loss.backup_era
            && previous.is_none_or(|it| lost.adopted(&it) < loss.new_era);
        applied.retain(|it| may_have_lost && it.sequences.end > loss.sent);
        applied
    }

    /// The height of the last block, or 0 if there was none.
    pub fn last_height(&self) -> Height {
        self.previous.as_ref().map_or(Height(0), |it| it.height)
    }

    /// The first block and the lane's position before it, if the pruned blocks matter: the lane had passed
    /// the backup's end in them, or they `may_have_claims`.
    pub fn needed_archive(&self, may_have_claims: bool) -> Option<(Height, LanePosition)> {
        let in_backup = (self.lost.loss.backup_era, self.lost.loss.sent);
        self.first_block.filter(|&(height, before)| {
            height > Height(1) && (before > in_backup || may_have_claims)
        })
    }

    /// Takes the verified `records` of the pruned blocks.
    pub fn on_archive(&mut self, records: &[InboxRecord], is_complete: bool) {
        let lost = self.lost;
        // A claim moves no cursor, so only a header from before any claim shows that none was pruned.
        let oldest = records.first().map(|it| &it.signed_header.header);
        let may_lack_claims =
            oldest.map_or(self.may_have_earlier_claims, |it| lost.may_have_claims(it));
        self.has_gap |= !is_complete || may_lack_claims;
        for InboxRecord { excerpt, .. } in records {
            let claims = lost.claims_among(excerpt.events());
            self.claimed.extend(claims.map(|it| (it.position(), it.clone())));
            let applied = excerpt.events().filter_map(|event| match event {
                Event::Applied(it) if it.sequences.end > lost.loss.sent => Some(it.clone()),
                _ => None,
            });
            self.archived.push(lost.lost_among(applied.collect(), &excerpt.deliveries));
        }
    }

    /// Joins what was found `in_blocks` with the destination's state: its era, the `outcomes` of its own
    /// messages, and what it remembers of the restored ledger's `eras`.
    pub fn finish(
        self,
        in_blocks: Vec<LostInBlock>,
        destination_era: Era,
        outcomes: &OutcomeLog,
        eras: &EraLog,
    ) -> LostHistory {
        let Self { lost, has_gap, mut claimed, archived: mut found, .. } = self;
        found.extend(in_blocks);
        let has_unproved = found.iter().any(|block| block.has_unproved);
        let (sends, bodies) = distinct_sends(found);
        sends.iter().for_each(|it| _ = claimed.remove(&(it.era, it.sequence)));
        let refusals = BTreeMap::from_iter(outcomes.refusals().map(|it| (it.0, tag(it.1))));
        let pages = ReconciliationPage::split(&Vec::from_iter(refusals), &sends);
        let order = Reconciliation {
            lane: lost.lane.reverse(),
            era: lost.loss.new_era,
            source_era: destination_era,
            known_from: outcomes.known_from,
            decided: outcomes.decided,
            answers_end: eras.answers_end,
            has_all_sends: !has_gap && !has_unproved && claimed.is_empty(),
            lists_replies: true,
            pages: pages.iter().map(ReconciliationPage::digest).collect(),
            approvals: Vec::new(),
        };
        LostHistory { order, pages, bodies, claimed: claimed.into_values().collect() }
    }
}
