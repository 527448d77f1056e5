//! The JSON form of receipts. Each includes its canonical bytes, so a client can verify it and need
//! not trust the other fields.

use std::ops::Range;

use serde::Serialize;
use tidewater_aggregator::anchored_genesis;
use tidewater_ledger_client::TransactionId;
use tidewater_ledger_state::{
    BoundReceipt, LedgerEvent, MessageError, MessageFailure, Receipt, TransactionEvent,
    TransactionResult,
};
use tidewater_net::Network;
use tidewater_protocol::{Encode, Era, Lane, MessageId, MessageName, Register, Sequence};
use utoipa::ToSchema;

/// Room for an ordinary receipt. A buffer that began empty would be copied eight times on the way.
const USUAL_BYTES: usize = 2048;

fn in_hex(value: &impl Encode) -> String {
    let mut bytes = Vec::with_capacity(USUAL_BYTES);
    value.encode(&mut bytes);
    const_hex::encode(bytes)
}

/// The receipt for consecutive messages that one block applied. Every message that is not listed as
/// failed took effect.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct MessageReceipt {
    /// The source ledger.
    pub source: u16,
    /// The destination ledger.
    pub destination: u16,
    /// The sequence number of the first message.
    pub start: u64,
    /// The sequence number after the last message.
    pub end: u64,
    /// The height of the destination's block.
    pub height: u64,
    /// That block's time.
    pub time_ms: u64,
    /// The messages that failed on the destination.
    pub refusals: Vec<RefusedMessage>,
    /// The calls to which a contract replied.
    pub replies: Vec<Reply>,
    /// The fuel that each successful call burned. A budget is charged what a call grants, so grant little more.
    pub burned: Vec<BurnedFuel>,
    /// The `Receipt` that proves all this, in hex.
    pub receipt: String,
    /// The `BatchWithProof` of the one message that was asked about, under the lane head in the receipt,
    /// in hex. It proves which bytes had this outcome. A lane's stream has none.
    pub excerpt: Option<String>,
    /// If its ledger has revised its keys, the receipt with the proof of those keys, in hex. That file
    /// verifies from genesis alone. Batches, streams and statuses leave it out.
    pub file: Option<String>,
}

/// A message that failed on the destination: it used its sequence number and had no effect.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct RefusedMessage {
    /// The message's sequence number.
    pub sequence: u64,
    /// Why the message failed.
    pub reason: String,
    /// For a transfer, the message that returns its value.
    #[schema(value_type = Option<String>)]
    pub refund: Option<MessageName>,
    #[serde(skip)]
    cause: MessageError,
}

impl RefusedMessage {
    /// Whether the destination holds the value as a claim of the recipient, so that it has not failed.
    pub fn is_held(&self) -> bool {
        self.cause == MessageError::Suspended
    }

    fn of(refused: &MessageFailure, reverse: Lane, era: Era) -> Self {
        Self {
            sequence: refused.sequence.0,
            reason: refused.reason.to_string(),
            cause: refused.reason,
            refund: refused
                .refund()
                .map(|sequence| MessageId { lane: reverse, sequence }.in_era(era)),
        }
    }
}

/// A call that made its contract send a message.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Reply {
    /// The call's sequence number.
    pub sequence: u64,
    /// The id of the message that the contract sent.
    #[schema(value_type = String)]
    pub reply: MessageName,
}

/// The fuel that one call used.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct BurnedFuel {
    /// The call's sequence number.
    pub sequence: u64,
    /// The amount of fuel.
    pub fuel: u32,
}

impl MessageReceipt {
    /// Leaves out all but these `numbers`.
    pub(crate) fn narrow(&mut self, numbers: Range<u64>) {
        (self.start, self.end) = (self.start.max(numbers.start), self.end.min(numbers.end));
        self.refusals.retain(|it| numbers.contains(&it.sequence));
        self.replies.retain(|it| numbers.contains(&it.sequence));
        self.burned.retain(|it| numbers.contains(&it.sequence));
    }

