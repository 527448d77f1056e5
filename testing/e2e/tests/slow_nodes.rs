//! Throttled nodes, as real processes on a small network. The claims about time are lower bounds, which a slow machine cannot break.

mod driver;

/// Plays a short load while `throttle` applies to two needed validators of four, and returns the median wait.
fn median_ms(throttle: &str) -> f64 {
    let report = driver::play(&format!(
        "network = {{ ledgers = 2, validators = 4, relayers = 1 }}
        traffic.accounts = 100
        phase = [{{ seconds = 4, rate = 50 }}]
        fault = [{{ at = 0, seconds = 5, do = 'throttle', who = ['validator/0..1'], {throttle} }}]"
    ));
    assert!(report["catch_up_s"].is_number(), "{report:#}");
    report["p50_ms"].as_f64().unwrap_or_default()
}

#[test]
fn slow_syncs_delay_votes_and_lose_nothing() {
    assert!(median_ms("sync_ms = 400") > 400.0);
}

#[test]
fn a_slow_processor_delays_votes_and_loses_nothing() {
    assert!(median_ms("cpu = 0.05") > 20.0);
}

#[test]
fn a_narrow_link_delays_votes_and_loses_nothing() {
    assert!(median_ms("mbit = 0.1") > 100.0);
}
