//! The gRPC messages and services, generated from `proto/`, where they are documented.
//! Those of the relay are re-exported, because a replica serves both. Nothing in them is verified.
#![allow(missing_docs)]

pub use tidewater_connector::pb::*;

include!(concat!(env!("OUT_DIR"), "/tidewater.v1.rs"));

/// How many blocks one `Lookup` searches for an acknowledgement.
pub const ACKNOWLEDGEMENT_BLOCKS: u64 = 64;
/// The most receipts that follow the first in one reply to a lookup.
pub const MAX_FOLLOWING: usize = 32;

/// Encodes the `balances` field of a reply.
pub fn pack_balances(balances: impl IntoIterator<Item = u128>) -> tidewater_protocol::Bytes {
    balances.into_iter().flat_map(u128::to_be_bytes).collect()
}

/// Decodes the `balances` field of a reply. An incomplete last balance is ignored.
pub fn unpack_balances(packed: &[u8]) -> Vec<u128> {
    packed.as_chunks().0.iter().copied().map(u128::from_be_bytes).collect()
}
