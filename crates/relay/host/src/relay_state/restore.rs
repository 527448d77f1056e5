//! What a restored ledger knows of its lost history (protocol.md, section 6, "After a restore").
//!
//! The other ledgers have acted on what that history decided, so nothing may be decided again. Each
//! pair of lanes waits until the governors have brought the other ledger's records. Those are kept
//! until the cursor has passed every message that they concern.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewater_protocol::{
    Decode, Digest, Era, Genesis, LedgerId, LimitChange, LostSend, LostTransfer, MAX_AMOUNT,
    MessageId, Reconciliation, ReconciliationPage, Sequence, VerifyError, canonical,
};

use super::lost_transfers::{LostTransfers, LostTransfersPage};
use super::{EraLog, OutcomeLog, RelayState};
use crate::{Loss, MessageError};

/// The lost messages that one destination has applied. The ledger must debit their senders, except
/// where it still holds the send, and must not send those again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LostSends {
    /// The ledger that applied them.
    pub destination: LedgerId,
    /// The messages, in the order in which they were applied.
    pub sends: Vec<LostSend>,
    /// Whether they come with the lane's reconciliation, and not with a later order to debit them.
    pub is_reconciliation: bool,
}

/// What the source of an inbound message has recorded of the lost history's decision on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LostOutcome {
    /// It was delivered.
    Delivered,
    /// It was refused, and any refund has been made.
    Refused(MessageError),
    /// It had an outcome, whose record has been pruned.
    Unknown,
}

/// The state that this ledger's own restores have left, and that which those of others would need.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Restores {
    /// The era that the last restore began. It is 0 if there was none.
    era: Era,
    /// By the other ledger, the pairs of lanes that wait for their reconciliation.
    waiting: BTreeMap<LedgerId, Waiting>,
    /// By source, the records that concern messages at or after the cursor, oldest first.
    records: BTreeMap<LedgerId, Vec<Record>>,
    /// By destination, what this ledger would tell it after a restore of its own.
    pub outcomes: BTreeMap<LedgerId, OutcomeLog>,
    /// By source, what this ledger would tell it of its eras.
    pub eras: BTreeMap<LedgerId, EraLog>,
    /// By source, the number of its last announcement of a limit.
    announced_at: BTreeMap<LedgerId, Sequence>,
    /// By the other ledger, the transfers that no lane will carry again.
    transfers: BTreeMap<LedgerId, LostTransfers>,
}

canonical!(struct Restores { era, waiting, records, outcomes, eras, announced_at, transfers });

#[derive(Clone, PartialEq, Eq)]
struct Waiting {
    loss: Loss,
    /// The pages so far, by the digest of their order. Governors may give one order up for another.
    pages: BTreeMap<Digest, Vec<Arc<ReconciliationPage>>>,
    /// Whether the governors have let transfers to other ledgers go on meanwhile.
    is_deferred: bool,
}

canonical!(struct Waiting { loss, pages, is_deferred });

/// The fields of a [`Reconciliation`] that has taken effect.
#[derive(Clone, PartialEq, Eq)]
struct Record {
    source_era: Era,
    known_from: Sequence,
    decided: Sequence,
    refusals: Arc<BTreeMap<Sequence, MessageError>>,
    /// The first lost message of the reverse lane.
    lost_from: Sequence,
    answers_end: Sequence,
    has_all_sends: bool,
    /// The listed lost messages that were refused, unless `has_all_sends`.
    refused_sends: Arc<BTreeSet<Sequence>>,
}

canonical!(struct Record {
    source_era, known_from, decided, refusals, lost_from, answers_end, has_all_sends, refused_sends
});

impl Restores {
    /// Makes the lanes to and from each of the `others` wait, given the size of the outbound one,
    /// and the adopted era and the cursor of the inbound one.
    pub fn begin(
        &mut self,
        backup_era: Era,
        new_era: Era,
        others: impl Iterator<Item = (LedgerId, Sequence, (Era, Sequence))>,
    ) {
        self.era = new_era;
        for (other, sent, applied) in others {
            if !self.waiting.contains_key(&other) {
                let transfers = self.transfers.entry(other).or_default();
                (transfers.applied, transfers.sent) = (applied, (backup_era, sent));
            }
            // A backup that was taken while a lane waited lacks all that the one before it lacked.
            let loss = self.waiting.get(&other).map(|it| Loss { new_era, ..it.loss });
            let loss = loss.unwrap_or(Loss { backup_era, sent, new_era });
            self.waiting
                .insert(other, Waiting { loss, pages: BTreeMap::new(), is_deferred: false });
        }
    }

