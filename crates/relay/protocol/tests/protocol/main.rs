//! Tests of the protocol crate, through its public interface.

#![expect(clippy::unwrap_used, reason = "a test fails by panicking")]

mod attacks;
mod checks_and_ids;
mod codec;
mod evidence;
mod fixtures;
mod fuzz_regression;
mod golden;
mod light_client;
mod proven_delivery;
mod reference_tree;
mod third_party_vectors;
mod twins;
mod units;
