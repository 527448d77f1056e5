//! Governance recovery: what a ledger's governors can and cannot do.

use tidewater_host::Event;
use tidewater_protocol::testing::{TestSource, adoption, finalize};
use tidewater_protocol::*;

use crate::evidence::recover;
use crate::network::*;

fn order(net: &Network, era: u64, members: std::ops::Range<u16>) -> Submission {
    let recovery = net.keys.recovery(A, Era(era), Epoch(1), &committee(members));
    Submission::Recovery { recovery, lost: None }
}

fn era_at(net: &mut Network, time_ms: u64) -> Era {
    net.time_ms = time_ms;
    net.execute_block(A, true, Vec::new()).header.era
}

#[test]
fn neither_one_governor_nor_another_ledgers_can_order_a_recovery() {
    let net = Network::new();
    assert!(matches!(
        net.would_apply(B, &order(&net, 1, 4..8)),
        Err(VerifyError::WrongLedger { .. })
    ));
    let mut recovery = net.keys.recovery(A, Era(1), Epoch(1), &committee(4..8));
    recovery.approvals.pop();
    let alone = Submission::Recovery { recovery, lost: None };
    assert!(matches!(net.would_apply(A, &alone), Err(VerifyError::TooFewSigners { .. })));
}

#[test]
fn governors_cannot_install_a_committee_below_the_minimum_size() {
    let net = Network::new();
    assert!(matches!(
        net.would_apply(A, &order(&net, 1, 4..7)),
        Err(VerifyError::CommitteeTooSmall { .. })
    ));
}

#[test]
fn a_working_committee_is_replaced_only_after_the_delay_and_only_once() {
    let mut net = Network::new();
    let (order, due_ms) = (order(&net, 1, 4..8), net.time_ms + net.keys.genesis.recovery_delay_ms);
    net.execute(A, order.clone());
    assert_eq!(net.of(A).relay_state().scheduled_recovery().map(|it| it.due_ms), Some(due_ms));
    assert_eq!(net.would_apply(A, &order), Ok(false));
    assert_eq!([due_ms - 1, due_ms].map(|ms| era_at(&mut net, ms)), [Era(0), Era(1)]);
    assert_eq!(net.of(A).header().committee, committee(4..8).digest());
    assert_eq!(net.would_apply(A, &order), Ok(false));
}

#[test]
fn an_order_that_replaces_a_pending_one_does_not_inherit_its_delay() {
    let mut net = Network::new();
    let (start_ms, delay_ms) = (net.time_ms, net.keys.genesis.recovery_delay_ms);
    net.execute(A, order(&net, 1, 0..4));
    net.time_ms += delay_ms - 1;
    assert_eq!(net.would_apply(A, &order(&net, 1, 4..8)), Ok(false));
    net.execute(A, order(&net, 2, 4..8));
    let eras = [1, 2].map(|delays| era_at(&mut net, start_ms + delays * delay_ms));
    assert_eq!(eras, [Era(0), Era(2)]);
}

#[test]
fn evidence_of_a_fork_ends_the_delay_in_its_own_era_only() {
    let mut net = Network::new();
    let header = net.send(A, [transfer(B, BOB, 1)]).header;
    let twin = Header { time_ms: 5, ..header.clone() };
    let fork = Evidence::find(&net.keys.genesis, finalize(&header), finalize(&twin), None, &[]);
    let fork = Submission::Evidence(fork.expect("a fork").0);
    net.execute(A, order(&net, 1, 4..8));
    assert_eq!(net.execute(A, fork.clone()).header.era, Era(1));
    net.execute(A, order(&net, 2, 8..12));
    assert_eq!(net.execute(A, fork).header.era, Era(1));
}

#[test]
fn the_governors_own_statement_of_a_halt_does_not_end_the_delay() {
    let mut net = Network::new();
    net.send(A, [transfer(B, BOB, 1)]);
    let (network, era, height) = (net.keys.genesis.network, Era(0), Height(0));
    let mut halt = Halt { network, source: A, era, height, until_ms: u64::MAX, approvals: vec![] };
    (0..2).for_each(|index| halt.approve(index, &testing::governor_key(A, index)));
    let found =
        Evidence::find(&net.keys.genesis, halt, net.certificate(A), Some(&committee(0..4)), &[]);
    let dispute = Submission::Evidence(found.expect("a dispute").0);
    let due_ms = net.time_ms + net.keys.genesis.recovery_delay_ms;
    net.execute(A, order(&net, 1, 4..8));
    assert_eq!(net.execute(A, dispute).header.era, Era(0));
    assert_eq!([due_ms - 1, due_ms].map(|ms| era_at(&mut net, ms)), [Era(0), Era(1)]);
}

