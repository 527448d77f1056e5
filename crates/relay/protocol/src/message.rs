//! Messages and batches of messages (protocol.md, section 2).
//!
//! A message's Merkle leaf covers its lane and sequence number, so its proof is valid at no other
//! position. Bodies are opaque here: the ledgers interpret them.

use alloc::vec::Vec;
use core::ops::Range;

use bytes::Bytes;

use crate::{Decode, DecodeError, Digest, Encode, Lane, MessageId, Reader, Sequence};

/// The longest body that a source may accept.
pub const MAX_BODY: usize = (1 << 20) + 256;

/// One message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    /// The message's id.
    pub id: MessageId,
    /// The payload.
    pub body: Bytes,
}

impl Message {
    /// The message's leaf in its lane's tree.
    pub fn leaf_hash(&self) -> Digest {
        self.id.leaf_hash(&self.body)
    }
}

impl MessageId {
    /// The Merkle leaf of the message with this id and `body`.
    #[inline]
    pub fn leaf_hash(&self, body: &[u8]) -> Digest {
        let mut prefix = [0; 13];
        prefix[1..3].copy_from_slice(&self.lane.source.0.to_be_bytes());
        prefix[3..5].copy_from_slice(&self.lane.destination.0.to_be_bytes());
        prefix[5..].copy_from_slice(&self.sequence.0.to_be_bytes());
        Digest::of_parts(&[&prefix, body])
    }
}

impl Encode for Message {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.id, &self.body).encode(out);
    }
}

impl Decode for Message {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { id: reader.read()?, body: reader.bytes(MAX_BODY)? })
    }
}

/// Consecutive messages of one lane, in one buffer: each body follows its `u32` length.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MessageBatch {
    lane: Lane,
    range: Range<Sequence>,
    packed: Bytes,
}

impl MessageBatch {
    /// Checks that `packed` holds whole bodies, none too long.
    pub fn from_packed(lane: Lane, first: Sequence, packed: Bytes) -> Result<Self, DecodeError> {
        prefetch(&packed);
        let mut reader = Reader::new(packed.clone());
        let mut end = first.0;
        while reader.remaining() > 0 {
            let len = reader.count(MAX_BODY)?;
            reader.slice(len)?;
            end = end.checked_add(1).ok_or(DecodeError::Invalid("sequence number"))?;
        }
        Ok(Self { lane, range: first..Sequence(end), packed })
    }

    /// The messages' lane.
    pub fn lane(&self) -> Lane {
        self.lane
    }

    /// The first message's number.
    pub fn first(&self) -> Sequence {
        self.range.start
    }

    /// The number after the last message's.
    pub fn end(&self) -> Sequence {
        self.range.end
    }

    /// The messages' sequence numbers.
    pub fn range(&self) -> Range<Sequence> {
        self.range.clone()
    }

    /// How many messages there are.
    pub fn len(&self) -> usize {
        (self.end().0 - self.first().0) as usize
    }

    /// Whether the batch holds no message.
    pub fn is_empty(&self) -> bool {
        self.packed.is_empty()
    }

    /// The bodies, each after its length.
    pub fn packed(&self) -> &Bytes {
        &self.packed
    }

    /// Each message's number and body.
    pub fn iter(&self) -> Bodies<'_> {
        Bodies { sequences: self.first().0..self.end().0, packed: &self.packed }
    }

    /// Each message's leaf.
    pub fn leaf_hashes(&self) -> impl ExactSizeIterator<Item = Digest> {
        self.iter().map(|(sequence, body)| MessageId { lane: self.lane, sequence }.leaf_hash(body))
    }

    /// The messages before `sequence`, and the rest. Nothing is copied.
    pub fn split_at(&self, sequence: Sequence) -> (Self, Self) {
        let middle = sequence.clamp(self.first(), self.end());
        let before = self.iter().take((middle.0 - self.first().0) as usize);
        let offset = match middle == self.end() {
            true => self.packed.len(),
            false => before.map(|(_, body)| size_of::<u32>() + body.len()).sum(),
        };
        let part = |range, packed| Self { lane: self.lane, range, packed };
        (
            part(self.first()..middle, self.packed.slice(..offset)),
            part(middle..self.end(), self.packed.slice(offset..)),
        )
    }

    /// The messages from `sequence` on.
    #[must_use]
    pub fn skip_to(&self, sequence: Sequence) -> Self {
        self.split_at(sequence).1
    }
}

/// Loads `bytes` into the processor's cache. Each body's offset depends on the length before it, so
/// iterating would miss the cache once for each body in turn. These independent reads miss in
/// parallel.
fn prefetch(bytes: &[u8]) {
    core::hint::black_box(bytes.chunks(64).fold(0, |sum, line| sum ^ line[0]));
}

impl Encode for MessageBatch {
    fn encode(&self, out: &mut Vec<u8>) {
        // Reserve room for the proof that follows too, or appending it would copy all the bodies
        // again.
        out.reserve(self.packed.len() + self.packed.len() / 64);
        (self.lane, self.first(), &self.packed).encode(out);
    }
}

impl Decode for MessageBatch {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Self::from_packed(reader.read()?, reader.read()?, reader.read()?)
    }
}

/// Iterates over a [`MessageBatch`].
#[derive(Clone, Debug)]
pub struct Bodies<'a> {
    sequences: Range<u64>,
    packed: &'a [u8],
}

impl<'a> Iterator for Bodies<'a> {
    type Item = (Sequence, &'a [u8]);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let (len, rest) = self.packed.split_first_chunk()?;
        let (body, rest) = rest.split_at_checked(u32::from_be_bytes(*len) as usize)?;
        self.packed = rest;
        Some((Sequence(self.sequences.next()?), body))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.sequences.size_hint()
    }
}

impl ExactSizeIterator for Bodies<'_> {}

/// Packs bodies into a [`MessageBatch`].
#[derive(Clone, Debug)]
pub struct MessageBatchBuilder {
    lane: Lane,
    range: Range<Sequence>,
    packed: Vec<u8>,
}

impl MessageBatchBuilder {
    /// Starts a batch at `first`.
    pub fn new(lane: Lane, first: Sequence) -> Self {
        Self { lane, range: first..first, packed: Vec::new() }
    }

    /// Adds a message and returns its number. The caller has enforced [`MAX_BODY`].
    pub fn push(&mut self, body: &[u8]) -> Sequence {
        self.push_with(|out| out.extend_from_slice(body)).0
    }

    /// Adds the message whose body `write` appends, and returns its number and body.
    pub fn push_with(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> (Sequence, &[u8]) {
        self.packed.extend_from_slice(&[0; 4]);
        let start = self.packed.len();
        write(&mut self.packed);
        let len = self.packed.len() - start;
        assert!(len <= MAX_BODY, "a source accepts no body that cannot be delivered");
        self.packed[start - 4..start].copy_from_slice(&(len as u32).to_be_bytes());
        let sequence = self.range.end;
        self.range.end = sequence.next();
        (sequence, &self.packed[start..])
    }

    /// The number that the next message will get.
    pub fn end(&self) -> Sequence {
        self.range.end
    }

    /// Whether nothing has been added.
    pub fn is_empty(&self) -> bool {
        self.packed.is_empty()
    }

    /// The finished batch.
    pub fn finish(self) -> MessageBatch {
        MessageBatch { lane: self.lane, range: self.range, packed: self.packed.into() }
    }
}
