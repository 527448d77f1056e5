//! Builds a session's events from verified blocks and receipts, and from refusals that enough
//! replicas have confirmed. The caller verifies the blocks and receipts.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_connector::{LedgerError, replicas::Replicas};
use tidewater_ledger_rpc::pb::{self, Declined};
use tidewater_ledger_state::{
    Applied, LedgerEvent, Receipt, TransactionEvent, TransactionResult, restored_era_of,
};
use tidewater_protocol::{Digest, Era, Header, Lane, TreeHead};

use super::{
    Event, Events,
    dispatch::{Decline, Dispatch, PendingTransaction},
    receipt_lookup::Finding,
    receipts::{Receipts, SentRange},
    used_nonce::UsedNonce,
};
use crate::FinalBlock;

const LOST_RACE: &str = "another transaction has used this nonce";

pub struct EventBuilder<'a> {
    dispatch: &'a mut Dispatch,
    replicas: &'a Replicas,
    now: Instant,
    events: Vec<Event>,
    updates: Vec<ReceiptUpdate>,
}

/// An update to [`Receipts`]. All ledgers share its lock, so updates are collected and applied
/// together.
enum ReceiptUpdate {
    Accepted(SentRange),
    Applied(Arc<Header>, Applied),
    EndOfBlock(Arc<Header>, Digest),
    Found(Box<Finding>),
    EraStarts(Lane, Vec<(Era, TreeHead)>),
}

impl<'a> EventBuilder<'a> {
    pub fn new(dispatch: &'a mut Dispatch, replicas: &'a Replicas, now: Instant) -> Self {
        Self { dispatch, replicas, now, events: Vec::new(), updates: Vec::new() }
    }

    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    /// Returns the events. Those about messages are left out unless the session keeps `receipts`.
    pub fn finish(self, receipts: Option<&mut Receipts>) -> Events {
        let Self { mut events, updates, .. } = self;
        let Some(receipts) = receipts else { return Events { at: Instant::now(), events } };
        for note in updates {
            match note {
                ReceiptUpdate::Accepted(ours) => receipts.expect(ours, &mut events),
                ReceiptUpdate::EraStarts(lane, starts) => {
                    receipts.on_era_starts(lane, &starts, &mut events)
                }
                ReceiptUpdate::Applied(at, applied) => {
                    receipts.on_applied(&at, applied, &mut events)
                }
                ReceiptUpdate::EndOfBlock(header, digest) => {
                    receipts.on_block(&header, digest, &mut events)
                }
                ReceiptUpdate::Found(finding) => on_finding(*finding, receipts, &mut events),
            }
        }
        Events { at: Instant::now(), events }
    }

    pub fn block(&mut self, block: &FinalBlock) {
        let (header, digest) =
            (Arc::new(block.finality.header().clone()), block.finality.checkpoint().block);
        self.dispatch.on_block(self.now);
        // A block of an earlier era may be lost. If it was kept, a lookup finds its events.
        if header.era < self.replicas.seen_era() {
            return;
        }
        block.entries.iter().for_each(|entry| self.entry(&header, entry));
        self.updates.push(ReceiptUpdate::EndOfBlock(header, digest));
    }

    /// Records a replica's refusals.
    pub fn declines(&mut self, replica: usize, declines: Vec<pb::Decline>) {
        for decline in declines {
            let Ok(id) = decline.id[..].try_into().map(Digest) else { continue };
            let (reason, retry_after) =
                (decline.reason(), Duration::from_millis(decline.retry_after_ms));
            let refusal = Decline { replica, reason, retry_after };
            let was_deferred = self.dispatch.deferred(&id).is_some();
            if let Some(pending) = self.dispatch.on_decline(&id, refusal, self.now) {
                if reason == Declined::NonceInDoubt {
                    let ledger = self.replicas.ledger;
                    self.events.extend(pending.tags().map(|tag| Event::TooOld { tag, ledger }));
                } else {
                    self.decline_finally(pending, reason, &decline.detail);
                }
            } else if let Some(pending) = self.dispatch.deferred(&id).filter(|_| !was_deferred) {
                let event =
                    |tag| Event::Deferred { tag, detail: decline.detail.clone(), retry_after };
                self.events.extend(pending.tags().map(event));
            }
        }
    }

