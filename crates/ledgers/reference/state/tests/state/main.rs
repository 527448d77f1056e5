//! The reference ledger's state machine, on three ledgers with real signatures, certificates and
//! proofs between them. The relay's own rules are tested in `tidewater-host`.

mod allocation_failure;
mod bodies;
mod budgets;
mod contracts;
mod earlier_blocks;
mod fair_shares;
mod formats;
mod golden_vectors;
mod hostile_accounts;
mod lanes;
mod limit_orders;
mod network;
mod replaced_assets;
mod serial_execution;
mod signatures;
mod snapshots;
mod succession;
mod succession_play;
mod successors;
mod transactions;