    /// Converts a receipt. Returns `None` if it proves another kind of event.
    pub fn of(receipt: &Receipt) -> Option<Self> {
        let (LedgerEvent::Applied(applied), header) =
            (&receipt.event, &receipt.signed_header.header)
        else {
            return None;
        };
        let lane = Lane { source: header.ledger, destination: applied.source };
        let refusal = |refused| RefusedMessage::of(refused, lane, header.era);
        let reply = |&(call, reply): &(Sequence, MessageId)| Reply {
            sequence: call.0,
            reply: reply.in_era(header.era),
        };
        let burned = |&(call, fuel): &(Sequence, u32)| BurnedFuel { sequence: call.0, fuel };
        Some(Self {
            source: applied.source.0,
            destination: header.ledger.0,
            start: applied.sequences.start.0,
            end: applied.sequences.end.0,
            height: header.height.0,
            time_ms: header.time_ms,
            refusals: applied.failures.iter().map(refusal).collect(),
            replies: applied.replies.iter().map(reply).collect(),
            burned: applied.burned.iter().map(burned).collect(),
            receipt: in_hex(receipt),
            excerpt: None,
            file: None,
        })
    }

    /// Converts a receipt, together with the proof of the message that it is about.
    pub fn bound(BoundReceipt { batch: excerpt, receipt }: &BoundReceipt) -> Option<Self> {
        Some(Self { excerpt: Some(in_hex(excerpt)), ..Self::of(receipt)? })
    }

    /// Returns why message `sequence` failed, if it did.
    pub fn refusal(&self, sequence: Sequence) -> Option<&RefusedMessage> {
        self.refusals.iter().find(|refusal| refusal.sequence == sequence.0)
    }
}

/// A transaction that is final.
#[derive(Serialize, ToSchema)]
pub struct TransactionReceipt {
    /// The transaction's id, as `LEDGER/HASH`.
    id: String,
    /// The ledger that executed the transaction.
    pub ledger: u16,
    account: u64,
    nonce: u64,
    height: u64,
    time_ms: u64,
    outcome: Outcome,
    /// The sequence numbers that the transaction's messages were given.
    pub spans: Vec<Span>,
    /// The era of the transaction's block. Unless it is 0, those messages' ids end in `@ERA`.
    pub era: u64,
    /// The number of the contract or account that the transaction created.
    pub created: Option<u64>,
    /// Why the transaction failed, if it did.
    pub reason: Option<String>,
    /// The `Receipt` that proves all this, in hex.
    pub receipt: String,
    /// If its ledger has revised its keys, the receipt with the proof of those keys, in hex. That file
    /// verifies from genesis alone. Batches, streams and statuses leave it out.
    pub file: Option<String>,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Outcome {
    Accepted,
    Deployed,
    Opened,
    Removed,
    Failed,
}

/// The sequence numbers from `start` up to `end`, which were given in order to a transaction's
/// messages for one destination.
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
    /// Converts a receipt. Returns `None` if it proves another kind of event.
    pub fn of(receipt: &Receipt, register: &Register) -> Option<Self> {
        let LedgerEvent::Transaction(TransactionEvent { account, nonce, result: verdict, .. }) =
            &receipt.event
        else {
            return None;
        };
        let (outcome, spans, created, reason) = match verdict {
            TransactionResult::Accepted(spans) => (Outcome::Accepted, &spans[..], None, None),
            TransactionResult::Deployed(contract) => {
                (Outcome::Deployed, &[][..], Some(contract.0), None)
            }
            TransactionResult::Opened(account) => (Outcome::Opened, &[][..], Some(account.0), None),
            TransactionResult::Removed(_) => (Outcome::Removed, &[][..], None, None),
            TransactionResult::Failed(why) => {
                (Outcome::Failed, &[][..], None, Some(why.explain(register)))
            }
        };
        let spans = spans.iter().map(|span| Span {
            destination: span.destination.0,
            start: span.sequences.start.0,
            end: span.sequences.end.0,
        });
        let header = &receipt.signed_header.header;
        Some(Self {
            id: TransactionId::in_receipt(receipt)?.to_string(),
            ledger: header.ledger.0,
            account: account.0,
            nonce: *nonce,
            height: header.height.0,
            time_ms: header.time_ms,
            outcome,
            spans: spans.collect(),
            era: header.era.0,
            created,
            reason,
            receipt: in_hex(receipt),
            file: None,
        })
    }
}

/// The file of `receipt` with the proof of the keys that signed it, in hex, unless those are its ledger's first.
pub fn file_with_keys(receipt: &Receipt, network: &Network) -> Option<String> {
    let (network, ledger) = (network.latest(), receipt.signed_header.header.ledger);
    (network.genesis().ring.number(ledger) > 0).then_some(())?;
    let roots = anchored_genesis(&network);
    let revision = receipt.signed_header.verify_since(&roots, 0).ok()?.revision();
    let file = network.proof_file(receipt.clone(), &roots.at_revision(ledger, revision), &[ledger]);
    (!file.keys.is_empty()).then(|| in_hex(&file))
}
