//! A search of an archive, and its result.

use std::borrow::Cow;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, de};
use tidewater_ledger_state::{Body, MessageError};
use tidewater_protocol::{
    AccountAddress, AssetInfo, Bytes, Era, Height, Lane, LedgerId, LedgerKind, MessageId,
    MessageName, Register, RegisterEntries, Sequence, canonical,
};

/// The most entries in one [`Statement`].
pub const MAX_ENTRIES: u32 = 10_000;

/// Selects the messages that meet all of its conditions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Query {
    /// The account on the archive's own ledger that sent or received them.
    pub account: Option<AccountAddress>,
    /// A second address whose messages count as that account's: see [`literal_address`].
    pub literal: Option<AccountAddress>,
    /// The whole reference of a transfer.
    pub reference: Option<Bytes>,
    /// The times of the ledger's blocks that sent or applied them, in Unix milliseconds.
    pub period: Range<u64>,
    /// Where to begin.
    pub start: Bookmark,
    /// The most entries that are wanted, from 1 to [`MAX_ENTRIES`].
    pub limit: u32,
}

/// The text itself as an address, if `account` was read as hex from the end of `text`. In a database, or any
/// other books, an account may be named `0x1234`, and the user cannot be asked which was meant.
pub fn literal_address(
    register: &Register,
    ledger: LedgerId,
    text: &str,
    account: &AccountAddress,
) -> Option<AccountAddress> {
    register.ledger(ledger).filter(|it| it.kind == LedgerKind::Connector)?;
    let literal = text.get(text.len().checked_sub(2 + 2 * account.len())?..)?;
    AccountAddress::new(literal.as_bytes()).ok().filter(|_| literal.parse() == Ok(*account))
}

/// A place in an archive's rows, written `STORE.POSITION.ROW`. An archive that has begun anew, or was put
/// back from a copy, may count its positions otherwise. It then refuses the bookmark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bookmark {
    /// The id of the store that gave it out, or 0 for any.
    pub store: u64,
    /// The first [position](Entry::position) that is wanted.
    pub position: u64,
    /// A hash of the row before that position. The first release with archives gave out none.
    pub row: Option<u64>,
}

impl Bookmark {
    /// That position of any store.
    pub fn at(position: u64) -> Self {
        Self { store: 0, position, row: None }
    }
}

impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.store, self.position)?;
        self.row.map_or(Ok(()), |row| write!(f, ".{row}"))
    }
}

impl FromStr for Bookmark {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match Vec::from_iter(text.splitn(3, '.').map(str::parse))[..] {
            [Ok(store @ 1..), Ok(position), Ok(row)] => {
                Ok(Self { store, position, row: Some(row) })
            }
            [Ok(store @ 1..), Ok(position)] => Ok(Self { store, position, row: None }),
            _ => Err("expected the cursor that an earlier page gave"),
        }
    }
}

impl<'de> Deserialize<'de> for Bookmark {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

impl Default for Query {
    fn default() -> Self {
        let period = 0..u64::MAX;
        Self {
            account: None,
            literal: None,
            reference: None,
            period,
            start: Bookmark::at(0),
            limit: MAX_ENTRIES,
        }
    }
}

/// One page of the result of a [`Query`]. It is the archive's own word, and has no proof.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statement {
    /// The messages, in the order of the ledger's blocks. A recovered one is where it was stored.
    pub entries: Vec<Entry>,
    /// Where to go on, now or later.
    pub next: Bookmark,
    /// Whether later messages may match already. If so, this page may be short, or even empty.
    pub has_more: bool,
    /// Whether the archive has read to the end of the period. One without an end is read up to the
    /// moment of the question.
    pub is_current: bool,
    /// Whether it lists only the messages of the very address that was asked for, because the ledger's
    /// books may accept other spellings of it.
    pub is_one_spelling: bool,
    /// The first of the gaps that may hide something of the period.
    pub gaps: Vec<Gap>,
    /// The newest block that the archive has read.
    pub height: Height,
    /// That block's time, in Unix milliseconds.
    pub time_ms: u64,
    /// The assets that the archive knows. While no ledger answers, its caller may know fewer.
    pub assets: Vec<AssetInfo>,
}

impl Statement {
    /// The register by which to show the entries: `known`, with the assets that only the archive knows.
    pub fn register<'a>(&self, known: &'a Register) -> Cow<'a, Register> {
        match self.assets.get(known.asset_count()..) {
            None | Some([]) => Cow::Borrowed(known),
            Some(later) => Cow::Owned(Register::new(RegisterEntries {
                ledgers: known.ledgers().into(),
                assets: [known.assets(), later].concat(),
            })),
        }
    }

    /// Whether this is the last page, and nothing of the period is missing.
    pub fn is_complete(&self) -> bool {
        !self.has_more && self.is_current && !self.is_one_spelling && self.gaps.is_empty()
    }
}

/// A message that the ledger has sent or applied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// How many messages the archive stored before this one.
    pub position: u64,
    /// The time of the ledger's block that sent or applied it, in Unix milliseconds.
    pub time_ms: u64,
    /// If that block was pruned unread, `time_ms` is a later one's, and the true time is not before this.
    pub earliest_ms: Option<u64>,
    /// Its id.
    pub id: MessageId,
    /// The era of its source in which the ledger sent it, or which the ledger had adopted when it applied it.
    pub source_era: Era,
    /// Its bytes.
    pub body: Bytes,
    /// What has become of it.
    pub outcome: EntryOutcome,
}

impl Entry {
    /// The id that its sender or its recipient was given (ledger.md, "Ids"). It never changes, since
    /// readers recognize a row by it.
    pub fn name(&self) -> MessageName {
        self.id.in_era(Body::era(&self.body).max(self.source_era))
    }

    /// An id that names only these bytes, even after a fork of the source.
    pub fn exact_name(&self) -> MessageName {
        self.id.in_era(Body::era(&self.body)).with_digest_of(&self.body)
    }
}

/// What has become of an [`Entry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryOutcome {
    /// The archive has not read a receipt of it yet.
    Pending,
    /// It took effect on its destination.
    Delivered,
    /// Its destination refused it. If this ledger sent it, no value has come back so far.
    Refused(MessageError),
    /// Its destination refused it, and this ledger has credited the refund.
    Refunded(MessageError),
    /// Its value, or that of its refund, went to a suspense account.
    Suspended,
    /// Its receipt or its refund is in a gap, or its lane was closed before one came.
    Unknown,
    /// This ledger has signed that it was delivered, and its books do not have the credit yet.
    Unposted,
}

canonical!(enum EntryOutcome {
    0 => Pending, 1 => Delivered, 2 => Refused(reason), 3 => Refunded(reason), 4 => Suspended, 5 => Unknown,
    6 => Unposted,
});

/// Consecutive messages of which something was pruned before the archive could read it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gap {
    /// What the archive lacks.
    pub missing: Missing,
    /// The messages' lane.
    pub lane: Lane,
    /// For an inbound lane, the era of its source under which they were applied. Otherwise 0.
    pub era: Era,
    /// Their sequence numbers.
    pub sequences: Range<Sequence>,
    /// A period within which this ledger sent or applied them, in Unix milliseconds.
    pub period: Range<u64>,
}

canonical!(struct Gap { missing, lane, era, sequences, period });

/// What a [`Gap`] lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Missing {
    /// The messages themselves.
    Messages,
    /// Their destination's receipts.
    Outcomes,
    /// The blocks that sent them. Their entries have the time of a later block.
    Times,
}

canonical!(enum Missing { 0 => Messages, 1 => Outcomes, 2 => Times });
