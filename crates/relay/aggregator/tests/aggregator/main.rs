//! Tests of vote aggregation.
#![allow(clippy::unwrap_used)]

mod digests;
#[allow(unused, reason = "the validator's tests use the rest")]
mod fixtures;
mod vote_aggregator;
