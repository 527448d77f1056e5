//! Tests of the validator, from its state machines up to processes on real sockets.
#![allow(clippy::unwrap_used)]

mod agreement;
#[allow(unused, reason = "the aggregator's tests use the rest")]
#[path = "../../../aggregator/tests/aggregator/fixtures.rs"]
mod fixtures;
mod handovers;
mod many_ledgers;
mod process;
mod proposal_file;
mod signer;
mod test_disk;
mod test_ledger;
mod vote_log;
mod voting;
