//! Tests of the supervisor, with real processes.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use tidewater_deploy::{Launch, Supervisor};
use tidewater_net::NodeName;

const NODE: NodeName = NodeName::Validator(0);
const OTHER: NodeName = NodeName::Relayer(0);

fn shell(script: &str, folder: &Path) -> Launch {
    let args = vec!["-c".into(), script.into()];
    Launch { program: "/bin/sh".into(), args, log: folder.join("log"), chain_rpc: None }
}

fn eventually(claim: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !claim() {
        assert!(Instant::now() < deadline, "the condition did not hold before the timeout");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// Whether a process is running. A zombie counts as dead.
fn is_alive(pid: u32) -> bool {
    let ps = Command::new("ps").args(["-o", "stat=", "-p", &pid.to_string()]).output();
    ps.expect("ps runs").stdout.trim_ascii().first().is_some_and(|&state| state != b'Z')
}

#[test]
fn an_unexpected_exit_is_reported_with_the_end_of_its_log() {
    let folder = tempfile::tempdir().unwrap();
    let supervisor = Supervisor::new().unwrap();
    supervisor.start(OTHER, shell("exec sleep 600", folder.path())).unwrap();
    supervisor.restart(OTHER).unwrap();
    supervisor.kill(OTHER);
    supervisor.start(NODE, shell("echo disk full >&2; exit 3", folder.path())).unwrap();
    eventually(|| supervisor.pids().is_empty());

    let [exit] = &supervisor.take_unexpected_exits()[..] else {
        panic!("expected exactly one exit")
    };
    assert_eq!((exit.name, exit.status.code(), &*exit.log_tail), (NODE, Some(3), "disk full"));
    assert!(supervisor.unexpected_exits().is_empty());
}

#[test]
fn a_paused_process_continues_when_resumed_and_dies_with_its_supervisor() {
    let folder = tempfile::tempdir().unwrap();
    let supervisor = Supervisor::new().unwrap();
    supervisor.start(NODE, shell("exec sleep 600", folder.path())).unwrap();
    let pid = supervisor.pids()[&NODE];
    supervisor.pause(NODE);
    eventually(|| supervisor.is_paused(NODE));
    supervisor.resume(NODE);
    eventually(|| !supervisor.is_paused(NODE));
    supervisor.pause(NODE);
    drop(supervisor);
    assert!(!is_alive(pid));
}

/// The test starts a copy of itself as the parent that it then kills.
#[test]
fn no_process_outlives_a_killed_parent_even_if_it_is_paused_and_ignores_sighup() {
    const FOLDER: &str = "TIDEWATER_DOOMED_PARENT";
    if let Some(folder) = std::env::var_os(FOLDER) {
        let supervisor = Supervisor::new().unwrap();
        for name in [NODE, OTHER] {
            supervisor.start(name, shell("trap '' HUP; exec sleep 600", folder.as_ref())).unwrap();
        }
        supervisor.pause(NODE);
        eventually(|| supervisor.is_paused(NODE));
        supervisor.pids().values().for_each(|pid| eprintln!("{pid}"));
        std::thread::sleep(Duration::from_secs(600));
    }

    let folder = tempfile::tempdir().unwrap();
    let mut parent = Command::new(std::env::current_exe().unwrap())
        .args(["no_process_outlives_a_killed_parent", "--nocapture"])
        .env(FOLDER, folder.path())
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let lines = BufReader::new(parent.stderr.take().unwrap()).lines().take(2);
    let pids: Vec<u32> = lines.map(|line| line.unwrap().parse().unwrap()).collect();
    assert_eq!(pids.iter().filter(|&&pid| is_alive(pid)).count(), 2);

    parent.kill().unwrap();
    parent.wait().unwrap();
    eventually(|| !pids.iter().any(|&pid| is_alive(pid)));
}
