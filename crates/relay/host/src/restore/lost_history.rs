//! What a restored ledger knows of its lost history (protocol.md, section 6, "After a restore").
//!
//! The other ledgers have acted on what that history decided, so nothing may be decided again. Each
//! pair of lanes waits until the governors have brought the other ledger's records. Those are kept
//! until the cursor has passed every message that they concern.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use tidewater_protocol::{
    Decode, DecodeError, Digest, Encode, Era, Genesis, Header, LedgerId, LimitChange, LostSend,
    LostTransfer, MAX_AMOUNT, MessageId, Reader, Reconciliation, ReconciliationPage, Sequence,
    TreeHead, VerifyError, canonical,
};

use super::lost_transfers::{EarlierLoss, LostTransfers, LostTransfersPage};
use super::{EraLog, Loss, OutcomeLog};
use crate::{Event, MessageError};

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
    /// The number of the lane's first lost message, if a reconciliation may have left some out.
    pub incomplete_from: Option<Sequence>,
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
pub(crate) struct Restores {
    /// The era that the last restore began. It is 0 if there was none.
    era: Era,
    /// By the other ledger, the pairs of lanes that wait for their reconciliation.
    waiting: BTreeMap<LedgerId, Waiting>,
    /// By source, the records that concern messages at or after the cursor, oldest first.
    records: BTreeMap<LedgerId, Vec<Record>>,
    /// By destination, what this ledger would tell it after a restore of its own.
    outcomes: BTreeMap<LedgerId, OutcomeLog>,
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
    /// Absent after an earlier release's order, whose blocks must replay as they ran.
    lost_period: Option<LostPeriod>,
}

/// The times of the backup's last block and of the last one that is known to be lost.
type LostPeriod = (u64, u64);

/// The bits of the stored flags. With no more than the lowest, the layout is an earlier release's.
const IS_DEFERRED: u8 = 1;
const HAS_ALL_SENDS: u8 = 1;
const LISTS_REPLIES: u8 = 2;
const HAS_PERIOD: u8 = 4;
const AWAITS_OTHER_LANES: u8 = 8;

impl Encode for Waiting {
    fn encode(&self, out: &mut Vec<u8>) {
        let flags = u8::from(self.is_deferred) * IS_DEFERRED
            + u8::from(self.lost_period.is_some()) * HAS_PERIOD;
        (self.loss, &self.pages, flags).encode(out);
        self.lost_period.inspect(|it| it.encode(out));
    }
}

impl Decode for Waiting {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (loss, pages, flags): (_, _, u8) = reader.read()?;
        if flags & !(IS_DEFERRED | HAS_PERIOD) != 0 {
            return Err(DecodeError::UnknownTag(flags));
        }
        let lost_period = (flags & HAS_PERIOD != 0).then(|| reader.read()).transpose()?;
        Ok(Self { loss, pages, is_deferred: flags & IS_DEFERRED != 0, lost_period })
    }
}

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
    lists_replies: bool,
    /// The last ledger whose reconciliation a message has had to wait for. Only if `lists_replies`.
    awaited: Option<LedgerId>,
    /// Whether the next message waits until the other lanes are delivered again. Only if `lists_replies`.
    awaits_other_lanes: bool,
    lost_period: Option<LostPeriod>,
}

impl Encode for Record {
    fn encode(&self, out: &mut Vec<u8>) {
        let flags = u8::from(self.has_all_sends) * HAS_ALL_SENDS
            + u8::from(self.lists_replies) * LISTS_REPLIES
            + u8::from(self.awaits_other_lanes) * AWAITS_OTHER_LANES
            + u8::from(self.lost_period.is_some()) * HAS_PERIOD;
        (self.source_era, self.known_from, self.decided, &self.refusals).encode(out);
        (self.lost_from, self.answers_end, flags, &self.refused_sends).encode(out);
        if self.lists_replies {
            self.awaited.encode(out);
        }
        self.lost_period.inspect(|it| it.encode(out));
    }
}

