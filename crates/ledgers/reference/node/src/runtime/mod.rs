//! Tasks, threads, time and randomness, behind a trait that the simulation also implements.

mod context;
pub mod tokio;
pub mod workers;

pub use context::{Runtime, unix_us};
