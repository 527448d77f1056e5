//! The contents of all ledgers, reduced to a summary of each message at each end of its lane. Every
//! proof has been verified, and the failures are in [`LedgerContents::flaws`].

use std::collections::BTreeMap;

use tidewater_ledger_state::limits::LaneSummary;
use tidewater_ledger_state::{
    AccountAddress, AccountId, Applied, AssetId, Body, Content, MessageError, MessageFailure,
    Outcome, Settled,
};
use tidewater_net::NodeName;
use tidewater_protocol::{
    Checkpoint, Digest, Encode, Evidence, Header, Height, Lane, LedgerId, LimitChange, MessageId,
    Sequence, TreeHead,
};

use super::{Findings, Tables};
use crate::record::{Fingerprint, TransactionOutcome};

/// The contents of all ledgers.
#[derive(Clone, Debug, Default)]
pub struct LedgerContents {
    /// The ledgers, indexed by id.
    pub ledgers: Vec<Ledger>,
    /// What any replica has on record, by id. Not yet verified.
    pub evidence: BTreeMap<Digest, Evidence>,
    /// The proofs that failed, and the replicas that could not be read.
    pub flaws: Findings,
    /// The chains and lanes that could not be read to their ends, each with the cause.
    pub unread: Vec<String>,
}

/// One ledger's contents.
#[derive(Clone, Debug, Default)]
pub struct Ledger {
    /// The ledger's id.
    pub id: LedgerId,
    /// Its chain, from height 1. An agent does not keep the headers of steps in which nothing happened.
    pub headers: Vec<Header>,
    /// Every transaction that left an entry.
    pub rulings: Vec<ExecutedTransaction>,
    /// The outcomes that it has learnt of its own messages.
    pub settled: Vec<Settled>,
    /// The messages that hostile users asked for, as their transactions in its blocks have them.
    pub unrecorded: Vec<(MessageId, Fingerprint)>,
    /// By destination, every message that it sent.
    pub outboxes: Vec<Vec<MessageSummary>>,
    /// By source, what it applied.
    pub inboxes: Vec<Inbox>,
    /// What each replica that was read says.
    pub witnesses: Vec<ReplicaReport>,
    /// The total size of the deliveries in the ledger's blocks.
    pub carried: DeliveryBytes,
    /// Its tables, if it is a database.
    pub tables: Option<Tables>,
    /// The checkpoints that a database's light clients rely on.
    pub trusted: Vec<Checkpoint>,
}

/// A transaction's entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExecutedTransaction {
    /// The fingerprint of the transaction's bytes.
    pub id: Fingerprint,
    /// Where the entry is.
    pub height: Height,
    /// The transaction's outcome.
    pub answer: TransactionOutcome,
}

/// What a ledger applied from one source.
#[derive(Clone, Debug, Default)]
pub struct Inbox {
    /// Its entries, in order, each with its height and the certified checkpoint that it came under.
    /// A database does not keep that checkpoint.
    pub entries: Vec<(Height, Applied, Option<Checkpoint>)>,
    /// Those entries' messages, as the deliveries in the blocks had them.
    pub messages: Vec<MessageSummary>,
    /// What the governors' orders changed, in order, each with its height.
    pub orders: Vec<(Height, LimitChange)>,
    /// Whether evidence has frozen the lane.
    pub frozen: bool,
}

/// What one replica reports about its ledger.
#[derive(Clone, Debug)]
pub struct ReplicaReport {
    /// The replica.
    pub name: NodeName,
    /// The first height that it holds.
    pub first: u64,
    /// The digest of each header from there on.
    pub headers: Vec<Digest>,
    /// By account and then asset, unless it is behind or a lane moved while they were read.
    pub balances: Option<Vec<u128>>,
    /// The limits of its inbound lanes, read after the balances.
    pub limits: Vec<LaneSummary>,
}

/// The bytes of deliveries in final blocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct DeliveryBytes {
    /// Message bodies.
    pub body_bytes: u64,
    /// Those of them that are in large deliveries.
    pub backlog_bytes: u64,
    /// All else: certificates and range proofs.
    pub proof_bytes: u64,
}

