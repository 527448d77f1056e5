//! The storage engine of a reference ledger replica: blocks, history, the outbox and snapshots.
//!
//! Start at [`Store`]. Beneath it are append-only files of checksummed frames:
//!
//! | module | keeps | synced |
//! | --- | --- | --- |
//! | `block_log` | every block that the replica voted for | before the vote |
//! | `history` | each final block's events and finality proof, and the indexes | before any receipt |
//! | `outbox` | each outbound lane's messages and Merkle tree | lazily: replay rebuilds it |
//! | `snapshots` | the ledger state at two recent heights | in the background |
//! | `file_list` | the names of every log's segments | before one is pruned |
//! | `ages` | how long the replica has held its blocks | never: its loss only delays pruning |
//!
//! [`state_sync`] brings an empty or old store up to date from peers that it does not trust.
//! A [`Scrubber`] finds damage, and `quarantine` keeps a damaged store until it has been replaced.
//! `sources` adds other copies to that repair, and `older_stores` keeps what lies before a gap.
//! Nothing here starts a thread or reads a clock, so a simulation runs it on a [`MemoryDisk`].

mod ages;
mod backfill_progress;
mod block_log;
mod completeness;
mod disk;
mod earlier_store;
mod error;
mod file_list;
mod frame;
mod generation;
mod history;
mod identity;
mod leases;
mod log;
mod lookup;
mod mirrored;
mod older_stores;
mod open;
mod options;
mod outbox;
mod pinned_store;
mod quarantine;
mod queries;
mod scrub;
mod snapshots;
mod sources;
pub mod state_sync;
mod store;
mod usage;
mod volume;

pub use disk::{Directory, Disk, Fault, File, MemoryDisk, is_mount_point};
pub use earlier_store::EarlierStore;
pub use error::{Error, Result};
pub use lookup::{Lookup, Notice, Notices, Record};
pub use mirrored::Mirrored;
pub use options::Options;
pub use pinned_store::{PinnedStore, is_store_file};
pub use quarantine::{Salvageable, is_quarantined_file};
pub use scrub::Scrubber;
pub use sources::SourceRole;
pub use store::Store;
