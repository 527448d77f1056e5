//! State sync: brings an empty or outdated store up to date from the ledger's other replicas.
//!
//! Data from a peer is accepted only with a proof, or if f + 1 replicas offer or have signed it. The replica's own
//! quarantined stores are a further source, and their manifests are trusted. A Byzantine or silent
//! peer costs one wasted request. Each accepted response makes progress towards a trusted target,
//! so every sync ends.
//!
//! [`restore`] and [`backfill`] write to the disk, and so block the thread that polls them.

mod archive;
mod backfill;
mod historic_block;
mod message;
mod messages;
mod peer_set;
mod restore;
mod serve;
mod snapshot_download;

pub use archive::backfill_archive;
pub use backfill::backfill;
pub use historic_block::HistoricBlock;
pub use message::{RESPONSE_BYTES, RESPONSE_HEIGHTS, Request, Response};
pub use messages::backfill_messages;
pub(crate) use messages::first_required;
pub use peer_set::Peers;
pub use restore::restore;
pub use serve::{serve, serve_ancestors, serve_peer, serve_quarantined};

pub use crate::backfill_progress::Backfill;
pub use crate::outbox::ArchiveChunk;
pub use crate::snapshots::{Manifest, SnapshotCertificate};
