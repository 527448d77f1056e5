//! Tracks which of a session's messages await a receipt, and matches receipts to the bytes that
//! were sent. No I/O. The blocks of two ledgers arrive in any order, so a receipt may precede its
//! acceptance.
//!
//! Messages are kept as ranges. A range's anchor is the lane head in the block that accepted it. A
//! receipt names the lane head under which it was applied. If both heads are in one unbroken chain
//! of the source's headers, they belong to one append-only tree, so the bytes are the same
//! (protocol.md, section 2). That needs no hashing and no request. Other receipts are listed as
//! [`unsettled`](Receipts::unsettled), and the session fetches a proof for them.
//!
//! A recovery of the source may have lost a range, so its lane is then listed as
//! [`recovered`](Receipts::recovered), and the session asks where the new era began.
//!
//! All ledgers share this state, so a block touches only the lanes that it has moved.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use tidewater_ledger_state::Applied;
use tidewater_protocol::{
    Digest, Era, Header, Height, Lane, LedgerId, MessageId, Sequence, TreeHead,
};

use super::Event;

/// The most [`weight`] of early receipts on a lane. Older ones are dropped, and looked up if they
/// are needed.
const MAX_EARLY: usize = 1 << 18;
/// How many heads a source's lanes always keep together, for acceptances that are learned late.
const SPARE_HEADS: usize = 6 * 1024;
/// How many ranges of one lane may be looked up at a time.
const LOOKUPS_PER_LANE: usize = 8;

/// Consecutive messages that the session sent, and a head of the source's lane that includes them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SentRange {
    pub lane: Lane,
    pub sequences: Range<Sequence>,
    pub anchor: TreeHead,
    /// The era of the block that accepted them.
    pub era: Era,
}

/// A receipt, with the height and the time of its block.
struct EarlyReceipt {
    height: Height,
    time_ms: u64,
    applied: Applied,
}

/// What is kept of a ledger's newest header.
#[derive(Default)]
struct Tip {
    digest: Option<Digest>,
    era: Era,
    time_ms: u64,
    /// By peer, the outbound lane's head and the inbound lane's applied count.
    rows: Vec<(TreeHead, u64)>,
}

#[derive(Default)]
struct AwaitedLane {
    /// The end, the anchor and the era of each disjoint range, keyed by its start.
    ranges: BTreeMap<Sequence, (Sequence, TreeHead, Era)>,
    /// The lane's heads in the unbroken chain of the source's newest headers, in order of size.
    heads: VecDeque<TreeHead>,
    /// The receipts whose head is larger than the newest of `heads`.
    early: VecDeque<EarlyReceipt>,
    early_weight: usize,
    /// The lane's applied count in the newest block that was read from its destination.
    applied: u64,
}

impl AwaitedLane {
    fn is_in_chain(&self, head: &TreeHead) -> bool {
        let found = self.heads.binary_search_by_key(&head.size, |known| known.size);
        found.is_ok_and(|index| self.heads[index] == *head)
    }

    fn sent(&self) -> u64 {
        self.heads.back().map_or(0, |head| head.size)
    }

    /// Removes and returns the awaited parts of `within` whose anchor passes `accepts`.
    /// Adjacent parts are joined.
    fn take(
        &mut self,
        within: &Range<Sequence>,
        accepts: impl Fn(&Self, &TreeHead, Era) -> bool,
    ) -> Vec<Range<Sequence>> {
        let mut taken = Vec::<Range<Sequence>>::new();
        let below_the_end = self.ranges.range(..within.end).rev();
        let overlapping = below_the_end.take_while(|(_, (end, ..))| *end > within.start);
        let accepted = overlapping.filter(|(_, (_, anchor, era))| accepts(self, anchor, *era));
        let accepted = Vec::from_iter(accepted.map(|(start, rest)| (*start, *rest)));
        for (start, (end, anchor, era)) in accepted.into_iter().rev().filter(|_| !within.is_empty())
        {
            let part = start.max(within.start)..end.min(within.end);
            self.ranges.remove(&start);
            let rests = [(start, (part.start, anchor, era)), (part.end, (end, anchor, era))];
            self.ranges.extend(rests.into_iter().filter(|(start, (end, ..))| start < end));
            match taken.last_mut() {
                Some(last) if last.end == part.start => last.end = part.end,
                _ => taken.push(part),
            }
        }
        taken
    }

