//! A captured ledger tries to spoil what the gateway says about the rest of the network.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::{StreamExt, stream};
use prost::Message;
use serde_json::Value;
use tidewater_connector::pb;
use tidewater_protocol::*;

use crate::capture::{Capture, encode, finalize};
use crate::client::Gateway;
use crate::driver::eventually;

/// Says that its newest header is `tip`, and that it has `acknowledged` messages on each lane.
fn stand_at(capture: &Capture, tip: &Header, acknowledged: u64) {
    let finality = finalize(&capture.keys, tip.clone()).to_bytes();
    capture
        .answer("Status", encode(pb::StatusReply { finality, ready: true, ..Default::default() }));
    let lane = |source| pb::InboundLane { source, acknowledged, ..Default::default() };
    let (height, lanes) = (tip.height.0, vec![lane(1), lane(2)]);
    let update = encode(pb::InboundUpdate { height, lanes, ..Default::default() });
    capture.stream("Inbound", move |_| stream::iter([update.clone()]).chain(stream::pending()));
}

/// A header with a message that no validator was shown, and a time an hour after all before it.
fn unshown_tip(capture: &Capture) -> Header {
    let time_ms = capture.next_header().time_ms + 3_600_000;
    let mut tip = Header { height: Height(1 << 39), time_ms, ..capture.tip.clone() };
    tip.outbound[1].size += 1;
    tip
}

/// Stands at such a tip, and takes `delay` to show each header before it.
fn stand_far_ahead(capture: &Capture, delay: Duration) {
    let (tip, signed, keys) = (unshown_tip(capture), capture.tip.clone(), capture.keys.clone());
    stand_at(capture, &tip, 0);
    capture.stream("HeaderAt", move |asked| {
        let height = Height(pb::HeaderAtRequest::decode(asked).unwrap().height);
        let like = if height <= signed.height { &signed } else { &tip };
        let header = Header { height, time_ms: signed.time_ms, ..like.clone() };
        let reply = encode(pb::HeaderReply { finality: finalize(&keys, header).to_bytes() });
        stream::once(tokio::time::sleep(delay)).map(move |()| reply.clone())
    });
}

#[test]
fn one_ledger_cannot_make_the_validators_look_behind() {
    let capture = Capture::after(|_| {});
    stand_far_ahead(&capture, Duration::ZERO);
    capture.honest_payment();
    let health = Gateway::of(&capture.up).get("/v1/health").ok();
    assert_eq!(health["committee_margin"], 1, "{:#}", health["validators"]);
    let by_source = health["source_margins"].as_array().unwrap().iter().map(|it| it.as_i64());
    assert_eq!(health["margin"].as_i64(), by_source.min().flatten(), "{health:#}");
}

#[test]
fn one_ledger_cannot_keep_the_gateway_from_reporting_on_the_others() {
    let capture = Capture::after(|_| {});
    stand_far_ahead(&capture, Duration::from_secs(2));
    let gateway = Gateway::of(&capture.up);
    assert_eq!(gateway.get("/readyz").status, 200);
    assert_eq!(gateway.get("/v1/health").ok()["ledgers"][1]["live"], true);
}

/// In a release build, a panic ends the process.
#[test]
fn a_header_from_the_end_of_time_does_not_crash_the_gateway() {
    let capture = Capture::after(|workspace| {
        workspace.send("transfer --from 0/1 --to 1/2 --amount 0.05");
        // The header is the second at its height. A relayer would prove that fork and freeze the
        // lane, and the stage of a message that its source does not show is then unknown.
        workspace.run("nodes stop relayer/0");
    });
    let tip = Header { time_ms: u64::MAX, ..capture.tip.clone() };
    stand_at(&capture, &tip, 1);
    // The gateway looks for the time of an acknowledgement only in a ledger's current state.
    let finality = finalize(&capture.keys, tip).to_bytes();
    capture.answer("LatestHeader", encode(pb::HeaderReply { finality: finality.clone() }));
    let inbound = vec![pb::InboundLane { source: 1, acknowledged: 1, ..Default::default() }];
    let status = pb::StatusReply { finality, inbound, ready: true, ..Default::default() };
    capture.answer("Status", encode(status));
    eventually(|| {
        let status = Gateway::of(&capture.up).get("/v1/messages/0/1/0").ok();
        assert_eq!(status["stage"], "applied", "{status:#}");
        status["acknowledged"] == true
    });
}

#[test]
fn a_source_that_forks_and_shows_no_message_is_not_taken_for_a_silent_destination() {
    let capture = Capture::after(|workspace| {
        _ = workspace.send("transfer --from 0/1 --to 1/2 --amount 0.05")
    });
    // Each reply has another header of the same height.
    let (tip, keys, replies) = (capture.next_header(), capture.keys.clone(), AtomicU64::new(0));
    capture.stream("Status", move |_| {
        let time_ms = tip.time_ms + replies.fetch_add(1, Relaxed);
        let finality = finalize(&keys, Header { time_ms, ..tip.clone() }).to_bytes();
        stream::iter([encode(pb::StatusReply { finality, ready: true, ..Default::default() })])
    });
    eventually(|| {
        let status = Gateway::of(&capture.up).get("/v1/messages/0/1/0").json();
        let Value::String(reason) = &status["waiting"]["reason"] else { return false };
        status["stage"] == "unknown"
            && status["waiting"]["cause"] == "source"
            && reason.contains("its lane is frozen")
    });
}
