//! Loading a running network from several places, and auditing it afterwards.

mod driver;

use std::{collections::BTreeSet, fs, net::Ipv4Addr, thread};

use driver::{SMALL, Workspace};
use tidewater_deploy::{Shape, Topology};
use tidewater_harness::record::Record;
use tidewater_net::NodeName;

#[test]
fn two_shares_of_a_load_pass_the_audit_together_and_neither_is_the_whole() {
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    let scenario = "network.ledgers = 2
        traffic = { accounts = 200, refused = 0.1, invalid = 0.1 }
        phase = [{ seconds = 2, rate = 100 }]";
    fs::write(workspace.path("light.toml"), scenario).unwrap();
    let play =
        |share| workspace.run(&format!("load light.toml --share {share} --of 2 --record {share}"));
    thread::scope(|scope| {
        scope.spawn(|| play(0));
        play(1);
    });

    assert_eq!(workspace.run("audit 0 1 --whole")["audit"]["replicas"], 8);
    assert_eq!(workspace.run("audit 0")["passed"], true);
    let (passed, result) = workspace.attempt("audit 0 --whole");
    assert!(!passed && result["audit"]["violations"][0]["promise"] == "nothing_else", "{result}");
}

#[test]
fn a_ledger_whose_clocks_are_five_minutes_fast_is_timed_as_if_they_were_right() {
    const FAST_US: u64 = 300_000_000;
    let workspace = Workspace::new();
    let shape = Shape { ledgers: 2, replicas: 4, validators: 4, relayers: 1, accounts: 200 };
    let topology =
        Topology { timings: true, ..Topology::local(shape, Ipv4Addr::LOCALHOST.into()).unwrap() };
    let host =
        tidewater_deploy::init(&topology, &workspace.path(".tidewater")).unwrap().local().unwrap();
    let _up = workspace.up("");
    let scenario = "network.ledgers = 2
        traffic.accounts = 200
        phase = [{ seconds = 3, rate = 100 }]";
    fs::write(workspace.path("light.toml"), scenario).unwrap();
    workspace.run("load light.toml --record record");

    let audit = |fast_us| {
        let mut record = Record::load(&workspace.path("record")).unwrap();
        let mut line = String::from("audit skewed --timings");
        for (ledger, replica) in
            record.clocks.iter().map(|it| (it.ledger, it.replica)).collect::<BTreeSet<_>>()
        {
            let skewed = |time: &str| time.parse::<u64>().unwrap() + fast_us * u64::from(ledger.0);
            let noted =
                fs::read_to_string(host.timings(NodeName::Replica(ledger, replica))).unwrap();
            let lines =
                noted.lines().filter_map(|line| match Vec::from_iter(line.split(' '))[..] {
                    [height, decided, stored] => {
                        Some(format!("{height} {} {}\n", skewed(decided), skewed(stored)))
                    }
                    _ => None,
                });
            let file = format!("ledger-{ledger}-{replica}.timings");
            fs::write(workspace.path(&file), String::from_iter(lines)).unwrap();
            line += &format!(" {file}");
        }
        record.clocks.iter_mut().for_each(|it| it.said_us += fast_us * u64::from(it.ledger.0));
        record.save(&workspace.path("skewed")).unwrap();
        workspace.run(&line)
    };
    let (right, fast) = (audit(0), audit(FAST_US));
    let (latency, error_ms) = (&right["latency"], right["clock_error_ms"].as_f64().unwrap());
    assert_eq!(latency["final_to_applied"]["count"], latency["end_to_end"]["count"]);
    assert_eq!(fast["clock_error_ms"], error_ms);
    let longest_ms = |stage: &str| fast["latency"][stage]["max_ms"].as_f64().unwrap();
    assert!(longest_ms("final_to_applied") > 0.0);
    assert!(longest_ms("final_to_applied") <= longest_ms("end_to_end") + error_ms, "{fast}");
    assert!(longest_ms("send_to_final") <= longest_ms("end_to_end") + error_ms, "{fast}");
    workspace
        .assert_fails("audit record --timings ledger-2-0.timings", "never told the load the time");
}
