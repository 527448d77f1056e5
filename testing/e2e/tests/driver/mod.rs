//! Drives the real binary as a user would, in a folder of its own.

#![allow(dead_code, reason = "each test file uses its own part")]

use std::io::{BufRead, BufReader, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tidewater_deploy::{Host, NetworkDir, Shape, Topology};
use tidewater_net::NodeName;

pub const SMALL: &str = "--ledgers 2 --validators 4 --relayers 1 --accounts 200";
/// What each funded account starts with, in minor units.
pub const OPENING_BALANCE: u64 = 1_000_000_000_000;
/// Long enough for the slowest machine: no test here measures speed.
pub const LONG_TIMEOUT: &str = "--timeout 180";
const TIMEOUT: Duration = Duration::from_secs(180);
/// Whether [`Workspace::run`] repeats reads. The tests of `accountability` are about who is blamed.
/// In all others, a read that gets no answer is a failure.
const REPEATS_READS: bool = matches!(env!("CARGO_CRATE_NAME").as_bytes(), b"accountability");
/// The commands that change nothing in the network.
const READS: [&str; 7] =
    ["balance", "committee show", "evidence list", "lanes", "notices", "proof", "status"];

/// A user's working folder.
pub struct Workspace(TempDir);

/// A running `tidewater up`. Dropping it stops it.
pub struct Up {
    pub process: Child,
    /// What it printed when it was ready.
    pub ready: Value,
}

impl Workspace {
    pub fn new() -> Self {
        Self(tempfile::tempdir().expect("a folder"))
    }

    pub fn path(&self, file: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(file)
    }

    /// The network that `up` made here.
    pub fn network_dir(&self) -> NetworkDir {
        NetworkDir::open(self.path(".tidewater")).expect("a network")
    }

    pub fn host(&self) -> Host {
        self.network_dir().local().expect("a local network")
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_e2e_tidewater"));
        command.args(line.split_whitespace()).current_dir(&self.0).env_remove("TIDEWATER_DIR");
        command.env("TIDEWATER_HARNESS", env!("CARGO_BIN_EXE_e2e_harness"));
        command
    }

    /// A command of the harness's binary that `tidewater` does not forward, such as `attack`.
    pub fn harness_command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_e2e_harness"));
        command.args(line.split_whitespace()).current_dir(&self.0);
        command
    }

    /// Runs a command with `--json`: whether it succeeded, and the one object that it printed.
    pub fn attempt(&self, line: &str) -> (bool, Value) {
        let output = self.command(line).arg("--json").output().expect("the binary runs");
        let printed = serde_json::from_slice(&output.stdout);
        let log = String::from_utf8_lossy(&output.stderr);
        (output.status.success(), printed.unwrap_or_else(|_| panic!("`{line}`: no JSON\n{log}")))
    }

    /// The result of a command that must succeed. With [`REPEATS_READS`], one that only reads is
    /// repeated while too few nodes answer in time, which is a true answer on a slow machine.
    pub fn run(&self, line: &str) -> Value {
        let may_repeat = REPEATS_READS && READS.iter().any(|read| line.starts_with(read));
        let (mut succeeded, mut result) = (false, Value::Null);
        holds_in_time(|| {
            (succeeded, result) = self.attempt(line);
            !(may_repeat && is_no_answer(result["error"].as_str().unwrap_or_default()))
        });
        assert!(succeeded, "`{line}` failed: {result}");
        result
    }

    /// Repeats a command for as long as its result says that it `cannot_tell`, and returns the
    /// first other result, right or wrong.
    #[track_caller]
    pub fn definite(&self, line: &str, cannot_tell: impl Fn(&Value) -> bool) -> Value {
        let mut last = Value::Null;
        let is_definite = holds_in_time(|| {
            last = self.attempt(line).1;
            !(cannot_tell(&last) || is_no_answer(last["error"].as_str().unwrap_or_default()))
        });
        assert!(is_definite, "`{line}` never gave a definite answer. Its last result: {last}");
        last
    }

    /// One governor of `ledger` takes a `step` of the recovery in plan.toml, and adopts every other ledger's.
    pub fn govern(&self, step: &str, ledger: u16, governor: u16) -> Value {
        let mut line = format!("recovery {step} plan.toml {LONG_TIMEOUT}");
        if step == "adopt" {
            self.network_dir().network().ledgers().for_each(|it| line += &format!(" --from {it}"));
        }
        line += &format!(" --key .tidewater/faucet/governor-{ledger}-{governor}.key");
        let (succeeded, result) = self.attempt(&line);
        let mut lanes = result["lanes"].as_array().into_iter().flatten();
        let is_done = lanes.all(|it| it["stage"] != "unanswered" && it["stage"] != "unrecovered");
        assert_eq!(succeeded, is_done, "`{line}`: {result}");
        result
    }

    /// Gives a ledger its operator's word, once it waits for one.
    pub fn vouch(&self, ledger: u16) {
        self.wait_for(&format!("vouch --ledger {ledger}"), "/missing", 0);
    }

    /// Runs `postgres replay` or `postgres open-gate` on the server that `up` has for a ledger.
    pub fn run_on_database(&self, command: &str, ledger: u16) {
        let host = self.host();
        let url_file = host.folder().join(format!("keys/ledger-{ledger}-0.url"));
        let url = std::fs::read_to_string(&url_file).expect("the ledger is a database");
        let server = url.trim().split(['@', '?']).nth(1).expect("the URL has a login");
        let mut command = self.command(&format!("postgres {command} --server {server} --config"));
        command.arg(host.folder().join(format!("ledger-{ledger}-0.toml")));
        let output = command.arg("--url-file").arg(url_file).output().expect("the program starts");
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }

    /// Sends something, and waits until it is applied.
    pub fn send(&self, what: &str) -> Value {
        self.run(&format!("send {what} --wait {LONG_TIMEOUT}"))
    }

    /// Checks that a command fails, and says these words.
    pub fn assert_fails(&self, line: &str, words: &str) {
        let (succeeded, result) = self.attempt(line);
        let said = result["error"].as_str().unwrap_or_default();
        assert!(!succeeded && said.contains(words), "`{line}` gave {result}");
    }

    /// Repeats a command until `key` in its result is `expected`.
    #[track_caller]
    pub fn wait_for(&self, line: &str, key: &str, expected: impl Into<Value>) {
        let expected = Some(expected.into());
        let mut last = Value::Null;
        let held = holds_in_time(|| {
            last = self.attempt(line).1;
            last.pointer(key) == expected.as_ref()
        });
        assert!(held, "`{line}` never gave {expected:?} at {key}. Its last result: {last}");
    }

    /// The value of a node's metric that has no labels, if the node answers.
    pub fn metric(&self, node: &str, name: &str) -> Option<i64> {
        let mut socket = TcpStream::connect(self.host().metrics(node.parse().ok()?)?).ok()?;
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").ok()?;
        let (text, name) = (std::io::read_to_string(socket).ok()?, format!("tidewater_{name} "));
        text.lines().find_map(|line| line.strip_prefix(&name)?.parse().ok())
    }

    /// Starts `tidewater up`, and waits until it says that it is ready, and for the nodes of a new
    /// local network.
    pub fn up(&self, flags: &str) -> Up {
        let has_run = || self.path(".tidewater/hosts/local/run").exists();
        let had_run = has_run();
        let up = Self::start(self.command(&format!("up --json {flags}")));
        if has_run() && !had_run {
            self.await_first_starts();
        }
        up
    }

    /// Waits until each replica, agent and validator has been ready. `up` waits only for quorums, and
    /// a node that is stopped during its first start has no data to copy, or takes its log for lost.
    fn await_first_starts(&self) {
        let host = self.host();
        // Nobody is ready before the test has started a third party's connector.
        if host.nodes().into_iter().any(|name| host.socket(name).is_some()) {
            return;
        }
        let is_ready = |name| {
            let mut socket = TcpStream::connect(host.metrics(name)?).ok()?;
            socket.write_all(b"GET /readyz HTTP/1.0\r\n\r\n").ok()?;
            Some(BufReader::new(socket).lines().next()?.ok()?.contains(" 200 "))
        };
        for name in host.nodes() {
            if matches!(name, NodeName::Replica(..) | NodeName::Validator(_)) {
                assert!(holds_in_time(|| is_ready(name) == Some(true)), "{name} was never ready");
            }
        }
    }

    /// The same, for a command that the test has prepared.
    pub fn start(mut command: Command) -> Up {
        let process = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn();
        let mut up = Up { process: process.expect("the binary runs"), ready: Value::Null };
        let stdout = up.process.stdout.take().expect("a pipe");
        let line = BufReader::new(stdout).lines().next().expect("a line").expect("text");
        up.ready = serde_json::from_str(&line).expect("JSON");
        assert!(up.ready["error"].is_null(), "{command:?} failed: {line}");
        up
    }
}

