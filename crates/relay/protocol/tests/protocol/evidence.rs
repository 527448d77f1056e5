//! Building evidence: every forgery yields valid evidence, and no honest history does.

use std::sync::LazyLock;

use proptest::prelude::*;
use tidewater_protocol::testing::fuzz::{LANE, network_under};
use tidewater_protocol::testing::{
    Testnet, certify, certify_by, finalize, finalize_by, member, vote,
};
use tidewater_protocol::*;

use super::RULES;
use crate::fixtures::{TO, changed, forge, indices, send, source};

static NET: LazyLock<Testnet> = LazyLock::new(|| network_under(RULES));

/// Verifies the evidence from its bytes, as a third party would.
fn verify_evidence(
    a: impl Into<Attestation>,
    b: impl Into<Attestation>,
    handovers: &[Handover],
    batches: &[BatchWithProof],
) -> Option<VerifiedEvidence> {
    let (a, b) = (a.into(), b.into());
    let handovers = &handovers.to_vec().into();
    let found = OfflineEvidence::find(&NET.genesis, a.clone(), b.clone(), handovers, batches);
    assert_eq!(
        found.is_some(),
        OfflineEvidence::find(&NET.genesis, b, a, handovers, batches).is_some()
    );
    found.map(|(evidence, _)| {
        OfflineEvidence::from_bytes(evidence.to_bytes()).unwrap().verify(&NET.genesis).unwrap()
    })
}

#[test]
fn nothing_in_an_honest_history_is_evidence() {
    let mut source = source(&NET, 3);
    let (mut attestations, mut handovers, mut batches) =
        (Vec::<Attestation>::new(), vec![], vec![]);
    for epoch in 0..4 {
        for sent in [0, 2] {
            send(&mut source, sent);
            let header = source.cut();
            let size = source.tree(TO).size();
            attestations.push(source.certify(&header.checkpoint()).into());
            attestations.push(vote(&header.checkpoint(), source.committee(), 1).into());
            attestations.push(finalize(&header).into());
            attestations.push(finalize_by(&header, 1..4).into());
            batches.push(source.batch(TO, 1..size, size));
        }
        let next = NET.committee(epoch..epoch + 4);
        match epoch {
            1 => attestations.push(source.recover(&next).signed_header.into()),
            _ => handovers.push(source.hand_over(&next)),
        }
    }
    attestations.extend(handovers.iter().map(Handover::attestation));
    for (i, a) in attestations.iter().enumerate() {
        for b in &attestations[i..] {
            assert_eq!(verify_evidence(a.clone(), b.clone(), &handovers, &batches), None);
        }
    }
}

#[test]
fn a_retired_committee_at_its_successors_height_is_exposed_by_its_own_handover() {
    let mut source = source(&NET, 3);
    let mut lingering = forge(&source, 1);
    let handovers =
        [source.hand_over(&NET.committee(10..14)), source.hand_over(&NET.committee(20..24))];
    lingering.header.height = source.header.height;
    let (truth, lie) = (source.cut().checkpoint(), lingering.cut().checkpoint());
    let lie = certify_by(&lie, &NET.genesis.committee, 2..7);
    let verified = verify_evidence(source.certify(&truth), lie, &handovers, &[]).unwrap();
    assert_eq!(
        (verified.conflict(), indices(&verified)),
        (&ConflictKind::PastHandover, vec![2, 3, 4])
    );
}

#[test]
fn two_committees_for_one_epoch_expose_the_committee_that_named_both() {
    let mut source = source(&NET, 3);
    let mut fork = source.clone();
    let usurpers = NET.committee(100..104);
    let handovers = [source.hand_over(&NET.committee(10..14)), fork.hand_over(&usurpers)];
    let (truth, lie) = (source.cut().checkpoint(), fork.cut().checkpoint());
    let verified =
        verify_evidence(source.certify(&truth), fork.certify(&lie), &handovers, &[]).unwrap();
    assert_eq!((verified.epoch(), verified.freezes()), (Epoch(0), true));
    assert!(
        verified
            .offenders()
            .iter()
            .all(|c| NET.genesis.committee.index_of(&c.key) == Some(c.signer))
    );
}

