//! The scenarios' honest load against the ledgers' real rate limiter, in block time and with no network.
#![allow(clippy::unwrap_used)]

use std::{fs, path::Path, sync::Arc, thread, time::Duration};

use tidewater_harness::load::{Composer, GovernorSettings, Options, Schedule};
use tidewater_harness::{scenario::Scenario, seed::Seed};
use tidewater_ledger_state::*;
use tidewater_net::{LedgerEntry, Network, NetworkFile, Parameters, ValidatorEntry};
use tidewater_protocol::{Budget, LedgerId, SigningKey, testing::Testnet};

/// The longest time between two blocks that take transactions, on a busy ledger.
const BLOCK_MS: u64 = 152;
/// Each phase is cut short at this time, or after so many messages.
const LONGEST_PHASE: (Duration, f64) = (Duration::from_secs(3), 100_000.0);

fn network(ledgers: u16) -> Network {
    let genesis = Testnet::new(4, ledgers).genesis;
    let ledgers = genesis.register.ledgers().iter().map(|info| LedgerEntry {
        accounts: 0,
        ..LedgerEntry::new(info, std::iter::repeat("127.0.0.1:1".into()))
    });
    let description = NetworkFile {
        rules: Default::default(),
        earlier_changes: Vec::new(),
        archives: Vec::new(),
        addresses: Default::default(),
        open: false,
        access: None,
        clients: Vec::new(),
        relayers: Vec::new(),
        parameters: Parameters::default(),
        ledgers: ledgers.collect(),
        assets: genesis.register.assets().into(),
        validators: ValidatorEntry::join(&genesis.committee, &genesis.addresses),
    };
    Network::new(description).unwrap()
}

/// Plays a scenario's load, with `attacks` offered to every ledger ahead of it in every block, by so many `accounts` in turn.
/// Returns how many honest transactions met a limit, and the bytes a second that attackers got on a ledger's own budget.
fn play(
    mut scenario: Scenario,
    given: &GovernorSettings,
    attacks: &[Action],
    accounts: u64,
) -> (usize, u64) {
    for phase in &mut scenario.phases {
        let for_messages = LONGEST_PHASE.1 / phase.rate.max(phase.ramp_to).max(1.0);
        phase.length = phase.length.min(LONGEST_PHASE.0).min(Duration::from_secs_f64(for_messages));
    }
    let (network, options) = (network(scenario.ledgers()), Options::new(Seed(1)));
    let composer = Composer::new(&network, Arc::new(|_, _| [1; 32]), &scenario, &options);
    let limiter = |ledger| {
        let mut charter =
            LedgerConfig::new((**network.genesis()).clone(), ledger, Default::default());
        charter.limits.budget = given.budget;
        let mut limiter = LedgerState::new(charter).rate_limiter().budgets().clone();
        given.shares.iter().for_each(|share| limiter.set_weight(share.sponsor, share.weight));
        let sign = |(nonce, action): (u64, &Action)| {
            let (account, key) =
                (AccountId(10_000_000 + nonce % accounts), SigningKey::from_seed([1; 32]));
            Transaction::sign(network.id(), ledger, account, nonce, action.clone(), &key).unwrap()
        };
        (limiter, Vec::from_iter((0..).zip(attacks).map(sign)))
    };
    let mut limiters = Vec::from_iter(network.ledgers().map(limiter));
    let admits = |limiter: &mut budget::Limiter, it: &Transaction| {
        limiter.admit(it.account().0, it.costs()).is_ok()
    };
    let (mut time_ms, mut refused, mut hostile_bytes) = (0, 0, 0);
    for draft in Schedule::new(&scenario, &options) {
        while time_ms < draft.due.as_millis() as u64 {
            time_ms += BLOCK_MS;
            for (limiter, attacks) in &mut limiters {
                limiter.advance(BLOCK_MS);
                let admitted = attacks.iter().filter(|it| admits(limiter, it));
                hostile_bytes += admitted.map(|it| it.bytes().len() as u64).sum::<u64>();
            }
        }
        if let Some(transaction) = composer.compose(draft).content.transaction() {
            refused +=
                usize::from(!admits(&mut limiters[usize::from(draft.source)].0, transaction));
        }
    }
    (refused, hostile_bytes * 1000 / time_ms.max(1) / limiters.len() as u64)
}

fn settings(scenario: &Scenario) -> GovernorSettings {
    GovernorSettings::of(scenario, &Options::new(Seed(1)))
}

