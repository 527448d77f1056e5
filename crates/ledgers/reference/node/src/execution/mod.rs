//! Executes finalized blocks, syncs their effects, and collects their finality proofs.

pub mod committer;
pub mod executor;
pub mod finality;
