//! `vectors/finality.json`. Which signatures make a header final.

use serde_json::json;
use tidewater_protocol::testing::fuzz::network;
use tidewater_protocol::testing::{finalize, finalize_by};
use tidewater_protocol::*;

use super::{Cases, pin};
use crate::fixtures::{changed, source};

#[test]
fn signed_headers_keep_their_bytes_and_verdicts() {
    let net = network();
    let mut cases = Cases::new(|bytes| {
        let proven = SignedHeader::from_bytes(bytes)?.verify(&net.genesis)?;
        let checkpoint = proven.header().checkpoint();
        Ok(json!({
            "header_digest": proven.header().digest(),
            "checkpoint": hex::encode(checkpoint.to_bytes()),
            "checkpoint_digest": checkpoint.digest(),
        }))
    });
    let header = source(&net, 3).cut();
    let good = finalize(&header);
    let with = |change: fn(&mut SignedHeader)| changed(&good, change);

    cases.valid("three of four replicas", &good);
    cases.valid("all four", &finalize_by(&header, 0..4));
    cases.refused("two of four", "TooFewSigners", &finalize_by(&header, 0..2));
    cases.refused("nobody", "TooFewSigners", &finalize_by(&header, []));
    cases.refused("one replica three times", "SignersOutOfOrder", &finalize_by(&header, [1, 1, 1]));
    cases.refused("descending", "SignersOutOfOrder", &finalize_by(&header, [2, 1, 0]));
    cases.refused("a fifth replica", "NoSuchSigner", &finalize_by(&header, [0, 1, 4]));
    cases.refused("another height", "BadSignature", &with(|f| f.header.height.0 += 1));
    cases.refused("another ledger", "BadSignature", &with(|f| f.header.ledger.0 = 1));
    cases.refused("no such ledger", "UnknownLedger", &with(|f| f.header.ledger.0 = 3));
    cases.refused(
        "a bad fourth signature",
        "BadSignature",
        &with(|f| f.signatures.push((3, f.signatures[0].1))),
    );
    let elsewhere = changed(&header, |header| header.network = NetworkId::default());
    cases.refused("another network", "WrongNetwork", &finalize(&elsewhere));
    let long = changed(&header, |header| header.outbound.push(header.outbound[0]));
    cases.refused("more lanes than applied heads", "LaneCount", &finalize(&long));
    let short = changed(&header, |header| _ = header.applied.pop());
    cases.refused("fewer applied counts than ledgers", "LaneCount", &finalize(&short));
    super::joins::signed_headers(&mut cases);
    pin("finality.json", cases.cases.into());
}