impl Decode for Record {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (source_era, known_from, decided, refusals) = reader.read()?;
        let (lost_from, answers_end, flags, refused_sends): (_, _, u8, _) = reader.read()?;
        if flags > HAS_ALL_SENDS | LISTS_REPLIES | HAS_PERIOD | AWAITS_OTHER_LANES {
            return Err(DecodeError::UnknownTag(flags));
        }
        let lists_replies = flags & LISTS_REPLIES != 0;
        Ok(Self {
            source_era,
            known_from,
            decided,
            refusals,
            lost_from,
            answers_end,
            has_all_sends: flags & HAS_ALL_SENDS != 0,
            refused_sends,
            lists_replies,
            awaited: if lists_replies { reader.read()? } else { None },
            awaits_other_lanes: flags & AWAITS_OTHER_LANES != 0,
            lost_period: (flags & HAS_PERIOD != 0).then(|| reader.read()).transpose()?,
        })
    }
}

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
        self.stop_waiting();
        for (other, sent, applied) in others {
            if !self.waiting.contains_key(&other) {
                let transfers = self.transfers.entry(other).or_default();
                (transfers.applied, transfers.sent) = (applied, (backup_era, sent));
            }
            // A backup that was taken while a lane waited lacks all that the one before it lacked.
            let loss = self.waiting.get(&other).map(|it| Loss { new_era, ..it.loss });
            let loss = loss.unwrap_or(Loss { backup_era, sent, new_era });
            let lost_period = self.waiting.get(&other).and_then(|it| it.lost_period);
            let waiting = Waiting { loss, pages: BTreeMap::new(), is_deferred: false, lost_period };
            self.waiting.insert(other, waiting);
        }
    }

    /// Notes that the restore which has just begun lost the blocks after `backup_ms`, up to `last_ms`.
    pub fn set_lost_period(&mut self, backup_ms: u64, last_ms: u64) {
        for waiting in self.waiting.values_mut() {
            let first_ms = waiting.lost_period.map_or(backup_ms, |it| it.0);
            waiting.lost_period = Some((first_ms, last_ms));
        }
    }

    /// Lets transfers to the other ledgers go on, if the lanes with `other` wait.
    pub fn defer(&mut self, other: LedgerId) {
        self.waiting.entry(other).and_modify(|it| it.is_deferred = true);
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
            let is_new = !std::mem::replace(&mut waiting.is_deferred, true);
            if is_new {
                // A refund waits no longer. A call pauses its lane again when it is next delivered.
                self.stop_waiting();
            }
            return Ok((is_new, None));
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
            lists_replies: order.lists_replies,
            awaited: None,
            awaits_other_lanes: false,
            lost_period: waiting.lost_period,
        });
        let incomplete_from = (!has_all_sends).then_some(waiting.loss.sent);
        self.waiting.remove(&source);
        let lost =
            LostSends { destination: source, sends, is_reconciliation: true, incomplete_from };
        Ok((true, Some(lost)))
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

    /// Whether a reconciliation may concern a message from `source` at or after the cursor.
    #[inline]
    pub fn has_records(&self, source: LedgerId) -> bool {
        self.records(source).next().is_some()
    }

    fn records(&self, source: LedgerId) -> impl Iterator<Item = &Record> {
        self.records.get(&source).into_iter().flatten()
    }

    pub fn era(&self) -> Era {
        self.era
    }

    pub fn loss(&self, other: LedgerId) -> Option<Loss> {
        self.waiting.get(&other).map(|it| it.loss)
    }

    pub fn lost_transfers_page(
        &self,
        other: LedgerId,
        first: u64,
        era_starts: Vec<(Era, TreeHead)>,
    ) -> LostTransfersPage {
        self.transfers.get(&other).cloned().unwrap_or_default().page(first, era_starts)
    }

    pub fn lost_transfers(&mut self, other: LedgerId) -> &mut LostTransfers {
        self.transfers.entry(other).or_default()
    }

    /// What the last restore took out of the lanes with `other`, once they are reconciled.
    pub fn last_loss(&self, other: LedgerId, skipped: &[Range<Sequence>]) -> Option<EarlierLoss> {
        self.transfers
            .get(&other)
            .filter(|_| self.loss(other).is_none())?
            .to_loss(self.era, skipped)
    }

    /// Checks an order about the lane from `source`, if it names lost transfers.
    pub fn check_lost(
        &self,
        source: LedgerId,
        change: &LimitChange,
        asset_count: usize,
        earlier: &[EarlierLoss],
    ) -> Result<(), VerifyError> {
        let record = self.transfers.get(&source);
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
            if asset.index() >= asset_count {
                return Err(VerifyError::UnknownAsset { asset });
            }
            // limits.md, "Lost transfers": what an earlier restore lost stays lost.
            if earlier.iter().any(|it| match change {
                LimitChange::DebitLost(_) => first.is_some() && it.has_outbound((era, sequence)),
                _ => it.has_inbound((era, sequence)),
            }) {
                continue;
            }
            // limits.md, "Lost transfers": the backup has the effect of every other earlier one.
            first.filter(|it| *it <= (era, sequence)).ok_or(VerifyError::NotLost)?;
            // limits.md, "Lost transfers": what was sent since the restore has its debit.
            if matches!(change, LimitChange::DebitLost(_)) && era >= self.era {
                return Err(VerifyError::NotLost);
            }
        }
        Ok(())
    }

    /// A ledger whose reconciliation may still debit any account, and that has not been deferred.
    pub fn awaited_reconciliation(&self) -> Option<LedgerId> {
        self.waiting.iter().find(|(_, it)| !it.is_deferred).map(|(other, _)| *other)
    }

    /// Whether the governors have gone on without the reconciliation of any lane.
    pub fn has_deferred_lane(&self) -> bool {
        self.waiting.values().any(|it| it.is_deferred)
    }

    /// Whether the lost history may have passed the value of message `id` on, by a lane that still waits
    /// for its reconciliation. Earlier releases held that even of a message that was sent after the restore.
    pub fn may_have_spent(&self, id: MessageId) -> bool {
        self.waiting.values().any(|it| it.lost_period.is_none() || self.may_have_applied(id))
    }

    /// The last and the first time of the lost history that has delivered message `id`, if they are known.
    pub fn delivery_times(&self, id: MessageId) -> impl Iterator<Item = u64> {
        let has_delivered = move |it: &&Record| {
            (it.known_from..it.decided.max(it.answers_end)).contains(&id.sequence)
        };
        let period = self.records(id.lane.source).find(has_delivered).and_then(|it| it.lost_period);
        period.into_iter().flat_map(|(first_ms, last_ms)| [last_ms, first_ms])
    }

    /// The lost history's decision on message `sequence` from `source`, if the source has learnt it.
    pub fn lost_outcome(&self, source: LedgerId, sequence: Sequence) -> Option<LostOutcome> {
        let records = self.records(source).filter(|it| sequence < it.decided);
        let outcomes = records.map(|record| match record.refusals.get(&sequence) {
            Some(reason) => LostOutcome::Refused(*reason),
            None if sequence < record.known_from => LostOutcome::Unknown,
            None => LostOutcome::Delivered,
        });
        outcomes.min_by_key(|it| *it == LostOutcome::Unknown)
    }

    /// If message `sequence` from `source`, which refuses number `of`, answers a lost message:
    /// whether that message is known to be among those that the governors listed.
    pub fn answers_lost_message(
        &self,
        source: LedgerId,
        sequence: Sequence,
        of: Sequence,
    ) -> Option<bool> {
        let mut records = self.records(source);
        records
            .find(|it| sequence < it.answers_end && of >= it.lost_from)
            .map(|it| it.has_all_sends || it.refused_sends.contains(&of))
    }

    /// Whether message `id` was sent before its source learnt that the lost history had ended.
    pub fn may_have_applied(&self, id: MessageId) -> bool {
        self.records(id.lane.source).any(|it| id.sequence < it.answers_end)
    }

    /// Like [`Self::may_have_applied`], but only under a reconciliation that lists replies.
    pub fn may_have_listed_effect(&self, id: MessageId) -> bool {
        self.records(id.lane.source).any(|it| it.lists_replies && id.sequence < it.answers_end)
    }

    /// Notes that the next message from `source` cannot be decided without the records of `other`.
    pub fn wait_for(&mut self, source: LedgerId, other: LedgerId) {
        let records = self.records.get_mut(&source).into_iter().flatten();
        records.filter(|it| it.lists_replies).for_each(|it| it.awaited = Some(other));
    }

    /// Notes whether the next message from `source` waits until the other lanes are delivered again.
    pub fn set_awaits_other_lanes(&mut self, source: LedgerId, awaits: bool) {
        let records = self.records.get_mut(&source).into_iter().flatten();
        records.filter(|it| it.lists_replies).for_each(|it| it.awaits_other_lanes = awaits);
    }

    pub fn awaits_other_lanes(&self, source: LedgerId) -> bool {
        self.records(source).any(|it| it.awaits_other_lanes)
    }

    /// The era of `source` that the last restore's backup had adopted.
    pub fn adopted_in_backup(&self, source: LedgerId) -> Era {
        self.transfers.get(&source).map_or(Era(0), |it| it.applied.0)
    }

    /// Lets each lane's next message be judged again.
    fn stop_waiting(&mut self) {
        for record in self.records.values_mut().flatten() {
            (record.awaited, record.awaits_other_lanes) = (None, false);
        }
    }

    /// The ledger whose reconciliation the next message from `source` still needs.
    pub fn awaited_by(&self, source: LedgerId) -> Option<LedgerId> {
        self.records(source).find_map(|it| it.awaited).filter(|it| self.waiting.contains_key(it))
    }

    /// Notes that message `id` announces a limit.
    pub fn on_announcement(&mut self, id: MessageId) {
        self.announced_at.insert(id.lane.source, id.sequence);
    }

    /// Whether an adoption has just moved the `cursor` back over an announcement of `source`.
    pub fn take_reopened_announcement(&mut self, source: LedgerId, cursor: Sequence) -> bool {
        let announced_at = &mut self.announced_at;
        announced_at.get(&source) >= Some(&cursor) && announced_at.remove(&source).is_some()
    }

    /// Adds the outcomes in the `events` of the block after `parent` to their lanes' logs.
    pub fn log_outcomes<T>(&mut self, events: &[Event<T>], parent: &Header) {
        for event in events {
            let Event::Settled(settled) = event else { continue };
            let start = settled.sequences.start.max(settled_in(parent, settled.destination));
            let log = self.outcomes.entry(settled.destination);
            log.or_insert_with(|| OutcomeLog::after(start)).record(settled);
        }
    }

    pub fn outcome_log(&self, destination: LedgerId, header: &Header) -> OutcomeLog {
        let log = self.outcomes.get(&destination).cloned();
        log.unwrap_or_else(|| OutcomeLog::after(settled_in(header, destination)))
    }
}

fn settled_in(header: &Header, destination: LedgerId) -> Sequence {
    Sequence(header.settled.get(destination.index()).copied().unwrap_or(0))
}
