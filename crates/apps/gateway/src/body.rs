//! The JSON form of a message's body. The sender chooses the data, so it is only ever shown as hex.

use serde::Serialize;
use tidewater_ledger_state::{Body, Content};
use tidewater_protocol::{Decimal, Lane, MessageId, MessageName, Register, display_address};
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
    Refusal,
    Reply,
    Announcement,
}

/// A message's body.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct MessageBody {
    /// The kind of message.
    pub kind: Kind,
    /// The sender's address on the lane's source. One that is not printable ASCII is shown as `0x`
    /// and hex.
    pub from: String,
    /// The recipient's address on the lane's destination.
    pub to: String,
    /// The last block time at which the message may take effect.
    pub expires_ms: Option<u64>,
    /// For a transfer or a refund, the asset's name. An unknown asset is shown as its number.
    pub asset: Option<String>,
    /// For a transfer or a refund, the amount as a decimal string, such as `12.50`. It is null for
    /// an unknown asset.
    #[schema(value_type = Option<String>)]
    pub amount: Option<Decimal>,
    /// The amount and the asset as people read them.
    #[serde(skip)]
    pub money: Option<String>,
    /// The message that a refund, a refusal or a reply answers.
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
    /// The message's id, as `SOURCE/DESTINATION/SEQUENCE`, perhaps with `@ERA` and `~DIGEST`.
    #[schema(value_type = String)]
    pub message: MessageName,
    /// The body, or null if the bytes are not a valid body.
    pub body: Option<MessageBody>,
}

impl Contents {
    /// Reads a message's bytes.
    pub fn of(message: MessageId, bytes: &[u8], register: &Register) -> Self {
        Self {
            message: message.in_era(Body::era(bytes)),
            body: MessageBody::parse(message.lane, bytes, register),
        }
    }
}

impl MessageBody {
    /// Parses a body. Returns `None` if the bytes are not a valid body.
    pub(crate) fn parse(lane: Lane, bytes: &[u8], register: &Register) -> Option<Self> {
        let Body { from, to, expires_ms, content } = Body::parse(bytes)?;
        let (kind, value, of) = match content {
            Content::Transfer { asset, amount, .. } => {
                (Kind::Transfer, Some((asset, amount)), None)
            }
            Content::Notice { .. } => (Kind::Notice, None, None),
            Content::Call { .. } => (Kind::Call, None, None),
            Content::Refusal { of, refund: None, .. } => (Kind::Refusal, None, Some(of)),
            Content::Refusal { of, refund, .. } => (Kind::Refund, refund, Some(of)),
            Content::Reply { of, .. } => (Kind::Reply, None, Some(of)),
            Content::Announcement(_) => (Kind::Announcement, None, None),
        };
        Some(Self {
            kind,
            from: display_address(from).to_string(),
            to: display_address(to).to_string(),
            expires_ms,
            asset: value.map(|(asset, _)| register.asset_name(asset)),
            amount: value.and_then(|(asset, amount)| register.decimal(asset, amount)),
            money: value.map(|(asset, amount)| register.money(asset, amount)),
            of: of.map(|sequence| MessageId { lane: lane.reverse(), sequence }),
            data: content.data().to_vec(),
        })
    }
}