    /// Reports the session's messages in `applied`, if the chain of headers shows that the bytes
    /// are the same.
    fn settle(&mut self, lane: Lane, height: Height, applied: &Applied, events: &mut Vec<Event>) {
        let is_in_chain = self.is_in_chain(&applied.head);
        let is_bound = |this: &Self, anchor: &TreeHead, _| {
            *anchor == applied.head || is_in_chain && this.is_in_chain(anchor)
        };
        let ours = self.take(&applied.sequences, is_bound);
        events.extend(ours.into_iter().map(|ours| receipts(lane, ours, height, applied)));
    }
}

/// Returns a receipt's size, counted in the items of its lists.
fn weight(applied: &Applied) -> usize {
    16 + applied.failures.len() + applied.replies.len() + applied.burned.len()
}

/// The events of messages that a restore has lost.
fn losses(lane: Lane, lost: Vec<Range<Sequence>>) -> impl Iterator<Item = Event> {
    let numbers = lost.into_iter().flat_map(|it| it.start.0..it.end.0);
    numbers.map(move |it| Event::ReceiptTooOld(MessageId { lane, sequence: Sequence(it) }))
}

fn receipts(lane: Lane, sequences: Range<Sequence>, height: Height, applied: &Applied) -> Event {
    let first = applied.failures.partition_point(|r| r.sequence < sequences.start);
    let ours = applied.failures[first..].iter().take_while(|r| r.sequence < sequences.end);
    let refusals = ours.map(|refused| (refused.sequence, refused.reason)).collect();
    Event::Receipts { lane, sequences, height, refusals }
}

#[derive(Default)]
pub struct Receipts {
    lanes: BTreeMap<Lane, AwaitedLane>,
    tips: BTreeMap<LedgerId, Tip>,
    /// By destination, the sources of the lanes that may have applied a message that is still awaited.
    moved: BTreeMap<LedgerId, BTreeSet<LedgerId>>,
    /// By destination, the source of the first message that was sent there.
    first_sources: BTreeMap<LedgerId, LedgerId>,
    /// The lanes that may await messages from before their source's newest era.
    recovered: BTreeSet<Lane>,
}

impl Receipts {
    /// Starts waiting for the receipts of these messages. Lost messages that had their numbers are
    /// reported before all `events`, which include the acceptance.
    pub fn expect(&mut self, ours: SentRange, events: &mut Vec<Event>) {
        let SentRange { lane, sequences, anchor, era } = ours;
        if self.tips.get(&lane.source).is_some_and(|tip| tip.era > era) {
            self.recovered.insert(lane);
        }
        self.first_sources.entry(lane.destination).or_insert(lane.source);
        self.moved.entry(lane.destination).or_default().insert(lane.source);
        let awaited = self.lanes.entry(lane).or_default();
        let lost = awaited.take(&sequences, |_, known, of| of < era && *known != anchor);
        if !lost.is_empty() {
            events.splice(..0, losses(lane, lost));
        }
        let ranges = &mut awaited.ranges;
        match ranges.range_mut(..=sequences.start).next_back() {
            Some((_, (end, known, of))) if *end >= sequences.start && *known == anchor => {
                (*end, *of) = (sequences.end.max(*end), era.max(*of));
            }
            _ => _ = ranges.insert(sequences.start, (sequences.end, anchor, era)),
        }
    }

    /// The lanes from `source` that need [`Self::on_era_starts`].
    pub fn recovered(&self, source: LedgerId) -> Vec<Lane> {
        self.recovered.iter().copied().filter(|lane| lane.source == source).collect()
    }

    /// Reports the awaited messages that a restore has lost. `starts` has the lane's head at the start
    /// of each era after the first in its source's present history, oldest first.
    pub fn on_era_starts(
        &mut self,
        lane: Lane,
        starts: &[(Era, TreeHead)],
        events: &mut Vec<Event>,
    ) {
        let Some(&(newest, _)) = starts.last() else { return };
        let is_lost = |_: &_, anchor: &TreeHead, era| {
            let is_abandoned = era > Era(0) && starts.iter().all(|it| it.0 != era);
            let next = starts.iter().find(|it| it.0 > era);
            next.is_some_and(|(_, head)| is_abandoned || head.size < anchor.size)
        };
        let awaited = self.lanes.entry(lane).or_default();
        events.extend(losses(lane, awaited.take(&(Sequence(0)..Sequence(u64::MAX)), is_lost)));
        if self.tips.get(&lane.source).is_none_or(|tip| tip.era <= newest) {
            self.recovered.remove(&lane);
        }
    }

