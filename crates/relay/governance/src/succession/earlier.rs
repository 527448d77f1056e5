//! The succession of a peer that ended first.
//!
//! That succession read this ledger's final records, which this ledger's copy may lack. Its positions stand,
//! and its entries are all that happened after the peer's copy. So this succession settles the two copies
//! with each other, as if both had ended together, and then mirrors those entries.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use tidewater_protocol::{AccountAddress, AssetId, Bytes, LedgerId, Register, Sequence};

use super::file::{EntryKind, LaneStatement, MadePayment, Succession};
use super::lanes::Change;
use super::records::{LaneEnd, Payment};

/// What a peer's succession has decided about its lanes with the ledger that has now ended.
#[derive(Clone, Debug)]
pub struct EarlierSuccession {
    /// The peer's statement. Its two directions are the reverse of this ledger's.
    pub(super) statement: LaneStatement,
    /// This ledger's transfers that the peer's successor has, although the peer's copy had not credited them.
    gained: BTreeMap<Sequence, Payment>,
    /// Those that the copy had credited, and that this ledger has paid back.
    paid_back: BTreeMap<Sequence, Payment>,
    /// The peer's transfers that this ledger has credited, and of which the peer's copy had no outcome.
    made: BTreeMap<Sequence, Payment>,
    /// This ledger's transfers whose senders the file lacks.
    unnamed: BTreeSet<Sequence>,
    /// Whether the fate of one of the peer's transfers is in doubt.
    has_doubts: bool,
}

impl EarlierSuccession {
    /// Reads the peer's `file`, or its extract for `ended`.
    pub fn new(file: &Succession, ended: LedgerId, register: &Register) -> Result<Self> {
        let name = register.ledger_name(ended);
        let statement = file.lanes.iter().find(|it| it.peer == name);
        let statement = statement.with_context(|| format!("it has no lanes with {name}"))?.clone();
        let payment = |message: &str, (from, to), asset: &str, amount: i128, reference: &str| {
            let (asset, amount) = (register.parse_asset(asset)?, amount.saturating_abs());
            let reference = Bytes::copy_from_slice(reference.as_bytes());
            let payment =
                Payment { from, to, asset, amount, reference, expires_ms: None, refund_of: None };
            anyhow::Ok((register.parse_message(message)?.id.sequence, payment))
        };
        let (mut gained, mut paid_back, mut made) = <_>::default();
        let mut unnamed = BTreeSet::new();
        for it in &statement.entries {
            let list: &mut BTreeMap<_, _> = match it.kind {
                EntryKind::Received | EntryKind::RefundNotTaken => &mut gained,
                EntryKind::PaidBackAfterCredit => &mut paid_back,
                EntryKind::Sent | EntryKind::Refunded | EntryKind::Undelivered => continue,
            };
            let ends = (it.from.unwrap_or_default(), it.account);
            let (transfer, payment) =
                payment(&it.message, ends, &it.asset, it.amount, &it.reference)?;
            unnamed.extend(it.from.is_none().then_some(transfer));
            list.insert(transfer, payment);
        }
        let is_to_ended = |it: &&MadePayment| it.destination == name;
        for it in file.made.iter().filter(is_to_ended) {
            let (transfer, payment) =
                payment(&it.message, (it.from, it.to), &it.asset, it.amount, &it.reference)?;
            BTreeMap::insert(&mut made, transfer, payment);
        }
        ensure!(
            statement.positions.keys().all(|it| register.parse_asset(it).is_ok()),
            "it has an asset that the network lacks"
        );
        let has_doubts = file.in_doubt.iter().any(|it| is_to_ended(&it));
        Ok(Self { statement, gained, paid_back, made, unnamed, has_doubts })
    }

    /// The ended ledger's addresses that it names.
    pub fn addresses(&self) -> impl Iterator<Item = AccountAddress> {
        let senders = self.gained.values().chain(self.paid_back.values()).map(|it| it.from);
        senders.chain(self.made.values().map(|it| it.to))
    }

    /// What this ledger has gained from the peer in the end, net.
    pub(super) fn gain(&self, register: &Register, asset: AssetId) -> i128 {
        let position = self.statement.positions.get(&register.asset_name(asset));
        position.map_or(0, |it| it.at_end.saturating_neg())
    }

    /// Whether it may lack one of the transfers of the `copy`'s ledger, or whose account that was.
    pub(super) fn may_lack_sent(&self, copy: &LaneEnd) -> bool {
        self.statement.may_lack_received || self.unnamed.iter().any(|it| *it >= copy.sent)
    }

    /// Whether it may lack one of the peer's transfers.
    pub(super) fn may_lack_received(&self) -> bool {
        self.statement.may_lack_sent || self.has_doubts
    }

    /// Whether the peer's successor has this transfer, although its copy had not credited it.
    pub(super) fn has_gained(&self, transfer: Sequence) -> bool {
        self.gained.contains_key(&transfer)
    }

    /// Whether this transfer was paid back, although the peer's copy had credited it.
    pub(super) fn has_paid_back(&self, transfer: Sequence) -> bool {
        self.paid_back.contains_key(&transfer)
    }

    /// Corrects the `changes` that the two copies show for the transfers of the `copy`'s ledger.
    pub(super) fn correct_outbound<'a>(&'a self, copy: &'a LaneEnd, changes: &mut Vec<Change<'a>>) {
        changes.retain(|it| !self.has_gained(it.transfer) && !self.has_paid_back(it.transfer));
        // The copy has debited the earlier ones.
        let later = self.gained.range(copy.sent..).filter(|it| !self.unnamed.contains(it.0));
        changes.extend(later.map(|(&transfer, payment)| Change {
            kind: EntryKind::Sent,
            transfer,
            payment,
        }));
        let open = copy.transfers().filter(|it| it.0 >= copy.outcomes.decided);
        changes.extend(
            open.filter(|it| self.has_paid_back(it.0)).map(|(transfer, payment)| Change {
                kind: EntryKind::Undelivered,
                transfer,
                payment,
            }),
        );
        changes.sort_by_key(|it| it.transfer);
    }

    /// The peer's transfers that were credited after both copies.
    pub(super) fn inbound<'a>(&'a self, copy: &LaneEnd) -> impl Iterator<Item = Change<'a>> {
        let later = self.made.range(copy.applied.max(copy.reopened_end)..);
        later.map(|(&transfer, payment)| Change { kind: EntryKind::Received, transfer, payment })
    }
}
