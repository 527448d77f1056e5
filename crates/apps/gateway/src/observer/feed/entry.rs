//! One receipt in the ring, with what all who ask about its messages share.

use std::{ops::Range, sync::atomic::AtomicBool, time::Duration};

use bytes::Bytes;
use tidewater_ledger_state::{LedgerEvent, Receipt};
use tidewater_protocol::{Era, InclusionProver, Lane, TreeHead};
use tokio::sync::OnceCell;

use super::Eras;
use crate::{MessageReceipt, observer::cache::Cached};

/// How long a source's proof that it sent an entry's messages stands, unless it begins an era.
const CONFIRMATION_TTL: Duration = Duration::from_secs(1);

/// A receipt as a server-sent event.
#[derive(Clone)]
pub struct ReceiptEvent {
    /// The number after its last message, which is the event's id.
    pub end: u64,
    pub text: Bytes,
}

impl ReceiptEvent {
    pub fn of(receipt: &MessageReceipt) -> Option<Self> {
        let (end, data) = (receipt.end, serde_json::to_string(receipt).ok()?);
        let text = ["event: receipt\nid: ", &end.to_string(), "\ndata: ", &data, "\n\n"].concat();
        Some(Self { end, text: text.into() })
    }
}

pub struct Entry {
    pub receipt: Receipt,
    pub event: ReceiptEvent,
    pub lane: Lane,
    pub numbers: Range<u64>,
    /// The lane's head, under which the messages were applied.
    pub head: TreeHead,
    pub eras: Eras,
    /// The revision of the keys that signed the receipt, or an older one.
    pub revision: u32,
    pub was_polled: AtomicBool,
    /// The first of its messages, verified under `head`. `None` if the source did not show them.
    pub messages: OnceCell<Option<InclusionProver>>,
    /// The era of a header of the source whose lane extends `head`.
    pub confirmed_in: Cached<Option<Era>>,
}

impl Entry {
    /// `None` unless the receipt covers a message.
    pub fn new(receipt: Receipt, revision: u32) -> Option<Self> {
        let LedgerEvent::Applied(applied) = &receipt.event else { return None };
        let numbers = applied.sequences.start.0..applied.sequences.end.0;
        let header = &receipt.signed_header.header;
        Some(Self {
            numbers: Some(numbers).filter(|it| !it.is_empty())?,
            event: ReceiptEvent::of(&MessageReceipt::of(&receipt)?)?,
            lane: Lane { source: applied.source, destination: header.ledger },
            head: applied.head,
            // Not the header's: a block that adopts an era may reopen numbers that it has itself applied.
            eras: Eras { destination: header.era, adopted: applied.certified.era() },
            revision,
            was_polled: AtomicBool::new(false),
            messages: OnceCell::new(),
            confirmed_in: Cached::with_ttl(CONFIRMATION_TTL),
            receipt,
        })
    }

    /// Its memory without the messages. The event has the receipt in hex, and so is the larger of the two.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + 2 * self.event.text.len()
    }
}

/// Replicas may hold different signatures of the same receipt.
impl PartialEq for Entry {
    fn eq(&self, other: &Self) -> bool {
        let [own, theirs] = [self, other]
            .map(|it| (it.revision, it.receipt.index, &it.receipt.signed_header.header));
        own == theirs
    }
}
