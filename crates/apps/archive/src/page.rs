//! A [`Page`]: some verified blocks with their messages, and how it becomes rows, proofs and gaps.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewater_ledger_state::LedgerEvent;
use tidewater_protocol::{
    BatchWithProof, Era, Header, Lane, LedgerId, MessageBatch, Sequence, SignedHeader,
};

use crate::inbound::{Step, peers};
use crate::store::{AppliedProof, Cursor, Store, Writer};
use crate::{Error, Gap, Missing};

/// All that some blocks after the cursor have sent and applied, as far as it can still be read.
#[derive(Default)]
pub struct Page {
    pub blocks: Vec<PageBlock>,
    /// The outbound messages, with their proofs under the last header. Each lane's are in order.
    pub sent: Vec<BatchWithProof>,
    /// Whether blocks between the cursor and the first of these are pruned.
    pub follows_pruned: bool,
}

pub struct PageBlock {
    pub header: SignedHeader,
    pub steps: Vec<Step>,
    /// By the index of its event, each run that the block applied.
    pub applied: BTreeMap<usize, (MessageBatch, AppliedProof)>,
}

impl Page {
    /// Commits the page together with the cursor after it. Returns that cursor, and the number of new gaps.
    pub fn commit(&self, store: &Store, mut cursor: Cursor) -> Result<(Cursor, usize), Error> {
        let (mut writer, mut gaps, earlier_rows) = (store.writer(), Vec::new(), cursor.rows);
        let mut unwritten = Vec::from_iter(self.sent.iter().map(|it| it.messages.clone()));
        for (index, block) in self.blocks.iter().enumerate() {
            let previous = cursor.last.as_ref().map(|it| it.header.clone());
            let (header, first_row) = (&block.header.header, cursor.rows);
            let period =
                previous.as_ref().map_or(0, |it| it.time_ms)..header.time_ms.saturating_add(1);
            let mut add_gap = |missing, (lane, era), sequences: Range<Sequence>| {
                let gap = Gap { missing, lane, era, sequences, period: period.clone() };
                gaps.extend(Some(gap).filter(|it| !it.sequences.is_empty()));
            };
            block.write_inbound(&mut writer, &mut cursor, &mut add_gap);
            for peer in peers(header) {
                let (lane, sent) =
                    (store.lane_to(peer), sent_between(previous.as_ref(), header, peer));
                let mut next = sent.start;
                for rest in unwritten.iter_mut().filter(|it| it.lane() == lane) {
                    let (own, later) = rest.split_at(sent.end);
                    *rest = later;
                    if own.is_empty() {
                        continue;
                    }
                    add_gap(Missing::Messages, (lane, Era(0)), next..own.first());
                    if index == 0 && self.follows_pruned {
                        add_gap(Missing::Times, (lane, Era(0)), own.range());
                    }
                    writer.add_rows(&mut cursor, (&own, Era(0)), header.time_ms, |_| None);
                    next = own.end();
                }
                add_gap(Missing::Messages, (lane, Era(0)), next..sent.end);
            }
            writer.end_block(&mut cursor, &block.header, first_row);
        }
        cursor.last.iter().for_each(|header| writer.add_sent(header, &self.sent));
        let gaps = merged(gaps);
        if !gaps.is_empty() {
            writer.note_gap_at(&store.reader(), earlier_rows)?;
        }
        gaps.iter().for_each(|gap| writer.add_gap(gap));
        cursor.last.iter().for_each(|it| writer.add_missed(it.header.height, &gaps));
        writer.commit_with(&cursor).map(|()| (cursor, gaps.len()))
    }
}

impl PageBlock {
    fn write_inbound(
        &self,
        writer: &mut Writer,
        cursor: &mut Cursor,
        add_gap: &mut impl FnMut(Missing, (Lane, Era), Range<Sequence>),
    ) {
        let Header { ledger: destination, time_ms, .. } = self.header.header;
        for step in self.steps.iter().cloned() {
            match step {
                Step::Adopted { source, era, first } => writer.add_adoption(source, era, first),
                Step::Listed { peer, sequences } => writer.add_listed(peer, sequences),
                Step::Gap { source, era, sequences } => {
                    add_gap(Missing::Messages, (Lane { source, destination }, era), sequences)
                }
                Step::Applied { index, era } => {
                    let (messages, proof) = &self.applied[&index];
                    let failure = |sequence| match &proof.receipt.event {
                        LedgerEvent::Applied(applied) => applied.failure(sequence).copied(),
                        _ => None,
                    };
                    writer.add_rows(cursor, (messages, era), time_ms, failure);
                    writer.add_applied((messages.lane(), era), messages.range(), proof);
                }
            }
        }
    }
}

/// The numbers of the messages to `peer` after the header `previous`, up to and including `header`.
pub fn sent_between(previous: Option<&Header>, header: &Header, peer: LedgerId) -> Range<Sequence> {
    let size = |it: &Header| Sequence(it.lane_head(peer).size);
    previous.map(size).unwrap_or_default()..size(header)
}

/// Joins the gaps that follow each other.
fn merged(mut gaps: Vec<Gap>) -> Vec<Gap> {
    let kind = |it: &Gap| (it.lane, it.era, it.missing as u8);
    gaps.sort_by_key(kind);
    gaps.dedup_by(|later, earlier| {
        let follows =
            kind(later) == kind(earlier) && later.sequences.start == earlier.sequences.end;
        if follows {
            (earlier.sequences.end, earlier.period.end) = (later.sequences.end, later.period.end);
        }
        follows
    });
    gaps
}