impl Up {
    /// Any process that runs nodes until it is told to end.
    pub fn of(process: std::process::Child) -> Self {
        Self { process, ready: Value::Null }
    }

    /// Its nodes' processes, when it became ready.
    pub fn pids(&self) -> Vec<u64> {
        self.ready["pids"].as_object().expect("pids").values().filter_map(Value::as_u64).collect()
    }
}

impl Drop for Up {
    fn drop(&mut self) {
        if let Ok(None) = self.process.try_wait() {
            signal(self.process.id().into(), Signal::TERM);
            let _ = self.process.wait();
        }
    }
}

/// Whether a command's error says that too few nodes answered for it to tell.
pub fn is_no_answer(error: &str) -> bool {
    let sayings = ["cannot tell whether", "for want of a usable answer", "no ledger answers"];
    sayings.iter().any(|words| error.contains(words))
}

/// Plays a scenario, which must pass, and returns its report.
pub fn play(scenario: &str) -> Value {
    let workspace = Workspace::new();
    std::fs::write(workspace.path("scenario.toml"), scenario).expect("the folder is writable");
    let report = workspace.run("bench scenario.toml --under .");
    assert!(report["passed"] == true, "{report:#}");
    report
}

/// The first of two ports for each node, all in a row, and reserved.
pub fn free_run_of_ports(shape: Shape) -> u16 {
    loop {
        let local = Topology::local(shape, Ipv4Addr::LOCALHOST.into()).expect("ports");
        let places = local.nodes().into_values();
        let ports: Vec<_> = places.flat_map(|it| [it.listen.port(), it.metrics.port()]).collect();
        if ports.is_sorted_by(|port, next| port + 1 == *next) {
            return ports[0];
        }
    }
}

/// Signals a process that this test started.
pub fn signal(pid: u64, signal: Signal) {
    let pid = Pid::from_raw(pid as i32).expect("a process");
    let _ = kill_process(pid, signal);
}

/// An orphan that nobody has reaped yet is dead all the same.
pub fn is_alive(pid: u64) -> bool {
    let ps = Command::new("ps").args(["-o", "stat=", "-p", &pid.to_string()]).output();
    ps.expect("ps runs").stdout.trim_ascii().first().is_some_and(|&state| state != b'Z')
}

#[track_caller]
pub fn eventually(claim: impl FnMut() -> bool) {
    assert!(holds_in_time(claim), "the condition did not hold before the timeout");
}

pub fn holds_in_time(mut claim: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + TIMEOUT;
    while !claim() {
        if Instant::now() >= deadline {
            return false;
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    true
}

/// An amount of euros as the commands and the JSON write it.
pub fn eur(cents: u64) -> String {
    format!("{}.{:02}", cents / 100, cents % 100)
}

/// The euros in the result of `balance`, in cents.
pub fn cents(account: &Value) -> u64 {
    account["balances"]["EUR"]
        .as_str()
        .expect("a balance")
        .replace('.', "")
        .parse()
        .expect("a decimal")
}
