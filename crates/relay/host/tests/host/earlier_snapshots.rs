//! What the converter makes of a snapshot in the first release's layout.

use tidewater_host::*;
use tidewater_protocol::*;

use crate::network::*;

/// The history of a ledger with no change of committee, no evidence and no outcome, field by field.
fn first_layout(height: Height) -> History {
    let (no_items, nothing) = (0u32, None::<u64>);
    let epochs = (no_items, no_items, nothing, nothing, (false, height));
    let evidence_log = (no_items, no_items, no_items);
    History::from_bytes((epochs, evidence_log, no_items, nothing).to_bytes()).expect("it converts")
}

#[test]
fn no_ledger_denies_that_the_refund_of_an_earlier_releases_send_was_resolved() {
    let mut net = Network::new();
    net.send(A, [transfer(B, BOB, 1)]);
    let host = net.of(A);
    let snapshot = HostSnapshot { history: first_layout(host.header().height), ..host.snapshot() };
    net.ledgers[A.index()].host = Host::restore(host.config().clone(), snapshot).unwrap();

    net.send(A, [transfer(B, BOB, 1)]);
    let was_resolved = |of| net.of(A).relay_state().was_refund_resolved(B, Sequence(of));
    assert_eq!([0, 1].map(was_resolved), [None, Some(false)]);
}
