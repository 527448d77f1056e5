//! Typed identifiers and counters. A message's id is written `source/destination/sequence`, as in
//! `0/5/17`.

use core::fmt;
use core::str::FromStr;

use crate::text::{hexadecimal, serde_as_text};
use crate::{Digest, ParseError, canonical};

macro_rules! number {
    ($(#[$doc:meta])+ $name:ident($integer:ty)) => {
        $(#[$doc])+
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize), serde(transparent))]
        pub struct $name(pub $integer);

        canonical!(struct $name(_));

        impl $name {
            /// The next number. It saturates at the maximum.
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0.saturating_add(1))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }

        impl FromStr for $name {
            type Err = core::num::ParseIntError;
            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

number! {
    /// A ledger's index in the register.
    LedgerId(u16)
}

impl From<u16> for LedgerId {
    fn from(index: u16) -> Self {
        Self(index)
    }
}

number! {
    /// An asset's index in the register.
    AssetId(u32)
}
number! {
    /// A block's height. Genesis is 0.
    Height(u64)
}
number! {
    /// A message's sequence number in its lane, from 0.
    Sequence(u64)
}
number! {
    /// A period of one source's history: 0 at genesis, raised only by a governance recovery.
    /// Nothing in one era conflicts with anything in another.
    Era(u64)
}
number! {
    /// How many handovers a source has made.
    Epoch(u64)
}
number! {
    /// A validator's index in its committee.
    ValidatorIndex(u16)
}

impl LedgerId {
    /// The ledger's index in a list by ledger.
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl AssetId {
    /// The asset's index in a list by asset.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl ValidatorIndex {
    /// The member's index in its committee.
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// A network's id. Every signature covers it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NetworkId(pub Digest);

canonical!(struct NetworkId(_));
hexadecimal!(NetworkId, "a network id of 64 hexadecimal digits");

/// The ordered stream of messages from one ledger to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Lane {
    /// The ledger that sends.
    pub source: LedgerId,
    /// The ledger that applies.
    pub destination: LedgerId,
}

canonical!(struct Lane { source, destination });
serde_as_text!(Lane);

impl Lane {
    /// The lane that carries this one's refunds and replies.
    #[must_use]
    pub fn reverse(self) -> Self {
        Self { source: self.destination, destination: self.source }
    }
}

impl fmt::Display for Lane {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.source, self.destination)
    }
}

impl FromStr for Lane {
    type Err = ParseError;
    fn from_str(text: &str) -> Result<Self, ParseError> {
        let lane = text.split_once('/').and_then(|(source, destination)| {
            Some(Self { source: source.parse().ok()?, destination: destination.parse().ok()? })
        });
        lane.ok_or(ParseError("source/destination, such as 0/5"))
    }
}

/// A message's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MessageId {
    /// The message's lane.
    pub lane: Lane,
    /// The message's sequence number in that lane.
    pub sequence: Sequence,
}

canonical!(struct MessageId { lane, sequence });
serde_as_text!(MessageId);

impl fmt::Display for MessageId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.lane, self.sequence)
    }
}

impl FromStr for MessageId {
    type Err = ParseError;
    fn from_str(text: &str) -> Result<Self, ParseError> {
        let id = text.rsplit_once('/').and_then(|(lane, sequence)| {
            Some(Self { lane: lane.parse().ok()?, sequence: sequence.parse().ok()? })
        });
        id.ok_or(ParseError("source/destination/sequence, such as 0/5/17"))
    }
}

/// A message's id as people and programs are given it: `SOURCE/DESTINATION/SEQUENCE@ERA`, with no `@0`.
///
/// A source that was restored or has forked uses numbers again, so a [`MessageId`] is only a place in a lane.
/// This names the message that the source had in that place in `era` (ledger.md, "Ids").
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MessageName {
    /// The message's place.
    pub id: MessageId,
    /// An era of the source, from that of its last restore to that in which it sent the message.
    pub era: Era,
    /// The first 8 bytes of the message's leaf hash, written `~DIGEST`. They tell a fork's branches apart.
    pub digest: Option<u64>,
}

serde_as_text!(MessageName);

impl MessageId {
    /// The name of the message that had this place in `era`.
    pub fn in_era(self, era: Era) -> MessageName {
        MessageName { id: self, era, digest: None }
    }
}

impl MessageName {
    /// Parses the part after the lane: `SEQUENCE` or `SEQUENCE@ERA`, and then perhaps `~DIGEST`.
    pub fn on(lane: Lane, text: &str) -> Option<Self> {
        let is_digest = |hex: &str| hex.len() == 16 && hex.bytes().all(|it| it.is_ascii_hexdigit());
        let (text, digest) = match text.split_once('~').filter(|(_, hex)| is_digest(hex)) {
            Some((text, hex)) => (text, Some(u64::from_str_radix(hex, 16).ok()?)),
            None => (text, None),
        };
        let (sequence, era) = text.split_once('@').unwrap_or((text, "0"));
        let id = MessageId { lane, sequence: sequence.parse().ok()? };
        Some(Self { id, era: era.parse().ok()?, digest })
    }

    /// This name with the digest of the message whose body is `body`, which then names no other.
    pub fn with_digest_of(self, body: &[u8]) -> Self {
        let digest = self.id.leaf_hash(body).0.first_chunk().copied().map(u64::from_be_bytes);
        Self { digest, ..self }
    }

    /// Whether this name has the digest of another body than `body`.
    pub fn rules_out(self, body: &[u8]) -> bool {
        self.digest.is_some() && self != self.with_digest_of(body)
    }
}

/// A bare id names a message from before any restore.
impl From<MessageId> for MessageName {
    fn from(id: MessageId) -> Self {
        id.in_era(Era(0))
    }
}

impl fmt::Display for MessageName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.era {
            Era(0) => self.id.fmt(f)?,
            era => write!(f, "{}@{era}", self.id)?,
        }
        self.digest.map_or(Ok(()), |digest| write!(f, "~{digest:016x}"))
    }
}

impl FromStr for MessageName {
    type Err = ParseError;
    fn from_str(text: &str) -> Result<Self, ParseError> {
        let name =
            text.rsplit_once('/').and_then(|(lane, rest)| Self::on(lane.parse().ok()?, rest));
        name.ok_or(ParseError(
            "source/destination/sequence, such as 0/5/17, or 0/5/17@1 after a restore",
        ))
    }
}
