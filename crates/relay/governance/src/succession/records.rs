//! What a succession is planned from: the ended ledger's copy, and each peer's records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidewater_host::limits::{AssetLimits, Claim};
use tidewater_host::{Applied, Body, Content, Host, OutcomeLog};
use tidewater_protocol::{
    AccountAddress, AssetId, Bytes, Committee, Delivery, Era, Header, Height, Lane, LaneState,
    LedgerId, MAX_AMOUNT, MessageBatch, Sequence,
};

use super::earlier::EarlierSuccession;
use super::file::{Account, LeftOut, RefusedReturn, Unsent};

/// A message that carries value: a transfer, or the refund of one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    /// The sender's address.
    pub from: AccountAddress,
    /// The address to credit.
    pub to: AccountAddress,
    /// The asset.
    pub asset: AssetId,
    /// The amount in minor units, above 0.
    pub amount: i128,
    /// A transfer's reference.
    pub reference: Bytes,
    /// When a transfer expires.
    pub expires_ms: Option<u64>,
    /// If it is a refund, the number of its transfer on the reverse lane.
    pub refund_of: Option<Sequence>,
}

impl Payment {
    /// The payments among these messages, by their numbers.
    pub fn among(messages: &MessageBatch) -> impl Iterator<Item = (Sequence, Self)> {
        messages.iter().filter_map(|(sequence, bytes)| Some((sequence, Self::parse(bytes)?)))
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        let Body { from, to, expires_ms, content } = Body::parse(bytes)?;
        let (asset, amount) = content.value().filter(|it| (1..=MAX_AMOUNT).contains(&it.1))?;
        let (reference, refund_of) = match content {
            Content::Transfer { reference, .. } => (Bytes::copy_from_slice(reference), None),
            Content::Refusal { of, .. } => (Bytes::new(), Some(of)),
            _ => return None,
        };
        let (from, to) = (AccountAddress::new(from).ok()?, AccountAddress::new(to).ok()?);
        Some(Self {
            from,
            to,
            asset,
            amount: amount.cast_signed(),
            reference,
            expires_ms,
            refund_of,
        })
    }
}

/// One ledger's end of its two lanes with another.
#[derive(Clone, Debug, Default)]
pub struct LaneEnd {
    /// Its own era, and the other's era that it has adopted.
    pub eras: (Era, Era),
    /// Whether it has closed the lanes.
    pub is_closed: bool,
    /// Whether evidence shows that some of what it has applied may be forged.
    pub is_frozen: bool,
    /// Whether it is from the middle of an earlier release's restore, which gave numbers out again.
    pub has_unfinished_restore: bool,
    /// How many messages it has sent.
    pub sent: Sequence,
    /// How many of those the other is certified to have applied.
    pub acknowledged: Sequence,
    /// What it has learnt of their outcomes.
    pub outcomes: OutcomeLog,
    /// The payments that it has sent and still keeps, from [`Self::first_needed`] on.
    pub payments: BTreeMap<Sequence, Payment>,
    /// The first message that was read for `payments`. It has pruned any that are needed before that.
    pub kept_from: Sequence,
    /// How many of the other's messages it has applied.
    pub applied: Sequence,
    /// It may have applied any message before this one, before an adoption moved its cursor back.
    pub reopened_end: Sequence,
    /// Its position, by asset.
    pub assets: Vec<AssetLimits>,
    /// Its open claims, with their numbers.
    pub claims: Vec<(u64, Claim)>,
}

impl LaneEnd {
    /// What `header` says of the lanes with `other`.
    pub fn in_header(header: &Header, other: LedgerId) -> Self {
        Self {
            eras: (header.era, header.adopted.get(other.index()).copied().unwrap_or_default()),
            is_closed: header.lane_state(other) == LaneState::Closed,
            sent: Sequence(header.lane_head(other).size),
            applied: Sequence(header.cursor(other)),
            ..Self::default()
        }
    }

    /// The end that `host` has, without its payments. It is empty if `other` joined later.
    pub fn in_host(host: &Host, other: LedgerId) -> Self {
        let (state, end) = (host.relay_state(), Self::in_header(host.header(), other));
        let (Some(limits), Some(client)) =
            (host.limits().inbound(other), state.light_client(other))
        else {
            return end;
        };
        let claims = host.limits().open_claims().filter(|it| it.0 == other);
        Self {
            is_closed: end.is_closed || host.has_never_dealt_with(other),
            is_frozen: client.is_frozen(),
            reopened_end: client.reopened_end(),
            acknowledged: Sequence(client.acknowledged()),
            outcomes: state.outcome_log(other, host.header()),
            assets: limits.assets().to_vec(),
            claims: claims.map(|(_, number, claim)| (number, claim.clone())).collect(),
            ..end
        }
    }

    /// The first of its messages whose fate this end or the `other` may not know.
    pub fn first_needed(&self, other: &Self) -> Sequence {
        self.outcomes.decided.min(other.applied)
    }

    /// What its accounts and its suspense account have gained from the other ledger, net.
    pub fn gain(&self, asset: AssetId) -> i128 {
        let limits = self.assets.get(asset.index());
        limits.map_or(0, |it| it.position.saturating_add_unsigned(it.suspense))
    }

    /// Whether a number means the same message to this end and to the `other`.
    pub(super) fn shares_numbers(&self, other: &Self) -> bool {
        self.eras == (other.eras.1, other.eras.0)
            && !(self.has_unfinished_restore || other.has_unfinished_restore)
    }

    pub(super) fn transfers(&self) -> impl Iterator<Item = (Sequence, &Payment)> {
        self.payments.iter().filter(|it| it.1.refund_of.is_none()).map(|(at, it)| (*at, it))
    }

