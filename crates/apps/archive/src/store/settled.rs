//! The outcomes of outbound messages in the word of the archive's own ledger. They are stored only where
//! the destination's receipts could not be read.

use std::ops::Range;

use tidewater_ledger_state::{Settled, SourceReceipt};
use tidewater_protocol::{
    BatchWithProof, Bytes, Decode, Era, Lane, MessageId, RangeProof, Sequence, canonical,
};

use super::read::INCOMPLETE;
use super::{Reader, Store, Table, Writer};
use crate::{Error, Gap};

/// What proves that a source has learnt the outcomes of a run of its messages.
#[derive(Clone, Debug)]
pub struct SettledProof {
    /// The [`SourceReceipt`] of the first, as a file.
    pub receipt: Bytes,
    /// The run's proof under the head that the receipt's certificate has applied.
    pub applied: RangeProof,
    /// The run's proof under the head in the receipt's event.
    pub settled: RangeProof,
}

canonical!(struct SettledProof { receipt, applied, settled });

impl Store {
    /// Commits the outcomes that `event` gives to `run`, which is then in no gap of outcomes.
    pub fn add_settled(
        &self,
        lane: Lane,
        run: Range<Sequence>,
        event: &Settled,
        proof: &SettledProof,
    ) -> Result<(), Error> {
        let (reader, mut writer) = (self.reader(), self.writer());
        // The reader of outcomes and the backfill may both have asked for them.
        let known = reader.next_settled(MessageId { lane, sequence: run.start })?;
        if known.is_some_and(|it| it.start < run.end) {
            return Ok(());
        }
        writer.put_run(Table::Settled, (lane, Era(0)), run.clone(), event);
        writer.put_run(Table::SettledProofs, (lane, Era(0)), run.clone(), proof);
        writer.close_outcomes(&reader, lane, &run)?;
        writer.commit()
    }
}

impl Writer<'_> {
    /// Adds the parts of a `gap` of outcomes that the archive's own ledger has not told already.
    pub fn add_unsettled(&mut self, reader: &Reader, mut gap: Gap) -> Result<(), Error> {
        while !gap.sequences.is_empty() {
            let first = MessageId { lane: gap.lane, sequence: gap.sequences.start };
            let Some(known) = reader.next_settled(first)? else { break };
            let [before, after] = gap.around(&known);
            self.add_gap(&before);
            gap = after;
        }
        self.add_gap(&gap);
        Ok(())
    }
}

impl Reader<'_> {
    /// The first settled run that has message `id` or a later one.
    pub fn next_settled(&self, id: MessageId) -> Result<Option<Range<Sequence>>, Error> {
        Ok(self.next_run::<Settled>(Table::Settled, id, Era(0))?.map(|it| it.0))
    }

    /// The end of the last settled run of `lane`.
    pub fn settled_end(&self, lane: Lane) -> Result<Sequence, Error> {
        let keys = Table::Settled.key(lane)..Table::Settled.key((lane, Era(1)));
        let Some((sequence, _)) = self.last_record::<(Sequence, Settled)>(keys)? else {
            return Ok(Sequence(0));
        };
        Ok(self.next_settled(MessageId { lane, sequence })?.ok_or(INCOMPLETE)?.end)
    }

    /// The source's own receipt of the outbound message `id`, if it is stored.
    pub fn source_receipt(&self, id: MessageId) -> Result<Option<SourceReceipt>, Error> {
        let Some((run, proof)) = self.run::<SettledProof>(Table::SettledProofs, id, Era(0))? else {
            return Ok(None);
        };
        let (first, messages) =
            (SourceReceipt::from_bytes(proof.receipt)?, self.messages((id.lane, Era(0)), run)?);
        let under = |head, proof| {
            let whole = BatchWithProof { messages: messages.clone(), proof };
            whole.part(&head, id.sequence..id.sequence.next()).ok_or(INCOMPLETE)
        };
        let applied =
            first.certificate.checkpoint.row(id.lane.source).map_err(|_| INCOMPLETE)?.applied;
        let (batch, inclusion) =
            (under(applied, proof.applied)?, under(first.settled.head, proof.settled)?.proof);
        Ok(Some(SourceReceipt { batch, inclusion, ..first }))
    }
}
