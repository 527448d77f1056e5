//! Finds the parts of a day's closing figure.

use std::ops::Range;

use fjall::Readable;
use tidewater_ledger_state::{BoundReceipt, LedgerEvent};
use tidewater_protocol::{
    BatchWithProof, Encode, Era, Height, Lane, LedgerId, MessageId, RangeProof, Sequence,
};

use super::read::{INCOMPLETE, value_of};
use super::{AppliedProof, Reader, Table};
use crate::Error;
use crate::closing::{Answer, CutOff, Part, Question, first_transfer};

/// A part ends with the run that gives it so many bytes.
const PART_BYTES: usize = 1 << 20;

impl Reader<'_> {
    /// Answers a question about the lane to `peer`.
    pub fn day(&self, peer: LedgerId, question: Question) -> Result<Answer, Error> {
        let part = match question {
            Question::CutOffs(period) => {
                let found = self.cut_off(period.start)?.zip(self.cut_off(period.end)?);
                found.map_or(Part::NotReached, |(opening, closing)| Part::CutOffs {
                    opening,
                    closing,
                })
            }
            Question::Runs(sequences) => self.runs(self.store.lane_to(peer), sequences)?,
        };
        let source_era = self.cursor()?.last.map_or(Era(0), |it| it.header.era);
        Ok(Answer { source_era, destination_era: self.outcome_era(peer)?, part })
    }

    /// The first pair of headers whose second is not before `time_ms`.
    fn cut_off(&self, time_ms: u64) -> Result<Option<CutOff>, Error> {
        let keys = Table::CutOffs.key(time_ms)..=Table::CutOffs.key(u64::MAX);
        self.snapshot.range(&self.store.records, keys).next().map(value_of).transpose()
    }

    /// The first of these messages, which have no receipt, unless one of those needs one.
    fn unapplied(&self, lane: Lane, rest: Range<Sequence>) -> Result<Part, Error> {
        let id = MessageId { lane, sequence: rest.start };
        let Some((run, _)) = self.run::<(Height, RangeProof)>(Table::Sent, id, Era(0))? else {
            return Ok(Part::Gap(rest.start));
        };
        let messages = self.messages((lane, Era(0)), rest.start..rest.end.min(run.end))?;
        if let Some(transfer) = first_transfer(&messages) {
            return Ok(Part::Pending(transfer));
        }
        let left = Vec::from_iter(self.frontier_before(id)?.nodes().map(|(_, _, peak)| peak));
        let proof = RangeProof { left, right: Vec::new() };
        Ok(Part::Unapplied(BatchWithProof { messages, proof }))
    }

    fn runs(&self, lane: Lane, mut rest: Range<Sequence>) -> Result<Part, Error> {
        if rest.is_empty() {
            return Ok(Part::Runs(Vec::new()));
        }
        let read = self.outcome_cursor(lane.destination)?;
        if read < rest.end {
            let later = self.unapplied(lane, read.max(rest.start)..rest.end)?;
            if read <= rest.start || !matches!(later, Part::Unapplied(_)) {
                return Ok(later);
            }
            rest.end = read;
        }
        let (mut runs, mut bytes) = (Vec::new(), 0);
        while !rest.is_empty() && bytes < PART_BYTES {
            let id = MessageId { lane, sequence: rest.start };
            let Some((run, found)) = self.run(Table::Applied, id, Era(0))? else {
                return Ok(Part::Gap(rest.start));
            };
            let AppliedProof { receipt, range_proof: proof, .. } = found;
            let LedgerEvent::Applied(applied) = &receipt.event else {
                return Err(INCOMPLETE.into());
            };
            let wanted = rest.start..rest.end.min(run.end);
            rest.start = wanted.end;
            let whole = BatchWithProof { messages: self.messages((lane, Era(0)), run)?, proof };
            let batch = whole.part(&applied.head, wanted).ok_or(INCOMPLETE)?;
            bytes += batch.messages.packed().len() + receipt.to_bytes().len();
            runs.push(BoundReceipt { batch, receipt });
        }
        Ok(Part::Runs(runs))
    }
}
