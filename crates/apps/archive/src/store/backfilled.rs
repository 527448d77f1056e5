//! Stores what was recovered for a gap, and reads what another archive may recover from this one.
//!
//! A recovered message is appended, with its old time. So a period's rows are one range of positions, and
//! those [`LateRows`] that may be of that period.

use std::ops::Range;

use tidewater_ledger_state::LedgerEvent;
use tidewater_protocol::{
    BatchWithProof, Digest, Encode, Era, Lane, MessageBatch, MessageId, Sequence, canonical,
};

use super::read::INCOMPLETE;
use super::{AppliedProof, Cursor, Reader, Store, Table, Writer};
use crate::inbound::adopted_era;
use crate::{Error, Gap, Missing};

/// A reply to another archive ends once it has so many bytes.
const REPLY_BYTES: usize = 2 << 20;

/// Consecutive messages that their destination has applied under one receipt.
#[derive(Clone, Debug)]
pub struct AppliedRun {
    pub messages: MessageBatch,
    pub proof: AppliedProof,
}

canonical!(struct AppliedRun { messages, proof });

/// The rows that were recovered in one commit.
#[derive(Clone, Debug)]
pub(super) struct LateRows {
    pub positions: Range<u64>,
    /// It has all their times.
    pub period: Range<u64>,
    /// Names these rows and all earlier late ones.
    pub digest: Digest,
}

canonical!(struct LateRows { positions, period, digest });

impl Store {
    /// Commits the verified `runs`, which are in order, if they are still missing from `gap`.
    pub fn add_backfilled(
        &self,
        cursor: &mut Cursor,
        gap: &Gap,
        runs: Vec<AppliedRun>,
    ) -> Result<(), Error> {
        let (reader, mut writer, first_row) = (self.reader(), self.writer(), cursor.rows);
        // The reader of outcomes must be done with them, or both would store a receipt.
        let done = match gap.lane.source == self.ledger {
            true => reader.outcome_cursor(gap.lane.destination)?,
            false => gap.sequences.end,
        };
        let mut added = Vec::new();
        for stored in reader.gaps_within(gap)? {
            let (mut left, mut rest) = (Vec::new(), stored.clone());
            for run in &runs {
                let sequences = run.messages.range();
                if sequences.start < rest.sequences.start
                    || rest.sequences.end.min(done) < sequences.end
                {
                    continue;
                }
                let mut parts = rest.around(&sequences);
                if gap.missing == Missing::Messages {
                    let time_ms = writer.add_late_rows(cursor, run, &mut parts);
                    added.push((time_ms, (gap.lane, gap.era, sequences.clone())));
                } else if reader.messages((gap.lane, gap.era), sequences.clone())? != run.messages {
                    continue;
                }
                writer.add_applied((gap.lane, gap.era), sequences, &run.proof);
                let [before, after] = parts;
                left.push(before);
                rest = after;
            }
            left.push(rest);
            writer.shrink_gap(&stored, &left);
        }
        let times = || added.iter().map(|it| it.0);
        if let Some((from_ms, last_ms)) = times().min().zip(times().max()) {
            let digest = Digest::of(&(reader.late_digest(first_row)?, &added).to_bytes());
            let (positions, period) = (first_row..cursor.rows, from_ms..last_ms.saturating_add(1));
            writer.note_gap_at(&reader, first_row)?;
            writer.put(Table::LateRows.key(first_row), LateRows { positions, period, digest });
        }
        writer.commit_with(cursor)
    }
}

