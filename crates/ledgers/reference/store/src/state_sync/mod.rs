//! Brings an empty or old store up to date from the ledger's other replicas.
//!
//! Nothing that a peer says is believed unless it proves itself, or f + 1 peers say the same.
//! The replica's own quarantined stores are a further supplier, and their manifests are trusted.
//! A liar or a silent peer costs one wasted question. Each answer that is accepted is a step
//! towards a goal that was vouched for, so every transfer ends.
//!
//! [`restore`] and [`backfill`] write to the disk as they go, blocking the thread that polls them.

mod archive;
mod backfill;
mod historic_block;
mod message;
mod peer_set;
mod restore;
mod serve;

pub use archive::backfill_archive;
pub use backfill::backfill;
pub use historic_block::HistoricBlock;
pub use message::{RESPONSE_BYTES, RESPONSE_HEIGHTS, Request, Response};
pub use peer_set::Peers;
pub use restore::restore;
pub use serve::{serve, serve_quarantined};

pub use crate::outbox::ArchiveChunk;
pub use crate::snapshots::Manifest;
