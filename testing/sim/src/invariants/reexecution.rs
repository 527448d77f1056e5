//! Re-executes one ledger's final blocks, and compares the messages that they applied with those
//! that the source sent.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use tidewater_ledger_state::{
    Applied, Block, Body, Item, LedgerConfig, LedgerEvent, LedgerState, MessageError,
    TransactionEvent, UncachedVerifier,
};
use tidewater_protocol::{Certificate, Checkpoint, Delivery, Header, Submission};

use crate::world::ALL_LEDGERS;

pub struct Chain {
    pub books: LedgerState,
    /// The bodies of each outbound lane, by destination.
    pub sent: [Vec<Vec<u8>>; ALL_LEDGERS],
    /// How many messages of each inbound lane were applied, counted independently of the ledger.
    pub applied: [u64; ALL_LEDGERS],
    /// The inbound messages that were refused, by source.
    refused: [BTreeMap<u64, MessageError>; ALL_LEDGERS],
    /// How far the pages of each closed outbound lane have come, by destination.
    listed: [u64; ALL_LEDGERS],
    /// The nonces that clients have signed with, and that no block has used yet.
    pub pending: BTreeSet<u64>,
    /// Deliveries that were in a block and had no effect.
    pub skipped: u64,
    nonces: u64,
}

impl Chain {
    pub fn new(charter: LedgerConfig) -> Self {
        let (books, pending) = (LedgerState::new(charter), BTreeSet::new());
        Self {
            books,
            sent: Default::default(),
            applied: Default::default(),
            refused: Default::default(),
            listed: Default::default(),
            pending,
            skipped: 0,
            nonces: 0,
        }
    }

    pub fn header(&self) -> &Header {
        self.books.header()
    }

    pub fn next_nonce(&mut self) -> u64 {
        self.nonces += 1;
        self.pending.insert(self.nonces);
        self.nonces
    }

    /// Whether a destination's block relies on a final block of this chain that is not audited yet.
    pub fn is_behind(&self, block: &Block, is_final: impl Fn(&Checkpoint) -> bool) -> bool {
        let Header { ledger, height, .. } = *self.header();
        let mut relied_on = block.items.iter().filter_map(certificate).map(|it| &it.checkpoint);
        relied_on.any(|it| it.source == ledger && it.height > height && is_final(it))
    }

