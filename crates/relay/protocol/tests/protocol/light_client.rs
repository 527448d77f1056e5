//! What the light client keeps for a monitor, and what it does when its source begins a new era.

use tidewater_protocol::testing::fuzz::{LANE, body};
use tidewater_protocol::testing::{self, TestSource, Testnet, adoption};
use tidewater_protocol::*;

use super::RULES;
use crate::fixtures::{TO, changed, forge, send, source};

/// A client that has applied the three messages of its source.
fn following(net: &Testnet) -> (LightClient, TestSource) {
    let (mut client, mut source) = (LightClient::new(&net.genesis, LANE), source(net, 3));
    deliver(&mut client, &mut source).unwrap();
    (client, source)
}

fn certified(source: &mut TestSource) -> VerifiedCertificate {
    let checkpoint = source.cut().checkpoint();
    source.certify(&checkpoint).verify(source.committee()).unwrap()
}

fn deliver(
    client: &mut LightClient,
    source: &mut TestSource,
) -> Result<VerifiedCertificate, VerifyError> {
    let certified = certified(source);
    let delivery = source.delivery(certified.checkpoint(), TO, 0..source.tree(TO).size());
    client.accept_delivery(&delivery.prove()?, &certified).map(|_| certified)
}

#[test]
fn an_acknowledgement_may_cover_all_that_was_sent_and_counts_only_if_it_is_higher() {
    let (mut client, mut source) = following(&Testnet::under(RULES, 4, 2));
    source.applied[TO.index()].size = 5;
    let [first, again] = [(); 2].map(|()| certified(&mut source));
    assert_eq!(
        client.acknowledge(&first, Era(0), 4),
        Err(VerifyError::NeverSent { found: 5, sent: 4 })
    );
    assert_eq!(client.acknowledge(&first, Era(0), 5), Ok(true));
    assert_eq!(client.acknowledge(&again, Era(0), 5), Ok(false));
    assert_eq!(client.last_acknowledgement(), Some(first.certificate()));
}

#[test]
fn a_monitor_is_shown_the_certificate_under_which_the_cursor_last_moved() {
    let (mut client, mut source) = following(&Testnet::under(RULES, 4, 2));
    send(&mut source, 2);
    let moved = deliver(&mut client, &mut source).unwrap();
    deliver(&mut client, &mut source).unwrap();
    let kept = client.last_applied().unwrap();
    assert_eq!((&kept.certificate, kept.head), (moved.certificate(), source.tree(TO).head()));
}

#[test]
fn only_its_own_sources_valid_recovery_ends_an_era_and_then_nothing_of_that_era_is_believed() {
    let net = Testnet::under(RULES, 4, 2);
    let (mut client, mut source) = following(&net);
    let (mut old_era, successors) = (source.clone(), net.committee(10..14));
    let proof = source.recover(&successors);
    let unapproved = changed(&proof, |it| it.recovery.approvals.truncate(1));
    for false_proof in [unapproved, net.source(TO).recover(&successors)] {
        assert!(client.end_era(&false_proof, &net.genesis).is_err());
    }
    deliver(&mut client, &mut old_era).unwrap();

    assert_eq!(client.end_era(&proof, &net.genesis), Ok(true));
    assert_eq!(client.end_era(&proof, &net.genesis), Ok(false));
    let stopped = VerifyError::AwaitsAdoption { ledger: LANE.source };
    assert_eq!(deliver(&mut client, &mut old_era), Err(stopped.clone()));
    assert_eq!(client.apply_handover(&old_era.hand_over(&successors), &net.genesis), Err(stopped));

    let resumption = source.resumption(TO, 1, source.tree(TO));
    client.adopt(&adoption(TO, &proof, resumption), &net.genesis).unwrap();
    assert_eq!(client.end_era(&proof, &net.genesis), Ok(false));
    deliver(&mut client, &mut source).unwrap();
    let repeated = [1, 2, 3].map(|number| client.was_applied(Sequence(number), &body(number)));
    assert_eq!(repeated, [true, true, false]);
}

#[test]
fn a_monitor_is_shown_the_kept_certificates_the_last_handover_and_one_page_of_handovers() {
    let net = Testnet::under(RULES, 4, 2);
    let (mut client, mut source) = following(&net);
    (0..3).for_each(|_| {
        client.apply_handover(&source.hand_over(&net.committee(0..4)), &net.genesis).unwrap()
    });
    let heights = client.trusted_certificates(1..2).map(|it| it.checkpoint.height.0);
    assert_eq!(Vec::from_iter(heights), [1, 4, 3]);
}

#[test]
fn a_fork_freezes_whatever_committee_it_names_and_an_invented_committee_freezes_nothing() {
    let net = Testnet::under(RULES, 4, 2);
    let attackers = net.committee(10..14);
    let (mut client, source) = following(&net);
    let one = changed(&source.header, |it| it.committee = attackers.digest());
    let both = [changed(&one, |it| it.time_ms += 1), one];
    let [a, b] = both.each_ref().map(|it| testing::certify(&it.checkpoint(), &attackers));
    let (invented, verified) = Evidence::find(&net.genesis, a, b, Some(&attackers), &[]).unwrap();
    assert!(client.check_evidence(&invented).is_err() && !client.freeze(&verified));

    let [a, b] = both.each_ref().map(testing::finalize);
    let (fork, verified) = Evidence::find(&net.genesis, a, b, None, &[]).unwrap();
    assert!(client.freeze(&verified));
    assert_ne!(fork.id(), invented.id());
    // With a committee, two signed headers would verify as a dispute that names no replica.
    assert!(
        Evidence { committee: Some(attackers.signers().clone()), ..fork }
            .verify(&net.genesis)
            .is_err()
    );
}

