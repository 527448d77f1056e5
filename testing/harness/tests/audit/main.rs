//! The audit passes an honest run, and catches each way of tampering with one.
#![allow(clippy::unwrap_used)]

mod beyond_tolerance;
mod in_memory_run;
mod limits;
mod recovery;
mod tampered_blocks;
mod tampered_records;
