//! The era and the salt that a source writes into each body (ledger.md, "Messages").

use tidewater_protocol::{Digest, Era, MessageId};

/// Short enough that a salt costs one block of SHA-256.
const TAG: &[u8] = b"tw/salt/1";

/// The fields of a body that its source adds to what the sender said.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// The era of the source's last restore, or 0. It tells the message from any that the lost history
    /// sent under the same number.
    pub era: Era,
    /// Bytes that outsiders cannot guess. Leaves are public, and without a salt anybody could find an
    /// amount by hashing candidates.
    pub salt: [u8; 16],
}

impl Stamp {
    /// The stamp of message `id`. Only those who may read the message may know `seed`. One salt reveals
    /// neither the seed nor another message's salt.
    #[inline]
    pub fn new(era: Era, seed: &Digest, id: MessageId) -> Self {
        let (destination, sequence) =
            (id.lane.destination.0.to_be_bytes(), id.sequence.0.to_be_bytes());
        let hash = Digest::of_parts(&[&[TAG.len() as u8], TAG, &seed.0, &destination, &sequence]);
        Self { era, salt: std::array::from_fn(|index| hash.0[index]) }
    }
}