#[test]
fn the_pages_of_an_adoption_are_each_needed_once_and_leave_no_gap() {
    let net = Testnet::under(RULES, 4, 2);
    let (mut client, mut source) = following(&net);
    let (proof, tree) = (source.recover(&net.committee(0..4)), source.tree(TO));
    let page = |number| {
        let resumption = Resumption {
            first: Sequence(number),
            reopened: vec![tree.node(0, number).unwrap()],
            reopened_proof: RangeProof::build(tree, number..number + 1, 3).unwrap(),
            ..source.resumption(TO, 0, tree)
        };
        adoption(TO, &proof, resumption)
    };
    for number in [2, 1, 0] {
        assert!(number == 0 || client.adopt(&page(number - 1), &net.genesis).is_err());
        assert!(client.needs(&page(number)));
        client.adopt(&page(number), &net.genesis).unwrap();
        assert!((number..3).all(|it| !client.needs(&page(it))));
    }
    assert_eq!((client.era(), client.cursor()), (Era(1), Sequence(0)));
    assert!((0..3).all(|number| client.was_applied(Sequence(number), &body(number))));
}

#[test]
fn an_adoption_may_leave_unlisted_only_numbers_that_the_source_never_sent() {
    let net = Testnet::under(RULES, 4, 2);
    let (mut client, mut source) = following(&net);
    let mut fork = forge(&source, 2);
    deliver(&mut client, &mut fork).unwrap();
    let proof = source.recover(&net.committee(0..4));
    let listing_nothing = |from| {
        let Resumption { from, proof: begins, .. } = source.resumption(TO, from, fork.tree(TO));
        let page = adoption(TO, &proof, Resumption::at(from, begins, Sequence(5)));
        client.clone().adopt(&page, &net.genesis)
    };
    assert_eq!(listing_nothing(2), Err(VerifyError::CannotReopen { cursor: Sequence(5) }));
    assert_eq!(listing_nothing(3), Ok(()));
}

#[test]
fn a_long_list_of_leaves_is_cut_into_pages_that_cover_it_once_from_the_end() {
    let (most, tree) = (MAX_REOPENED as u64, |it: u64| leaf_hash(&it.to_be_bytes()));
    let tree = MemoryTree::from_iter((0..most + 3).map(tree));
    let start = Resumption::at(TreeHead::empty(), ConsistencyProof::default(), Sequence(1));
    let pages = start.pages(&tree, tree.size()).unwrap();
    let spans = Vec::from_iter(pages.iter().map(|it| (it.first.0, it.reopened.len() as u64)));
    assert_eq!(spans, [(most + 1, 2), (1, most)]);
}

#[test]
fn a_true_certificate_of_another_source_or_a_retired_committee_acknowledges_nothing() {
    let net = Testnet::under(RULES, 4, 3);
    let (mut client, mut source) = following(&net);
    let mut other = net.source(LedgerId(2));
    (source.applied[TO.index()].size, other.applied[TO.index()].size) = (5, 5);
    let mut retired = source.clone();
    client.apply_handover(&source.hand_over(&net.committee(4..8)), &net.genesis).unwrap();
    for signer in [&mut other, &mut retired] {
        assert!(client.acknowledge(&certified(signer), Era(0), 5).is_err());
    }
}

#[test]
fn one_ledgers_recovery_installs_no_committee_for_another() {
    let net = Testnet::under(RULES, 4, 2);
    let chain = Chain::from(net.source(TO).recover(&net.committee(10..14)));
    assert!(EpochState::from_chain(&net.genesis, TO, &chain).is_ok());
    assert!(EpochState::from_chain(&net.genesis, LANE.source, &chain).is_err());
    assert!(EpochState::from_chain(&net.genesis, LedgerId(2), &Chain::EMPTY).is_err());
}

#[test]
fn a_monitor_is_shown_each_of_the_recent_certificates_once_and_no_older_ones() {
    let (mut client, mut source) = following(&Testnet::under(RULES, 4, 2));
    let accepted = Vec::from_iter((1..=RECENT_CERTIFICATES as u64).map(|count| {
        source.applied[TO.index()].size = count;
        if count % 2 == 0 {
            send(&mut source, 1);
        }
        let certified = deliver(&mut client, &mut source).unwrap();
        client.acknowledge(&certified, Era(0), count).unwrap();
        certified.certificate().clone()
    }));
    assert!(client.trusted_certificates(0..0).skip(2).eq(&accepted));
}

#[test]
fn a_light_client_among_many_ledgers_keeps_only_its_share_of_recent_certificates() {
    let (mut client, mut source) = following(&Testnet::under(Rules::TWO, 1, 100));
    let accepted = Vec::from_iter((0..12).map(|_| {
        send(&mut source, 1);
        deliver(&mut client, &mut source).unwrap().certificate().clone()
    }));
    assert!(client.recent().eq(&accepted[2..]));
}
