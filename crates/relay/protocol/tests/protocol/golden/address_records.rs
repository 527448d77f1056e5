//! `vectors/rules-2/addresses.json`. Which address records are valid.

use serde_json::json;
use tidewater_protocol::testing::{Testnet, replica_key};
use tidewater_protocol::*;

use super::{Cases, pin};
use crate::fixtures::changed;

const NOW_MS: u64 = 1_800_000_000_000;
const HOUR_MS: u64 = 3_600_000;

#[test]
fn address_records_keep_their_bytes_and_verdicts() {
    let network = Testnet::under(Rules::TWO, 7, 3).genesis.network;
    let mut cases = Cases::new(|bytes| {
        let record = AddressRecord::from_bytes(bytes)?;
        record.verify(network, NOW_MS).map(|()| json!({ "digest": record.digest(network) }))
    });
    let [key, other] = [0, 1].map(|it| replica_key(LedgerId(0), it));
    let sign =
        |time_ms, endpoint: &str| AddressRecord::sign(network, &key, time_ms, endpoint.into());
    let good = sign(NOW_MS, "west.example.org:7100");

    cases.valid("a replica's record", &good);
    cases.valid("an hour ahead", &sign(NOW_MS + HOUR_MS, "[::1]:1"));
    cases.refused("extended", "Malformed", &(&good, 0u8));
    cases.refused_bytes("truncated", "Malformed", good.to_bytes().split_last().unwrap().1);
    let foreign = AddressRecord::sign(NetworkId::default(), &key, NOW_MS, good.endpoint.clone());
    for (about, error, record) in [
        ("over an hour ahead", "TimeAhead", sign(NOW_MS + HOUR_MS + 1, "[::1]:1")),
        ("a line break", "BadAddresses", sign(NOW_MS, "west:1\r\nHost: east")),
        ("256 characters", "BadAddresses", sign(NOW_MS, &"a".repeat(256))),
        ("another endpoint", "BadSignature", changed(&good, |it| it.endpoint.push('0'))),
        ("another time", "BadSignature", changed(&good, |it| it.time_ms += 1)),
        ("another key", "BadSignature", changed(&good, |it| it.key = other.verifying_key())),
        ("another network", "BadSignature", foreign),
    ] {
        cases.refused(about, error, &record);
    }
    pin(
        "rules-2/addresses.json",
        json!({ "network": network, "now_ms": NOW_MS, "cases": cases.cases }),
    );
}
