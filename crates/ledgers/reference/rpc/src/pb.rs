//! The gRPC messages and services, generated from `proto/`, where they are documented.
//! Those of the relay are re-exported, because a replica serves both. Nothing in them is verified.
#![allow(missing_docs)]

pub use tidewater_connector::pb::*;

include!(concat!(env!("OUT_DIR"), "/tidewater.v1.rs"));

/// How many blocks one `Lookup` searches for an acknowledgement.
pub const ACKNOWLEDGEMENT_BLOCKS: u64 = 64;
/// The most receipts that follow the first in one reply to a lookup.
pub const MAX_FOLLOWING: usize = 32;
