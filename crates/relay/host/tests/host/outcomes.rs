//! A source learns each outcome from the reverse lane and the destination's checkpoints.

use tidewater_host::*;
use tidewater_protocol::*;

use crate::network::*;

/// The block's `Settled` events, as their ranges and refusals.
fn settled(executed: &Output) -> Vec<(u64, u64, Option<MessageError>)> {
    let events = executed.events.iter().filter_map(|event| match event {
        Event::Settled(it) => Some((it.sequences.start.0, it.sequences.end.0, it.refusal)),
        _ => None,
    });
    events.collect()
}

fn notice(to: AccountId) -> SendRequest {
    request(B, to, Payload::Notice { text: "hello".into() })
}

fn acknowledgement(net: &Network) -> Submission {
    Submission::Acknowledgement(net.certificate(B))
}

#[test]
fn nothing_is_settled_while_a_refusal_is_on_its_way() {
    let mut net = Network::new();
    net.send(A, [notice(BOB), notice(NOBODY), transfer(B, NOBODY, 1), notice(BOB)]);
    net.deliver_all(A, B);
    assert_eq!(settled(&net.execute(A, acknowledgement(&net))), []);
    let why = Some(MessageError::UnknownRecipient);
    assert_eq!(settled(&net.execute(A, net.delivery(B, A, 0..1))), [(0, 2, why)]);
    assert_eq!(net.of(A).relay_state().settled(B), 0);
    assert_eq!(settled(&net.deliver_all(B, A)), [(2, 3, why), (3, 4, None)]);
    assert_eq!((net.of(A).relay_state().settled(B), net.of(A).header().settled[1]), (4, 4));
    assert_eq!((net.sent(A, B), net.in_flight()), (4, 0), "a refusal causes no answer");
}

#[test]
fn an_acknowledgement_settles_once_an_older_certificate_has_brought_the_refusals() {
    let mut net = Network::new();
    net.send(A, [notice(NOBODY)]);
    net.deliver_all(A, B);
    let refusal = net.delivery(B, A, 0..1);
    net.send(A, [notice(BOB)]);
    net.deliver_all(A, B);
    net.execute(A, acknowledgement(&net));
    assert_eq!(settled(&net.execute(A, refusal)).last(), Some(&(1, 2, None)));
}

#[test]
fn a_refusal_carries_the_root_of_the_lane_up_to_the_refused_message() {
    let mut net = Network::new();
    let heads = [BOB, NOBODY, BOB, BOB, NOBODY, NOBODY]
        .map(|to| net.send(A, [notice(to)]).header.outbound[B.index()]);
    net.execute(B, net.delivery(A, B, 0..1));
    net.execute(B, net.delivery(A, B, 0..6));
    let events = net.deliver_all(B, A).events.into_iter();
    let found =
        events.filter_map(|it| if let Event::Settled(it) = it { Some(it.head) } else { None });
    assert_eq!(Vec::from_iter(found), [heads[1], heads[4], heads[5]]);
}

#[test]
fn another_branch_of_the_reverse_lane_settles_nothing() {
    let mut net = Network::new();
    net.send(A, [notice(BOB)]);
    net.send(B, [transfer(A, BOB, 1)]);
    net.deliver_all(B, A);
    net.deliver_all(A, B);
    let mut checkpoint = net.certificate(B).checkpoint;
    checkpoint.edit_rows(|rows| rows.outbound[A.index()].root = Digest::default());
    let other = testing::certify(&checkpoint, &net.keys.genesis.committee);
    assert_eq!(settled(&net.execute(A, Submission::Acknowledgement(other))), []);
    assert_eq!(settled(&net.execute(A, acknowledgement(&net))), [(0, 1, None)]);
}

#[test]
fn a_false_root_lets_nothing_be_pruned_and_cannot_fill_the_disk() {
    let mut net = Network::with(|config| config.lane_limit = 2);
    let mut byzantine = net.keys.source(B);
    for _ in 0..10 {
        net.send(A, [notice(BOB)]);
        byzantine.applied[A.index()].size = net.sent(A, B);
        let header = byzantine.cut();
        net.execute(A, Submission::Acknowledgement(byzantine.certify(&header.checkpoint())));
        net.execute(A, testing::confirmation(&header, A));
        assert!(net.of(A).relay_state().lanes_to_keep().contains(&B));
    }
    assert_eq!(net.sent(A, B), 4, "twice the lane limit");
}

#[test]
fn a_true_root_lets_the_lane_be_pruned() {
    let mut net = Network::new();
    net.send(A, [notice(BOB)]);
    net.deliver_all(A, B);
    net.send(A, [notice(BOB)]);
    net.confirm(A, B);
    assert_eq!(net.of(A).relay_state().lanes_to_keep(), [C]);
}
