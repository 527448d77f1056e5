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
        ((era, none, claims, sent, none), disputed_ms, none).to_bytes()
    };
    let (host, mut snapshot) = (net.of(B), net.of(B).snapshot());
    let history = snapshot.history.to_bytes();
    let head = history.strip_suffix(&tail(0, Vec::new(), BTreeMap::new())[..]).unwrap();
    let restored = [head, &tail(1, vec![0; 3], BTreeMap::from([(A, 1)]))[..]].concat();
    snapshot.history = Decode::from_bytes(restored.into()).unwrap();
    net.ledgers[B.index()].host = Host::restore(host.config().clone(), snapshot).unwrap();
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
