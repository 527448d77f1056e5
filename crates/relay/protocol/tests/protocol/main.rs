//! The proof crate, tested through its public interface.

#![expect(clippy::unwrap_used, reason = "a test fails by panicking")]

mod attacks;
mod codec;
mod evidence;
mod golden;
mod light_client;
mod mutations;
mod reference_tree;
mod third_party;
mod twins;
mod values;
mod world;
