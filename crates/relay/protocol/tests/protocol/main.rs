//! Tests of the protocol crate, through its public interface.

#![expect(clippy::unwrap_used, reason = "a test fails by panicking")]
#![allow(clippy::duplicate_mod, reason = "some tests run again under other rules")]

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
mod under_rules_1;
mod units;

/// The rules of the attacks. `under_rules_1` plays them again.
const RULES: tidewater_protocol::Rules = tidewater_protocol::Rules::NEWEST;
