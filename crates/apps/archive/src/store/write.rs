//! Writes to the store. All that one [`Writer`] is given is committed together or not at all.

use std::ops::Range;
use std::time::SystemTime;

use fjall::{OwnedWriteBatch, PersistMode};
use tidewater_ledger_state::{Body, Content, LedgerEvent, MessageFailure};
use tidewater_protocol::{
    BatchWithProof, Certificate, Chain, Digest, Encode, Era, Height, Lane, LedgerId, MessageBatch,
    MessageId, NetworkId, Sequence, SignedHeader,
};

use super::{
    AppliedProof, CommitteeId, Cursor, Progress, Row, Store, Table, VERSION, reference_key,
    reference_of,
};
use crate::{Error, Gap};

/// One atomic change of the store.
pub struct Writer<'a> {
    store: &'a Store,
    batch: OwnedWriteBatch,
}

impl Store {
    pub fn writer(&self) -> Writer<'_> {
        Writer { store: self, batch: self.database.batch() }
    }

    pub fn set_cursor(&self, cursor: &Cursor) -> Result<(), Error> {
        let mut writer = self.writer();
        writer.put(Table::Cursor.prefix(), cursor);
        writer.commit()
    }

    /// This outlasts a crash of the process, but perhaps not one of the machine.
    pub fn set_webhook_progress(&self, name: &str, progress: Progress) -> Result<(), Error> {
        let mut writer = self.writer();
        writer.put(Table::Webhooks.key(Digest::of(name.as_bytes())), progress);
        Ok(writer.batch.durability(Some(PersistMode::Buffer)).commit()?)
    }
}

