//! Reads of the store. One [`Reader`] sees the store as it was at one moment.

use std::ops::Range;

use tidewater_protocol::{
    Bytes, Certificate, Chain, Decode, DecodeError, Digest, Era, Header, Height, Lane, LedgerId,
    MessageBatch, MessageBatchBuilder, MessageId, Sequence,
};

use super::engine::{Pair, Snapshot, Space, StoreError};
use super::{AppliedProof, CommitteeId, Cursor, Progress, Row, Store, Table};
use crate::{Error, Gap};

/// The error for a record that another one refers to, and that is not there.
pub(super) const INCOMPLETE: DecodeError = DecodeError::Invalid("reference to a missing record");

/// A snapshot of the store.
pub struct Reader<'a> {
    pub(super) store: &'a Store,
    pub(super) snapshot: Snapshot<'a>,
}

impl Store {
    pub fn reader(&self) -> Reader<'_> {
        Reader { store: self, snapshot: self.engine.snapshot() }
    }
}

pub(super) fn decode<T: Decode>(bytes: &[u8]) -> Result<T, Error> {
    Ok(T::from_bytes(Bytes::copy_from_slice(bytes))?)
}

pub(super) fn value_of<T: Decode>(found: Result<Pair, StoreError>) -> Result<T, Error> {
    decode(&found?.1)
}

