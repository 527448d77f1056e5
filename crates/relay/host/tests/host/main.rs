//! The host's rules, on three in-memory ledgers with real certificates and proofs between them.

mod budgets;
mod captured;
mod claims;
mod closed_claims;
mod closing;
mod copied_payments;
mod deadlines;
mod earlier_snapshots;
mod evidence;
mod joins;
mod jumped;
mod known_issues;
mod lane_orders;
mod lanes;
mod leaving;
#[path = "../../examples/memory_ledger/ledger.rs"]
mod ledger;
mod limits;
#[allow(dead_code, reason = "the tests in `trusted_host` use the rest")]
mod network;
mod outcomes;
mod past_restores;
mod recovery;
mod revisions;
mod rotation;
mod second_form;
mod switch;
mod windows;
