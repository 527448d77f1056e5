//! The small checks and identifiers on which other crates rest their safety.

use std::collections::BTreeSet;

use tidewater_protocol::testing::{self, Testnet, committee, replica_key};
use tidewater_protocol::*;

use crate::fixtures::{TO, changed, source};

#[test]
fn one_ed25519_signature_holds_only_for_its_key_tag_and_message() {
    let [key, other] = [0, 1].map(|index| replica_key(TO, index));
    assert_eq!(SigningKey::from_seed(key.seed()).verifying_key(), key.verifying_key());
    let (public, signature) = (key.verifying_key(), key.sign("tag", b"text"));
    assert_eq!(public.verify("tag", b"text", &signature), Ok(()));
    assert!(public.verify("other", b"text", &signature).is_err());
    assert!(public.verify("tag", b"other", &signature).is_err());
    assert!(other.verifying_key().verify("tag", b"text", &signature).is_err());

    let header = Testnet::new(4, 2).source(TO).cut();
    let (signature, later) = (header.sign(&key), changed(&header, |it| it.time_ms += 1));
    assert_eq!(header.verify(&public, &signature), Ok(()));
    assert!(later.verify(&public, &signature).is_err());
    assert!(header.verify(&other.verifying_key(), &signature).is_err());
}

#[test]
fn a_proposal_is_approved_only_by_the_current_quorum_and_only_as_it_was_signed() {
    let net = Testnet::new(4, 2);
    let (genesis, next) = (net.genesis.clone(), net.committee(1..5));
    let current = &genesis.committee;
    let approved_by = |next: &Committee, signers| {
        testing::approve(genesis.network, testing::proposal(Epoch(0), current, next), signers)
    };
    let approved = approved_by(&next, current);
    assert_eq!(approved.verify(&genesis, current), Ok(()));
    let other_expiry = changed(&approved, |it| it.expires_ms -= 1);
    let too_small = approved_by(&net.committee(0..3), current);
    let of_others =
        testing::approve(genesis.network, testing::proposal(Epoch(0), &next, &next), current);
    for refused in [other_expiry, too_small, of_others, approved_by(&next, &next)] {
        assert!(refused.verify(&genesis, current).is_err());
    }
}

#[test]
fn a_genesis_with_any_one_flaw_is_rejected() {
    let genesis = Testnet::new(4, 2).genesis;
    assert_eq!(genesis.check(), Ok(()));
    assert!(changed(&genesis, |it| it.min_committee = 5).check().is_err());
    assert!(changed(&genesis, |it| it.addresses.validators.truncate(3)).check().is_err());
    let flaws: [fn(&mut LedgerInfo); 5] = [
        |it| it.first_keys.replicas.clear(),
        |it| it.first_keys.replicas[1] = it.first_keys.replicas[0],
        |it| it.first_keys.governors[1] = it.first_keys.governors[0],
        |it| it.first_keys.governor_quorum = 1,
        |it| it.first_keys.governor_quorum = 4,
    ];
    for flaw in flaws {
        let flawed =
            changed(&genesis, |it| testing::edit_register(it, |it| flaw(&mut it.ledgers[1])));
        assert_eq!(flawed.check(), Err(VerifyError::UnsoundLedger { ledger: LedgerId(1) }));
    }
    let info =
        |number| LedgerInfo { name: format!("l{number}"), ..genesis.register.ledgers()[0].clone() };
    let with = |count| {
        changed(&genesis, |it| {
            testing::edit_register(it, |it| it.ledgers = (0..count).map(info).collect())
        })
    };
    assert!(with(0).check().is_err());
    assert!(with(MAX_LEDGERS).check().is_ok() && with(MAX_LEDGERS + 1).check().is_err());
}

#[test]
fn committees_are_equal_only_with_the_same_members_and_tolerate_under_a_third() {
    assert!(committee(0..4) == committee(0..4) && committee(0..4) != committee(1..5));
    assert_eq!([3, 4, 6, 7].map(|size| committee(0..size).faults()), [0, 1, 1, 2]);
}

