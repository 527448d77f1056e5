//! Executes decided blocks, syncs their effects, and collects their finality proofs.

pub mod candidate;
pub mod committer;
pub mod executor;
pub mod finality;
pub mod waste_limit;
