//! Receipts as JSON. Each carries its canonical bytes, so its reader need believe nothing else in it.

use serde::Serialize;
use tidewater_ledger_client::TransactionId;
use tidewater_ledger_state::{BoundReceipt, LedgerEvent, Receipt, Refused, Verdict};
use tidewater_protocol::{Encode, Lane, MessageId, Sequence};
use utoipa::ToSchema;

/// Consecutive messages that one block applied. All that are not refused succeeded.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct MessageReceipt {
    /// The ledger that sent them.
    pub source: u16,
    /// The ledger that applied them.
    pub destination: u16,
    /// The first one's number.
    pub start: u64,
    /// The number after the last one's.
    pub end: u64,
    /// The destination's block.
    pub height: u64,
    /// That block's time.
    pub time_ms: u64,
    /// Those that had no effect.
    pub refusals: Vec<RefusedMessage>,
    /// The calls that their contracts answered.
    pub replies: Vec<Reply>,
    /// The fuel that each successful call burned. A budget is charged what a call grants, so grant little more.
    pub burned: Vec<BurnedFuel>,
    /// The `Receipt` that proves all this, in hex.
    pub receipt: String,
    /// The `BatchWithProof` of the one message that was asked about, under the lane head in the receipt,
    /// in hex. It proves which bytes had this outcome. A lane's stream has none.
    pub excerpt: Option<String>,
}

/// A message that took its number and had no effect.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct RefusedMessage {
    /// Its number.
    pub sequence: u64,
    /// Why.
    pub reason: String,
    /// For a transfer, the message that returns its value.
    #[schema(value_type = Option<String>)]
    pub refund: Option<MessageId>,
}

impl RefusedMessage {
    fn of(refused: &Refused, reverse: Lane) -> Self {
        Self {
            sequence: refused.sequence.0,
            reason: refused.reason.to_string(),
            refund: refused.refund.map(|sequence| MessageId { lane: reverse, sequence }),
        }
    }
}

/// A call that made its contract send a message.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Reply {
    /// The call's number.
    pub sequence: u64,
    /// The message.
    #[schema(value_type = String)]
    pub reply: MessageId,
}

/// What a call burned.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct BurnedFuel {
    /// The call's number.
    pub sequence: u64,
    /// The fuel.
    pub fuel: u32,
}

impl MessageReceipt {
    /// None if the receipt is of something else.
    pub fn of(receipt: &Receipt) -> Option<Self> {
        let (LedgerEvent::Applied(applied), header) = (&receipt.entry, &receipt.finality.header)
        else {
            return None;
        };
        let lane = Lane { source: header.ledger, destination: applied.source };
        let refusal = |refused| RefusedMessage::of(refused, lane);
        let reply = |&(call, reply): &(Sequence, MessageId)| Reply { sequence: call.0, reply };
        let burned = |&(call, fuel): &(Sequence, u32)| BurnedFuel { sequence: call.0, fuel };
        Some(Self {
            source: applied.source.0,
            destination: header.ledger.0,
            start: applied.sequences.start.0,
            end: applied.sequences.end.0,
            height: header.height.0,
            time_ms: header.time_ms,
            refusals: applied.refusals.iter().map(refusal).collect(),
            replies: applied.replies.iter().map(reply).collect(),
            burned: applied.burned.iter().map(burned).collect(),
            receipt: hex::encode(receipt.to_bytes()),
            excerpt: None,
        })
    }

    /// The same, with the message that it is bound to.
    pub fn bound(BoundReceipt { excerpt, receipt }: &BoundReceipt) -> Option<Self> {
        Some(Self { excerpt: Some(hex::encode(excerpt.to_bytes())), ..Self::of(receipt)? })
    }

    /// Why message `sequence` was refused, if it was.
    pub fn refusal(&self, sequence: Sequence) -> Option<&RefusedMessage> {
        self.refusals.iter().find(|refusal| refusal.sequence == sequence.0)
    }
}

/// A transaction that is final.
#[derive(Serialize, ToSchema)]
pub struct TransactionReceipt {
    /// `LEDGER/HASH`.
    id: String,
    /// The ledger that executed it.
    pub ledger: u16,
    account: u64,
    nonce: u64,
    height: u64,
    time_ms: u64,
    outcome: Outcome,
    /// The numbers that its messages got.
    pub spans: Vec<Span>,
    /// The number of the contract or account that it made.
    pub created: Option<u64>,
    /// Why it was rejected.
    pub reason: Option<String>,
    /// The `Receipt` that proves all this, in hex.
    receipt: String,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Outcome {
    Accepted,
    Deployed,
    Opened,
    Removed,
    Rejected,
}

/// The numbers from `start` up to `end`, which go to the orders for one destination in turn.
#[derive(Serialize, ToSchema)]
pub struct Span {
    /// The destination.
    pub destination: u16,
    /// The first number.
    pub start: u64,
    /// The number after the last.
    pub end: u64,
}

impl TransactionReceipt {
    /// None if the receipt is of something else.
    pub fn of(receipt: &Receipt) -> Option<Self> {
        let LedgerEvent::Transaction { account, nonce, verdict, .. } = &receipt.entry else {
            return None;
        };
        let (outcome, spans, created, reason) = match verdict {
            Verdict::Accepted(spans) => (Outcome::Accepted, &spans[..], None, None),
            Verdict::Deployed(contract) => (Outcome::Deployed, &[][..], Some(contract.0), None),
            Verdict::Opened(account) => (Outcome::Opened, &[][..], Some(account.0), None),
            Verdict::Removed(_) => (Outcome::Removed, &[][..], None, None),
            Verdict::Rejected(why) => (Outcome::Rejected, &[][..], None, Some(why.to_string())),
        };
        let spans = spans.iter().map(|span| Span {
            destination: span.destination.0,
            start: span.sequences.start.0,
            end: span.sequences.end.0,
        });
        let header = &receipt.finality.header;
        Some(Self {
            id: TransactionId::in_receipt(receipt)?.to_string(),
            ledger: header.ledger.0,
            account: account.0,
            nonce: *nonce,
            height: header.height.0,
            time_ms: header.time_ms,
            outcome,
            spans: spans.collect(),
            created,
            reason,
            receipt: hex::encode(receipt.to_bytes()),
        })
    }
}
