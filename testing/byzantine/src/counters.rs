//! Counters of what one attacker has done, kept in a file that the bench reads.
//!
//! The file is replaced a few times a second, so a killed attacker loses only its last counts.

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

/// One attacker's counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Counts {
    /// Messages sent to honest nodes.
    sent: u64,
    /// Bytes sent, for attacks whose point is their size.
    bytes: u64,
    /// Messages that an honest node would have sent, and that the attacker withheld.
    withheld: u64,
    /// Messages that the attacker saw refused. Those dropped silently are not counted.
    refused: u64,
}

/// A handle to an attacker's counts. Clones share them. The default handle writes no file.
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
