//! Every kind of fault, against a small network of real processes under load, with the audit as judge.

mod driver;

use serde_json::Value;

fn survives(faults: &str) -> Value {
    let scenario = format!(
        "network = {{ ledgers = 2, validators = 4, relayers = 2 }}
         traffic.accounts = 200
         phase = [{{ name = 'light', seconds = 10, rate = 100 }}]
         expect.evidence = 0
         fault = [{faults}]"
    );
    driver::play(&scenario)
}

#[test]
fn old_disks_cuts_pauses_and_delays_cost_only_time() {
    let report = survives(
        "{ at = 0, do = 'delay', who = ['validator/0..1', 'ledger/0'], ms = 20, jitter_ms = 5 },
         { at = 2, seconds = 1, do = 'kill', who = ['ledger/0/1', 'validator/0'], disk = 'stale', stale_s = 1 },
         { at = 2, seconds = 1, do = 'kill', who = ['ledger/1/2', 'relayer/0..1'], disk = 'empty' },
         { at = 5, seconds = 2, do = 'partition', who = ['validator/0..1'] },
         { at = 5, seconds = 2, do = 'partition', who = ['ledger/1/2'], one_way = true },
         { at = 8, seconds = 1, do = 'pause', who = ['ledger/0'] }",
    );
    // Half the committee was cut off for two seconds, so something had to wait.
    assert!(report["max_ms"].as_f64() > Some(1000.0), "{report:#}");
    assert!(report["recovery_s"].is_number());
}

#[test]
fn a_committee_that_is_replaced_twice_strands_no_message() {
    survives(
        "{ at = 1, do = 'rotate', who = ['validator/0..1'] },
         { at = 2, seconds = 3, do = 'kill', who = ['ledger/1'] },
         { at = 3, do = 'rotate', who = ['validator/2..4'] },
         { at = 7, do = 'kill', who = ['validator/5'] }",
    );
}
