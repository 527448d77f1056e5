//! The error that says that a command cannot tell.

use std::fmt;

/// The error of a command whose transaction has taken effect or still may, so that paying anew
/// could pay twice. It has an exit code of its own.
#[derive(Debug)]
pub struct Undecided(pub String);

impl Undecided {
    pub const EXIT_CODE: u8 = 3;
}

impl fmt::Display for Undecided {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Undecided {}
