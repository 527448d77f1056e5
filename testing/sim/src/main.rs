//! The simulation's command: runs ranges of seeds on every core, and reports those that fail.

use std::ops::Range;
use std::process::ExitCode;

use clap::Parser;
use rayon::prelude::*;
use tidewater_sim::{Counters, RULES, Scenario, SimRules, run};
use tracing_subscriber::EnvFilter;

/// Runs Tidewater's deterministic simulation. Set RUST_LOG=info to see a seed's events.
#[derive(Parser)]
struct Arguments {
    /// Seeds, such as 17 or 0..1000.
    #[arg(required = true, value_parser = seeds)]
    seeds: Vec<Range<u64>>,
    /// Stop at the first seed that fails.
    #[arg(long)]
    fail_fast: bool,
    /// The rules under which the seeds run.
    #[arg(long, value_enum, default_value_t)]
    rules: SimRules,
}

fn seeds(text: &str) -> anyhow::Result<Range<u64>> {
    Ok(match text.split_once("..") {
        Some((first, end)) => first.parse()?..end.parse()?,
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1))?,
    })
}

fn main() -> ExitCode {
    let Arguments { seeds, fail_fast, rules } = Arguments::parse();
    RULES.get_or_init(|| rules);
    let seeds = Vec::from_iter(seeds.into_iter().flatten());
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("off"));
    tracing_subscriber::fmt().without_time().with_env_filter(filter).init();

    let play = |&seed: &u64| {
        let failed =
            |error: &_| println!("seed {seed} ({:?}) failed: {error:#}", Scenario::of(seed));
        run(seed).inspect_err(failed).ok().map(|report| report.counters)
    };
    let outcomes = seeds.iter().par_bridge().map(play);
    let passed: Vec<Counters> =
        outcomes.take_any_while(|it| it.is_some() || !fail_fast).flatten().collect();
    let count = passed.len();
    println!("{}{count} of {} seeds passed", passed.into_iter().sum::<Counters>(), seeds.len());
    if count == seeds.len() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
