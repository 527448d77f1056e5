//! Communication between the replicas of one ledger.

pub mod compact_block;
pub mod message;
pub mod peers;
pub mod quota;
pub mod rate_limit;
pub mod state_sync_client;
