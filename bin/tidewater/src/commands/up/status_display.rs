//! The status display of `tidewater up`: a live table on a terminal, and a periodic log line
//! otherwise.

use std::collections::BTreeMap;
use std::io::{Write, stderr};
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tidewater_cli::Output;
use tidewater_deploy::{Exit, HostRunner};
use tidewater_gateway::Lanes;

use crate::lane_tables::{matrix, summary};

const SPINNER_INTERVAL: Duration = Duration::from_millis(120);
const LOG_INTERVAL: Duration = Duration::from_secs(10);

pub struct StatusDisplay {
    screen: ProgressBar,
    logged: (Instant, String),
}

impl StatusDisplay {
    pub fn new(out: Output) -> Self {
        let screen = if out.json { ProgressBar::hidden() } else { ProgressBar::new_spinner() };
        let screen = screen.with_finish(ProgressFinish::AndClear);
        Self { screen, logged: (Instant::now(), String::new()) }
    }

    /// Shows what `up` is waiting for.
    pub fn progress(&self, doing: String) {
        if self.screen.message() == doing {
            return;
        }
        if self.screen.is_hidden() {
            tracing::info!("{doing}");
        } else {
            self.screen.enable_steady_tick(SPINNER_INTERVAL);
        }
        self.screen.set_message(doing);
    }

    /// Runs `print` with the live display suspended, so that its output appears above it.
    pub fn print_above<T>(&self, print: impl FnOnce() -> T) -> T {
        self.screen.suspend(print)
    }

    /// Clears the live display, and prints a final message.
    pub fn finish(&self, words: &str) {
        if self.screen.is_hidden() {
            tracing::info!("{words}");
        } else {
            self.screen.finish_and_clear();
            _ = writeln!(stderr(), "\n{words}");
        }
    }

    pub fn report_exit(&self, exit: &Exit) {
        self.print_above(|| tracing::warn!("{exit}\nIt will be restarted."));
    }

    pub fn show(&mut self, lanes: &Lanes, runner: &HostRunner) {
        let nodes = running_counts(runner);
        if !self.screen.is_hidden() {
            self.screen.disable_steady_tick();
            if let Ok(plain) = ProgressStyle::with_template("{msg}") {
                self.screen.set_style(plain);
            }
            self.screen.set_message(format!(" \n{}\n{}\n{nodes}", matrix(lanes), summary(lanes)));
        } else if self.logged.0.elapsed() >= LOG_INTERVAL {
            let line = format!("{} {nodes}", summary(lanes));
            if line != self.logged.1 {
                tracing::info!("{line}");
                self.logged = (Instant::now(), line);
            }
        }
    }
}

/// A line with the number of running nodes of each role.
fn running_counts(runner: &HostRunner) -> String {
    let pids = runner.pids();
    let mut roles: BTreeMap<_, (usize, usize)> = BTreeMap::new();
    for name in runner.host().nodes() {
        let (running, all) = roles.entry(runner.host().role(name)).or_default();
        *running += usize::from(pids.contains_key(&name));
        *all += 1;
    }
    let counts = roles.iter().map(|(role, (running, all))| format!("{running} of {all} {role}s"));
    format!("Running: {}.", counts.collect::<Vec<_>>().join(", "))
}
