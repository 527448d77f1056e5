//! The JSON form of a message's body. The sender chooses the data, so it is only ever shown as hex.

use serde::Serialize;
use tidewater_ledger_state::{Body, Content};
use tidewater_protocol::{Lane, MessageId, display_address};
use utoipa::ToSchema;

/// The kind of a message.
#[derive(Clone, Copy, Debug, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "`Content` explains them")]
pub enum Kind {
    Transfer,
    Notice,
    Call,
    Refund,
    Reply,
    Announcement,
}

/// A message's body.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct MessageBody {
    /// The kind of message.
    pub kind: Kind,
    /// The sender, on the lane's source.
    pub from: String,
    /// The recipient, on the lane's destination.
    pub to: String,
    /// The last block time at which the message may take effect.
    pub expires_ms: Option<u64>,
    /// For a transfer or a refund.
    pub asset: Option<u32>,
    /// For a transfer or a refund.
    pub amount: Option<u128>,
    /// The message that a refund returns, or that a reply answers.
    #[schema(value_type = Option<String>)]
    pub of: Option<MessageId>,
    /// The reference, text, input or reply, in hex.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub data: Vec<u8>,
}

/// A message's id and body.
#[derive(Serialize, ToSchema)]
pub struct Contents {
    /// The message's id, as `SOURCE/DESTINATION/SEQUENCE`.
    #[schema(value_type = String)]
    pub message: MessageId,
    /// The body, or null if the bytes are not a valid body.
    pub body: Option<MessageBody>,
}

impl Contents {
    /// Reads a message's bytes.
    pub fn of(message: MessageId, bytes: &[u8]) -> Self {
        Self { message, body: MessageBody::parse(message.lane, bytes) }
    }
}

impl MessageBody {
    /// Parses a body. Returns `None` if the bytes are not a valid body.
    pub(crate) fn parse(lane: Lane, bytes: &[u8]) -> Option<Self> {
        let Body { from, to, expires_ms, content } = Body::parse(bytes)?;
        let (kind, value, of) = match content {
            Content::Transfer { asset, amount, .. } => {
                (Kind::Transfer, Some((asset, amount)), None)
            }
            Content::Notice { .. } => (Kind::Notice, None, None),
            Content::Call { .. } => (Kind::Call, None, None),
            Content::Refund { of, asset, amount } => {
                (Kind::Refund, Some((asset, amount)), Some(of))
            }
            Content::Reply { of, .. } => (Kind::Reply, None, Some(of)),
            Content::Announcement(_) => (Kind::Announcement, None, None),
        };
        Some(Self {
            kind,
            from: display_address(from).to_string(),
            to: display_address(to).to_string(),
            expires_ms,
            asset: value.map(|(asset, _)| asset.0),
            amount: value.map(|(_, amount)| amount),
            of: of.map(|sequence| MessageId { lane: lane.reverse(), sequence }),
            data: content.data().to_vec(),
        })
    }
}
