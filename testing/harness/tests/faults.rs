//! The fault player, over processes that only write down how they were started.

use std::fs;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tidewater_deploy::{Host, Shape, Topology, init};
use tidewater_harness::faults::{Binaries, FaultInjector, Report};
use tidewater_harness::scenario::Scenario;
use tidewater_harness::seed::Seed;
use tidewater_net::NodeName::{self, Validator};

const SHAPE: Shape = Shape { ledgers: 2, replicas: 1, validators: 4, relayers: 1, accounts: 2 };

const NODE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/faults/node.sh");

struct Run {
    injector: FaultInjector,
    host: Host,
    _folder: TempDir,
}

impl Run {
    fn of(faults: &str) -> Self {
        let text = format!("fault = [{faults}]\nphase = [{{ name = 'x', seconds = 9, rate = 1 }}]");
        let scenario = text.parse::<Scenario>().expect("a scenario");
        let folder = tempfile::tempdir().expect("a folder");
        let topology = Topology::local(SHAPE, Ipv4Addr::LOCALHOST.into()).expect("ports");
        let dir = init(&topology, folder.path()).expect("a site");
        let binaries = Binaries { tidewater: NODE.into(), harness: NODE.into() };
        let injector =
            FaultInjector::prepare(&dir, &binaries, &scenario, Seed(0)).expect("a player");
        Self { injector, host: dir.local().expect("a host"), _folder: folder }
    }

    fn play(&self) -> Report {
        self.injector.play(Instant::now());
        eventually(|| self.injector.open_faults() == 0);
        self.injector.report()
    }

    fn last_start(&self, name: NodeName) -> String {
        let log = fs::read_to_string(self.host.log(name)).expect("a log");
        log.lines().last().unwrap_or_default().trim().into()
    }
}

fn eventually(claim: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !claim() {
        assert!(Instant::now() < deadline, "the condition did not hold before the timeout");
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn a_killed_attacker_returns_as_one_and_a_reformed_one_returns_honest() {
    let run = Run::of(
        "{ at = 0, do = 'byzantine', who = ['validator/0'], behaviour = ['silent'] },
         { at = 0.1, seconds = 0.1, do = 'kill', who = ['validator/0'] },
         { at = 0, seconds = 0.2, do = 'byzantine', who = ['validator/1'], behaviour = ['silent'] }",
    );
    run.play();
    eventually(|| run.last_start(Validator(0)) == "attack silent");
    eventually(|| run.last_start(Validator(1)) == "validator");
    eventually(|| run.injector.report().counters[&Validator(0)].contains_key("withheld"));
    assert!(!run.injector.is_honest(Validator(1)) && run.injector.is_honest(Validator(2)));
}

#[test]
fn an_attacker_that_did_nothing_and_a_process_that_died_are_violations() {
    let run = Run::of(
        "{ at = 0, do = 'byzantine', who = ['validator/0..1'], behaviour = ['slow', 'flood'] }",
    );
    run.play();
    let holds = |words| run.injector.report().violations.iter().any(|it| it.contains(words));
    eventually(|| holds("validator/0 was to attack (slow)") && holds("validator/1 died"));
}

#[test]
fn a_disk_is_kept_or_emptied_as_the_fault_says() {
    let run = Run::of(
        "{ at = 0, seconds = 0.1, do = 'kill', who = ['validator/0'] },
         { at = 0, seconds = 0.1, do = 'kill', who = ['validator/1'], disk = 'empty' },
         { at = 0.1, seconds = 0.1, do = 'kill', who = ['validator/2'], disk = 'stale' }",
    );
    let journals = [0, 1, 2].map(|number| run.host.data(Validator(number)).join("journal"));
    journals.iter().for_each(|journal| fs::create_dir_all(journal).unwrap());
    assert_eq!(run.play().violations, [""; 0]);
    assert_eq!(journals.map(|journal| journal.exists()), [true, false, true]);
}

#[test]
fn recovery_is_timed_only_from_an_end_that_leaves_the_network_able_to_deliver() {
    let run = Run::of(
        "{ at = 0, seconds = 0.1, do = 'kill', who = ['validator/0'] },
         { at = 0, seconds = 0.3, do = 'partition', who = ['ledger/1'] },
         { at = 0, do = 'pause', who = ['validator/3'] }",
    );
    let report = run.play();
    assert_eq!(report.recoveries_us, [report.episodes[1].ended_us.unwrap()]);
    eventually(|| !run.injector.is_up(Validator(3)));
    run.injector.heal();
    assert!(SHAPE.nodes(&[]).into_iter().all(|name| run.injector.is_up(name)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_byzantine_from_the_start_has_started_before_the_clock_does() {
    let run = Run::of(
        "{ at = 0, do = 'byzantine', who = ['relayer/0'], behaviour = ['replay'] },
         { at = 1, do = 'byzantine', who = ['validator/0'], behaviour = ['silent'] }",
    );
    run.injector.prepare_attackers().await.unwrap();
    assert_eq!(run.last_start(NodeName::Relayer(0)), "attack replay");
    assert_eq!(Vec::from_iter(run.injector.report().byzantine.into_keys()), [NodeName::Relayer(0)]);
}
