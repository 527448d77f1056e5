//! A scenario on several hosts, all of them on this machine.

mod driver;

use std::fs;
use std::time::SystemTime;

use driver::{Up, Workspace, eventually, free_run_of_ports};
use serde_json::Value;
use tidewater_deploy::Shape;

const SCENARIO: &str = "network = { ledgers = 2, replicas = 1, validators = 4, relayers = 2 }
    traffic.accounts = 100
    phase = [{ seconds = 4, rate = 100 }]
    fault = [
        { at = 0, do = 'byzantine', who = ['validator/3'], behaviour = ['silent'] },
        { at = 1, seconds = 1, do = 'kill', who = ['relayer/0..1'] },
    ]
    expect = { evidence = 0, cores = 0.0001 }";

fn workspace(scenario: &str) -> Workspace {
    let shape = Shape { ledgers: 2, replicas: 1, validators: 4, relayers: 2, accounts: 100 };
    let (workspace, port) = (Workspace::new(), free_run_of_ports(shape));
    let host = |name, port, nodes| {
        format!(
            "[[host]]\nname = '{name}'\naddress = '127.0.0.1'\nfirst_port = {port}\nnodes = [{nodes}]\n"
        )
    };
    let topology = [
        "single_copy = true\n".into(),
        host("north", port, "'ledger/0/0', 'validator/0..1', 'relayer/0'"),
        host("south", port + 8, "'ledger/1/0', 'validator/2..3', 'relayer/1'"),
        host("load-0", port, ""),
        host("load-1", port, ""),
    ];
    fs::write(workspace.path("topology.toml"), topology.concat()).expect("a writable folder");
    fs::write(workspace.path("scenario.toml"), scenario).expect("a writable folder");
    workspace
}

fn attempt(workspace: &Workspace, line: &str) -> Value {
    let output = workspace.harness_command(&format!("hosts {line} --json")).output();
    serde_json::from_slice(&output.expect("the harness runs").stdout).expect("JSON")
}

fn results(workspace: &Workspace, host: &str) -> std::io::Result<String> {
    fs::read_to_string(workspace.path(format!(".tidewater/results/{host}.json")))
}

/// Plays the parts of `hosts`, which have `run_up_s` to get ready. Returns their processes once each has
/// written its results.
fn play(workspace: &Workspace, hosts: &[&str], run_up_s: u64) -> Vec<Up> {
    let start = SystemTime::UNIX_EPOCH.elapsed().expect("a clock").as_secs() + run_up_s;
    let playing = Vec::from_iter(hosts.iter().map(|host| {
        let mut play = workspace.harness_command(&format!("hosts play {host} --start-at {start}"));
        play.env("TIDEWATER_BIN", env!("CARGO_BIN_EXE_e2e_tidewater"));
        Up::of(play.spawn().expect("the harness runs"))
    }));
    hosts.iter().for_each(|host| eventually(|| results(workspace, host).is_ok()));
    playing
}

/// The report, once every host's results are from after the load.
fn judge(workspace: &Workspace) -> Value {
    let mut report = Value::Null;
    eventually(|| {
        report = attempt(workspace, "judge");
        !report["error"].to_string().contains("copy them again")
    });
    report
}

#[test]
fn each_host_plays_its_own_faults_and_the_judge_adds_them_up() {
    let (workspace, hosts) = (workspace(SCENARIO), ["north", "south", "load-0", "load-1"]);
    let plan = attempt(&workspace, "prepare scenario.toml topology.toml");
    assert_eq!(plan["loads"], serde_json::json!(hosts[2..]), "{plan}");
    assert!(attempt(&workspace, "judge")["error"].to_string().contains("north.json from north"));

    let _playing = play(&workspace, &hosts, 30);
    eventually(|| results(&workspace, "south").is_ok_and(|it| !it.contains("did nothing")));

    let report = judge(&workspace);
    assert_eq!(report["audit_clean"], true, "{report:#}");
    let [missed] = &report["violations"].as_array().unwrap()[..] else { panic!("{report:#}") };
    assert!(missed.as_str().unwrap().starts_with("cores is"), "{missed}");
    assert!(report["load"]["applied"].as_u64() > Some(280), "{report:#}");
    assert_eq!(report["latency"]["final_to_applied"]["count"], report["load"]["applied"]);
    assert_eq!(report["faults"]["byzantine"]["validator/3"], "silent");
    assert_eq!(report["faults"]["episodes"][1]["who"].as_array().unwrap().len(), 2);
    assert!(report["recovery_s"].is_number());

    let report = attempt(&workspace, "judge --interrupted north");
    assert!(report["violations"].to_string().contains("north was never interrupted"));
}

/// The primary has a host to itself, and its agent's host promotes a standby on a third.
#[test]
fn hosts_fail_a_database_over_and_are_judged_after_they_have_stopped() {
    let workspace = workspace(
        "network = { ledgers = 2, kinds = ['postgres'], standbys = 2, replicas = 1, mirrors = true, gateways = 1, validators = 4, relayers = 2 }
         traffic = { accounts = 100, lane_skew = 0, pipelined = true, refused = 0.05 }
         phase = [{ seconds = 4, rate = 100 }]
         fault = [{ at = 1, seconds = 1, do = 'failover', who = ['ledger/0'] }]",
    );
    let port = free_run_of_ports(Shape {
        ledgers: 2,
        replicas: 1,
        validators: 1,
        relayers: 1,
        accounts: 1,
    });
    let [primary, first, second, gateway] = [0, 1, 2, 3].map(|offset| port + offset);
    let servers = format!(
        "gateways = ['south:{gateway}']\ndatabases.0 = ['load-1:{primary}', 'south:{first}', 'south:{second}']"
    );
    fs::write(workspace.path("servers.toml"), servers).unwrap();
    let unplaced = attempt(&workspace, "prepare scenario.toml topology.toml");
    assert!(unplaced["error"].to_string().contains("--servers places 0"), "{unplaced}");
    let plan = attempt(&workspace, "prepare scenario.toml topology.toml --servers servers.toml");
    assert_eq!(plan["loads"], serde_json::json!(["load-0"]), "{plan}");

    let playing = play(&workspace, &["north", "south", "load-0", "load-1"], 75);
    for (host, ledger) in [("north", 0), ("south", 1)] {
        assert_eq!(
            attempt(&workspace, &format!("survey {host}"))["ledgers"],
            serde_json::json!([ledger])
        );
    }
    judge(&workspace);
    drop(playing);
    let report = attempt(&workspace, "judge");
    assert_eq!(report["passed"], true, "{report:#}");
    assert!(report["load"]["applied"].as_u64() > Some(280), "{report:#}");
    for figure in ["recovery_s", "sql_p99_ms", "http_p99_ms"] {
        assert!(report[figure].is_number(), "{figure}: {report:#}");
    }
}

#[test]
fn a_scenario_that_the_hosts_cannot_play_is_refused_with_the_reason() {
    let refusal = |scenario: String| {
        attempt(&workspace(&scenario), "prepare scenario.toml topology.toml")["error"].to_string()
    };
    let larger = refusal(SCENARIO.replace("validators = 4", "validators = 5"));
    assert!(larger.contains("the topology has no validator/4"), "{larger}");
    let cut = refusal(SCENARIO.replace("'kill'", "'partition'"));
    assert!(cut.contains("only on one machine"), "{cut}");
}