    /// The source of the first message that was sent to `destination`.
    pub fn first_source(&self, destination: LedgerId) -> Option<LedgerId> {
        self.first_sources.get(&destination).copied()
    }

    pub fn on_applied(&mut self, at: &Header, applied: Applied, events: &mut Vec<Event>) {
        // A captured destination can name any source.
        if applied.source.index() >= at.applied.len() {
            return;
        }
        let lane = Lane { source: applied.source, destination: at.ledger };
        let awaited = self.lanes.entry(lane).or_default();
        awaited.settle(lane, at.height, &applied, events);
        if applied.head.size > awaited.sent() {
            awaited.early_weight += weight(&applied);
            awaited.early.push_back(EarlyReceipt {
                height: at.height,
                time_ms: at.time_ms,
                applied,
            });
            while awaited.early_weight > MAX_EARLY
                && let Some(oldest) = awaited.early.pop_front()
            {
                awaited.early_weight -= weight(&oldest.applied);
            }
        }
    }

    /// Records a proof that `applied` is for the bytes that were sent under `sequences`.
    pub fn on_proven(
        &mut self,
        at: &Header,
        applied: &Applied,
        sequences: &Range<Sequence>,
        events: &mut Vec<Event>,
    ) {
        let lane = Lane { source: applied.source, destination: at.ledger };
        let ours = self.lanes.entry(lane).or_default().take(sequences, |_, _, _| true);
        events.extend(ours.into_iter().map(|ours| receipts(lane, ours, at.height, applied)));
    }

    /// Records a block's header, which has this `digest`. Call this after recording the block's
    /// acceptances and receipts.
    pub fn on_block(&mut self, header: &Header, digest: Digest, events: &mut Vec<Event>) {
        let tip = self.tips.entry(header.ledger).or_default();
        let is_unbroken = tip.digest.replace(digest) == Some(header.parent);
        tip.time_ms = header.time_ms;
        if std::mem::replace(&mut tip.era, header.era) < header.era {
            let awaiting = self.lanes.iter().filter(|(_, it)| !it.ranges.is_empty());
            self.recovered.extend(awaiting.map(|it| *it.0).filter(|it| it.source == header.ledger));
        }
        tip.rows.resize(tip.rows.len().max(header.outbound.len()), (TreeHead::empty(), 0));
        let rows = header.outbound.iter().zip(&header.applied).zip(&mut tip.rows);
        for (other, ((head, applied), known)) in (0..).map(LedgerId).zip(rows) {
            let lane = Lane { source: header.ledger, destination: other };
            let before = std::mem::replace(known, (*head, applied.size));
            if before.1 != applied.size {
                self.lanes.entry(lane.reverse()).or_default().applied = applied.size;
                self.moved.entry(header.ledger).or_default().insert(other);
            }
            if before.0 == *head && (is_unbroken || head.size == 0) {
                continue;
            }
            let awaited = self.lanes.entry(lane).or_default();
            if !is_unbroken {
                awaited.heads.clear();
            }
            awaited.heads.push_back(*head);
            let first_awaited = awaited.ranges.keys().next().map_or(u64::MAX, |first| first.0);
            let spare = SPARE_HEADS / header.outbound.len();
            while awaited.heads.len() > spare && awaited.heads[0].size <= first_awaited {
                awaited.heads.pop_front();
            }
            let (due, early) = std::mem::take(&mut awaited.early)
                .into_iter()
                .partition(|early| early.applied.head.size <= head.size);
            awaited.early = early;
            for EarlyReceipt { height, applied, .. } in due {
                awaited.early_weight -= weight(&applied);
                awaited.settle(lane, height, &applied, events);
            }
        }
    }

    /// Returns the first awaited messages that `destination` has applied on each lane, either in a
    /// block that the session missed or under a head that the source's headers do not confirm.
    ///
    /// A receipt is left out while its source's blocks have only been read up to an earlier time, since
    /// the next ones will confirm it. Otherwise a session that falls behind would add requests to its load.
    pub fn unsettled(&mut self, destination: LedgerId) -> impl Iterator<Item = SentRange> + use<> {
        let mut unsettled = Vec::new();
        self.moved.entry(destination).or_default().retain(|&source| {
            let lane = Lane { source, destination };
            let Some(awaited) = self.lanes.get(&lane) else { return false };
            let read_to_ms = self.tips.get(&source).map_or(u64::MAX, |tip| tip.time_ms);
            let early = awaited.early.iter().find(|early| early.time_ms > read_to_ms);
            let is_due =
                |start: &Sequence| early.is_none_or(|it| *start < it.applied.sequences.start);
            let mut applied = awaited.ranges.range(..Sequence(awaited.applied));
            let due = applied.clone().take(LOOKUPS_PER_LANE).take_while(|(start, _)| is_due(start));
            unsettled.extend(due.map(|(&start, &(end, anchor, era))| SentRange {
                lane,
                sequences: start..end,
                anchor,
                era,
            }));
            applied.next().is_some()
        });
        unsettled.into_iter()
    }

