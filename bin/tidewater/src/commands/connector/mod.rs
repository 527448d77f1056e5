//! `tidewater connector check`: a conformance run of a third party's connector against the
//! obligations in `connector.proto`. docs/building/connectors.md is the guide.
//!
//! The checks play the agent's part on one ledger. Each begins with `Open` and uses its own account
//! and logs, so that one failure seldom causes another.

mod fault_checks;
mod ledger;
mod process;
mod replay_checks;
mod store_checks;
mod value_checks;

use std::process::ExitCode;

use anyhow::{Result, bail};
use clap::builder::PossibleValuesParser;
use futures::future::LocalBoxFuture;
use serde_json::json;
use tidewater_cli::{Output, block_on, shutdown_signal};
use tokio::signal::unix::SignalKind;

use self::ledger::Ledger;
use self::process::Process;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    subcommand: Subcommand,
}

#[derive(clap::Subcommand)]
enum Subcommand {
    /// Check a connector against its obligations, with kills, replays and a restored backup
    ///
    /// Both commands run in `sh`. TIDEWATER_DATA names a new folder that must hold the ledger's
    /// whole store, and TIDEWATER_SOCKET names the socket. See docs/building/connectors.md.
    Check {
        /// The command that runs the connector in the foreground
        #[arg(long, value_name = "COMMAND")]
        serve: String,

        /// The command that acts as the ledger's application. It gets the arguments `open ACCOUNT`,
        /// `balance ACCOUNT ASSET`, `send SENDER DESTINATION RECIPIENT ASSET AMOUNT DATA` or `status ID`
        #[arg(long, value_name = "COMMAND")]
        app: String,

        /// Run only these checks
        #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
        #[arg(value_parser = PossibleValuesParser::new(CHECKS.iter().map(|it| it.name)))]
        only: Vec<String>,
    },
}

struct Check {
    name: &'static str,
    claim: &'static str,
    run: fn(&mut Ledger) -> LocalBoxFuture<'_, Result<()>>,
}

macro_rules! checks {
    ($($module:ident::$name:ident: $claim:literal,)+) => {
        &[$(Check { name: stringify!($name), claim: $claim, run: |it| Box::pin($module::$name(it)) }),+]
    };
}

const CHECKS: &[Check] = checks![
    store_checks::open: "Open returns the last step's result, and refuses an unknown version",
    store_checks::lease: "an earlier lease can neither commit nor poll, even after a restart",
    store_checks::steps: "a replayed or skipped step is refused, and changes nothing",
    store_checks::records: "Load returns the records unchanged, in order and within its limits",
    store_checks::deletions: "only deleted and released records disappear",
    value_checks::effects: "each effect is applied once, and repeats are not filtered out",
    value_checks::refusals: "a refused effect leaves no trace, and affects no other",
    value_checks::takes: "each send is taken once, oldest first and within the limits",
    value_checks::returns: "a returned send's debit is undone",
    value_checks::outcomes: "the application learns each outcome, which moves no value",
    fault_checks::races: "two agents at once commit each step once, and Open fences a running Commit",
    fault_checks::writers: "no send is lost or taken twice while several applications send",
    fault_checks::kills: "a killed step is whole or absent, and one that was reported is kept",
    fault_checks::backup: "a restored backup is the whole ledger as it was",
    store_checks::size: "requests and replies may be large",
    replay_checks::replay: "a restored backup is brought forward, and takes no send until the gate opens",
    replay_checks::conflicts: "a replay names a conflict, and keeps what the books refuse as unposted",
];
/// The checks of the optional calls.
const OPTIONAL: [&str; 2] = ["replay", "conflicts"];

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    let Subcommand::Check { serve, app, only } = args.subcommand;
    let checks = CHECKS.iter().filter(|it| only.is_empty() || only.iter().any(|n| n == it.name));
    block_on(async {
        // The connector has its own process group, so it ends only when `Process` is dropped.
        let interrupted = shutdown_signal([SignalKind::interrupt(), SignalKind::terminate()])?;
        tokio::select! {
            code = run_checks(Process::new(serve, app)?, checks, out) => code,
            () = interrupted => bail!("the check was interrupted"),
        }
    })
}

async fn run_checks(
    process: Process,
    checks: impl Iterator<Item = &Check>,
    out: Output,
) -> Result<ExitCode> {
    let mut ledger = Ledger::create(process).await?;
    let (mut results, mut failed) = (Vec::new(), 0);
    let can_replay = replay_checks::describe(&ledger).await?.can_replay;
    for Check { name, claim, run } in checks {
        if !can_replay && OPTIONAL.contains(name) {
            if !out.json {
                out.result(&(), format_args!("skipped {name:<10} the connector offers no Replay"))?;
            }
            continue;
        }
        let result = async {
            ledger.begin_check(name).await?;
            run(&mut ledger).await
        };
        let error = result.await.err().map(|error| format!("{error:#}"));
        failed += usize::from(error.is_some());
        match &error {
            _ if out.json => {}
            None => out.result(&(), format_args!("ok      {name:<10} {claim}"))?,
            Some(error) => out.result(&(), format_args!("FAILED  {name:<10} {error}"))?,
        }
        results.push(json!({ "name": name, "claim": claim, "error": error }));
    }
    ledger.process.stop().await;
    let (total, folder) = (results.len(), (failed > 0).then(|| ledger.process.keep_folder()));
    let text = match &folder {
        None => format!("All {total} checks passed. They cannot test a loss of power."),
        Some(folder) => format!(
            "{failed} of {total} checks failed. The connector's log and data are in {}.",
            folder.display()
        ),
    };
    out.result(&json!({ "passed": failed == 0, "can_replay": can_replay, "checks": results, "folder": folder }), text)?;
    Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
