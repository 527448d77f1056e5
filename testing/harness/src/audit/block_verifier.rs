//! Verifies one block with no trust in its ledger: its finality proof, its events, and for each
//! batch of applied messages a delivery in the block with a valid range proof and certificate.
//!
//! Blocks can be verified on any thread. Whether a certified checkpoint is the source's own is
//! checked later, when the source's chain is known.

use std::{
    collections::HashMap,
    ops::Range,
    sync::{Arc, OnceLock},
};

use anyhow::{Context, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_ledger_rpc::pb;
use tidewater_ledger_state::{
    Applied, Block, EventSalt, ExecutionError, Item, LedgerEvent, Settled, TransactionEvent,
    TransactionResult,
};
use tidewater_protocol::{
    Certificate, Checkpoint, Committee, Decode, Delivery, Digest, Encode, Frontier, Genesis,
    Header, Lane, LedgerId, LimitChange, MessageId, Sequence, SignedHeader, Submission, Versioned,
    leaf_hash,
};

use super::{DeliveryBytes, ExecutedTransaction, Findings, Ledger, MessageSummary, Promise};
use crate::record::{Fingerprint, TransactionOutcome};

/// Examines a network's blocks, and verifies each certificate only once.
pub struct BlockVerifier {
    genesis: Arc<Genesis>,
    committees: Mutex<Vec<Committee>>,
    hostile: Range<u64>,
    verified: Mutex<HashMap<Digest, Arc<OnceLock<bool>>>>,
}

/// A certified checkpoint, and messages that are proven to lie under it.
type CertifiedMessages = (Checkpoint, Vec<MessageSummary>);

/// What one block holds.
pub struct VerifiedBlock {
    /// Its header, which is final.
    pub header: Header,
    rulings: Vec<ExecutedTransaction>,
    settled: Vec<Settled>,
    /// Each entry of applied messages, with what proves it, if anything does.
    applied: Vec<(Applied, Option<CertifiedMessages>)>,
    frozen: Vec<LedgerId>,
    unrecorded: Vec<(MessageId, Fingerprint)>,
    /// What the governors' orders changed, each with its lane's source.
    limits: Vec<(LedgerId, LimitChange)>,
    carried: DeliveryBytes,
}

impl BlockVerifier {
    /// `successors` need no vouching for: a checkpoint names its committee by digest.
    pub fn new(genesis: Arc<Genesis>, mut successors: Vec<Committee>) -> Self {
        successors.push(genesis.committee.clone());
        Self { genesis, committees: successors.into(), hostile: 0..0, verified: Mutex::default() }
    }

    /// Also checks the transactions of these accounts, and works out what they asked for.
    pub fn with_hostile_accounts(self, hostile: Range<u64>) -> Self {
        Self { hostile, ..self }
    }

    pub(super) fn add_committees(&self, committees: impl IntoIterator<Item = Committee>) {
        self.committees.lock().extend(committees);
    }

    /// Notes the committees that `block` followed handovers or adopted recoveries to. Call it for each block, in order,
    /// before that block is examined.
    pub fn learn_committees(&self, block: &pb::FinalBlock) {
        let Ok(rules) = SignedHeader::from_bytes(block.finality.clone()).map(|it| it.rules())
        else {
            return;
        };
        let is_handover = |entry: &Bytes| {
            matches!(
                EventSalt::split(rules, entry.clone()),
                Ok((_, LedgerEvent::HandoverFollowed { .. }))
            )
        };
        if block.entries.iter().any(is_handover)
            && let Ok(block) = Block::from_bytes(block.block.clone())
        {
            for item in block.items {
                let Item::Submission(submission) = item else { continue };
                let mut committees = self.committees.lock();
                let next = match *submission {
                    Submission::Handover(handover) => {
                        (committees.iter().chain([&self.genesis.committee]))
                            .find(|it| it.digest() == handover.certificate.checkpoint.committee)
                            .and_then(|current| handover.next.resolve(&self.genesis, current).ok())
                    }
                    Submission::Adoption(adoption) => Some(adoption.proof.recovery.committee),
                    _ => None,
                };
                committees.extend(next);
            }
        }
    }

    /// The header of a block of `ledger`, if it is final and commits to these entries.
    pub fn header(&self, ledger: LedgerId, block: &pb::FinalBlock) -> anyhow::Result<Header> {
        let finality = SignedHeader::from_bytes(block.finality.clone())?;
        finality.verify(&self.genesis)?;
        ensure!(finality.header.ledger == ledger, "the header is another ledger's");
        let mut entries = Frontier::new();
        block.entries.iter().for_each(|entry| entries.append(leaf_hash(entry)));
        ensure!(entries.head() == finality.header.entries, "the entries are not the header's");
        Ok(finality.header)
    }

    /// All that a block of `ledger` holds, given with its items.
    pub fn examine(
        &self,
        ledger: LedgerId,
        block: &pb::FinalBlock,
    ) -> anyhow::Result<VerifiedBlock> {
        let header = self.header(ledger, block)?;
        let height = header.height;
        let content = Block::from_bytes(block.block.clone())?;
        ensure!(content.digest() == header.block, "the block is not the header's");
        let deliveries = Vec::from_iter(content.deliveries());
        let (mut rulings, mut applied, mut frozen) = (Vec::new(), Vec::new(), Vec::new());
        let (mut limits, mut unrecorded, mut settled) = (Vec::new(), Vec::new(), Vec::new());
        for entry in &block.entries {
            match EventSalt::split(header.rules(), entry.clone())?.1 {
                LedgerEvent::Transaction(TransactionEvent {
                    id, result: verdict, account, ..
                }) => {
                    if self.hostile.contains(&account.0) {
                        unrecorded.extend(self.asked_for(&content, id, &verdict)?);
                    }
                    rulings.push(ExecutedTransaction {
                        id: id.into(),
                        height,
                        answer: answer(&verdict),
                    });
                }
                LedgerEvent::Applied(entry) => {
                    let proof = deliveries.iter().find_map(|it| self.proves(it, ledger, &entry));
                    applied.push((entry, proof));
                }
                LedgerEvent::Frozen { source } => frozen.push(source),
                LedgerEvent::Settled(entry) => settled.push(entry),
                LedgerEvent::HandedOver { .. }
                | LedgerEvent::HandoverFollowed { .. }
                | LedgerEvent::LaneState { .. }
                | LedgerEvent::Listed { .. }
                | LedgerEvent::Passed { .. }
                | LedgerEvent::Adopted { .. }
                | LedgerEvent::Revised { .. }
                | LedgerEvent::EraKnown { .. }
                | LedgerEvent::Vouched { .. }
                | LedgerEvent::EvidenceRecorded { .. }
                | LedgerEvent::Acknowledged { .. } => {}
                LedgerEvent::LimitsChanged { source, change, .. } => limits.push((source, change)),
            }
        }
        Ok(VerifiedBlock {
            header,
            rulings,
            settled,
            applied,
            frozen,
            unrecorded,
            limits,
            carried: weigh(&deliveries),
        })
    }

    /// The messages that the transaction `id` of `block` asked for, if it is properly signed.
    fn asked_for(
        &self,
        block: &Block,
        id: Digest,
        verdict: &TransactionResult,
    ) -> anyhow::Result<Vec<(MessageId, Fingerprint)>> {
        let transaction = block.items.iter().find_map(|item| match item {
            Item::Transaction(transaction) if transaction.id() == id => Some(transaction),
            _ => None,
        });
        let transaction = transaction.context("an entry has no transaction")?;
        transaction
            .verify(self.genesis.network)
            .context("a badly signed transaction was executed")?;
        let TransactionResult::Accepted(spans) = verdict else { return Ok(Vec::new()) };
        let mut messages = Vec::new();
        for span in spans {
            let lane = Lane { source: transaction.ledger(), destination: span.destination };
            let orders =
                transaction.requests().iter().filter(|it| it.destination == lane.destination);
            messages.extend((span.sequences.start.0..span.sequences.end.0).zip(orders).map(
                |(sequence, order)| {
                    let body = order.body(&transaction.account().address()).to_bytes();
                    (MessageId { lane, sequence: Sequence(sequence) }, Fingerprint::of(&body))
                },
            ));
        }
        ensure!(messages.len() == transaction.requests().len(), "an order became no message");
        Ok(messages)
    }

    fn proves(
        &self,
        delivery: &Delivery,
        destination: LedgerId,
        entry: &Applied,
    ) -> Option<CertifiedMessages> {
        let (checkpoint, run) = (&delivery.certificate.checkpoint, &delivery.batch.messages);
        let sound = run.lane() == Lane { source: entry.source, destination }
            && run.first() <= entry.sequences.start
            && entry.sequences.end <= run.end()
            && (checkpoint.network, checkpoint.source) == (self.genesis.network, entry.source)
            && checkpoint.signed_height() == entry.certified
            && checkpoint.lane(destination) == Some(&entry.head)
            && delivery.batch.verify(&entry.head).is_ok()
            && self.certifies(&delivery.certificate);
        let bodies = run.iter().filter(|(sequence, _)| entry.sequences.contains(sequence));
        sound.then(|| {
            (checkpoint.clone(), bodies.map(|(_, body)| MessageSummary::of(body)).collect())
        })
    }

    fn certifies(&self, certificate: &Certificate) -> bool {
        let verdict = self.verified.lock().entry(certificate.id()).or_default().clone();
        *verdict.get_or_init(|| {
            let named = |it: &&Committee| it.digest() == certificate.checkpoint.committee;
            let committee = self.committees.lock().iter().find(named).cloned();
            committee.is_some_and(|it| certificate.verify(&it).is_ok())
        })
    }
}

fn answer(verdict: &TransactionResult) -> TransactionOutcome {
    match verdict {
        TransactionResult::Accepted(_)
        | TransactionResult::Deployed(_)
        | TransactionResult::Opened(_)
        | TransactionResult::Removed(_) => TransactionOutcome::Accepted,
        TransactionResult::Failed(ExecutionError::LaneFull { .. }) => TransactionOutcome::LaneFull,
        TransactionResult::Failed(_) => TransactionOutcome::Rejected,
    }
}

fn weigh(deliveries: &[&Delivery]) -> DeliveryBytes {
    let proof = |it: &&Delivery| (&it.certificate, &it.batch.proof).to_bytes().len() as u64;
    let sizes = || deliveries.iter().map(|it| it.batch.messages.packed().len() as u64);
    DeliveryBytes {
        body_bytes: sizes().sum(),
        backlog_bytes: sizes().filter(|it| *it >= tidewater_connector::LARGE_DELIVERY as u64).sum(),
        proof_bytes: deliveries.iter().map(proof).sum(),
    }
}

impl Ledger {
    /// Adds the next block. Fails if it does not follow the one before.
    pub fn append(&mut self, block: VerifiedBlock, flaws: &mut Findings) -> anyhow::Result<()> {
        let VerifiedBlock {
            header,
            rulings,
            settled,
            applied,
            frozen,
            unrecorded,
            limits,
            carried,
        } = block;
        let (id, height) = (self.id, header.height);
        let linked = self.headers.last().is_none_or(|last| last.digest() == header.parent);
        ensure!(linked && height.0 == self.headers.len() as u64 + 1, "it does not follow");
        for (entry, proof) in applied {
            let inbox = self.inboxes.get_mut(entry.source.index()).context("an unknown source")?;
            let Some((checkpoint, messages)) = proof else {
                let (source, first) = (entry.source, entry.sequences.start);
                let how = || format!("nothing at height {height} proves {source}/{id}/{first}");
                flaws.add(Promise::Certified, how);
                continue;
            };
            inbox.messages.extend(messages);
            inbox.entries.push((height, entry, Some(checkpoint)));
        }
        for source in frozen {
            self.inboxes.get_mut(source.index()).context("an unknown source")?.frozen = true;
        }
        for (source, change) in limits {
            let inbox = self.inboxes.get_mut(source.index()).context("an unknown source")?;
            inbox.orders.push((height, change));
        }
        self.rulings.extend(rulings);
        self.settled.extend(settled);
        self.unrecorded.extend(unrecorded);
        self.carried.body_bytes += carried.body_bytes;
        self.carried.backlog_bytes += carried.backlog_bytes;
        self.carried.proof_bytes += carried.proof_bytes;
        self.headers.push(header);
        Ok(())
    }
}