#[test]
fn a_forged_handover_is_disputed_by_the_sources_next_header() {
    let mut source = source(&NET, 3);
    let mut fork = source.clone();
    let forged = [fork.hand_over(&NET.committee(100..104))];
    let accepted = fork.cut().checkpoint();
    source.header.height = Height(50);
    let quiet = changed(&source.cut(), |header| header.is_checkpoint = false);
    let verified =
        verify_evidence(fork.certify(&accepted), finalize(&quiet), &forged, &[]).unwrap();
    assert_eq!((indices(&verified), verified.offence()), (vec![], Offence::Dispute));
}

#[test]
fn a_forgery_at_a_far_height_is_exposed_as_soon_as_the_source_contradicts_it() {
    let mut source = source(&NET, 3);
    let mut fork = forge(&source, 100);
    fork.header.height = Height(u64::MAX - 1);
    let checkpoint = fork.cut().checkpoint();
    let Delivery { certificate, batch } = fork.delivery(&checkpoint, TO, 3..103);
    let so_far = [batch.clone(), source.batch(TO, 0..3, 3)];
    assert_eq!(verify_evidence(certificate.clone(), finalize(&source.cut()), &[], &so_far), None);

    let conflict = |header: &Header, batches: &[BatchWithProof]| {
        verify_evidence(certificate.clone(), finalize(header), &[], batches)
            .unwrap()
            .conflict()
            .clone()
    };
    let mut busy_elsewhere = source.clone();
    busy_elsewhere.send(LedgerId(2), b"anything");
    assert_eq!(
        conflict(&busy_elsewhere.cut(), &[]),
        ConflictKind::LaneShrank { destination: LedgerId(2) }
    );

    send(&mut source, 1);
    assert!(matches!(
        conflict(&source.cut(), &[batch]),
        ConflictKind::LanesDiverge { size: 4, .. }
    ));
}

#[test]
fn a_second_header_for_a_certified_height_freezes_its_source_and_names_no_validator() {
    let founders = &NET.genesis.committee;
    let header = source(&NET, 3).cut();
    let second = finalize_by(&changed(&header, |header| header.time_ms += 1), 1..4);
    assert_eq!(
        verify_evidence(vote(&header.checkpoint(), founders, 6), second.clone(), &[], &[]),
        None
    );

    let dispute =
        verify_evidence(certify(&header.checkpoint(), founders), second.clone(), &[], &[]).unwrap();
    let fork = verify_evidence(finalize(&header), second, &[], &[]).unwrap();
    assert_eq!([dispute.offence(), fork.offence()], [Offence::Dispute, Offence::Fork]);
    assert!(dispute.replicas().is_empty());
    assert_eq!(fork.replicas().iter().map(|(index, _)| *index).collect::<Vec<_>>(), [1, 2]);
    for verified in [dispute, fork] {
        assert!(verified.offenders().is_empty());
        assert!(LightClient::new(&NET.genesis, LANE).freeze(&verified));
    }
}

#[test]
fn a_handover_at_a_height_that_never_comes_is_exposed_once_the_sources_clock_passes_it() {
    let mut source = source(&NET, 3);
    let mut fork = source.clone();
    (fork.header.height, fork.header.time_ms) = (Height(1 << 60), 2000);
    let forged = fork.hand_over(&NET.committee(100..107)).attestation();
    let mut at = |time_ms| {
        source.header.time_ms = time_ms;
        let truth = source.cut().checkpoint();
        verify_evidence(forged.clone(), source.certify(&truth), &[], &[])
    };
    assert_eq!(at(2000), None);
    let verified = at(2001).unwrap();
    assert_eq!(
        (verified.conflict(), indices(&verified)),
        (&ConflictKind::TimeFell, vec![0, 1, 2, 3, 4])
    );
}

