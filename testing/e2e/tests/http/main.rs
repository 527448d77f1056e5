//! The HTTP API and the reasons for waiting, on a running network.

mod budgets;
mod captured;
mod client;
#[path = "../driver/mod.rs"]
mod driver;
mod feed;
mod limits;
mod mixed_kinds;
mod no_wrong_answers;
mod partition;
mod routes;
mod stuck;
