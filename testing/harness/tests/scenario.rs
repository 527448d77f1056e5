//! The scenario format: what it accepts, and how it names a mistake.

use std::{fs, path::Path, time::Duration};

use tidewater_harness::{
    load::{Options, Schedule},
    scenario::{Behaviour, Scenario},
    seed::Seed,
};
use tidewater_net::NodeName;
use tidewater_protocol::LedgerId;

const PHASE: &str = "[[phase]]\nseconds = 60\nrate = 100\n";

fn after_a_phase(rest: &str) -> String {
    format!("{PHASE}{rest}")
}

#[test]
fn every_shipped_scenario_is_valid() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../scenarios");
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.extension().is_some_and(|extension| extension == "toml") {
            let parsed = fs::read_to_string(&path).unwrap().parse::<Scenario>();
            assert!(parsed.is_ok(), "{}: {parsed:?}", path.display());
        }
    }
}

#[test]
fn a_phase_overrides_the_traffic_table_which_overrides_the_defaults() {
    let text = format!("[traffic]\nbatch = 5\npolls = 2\n{PHASE}batch = 7\nto = [5]\n{PHASE}");
    let scenario: Scenario = text.parse().unwrap();
    let [first, second] = [0, 1].map(|index| &scenario.phases[index].traffic);
    assert_eq!((first.batch, first.polls, first.lanes().count()), (7, 2.0, 5));
    assert_eq!((second.batch, second.refused, second.lanes().count()), (5, 0.002, 30));
}

#[test]
fn a_mistake_names_its_line() {
    let fault = "[[fault]]\nat = 1\n";
    let cases = [
        "colour = 3".to_owned(),
        "accounts = 3".into(),
        "refused = 1.5".into(),
        "refused = nan".into(),
        "batch = 0".into(),
        "to = [6]".into(),
        format!("{fault}do = \"join\"\nwho = [\"ledger/0\"]"),
        format!("{fault}do = \"join\"\nkind = \"paper\""),
        format!("{fault}do = \"join\"\n{PHASE}to = [7]"),
        format!("{fault}do = \"kill\""),
        "from = [2]\nto = [2]".into(),
        "mix = { transfer = 0.5 }".into(),
        "payload = { median = 64, p99 = 8 }".into(),
        "payload = { max = 1_048_577 }".into(),
        "[network]\nledgers = 1".into(),
        "[network]\nvalidators = -4".into(),
        "[expect]\np98_ms = 4".into(),
        "[expect]\nrate = \"fast\"".into(),
        format!("{fault}who = [\"relayer/0\"]\ndo = \"explode\""),
        format!("{fault}who = [\"relayer/0\"]\ndo = \"delay\""),
        format!("{fault}do = \"kill\"\nwho = [\"validator/0..40\"]"),
        format!("{fault}do = \"kill\"\nwho = [\"validator/5..2\"]"),
        format!("{fault}do = \"kill\"\nwho = [\"ledger/0/4\"]"),
        format!("{fault}do = \"kill\"\nwho = [\"ledger/0\"]\npick = 5"),
        format!("{fault}do = \"kill\"\nwho = [\"ledger/0\"]\nms = 5"),
        format!("{fault}do = \"rotate\"\nwho = [\"ledger/0\"]"),
        format!("{fault}do = \"byzantine\"\nwho = [\"ledger/0\"]\nbehaviour = [\"nibble\"]"),
        format!("{fault}do = \"failover\"\nwho = [\"ledger/0\"]"),
        format!("{fault}do = \"kill\"\nwho = [\"ledger/0\"]\nbusiest = true"),
        format!("{fault}do = \"kill\"\npick = 1\nbusiest = true\nwho = [\"relayer/0\"]"),
        format!("{fault}do = \"kill\"\nwho = [\"ledger/0\"]\ncomes_back = true"),
        "[[fault]]\ndo = \"pause\"\nwho = [\"ledger/0\"]\nat = 61".into(),
    ];
    for text in cases.iter().map(|case| after_a_phase(case)) {
        let mistake = text.parse::<Scenario>().unwrap_err();
        assert_eq!(mistake.line, text.lines().count(), "{text}\n{mistake}");
    }
}

