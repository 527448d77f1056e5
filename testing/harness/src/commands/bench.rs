//! `tidewater bench`: plays a scenario on a new network, audits it, and reports.

use std::fs;
use std::io::{Write, stderr};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use tidewater_cli::{Output, shutdown_signal};
use tokio::signal::unix::SignalKind;

use crate::bench;
use crate::faults::Binaries;
use crate::scenario::{self, Scale, Scenario};
use crate::seed::Seed;

#[derive(clap::Args)]
#[command(after_help = "For example: tidewater bench testing/scenarios/smoke.toml")]
pub struct Args {
    /// The scenario, as testing/scenarios/README.md describes it
    #[arg(required_unless_present = "random")]
    file: Option<PathBuf>,

    /// Generate a full-size scenario from the seed, print it, and play it
    #[arg(long, conflicts_with = "file")]
    random: bool,

    /// With --random, generate a network and a load that fit 8 cores
    #[arg(long, requires = "random", conflicts_with = "file")]
    small: bool,

    /// Repeat the load and the faults of an earlier run [default: a new seed]
    #[arg(long)]
    seed: Option<Seed>,

    /// Also write the report as a web page, with plots that mark the faults
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,

    /// Keep the network's directory, with every node's data and log
    #[arg(long)]
    keep: bool,

    /// Where to create that directory. Use a real disk, because syncs cost nothing on tmpfs
    #[arg(long, value_name = "FOLDER", env = "TMPDIR", default_value = "/var/tmp")]
    under: PathBuf,
}

pub fn run(args: Args, out: Output) -> anyhow::Result<ExitCode> {
    let say = |line: &str| drop(writeln!(stderr(), "{line}"));
    let seed = args.seed.unwrap_or_else(Seed::fresh);
    let scenario = match &args.file {
        Some(file) => read(file)?,
        None => {
            let text = scenario::random(seed, if args.small { Scale::SMALL } else { Scale::FULL });
            say(&text);
            text.parse()?
        }
    };
    let binaries = binaries()?;
    let runtime = tokio::runtime::Runtime::new()?;
    let report = runtime.block_on(async {
        let interrupted = shutdown_signal([
            SignalKind::interrupt(),
            SignalKind::terminate(),
            SignalKind::hangup(),
        ])?;
        let folder = tempfile::Builder::new()
            .prefix("tidewater-bench-")
            .disable_cleanup(args.keep)
            .tempdir_in(&args.under)
            .with_context(|| format!("cannot use {}: try --under", args.under.display()))?;
        if args.keep {
            say(&format!("keeping {}", folder.path().display()));
        }
        tokio::select! {
            biased;
            () = interrupted => bail!("interrupted"),
            report = bench::play(&scenario, seed, &binaries, folder.path(), &say) => report,
        }
    });
    runtime.shutdown_background();
    let report = report.with_context(|| format!("the run with seed {seed} did not finish"))?;
    out.result(&report, &report)?;
    if let Some(file) = &args.html {
        fs::write(file, bench::Page(&report).to_string())
            .with_context(|| format!("cannot write {}", file.display()))?;
    }
    Ok(if report.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Honest nodes run `TIDEWATER_BIN`, or else the `tidewater` beside this binary.
pub fn binaries() -> anyhow::Result<Binaries> {
    let harness = std::env::current_exe()?;
    let tidewater = std::env::var_os("TIDEWATER_BIN")
        .map_or_else(|| harness.with_file_name("tidewater"), PathBuf::from);
    ensure!(
        tidewater.exists(),
        "{} does not exist: build it, or set TIDEWATER_BIN",
        tidewater.display()
    );
    Ok(Binaries { tidewater, harness })
}

/// Reads a scenario file.
pub fn read(file: &Path) -> anyhow::Result<Scenario> {
    let text =
        fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
    text.parse().with_context(|| file.display().to_string())
}