    /// Stops waiting for a message. Returns whether it was awaited.
    pub fn abandon(&mut self, id: MessageId) -> bool {
        let awaited = self.lanes.entry(id.lane).or_default();
        !awaited.take(&(id.sequence..id.sequence.next()), |_, _, _| true).is_empty()
    }
}

#[cfg(test)]
mod tests {
    use tidewater_ledger_state::{MessageError, MessageFailure};

    use super::*;

    const LANE: Lane = Lane { source: LedgerId(0), destination: LedgerId(1) };

    fn head(size: u64) -> TreeHead {
        TreeHead { size, root: Digest::default() }
    }

    fn header(ledger: LedgerId, count: u64) -> Header {
        let (network, height, parent, block, entries, epoch, committee, era) = Default::default();
        Header {
            outbound: vec![head(count); 2],
            applied: vec![TreeHead { size: count, ..TreeHead::empty() }; 2],
            settled: vec![0; 2],
            form: tidewater_protocol::HeaderForm::Old,
            adopted: vec![era; 2],
            era,
            time_ms: 0,
            next: None,
            is_checkpoint: true,
            network,
            ledger,
            height,
            parent,
            block,
            entries,
            epoch,
            committee,
        }
    }

    fn read(receipts: &mut Receipts, header: Header, events: &mut Vec<Event>) {
        receipts.on_block(&header, header.digest(), events);
    }

    /// Accepts `sequences` in a source block that follows the last one seen, and ends with them.
    fn accept(receipts: &mut Receipts, sequences: Range<u64>, events: &mut Vec<Event>) {
        let parent = receipts.tips.get(&LANE.source).and_then(|tip| tip.digest).unwrap_or_default();
        let (anchor, header) = (head(sequences.end), header(LANE.source, sequences.end));
        let sequences = Sequence(sequences.start)..Sequence(sequences.end);
        receipts.expect(SentRange { lane: LANE, sequences, anchor, era: Era(0) }, events);
        read(receipts, Header { parent, ..header }, events);
    }

    fn applied(sequences: Range<u64>, head: TreeHead) -> Applied {
        Applied {
            source: LANE.source,
            sequences: Sequence(sequences.start)..Sequence(sequences.end),
            certified: Height(1),
            head,
            failures: vec![MessageFailure {
                sequence: Sequence(3),
                reason: MessageError::Expired,
                refusal: None,
                is_refunded: false,
            }],
            replies: Vec::new(),
            burned: Vec::new(),
        }
    }

