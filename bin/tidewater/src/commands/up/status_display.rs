//! The status display of `tidewater up`: a live table on a terminal, and a periodic log line
//! otherwise.
//!
//! A thread of its own draws it, so a paused terminal does not stop the supervision of nodes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::{Write, stderr};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};
use tidewater_cli::Output;
use tidewater_deploy::{Exit, HostRunner};
use tidewater_gateway::Lanes;

use crate::lane_tables::{matrix, summary};

const SPINNER_INTERVAL: Duration = Duration::from_millis(120);
const LOG_INTERVAL: Duration = Duration::from_secs(10);
/// Further updates are dropped while so many wait for the terminal.
const MAX_UPDATES: usize = 1024;
/// How long `up` waits for the last updates before it exits.
const LAST_UPDATES: Duration = Duration::from_secs(2);

type Update = Box<dyn FnOnce(&ProgressBar) + Send>;

pub struct StatusDisplay {
    updates: SyncSender<Update>,
    is_hidden: bool,
    doing: RefCell<String>,
    logged: (Instant, String),
}

impl Drop for StatusDisplay {
    fn drop(&mut self) {
        let (done, cleared) = sync_channel(1);
        self.draw(move |screen| {
            if !screen.is_finished() {
                screen.finish_and_clear();
            }
            _ = done.send(());
        });
        _ = cleared.recv_timeout(LAST_UPDATES);
    }
}

impl StatusDisplay {
    pub fn new(out: Output) -> Self {
        let screen = if out.json { ProgressBar::hidden() } else { ProgressBar::new_spinner() };
        let (is_hidden, (updates, queue)) =
            (screen.is_hidden(), sync_channel::<Update>(MAX_UPDATES));
        std::thread::spawn(move || queue.iter().for_each(|update| update(&screen)));
        Self {
            updates,
            is_hidden,
            doing: RefCell::default(),
            logged: (Instant::now(), String::new()),
        }
    }

    fn draw(&self, update: impl FnOnce(&ProgressBar) + Send + 'static) {
        _ = self.updates.try_send(Box::new(update));
    }

    /// Shows what `up` is waiting for.
    pub fn progress(&self, doing: String) {
        if self.doing.replace(doing.clone()) == doing {
            return;
        }
        if self.is_hidden {
            tracing::info!("{doing}");
        } else {
            self.draw(|screen| {
                screen.enable_steady_tick(SPINNER_INTERVAL);
                screen.set_message(doing);
            });
        }
    }

    /// Has `print` run with the live display suspended, so that its output appears above it.
    pub fn print_above(&self, print: impl FnOnce() + Send + 'static) {
        self.draw(|screen| screen.suspend(print));
    }

    /// Clears the live display, and prints a final message.
    pub fn finish(&self, words: &'static str) {
        if self.is_hidden {
            tracing::info!("{words}");
        } else {
            self.draw(move |screen| {
                screen.finish_and_clear();
                _ = writeln!(stderr(), "\n{words}");
            });
        }
    }

    pub fn report_exit(&self, exit: &Exit) {
        let exit = exit.to_string();
        self.print_above(move || tracing::warn!("{exit}\nIt will be restarted."));
    }

    pub fn show(&mut self, lanes: &Lanes, runner: &HostRunner) {
        let nodes = running_counts(runner);
        if !self.is_hidden {
            let table = format!(" \n{}\n{}\n{nodes}", matrix(lanes), summary(lanes));
            self.draw(|screen| {
                screen.disable_steady_tick();
                if let Ok(plain) = ProgressStyle::with_template("{msg}") {
                    screen.set_style(plain);
                }
                screen.set_message(table);
            });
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