#[test]
fn deliveries_of_other_messages_or_under_other_certificates_have_other_ids() {
    let mut source = source(&Testnet::new(4, 2), 4);
    let [first, second] = [(); 2].map(|()| source.cut().checkpoint());
    let deliveries = [(&first, 0..4), (&first, 0..3), (&first, 1..4), (&second, 0..4)]
        .map(|(checkpoint, range)| source.delivery(checkpoint, TO, range));
    assert_eq!(deliveries.each_ref().map(Delivery::is_complete), [true, false, true, true]);
    assert_eq!(BTreeSet::from_iter(deliveries.iter().map(Delivery::id)).len(), 4);
    assert_eq!(BTreeSet::from_iter(deliveries.map(|it| Submission::Delivery(it).id())).len(), 4);
}

#[test]
fn a_proved_batch_shows_the_tree_before_it_and_gives_a_message_only_if_it_holds_no_other() {
    let source = source(&Testnet::new(4, 2), 7);
    let (tree, batch) = (source.tree(TO), source.batch(TO, 3..5, 7));
    let before = tree.head_at(3).zip(ConsistencyProof::build(tree, 3, 7));
    assert_eq!(batch.prefix(&tree.head()), before);
    assert!(batch.only_message().is_err());
    assert_eq!(source.batch(TO, 3..4, 7).only_message().unwrap().id.sequence, Sequence(3));
    assert_eq!([3..3, 3..7].map(|range| RangeProof::build(tree, range, 6)), [None, None]);
}

#[test]
fn headers_and_handovers_say_where_they_stand() {
    let net = Testnet::new(4, 3);
    let (mut source, next) = (net.source(TO), net.committee(1..5));
    let header = source.recover(&net.committee(0..4)).signed_header.header;
    let handover = source.hand_over(&next);
    assert_eq!([header.position(), header.checkpoint().position()], [(Era(1), Height(1)); 2]);
    assert_eq!([header.next_epoch(), source.header.next_epoch()], [Epoch(1), Epoch(2)]);
    assert_eq!((handover.source(), handover.era()), (TO, Era(1)));
    assert_eq!(Vec::from_iter(header.lanes().map(|it| it.0)), [LedgerId(0), LedgerId(2)]);
}

#[test]
fn appending_a_subtree_is_appending_its_leaves() {
    let tree = MemoryTree::from_iter((0..16u8).map(|leaf| leaf_hash(&[leaf])));
    let mut frontier = Frontier::new();
    for (level, index) in [(2, 0), (1, 2), (1, 3), (2, 2), (2, 3)] {
        frontier.append_subtree(level, tree.node(level, index).unwrap(), |level, index, node| {
            assert_eq!(tree.node(level, index), Some(node));
        });
        assert_eq!(Some(frontier.head()), tree.head_at((index + 1) << level));
    }
}

#[test]
fn evidence_is_about_the_first_checkpoint_that_validators_signed() {
    let mut source = Testnet::new(4, 2).source(TO);
    let [low, high] = [(); 2].map(|()| source.cut());
    let attest = |header: &Header, is_header| match is_header {
        true => Attestation::from(testing::finalize(header)),
        false => source.certify(&header.checkpoint()).into(),
    };
    let heights = [(false, false), (false, true), (true, false), (true, true)].map(|(a, b)| {
        let (first, second) = (attest(&low, a), attest(&high, b));
        let evidence =
            Evidence { first, second, conflict: ConflictKind::TimeFell, committee: None };
        assert_eq!(evidence.source(), TO);
        evidence.subject().height.0
    });
    assert_eq!(heights, [1, 1, 2, 1]);
}

#[test]
fn a_recovery_cannot_name_an_epoch_so_great_that_later_handovers_would_overflow() {
    let net = Testnet::new(4, 2);
    let verdict =
        |epoch| net.recovery(TO, Era(1), Epoch(epoch), &net.committee(0..4)).verify(&net.genesis);
    assert!(
        verdict(u32::MAX.into()).is_ok() && verdict(1 << 32).is_err() && verdict(u64::MAX).is_err()
    );
}
