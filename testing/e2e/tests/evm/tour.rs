//! The tour of docs/building/evm.md, typed into a shell as it stands there.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::Value;
use tidewater_deploy::Shape;

use crate::driver::{self, LONG_TIMEOUT, Up, Workspace, holds_in_time};
use crate::test_chain::free_port;

const PAGE: &str = include_str!("../../../../docs/building/evm.md");

/// The contents of each block of code in this `language`.
fn blocks<'a>(text: &'a str, language: &str) -> Vec<&'a str> {
    let blocks = text.split("```").skip(1).step_by(2);
    blocks.filter_map(|it| it.strip_prefix(language)?.strip_prefix('\n')).collect()
}

/// A shell that runs `line` with the variables that earlier lines have set.
fn shell(workspace: &Workspace, line: &str) -> Command {
    let solc = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../crates/ledgers/evm/contracts/tools/solc.cjs");
    let mut shell = Command::new("bash");
    shell.args(["-c", &format!("set -ae; . ./variables; {line}; export -p >variables")]);
    shell.current_dir(workspace.path("")).env_remove("TIDEWATER_DIR");
    shell.env("FOUNDRY_SOLC", solc).env("FOUNDRY_OFFLINE", "true");
    shell
}

/// Types each `$` line of `text`. One that ends in `&` runs until the end. In the lines shown under
/// another, `...` stands for anything.
fn type_in(workspace: &Workspace, text: &str) {
    std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_e2e_tidewater"), workspace.path("tidewater"))
        .unwrap();
    // The compiler is in the folder into which test.sh has installed forge.
    let variables = "PATH=$PWD:$PATH NODE_PATH=$(dirname $(command -v forge))/../evm/node_modules";
    fs::write(workspace.path("variables"), variables).unwrap();
    let steps =
        Vec::from_iter(blocks(text, "console").into_iter().flat_map(|it| it[2..].split("\n$ ")));
    assert!(steps.len() > 5);
    let mut running = Vec::new();
    for (line, shown) in steps.into_iter().map(|it| it.split_once('\n').unwrap_or((it, ""))) {
        if let Some(line) = line.strip_suffix(" &") {
            running.insert(0, start(workspace, line));
            continue;
        }
        let line = line.replace("--wait", &format!("--wait {LONG_TIMEOUT}"));
        let only_reads =
            ["status", "notices", "positions", "health"].iter().any(|it| line.contains(it));
        let (mut printed, mut is_as_shown) = (String::new(), false);
        holds_in_time(|| {
            let output = shell(workspace, &line).output().unwrap();
            printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into();
            let mut parts = shown.lines().flat_map(|it| it.split("..."));
            is_as_shown = output.status.success() && parts.all(|it| printed.contains(it));
            is_as_shown || !only_reads
        });
        assert!(is_as_shown, "`{line}` printed\n{printed}\nand not\n{shown}");
    }
}

/// Starts `tidewater up` or anvil, and waits until it is ready.
fn start(workspace: &Workspace, line: &str) -> Up {
    let Some((_, port)) = line.rsplit_once("--port ") else {
        return Workspace::start(shell(workspace, &format!("exec {line} --json")));
    };
    let process = shell(workspace, &format!("exec {line}")).stdout(Stdio::null()).spawn().unwrap();
    let anvil = Up { process, ready: Value::Null };
    driver::eventually(|| std::net::TcpStream::connect(format!("127.0.0.1:{port}")).is_ok());
    anvil
}

#[test]
fn payments_and_a_contracts_reply_go_as_the_page_shows() {
    let (workspace, (local, _)) = (Workspace::new(), PAGE.split_once("## Your own chain").unwrap());
    fs::write(workspace.path("Echo.sol"), blocks(local, "solidity")[0]).unwrap();
    type_in(&workspace, local);
}

#[test]
fn a_chain_of_ones_own_is_deployed_as_the_page_shows() {
    let shape = Shape { ledgers: 2, replicas: 1, validators: 4, relayers: 1, accounts: 20 };
    let text = PAGE.split_once("## Your own chain").unwrap().1;
    let text = text.replace(
        "first_port = 7100",
        &format!("first_port = {}", driver::free_run_of_ports(shape)),
    );
    let port = free_port();
    let text = text
        .replace(":8545", &format!(":{port}"))
        .replace("--port 8545", &format!("--port {port}"));
    let workspace = Workspace::new();
    fs::write(workspace.path("topology.toml"), blocks(&text, "toml")[0]).unwrap();
    type_in(&workspace, &text);
}
