//! The keys of a history segment's index, which sort by kind and then by two numbers.

use bytes::Buf;
use tidewater_ledger_state::AccountId;
use tidewater_protocol::{Digest, Height, LedgerId, canonical};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    kind: u8,
    major: u64,
    minor: u64,
}

canonical!(struct Key { kind, major, minor });

impl Key {
    /// The key of the offset of a height's commit record.
    pub fn commit(height: Height) -> Self {
        Self { kind: 0, major: height.0, minor: 0 }
    }

    /// The key of the offset of a height's seal record.
    pub fn seal(height: Height) -> Self {
        Self { kind: 1, major: height.0, minor: 0 }
    }

    /// The key of the height that used a nonce.
    pub fn nonce(account: AccountId, nonce: u64) -> Self {
        Self { kind: 2, major: account.0, minor: nonce }
    }

    /// The key of a transaction's height. It uses 128 bits of the id, too many to match another's
    /// on purpose.
    pub fn transaction(id: &Digest) -> Self {
        let mut id = &id.0[..];
        Self { kind: 3, major: id.get_u64(), minor: id.get_u64() }
    }

    /// A key that is present if `height` delivered a notice to `account`. Its value is that height.
    pub fn notice(account: AccountId, height: Height) -> Self {
        Self { kind: 4, major: account.0, minor: height.0 }
    }

    /// A key that is present if the committee of `source` changed at `height`. Only then can the
    /// lane's cursor have moved back. Its value is that height.
    pub fn followed(source: LedgerId, height: Height) -> Self {
        Self { kind: 5, major: source.0.into(), minor: height.0 }
    }
}
