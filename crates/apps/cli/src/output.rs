//! Prints a command's result as text or as JSON.
//!
//! Under `--json`, standard output holds one object on a line and nothing else, also when the
//! command fails. A closed pipe is not an error.

use std::fmt::Display;
use std::io::{Write, stderr, stdout};

use serde::Serialize;

/// The output format, as the `--json` flag selects it.
#[derive(Clone, Copy, clap::Args)]
pub struct Output {
    /// Print the result as JSON on standard output, and logs as JSON on standard error
    #[arg(long, global = true, display_order = 100)]
    pub json: bool,
}

impl Output {
    /// Prints the result: `value` under `--json`, and `text` otherwise.
    pub fn result(self, value: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        self.item(value, text).map(drop)
    }

    /// Prints the result of a command that goes on serving, and that a full disk must not end.
    pub fn announce(self, value: &impl Serialize, text: impl Display) {
        if let Err(error) = self.result(value, text) {
            tracing::warn!(%error, "cannot write to standard output");
        }
    }

    /// Prints one item of a stream. Returns false if the pipe is closed.
    pub fn item(self, value: &impl Serialize, text: impl Display) -> anyhow::Result<bool> {
        let line = if self.json { serde_json::to_string(value)? } else { text.to_string() };
        match writeln!(stdout(), "{}", line.trim_end()) {
            Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => Err(error.into()),
            written => Ok(written.is_ok()),
        }
    }

    /// Prints the error that ended the command.
    pub fn failure(self, error: &anyhow::Error) {
        // An error may quote a peer, whose text must not control the terminal.
        let text = format!("{error:#}").replace(|it: char| it.is_control() && it != '\n', "");
        let _ = writeln!(stderr(), "error: {text}");
        if self.json {
            let _ = self.result(&serde_json::json!({ "error": format!("{error:#}") }), "");
        }
    }
}
