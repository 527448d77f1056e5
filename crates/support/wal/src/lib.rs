//! A write-ahead log of bounded size.
//!
//! Validators and the reference ledger's replicas both keep their votes in a [`Wal`]. It does its
//! I/O through [`WalStorage`], so the simulation can crash it at any write.

mod conversion;
mod error;
mod format;
mod log;
mod record;

pub use error::{Damage, WalError};
pub use format::Format;
pub use log::{Contents, Durable, Wal, WalStorage};
