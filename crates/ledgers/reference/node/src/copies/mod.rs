//! Backups and restores of a reference ledger's stores (backups.md).
//!
//! Only stores are copied. A log of votes is never backed up, restored or moved.

mod backup;
mod ended;
mod error;
mod given;
mod inventory;
mod ledger_copies;
mod lend;
mod manifest;
mod mirror;
mod mirror_volume;
mod mount_point;
mod plan;
mod restore;
mod restore_plan;

pub use backup::Backup;
pub use ended::EndedStore;
pub use error::CopyError;
pub use ledger_copies::{LedgerCopies, PARTIAL, Position, find_stores};
pub use manifest::backup_folder;
pub use restore::{Change, Restored, RestoredReplica, RunningReplica};
pub use tidewater_ledger_store::is_mount_point;