fn main_job_under_abuse() -> Scenario {
    "phase = [{ seconds = 60, rate = 20_000 }]
    fault = [{ at = 0, do = 'abuse', who = ['ledger/0'], behaviour = ['bulk'], rate = 1 }]"
        .parse()
        .unwrap()
}

fn to_ledgers(destinations: impl Iterator<Item = u16>, payload: Payload) -> Action {
    let order = |destination| SendRequest {
        destination: LedgerId(destination),
        to: AccountId(0).into(),
        expires_ms: None,
        payload: payload.clone(),
    };
    Action::Send(destinations.map(order).collect())
}

#[test]
fn no_shipped_scenarios_honest_load_meets_a_rate_limit() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../scenarios");
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    thread::scope(|scope| {
        for path in paths.filter(|path| path.extension().is_some_and(|it| it == "toml")) {
            let scenario: Scenario = fs::read_to_string(&path).unwrap().parse().unwrap();
            let given = settings(&scenario);
            let (Budget { bytes_per_s, fuel_per_s }, usual) = (given.budget, Budget::default());
            assert!(bytes_per_s >= usual.bytes_per_s && fuel_per_s >= usual.fuel_per_s);
            scope.spawn(move || {
                assert_eq!(play(scenario, &given, &[], 0).0, 0, "{}", path.display())
            });
        }
    });
}

#[test]
fn the_default_budgets_carry_the_main_job() {
    assert_eq!(play(main_job_under_abuse(), &GovernorSettings::default(), &[], 0).0, 0);
}

#[test]
fn the_default_budgets_carry_20_000_ordinary_messages_a_second_on_one_lane() {
    let phase = "phase = [{ seconds = 600, rate = 20_000, from = [0], to = [1] }]";
    let scenario: Scenario = format!("network.default_limits = true\n{phase}").parse().unwrap();
    let usual = settings(&scenario);
    assert_eq!(usual, GovernorSettings::default());
    assert_eq!(play(scenario, &usual, &[], 0).0, 0);
    // Governors would provide four times the load.
    let ample = settings(&phase.parse().unwrap());
    assert!(ample.budget.bytes_per_s / 4 < usual.budget.bytes_per_s, "{ample:?}");
    assert!(ample.budget.fuel_per_s / 4 < usual.budget.fuel_per_s, "{ample:?}");
    assert!(ample.budget.fuel_per_s < ample.budget.bytes_per_s, "its calls queue without a bound");
    assert_eq!(ample.lane_limit, usual.lane_limit);
}

#[test]
fn the_budget_that_governors_would_set_carries_300_000_messages_a_second_on_one_lane() {
    let scenario: Scenario =
        "phase = [{ seconds = 60, rate = 300_000, from = [0], to = [1] }]".parse().unwrap();
    let given = settings(&scenario);
    assert_eq!(play(scenario, &given, &[], 0).0, 0);
}

#[test]
fn fifty_hostile_accounts_get_no_honest_transaction_refused() {
    let actions = [
        to_ledgers(0..4, Payload::Notice { text: vec![0; 320_000].into() }),
        to_ledgers(
            (0..16).map(|n| n % 6),
            Payload::Call { fuel: MAX_FUEL, input: Default::default() },
        ),
        Action::Deploy { code: vec![0; MAX_CODE].into() },
    ];
    let (scenario, attacks) = (main_job_under_abuse(), actions.iter().cycle().take(150).cloned());
    let (weighted, attacks) = (settings(&scenario), Vec::from_iter(attacks));
    // Without weights this holds for a few seconds only, since a sponsor is promised only its share.
    for given in [GovernorSettings { shares: Vec::new(), ..weighted }, weighted] {
        let (refused, hostile_bytes) = play(scenario.clone(), &given, &attacks, 50);
        assert_eq!(refused, 0);
        assert!(
            hostile_bytes < 2 * given.budget.bytes_per_s,
            "{hostile_bytes} against {:?}",
            given.budget
        );
    }
}

/// The honest senders who wait are those without a weight whose one message is large for their share.
#[test]
fn three_thousand_hostile_accounts_get_few_honest_transactions_refused() {
    let attack = |n: u16| {
        let size = 1 << (n % 5);
        let payload = match n % 2 {
            0 => Payload::Call { fuel: 16_000 * size, input: Default::default() },
            _ => Payload::Notice { text: vec![0; 2000 * size as usize].into() },
        };
        to_ledgers(0..6, payload)
    };
    let (scenario, attacks) = (main_job_under_abuse(), Vec::from_iter((0..3000).map(attack)));
    let given = settings(&scenario);
    let (refused, _) = play(scenario, &given, &attacks, 3000);
    assert!(refused < 300, "{refused} of 60,000");
}
