//! Tests of the protocol crate, through its public interface.

#![expect(clippy::unwrap_used, reason = "a test fails by panicking")]

mod attacks;
mod codec;
mod evidence;
mod golden;
mod light_client;
mod fuzz_regression;
mod reference_tree;
mod third_party_vectors;
mod twins;
mod checks_and_ids;
mod fixtures;