#[test]
fn a_validator_who_signed_an_abandoned_branch_may_serve_on_the_recovered_one() {
    let founders = &NET.genesis.committee;
    let mut kept = source(&NET, 3);
    let mut abandoned = forge(&kept, 5);
    abandoned.header.height = Height(1);
    let recovery = kept.recover(founders);
    let (before, after) = (abandoned.cut().checkpoint(), kept.cut().checkpoint());
    assert_eq!(before.height, after.height);

    let (before, after) = (vote(&before, founders, 0), vote(&after, founders, 0));
    let evidence = OfflineEvidence {
        first: before.into(),
        second: after.into(),
        conflict: ConflictKind::SameHeight,
        chain: recovery.into(),
        revisions: Vec::new(),
    };
    assert_eq!(evidence.verify(&NET.genesis), Err(VerifyError::NoClash));
}

#[test]
fn a_forged_committee_cannot_put_an_honest_name_on_a_guilty_key() {
    let forged = NET.committee([100, 0, 101, 102]);
    let mut source = source(&NET, 1);
    let handovers = [source.hand_over(&forged)];
    let one = source.cut().checkpoint();
    let other = changed(&one, |checkpoint| checkpoint.block = Digest::default());
    let named = |signer, number| {
        let sign = |c: &Checkpoint| {
            Vote::sign(c.clone(), ValidatorIndex(signer), &testing::vote_key(number))
        };
        verify_evidence(sign(&one), sign(&other), &handovers, &[]).unwrap().offenders()[0]
            .name
            .clone()
    };
    assert_eq!(named(0, 100), format!("key/{:.16}", member(100).key));
    assert_eq!(named(1, 0), "validator/0");
}

#[test]
fn evidence_freezes_only_its_own_source_and_only_against_more_than_f() {
    let founders = &NET.genesis.committee;
    let one = source(&NET, 1).cut().checkpoint();
    let other = changed(&one, |checkpoint| checkpoint.block = Digest::default());
    let single =
        verify_evidence(certify(&one, founders), vote(&other, founders, 0), &[], &[]).unwrap();
    let many =
        verify_evidence(certify(&one, founders), certify(&other, founders), &[], &[]).unwrap();
    let mut client = LightClient::new(&NET.genesis, LANE);
    assert!(!client.freeze(&single) && client.freeze(&many) && client.is_frozen());
    assert!(!LightClient::new(&NET.genesis, Lane { source: LedgerId(2), ..LANE }).freeze(&many));
}

#[test]
fn exactly_f_offenders_freeze_nothing() {
    let net = Testnet::new(4, 2);
    let one = source(&net, 1).cut().checkpoint();
    let other = changed(&one, |checkpoint| checkpoint.block = Digest::default());
    let [a, b] = [one, other].map(|checkpoint| vote(&checkpoint, &net.genesis.committee, 0));
    let (_, verified) = OfflineEvidence::find(&net.genesis, a, b, &Chain::EMPTY, &[]).unwrap();
    assert_eq!((verified.offenders().len(), verified.freezes()), (faults(4), false));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn one_differing_message_under_each_head_convicts(
        shared in 0..70u64,
        [truths, lies] in [1..70u64, 1..70u64],
        [before, after] in [0..70u64, 1..70u64],
    ) {
        let mut source = source(&NET, shared);
        let mut fork = forge(&source, lies);
        send(&mut source, truths);
        let batches = [
            fork.batch(TO, before.min(shared)..shared + after.min(lies), shared + lies),
            source.batch(TO, shared..shared + 1, shared + truths),
        ];
        // The longer lane is at the greater height, so that only the messages reveal the forgery.
        if lies > truths { &mut fork } else { &mut source }.cut();
        let (truth, lie) = (source.cut().checkpoint(), fork.cut().checkpoint());
        let verified = verify_evidence(source.certify(&truth), fork.certify(&lie), &[], &batches).unwrap();
        let diverge = matches!(verified.conflict(), ConflictKind::LanesDiverge { .. });
        prop_assert!(diverge && verified.freezes());
    }
}

