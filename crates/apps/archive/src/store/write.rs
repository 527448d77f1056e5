//! Writes to the store. All that one [`Writer`] is given is committed together or not at all.

use std::ops::Range;
use std::time::SystemTime;

use tidewater_ledger_state::{Body, Content, LedgerEvent, MessageFailure};
use tidewater_protocol::{
    BatchWithProof, Certificate, Chain, Digest, Encode, Era, Height, Lane, LedgerId, MessageBatch,
    MessageId, NetworkId, Sequence, SignedHeader,
};

use super::engine::{Batch, Space};
use super::{
    AppliedProof, CommitteeId, Cursor, Progress, Row, Store, Table, address_key, own_address,
    reference_key, reference_of,
};
use crate::{Error, Gap};

/// One atomic change of the store.
pub struct Writer<'a> {
    store: &'a Store,
    batch: Batch,
}

impl Store {
    pub fn writer(&self) -> Writer<'_> {
        Writer { store: self, batch: Batch::default() }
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
        Ok(self.engine.commit_unsynced(&writer.batch)?)
    }
}

impl Row {
    /// Adds this row of the archive of `ledger` to `batch`, with its entries in the indexes.
    pub(super) fn add_to(&self, batch: &mut Batch, ledger: LedgerId, position: u64) {
        let (lane, position) = (self.id.lane, position.to_be_bytes());
        batch.insert(Space::Rows, position, self.to_bytes());
        let Some(body) = Body::parse(&self.body) else { return };
        let keys = [
            (Space::Accounts, Some(address_key(own_address(ledger, lane, &body)))),
            (Space::References, reference_of(&body).map(reference_key)),
        ];
        for (index, key) in keys {
            let Some(mut key) = key else { continue };
            key.extend(position);
            batch.insert(index, key, b"");
        }
        if let Content::Refusal { of, .. } = body.content
            && lane.destination == ledger
        {
            let refused = MessageId { lane: lane.reverse(), sequence: of };
            batch.insert(Space::Records, Table::Refusals.key((refused, position)), position);
        }
    }
}

impl Writer<'_> {
    pub(super) fn put(&mut self, key: Vec<u8>, value: impl Encode) {
        self.batch.insert(Space::Records, key, value.to_bytes());
    }

    pub(super) fn remove(&mut self, key: Vec<u8>) {
        self.batch.remove(Space::Records, key);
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
        Ok(self.store.engine.commit(&self.batch)?)
    }

    pub(super) fn initialize(mut self, network: NetworkId) -> Result<(), Error> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.put(Table::Id.prefix(), now.as_millis() as u64);
        self.put(Table::Owner.prefix(), (network, self.store.ledger));
        self.commit()
    }

    /// Commits with the `cursor` that the change leads to.
    pub fn commit_with(mut self, cursor: &Cursor) -> Result<(), Error> {
        // A ledger without traffic costs no sync: empty blocks that are forgotten are read again.
        let is_idle = self.batch.is_empty();
        self.put(Table::Cursor.prefix(), cursor);
        if is_idle { Ok(self.store.engine.commit_unsynced(&self.batch)?) } else { self.commit() }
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
            let (id, body) = (MessageId { lane, sequence }, messages.packed().slice_ref(bytes));
            let row = Row { time_ms, id, failure: failure(sequence), body };
            row.add_to(&mut self.batch, store.ledger, cursor.rows);
            cursor.rows += 1;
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
        let snapshot = self.store.engine.snapshot();
        for table in [Table::Applied, Table::Failures, Table::Settled, Table::SettledProofs] {
            let [from, to] =
                [first.next(), Sequence(u64::MAX)].map(|it| table.key((lane, Era(0), it)));
            for found in snapshot.range(Space::Records, from..=to) {
                self.batch.remove(Space::Records, found?.0);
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
