//! A block's events as the leaves of its Merkle tree (protocol.md, section 7).
//!
//! Under rules 2 each leaf has a secret salt, so that neither a receipt's path nor the public header
//! confirms a guess of another event.

use std::ops::{Deref, DerefMut};

use tidewater_protocol::{
    Bytes, Decode, DecodeError, Digest, Encode, Frontier, Reader, Rules, TreeHead, leaf_hash,
};

use crate::Event;

/// Short enough that a salt costs one block of SHA-256.
const SALT_TAG: &[u8] = b"tw/event/1";

/// What precedes the seed in stored events. No list is as long as this count.
const SEED_FOLLOWS: [u8; 4] = [0xff; 4];

/// The bytes that precede an event in its leaf. An event of rules 1 has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EventSalt(pub Option<[u8; 16]>);

impl EventSalt {
    /// Reads the salt of an event under a header of `rules`.
    pub fn decode(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        (rules != Rules::ONE).then(|| reader.read()).transpose().map(Self)
    }

    /// Splits the bytes of a leaf under a header of `rules` into its salt and its event.
    pub fn split<T: Decode>(rules: Rules, leaf: Bytes) -> Result<(Self, Event<T>), DecodeError> {
        let mut reader = Reader::new(leaf);
        let parts = (Self::decode(rules, &mut reader)?, reader.read()?);
        reader.finish().map(|()| parts)
    }

    /// The leaf hash of `event` with this salt, under a header of `rules`. The header alone decides
    /// whether there is a salt, or its bytes could pass for the start of another event.
    pub fn leaf<T: Encode>(self, rules: Rules, event: &Event<T>) -> Result<Digest, DecodeError> {
        let fits = self.0.is_some() == (rules != Rules::ONE);
        fits.then(|| leaf_hash(&(self, event).to_bytes())).ok_or(DecodeError::Invalid("salt"))
    }
}

impl Encode for EventSalt {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend(self.0.iter().flatten());
    }
}

/// The events of one block, in order, with the seed of their salts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockEvents<T> {
    events: Vec<Event<T>>,
    seed: Option<Digest>,
}

impl<T> BlockEvents<T> {
    /// The `events` of a block with this `seed`, under a header of `rules`.
    pub fn new(rules: Rules, seed: Digest, events: Vec<Event<T>>) -> Self {
        Self { events, seed: (rules != Rules::ONE).then_some(seed) }
    }

    /// The salt of the event at `index`.
    #[inline]
    pub fn salt(&self, index: u64) -> EventSalt {
        EventSalt(self.seed.map(|seed| {
            let hash = Digest::of_parts(&[
                &[SALT_TAG.len() as u8],
                SALT_TAG,
                &seed.0,
                &index.to_be_bytes(),
            ]);
            std::array::from_fn(|byte| hash.0[byte])
        }))
    }

    /// Each event after its salt. The encoding of each pair is that of its leaf.
    pub fn salted(&self) -> impl Iterator<Item = (EventSalt, &Event<T>)> {
        (0..).zip(&self.events).map(|(index, event)| (self.salt(index), event))
    }
}

impl<T: Encode> BlockEvents<T> {
    /// The leaf hashes of the Merkle tree over the events.
    pub fn leaves(&self) -> impl Iterator<Item = Digest> {
        let mut bytes = Vec::new();
        self.salted().map(move |leaf| {
            bytes.clear();
            leaf.encode(&mut bytes);
            leaf_hash(&bytes)
        })
    }

    /// The head of that tree, which the header holds.
    pub fn head(&self) -> TreeHead {
        let mut frontier = Frontier::new();
        self.leaves().for_each(|leaf| frontier.append(leaf));
        frontier.head()
    }
}

impl<T> Default for BlockEvents<T> {
    fn default() -> Self {
        Self { events: Vec::new(), seed: None }
    }
}

impl<T> Deref for BlockEvents<T> {
    type Target = Vec<Event<T>>;

    fn deref(&self) -> &Self::Target {
        &self.events
    }
}

impl<T> DerefMut for BlockEvents<T> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.events
    }
}

impl<T> IntoIterator for BlockEvents<T> {
    type Item = Event<T>;
    type IntoIter = std::vec::IntoIter<Event<T>>;

    fn into_iter(self) -> Self::IntoIter {
        self.events.into_iter()
    }
}

impl<'a, T> IntoIterator for &'a BlockEvents<T> {
    type Item = &'a Event<T>;
    type IntoIter = std::slice::Iter<'a, Event<T>>;

    fn into_iter(self) -> Self::IntoIter {
        self.events.iter()
    }
}

impl<T: PartialEq, const N: usize> PartialEq<[Event<T>; N]> for BlockEvents<T> {
    fn eq(&self, other: &[Event<T>; N]) -> bool {
        self.events == other
    }
}

/// The bytes hold the seed, so they are only for those who may read the whole block.
impl<T: Encode> Encode for BlockEvents<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        self.seed.inspect(|seed| (SEED_FOLLOWS, seed).encode(out));
        self.events.encode(out);
    }
}

impl<T: Decode> Decode for BlockEvents<T> {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let seed = reader.skip_prefix(&SEED_FOLLOWS).then(|| reader.read()).transpose()?;
        Ok(Self { events: reader.read()?, seed })
    }
}