/// As much of a message as the audit needs. What a kind of message lacks is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MessageSummary {
    /// The fingerprint of the message's body.
    pub body: Fingerprint,
    /// What it does.
    pub kind: Kind,
    /// The `address_key` of the sender.
    pub from: u64,
    /// The `address_key` of the recipient.
    pub to: u64,
    /// The asset that it moves.
    pub asset: AssetId,
    /// How much of it. A forged amount counts for at most 2⁹⁶, so that sums do not overflow.
    pub amount: i128,
    /// The bytes and the fuel that it takes from its lane's budget. An answer takes none.
    pub cost: [u32; 2],
    /// Whether it is a refusal or an announcement, which is never answered.
    pub is_answer: bool,
    /// The reason that it gives, if it is a refusal.
    pub reason: Option<MessageError>,
    /// The number of the message that it refuses.
    pub refused: u32,
}

/// The kinds of message, as far as they differ to an auditor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// It burns value on its source.
    Transfer,
    /// It returns the value of a refused transfer.
    Refund,
    /// It moves no value.
    Other,
}

/// A short form of an address: the account's number if it is below 2⁶³, and otherwise a hash with
/// its highest bit set.
pub fn address_key(address: &[u8]) -> u64 {
    let number = AccountId::from_address(address).and_then(|it| i64::try_from(it.0).ok());
    let hash = || u64::from_be_bytes(Digest::of(address).0.as_chunks().0[0]) | 1 << 63;
    number.map_or_else(hash, i64::cast_unsigned)
}

impl MessageSummary {
    /// Summarizes a body, valid or not.
    pub fn of(bytes: &[u8]) -> Self {
        let body = Body::parse(bytes);
        let (kind, asset, amount) = match body.map(|body| body.content) {
            Some(Content::Transfer { asset, amount, .. }) => (Kind::Transfer, asset, amount),
            Some(Content::Refusal { refund: Some((asset, amount)), .. }) => {
                (Kind::Refund, asset, amount)
            }
            _ => (Kind::Other, AssetId(0), 0),
        };
        let short = |account: u64| account.try_into().unwrap_or(u32::MAX);
        let amount = amount.min(1 << 96) as i128;
        let (from, to) = body.map_or((0, 0), |body| (address_key(body.from), address_key(body.to)));
        let cost = match body.map(|body| body.content) {
            Some(
                it @ (Content::Transfer { .. } | Content::Notice { .. } | Content::Call { .. }),
            ) => [it.cost().total.bytes, it.cost().total.fuel].map(short),
            _ => [0; 2],
        };
        let is_answer = body.is_some_and(|body| body.content.is_answer());
        let (reason, refused) = match body.map(|body| body.content) {
            Some(Content::Refusal { reason, of, .. }) => (Some(reason), short(of.0)),
            _ => (None, 0),
        };
        Self {
            // What a sender asked for has no stamp.
            body: body.map_or_else(|| Fingerprint::of(bytes), |it| Fingerprint::of(&it.to_bytes())),
            kind,
            from,
            to,
            asset,
            amount,
            cost,
            is_answer,
            refused,
            reason,
        }
    }
}

impl Inbox {
    /// The height at which message `sequence` was applied, and why it was refused, if it was.
    pub fn outcome(&self, sequence: Sequence) -> Option<(Height, Option<MessageError>)> {
        let place = self.entries.partition_point(|(_, entry, _)| entry.sequences.end <= sequence);
        let (height, entry, _) =
            self.entries.get(place).filter(|it| it.1.sequences.contains(&sequence))?;
        Some((*height, entry.failure(sequence).map(|it| it.reason)))
    }

    /// Each transfer and refund that was credited, with that height.
    pub fn credits(&self) -> impl Iterator<Item = (Height, &MessageSummary)> {
        let outcomes = self.entries.iter().flat_map(|(height, entry, _)| {
            let sequences = (entry.sequences.start.0..entry.sequences.end.0).map(Sequence);
            sequences.map(|sequence| (*height, entry.outcome(sequence)))
        });
        let applied = outcomes.zip(&self.messages).filter(|((_, it), _)| *it == Outcome::Delivered);
        applied.map(|((height, _), gist)| (height, gist)).filter(|(_, it)| it.kind != Kind::Other)
    }

    /// The transfers that a cap refused, and the refunds that went to the suspense account.
    pub fn over_cap(&self) -> impl Iterator<Item = &MessageFailure> {
        let refusals = self.entries.iter().flat_map(|(_, entry, _)| &entry.failures);
        refusals.filter(|it| {
            matches!(
                it.reason,
                MessageError::OverCap | MessageError::OverLocked | MessageError::Suspended
            )
        })
    }