    /// Stores one page of `order`, and returns whether it was new. After the last page it returns the
    /// lost messages too, and the lanes no longer wait.
    pub fn reconcile(
        &mut self,
        order: &Reconciliation,
        index: u32,
        page: &ReconciliationPage,
        genesis: &Genesis,
    ) -> Result<(bool, Option<LostSends>), VerifyError> {
        // Section 6, "After a restore": an order is for one restore, and a lane is reconciled once.
        if order.era != self.era {
            return Err(VerifyError::OtherEra { found: order.era, current: self.era });
        }
        let (source, digest) = (order.lane.source, order.digest(genesis.network));
        let Some(waiting) = self.waiting.get_mut(&source) else { return Ok((false, None)) };
        // Section 6, "After a restore": each page is taken once, in order.
        let (found, expected) =
            (index.into(), waiting.pages.get(&digest).map_or(0, Vec::len) as u64);
        if found < expected {
            return Ok((false, None));
        }
        if found > expected {
            return Err(VerifyError::OrderAhead { found, expected });
        }
        // Section 6, "After a restore": this ledger's own governors approved that very page.
        order.verify(index, page, genesis)?;
        if order.is_deferral() {
            return Ok((!std::mem::replace(&mut waiting.is_deferred, true), None));
        }
        let pages = waiting.pages.entry(digest).or_default();
        pages.push(Arc::new(page.clone()));
        if pages.len() < order.pages.len() {
            return Ok((true, None));
        }
        let reason = |tag: u8| MessageError::from_bytes(vec![tag].into());
        let refusals = pages.iter().flat_map(|page| &page.refusals);
        let refusals = refusals.map(|it| (it.0, reason(it.1).unwrap_or(MessageError::Declined)));
        let Reconciliation { source_era, known_from, decided, answers_end, has_all_sends, .. } =
            *order;
        let sends = Vec::from_iter(pages.iter().flat_map(|page| page.sends.iter().cloned()));
        let refused_sends = sends.iter().filter(|it| !has_all_sends && it.refusal.is_some());
        self.records.entry(source).or_default().push(Record {
            source_era,
            known_from,
            decided,
            refusals: Arc::new(refusals.collect()),
            lost_from: waiting.loss.sent,
            answers_end,
            has_all_sends,
            refused_sends: Arc::new(refused_sends.map(|it| it.sequence).collect()),
        });
        self.waiting.remove(&source);
        Ok((true, Some(LostSends { destination: source, sends, is_reconciliation: true })))
    }

    /// Drops the records of `source` that concern only messages before `cursor`.
    pub fn forget_before(&mut self, source: LedgerId, cursor: Sequence) {
        if let Some(records) = self.records.get_mut(&source) {
            records.retain(|it| cursor < it.decided.max(it.answers_end));
        }
    }

    /// Notes that `source` began `era` with a lane of `sent` messages. Later numbers are of new
    /// messages, about which older records say nothing.
    pub fn on_adoption(&mut self, source: LedgerId, era: Era, sent: Sequence) {
        let records = self.records.get_mut(&source).into_iter().flatten();
        for record in records.filter(|it| it.source_era < era) {
            record.decided = record.decided.min(sent);
            record.answers_end = record.answers_end.min(sent);
        }
    }

    fn records(&self, source: LedgerId) -> impl Iterator<Item = &Record> {
        self.records.get(&source).into_iter().flatten()
    }
}

impl RelayState {
    /// The era that this ledger began when it last abandoned lost blocks. It is 0 if it never has.
    pub fn restored_era(&self) -> Era {
        self.epochs.restores.era
    }

    /// What the lane to `other` has lost, while that lane and its reverse wait for a reconciliation.
    pub fn loss(&self, other: LedgerId) -> Option<Loss> {
        self.epochs.restores.waiting.get(&other).map(|it| it.loss)
    }

    /// The record of the lost transfers between this ledger and `other`, from the `first` debited one on.
    pub fn lost_transfers_page(&self, other: LedgerId, first: u64) -> LostTransfersPage {
        let starts = self.recoveries().iter().map(|it| (it.header.era, it.header.lane_head(other)));
        self.epochs
            .restores
            .transfers
            .get(&other)
            .cloned()
            .unwrap_or_default()
            .page(first, starts.collect())
    }

    pub(crate) fn lost_transfers(&mut self, other: LedgerId) -> &mut LostTransfers {
        self.epochs.restores.transfers.entry(other).or_default()
    }