impl Reader<'_> {
    pub(super) fn record<T: Decode>(&self, key: Vec<u8>) -> Result<Option<T>, Error> {
        self.snapshot.get(Space::Records, key)?.map(|it| decode(&it)).transpose()
    }

    /// The records whose keys begin with `prefix`, in their order.
    pub(super) fn records<T: Decode>(
        &self,
        prefix: Vec<u8>,
    ) -> impl DoubleEndedIterator<Item = Result<T, Error>> + use<T> {
        self.snapshot.prefix(Space::Records, prefix).map(value_of)
    }

    /// The last record among `keys`.
    pub(super) fn last_record<T: Decode>(&self, keys: Range<Vec<u8>>) -> Result<Option<T>, Error> {
        self.snapshot.range(Space::Records, keys).next_back().map(value_of).transpose()
    }

    /// The run of `table` that holds message `id` in `era`, with its value.
    pub(super) fn run<T: Decode>(
        &self,
        table: Table,
        id: MessageId,
        era: Era,
    ) -> Result<Option<(Range<Sequence>, T)>, Error> {
        Ok(self.next_run(table, id, era)?.filter(|(run, _)| run.start <= id.sequence))
    }

    /// Like [`run`](Self::run), or else the first later run.
    pub(super) fn next_run<T: Decode>(
        &self,
        table: Table,
        MessageId { lane, sequence }: MessageId,
        era: Era,
    ) -> Result<Option<(Range<Sequence>, T)>, Error> {
        let [first, last] =
            [sequence.next(), Sequence(u64::MAX)].map(|it| table.key((lane, era, it)));
        let Some(found) = self.snapshot.range(Space::Records, first..=last).next() else {
            return Ok(None);
        };
        let (key, value) = found?;
        let (_, _, _, end): (u8, Lane, Era, Sequence) = decode(&key)?;
        let (start, value): (Sequence, T) = decode(&value)?;
        Ok(Some((start..end, value)))
    }

    pub(super) fn row(&self, position: u64) -> Result<Row, Error> {
        decode(&self.snapshot.get(Space::Rows, position.to_be_bytes())?.ok_or(INCOMPLETE)?)
    }

    /// The id that this store's bookmarks have.
    pub(super) fn id(&self) -> Result<u64, Error> {
        Ok(self.record(Table::Id.prefix())?.ok_or(INCOMPLETE)?)
    }

    pub fn cursor(&self) -> Result<Cursor, Error> {
        Ok(self.record(Table::Cursor.prefix())?.unwrap_or_default())
    }

    /// The first message to `peer` whose receipt has not been read.
    pub fn outcome_cursor(&self, peer: LedgerId) -> Result<Sequence, Error> {
        Ok(self.record(Table::OutcomeCursors.key(peer))?.unwrap_or_default())
    }

    /// The era of `peer` whose history is known to have all its stored receipts.
    pub fn outcome_era(&self, peer: LedgerId) -> Result<Era, Error> {
        Ok(self.record(Table::OutcomeEras.key(peer))?.unwrap_or_default())
    }

    /// The digest of the header in the stored receipt of the outbound message `id`.
    pub fn receipt_block(&self, id: MessageId) -> Result<Option<Digest>, Error> {
        let found = self.run::<AppliedProof>(Table::Applied, id, Era(0))?;
        Ok(found.map(|(_, it)| it.receipt.signed_header.header.digest()))
    }

    /// The header of the block that applied the last inbound row up to `position`.
    pub fn applying_header(&self, position: u64) -> Result<Option<Header>, Error> {
        let keys = Table::Arrivals.prefix()..=Table::Arrivals.key(position);
        let Some(found) = self.snapshot.range(Space::Records, keys).next_back() else {
            return Ok(None);
        };
        let (id, era) = value_of(found)?;
        let (_, proof) = self.run::<AppliedProof>(Table::Applied, id, era)?.ok_or(INCOMPLETE)?;
        Ok(Some(proof.receipt.signed_header.header))
    }

    pub fn chain(&self, committee: CommitteeId) -> Result<Option<Chain>, Error> {
        self.record(Table::Chains.key(committee.0))
    }

    /// A certificate of each committee that lacked its chain when it was met.
    pub fn unchained(&self) -> Result<Vec<Certificate>, Error> {
        self.records(Table::Unchained.prefix()).collect()
    }

    /// The time of the row at `position`, if there is one.
    pub fn time_at(&self, position: u64) -> Result<Option<u64>, Error> {
        let row = (position < self.cursor()?.rows).then(|| self.row(position)).transpose()?;
        Ok(row.map(|it| it.time_ms))
    }

    /// The gaps in inbound lanes that were found at `height` or later, each list with its height. Those
    /// that have been filled since are left out.
    pub fn missed_from(&self, height: Height) -> Result<Vec<(Height, Vec<Gap>)>, Error> {
        let keys = Table::Missed.key(height)..=Table::Missed.key(u64::MAX);
        let mut missed = Vec::new();
        for found in self.snapshot.range(Space::Records, keys) {
            let ((height, gaps), mut open): ((Height, Vec<Gap>), _) =
                (value_of(found)?, Vec::new());
            for gap in gaps {
                if !self.gaps_within(&gap)?.is_empty() {
                    open.push(gap);
                }
            }
            missed.push((height, open));
        }
        Ok(missed)
    }

    pub fn webhook_progress(&self, name: &str) -> Result<Option<Progress>, Error> {
        self.record(Table::Webhooks.key(Digest::of(name.as_bytes())))
    }

    /// The time of the block that sent the message `id` of an outbound lane, if it is stored.
    pub fn sent_ms(&self, id: MessageId) -> Result<Option<u64>, Error> {
        let Some((_, position)) = self.run(Table::Positions, id, Era(0))? else { return Ok(None) };
        Ok(Some(self.row(position)?.time_ms))
    }

    /// These messages, which must all be stored.
    pub fn messages(
        &self,
        (lane, era): (Lane, Era),
        sequences: Range<Sequence>,
    ) -> Result<MessageBatch, Error> {
        let mut batch = MessageBatchBuilder::new(lane, sequences.start);
        while batch.end() < sequences.end {
            let id = MessageId { lane, sequence: batch.end() };
            let (run, first): (_, u64) = self.run(Table::Positions, id, era)?.ok_or(INCOMPLETE)?;
            let end = run.end.min(sequences.end);
            let [from, to] =
                [id.sequence, end].map(|it| (first + it.0 - run.start.0).to_be_bytes());
            for row in self.snapshot.range(Space::Rows, from..to) {
                batch.push(&value_of::<Row>(row)?.body);
            }
            (batch.end() == end).then_some(()).ok_or(INCOMPLETE)?;
        }
        Ok(batch.finish())
    }
}