impl Writer<'_> {
    pub(super) fn put(&mut self, key: Vec<u8>, value: impl Encode) {
        self.batch.insert(&self.store.records, key, &value.to_bytes()[..]);
    }

    pub(super) fn remove(&mut self, key: Vec<u8>) {
        self.batch.remove(&self.store.records, key);
    }

    pub(super) fn ledger(&self) -> LedgerId {
        self.store.ledger
    }

    pub(super) fn put_run(
        &mut self,
        table: Table,
        (lane, era): (Lane, Era),
        Range { start, end }: Range<Sequence>,
        value: impl Encode,
    ) {
        self.put(table.key((lane, era, end)), (start, value));
    }

    /// Syncs the change before any reader sees it, so that no position is ever given to two messages.
    pub fn commit(self) -> Result<(), Error> {
        Ok(self.batch.durability(Some(PersistMode::SyncData)).commit()?)
    }

    pub(super) fn initialize(mut self, network: NetworkId) -> Result<(), Error> {
        self.put(Table::Version.prefix(), VERSION);
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.put(Table::Id.prefix(), now.as_millis() as u64);
        self.put(Table::Owner.prefix(), (network, self.store.ledger));
        self.commit()
    }

    /// Commits with the `cursor` that the change leads to.
    pub fn commit_with(mut self, cursor: &Cursor) -> Result<(), Error> {
        // A ledger without traffic costs no sync: empty blocks that are forgotten are read again.
        let durability =
            if self.batch.is_empty() { PersistMode::Buffer } else { PersistMode::SyncData };
        self.put(Table::Cursor.prefix(), cursor);
        Ok(self.batch.durability(Some(durability)).commit()?)
    }

    /// Moves `cursor` past the block with `header`, whose rows began at `first_row`.
    pub fn end_block(&mut self, cursor: &mut Cursor, header: &SignedHeader, first_row: u64) {
        let time_ms = header.header.time_ms;
        if first_row < cursor.rows {
            self.put(Table::Times.key((time_ms, first_row)), first_row);
        }
        cursor.last = Some(header.clone());
    }

    /// Appends the `messages` of the newest block. `failure` says why this ledger refused one.
    pub fn add_rows(
        &mut self,
        cursor: &mut Cursor,
        (messages, era): (&MessageBatch, Era),
        time_ms: u64,
        failure: impl Fn(Sequence) -> Option<MessageFailure>,
    ) {
        if messages.lane().destination == self.store.ledger {
            let first = MessageId { lane: messages.lane(), sequence: messages.first() };
            self.put(Table::Arrivals.key(cursor.rows), (first, era));
        }
        self.append_rows(cursor, (messages, era), time_ms, failure);
    }

    /// Appends `messages` as rows, and indexes them.
    pub(super) fn append_rows(
        &mut self,
        cursor: &mut Cursor,
        (messages, era): (&MessageBatch, Era),
        time_ms: u64,
        failure: impl Fn(Sequence) -> Option<MessageFailure>,
    ) {
        let (store, lane) = (self.store, messages.lane());
        self.put_run(Table::Positions, (lane, era), messages.range(), cursor.rows);
        for (sequence, bytes) in messages.iter() {
            let (id, position) = (MessageId { lane, sequence }, cursor.rows.to_be_bytes());
            let body = messages.packed().slice_ref(bytes);
            let row = Row { time_ms, id, failure: failure(sequence), body };
            self.batch.insert(&store.rows, position, &row.to_bytes()[..]);
            cursor.rows += 1;
            let Some(body) = Body::parse(bytes) else { continue };
            let keys = [
                (&store.accounts, Some(store.account_key(store.own_address(lane, &body)))),
                (&store.references, reference_of(&body).map(reference_key)),
            ];
            for (index, key) in keys {
                let Some(mut key) = key else { continue };
                key.extend(position);
                self.batch.insert(index, key, b"");
            }
            if let Content::Refusal { of, .. } = body.content
                && lane.destination == store.ledger
            {
                let refused = MessageId { lane: lane.reverse(), sequence: of };
                self.put(Table::Refusals.key((refused, position)), position);
            }
        }
    }

    /// Keeps the proofs of outbound `batches` under `header`.
    pub fn add_sent(&mut self, header: &SignedHeader, batches: &[BatchWithProof]) {
        let height = header.header.height;
        for BatchWithProof { messages, proof } in batches {
            self.put_run(Table::Sent, (messages.lane(), Era(0)), messages.range(), (height, proof));
        }
        if !batches.is_empty() {
            self.put(Table::Headers.key(height), header);
        }
    }

    /// Keeps the `proof` that these messages were applied.
    pub fn add_applied(
        &mut self,
        (lane, era): (Lane, Era),
        sequences: Range<Sequence>,
        proof: &AppliedProof,
    ) {
        if let LedgerEvent::Applied(applied) = &proof.receipt.event
            && lane.source == self.store.ledger
        {
            self.put_run(Table::Failures, (lane, era), sequences.clone(), &applied.failures);
        }
        self.put_run(Table::Applied, (lane, era), sequences, proof);
    }

    pub fn add_adoption(&mut self, source: LedgerId, era: Era, first: Sequence) {
        self.put(Table::Adoptions.key((source, era)), (era, first));
    }

    /// Records that the lane to `peer` is closed, and that these messages' transfers became claims.
    pub fn add_listed(&mut self, peer: LedgerId, sequences: Range<Sequence>) {
        self.put_run(Table::Listed, (self.store.lane_to(peer), Era(0)), sequences, true);
    }

    /// Keeps for the webhooks those of a page's `gaps` that may hide credits.
    pub fn add_missed(&mut self, height: Height, gaps: &[Gap]) {
        let inbound = gaps.iter().filter(|it| it.lane.destination == self.store.ledger);
        let inbound = Vec::from_iter(inbound.cloned());
        if !inbound.is_empty() {
            self.put(Table::Missed.key(height), (height, inbound));
        }
    }

    pub fn add_chain(&mut self, committee: CommitteeId, chain: &Chain) {
        self.put(Table::Chains.key(committee.0), chain);
    }

    pub fn add_unchained(&mut self, certificate: &Certificate) {
        self.put(Table::Unchained.key(CommitteeId::of(&certificate.checkpoint).0), certificate);
    }

    /// Drops the receipts of the outbound `lane` from the run that begins with `first` on, which the
    /// destination's history in `era` does not have. They are then read again.
    pub fn rewind_outcomes(&mut self, lane: Lane, first: Sequence, era: Era) -> Result<(), Error> {
        let records = &self.store.records;
        for table in [Table::Applied, Table::Failures, Table::Settled, Table::SettledProofs] {
            let [from, to] =
                [first.next(), Sequence(u64::MAX)].map(|it| table.key((lane, Era(0), it)));
            for found in records.range(from..=to) {
                self.batch.remove(records, found.key()?);
            }
        }
        self.close_outcomes(&self.store.reader(), lane, &(first..Sequence(u64::MAX)))?;
        self.put(Table::OutcomeEras.key(lane.destination), era);
        self.set_outcome_cursor(lane.destination, first);
        Ok(())
    }

    /// Records that the receipts of all messages to `peer` before `next` are stored, or in a gap.
    pub fn set_outcome_cursor(&mut self, peer: LedgerId, next: Sequence) {
        self.put(Table::OutcomeCursors.key(peer), next);
    }
}
