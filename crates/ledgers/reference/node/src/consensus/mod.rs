//! Orders blocks with the Simplex BFT protocol.

mod block_builder;
mod block_fetcher;
mod block_tree;
mod block_writer;
pub mod driver;
pub mod pacemaker;
pub mod simplex;
