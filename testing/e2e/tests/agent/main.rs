//! The owner's agent as a real process, between real validators and relayers. Its connector is in
//! the test's process, on a socket, so that a test can fail it at an exact point.
#![allow(clippy::unwrap_used)]

mod broken_connector;
mod crashes;
#[path = "../driver/mod.rs"]
mod driver;
mod evidence;
mod hostile_connector;
mod journal;
mod limits;
mod memory_connector;
mod messages;
mod network;
mod replay;
mod restore;
mod socket;
mod storage;
