//! The deadline of a limit order (limits.md, "Orders").

use alloc::vec::Vec;

use crate::{Decode, DecodeError, Encode, Reader, VerifyError};

/// The byte before a deadline. No change has this tag, and no list of changes begins with it.
const MARK: u8 = 254;

/// The time after which an order is void, in Unix milliseconds of its ledger's clock.
///
/// The orders in recorded blocks may have none, which takes no bytes. No ledger admits such an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deadline(pub Option<u64>);

impl Deadline {
    /// No deadline.
    pub const NONE: Self = Self(None);
    /// The latest deadline that governors can sign.
    pub const LATEST: Self = Self(Some(u64::MAX));

    /// Checks that a block may hold the order, if the block before it has the time `previous_ms`.
    pub fn check(self, previous_ms: u64) -> Result<(), VerifyError> {
        match self.0 {
            Some(deadline_ms) if previous_ms > deadline_ms => {
                Err(VerifyError::OrderExpired { deadline_ms })
            }
            _ => Ok(()),
        }
    }
}

impl Encode for Deadline {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.inspect(|time_ms| (MARK, time_ms).encode(out));
    }
}

impl Decode for Deadline {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.skip_prefix(&[MARK]).then(|| reader.read()).transpose().map(Self)
    }
}
