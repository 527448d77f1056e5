//! How long the replica has held its blocks, so that one that restarts often still prunes them.
//!
//! The file is neither synced nor scrubbed, since its loss only delays pruning by one retention period.

use crate::log::Log;
use crate::{Result, Store};

/// A later layout takes another name.
pub const NAME: &str = "ages-1";

impl Store {
    /// Stores pairs of an age and a block's timestamp, in place of the last ones.
    pub fn save_ages(&self, ages: &[(u64, u64)]) -> Result<()> {
        let mut log = Log::at(self.blocks.volume().create(NAME, NAME)?, 0);
        log.push(&ages);
        log.flush()
    }

    /// What [`Self::save_ages`] has stored, or nothing if that cannot be read.
    pub fn ages(&self) -> Vec<(u64, u64)> {
        self.blocks.volume().open(NAME).and_then(|file| file.get(0)).unwrap_or_default()
    }
}
