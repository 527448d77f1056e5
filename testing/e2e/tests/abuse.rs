//! Hostile users against a small network of real processes.

mod driver;

#[test]
fn honest_payments_are_all_delivered_while_users_attack_in_every_way() {
    let report = driver::play(
        "network = { ledgers = 2, validators = 4, relayers = 1 }
        traffic.accounts = 100
        phase = [{ seconds = 12, rate = 100 }]
        [[fault]]
        at = 1
        do = 'abuse'
        who = ['ledger/0']
        behaviour = ['junk', 'queries', 'connections']
        rate = 300
        [[fault]]
        at = 1
        do = 'abuse'
        who = ['ledger/0']
        behaviour = ['rejects', 'bulk', 'compute', 'amplify', 'deploy', 'state', 'forward', 'bounce', 'keys']
        rate = 5
        accounts = 20",
    );
    assert_eq!(report["faults"]["hostile_users"].as_object().map(|it| it.len()), Some(12));
}
