//! The SQL and the connector, on real PostgreSQL servers. The tests take the agent's part.
#![allow(clippy::unwrap_used)]

mod failover;
mod fixture;
mod hostile_application;
mod operations;
mod receiving;
mod sending;
mod standby;
mod upgrade;
