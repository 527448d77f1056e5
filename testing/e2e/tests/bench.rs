//! `tidewater bench`, through the real binary and real processes.
#![allow(clippy::unwrap_used)]

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

const SMOKE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../scenarios/smoke.toml");

fn bench(scenario: impl AsRef<Path>, under: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_e2e_tidewater"));
    command.env("TIDEWATER_HARNESS", env!("CARGO_BIN_EXE_e2e_harness"));
    command.args(["bench", "--json", "--under"]).arg(under).arg(scenario.as_ref());
    command
}

fn is_empty(folder: &Path) -> bool {
    folder.read_dir().unwrap().next().is_none()
}

#[test]
fn the_smoke_scenario_passes_and_leaves_nothing_behind() {
    let under = tempfile::tempdir().unwrap();
    let output = bench(SMOKE, under.path()).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(output.status.success() && report["passed"] == true, "{report:#}");
    assert!(report["audit"]["messages"].as_u64() > Some(3500));
    assert!(report["audit"]["refunds"].as_u64() > Some(0));
    assert!(report["p99_ms"].is_number() && report["recovery_s"].is_null());
    assert!(is_empty(under.path()));
}

#[test]
fn a_run_in_which_nothing_can_be_certified_fails() {
    let under = tempfile::tempdir().unwrap();
    let file = under.path().join("stalled.toml");
    let text = "drain_timeout_s = 3
        network = { ledgers = 2, validators = 4, relayers = 1 }
        traffic.accounts = 10
        phase = [{ seconds = 2, rate = 20 }]
        fault = [{ at = 0, do = 'kill', who = ['validator/0..1'] }]";
    std::fs::write(&file, text).unwrap();
    let output = bench(file, under.path()).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(!output.status.success() && report["passed"] == false, "{report:#}");
    assert!(report["violations"].to_string().contains("every final message is applied"));
}

#[test]
fn an_interrupted_run_leaves_nothing_behind() {
    let under = tempfile::tempdir().unwrap();
    let mut command = bench(SMOKE, under.path());
    let mut run = command.stderr(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    let mut progress = BufReader::new(run.stderr.take().unwrap()).lines();
    assert!(progress.any(|line| line.unwrap().contains("light")));
    kill_process(Pid::from_child(&run), Signal::INT).unwrap();
    assert!(!run.wait().unwrap().success());
    assert!(is_empty(under.path()));
}

#[test]
fn a_mistake_in_the_file_is_named_by_its_line() {
    let under = tempfile::tempdir().unwrap();
    let file = under.path().join("typo.toml");
    std::fs::write(&file, "[[phase]]\nseconds = 1\nrait = 5\n").unwrap();
    let output = bench(file, under.path()).output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("line 3: unknown field `rait`"));
}