    /// Handles the result of looking up what used the nonce of transaction `id`.
    pub fn nonce_found(&mut self, id: Digest, found: Result<Receipt, Option<UsedNonce>>) {
        let detail = match found {
            Ok(Receipt { signed_header: finality, event: entry, .. }) => {
                self.entry(&Arc::new(finality.header), &entry);
                LOST_RACE
            }
            Err(Some(UsedNonce::TooOld)) => {
                let ledger = self.replicas.ledger;
                let pending = self.dispatch.remove(&id);
                let tags = pending.iter().flat_map(PendingTransaction::tags);
                return self.events.extend(tags.map(|tag| Event::TooOld { tag, ledger }));
            }
            Err(Some(UsedNonce::Retired)) => {
                let Some(pending) = self.dispatch.remove(&id) else { return };
                return self.decline_finally(pending, Declined::Invalid, "the nonce is retired");
            }
            Err(None) => return,
        };
        if let Some(pending) = self.dispatch.remove(&id) {
            self.decline_finally(pending, Declined::NonceUsed, detail);
        }
    }

    pub fn unreadable(&mut self, reason: LedgerError) {
        self.events.push(Event::Unreadable { ledger: self.replicas.ledger, reason });
    }

    pub fn messages_found(&mut self, findings: Vec<Finding>) {
        self.updates
            .extend(findings.into_iter().map(|finding| ReceiptUpdate::Found(finding.into())));
    }

    pub fn eras_found(&mut self, lane: Lane, starts: Vec<(Era, TreeHead)>) {
        self.updates.push(ReceiptUpdate::EraStarts(lane, starts));
    }

    fn entry(&mut self, header: &Arc<Header>, entry: &LedgerEvent) {
        match entry {
            LedgerEvent::Applied(applied) => {
                self.updates.push(ReceiptUpdate::Applied(header.clone(), applied.clone()))
            }
            LedgerEvent::Transaction(TransactionEvent { account, nonce, id, result }) => {
                if let Some(pending) = self.dispatch.on_final(id, self.now) {
                    self.verdict(header, pending, result.clone());
                }
                for loser in self.dispatch.on_nonce_used(*account, *nonce) {
                    self.decline_finally(loser, Declined::NonceUsed, LOST_RACE);
                }
            }
            _ => {}
        }
    }

    /// Ends a transaction with the result that it has in the block of `header`.
    pub fn verdict(
        &mut self,
        header: &Header,
        pending: PendingTransaction,
        verdict: TransactionResult,
    ) {
        let (ledger, height) = (header.ledger, header.height);
        if let TransactionResult::Accepted(spans) = &verdict {
            for span in spans {
                let lane = Lane { source: ledger, destination: span.destination };
                let Some(&anchor) = header.outbound.get(span.destination.index()) else { continue };
                let (sequences, era) = (span.sequences.clone(), header.era);
                self.updates.push(ReceiptUpdate::Accepted(SentRange {
                    lane,
                    sequences,
                    anchor,
                    era,
                }));
            }
        }
        let verdicts = std::iter::repeat_n(verdict, pending.tags().count());
        self.events.extend(pending.tags().zip(verdicts).map(|(tag, verdict)| match verdict {
            TransactionResult::Failed(reason) => Event::Failed { tag, ledger, height, reason },
            verdict => {
                let messages = pending.transaction().map(|sent| verdict.messages(sent));
                let messages = messages.unwrap_or_default();
                let nonce = pending.transaction().map_or(0, |sent| sent.nonce());
                let era = restored_era_of(nonce, header.era);
                Event::Accepted { tag, ledger, height, messages, era, verdict }
            }
        }));
    }

    fn decline_finally(&mut self, pending: PendingTransaction, reason: Declined, detail: &str) {
        let ledger = self.replicas.ledger;
        let event = |tag| Event::Declined { tag, ledger, reason, detail: detail.to_owned() };
        self.events.extend(pending.tags().map(event));
    }
}

fn on_finding(finding: Finding, receipts: &mut Receipts, events: &mut Vec<Event>) {
    let (receipt, proven) = match finding {
        Finding::Unproven(receipt) => (receipt, None),
        Finding::Proven(receipt, sequences) => (receipt, Some(sequences)),
        Finding::Displaced(id) => {
            return events.extend(receipts.abandon(id).then_some(Event::Displaced(id)));
        }
        Finding::TooOld(id) => {
            return events.extend(receipts.abandon(id).then_some(Event::ReceiptTooOld(id)));
        }
    };
    if let Receipt { signed_header: finality, event: LedgerEvent::Applied(applied), .. } = receipt {
        if let Some(sequences) = proven {
            receipts.on_proven(&finality.header, &applied, &sequences, events);
        }
        receipts.on_applied(&finality.header, applied, events);
    }
}
