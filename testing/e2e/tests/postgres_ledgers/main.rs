//! Two PostgreSQL ledgers with their real agents, validators and a relayer.
#![allow(clippy::unwrap_used)]

mod applications;
mod commands;
#[path = "../driver/mod.rs"]
mod driver;
mod faults;
mod hostile_application;
mod readme;
mod restore;
#[path = "../../../../crates/ledgers/postgres/tests/postgres/standby.rs"]
mod standby;

use std::process::Command;

use tidewater_postgres::{LocalServer, ServerPrograms};
use tidewater_protocol::LedgerId;

use crate::driver::{SMALL, Up, Workspace};

/// Starts a network whose ledgers, `london` and `frankfurt`, are databases.
fn start() -> (Workspace, Up, [LocalServer; 2]) {
    let workspace = Workspace::new();
    let up = workspace.up(&format!("{SMALL} --kinds postgres,postgres"));
    let servers = [0, 1].map(|ledger| workspace.host().database(LedgerId(ledger)).unwrap());
    (workspace, up, servers)
}

/// Runs `psql`, and returns what it printed, which is nothing if it failed.
fn psql(url: &str, flags: &[&str], sql: &str) -> String {
    let mut command = Command::new(ServerPrograms::find().unwrap().path("psql"));
    let output = command.args(["-X", url, "-c", sql]).args(flags).output().unwrap();
    eprint!("{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim_end().into()
}

/// Returns a query's rows, one to a line.
fn rows(url: &str, sql: &str) -> String {
    psql(url, &["--no-align", "--tuples-only"], sql)
}
