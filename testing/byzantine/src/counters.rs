//! What one attacker has done, in a file that the bench reads.
//!
//! The file is replaced whole a few times a second, so a killed attacker loses only its last moments.

use std::{
    fs,
    path::Path,
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const REWRITE: Duration = Duration::from_millis(250);

/// An attacker's deeds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Counts {
    /// What it sent to an honest node.
    sent: u64,
    /// The size of that, where it is the attack.
    bytes: u64,
    /// What an honest node would have sent, and it did not.
    withheld: u64,
    /// What it saw refused. Much is dropped without a word, and is not counted here.
    refused: u64,
}

/// Counts an attacker's deeds. Clones share the counts. The default one writes no file.
#[derive(Clone, Debug, Default)]
pub struct Counters(Arc<Mutex<Counts>>);

impl Counters {
    /// Starts at zero, and keeps `path` up to date until the last clone is dropped.
    pub fn start(path: &Path) -> Self {
        let (counters, path) = (Self::default(), path.to_owned());
        let counts = Arc::downgrade(&counters.0);
        thread::spawn(move || {
            while let Some(counts) = Weak::upgrade(&counts).map(|counts| *counts.lock()) {
                if let Err(error) = write(&path, counts) {
                    tracing::warn!(%error, file = %path.display(), "cannot write the tally");
                }
                thread::sleep(REWRITE);
            }
        });
        counters
    }

    /// Adds to what was sent.
    pub fn sent(&self, count: u64) {
        self.0.lock().sent += count;
    }

    /// Adds to the bytes that were sent.
    pub fn sent_bytes(&self, bytes: u64) {
        self.0.lock().bytes += bytes;
    }

    /// Adds to what was withheld.
    pub fn withheld(&self, count: u64) {
        self.0.lock().withheld += count;
    }

    /// Adds to what was refused.
    pub fn refused(&self, count: u64) {
        self.0.lock().refused += count;
    }
}

fn write(path: &Path, counts: Counts) -> std::io::Result<()> {
    let draft = path.with_extension("draft");
    fs::write(&draft, serde_json::to_vec(&counts)?)?;
    fs::rename(draft, path)
}
