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

#[test]
fn each_host_plays_its_own_faults_and_the_judge_adds_them_up() {
    let (workspace, hosts) = (workspace(SCENARIO), ["north", "south", "load-0", "load-1"]);
    let plan = attempt(&workspace, "prepare scenario.toml topology.toml");
    assert_eq!(plan["loads"], serde_json::json!(hosts[2..]), "{plan}");
    assert!(attempt(&workspace, "judge")["error"].to_string().contains("north.json from north"));

    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 30;
    let _playing = hosts.map(|host| {
        let mut play = workspace.harness_command(&format!("hosts play {host} --start-at {start}"));
        play.env("TIDEWATER_BIN", env!("CARGO_BIN_EXE_e2e_tidewater"));
        Up::of(play.spawn().unwrap())
    });
    let results =
        |host| fs::read_to_string(workspace.path(format!(".tidewater/results/{host}.json")));
    hosts.into_iter().for_each(|host| eventually(|| results(host).is_ok()));
    eventually(|| results("south").is_ok_and(|it| !it.contains("did nothing")));

    let mut report = Value::Null;
    eventually(|| {
        report = attempt(&workspace, "judge");
        !report["error"].to_string().contains("copy them again")
    });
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