    /// Each pay-out from the suspense account: its height, account, asset and amount.
    pub fn pay_outs(&self) -> impl Iterator<Item = (Height, AccountAddress, AssetId, i128)> {
        self.orders.iter().filter_map(|(height, change)| match *change {
            LimitChange::PayOut { asset, to, amount, .. } => {
                Some((*height, to, asset, amount as i128))
            }
            _ => None,
        })
    }

    /// What the suspense account must hold of `asset`.
    pub fn suspense(&self, asset: AssetId) -> i128 {
        let suspended = self.over_cap().filter(|it| it.reason == MessageError::Suspended);
        let refunds = suspended.filter_map(|it| self.messages.get(it.sequence.0 as usize));
        let paid_in = refunds.filter(|it| it.asset == asset).map(|it| it.amount);
        let paid_out = self.pay_outs().filter(|it| it.2 == asset).map(|it| it.3);
        paid_in.sum::<i128>() - paid_out.sum::<i128>()
    }
}

impl Ledger {
    /// A ledger with no block yet, among `ledgers`.
    pub fn new(id: LedgerId, ledgers: usize) -> Self {
        let (outboxes, inboxes) = (vec![Vec::new(); ledgers], vec![Inbox::default(); ledgers]);
        Self { id, outboxes, inboxes, ..Self::default() }
    }

    /// The final header at `height`.
    pub fn header(&self, height: Height) -> Option<&Header> {
        self.headers.get(self.headers.binary_search_by_key(&height, |it| it.height).ok()?)
    }

    /// Whether `checkpoint` is the ledger's own. If its header was not kept, nothing happened in
    /// that step, so it must have the lanes of the header before.
    pub fn has_checkpoint(&self, checkpoint: &Checkpoint) -> bool {
        let above = self.headers.partition_point(|it| it.height <= checkpoint.height);
        match self.headers[..above].last() {
            Some(header) if header.height == checkpoint.height => {
                header.checkpoint() == *checkpoint
            }
            _ if self.tables.is_none() || above == self.headers.len() => false,
            Some(before) => before.lanes().all(|(to, head)| checkpoint.lane(to) == Some(&head)),
            None => self.headers[above]
                .lanes()
                .all(|(to, _)| checkpoint.lane(to).is_none_or(|it| it.size == 0)),
        }
    }

    /// The height at which message `sequence` to `destination` became final.
    pub fn sent_at(&self, destination: LedgerId, sequence: Sequence) -> Option<Height> {
        self.first_beyond(sequence, |header| header.outbound.get(destination.index()))
    }

    /// The height at which message `sequence` from `source` was applied.
    pub fn applied_at(&self, source: LedgerId, sequence: Sequence) -> Option<Height> {
        self.first_beyond(sequence, |header| header.applied.get(source.index()))
    }

    fn first_beyond(
        &self,
        sequence: Sequence,
        head: impl Fn(&Header) -> Option<&TreeHead>,
    ) -> Option<Height> {
        let below =
            self.headers.partition_point(|it| head(it).is_none_or(|it| it.size <= sequence.0));
        Some(self.headers.get(below)?.height)
    }
}

impl LedgerContents {
    /// Every lane.
    pub fn lanes(&self) -> impl Iterator<Item = Lane> {
        let ids = || self.ledgers.iter().map(|ledger| ledger.id);
        let all = ids()
            .flat_map(move |source| ids().map(move |destination| Lane { source, destination }));
        all.filter(|lane| lane.source != lane.destination)
    }

    /// What was sent on a lane. Nothing, on one that does not exist.
    pub fn outbox(&self, lane: Lane) -> &[MessageSummary] {
        let source = self.ledgers.get(lane.source.index());
        source.and_then(|it| it.outboxes.get(lane.destination.index())).map_or(&[], Vec::as_slice)
    }

    /// What was applied on one of [`lanes`](Self::lanes).
    pub fn inbox(&self, lane: Lane) -> &Inbox {
        &self.ledgers[lane.destination.index()].inboxes[lane.source.index()]
    }

    /// Each applied message that is not the source's: its place, itself, and what it displaced.
    pub fn forged(
        &self,
        lane: Lane,
    ) -> impl Iterator<Item = (usize, &MessageSummary, Option<&MessageSummary>)> {
        let sent = self.outbox(lane);
        let applied = self.inbox(lane).messages.iter().enumerate();
        let paired = applied.map(|(place, applied)| (place, applied, sent.get(place)));
        paired.filter(|(_, applied, sent)| *sent != Some(*applied))
    }
}