#[test]
fn what_means_nothing_on_a_database_is_a_mistake() {
    let network = "network.kinds = ['postgres']\n";
    let fault = |keys: &str, who: &str| {
        format!("{network}{PHASE}[[fault]]\nat = 1\n{keys}\nwho = ['{who}']")
    };
    let cases = [
        (fault("do = 'kill'\ndisk = 'empty'", "chain/0").replace("postgres", "evm"), "no restore"),
        (
            fault("do = 'partition'", "chain/0").replace("postgres", "evm"),
            "only through its sealers",
        ),
        (after_a_phase("[network]\nkinds = ['connector']"), "third party"),
        (
            after_a_phase("[network]\nledgers = 2\nkinds = ['postgres', 'postgres', 'postgres']"),
            "only 2",
        ),
        (format!("{network}{PHASE}from = [0]\nmix = {{ call = 1 }}"), "calls need"),
        (fault("do = 'kill'", "ledger/0/1"), "has no ledger/0/1"),
        (fault("do = 'kill'", "database/1"), "has no database/1"),
        (fault("do = 'kill'\ndisk = 'empty'", "ledger/0..1"), "repair"),
        (fault("do = 'byzantine'\nbehaviour = ['lie']", "ledger/0"), "Byzantine"),
        (fault("do = 'capture'\nbehaviour = ['mint']", "ledger/0"), "Byzantine"),
        (fault("do = 'abuse'\nbehaviour = ['junk']\nrate = 1", "ledger/0"), "hostile"),
        (fault("do = 'throttle'\nsync_ms = 5", "ledger/0"), "sync_ms"),
        (fault("do = 'partition'", "database/0"), "through its agent"),
        (fault("do = 'failover'", "ledger/0"), "needs `standbys`"),
        (fault("do = 'failover'", "ledger/0/0"), "only a PostgreSQL database"),
    ];
    for (text, words) in cases {
        let mistake = text.parse::<Scenario>().unwrap_err();
        assert_eq!(mistake.line, text.lines().count(), "{text}\n{mistake}");
        assert!(mistake.to_string().contains(words), "{text}\n{mistake}");
    }
    let picked: Scenario = fault("do = 'kill'\npick = 1", "ledger/0").parse().unwrap();
    assert_eq!(picked.episodes(Seed(1))[0].who.len(), 2, "the agent and its database");
}

#[test]
fn a_fault_may_name_the_validators_that_a_rotation_brings_in() {
    let text = |last| {
        after_a_phase(&format!(
            "[[fault]]\nat = 1\ndo = \"rotate\"\nwho = [\"validator/0..2\"]\n\
             [[fault]]\nat = 9\ndo = \"kill\"\nwho = [\"validator/{last}\"]"
        ))
    };
    assert!(text(42).parse::<Scenario>().is_ok());
    assert!(text(43).parse::<Scenario>().is_err());
}

#[test]
fn a_repeated_fault_draws_afresh_and_a_seed_repeats_the_draws() {
    let text = after_a_phase(
        "[[fault]]\nat = 10\nseconds = 5\nevery = 25\ndo = \"byzantine\"\n\
         who = [\"validator/0..39\"]\npick = 3\nbehaviour = [\"slow\", \"forge\"]",
    );
    let scenario: Scenario = text.parse().unwrap();
    let episodes = scenario.episodes(Seed(7));
    assert_eq!(episodes, scenario.episodes(Seed(7)));
    let [first, second] = &episodes[..] else { panic!("{episodes:?}") };
    assert_eq!(second.end, Some(Duration::from_secs(40)));
    assert_ne!(first.who, second.who);
    let dealt: Vec<_> = first.attackers().map(|(_, behaviour)| behaviour).collect();
    assert_eq!(dealt, [Behaviour::Slow, Behaviour::Forge, Behaviour::Slow]);
}

#[test]
fn the_busiest_database_is_the_one_that_sends_most_and_its_failover_spares_its_agent() {
    let scenario: Scenario =
        "network = { ledgers = 4, kinds = ['postgres', 'postgres', 'postgres'], standbys = 1 }
         traffic = { accounts = 40, lane_skew = 2 }
         phase = [{ seconds = 1, rate = 20_000 }]
         fault = [{ at = 0, do = 'failover', who = ['ledger/0..2'], pick = 1, busiest = true }]"
            .parse()
            .unwrap();
    for seed in (0..8).map(Seed) {
        let mut sent = [0; 4];
        Schedule::new(&scenario, &Options::new(seed))
            .for_each(|it| sent[usize::from(it.source)] += 1);
        let busiest = LedgerId((0..3).max_by_key(|&it| sent[usize::from(it)]).unwrap());
        assert_eq!(scenario.episodes(seed)[0].who, [NodeName::Database(busiest)], "{sent:?}");
    }
}

#[test]
fn every_random_scenario_is_valid() {
    use tidewater_harness::scenario::{Scale, random};
    for text in (0..500).flat_map(|it| [Scale::FULL, Scale::SMALL].map(|s| random(Seed(it), s))) {
        let parsed = text.parse::<Scenario>();
        assert!(parsed.is_ok(), "{text}\n{parsed:?}");
    }
}