#[test]
fn no_recovery_abandons_a_block_and_such_an_order_displaces_no_ordinary_one() {
    let mut net = Network::new();
    let ahead = finalize(&Header { height: Height(9), ..net.of(A).header().clone() });
    let recovery = net.keys.recovery(A, Era(3), Epoch(0), &committee(0..4));
    let lost = Some(testing::abandonment(&recovery, ahead));
    let lossy = Submission::Recovery { recovery, lost };
    assert_eq!(Submission::from_bytes(lossy.to_bytes()).map(|it| it.id()), Ok(lossy.id()));
    assert_eq!(net.would_apply(A, &lossy), Err(VerifyError::Withdrawn));

    net.execute(A, order(&net, 2, 4..8));
    assert_eq!(net.execute_block(A, true, vec![lossy.into()]).header.era, Era(0));
    let due_ms = net.time_ms + net.keys.genesis.recovery_delay_ms;
    assert_eq!(era_at(&mut net, due_ms), Era(2));
}

#[test]
fn a_destination_takes_nothing_from_a_new_era_until_its_own_governors_adopt_it() {
    let mut net = Network::new();
    let proof = recover(&mut net, A, &committee(4..8));
    net.send(A, [transfer(B, BOB, 1)]);
    assert!(matches!(
        net.would_apply(B, &net.delivery(A, B, 0..1)),
        Err(VerifyError::OtherEra { .. })
    ));
    let resumption = net.resumption(0, &MemoryTree::new());
    let resumption = Resumption::at(resumption.from, ConsistencyProof::default(), Sequence(0));
    let header = net.execute(B, Submission::Adoption(adoption(B, &proof, resumption))).header;
    assert!(header.is_checkpoint && header.adopted[A.index()] == Era(1));
    assert_eq!(reasons(&net.deliver_all(A, B)), []);
}

#[test]
fn a_count_from_before_an_adoption_acknowledges_nothing() {
    let mut net = Network::new();
    net.send(A, [transfer(B, BOB, 1)]);
    net.deliver_all(A, B);
    let acknowledgement = Submission::Acknowledgement(net.certificate(B));
    assert_eq!(net.would_apply(A, &acknowledgement), Ok(true));
    recover(&mut net, A, &committee(4..8));
    assert_eq!(net.would_apply(A, &acknowledgement), Ok(false));
}

/// This many handovers that `source` invents, and evidence of a conflict at the height after them.
fn conflict_after(handovers: u16, mut source: TestSource) -> (Vec<Handover>, Submission) {
    let invented = (1..=handovers).map(|number| committee(8 * number..8 * number + 8));
    let handovers = invented.map(|next| source.hand_over(&next)).collect();
    let truth = source.cut().checkpoint();
    let lie = Checkpoint { block: Digest::default(), ..truth.clone() };
    let [first, second] = [truth, lie].map(|it| source.certify(&it).into());
    let committee = Some(source.committee().clone());
    (
        handovers,
        Submission::Evidence(Evidence {
            first,
            second,
            conflict: ConflictKind::SameHeight,
            committee: committee.map(Into::into),
        }),
    )
}

#[test]
fn governors_cannot_make_another_ledger_check_the_keys_of_any_invented_committee() {
    let net = Network::new();
    let mut source = net.keys.source(A);
    source.recover(&committee(4..8));
    for handovers in [0, 8] {
        let (_, evidence) = conflict_after(handovers, source.clone());
        assert!(matches!(net.would_apply(B, &evidence), Err(VerifyError::UnknownCommittee { .. })));
    }
}

#[test]
fn evidence_against_a_committee_is_checked_only_by_a_ledger_that_has_followed_it() {
    let mut net = Network::new();
    let (handovers, _) = conflict_after(8, net.keys.source(A));
    let (_, evidence) = conflict_after(5, net.keys.source(A));
    for ledger in [A, B] {
        assert!(matches!(
            net.would_apply(ledger, &evidence),
            Err(VerifyError::UnknownCommittee { .. })
        ));
    }
    for handover in handovers {
        net.execute(B, Submission::Handover(handover));
    }
    assert_eq!(net.execute(B, evidence).events.last(), Some(&Event::Frozen { source: A }));
}

#[test]
fn a_committee_that_was_followed_for_one_source_cannot_freeze_another() {
    let mut net = Network::new();
    let (handovers, _) = conflict_after(1, net.keys.source(C));
    net.execute(B, Submission::Handover(handovers[0].clone()));
    let (_, evidence) = conflict_after(1, net.keys.source(A));
    assert!(matches!(net.would_apply(B, &evidence), Err(VerifyError::UnknownCommittee { .. })));
}

