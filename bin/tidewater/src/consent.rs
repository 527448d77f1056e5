//! Shows a member or a governor what they are about to sign.

use std::io::{IsTerminal, stderr, stdin};

use anyhow::{Result, ensure};
use tidewater_cli::Output;

/// Prints `contents`, and at a terminal asks whether to sign them. A script sees
/// the same beforehand with the matching `show` command.
pub fn ask_to_sign(contents: &str, out: Output) -> Result<()> {
    let is_attended = stdin().is_terminal() && stderr().is_terminal();
    if !out.json {
        ensure!(
            out.item(&(), contents)?,
            "standard output is closed, so this was not shown or signed"
        );
    } else if is_attended {
        eprintln!("{}", contents.trim_end());
    }
    if is_attended {
        eprint!("Do you agree to this? [y/N] ");
        let mut answer = String::new();
        stdin().read_line(&mut answer)?;
        let is_yes = ["y", "yes"].contains(&answer.trim().to_lowercase().as_str());
        ensure!(is_yes, "nothing was signed or changed");
    }
    Ok(())
}
