//! The SQL and the connector, on real PostgreSQL servers. The tests take the agent's part.
#![allow(clippy::unwrap_used)]

mod fixture;
mod receiving;
mod sending;
