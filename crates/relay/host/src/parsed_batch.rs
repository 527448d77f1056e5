//! A batch of messages, parsed ahead of its execution.
//!
//! Parsing needs no state, so a worker does it while it verifies a delivery and has the bodies in its
//! cache. Execution then applies most transfers without reading their bodies.

use std::num::NonZeroU32;
use std::ops::Range;

use tidewater_protocol::{MessageBatch, Sequence};

use crate::{AccountId, AssetId, Body, Content};

/// The number of inbound messages between two calls of [`Ledger::prefetch`](crate::Ledger::prefetch).
pub const PREFETCH_MESSAGES: usize = 64;

/// All that execution needs of a transfer to a numbered account, unless the transfer fails.
#[derive(Clone, Copy, Debug)]
pub struct Credit {
    /// The recipient.
    pub to: AccountId,
    /// The asset.
    pub asset: AssetId,
    /// The amount. A larger transfer is executed from its body.
    pub amount: u64,
    /// The last block time at which the transfer may take effect.
    pub(crate) expires_ms: u64,
    /// The transfer's charge against its lane's budget.
    pub(crate) cost_bytes: NonZeroU32,
}

impl Credit {
    #[inline]
    fn of(body: Body) -> Option<Self> {
        let Content::Transfer { asset, amount, .. } = body.content else { return None };
        Some(Self {
            to: AccountId::from_address(body.to)?,
            asset,
            amount: amount.try_into().ok()?,
            expires_ms: body.expires_ms.unwrap_or(u64::MAX),
            cost_bytes: NonZeroU32::new(body.content.cost().total.bytes.try_into().ok()?)?,
        })
    }
}

/// What parsing has found in a [`MessageBatch`].
#[derive(Debug)]
pub struct ParsedBatch {
    first: Sequence,
    /// The length of each body.
    lengths: Vec<u32>,
    credits: Vec<Option<Credit>>,
    /// Each message that grants fuel, with the total up to and including it.
    fuel: Vec<(Sequence, u64)>,
}

impl ParsedBatch {
    /// Parses each message of `batch`.
    pub fn new(batch: &MessageBatch) -> Self {
        let (mut fuel, mut total) = (Vec::new(), 0);
        let parse = |(sequence, bytes): (Sequence, &[u8])| {
            let body = Body::parse(bytes);
            if let Some(granted @ 1..) = body.map(|it| it.content.fuel()) {
                total += u64::from(granted);
                fuel.push((sequence, total));
            }
            (bytes.len() as u32, body.and_then(Credit::of))
        };
        let (lengths, credits) = batch.iter().map(parse).unzip();
        Self { first: batch.first(), lengths, credits, fuel }
    }

    /// The most fuel that the messages in `range` can burn together.
    pub fn fuel(&self, range: Range<Sequence>) -> u64 {
        self.fuel_before(range.end) - self.fuel_before(range.start)
    }

    /// The first message with which those from `start` on can burn more than `fuel`.
    pub fn first_beyond(&self, start: Sequence, fuel: u64) -> Option<Sequence> {
        let limit = self.fuel_before(start).saturating_add(fuel);
        self.fuel.get(self.fuel.partition_point(|(_, total)| *total <= limit)).map(|it| it.0)
    }

    fn fuel_before(&self, end: Sequence) -> u64 {
        self.fuel[..self.fuel.partition_point(|(it, _)| *it < end)].last().map_or(0, |it| it.1)
    }

    /// The credit, if any, of each message from `sequence` on.
    pub(crate) fn credits_from(&self, sequence: Sequence) -> &[Option<Credit>] {
        &self.credits[self.index(sequence)..]
    }

    /// Loads both ends of the next bodies that execution must read, where their fixed fields are.
    /// `packed` begins with message `index`. In this tight loop the cache misses overlap.
    fn prefetch(&self, index: usize, packed: &[u8]) {
        let (mut end, mut sum) = (0, 0);
        let upcoming = self.lengths[index..].iter().zip(&self.credits[index..]);
        for (&length, credit) in upcoming.take(PREFETCH_MESSAGES) {
            let start = end + size_of::<u32>();
            end = start + length as usize;
            if let (None, Some([first, .., last])) = (credit, packed.get(start..end)) {
                sum ^= first ^ last;
            }
        }
        std::hint::black_box(sum);
    }

    fn index(&self, sequence: Sequence) -> usize {
        (sequence.0 - self.first.0) as usize
    }
}

/// Each message of `batch`, with its credit if the batch is part of one that was `parsed`. The body
/// of a credit is then not read.
pub(crate) fn messages_of<'a>(
    batch: &'a MessageBatch,
    parsed: Option<&'a ParsedBatch>,
) -> impl Iterator<Item = (Sequence, &'a [u8], Option<&'a Credit>)> {
    let (mut unparsed, mut rest) = (batch.iter(), &batch.packed()[..]);
    (batch.first().0..batch.end().0).map(Sequence).map_while(move |sequence| {
        let Some(parsed) = parsed else { return Some((sequence, unparsed.next()?.1, None)) };
        let (index, body) = (parsed.index(sequence), &rest[size_of::<u32>()..]);
        if index.is_multiple_of(PREFETCH_MESSAGES) {
            parsed.prefetch(index, rest);
        }
        let (body, later) = body.split_at(parsed.lengths[index] as usize);
        rest = later;
        Some((sequence, body, parsed.credits[index].as_ref()))
    })
}
