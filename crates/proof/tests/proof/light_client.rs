//! What the light client keeps for a monitor, and what it does when its source begins a new era.

use tidewater_proof::testing::fuzz::{LANE, body};
use tidewater_proof::testing::{TestSource, Testnet, adoption, committee};
use tidewater_proof::*;

use crate::world::{TO, changed, send, source};

/// A client that has applied the three messages of its source.
fn following(net: &Testnet) -> (LightClient, TestSource) {
    let (mut client, mut source) = (LightClient::new(&net.genesis, LANE), source(net, 3));
    deliver(&mut client, &mut source).unwrap();
    (client, source)
}

fn certified(source: &mut TestSource) -> Certified {
    let checkpoint = source.cut().checkpoint();
    source.certify(&checkpoint).verify(source.committee()).unwrap()
}

fn deliver(client: &mut LightClient, source: &mut TestSource) -> Result<Certified, Refusal> {
    let certified = certified(source);
    let delivery = source.delivery(certified.checkpoint(), TO, 0..source.tree(TO).size());
    client.admit(&delivery.prove()?, &certified).map(|_| certified)
}

#[test]
fn an_acknowledgement_may_cover_all_that_was_sent_and_counts_only_if_it_is_higher() {
    let (mut client, mut source) = following(&Testnet::new(4, 2));
    source.applied[TO.index()] = 5;
    let [first, again] = [(); 2].map(|()| certified(&mut source));
    assert_eq!(
        client.acknowledge(&first, Era(0), 4),
        Err(Refusal::NeverSent { found: 5, sent: 4 })
    );
    assert_eq!(client.acknowledge(&first, Era(0), 5), Ok(true));
    assert_eq!(client.acknowledge(&again, Era(0), 5), Ok(false));
    assert_eq!(client.last_acknowledgement(), Some(first.certificate()));
}

#[test]
fn a_monitor_is_shown_the_certificate_under_which_the_cursor_last_moved() {
    let (mut client, mut source) = following(&Testnet::new(4, 2));
    send(&mut source, 2);
    let moved = deliver(&mut client, &mut source).unwrap();
    deliver(&mut client, &mut source).unwrap();
    let kept = client.last_applied().unwrap();
    assert_eq!((&kept.certificate, kept.head), (moved.certificate(), source.tree(TO).head()));
}

#[test]
fn only_its_own_sources_valid_recovery_ends_an_era_and_then_nothing_of_that_era_is_believed() {
    let net = Testnet::new(4, 2);
    let (mut client, mut source) = following(&net);
    let (mut old_era, successors) = (source.clone(), committee(10..14));
    let proof = source.recover(&successors);
    let unapproved = changed(&proof, |it| it.recovery.approvals.truncate(1));
    for false_proof in [unapproved, net.source(TO).recover(&successors)] {
        assert!(client.end_era(&false_proof, &net.genesis).is_err());
    }
    deliver(&mut client, &mut old_era).unwrap();

    assert_eq!(client.end_era(&proof, &net.genesis), Ok(true));
    assert_eq!(client.end_era(&proof, &net.genesis), Ok(false));
    let stopped = Refusal::AwaitsAdoption { ledger: LANE.source };
    assert_eq!(deliver(&mut client, &mut old_era), Err(stopped.clone()));
    assert_eq!(client.follow(&old_era.hand_over(&successors)), Err(stopped));

    let resumption = source.resumption(TO, 1, source.tree(TO));
    client.adopt(&adoption(TO, &proof, resumption), &net.genesis).unwrap();
    assert_eq!(client.end_era(&proof, &net.genesis), Ok(false));
    deliver(&mut client, &mut source).unwrap();
    let repeated = [1, 2, 3].map(|number| client.was_applied(Sequence(number), &body(number)));
    assert_eq!(repeated, [true, true, false]);
}