/// No header of the old era could dispute such a forgery.
#[test]
fn a_forgery_between_a_recovery_and_its_adoption_is_refused() {
    let mut net = Network::new();
    net.execute_block(A, true, Vec::new());
    let proof = recover(&mut net, A, &committee(4..8));
    let mut forger = net.keys.source(A);
    (forger.header.height, forger.header.time_ms) =
        (proof.signed_header.header.height, net.time_ms);
    forger.send(B, &transfer(B, ALICE, 500).body(&ALICE.address()).to_bytes());
    let checkpoint = forger.cut().checkpoint();
    let forged = forger.delivery(&checkpoint, B, 0..1);
    let mut unapproved = proof.clone();
    unapproved.recovery.approvals.clear();
    let mut client = LightClient::new(&net.keys.genesis, Lane { source: A, destination: B });
    assert!(client.end_era(&unapproved, &net.keys.genesis).is_err());
    net.execute(B, Submission::EraEnded(proof));
    net.execute(B, Submission::Delivery(forged));
    assert_eq!(net.balance(B, ALICE), OPENING);
}

#[test]
fn adopting_the_first_of_two_recoveries_does_not_reopen_its_era() {
    let mut net = Network::new();
    let first = recover(&mut net, A, &committee(4..8));
    let adoption = adoption(B, &first, net.resumption(0, &MemoryTree::new()));
    let second = recover(&mut net, A, &committee(8..12));
    for proof in [first, second] {
        net.execute(B, Submission::EraEnded(proof));
    }
    assert_eq!(net.execute(B, Submission::Adoption(adoption)).header.adopted[A.index()], Era(0));
}

/// The guilty quorum certifies, in the old era, a copy of what the source sends in the new one.
#[test]
fn a_message_sent_after_the_recovery_and_applied_before_its_adoption_is_not_applied_again() {
    let mut net = Network::new();
    let proof = recover(&mut net, A, &committee(4..8));
    let mut forger = net.keys.source(A);
    forger.send(B, &as_sent(0, transfer(B, BOB, 500).body(&ALICE.address())));
    let checkpoint = forger.cut().checkpoint();
    let adoption = adoption(B, &proof, net.resumption(0, forger.tree(B)));
    net.send(A, [transfer(B, BOB, 500)]);
    net.execute(B, Submission::Delivery(forger.delivery(&checkpoint, B, 0..1)));
    net.execute(B, Submission::Adoption(adoption));
    net.deliver_all(A, B);
    assert_eq!(net.of(B).header().adopted[A.index()], Era(1));
    assert_eq!(net.balance(B, BOB), OPENING + 500);
}

#[test]
fn an_adoption_goes_back_over_any_number_of_forgeries_page_by_page() {
    let mut net = Network::new();
    let mut forger = net.keys.source(A);
    let forged = 2 * MAX_REOPENED as u64 + 1;
    (0..forged).for_each(|_| _ = forger.send(B, b""));
    let checkpoint = forger.cut().checkpoint();
    net.execute(B, Submission::Delivery(forger.delivery(&checkpoint, B, 0..forged)));
    net.send(A, [transfer(B, BOB, 500)]);
    let proof = recover(&mut net, A, &committee(4..8));
    let pages = net.resumption(0, forger.tree(B)).pages(forger.tree(B), forged).unwrap();
    assert_eq!(pages.len(), 3);
    for page in pages {
        assert_eq!(net.of(B).header().applied[A.index()].size, forged);
        let page = Submission::Adoption(adoption(B, &proof, page));
        net.execute(B, page.clone());
        assert_eq!(net.would_apply(B, &page), Ok(false));
    }
    net.deliver_all(A, B);
    assert_eq!(net.balance(B, BOB), OPENING + 500);
}

#[test]
fn no_forged_announcement_outlasts_a_recovery() {
    for true_cap in [None, Some(50)] {
        let mut net = Network::new();
        let (asset, lane) = (AssetId(0), Lane { source: B, destination: A });
        let announced = |net: &Network| net.of(B).limit_summaries()[0].assets[0].announced_cap;
        let (first_cap, mut caps) = (announced(&net), Vec::new());
        if let Some(cap) = true_cap {
            let order = LimitOrder::new(lane, 0, LimitChange::SetCap { asset, cap });
            net.execute(A, crate::limits::signed(&net, A, 2, order));
            caps.push(cap);
        }
        let body =
            |cap| tidewater_host::Body::announcing(Announcement::Cap { asset, cap }).to_bytes();
        let forged = net.forge(&Vec::from_iter(caps.iter().copied().chain([0]).map(body)));
        let applied = forged.batch.messages.leaf_hashes().collect();
        net.execute(B, Submission::Delivery(forged));
        assert_eq!(announced(&net), 0);

        let proof = recover(&mut net, A, &committee(4..8));
        let resumption = net.resumption(caps.len() as u64, &applied);
        net.execute(B, Submission::Adoption(adoption(B, &proof, resumption)));
        net.send(A, [transfer(B, BOB, 1)]);
        net.deliver_all(A, B);
        assert_eq!(announced(&net), true_cap.unwrap_or(first_cap));
    }
}