    pub fn extend(
        &mut self,
        block: &Block,
        header: &Header,
        sources: &[&Self],
        check: impl Fn(&Certificate) -> Result<()>,
    ) -> Result<()> {
        let Header { ledger, height, .. } = *header;
        for (peer, _) in header.lanes().filter(|it| self.books.relay_state().is_closed(it.0)) {
            ensure!(
                header.row(peer) == self.header().row(peer),
                "block {ledger}/{height} moves a closed lane"
            );
        }
        let executed = self.books.execute(block, &mut UncachedVerifier);
        ensure!(
            executed.header == *header,
            "block {ledger}/{height} gives another header when executed again"
        );
        let bodies = |destination| {
            let runs =
                executed.sent.iter().filter(move |run| run.lane().destination == destination);
            runs.flat_map(|run| run.iter().map(|(_, body)| body.to_vec()))
        };
        ensure!(
            bodies(ledger).eq(header.is_checkpoint.then(|| block.digest().0.to_vec())),
            "block {ledger}/{height} leaves a false trail"
        );
        for destination in sources.iter().map(|it| it.header().ledger) {
            self.sent[destination.index()].extend(bodies(destination));
        }
        self.skipped += block.deliveries().count() as u64;
        for entry in &executed.events {
            match entry {
                LedgerEvent::Transaction(TransactionEvent { nonce, .. }) => {
                    ensure!(self.pending.remove(nonce), "ledger {ledger} took nonce {nonce} twice");
                }
                LedgerEvent::Applied(applied) => {
                    let Applied { source, sequences, .. } = applied;
                    let awaited =
                        std::mem::replace(&mut self.applied[source.index()], sequences.end.0);
                    ensure!(
                        sequences.start.0 == awaited,
                        "ledger {ledger} applied {sequences:?}, not {awaited}"
                    );
                    let source = sources.iter().find(|it| it.header().ledger == *source);
                    let sent = &source.context("an unknown source")?.sent[ledger.index()];
                    let held = block.deliveries().filter(|it| holds(it, applied, sent));
                    let verdict = held.map(|it| check(&it.certificate)).reduce(Result::or);
                    verdict.with_context(|| {
                        format!(
                            "ledger {ledger} applied {sequences:?} with a gap or a false message"
                        )
                    })??;
                    self.skipped -= 1;
                    self.refused[applied.source.index()]
                        .extend(applied.failures.iter().map(|it| (it.sequence.0, it.reason)));
                }
                LedgerEvent::Settled(settled) => {
                    let (start, end) = (settled.sequences.start.0, settled.sequences.end.0);
                    // An answer that fails is not answered, so no event gives its outcome.
                    let is_answered = |(sequence, _): &(u64, _)| {
                        let body = Body::parse(
                            &self.sent[settled.destination.index()][*sequence as usize],
                        );
                        !body.is_some_and(|body| body.content.is_answer())
                    };
                    let source =
                        sources.iter().find(|it| it.header().ledger == settled.destination);
                    let source = source.context("an unknown destination")?;
                    let refused = source.refused[ledger.index()]
                        .range(start..end)
                        .map(|(at, why)| (*at, *why));
                    ensure!(
                        end <= source.applied[ledger.index()]
                            && refused
                                .filter(is_answered)
                                .eq(settled.refusal.map(|why| (end - 1, why))),
                        "ledger {ledger} has learnt false outcomes: {settled:?}"
                    );
                }
                LedgerEvent::Listed { peer, sequences } => {
                    self.listed[peer.index()] = sequences.end.0
                }
                LedgerEvent::Frozen { source } => {
                    bail!("the lane from {source} froze with no fork")
                }
                LedgerEvent::HandedOver { .. }
                | LedgerEvent::HandoverFollowed { .. }
                | LedgerEvent::LaneState { .. }
                | LedgerEvent::Passed { .. }
                | LedgerEvent::Adopted { .. }
                | LedgerEvent::Revised { .. }
                | LedgerEvent::EraKnown { .. }
                | LedgerEvent::Vouched { .. }
                | LedgerEvent::EvidenceRecorded { .. }
                | LedgerEvent::Acknowledged { .. }
                | LedgerEvent::LimitsChanged { .. } => {}
            }
        }
        for source in sources {
            let from = source.header().ledger;
            let claimed = header.cursor(from);
            ensure!(
                claimed == self.applied[from.index()],
                "ledger {ledger} claims {claimed} applied messages"
            );
            let acknowledged = executed.acknowledged.get(from.index()).copied().unwrap_or(0);
            ensure!(
                acknowledged <= source.applied[ledger.index()].max(self.listed[from.index()]),
                "ledger {ledger} takes {acknowledged} messages for applied"
            );
        }
        Ok(())
    }
}

fn certificate(item: &Item) -> Option<&Certificate> {
    let Item::Submission(submission) = item else { return None };
    match &**submission {
        Submission::Delivery(delivery) => Some(&delivery.certificate),
        Submission::Acknowledgement(certificate) => Some(certificate),
        _ => None,
    }
}

/// Whether `delivery` holds every message in `applied`, exactly as it was `sent`.
fn holds(delivery: &Delivery, applied: &Applied, sent: &[Vec<u8>]) -> bool {
    let (checkpoint, range) = (&delivery.certificate.checkpoint, delivery.range());
    let mut bodies = delivery.batch.messages.iter();
    (checkpoint.source, checkpoint.signed_height()) == (applied.source, applied.certified)
        && (range.start <= applied.sequences.start && range.end == applied.sequences.end)
        && bodies.all(|(at, body)| sent.get(at.0 as usize).is_some_and(|sent| sent == body))
}
