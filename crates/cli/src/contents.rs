//! What a message says, for people and as JSON.
//!
//! Its sender chose the bytes, so none of them reaches a terminal unescaped.

use std::fmt;

use serde::Serialize;
use tidewater_books::{Body, Content};
use tidewater_proof::{Message, MessageId};

use crate::address::Address;

#[derive(Serialize)]
pub struct Contents {
    pub message: MessageId,
    #[serde(flatten)]
    said: Option<Said>,
}

#[derive(Serialize)]
struct Said {
    from: Address,
    to: Address,
    expires_ms: Option<u64>,
    #[serde(flatten)]
    kind: Kind,
    #[serde(flatten)]
    data: Data,
}

/// A memo, a notice's text, a call's input or a reply.
#[derive(Serialize)]
pub struct Data {
    /// The bytes, if they are text.
    pub text: Option<String>,
    pub hex: String,
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "lowercase")]
enum Kind {
    Transfer { asset: u16, amount: u64 },
    Notice,
    Call { fuel: u32 },
    Refund { of: MessageId, asset: u16, amount: u64 },
    Reply { of: MessageId },
}

impl Contents {
    pub fn of(message: &Message) -> Self {
        let lane = message.id.lane;
        let back = |sequence| MessageId { lane: lane.reverse(), sequence };
        let said = Body::parse(&message.body).map(|body| Said {
            from: Address { ledger: lane.source, account: body.from },
            to: Address { ledger: lane.destination, account: body.to },
            expires_ms: body.expires_ms,
            kind: match body.content {
                Content::Transfer { asset, amount, .. } => {
                    Kind::Transfer { asset: asset.0, amount }
                }
                Content::Notice { .. } => Kind::Notice,
                Content::Call { fuel, .. } => Kind::Call { fuel },
                Content::Refund { of, asset, amount } => {
                    Kind::Refund { of: back(of), asset: asset.0, amount }
                }
                Content::Reply { of, .. } => Kind::Reply { of: back(of) },
            },
            data: Data::new(body.content.data()),
        });
        Self { message: message.id, said }
    }
}

impl fmt::Display for Contents {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(Said { from, to, kind, data, .. }) = &self.said else {
            return f.write_str("bytes that no ledger can read");
        };
        match kind {
            Kind::Transfer { asset, amount } => write!(f, "transfer of {amount} of asset {asset}"),
            Kind::Notice => write!(f, "notice"),
            Kind::Call { .. } => write!(f, "call"),
            Kind::Refund { of, asset, amount } => {
                write!(f, "refund of {amount} of asset {asset} for {of}")
            }
            Kind::Reply { of } => write!(f, "reply to {of}"),
        }?;
        write!(f, " from {from} to {to}")?;
        if data.hex.is_empty() { Ok(()) } else { write!(f, ": {data}") }
    }
}

impl Data {
    pub fn new(bytes: &[u8]) -> Self {
        let is_text = |text: &&str| !text.contains(|c: char| c.is_control() && !c.is_whitespace());
        Self {
            text: str::from_utf8(bytes).ok().filter(is_text).map(str::to_owned),
            hex: hex::encode(bytes),
        }
    }
}

impl fmt::Display for Data {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.text {
            Some(text) => write!(f, "{text:?}"),
            None => write!(f, "0x{}", self.hex),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_books::AccountId;
    use tidewater_proof::Encode;

    use super::*;

    #[test]
    fn a_notice_cannot_move_the_cursor_or_forge_a_line() {
        for text in ["\x1b[2J", "paid\n0/1/6  transfer", "\u{202e}001"] {
            let content = Content::Notice { text: text.as_bytes() };
            let body = Body { from: AccountId(1), to: AccountId(2), expires_ms: None, content };
            let message = Message { id: "0/1/5".parse().unwrap(), body: body.to_bytes() };
            let shown = Contents::of(&message).to_string();
            assert!(shown.chars().all(|c| c == ' ' || c.is_ascii_graphic()), "{shown}");
        }
    }
}
