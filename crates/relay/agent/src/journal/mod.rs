//! The agent's journal: each step's input, result and header digest, on the agent's own disk.
//!
//! A step is appended and synced after the store has committed it, and before its header is signed. So
//! the journal has every step that anybody outside the store has seen, and [`crate::replay`] can bring
//! an old backup of the store forward. It is a folder of append-only segments. Only the owner prunes
//! it, up to a backup, unless the ledger has `single_copy`.
//!
//! Whether a journal is the newest is for [`crate::last_signed`] to say.

mod catalog;
mod frames;
mod from_store;
mod scrub;
mod segment;
mod summary;
#[cfg(test)]
pub(crate) mod tests;
mod writer;

use std::path::PathBuf;

pub use catalog::Catalog;
pub use from_store::copy_from_store;
pub use scrub::Scrubber;
pub use segment::Entry;
pub use summary::JournalSummary;
pub use writer::{Journal, Tip, Writer, lock, lock_lease};

use crate::config::last_signed_file;
use crate::{AgentError, Config};

pub fn folder(config: &Config) -> PathBuf {
    config
        .journal
        .clone()
        .unwrap_or_else(|| last_signed_file(config).with_added_extension("journal"))
}

/// The bound at which an agent prunes its own journal, as far as that could fill a disk. The default
/// of `keep_bytes` is a small share of the disk.
pub fn least_bound(config: &Config) -> Option<u64> {
    config.single_copy.then(|| config.keep_bytes.unwrap_or(0))
}

/// Returns the newest step in an agent's journal, and a summary. Given the step that the owner's oldest
/// backup has, it first deletes what that backup does not need. It reads every step. The agent may
/// be running.
pub fn inspect_journal(
    config: &Config,
    backup_step: Option<u64>,
) -> Result<(u64, JournalSummary), AgentError> {
    let folder = folder(config);
    let mut catalog = Catalog::read(&folder)?;
    let end = catalog.steps().last().ok_or_else(|| AgentError::EmptyJournal(folder.clone()))?.end;
    if let Some(step) = backup_step {
        if step >= end {
            return Err(AgentError::FutureBackup { step, newest: end - 1 });
        }
        catalog.prune(|it| it.steps.is_empty() || it.steps.end <= step + 1)?;
    }
    catalog.segments.iter_mut().try_for_each(|it| it.check())?;
    Ok((end - 1, JournalSummary::measure(&folder, &catalog, least_bound(config))?))
}
