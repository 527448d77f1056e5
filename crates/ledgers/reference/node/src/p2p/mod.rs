//! Communication between the replicas of one ledger.

pub mod message;
pub mod peers;
pub mod quota;
pub mod rate_limit;
pub mod router;
