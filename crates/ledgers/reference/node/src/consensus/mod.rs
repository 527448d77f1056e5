//! Orders blocks with the Simplex BFT protocol.

pub mod block_builder;
pub mod block_tree;
pub mod block_writer;
pub mod candidate;
pub mod compact_block;
pub mod driver;
pub mod pacemaker;
pub mod simplex;
pub mod waste_limit;
