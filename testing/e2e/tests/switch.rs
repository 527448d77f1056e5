//! The switch from rules 1 to rules 2, on networks of real processes.

mod driver;

#[test]
fn both_kinds_of_ledger_switch_under_load_and_then_change_their_committee() {
    let report = driver::play(
        "network = { rules = 1, ledgers = 3, kinds = ['reference', 'postgres'], validators = 4, relayers = 2 }
         traffic = { accounts = 300, lane_skew = 0, refused = 0.05, polls = 0.1 }
         phase = [{ seconds = 12, rate = 200 }]
         expect.evidence = 0
         fault = [
           { at = 1, do = 'rotate', who = ['validator/0'] },
           { at = 5, do = 'switch' },
           { at = 9, do = 'rotate', who = ['validator/1'] }]",
    );
    assert!(report["audit"]["messages"].as_u64() > Some(1500), "{report:#}");
}

#[test]
fn a_switch_amid_crashes_and_attacks_loses_and_repeats_nothing() {
    driver::play(
        "network = { rules = 1, ledgers = 3, kinds = ['reference', 'postgres'], validators = 7, relayers = 2 }
         traffic = { accounts = 300, lane_skew = 0, refused = 0.05, polls = 0.1 }
         phase = [{ seconds = 12, rate = 200 }]
         expect.evidence = 0
         fault = [
           { at = 0, do = 'byzantine', who = ['validator/6'], behaviour = ['garbage'] },
           { at = 0, do = 'byzantine', who = ['relayer/1'], behaviour = ['replay'] },
           { at = 2, seconds = 5, do = 'kill', who = ['ledger/1', 'validator/5'] },
           { at = 3, do = 'switch' },
           { at = 5, seconds = 1, do = 'kill', who = ['ledger/0/1', 'relayer/0'], disk = 'empty' },
           { at = 9, seconds = 1, do = 'kill', who = ['ledger/2'] }]",
    );
}
