//! Scenarios with EVM ledgers, with the audit as judge.

use crate::driver;

#[test]
fn ledgers_of_every_kind_keep_every_promise_through_a_rotation_attacks_and_a_halted_chain() {
    let report = driver::play(
        "network = { ledgers = 4, kinds = ['evm', 'evm', 'postgres'], validators = 4, relayers = 2 }
         traffic = { accounts = 200, lane_skew = 0, refused = 0.05, resubmitted = 0.1, invalid = 0.05, polls = 0.1 }
         phase = [{ seconds = 8, rate = 60 }, { seconds = 6, rate = 60, batch = 3 }]
         expect.evidence = 0
         fault = [
           { at = 0, do = 'byzantine', who = ['relayer/1'], behaviour = ['tamper'] },
           { at = 0, do = 'byzantine', who = ['validator/3'], behaviour = ['forge'] },
           { at = 2, do = 'rotate', who = ['validator/0'] },
           { at = 3, seconds = 6, do = 'kill', who = ['ledger/0/2'], disk = 'empty' },
           { at = 8, seconds = 3, do = 'pause', who = ['chain/1'] }]",
    );
    assert!(report["audit"]["messages"].as_u64() > Some(600), "{report:#}");
    assert!(report["audit"]["refunds"].as_u64() > Some(0));
}

#[test]
fn a_chain_joins_under_load_and_the_owners_open_its_lanes() {
    driver::play(
        "network = { ledgers = 2, kinds = ['evm'], replicas = 1, validators = 4, relayers = 1 }
         traffic.accounts = 20
         phase = [{ seconds = 5, rate = 10 }]
         fault = [{ at = 1, do = 'join', kind = 'evm' }]",
    );
}
