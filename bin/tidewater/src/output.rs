//! Shows a command's result to a person or to a program.
//!
//! Under `--json`, standard output holds one object on a line and nothing else, also when the
//! command fails. A reader that has gone away is no error.

use std::fmt::Display;
use std::io::{Write, stderr, stdout};

use serde::Serialize;

/// Who reads the result.
#[derive(Clone, Copy)]
pub struct Output {
    json: bool,
}

impl Output {
    pub fn new(json: bool) -> Self {
        Self { json }
    }

    pub fn is_json(self) -> bool {
        self.json
    }

    /// Prints the result: `value` for a program, `text` for a person.
    pub fn result(self, value: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        self.item(value, text).map(drop)
    }

    /// Prints one result of an endless stream, and says whether anybody still reads.
    pub fn item(self, value: &impl Serialize, text: impl Display) -> anyhow::Result<bool> {
        let line = if self.json { serde_json::to_string(value)? } else { text.to_string() };
        match writeln!(stdout(), "{}", line.trim_end()) {
            Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => Err(error.into()),
            written => Ok(written.is_ok()),
        }
    }

    /// Says why the command failed.
    pub fn failure(self, error: &anyhow::Error) {
        let _ = writeln!(stderr(), "error: {error:#}");
        if self.json {
            let _ = self.result(&serde_json::json!({ "error": format!("{error:#}") }), "");
        }
    }
}
