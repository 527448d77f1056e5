//! Describes a message's content as text.
//!
//! The sender chose the bytes, so they never reach a terminal unescaped.

use tidewater_gateway::{Kind, MessageBody};
use tidewater_protocol::MessageId;

use crate::names;

/// A description such as `a transfer of 12.50 EUR from london/1 to frankfurt/3: "rent"`.
pub fn describe_message(MessageId { lane, .. }: MessageId, body: Option<&MessageBody>) -> String {
    let Some(MessageBody { kind, from, to, money, of, data, .. }) = body else {
        return "a malformed message".into();
    };
    let mut words = String::from(match kind {
        Kind::Transfer => "a transfer",
        Kind::Notice => "a notice",
        Kind::Call => "a call",
        Kind::Refund => "a refund",
        Kind::Refusal => "a refusal",
        Kind::Reply => "a reply",
        Kind::Announcement => return "an announcement of a limit or a restore".into(),
    });
    words.extend(money.iter().map(|money| format!(" of {money}")));
    words.extend(of.map(|id| format!(" for {}", names::message(id))));
    words += &format!(
        " from {}/{from} to {}/{to}",
        names::ledger(lane.source),
        names::ledger(lane.destination)
    );
    if data.is_empty() { words } else { format!("{words}: {}", quoted(data)) }
}

/// The bytes as a string, if they are UTF-8 with no control characters other than whitespace.
pub fn text(data: &[u8]) -> Option<&str> {
    let is_text = |text: &&str| !text.contains(|c: char| c.is_control() && !c.is_whitespace());
    str::from_utf8(data).ok().filter(is_text)
}

/// The bytes as a quoted and escaped string if they are text, and otherwise in hexadecimal.
pub fn quoted(data: &[u8]) -> String {
    text(data).map_or_else(|| format!("0x{}", hex::encode(data)), |text| format!("{text:?}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_notice_cannot_move_the_cursor_or_forge_a_line() {
        for text in ["\x1b[2J", "paid\n0/1/6  transfer", "\u{202e}001"] {
            let shown = quoted(text.as_bytes());
            assert!(shown.chars().all(|c| c == ' ' || c.is_ascii_graphic()), "{shown}");
        }
    }
}
