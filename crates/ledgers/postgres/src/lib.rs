//! PostgreSQL as a ledger, with plain SQL and no extension. `docs/building/postgres.md` is the guide.
//!
//! The rules are in `sql/`. This crate installs them ([`install`]), calls them for the agent
//! ([`PostgresConnector`]), and runs a server for local networks and tests ([`LocalServer`]).

mod connection;
mod connection_string;
mod connector;
mod database;
mod effect_array;
mod encoding;
mod ended;
mod error;
mod holds;
mod host_list;
mod local_server;
mod opening_balances;
mod raises;
mod replay_connector;
mod return_limit;
mod schema;
mod second_copy;
mod server_programs;
mod session;
mod tls;
mod watcher;

pub use connector::PostgresConnector;
pub use database::Database;
pub use ended::{EXAMPLE_BALANCES, EndedDatabase, Holding, UnassignedReturn, UnnumberedSend};
pub use error::Error;
pub use local_server::{LocalServer, Login, RunningServer};
pub use opening_balances::{OpeningBalance, give_opening_balances};
pub use replay_connector::ReplayConnector;
pub use schema::{InstallOptions, Installation, SCHEMA_VERSION, install, prune, try_migrations};
pub use server_programs::ServerPrograms;
pub use tokio_postgres;
