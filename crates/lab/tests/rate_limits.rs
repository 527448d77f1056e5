//! The scenarios' honest load against the ledgers' real rate limiter, in block time and with no network.
#![allow(clippy::unwrap_used)]

use std::{fs, path::Path, sync::Arc, thread, time::Duration};

use tidewater_books::*;
use tidewater_lab::load::{Composer, Options, Schedule, shared_rates};
use tidewater_lab::{scenario::Scenario, seed::Seed};
use tidewater_proof::{Digest, LedgerId, SigningKey, testing::Testnet};
use tidewater_wire::{Description, LedgerInfo, Network, Parameters, ReplicaInfo, ValidatorInfo};

/// The longest time between two blocks that take transactions, on a busy ledger.
const BLOCK_MS: u64 = 152;
/// Each phase is cut short at this time, or after so many messages.
const LONGEST_PHASE: (Duration, f64) = (Duration::from_secs(3), 100_000.0);

fn network(ledgers: u16) -> Network {
    let genesis = Testnet::new(4, ledgers).genesis;
    let replica = |&identity| ReplicaInfo { identity, address: "127.0.0.1:1".into() };
    let ledgers = genesis.ledgers.iter().map(|keys| LedgerInfo {
        accounts: 0,
        keys_digest: Digest::default(),
        max_payload: LedgerInfo::MAX_PAYLOAD,
        governors: keys.governors.clone(),
        governor_quorum: keys.governor_quorum,
        replicas: keys.replicas.iter().map(replica).collect(),
    });
    let description = Description {
        relayers: Vec::new(),
        parameters: Parameters::default(),
        ledgers: ledgers.collect(),
        validators: ValidatorInfo::join(&genesis.committee, &genesis.addresses),
    };
    Network::new(description).unwrap()
}

/// Plays a scenario's load, with `attacks` offered to every ledger ahead of it in every block.
/// Returns how many honest transactions met a limit, and the bytes a second that attackers got on a ledger.
fn play(mut scenario: Scenario, rates: SharedRates, attacks: &[Transaction]) -> (usize, u64) {
    for phase in &mut scenario.phases {
        let for_messages = LONGEST_PHASE.1 / phase.rate.max(phase.ramp_to).max(1.0);
        phase.length = phase.length.min(LONGEST_PHASE.0).min(Duration::from_secs_f64(for_messages));
    }
    let (network, options) = (network(scenario.network.ledgers), Options::new(Seed(1)));
    let composer = Composer::new(&network, Arc::new(|_, _| [1; 32]), &scenario, &options);
    let mut charter = Charter::new((**network.genesis()).clone(), LedgerId(0), Default::default());
    charter.shared_rates = rates;
    let mut limiters = vec![Books::new(charter).rate_limiter().clone(); network.ledgers().len()];
    let (mut time_ms, mut refused, mut hostile_bytes) = (0, 0, 0);
    for draft in Schedule::new(&scenario, &options) {
        while time_ms < draft.due.as_millis() as u64 {
            time_ms += BLOCK_MS;
            for limiter in &mut limiters {
                limiter.advance(BLOCK_MS);
                let admitted = attacks.iter().filter(|it| limiter.admit(it).is_ok());
                hostile_bytes += admitted.map(|it| it.cost().bytes).sum::<u64>();
            }
        }
        if let Ok(transaction) = composer.compose(draft).content {
            refused +=
                usize::from(limiters[usize::from(draft.source)].admit(&transaction).is_err());
        }
    }
    (refused, hostile_bytes * 1000 / time_ms.max(1) / limiters.len() as u64)
}

fn phase(keys: &str) -> Scenario {
    format!("[[phase]]\nseconds = 60\n{keys}").parse().unwrap()
}

#[test]
fn no_shipped_scenarios_honest_load_meets_a_rate_limit() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    thread::scope(|scope| {
        for path in paths.filter(|path| path.extension().is_some_and(|it| it == "toml")) {
            let scenario: Scenario = fs::read_to_string(&path).unwrap().parse().unwrap();
            let rates = shared_rates(&scenario);
            scope.spawn(move || assert_eq!(play(scenario, rates, &[]).0, 0, "{}", path.display()));
        }
    });
}

#[test]
fn the_default_rates_carry_300_000_messages_a_second_on_one_lane() {
    let scenario = phase("rate = 300_000\nfrom = [0]\nto = [1]");
    assert_eq!(play(scenario, SharedRates::default(), &[]).0, 0);
}

#[test]
fn fifty_hostile_accounts_get_no_honest_transaction_refused() {
    let (key, network) = (SigningKey::from_seed([1; 32]), network(6).id());
    let to_all = |payload: Payload, count| {
        let order = |n: u16| Order {
            destination: LedgerId(n % 6),
            to: AccountId(0),
            expires_ms: None,
            payload: payload.clone(),
        };
        Action::Send((0..count).map(order).collect())
    };
    let actions = [
        to_all(Payload::Notice { text: vec![0; 320_000].into() }, 4),
        to_all(Payload::Call { fuel: MAX_FUEL, input: Default::default() }, 16),
        Action::Deploy { code: vec![0; MAX_CODE].into() },
    ];
    let attack = |n: u64| {
        let (account, action) = (AccountId(1_000_000 + n % 50), actions[n as usize % 3].clone());
        Transaction::sign(network, LedgerId(0), account, n, action, &key).unwrap()
    };
    let scenario = phase("rate = 20_000");
    let rates = shared_rates(&scenario);
    let (refused, hostile_bytes) = play(scenario, rates, &Vec::from_iter((0..150).map(attack)));
    assert_eq!(refused, 0);
    assert!(hostile_bytes < 2 * rates.bytes_per_s, "{hostile_bytes} against {rates:?}");
}
