//! Gives a load that shares a machine with PostgreSQL enough of the processor.
//!
//! Linux's autogroup scheduling shares the processor equally among sessions, and each PostgreSQL
//! backend starts a session. All of the load's threads then weigh as much as one of several hundred
//! backends, and the databases sit idle while it waits to run (journal/decisions/ledger-kinds.md).

use std::{fs, io};

const AUTOGROUP: &str = "/proc/self/autogroup";

/// Keeps this process's session at the highest scheduling weight until it is dropped.
pub struct SessionWeight {
    previous_nice: String,
}

impl SessionWeight {
    /// Raises the weight. This needs the right to lower a nice value, which root has.
    pub fn raise() -> io::Result<Self> {
        let current = fs::read_to_string(AUTOGROUP)?;
        let previous_nice = current.split_whitespace().last().unwrap_or("0").to_owned();
        fs::write(AUTOGROUP, "-20")?;
        Ok(Self { previous_nice })
    }
}

impl Drop for SessionWeight {
    fn drop(&mut self) {
        _ = fs::write(AUTOGROUP, &self.previous_nice);
    }
}
