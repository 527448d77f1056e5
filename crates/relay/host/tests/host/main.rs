//! The host's rules, on three in-memory ledgers with real certificates and proofs between them.

mod budgets;
mod captured;
mod claims;
mod evidence;
mod joins;
mod lanes;
#[path = "../../examples/memory_ledger/ledger.rs"]
mod ledger;
mod limits;
mod network;
mod outcomes;
mod recovery;
mod rotation;
