//! A captured ledger, whose headers the honest validators certify, cannot fill another's disk with
//! false acknowledgements (journal/reviews/review-joins.md).

use tidewater_host::*;
use tidewater_protocol::testing::TestSource;
use tidewater_protocol::*;

use crate::network::*;

/// The captured ledger's claim to have applied `head` of the lane from A.
fn claim(captured: &mut TestSource, head: TreeHead) -> [Input; 2] {
    captured.applied[A.index()] = head;
    let header = captured.cut();
    let certificate = captured.certify(&header.checkpoint());
    [Submission::Acknowledgement(certificate), testing::confirmation(&header, A)].map(Input::from)
}

/// How many messages to B the store of A must keep after this block.
fn stored(net: &Network, executed: &Output) -> u64 {
    let is_kept = net.of(A).relay_state().lanes_to_keep().contains(&B);
    net.sent(A, B) - if is_kept { 0 } else { executed.acknowledged[B.index()] }
}

#[test]
fn a_false_root_after_each_true_one_cannot_fill_the_disk() {
    let mut net = Network::with(|config| config.lane_limit = 4);
    let mut captured = net.keys.source(B);
    let notice = || request(B, BOB, Payload::Notice { text: "hello".into() });
    for _ in 0..20 {
        let true_head = net.send(A, [notice()]).header.outbound[B.index()];
        let size = net.send(A, [notice()]).header.outbound[B.index()].size;
        let claims = [true_head, TreeHead { size, ..true_head }].map(|it| claim(&mut captured, it));
        let executed = net.execute_block(A, true, claims.into_iter().flatten().collect());
        let stored = stored(&net, &executed);
        assert!(stored <= 8, "{stored} messages cannot be pruned");
        // State sync fetches the messages from this count on, so it must not rest on a false root.
        assert!(stored >= size - true_head.size);
    }
}

#[test]
fn a_false_root_does_not_empty_the_backlog() {
    // A full backlog is 2 MB at this rate.
    let mut net = Network::with(|config| config.limits.budget.bytes_per_s = 1000);
    let mut captured = net.keys.source(B);
    let notice = || request(B, BOB, Payload::Notice { text: vec![0; 1_000_000].into() });
    for _ in 0..12 {
        for _ in 0..1000 {
            net.time_ms += 1000;
            net.ledgers[A.index()].execute(net.time_ms, false, &[]);
        }
        let size = net.send(A, [notice()]).header.outbound[B.index()].size;
        let claim = claim(&mut captured, TreeHead { size, ..TreeHead::empty() });
        let executed = net.execute_block(A, true, claim.into());
        let megabytes = stored(&net, &executed);
        assert!(megabytes <= 3, "{megabytes} MB cannot be pruned");
    }
    assert_eq!(net.sent(A, B), 3, "the backlog is full");
}
