//! The message body and its encoding (ledger.md, "Messages").
//!
//! A body is parsed in place. The parser must accept or reject any bytes at
//! all, because a compromised committee can certify anything.
//!
//! A lane's bodies are of version 2, which has a [`Stamp`]. Version 1 has none. Earlier releases sent it,
//! and it is still the encoding of a [`Body`] alone, by which two messages are found to say the same.

use tidewater_protocol::{
    Announcement, AssetId, Budget, Decode, Digest, Encode, Era, MAX_ADDRESS, MAX_BODY, Sequence,
};

use crate::budget::{MessageCost, Response};
use crate::{MessageError, Stamp};

/// The first byte of a body without a stamp, and of one with a stamp.
const UNSTAMPED: u8 = 1;
const STAMPED: u8 = 2;
/// The tag of a disclaimer. Without a stamp, it is written as a refusal.
const DISCLAIMER: u8 = 7;

/// The longest reference, notice or call input: 1 MiB. With its other fields, such a body fits in
/// [`MAX_BODY`].
pub const MAX_DATA: usize = MAX_BODY - 256;

/// The most fuel that one call may have. A unit is about one instruction.
pub const MAX_FUEL: u32 = 1_000_000;

/// A message between two accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Body<'a> {
    /// The sender's address on the source, which has authenticated the sender. Like `to`, it has
    /// at most [`MAX_ADDRESS`] bytes.
    pub from: &'a [u8],
    /// The recipient's address on the destination.
    pub to: &'a [u8],
    /// The last block time at which the message may take effect.
    pub expires_ms: Option<u64>,
    /// The message's kind and contents.
    pub content: Content<'a>,
}

/// The kinds of message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's line explains its fields")]
pub enum Content<'a> {
    /// A transfer of `amount` minor units, with a payment reference for the recipient. The asset's
    /// home, if it has one, locks and releases it, and the other ledgers burn and mint it.
    Transfer { asset: AssetId, amount: u128, reference: &'a [u8] },
    /// A text that is stored for the recipient to read.
    Notice { text: &'a [u8] },
    /// A contract call. It may cause a chain of at most `hops` further messages.
    Call { fuel: u32, hops: u8, input: &'a [u8] },
    /// The refusal of message `of` on the reverse lane. `root` is the root of that lane's applied
    /// messages, up to and including that one. A transfer's refusal is also its `refund`.
    /// Only a ledger that an earlier release had restored named what it had `refunded` before. That is
    /// never credited, and becomes a claim only on a ledger that has lost the refund.
    Refusal {
        of: Sequence,
        root: Digest,
        reason: MessageError,
        refund: Option<(AssetId, u128)>,
        refunded: Option<(AssetId, u128)>,
    },
    /// The reply to call `of` on the reverse lane. It is stored as a notice, and also runs a
    /// recipient that is a contract.
    Reply { of: Sequence, fuel: u32, hops: u8, data: &'a [u8] },
    /// The announcement of a limit that the source's governors have set on the reverse lane.
    Announcement(Announcement),
}

impl<'a> Body<'a> {
    /// The body of an announcement. It has no sender or recipient.
    pub fn announcing(announcement: Announcement) -> Self {
        Self { from: &[], to: &[], expires_ms: None, content: Content::Announcement(announcement) }
    }

    /// A disclaimer: the lane has passed the messages up to and including `last`, and may not have
    /// applied them all. It is a refusal whose root no lane has.
    pub fn disclaiming(last: Sequence) -> Self {
        Self { from: &[], to: &[], expires_ms: None, content: Content::disclaimer(last) }
    }

    /// The refusal of message `of`, whose body is `refused` unless it is malformed. An answer has
    /// none, so that two ledgers cannot answer each other for ever.
    pub fn refusing(
        refused: Option<Self>,
        of: Sequence,
        root: Digest,
        reason: MessageError,
    ) -> Option<Self> {
        let refund = match refused.map(|body| body.content) {
            Some(content) if content.is_answer() => return None,
            // A message that was applied earlier has been credited or refunded already.
            _ if reason == MessageError::AppliedEarlier => None,
            Some(Content::Transfer { asset, amount, .. }) => Some((asset, amount)),
            _ => None,
        };
        let (from, to) = refused.map(|body| (body.to, body.from)).unwrap_or_default();
        let content = Content::Refusal { of, root, reason, refund, refunded: None };
        Some(Self { from, to, expires_ms: None, content })
    }

    /// Parses a body of either version. `None` if the bytes are malformed.
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let mut fields = Fields(bytes);
        match fields.u8()? {
            STAMPED => fields.stamp().and_then(|_| fields.stamped_body()),
            UNSTAMPED => fields.unstamped_body(),
            _ => None,
        }
    }

    /// The stamp with which `bytes` begin, if any. The rest of them may be malformed.
    pub fn stamp(bytes: &[u8]) -> Option<Stamp> {
        Fields(bytes.strip_prefix(&[STAMPED])?).stamp()
    }

    /// The era of the source's last restore before it sent `bytes`. Without a stamp it counts as 0.
    pub fn era(bytes: &[u8]) -> Era {
        Self::stamp(bytes).map_or(Era(0), |it| it.era)
    }

    /// Appends the bytes that a lane carries. The addresses come last, so that every number has a fixed
    /// offset.
    #[inline]
    pub fn encode_stamped(&self, stamp: Stamp, out: &mut Vec<u8>) {
        assert!(
            self.from.len().max(self.to.len()) <= MAX_ADDRESS,
            "an address was checked or parsed"
        );
        (STAMPED, stamp.era).encode(out);
        out.extend_from_slice(&stamp.salt);
        (self.expires_ms.is_some(), self.expires_ms.unwrap_or(0)).encode(out);
        (self.from.len() as u8, self.to.len() as u8).encode(out);
        match self.content.disclaimed() {
            Some(last) => (DISCLAIMER, last).encode(out),
            None => self.content.encode(out),
        }
        out.extend_from_slice(self.from);
        out.extend_from_slice(self.to);
    }
}

/// The body without a stamp.
impl Encode for Body<'_> {
    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(UNSTAMPED);
        for address in [self.from, self.to] {
            assert!(address.len() <= MAX_ADDRESS, "an address was checked or parsed");
            out.push(address.len() as u8);
            out.extend_from_slice(address);
        }
        (self.expires_ms, self.content).encode(out);
    }
}

