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
#[allow(dead_code, reason = "the tests in `trusted_host` use the rest")]
mod network;
mod outcomes;
mod recovery;
mod rotation;
mod windows;