    fn unsettled(receipts: &mut Receipts, applied: u64) -> Vec<u64> {
        read(receipts, header(LANE.destination, applied), &mut Vec::new());
        receipts.unsettled(LANE.destination).map(|it| it.sequences.start.0).collect()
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

    fn one(number: u64, era: u64) -> SentRange {
        let anchor = TreeHead { size: number + 1, root: Digest::of(&era.to_be_bytes()) };
        let sequences = Sequence(number)..Sequence(number + 1);
        SentRange { lane: LANE, sequences, anchor, era: Era(era) }
    }

    fn lost(number: u64) -> Event {
        Event::ReceiptTooOld(MessageId { lane: LANE, sequence: Sequence(number) })
    }

    #[test]
    fn a_restore_loses_the_messages_after_its_backup_and_those_of_an_abandoned_era() {
        let (mut receipts, mut events) = (Receipts::default(), Vec::new());
        for (number, era) in [(0, 0), (1, 1), (2, 0), (3, 0), (4, 2)] {
            receipts.expect(one(number, era), &mut events);
        }
        read(&mut receipts, Header { era: Era(2), ..header(LANE.source, 5) }, &mut events);
        assert_eq!(receipts.recovered(LANE.source), [LANE]);
        receipts.on_era_starts(LANE, &[(Era(2), head(3))], &mut events);
        assert_eq!(events, [lost(1), lost(3)]);
        assert_eq!(receipts.recovered(LANE.source), []);
    }

    #[test]
    fn a_message_whose_number_the_session_uses_again_is_reported_as_lost_once() {
        let (mut receipts, mut events) = (Receipts::default(), Vec::new());
        receipts.expect(one(0, 0), &mut events);
        receipts.expect(one(0, 1), &mut events);
        receipts.on_era_starts(LANE, &[(Era(1), head(0))], &mut events);
        assert_eq!(events, [lost(0)]);
        assert_eq!(unsettled(&mut receipts, 1), [0]);
    }

    #[test]
    fn only_our_messages_get_receipts_and_only_once() {
        let (mut receipts, mut events) = (Receipts::default(), Vec::new());
        for range in [1..2, 2..4, 6..9] {
            accept(&mut receipts, range, &mut events);
        }
        for range in [2..7, 2..7, 0..9] {
            receipts.on_applied(&header(LANE.destination, 9), applied(range, head(9)), &mut events);
        }
        assert_eq!(summary(events), [(2..4, 1), (6..7, 0), (1..2, 0), (7..9, 0)]);
    }

    #[test]
    fn a_receipt_waits_for_its_acceptance_and_for_the_header_with_its_head() {
        let (mut receipts, mut events) = (Receipts::default(), Vec::new());
        receipts.on_applied(&header(LANE.destination, 4), applied(0..4, head(4)), &mut events);
        accept(&mut receipts, 1..2, &mut events);
        assert!(events.is_empty());
        accept(&mut receipts, 3..4, &mut events);
        assert_eq!(summary(events), [(1..2, 0), (3..4, 1)]);
        assert!(receipts.lanes[&LANE].early.is_empty());
    }

    #[test]
    fn a_receipt_in_a_block_that_we_never_saw_is_known_to_be_missing() {
        let mut receipts = Receipts::default();
        accept(&mut receipts, 5..8, &mut Vec::new());
        assert_eq!(unsettled(&mut receipts, 5), [0; 0]);
        assert_eq!(unsettled(&mut receipts, 6), [5]);
    }

    #[test]
    fn a_receipt_is_looked_up_only_once_its_sources_blocks_have_been_read_up_to_its_time() {
        let (mut receipts, events) = (Receipts::default(), &mut Vec::new());
        accept(&mut receipts, 0..2, events);
        let at = Header { time_ms: 500, ..header(LANE.destination, 4) };
        receipts.on_applied(&at, applied(0..4, head(4)), events);
        assert_eq!(unsettled(&mut receipts, 4), [0; 0]);
        read(&mut receipts, Header { time_ms: 500, ..header(LANE.source, 2) }, events);
        assert_eq!(unsettled(&mut receipts, 4), [0]);
    }

    #[test]
    fn a_lane_whose_receipts_are_in_is_not_looked_at_again() {
        let (mut receipts, events) = (Receipts::default(), &mut Vec::new());
        accept(&mut receipts, 0..2, events);
        receipts.on_applied(&header(LANE.destination, 2), applied(0..2, head(2)), events);
        assert_eq!(unsettled(&mut receipts, 2), [0; 0]);
        read(&mut receipts, header(LANE.destination, 2), events);
        assert!(receipts.moved[&LANE.destination].is_empty());
    }

    #[test]
    fn a_receipt_under_a_head_that_the_source_never_had_settles_nothing() {
        let (mut receipts, mut events) = (Receipts::default(), Vec::new());
        accept(&mut receipts, 0..2, &mut events);
        let forged = TreeHead { size: 2, root: Digest::of(b"other bytes") };
        receipts.on_applied(&header(LANE.destination, 2), applied(0..2, forged), &mut events);
        assert!(events.is_empty());
        assert_eq!(unsettled(&mut receipts, 2), [0]);
    }

    #[test]
    fn a_head_from_after_a_break_in_the_chain_settles_nothing_from_before_it() {
        let (mut receipts, mut events) = (Receipts::default(), Vec::new());
        accept(&mut receipts, 0..2, &mut events);
        read(&mut receipts, header(LANE.source, 4), &mut events);
        accept(&mut receipts, 4..5, &mut events);
        receipts.on_applied(&header(LANE.destination, 5), applied(0..5, head(5)), &mut events);
        assert_eq!(summary(events), [(4..5, 0)]);
        assert_eq!(unsettled(&mut receipts, 5), [0]);
    }
}