impl Encode for Content<'_> {
    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        match *self {
            Content::Transfer { asset, amount, .. } => (0u8, asset, amount).encode(out),
            Content::Notice { .. } => 1u8.encode(out),
            Content::Call { fuel, hops, .. } => (2u8, fuel, hops).encode(out),
            Content::Refusal { of, root, reason, refunded: Some(value), .. } => {
                (6u8, of, root, reason, value).encode(out)
            }
            Content::Refusal { of, root, reason, refund, refunded: None } => {
                (3u8, of, root, reason, refund).encode(out)
            }
            Content::Reply { of, fuel, hops, .. } => (4u8, of, fuel, hops).encode(out),
            Content::Announcement(announcement) => (5u8, announcement).encode(out),
        }
        out.extend_from_slice(self.data());
    }
}

impl<'a> Content<'a> {
    fn disclaimer(last: Sequence) -> Self {
        let (root, reason) = (Digest::default(), MessageError::AppliedEarlier);
        Self::Refusal { of: last, root, reason, refund: None, refunded: None }
    }

    /// The last message that this disclaims, if it is a disclaimer.
    #[inline]
    fn disclaimed(&self) -> Option<Sequence> {
        let Self::Refusal { of, .. } = *self else { return None };
        (*self == Self::disclaimer(of)).then_some(of)
    }

    /// Whether this is a refusal or an announcement. Those cause no answer and wait for no budget.
    pub fn is_answer(&self) -> bool {
        matches!(self, Self::Refusal { .. } | Self::Announcement(_))
    }

    /// The asset and amount of a transfer or a refund.
    pub fn value(&self) -> Option<(AssetId, u128)> {
        match *self {
            Self::Transfer { asset, amount, .. } => Some((asset, amount)),
            Self::Refusal { refund, .. } => refund,
            _ => None,
        }
    }

    /// Whether the message is stored among its recipient's notices once it has taken effect.
    pub fn is_notice(&self) -> bool {
        matches!(self, Self::Notice { .. } | Self::Reply { .. })
    }

    /// The message's cost against its lane's budget. Source and destination compute the same.
    #[inline]
    pub fn cost(&self) -> MessageCost {
        let response = match self {
            _ if self.is_answer() => Response::None,
            Self::Call { .. } => Response::Reply,
            _ => Response::Refusal,
        };
        MessageCost::new(self.data().len() as u64, self.fuel().into(), response)
    }

    /// The most fuel that the message can burn.
    #[inline]
    pub fn fuel(&self) -> u32 {
        match *self {
            Self::Call { fuel, .. } | Self::Reply { fuel, .. } => fuel.min(MAX_FUEL),
            _ => 0,
        }
    }

    /// The reference, text, input or reply: the rest of the body, after the fixed fields.
    pub fn data(&self) -> &'a [u8] {
        match *self {
            Self::Transfer { reference: data, .. }
            | Self::Notice { text: data }
            | Self::Call { input: data, .. }
            | Self::Reply { data, .. } => data,
            Self::Refusal { .. } | Self::Announcement(_) => &[],
        }
    }
}

