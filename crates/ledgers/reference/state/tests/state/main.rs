//! The books of three ledgers, with real signatures, certificates and proofs between them.

mod accountability;
mod budgets;
mod contracts;
mod crowds;
mod fair_shares;
mod formats;
mod golden;
mod host_failure;
mod lanes;
mod limits;
mod network;
mod recovery;
mod rotation;
mod signatures;
mod snapshots;
mod transactions;
