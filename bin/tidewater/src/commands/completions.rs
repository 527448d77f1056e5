//! `tidewater completions`: prints a shell completion script.

use std::process::ExitCode;

use clap::CommandFactory;
use tidewater_cli::Output;

#[derive(clap::Args)]
#[command(after_help = "For example: source <(tidewater completions bash)")]
pub struct Args {
    /// The shell to write the script for
    shell: clap_complete::Shell,
}

pub fn run(args: Args, out: Output) -> anyhow::Result<ExitCode> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut crate::Cli::command(), "tidewater", &mut script);
    let script = String::from_utf8(script)?;
    out.result(&serde_json::json!({ "script": script }), &script)?;
    Ok(ExitCode::SUCCESS)
}