struct Fields<'a>(&'a [u8]);

impl<'a> Fields<'a> {
    #[inline]
    fn stamp(&mut self) -> Option<Stamp> {
        Some(Stamp { era: Era(self.u64()?), salt: self.take()? })
    }

    /// Reads what follows the stamp.
    #[inline]
    fn stamped_body(mut self) -> Option<Body<'a>> {
        let expires_ms = match (self.u8()?, self.u64()?) {
            (0, 0) => None,
            (1, last) => Some(last),
            _ => return None,
        };
        let [from_len, to_len] = self.take()?.map(usize::from);
        (from_len.max(to_len) <= MAX_ADDRESS).then_some(())?;
        let (content, addresses) = self.0.split_at(self.0.len().checked_sub(from_len + to_len)?);
        let (from, to) = addresses.split_at(from_len);
        let content = match content {
            [DISCLAIMER, last @ ..] => {
                Content::disclaimer(Sequence(u64::from_be_bytes(last.try_into().ok()?)))
            }
            _ => Fields(content).content().filter(|it| it.disclaimed().is_none())?,
        };
        Some(Body { from, to, expires_ms, content })
    }

    fn unstamped_body(mut self) -> Option<Body<'a>> {
        let (from, to) = (self.address()?, self.address()?);
        let expires_ms = match self.u8()? {
            0 => None,
            1 => Some(self.u64()?),
            _ => return None,
        };
        Some(Body { from, to, expires_ms, content: self.content()? })
    }

    #[inline]
    fn content(mut self) -> Option<Content<'a>> {
        Some(match self.u8()? {
            0 => {
                Content::Transfer { asset: self.asset()?, amount: self.u128()?, reference: self.0 }
            }
            1 => Content::Notice { text: self.0 },
            2 => Content::Call { fuel: self.u32()?, hops: self.u8()?, input: self.0 },
            tag @ (3 | 6) => {
                let (of, root) = (Sequence(self.u64()?), Digest(self.take()?));
                let reason = MessageError::from_bytes(vec![self.u8()?].into()).ok()?;
                let (refund, refunded) = match tag {
                    6 => (None, Some((self.asset()?, self.u128()?))),
                    _ => match self.u8()? {
                        0 => (None, None),
                        1 => (Some((self.asset()?, self.u128()?)), None),
                        _ => return None,
                    },
                };
                self.0.is_empty().then_some(Content::Refusal {
                    of,
                    root,
                    reason,
                    refund,
                    refunded,
                })?
            }
            4 => {
                let (of, fuel, hops) = (Sequence(self.u64()?), self.u32()?, self.u8()?);
                Content::Reply { of, fuel, hops, data: self.0 }
            }
            5 => {
                let announcement = self.announcement()?;
                self.0.is_empty().then_some(Content::Announcement(announcement))?
            }
            _ => return None,
        })
    }

    fn announcement(&mut self) -> Option<Announcement> {
        Some(match self.u8()? {
            0 => Announcement::Cap { asset: self.asset()?, cap: self.u128()? },
            1 => Announcement::Budget(Budget { bytes_per_s: self.u64()?, fuel_per_s: self.u64()? }),
            2 => Announcement::HoldFrom(match self.u8()? {
                0 => None,
                1 => Some(Sequence(self.u64()?)),
                _ => return None,
            }),
            3 => Announcement::Restored { era: Era(self.u64()?) },
            4 => Announcement::Window { always_binds: self.u8().filter(|it| *it <= 1)? == 1 },
            _ => return None,
        })
    }

    #[inline]
    fn take<const N: usize>(&mut self) -> Option<[u8; N]> {
        let (field, rest) = self.0.split_first_chunk()?;
        self.0 = rest;
        Some(*field)
    }

    #[inline]
    fn address(&mut self) -> Option<&'a [u8]> {
        let len = usize::from(self.u8()?);
        self.0.split_off(..len).filter(|_| len <= MAX_ADDRESS)
    }

    #[inline]
    fn u128(&mut self) -> Option<u128> {
        self.take().map(u128::from_be_bytes)
    }

    #[inline]
    fn u8(&mut self) -> Option<u8> {
        self.take().map(u8::from_be_bytes)
    }

    #[inline]
    fn asset(&mut self) -> Option<AssetId> {
        self.u32().map(AssetId)
    }

    #[inline]
    fn u32(&mut self) -> Option<u32> {
        self.take().map(u32::from_be_bytes)
    }

    #[inline]
    fn u64(&mut self) -> Option<u64> {
        self.take().map(u64::from_be_bytes)
    }
}