/// An accuser chooses the kind of conflict, so every kind must fail on honest checkpoints, even
/// identical ones.
#[test]
fn no_conflict_that_an_accuser_can_name_holds_between_true_certificates() {
    let mut source = source(&NET, 3);
    let certificates = [0, 0, 2].map(|count| {
        send(&mut source, count);
        let checkpoint = source.cut().checkpoint();
        source.certify(&checkpoint)
    });
    let whole =
        Prefix { root: source.tree(TO).head_at(3).unwrap().root, proof: Default::default() };
    let conflicts = [
        ConflictKind::SameHeight,
        ConflictKind::PastHandover,
        ConflictKind::TimeFell,
        ConflictKind::EpochsDisagree,
        ConflictKind::AppliedFell { source: TO },
        ConflictKind::LaneShrank { destination: TO },
        ConflictKind::LanesDiverge {
            destination: TO,
            size: 3,
            first: whole.clone(),
            second: whole,
        },
    ];
    for (a, b) in certificates.iter().flat_map(|a| certificates.iter().map(move |b| (a, b))) {
        for conflict in conflicts.clone() {
            let (first, second) = (a.clone().into(), b.clone().into());
            let committee = Some(NET.genesis.committee.clone());
            let accusation =
                Evidence { first, second, conflict, committee: committee.map(Into::into) };
            assert_eq!(accusation.verify(&NET.genesis), Err(VerifyError::NoClash));
        }
    }
}

#[test]
fn an_offence_is_told_apart_by_its_source_and_committee_and_not_by_its_height() {
    let verified = |ledger, height, epoch, signer| {
        let (mut one, current) =
            (NET.source(LedgerId(ledger)).cut().checkpoint(), NET.committee(0..4));
        (one.height, one.epoch, one.committee) = (Height(height), Epoch(epoch), current.digest());
        let [a, b] =
            [changed(&one, |it| it.time_ms += 1), one].map(|it| vote(&it, &current, signer));
        Evidence::find(&NET.genesis, a, b, Some(&current), &[]).unwrap().1
    };
    let first = verified(1, 5, 0, 0);
    assert_eq!((first.source(), first.height()), (LedgerId(1), Height(5)));
    let news = [(1, 6, 0, 0), (1, 5, 0, 1), (1, 5, 1, 0), (0, 5, 0, 0)].map(|(a, b, c, d)| {
        verified(a, b, c, d).findings().filter(|it| first.findings().all(|old| old != *it)).count()
    });
    assert_eq!(news, [0, 1, 2, 2]);
}

#[test]
fn evidence_about_no_ledger_or_with_another_number_of_lanes_is_rejected() {
    let current = &NET.genesis.committee;
    let truth = source(&NET, 3).cut().checkpoint();
    let verdict = |pair: [&Checkpoint; 2]| {
        let [first, second] = pair.map(|it| certify(it, current).into());
        let committee = Some(current.clone());
        Evidence {
            first,
            second,
            conflict: ConflictKind::SameHeight,
            committee: committee.map(Into::into),
        }
        .verify(&NET.genesis)
    };
    let lie = changed(&truth, |it| it.time_ms += 1);
    let padded = changed(&truth, |it| it.edit_rows(|it| it.outbound.push(TreeHead::empty())));
    let [a, b] = [&truth, &lie].map(|it| changed(it, |it| it.source = LedgerId(99)));
    assert!(verdict([&truth, &lie]).is_ok());
    assert!(
        [[&truth, &padded], [&padded, &truth], [&a, &b]].iter().all(|it| verdict(*it).is_err())
    );
}
