//! A scenario with a short retention, as real processes on a small network.

mod rig;

#[test]
fn a_network_that_prunes_during_the_run_is_audited_from_its_first_block() {
    let report = rig::play(
        "network = { ledgers = 2, validators = 4, relayers = 1, retention_s = 5 }
        traffic = { accounts = 100, payload = { median = 8000, p99 = 16000, max = 16384 } }
        phase = [{ seconds = 35, rate = 400 }]
        fault = [{ at = 10, seconds = 5, do = 'pause', who = ['ledger/0/0'] }]
        expect.disk_gb = 5",
    );
    assert_ne!(report["audit"]["partial_replicas"], serde_json::json!([]), "nothing was pruned");
}
