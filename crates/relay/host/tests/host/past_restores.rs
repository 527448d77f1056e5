//! What a ledger still does about a restore in which an earlier release lost blocks.

use std::collections::BTreeMap;

use tidewater_host::limits::Cause;
use tidewater_host::*;
use tidewater_protocol::*;

use crate::network::*;

/// Gives B what the converter keeps of a restore whose backup had no claim, and had sent A one message.
fn mark_as_restored(net: &mut Network) {
    let tail = |era: u64, claims: Vec<u64>, sent: BTreeMap<LedgerId, u64>| {
        let (none, disputed_ms) = (0u32, None::<u64>);
        (era, (era, none, claims, sent, none), disputed_ms, none).to_bytes()
    };
    let (host, mut snapshot) = (net.of(B), net.of(B).snapshot());
    let history = snapshot.history.to_bytes();
    let head = history.strip_suffix(&tail(0, Vec::new(), BTreeMap::new())[..]).expect("no restore");
    let restored = [head, &tail(1, vec![0; 3], BTreeMap::from([(A, 1)]))[..]].concat();
    snapshot.history = Decode::from_bytes(restored.into()).expect("it decodes");
    net.ledgers[B.index()].host =
        Host::restore(host.config().clone(), snapshot).expect("it restores");
}

#[test]
fn a_repeated_refusal_from_before_the_upgrade_is_a_claim_only_if_its_refund_was_lost() {
    for is_restored in [false, true] {
        let mut net = Network::new();
        net.send(B, [transfer(A, BOB, 20)]);
        if is_restored {
            mark_as_restored(&mut net);
        }
        let (root, refunded) = (net.of(B).header().lane_head(A).root, Some((AssetId(0), 20)));
        let reason = MessageError::UnknownRecipient;
        let content = Content::Refusal { of: Sequence(0), root, reason, refund: None, refunded };
        let (from, to) = (BOB.address(), ALICE.address());
        let body = Body { from: &from, to: &to, expires_ms: None, content }.to_bytes();
        net.mint(&[body.clone(), body]);
        let held = (net.balance(B, ALICE), net.limits(B, A).suspense);
        assert_eq!(held, (OPENING - 20, if is_restored { 20 } else { 0 }));
    }
}

#[test]
fn a_claim_that_the_lost_history_may_have_paid_is_guarded_whenever_it_was_made() {
    let mut net = Network::new();
    mark_as_restored(&mut net);
    let is_guarded = |cause| net.of(B).relay_state().is_restored_claim(A, 7, cause);
    let [old, new] = [0, 1].map(Sequence);
    assert!(
        [Cause::Refund(old), Cause::Closed(old), Cause::LostCredit(new)]
            .into_iter()
            .all(is_guarded)
    );
    assert!(![Cause::Refund(new), Cause::Closed(new)].into_iter().any(is_guarded));
}

/// Converts B's state with a history in the layout of `488b43de`, after a restore whose backup had sent A
/// nothing. A reconciliation concerns the messages from A before `concerned`.
fn convert(net: &Network, concerned: u64) -> Result<(), DecodeError> {
    const HAS_RESTORES: u8 = 2;
    let (empty, none, start) = (0u32, 0u8, (Era(0), Sequence(0)));
    let epochs = (empty, empty, none, none, (HAS_RESTORES, net.of(B).header().height));
    let record = ((Era(0), 0u64, concerned, empty), (0u64, concerned, 0u8, empty));
    let transfers = (start, start, empty, (0u64, none), empty);
    let (records, peer_logs) = (vec![(A, vec![record])], (empty, empty, empty));
    let restores = (Era(1), empty, records, peer_logs, vec![(A, transfers)]);
    let (evidence_log, lanes) = ((empty, empty, empty), (u32::MAX, empty, empty, empty));
    let history = Decode::from_bytes((epochs, restores, evidence_log, lanes, none).to_bytes())?;
    let snapshot = HostSnapshot { history, ..net.of(B).snapshot() };
    Host::restore(net.of(B).config().clone(), snapshot).map(drop)
}

/// Without stamps, a new payment can equal a lost one, and this release would pass over it.
#[test]
fn an_old_restore_is_converted_only_once_it_is_announced_and_its_lanes_are_delivered_again() {
    let mut net = Network::new();
    net.send(B, [transfer(A, BOB, 1)]);
    assert_eq!(convert(&net, 0), Err(UNFINISHED_RESTORE));
    net.deliver_all(B, A);
    net.execute(B, Submission::Acknowledgement(net.certificate(A)));
    assert_eq!([0, 1].map(|it| convert(&net, it)), [Ok(()), Err(UNFINISHED_RESTORE)]);
    net.send(A, [transfer(B, BOB, 1)]);
    net.deliver_all(A, B);
    assert_eq!(convert(&net, 1), Ok(()));
}
