//! Which of a session's messages still await a receipt. No I/O.
//! They are kept as ranges, so a backlog of millions takes next to no memory.
//! Two ledgers' blocks reach us in any order, so a receipt may come before its acceptance.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use tidewater_books::Applied;
use tidewater_proof::{Header, Height, Lane, LedgerId, MessageId, Sequence};

use super::Event;

/// Beyond this many on a lane, early receipts are dropped, to be looked up if they prove to be ours.
const MAX_EARLY: usize = 16_384;

#[derive(Default)]
struct Awaited {
    /// Disjoint ranges, each from its key to its value.
    ranges: BTreeMap<Sequence, Sequence>,
    /// Receipts for messages beyond `sent`.
    early: VecDeque<(Height, Applied)>,
    /// The lane's size, and its applied count, in the newest blocks seen of its two ledgers.
    sent: u64,
    applied: u64,
}

impl Awaited {
    /// Removes and returns the first part of `within` that is awaited.
    fn take(&mut self, within: &Range<Sequence>) -> Option<Range<Sequence>> {
        let straddling =
            self.ranges.range(..within.start).next_back().filter(|r| *r.1 > within.start);
        let (&start, &end) = straddling.or_else(|| self.ranges.range(within.clone()).next())?;
        let taken = start.max(within.start)..end.min(within.end);
        self.ranges.remove(&start);
        let rests = [(start, taken.start), (taken.end, end)];
        self.ranges.extend(rests.into_iter().filter(|(start, end)| start < end));
        Some(taken)
    }

    fn settle(&mut self, lane: Lane, height: Height, applied: &Applied, events: &mut Vec<Event>) {
        while !applied.sequences.is_empty()
            && let Some(sequences) = self.take(&applied.sequences)
        {
            let first = applied.refusals.partition_point(|r| r.sequence < sequences.start);
            let ours = applied.refusals[first..].iter().take_while(|r| r.sequence < sequences.end);
            let refusals = ours.map(|refused| (refused.sequence, refused.reason)).collect();
            events.push(Event::Receipts { lane, sequences, height, refusals });
        }
    }
}

#[derive(Default)]
pub struct Receipts(BTreeMap<Lane, Awaited>);

impl Receipts {
    /// These messages are ours.
    pub fn expect(&mut self, lane: Lane, sequences: Range<Sequence>) {
        let ranges = &mut self.0.entry(lane).or_default().ranges;
        match ranges.range_mut(..=sequences.start).next_back() {
            Some((_, end)) if *end >= sequences.start => *end = sequences.end.max(*end),
            _ => _ = ranges.insert(sequences.start, sequences.end),
        }
    }

    pub fn on_applied(&mut self, at: &Header, applied: Applied, events: &mut Vec<Event>) {
        let lane = Lane { source: applied.source, destination: at.ledger };
        let awaited = self.0.entry(lane).or_default();
        awaited.settle(lane, at.height, &applied, events);
        if applied.sequences.end.0 > awaited.sent && awaited.early.len() < MAX_EARLY {
            awaited.early.push_back((at.height, applied));
        }
    }

    /// All that this block accepted and applied has been told.
    pub fn on_block(&mut self, header: &Header, events: &mut Vec<Event>) {
        for (other, (head, applied)) in (0..).zip(header.outbound.iter().zip(&header.applied)) {
            let lane = Lane { source: header.ledger, destination: LedgerId(other) };
            self.0.entry(lane.reverse()).or_default().applied = *applied;
            let awaited = self.0.entry(lane).or_default();
            awaited.sent = head.size;
            while let Some((height, early)) = awaited.early.pop_front() {
                awaited.settle(lane, height, &early, events);
                if early.sequences.end.0 > head.size {
                    awaited.early.push_front((height, early));
                    break;
                }
            }
        }
    }

    /// On each lane to `destination`, the first of our messages that was applied in a block that we missed.
    pub fn missed(&self, destination: LedgerId) -> impl Iterator<Item = MessageId> {
        self.0.iter().filter_map(move |(&lane, awaited)| {
            let sequence = *awaited.ranges.keys().next()?;
            let is_missed = lane.destination == destination && sequence.0 < awaited.applied;
            is_missed.then_some(MessageId { lane, sequence })
        })
    }

    /// Stops waiting for a receipt that has been pruned.
    pub fn abandon(&mut self, id: MessageId) {
        self.0.entry(id.lane).or_default().take(&(id.sequence..id.sequence.next()));
    }
}

#[cfg(test)]
mod tests {
    use tidewater_books::{Reason, Refused};
    use tidewater_proof::TreeHead;

    use super::*;

    const LANE: Lane = Lane { source: LedgerId(0), destination: LedgerId(1) };

    fn header(ledger: LedgerId, count: u64) -> Header {
        let (network, height, parent, block, entries, era, epoch, committee) = Default::default();
        Header {
            outbound: vec![TreeHead { size: count, root: block }; 2],
            applied: vec![count; 2],
            adopted: vec![era; 2],
            time_ms: 0,
            next: None,
            is_checkpoint: true,
            network,
            ledger,
            height,
            parent,
            block,
            entries,
            era,
            epoch,
            committee,
        }
    }

    fn applied(sequences: Range<u64>) -> Applied {
        Applied {
            source: LANE.source,
            sequences: Sequence(sequences.start)..Sequence(sequences.end),
            certified: Height(1),
            head: TreeHead::empty(),
            refusals: vec![Refused {
                sequence: Sequence(3),
                reason: Reason::Expired,
                refund: None,
            }],
            replies: Vec::new(),
            held: Vec::new(),
        }
    }

    fn summary(events: Vec<Event>) -> Vec<(Range<u64>, usize)> {
        let summary = |event| match event {
            Event::Receipts { sequences, refusals, .. } => {
                (sequences.start.0..sequences.end.0, refusals.len())
            }
            other => panic!("{other:?}"),
        };
        events.into_iter().map(summary).collect()
    }

    #[test]
    fn only_our_messages_get_receipts_and_only_once() {
        let (mut receipts, mut events) = (Receipts::default(), Vec::new());
        for range in [1..2, 2..4, 6..9] {
            receipts.expect(LANE, Sequence(range.start)..Sequence(range.end));
        }
        for range in [2..7, 2..7, 0..10] {
            receipts.on_applied(&header(LANE.destination, 10), applied(range), &mut events);
        }
        assert_eq!(summary(events), [(2..4, 1), (6..7, 0), (1..2, 0), (7..9, 0)]);
    }

    #[test]
    fn a_receipt_waits_for_its_acceptance() {
        let (mut receipts, mut events) = (Receipts::default(), Vec::new());
        receipts.on_applied(&header(LANE.destination, 4), applied(0..4), &mut events);
        for end in [2, 4] {
            receipts.expect(LANE, Sequence(end - 1)..Sequence(end));
            receipts.on_block(&header(LANE.source, end), &mut events);
        }
        assert_eq!(summary(events), [(1..2, 0), (3..4, 1)]);
        assert!(receipts.0[&LANE].early.is_empty());
    }

    #[test]
    fn a_receipt_in_a_block_that_we_never_saw_is_known_to_be_missing() {
        let mut receipts = Receipts::default();
        receipts.expect(LANE, Sequence(5)..Sequence(8));
        receipts.on_block(&header(LANE.destination, 5), &mut Vec::new());
        assert_eq!(receipts.missed(LANE.destination).count(), 0);
        receipts.on_block(&header(LANE.destination, 6), &mut Vec::new());
        let first = MessageId { lane: LANE, sequence: Sequence(5) };
        assert_eq!(receipts.missed(LANE.destination).next(), Some(first));
    }
}