    pub(super) fn refusals(&self) -> BTreeSet<Sequence> {
        self.outcomes.refusals().map(|it| it.0).collect()
    }
}

/// The ended ledger's accounts at its copy's height.
#[derive(Clone, Debug, Default)]
pub struct Books {
    /// Every account.
    pub accounts: Vec<Account>,
    /// What the ledger itself has issued, by asset name. `None` if only its owner knows, as in a database.
    pub issued: Option<BTreeMap<String, i128>>,
    /// The sends that were debited and have no number.
    pub unsent: Vec<Unsent>,
    /// The returned sends that its owner's books have refused.
    pub refused_returns: Vec<RefusedReturn>,
    /// What they hold in assets that the network lacks.
    pub left_out: Vec<LeftOut>,
}

/// The ended ledger's newest copy.
#[derive(Clone, Debug)]
pub struct EndedCopy {
    /// The ended ledger.
    pub ledger: LedgerId,
    /// The height of the copy's last block.
    pub height: Height,
    /// Its accounts.
    pub books: Books,
    /// Its end of the lanes with each other ledger.
    pub lanes: BTreeMap<LedgerId, LaneEnd>,
    /// The id that each asset has now, if a recovery has changed it.
    pub moved_assets: BTreeMap<AssetId, AssetId>,
}

/// The ended ledger's payments that a peer has applied, each under a valid certificate.
#[derive(Clone, Debug, Default)]
pub struct AppliedPayments {
    /// Each payment, whether the peer credited it, and the era of its certificate.
    pub(super) payments: BTreeMap<Sequence, (Payment, bool, Era)>,
    /// The end of each run of messages that was found, by its era and its start.
    runs: BTreeMap<(Era, Sequence), Sequence>,
}

impl AppliedPayments {
    /// The numbers of the payments' messages, in order.
    pub fn sequences(&self) -> impl Iterator<Item = Sequence> + '_ {
        self.payments.keys().copied()
    }

    /// Adds what `event` applied of `lane`. An account will be debited for it, so the peer's word is not
    /// enough: returns false and adds nothing unless one of `deliveries`, whose range proofs are valid,
    /// carries it under a certificate of one of the `committees`.
    pub fn add(
        &mut self,
        lane: Lane,
        event: &Applied,
        deliveries: &[Delivery],
        committees: &[Committee],
    ) -> bool {
        let is_certified = |Delivery { certificate, .. }: &&Delivery| {
            let named =
                committees.iter().find(|it| it.digest() == certificate.checkpoint.committee);
            named.is_some_and(|it| certificate.verify(it).is_ok())
        };
        let mut carriers = deliveries.iter().filter(|it| event.is_carried_by(it, lane.destination));
        let Some(delivery) = carriers.find(is_certified) else {
            return false;
        };
        let era = delivery.certificate.checkpoint.era;
        let end = self.runs.entry((era, event.sequences.start)).or_default();
        *end = event.sequences.end.max(*end);
        let applied = Payment::among(&delivery.batch.messages);
        for (sequence, payment) in applied.filter(|it| event.sequences.contains(&it.0)) {
            self.payments.insert(sequence, (payment, event.failure(sequence).is_none(), era));
        }
        true
    }

    /// Adds the payments that another reading has found.
    pub fn merge(&mut self, other: Self) {
        self.payments.extend(other.payments);
        self.runs.extend(other.runs);
    }

    /// Whether every message among `sequences` was found, under a certificate of `era`.
    pub(super) fn covers(&self, era: Era, sequences: Range<Sequence>) -> bool {
        let runs = self.runs.iter().filter(|it| it.0.0 == era);
        let extend = |next: Sequence, (&(_, start), &end): (&(Era, Sequence), &Sequence)| {
            if start <= next { next.max(end) } else { next }
        };
        runs.fold(sequences.start, extend) >= sequences.end
    }
}

/// What a peer knows of its lanes with the ended ledger.
#[derive(Clone, Debug, Default)]
pub struct PeerRecords {
    /// Its end of them.
    pub end: LaneEnd,
    /// What it has applied beyond the copy's last outcome, as far as it keeps those blocks.
    pub applied: AppliedPayments,
}

impl PeerRecords {
    /// The ended ledger's addresses that they name.
    pub fn addresses(&self) -> impl Iterator<Item = AccountAddress> {
        let senders = self.applied.payments.values().map(|it| it.0.from);
        self.end.payments.values().map(|it| it.to).chain(senders)
    }
}

/// Another ledger of the network.
#[derive(Clone, Debug)]
pub enum Peer {
    /// It runs.
    Running {
        /// Its records.
        records: PeerRecords,
        /// Whether some of its transfers have yet to become claims.
        awaits_page: bool,
        /// Its transfers whose claims its governors have paid. `None` if it has pruned those decisions.
        paid_back: Option<BTreeSet<Sequence>>,
    },
    /// It has ended too, and its own copy stands in for it.
    Ended(PeerRecords),
    /// It has ended too, and was succeeded first. The records are from the copy which that succession used.
    Succeeded(Option<PeerRecords>, EarlierSuccession),
    /// It is gone, and has left no copy. The ended ledger's own position is all that is known.
    Unheard,
    /// It does not answer.
    Silent,
}

impl Peer {
    /// Its records, unless there are none.
    pub fn records(&self) -> Option<&PeerRecords> {
        match self {
            Self::Running { records, .. } | Self::Ended(records) => Some(records),
            Self::Succeeded(records, _) => records.as_ref(),
            Self::Unheard | Self::Silent => None,
        }
    }
}
