//! A ledger whose every replica key is stolen, as real processes on a small network.

#![allow(clippy::unwrap_used)]

mod blocks;
mod capture;
#[path = "../http/client.rs"]
#[allow(dead_code, reason = "these tests only read")]
mod client;
#[path = "../driver/mod.rs"]
mod driver;
mod gateway;
mod recoveries;
mod replies;

use driver::play;

#[test]
fn a_captured_ledger_stops_no_other_lane_and_no_change_of_committee() {
    play(
        "network = { ledgers = 3, validators = 4, relayers = 1 }
        traffic.accounts = 99
        phase = [{ seconds = 32, rate = 100 }]
        fault = [
            { at = 2, do = 'capture', who = ['ledger/0'], behaviour = ['mint', 'usurp', 'bloat', 'fork', 'frame'] },
            { at = 18, seconds = 1, do = 'kill', who = ['validator/0'] },
            { at = 22, do = 'rotate', who = ['validator/3'] },
        ]
        expect.evidence = 0",
    );
}
