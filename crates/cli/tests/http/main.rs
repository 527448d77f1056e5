//! The HTTP API and the reasons for waiting, on a running network.

mod client;
#[path = "../rig/mod.rs"]
mod rig;
mod routes;
mod stuck;
