//! The HTTP API and the reasons for waiting, on a running network.

mod answers;
mod budgets;
mod captured;
mod client;
mod limits;
mod partition;
#[path = "../rig/mod.rs"]
mod rig;
mod routes;
mod stuck;
