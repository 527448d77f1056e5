//! Brings a replica that has restarted or fallen behind back into consensus.

pub mod backfill;
pub mod catch_up;
mod download;
pub mod missing_proofs;
mod refusal;
pub mod rejoin;
mod rejoin_rules;
pub mod retired_keys;
pub mod snapshot_certifier;
pub mod status;
