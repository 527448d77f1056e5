//! `tidewater replica`: runs one replica of a reference ledger. It exits only on a fatal error.

use std::path::PathBuf;
use std::process::ExitCode;

use tidewater_cli::Output;
use tidewater_ledger_node::Config;

#[derive(clap::Args)]
pub struct Args {
    /// The node's configuration file, as `tidewater init` writes it
    #[arg(long, short, value_name = "FILE")]
    config: PathBuf,

    // Lets a ledger go on with one replica wiped and another down. The gain was not measured. It is
    // off because the one that is down may alone hold a final block, and the ledger would then
    // fork. Turn it on when `health` asks for it, and that replica's disk is gone for good. See
    // journal/bugs/bug-ledger-1.md.
    /// Start nothing, but tell the running replica, which has lost its log of votes, to stop waiting
    /// for the replicas that do not answer. Blocks that only they hold may be lost
    #[arg(long)]
    vote_without_log: bool,

    // Keeps a Byzantine replica that still answers from prolonging that wait. The gain was not
    // measured. It is off because naming an honest one ignores what it holds. Turn it on only for a
    // replica that you know to be faulty. See journal/bugs/bug-ledger-19.md.
    /// Also ignore this replica of the same ledger, such as 3 for ledger/0/3, although it answers
    #[arg(long, value_name = "NUMBER", requires = "vote_without_log")]
    faulty: Vec<u16>,
}

pub fn run(args: Args, out: Output) -> anyhow::Result<ExitCode> {
    let config = Config::load(&args.config)?;
    if !args.vote_without_log {
        return Err(tidewater_ledger_node::run(&config).into());
    }
    anyhow::ensure!(
        config.tell_to_vote_without_log(&args.faulty)?,
        "this replica is not running, or is not waiting for its operator, so nothing was changed. \
         See `tidewater health`"
    );
    let text = "The replica will vote as soon as it has every block of the replicas that answer. \
                If all answer, it goes on waiting, unless `--faulty` names one to ignore.";
    out.result(&serde_json::json!({ "accepted": true }), text)?;
    Ok(ExitCode::SUCCESS)
}
