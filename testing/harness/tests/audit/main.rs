//! The audit passes an honest run, and catches each way of doctoring one.
#![allow(clippy::unwrap_used)]

mod beyond_tolerance;
mod doctored_blocks;
mod doctored_records;
mod limits;
mod miniature;
mod recovery;
