//! The gRPC `Relay` service. `relay.proto` documents each call.
//!
//! It shows nothing until the replica has caught up, and then only what is final. It accepts
//! deliveries earlier, so that a ledger that comes back finds its backlog waiting. Each update of a
//! stream is built once for all subscribers. Every read of the state or the disk is charged to its
//! caller's quota.
//!
//! A ledger's own gRPC services can share [`Connection`]'s limits, [`Frontend`] and [`subscription`].

mod archive;
mod checkpoint_history;
mod checkpoints;
mod compact_updates;
mod connection;
mod current_keys;
mod frontend;
mod inbound;
mod outbox;
mod service;
mod state;
mod submit;
pub mod subscription;

pub use archive::ArchiveService;
pub use connection::Connection;
pub use current_keys::MAX_SIGNED_AGAIN;
pub use frontend::{Frontend, to_status};
pub use service::RelayService;
