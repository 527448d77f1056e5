//! [`OldestRevision`], which [`crate::sync::retired_keys`] sets, and every check of a peer's certificate reads.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// The number of the oldest revision whose keys count in a certificate. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct OldestRevision(Arc<AtomicU32>);

impl OldestRevision {
    pub fn get(&self) -> u32 {
        self.0.load(Relaxed)
    }

    pub fn set(&self, number: u32) {
        self.0.store(number, Relaxed);
    }
}