    /// Checks an order about the lane from `source`, if it names lost transfers.
    pub(crate) fn check_lost(
        &self,
        source: LedgerId,
        change: &LimitChange,
    ) -> Result<(), VerifyError> {
        let record = self.epochs.restores.transfers.get(&source);
        let (transfers, first) = match change {
            // limits.md, "Lost transfers": the reconciliation may yet list them.
            LimitChange::DebitLost(it) => {
                (it, record.filter(|_| self.loss(source).is_none()).map(|it| it.sent))
            }
            LimitChange::ClaimLost(it) => (it, record.map(|it| it.applied)),
            _ => return Ok(()),
        };
        (transfers.len() <= LostTransfer::PER_ORDER)
            .then_some(())
            .ok_or(VerifyError::InvalidLimit)?;
        for &LostTransfer { era, sequence, asset, amount, .. } in transfers {
            (amount <= MAX_AMOUNT).then_some(()).ok_or(VerifyError::InvalidLimit)?;
            if asset.index() >= self.genesis().register.asset_count() {
                return Err(VerifyError::UnknownAsset { asset });
            }
            // limits.md, "Lost transfers": the backup has the effect of every earlier one.
            first.filter(|it| *it <= (era, sequence)).ok_or(VerifyError::NotLost)?;
            // limits.md, "Lost transfers": what was sent since the restore has its debit.
            if matches!(change, LimitChange::DebitLost(_)) && era >= self.restored_era() {
                return Err(VerifyError::NotLost);
            }
        }
        Ok(())
    }

    /// A ledger whose reconciliation may still debit any account, and that has not been deferred.
    pub fn awaited_reconciliation(&self) -> Option<LedgerId> {
        self.epochs.restores.waiting.iter().find(|(_, it)| !it.is_deferred).map(|(other, _)| *other)
    }

    /// Whether any lane waits for its reconciliation, even one that has been deferred.
    pub(crate) fn has_unreconciled_lane(&self) -> bool {
        !self.epochs.restores.waiting.is_empty()
    }

    /// The lost history's decision on message `sequence` from `source`, if the source has learnt it.
    pub(crate) fn lost_outcome(&self, source: LedgerId, sequence: Sequence) -> Option<LostOutcome> {
        let records = self.epochs.restores.records(source).filter(|it| sequence < it.decided);
        let outcomes = records.map(|record| match record.refusals.get(&sequence) {
            Some(reason) => LostOutcome::Refused(*reason),
            None if sequence < record.known_from => LostOutcome::Unknown,
            None => LostOutcome::Delivered,
        });
        outcomes.min_by_key(|it| *it == LostOutcome::Unknown)
    }

    /// If message `sequence` from `source`, which refuses number `of`, answers a lost message:
    /// whether that message is known to be among those that the governors listed.
    pub(crate) fn answers_lost_message(
        &self,
        source: LedgerId,
        sequence: Sequence,
        of: Sequence,
    ) -> Option<bool> {
        let mut records = self.epochs.restores.records(source);
        records
            .find(|it| sequence < it.answers_end && of >= it.lost_from)
            .map(|it| it.has_all_sends || it.refused_sends.contains(&of))
    }

    /// Notes that message `id` announces the restore that began `era`. Every later message of its lane
    /// is a new one, whatever the lost history sent.
    pub(crate) fn on_source_restored(&mut self, id: MessageId, era: Era) {
        self.clients[id.lane.source.index()].forget_reopened(Sequence(u64::MAX));
        self.log_beginning(id.lane.source, era, id.sequence);
        // An adoption that skipped this era knew only where a later one began.
        if self.light_client(id.lane.source).is_some_and(|it| era <= it.era()) {
            self.epochs.restores.on_adoption(id.lane.source, era, id.sequence);
        }
    }

    /// Notes that message `id` announces a limit.
    pub(crate) fn on_announcement(&mut self, id: MessageId) {
        self.epochs.restores.announced_at.insert(id.lane.source, id.sequence);
    }

    /// Whether an adoption has just moved the cursor back over an announcement of `source`.
    pub(crate) fn take_reopened_announcement(&mut self, source: LedgerId) -> bool {
        let Some(cursor) = self.light_client(source).map(|it| it.cursor()) else { return false };
        let announced_at = &mut self.epochs.restores.announced_at;
        announced_at.get(&source) >= Some(&cursor) && announced_at.remove(&source).is_some()
    }

    /// Applies one page of a reconciliation: see [`Restores::reconcile`].
    pub(crate) fn reconcile(
        &mut self,
        order: &Reconciliation,
        index: u32,
        page: &ReconciliationPage,
    ) -> Result<(bool, Option<LostSends>), VerifyError> {
        // Section 6, "After a restore": it is for one of this ledger's inbound lanes.
        self.config.genesis.ledger(order.lane.source)?;
        let client = self.light_client(order.lane.source).filter(|it| it.lane() == order.lane);
        client.ok_or(VerifyError::WrongLane { found: order.lane })?;
        self.epochs.restores.reconcile(order, index, page, &self.config.genesis)
    }
}
