//! Inputs that are edits to a valid value, and the check that a value has one encoding.

use bytes::Bytes;
use tidewater_protocol::{Decode, Encode};

/// Each three bytes name a place, and the bits to flip there.
pub fn altered(valid: &[u8], edits: &[u8]) -> Bytes {
    let mut bytes = valid.to_vec();
    for &[high, low, change] in edits.as_chunks().0 {
        bytes[usize::from(u16::from_be_bytes([high, low])) % valid.len()] ^= change;
    }
    bytes.into()
}

pub fn canonical<T: Decode + Encode>(bytes: Bytes) -> Option<T> {
    T::from_bytes(bytes.clone()).ok().inspect(|value| assert_eq!(value.to_bytes(), bytes))
}