impl Writer<'_> {
    /// Appends `run`, and narrows the periods of the gaps before and after it. Returns its rows' time.
    fn add_late_rows(
        &mut self,
        cursor: &mut Cursor,
        run: &AppliedRun,
        [before, after]: &mut [Gap; 2],
    ) -> u64 {
        let AppliedRun { messages, proof: AppliedProof { receipt, certificate, range_proof } } =
            run;
        let (header, lane, era) = (&receipt.signed_header.header, before.lane, before.era);
        let is_inbound = lane.destination == self.ledger();
        let time_ms = match is_inbound {
            true => header.time_ms,
            // Its own block is pruned, and this one is no earlier.
            false => certificate.checkpoint.time_ms.min(before.period.end.saturating_sub(1)),
        };
        before.period.end = time_ms.saturating_add(1);
        let failure = |sequence| match &receipt.event {
            LedgerEvent::Applied(applied) if is_inbound => applied.failure(sequence).copied(),
            _ => None,
        };
        self.append_rows(cursor, (messages, era), time_ms, failure);
        if !is_inbound {
            self.put_run(Table::Frontiers, (lane, era), messages.range(), range_proof);
            self.add_gap(&Gap {
                missing: Missing::Times,
                sequences: messages.range(),
                ..before.clone()
            });
        }
        let sent = certificate.checkpoint.lane(lane.destination).map(|it| it.size);
        if is_inbound || sent == Some(messages.end().0) {
            after.period.start = after.period.start.max(time_ms);
        }
        time_ms
    }
}

impl Reader<'_> {
    /// The ranges of positions that have the rows of `period` from `start` on, in their order.
    pub(super) fn positions_in(
        &self,
        period: &Range<u64>,
        start: u64,
    ) -> Result<Vec<Range<u64>>, Error> {
        let rows = self.cursor()?.rows;
        let [first, end] = [period.start, period.end].map(|it| self.position_at(it));
        let mut ranges = Vec::from_iter(Some(first?.unwrap_or(rows)..end?.unwrap_or(rows)));
        for late in self.records::<LateRows>(Table::LateRows.prefix()).rev() {
            match late? {
                it if it.positions.end <= start => break,
                it if it.period.start < period.end && period.start < it.period.end => {
                    ranges.push(it.positions)
                }
                _ => {}
            }
        }
        ranges.sort_by_key(|it| it.start);
        let mut next = start;
        for range in &mut ranges {
            range.start = range.start.max(next);
            range.end = range.end.max(range.start);
            next = range.end;
        }
        Ok(ranges)
    }

    /// Names the late rows that began before `position`, if there are any.
    pub(super) fn late_digest(&self, position: u64) -> Result<Option<Digest>, Error> {
        let keys = Table::LateRows.prefix()..Table::LateRows.key(position);
        Ok(self.last_record::<LateRows>(keys)?.map(|it| it.digest))
    }

    /// The first of the runs that the destination of `lane` has applied among `wanted`.
    pub fn applied_runs(
        &self,
        lane: Lane,
        mut wanted: Range<Sequence>,
    ) -> Result<Vec<AppliedRun>, Error> {
        let last = self.cursor()?.last.filter(|_| lane.destination == self.store.ledger);
        let era = last.map_or(Era(0), |it| adopted_era(&it.header, lane.source));
        let (mut runs, mut bytes) = (Vec::new(), 0);
        while !wanted.is_empty() && bytes < REPLY_BYTES {
            let next =
                self.next_run(Table::Applied, MessageId { lane, sequence: wanted.start }, era)?;
            let Some((run, AppliedProof { receipt, certificate, range_proof: proof })) =
                next.filter(|(run, _)| run.start < wanted.end)
            else {
                break;
            };
            let LedgerEvent::Applied(applied) = &receipt.event else {
                return Err(INCOMPLETE.into());
            };
            let part = run.start.max(wanted.start)..run.end.min(wanted.end);
            wanted.start = part.end;
            let whole = BatchWithProof { messages: self.messages((lane, era), run)?, proof };
            let BatchWithProof { messages, proof } =
                whole.part(&applied.head, part).ok_or(INCOMPLETE)?;
            let run = AppliedRun {
                messages,
                proof: AppliedProof { receipt, certificate, range_proof: proof },
            };
            bytes += run.to_bytes().len();
            runs.push(run);
        }
        Ok(runs)
    }
}
