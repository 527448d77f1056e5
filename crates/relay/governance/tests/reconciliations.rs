//! Who a reconciliation debits, and when a governor signs none.
#![allow(clippy::unwrap_used)]

use tidewater_governance::*;
use tidewater_host::{
    Applied, Body, Content, Event, Loss, LostTransfersPage, MessageError, MessageFailure,
};
use tidewater_protocol::testing::Testnet;
use tidewater_protocol::{
    AssetId, Committee, Delivery, Encode, Era, Header, Lane, LedgerId, LimitChange, LostTransfer,
    Sequence,
};

const LANE: Lane = Lane { source: LedgerId(0), destination: LedgerId(1) };
const LOSS: Loss = Loss { backup_era: Era(0), sent: Sequence(1), new_era: Era(1) };

type Block = (Header, Vec<Event<u8>>, Delivery);

fn transfer(era: u64, sequence: u64) -> LostTransfer {
    let [from, to] = ["1", "2"].map(|it| it.parse().unwrap());
    let (era, sequence) = (Era(era), Sequence(sequence));
    LostTransfer { era, sequence, from, to, asset: AssetId(0), amount: 70 }
}

/// Four blocks of the destination, with one payment each. Number 2 is refused, and number 3 is held.
fn blocks(net: &Testnet) -> Vec<Block> {
    let (mut source, mut destination) = (net.source(LANE.source), net.source(LANE.destination));
    let content = Content::Transfer { asset: AssetId(0), amount: 70, reference: b"" };
    let payment = Body { from: b"1", to: b"2", expires_ms: None, content }.to_bytes();
    Vec::from_iter((0..4).map(|number| {
        let sequence = source.send(LANE.destination, &payment).sequence;
        let sent = source.cut();
        let delivery = source.delivery(&sent.checkpoint(), LANE.destination, number..number + 1);
        let (reason, refusal) = (MessageError::Declined, (number == 2).then_some(Sequence(0)));
        let failure = MessageFailure { sequence, reason, refusal, is_refunded: refusal.is_some() };
        let applied = Applied {
            source: LANE.source,
            sequences: delivery.range(),
            certified: sent.height,
            head: sent.lane_head(LANE.destination),
            failures: Vec::from_iter((number >= 2).then_some(failure)),
            replies: Vec::new(),
            burned: Vec::new(),
        };
        destination.applied[0] = applied.head;
        (destination.cut(), vec![Event::Applied(applied)], delivery)
    }))
}

fn scan(blocks: &[Block], committee: Option<&Committee>) -> LostHistory {
    let committees = Vec::from_iter(committee.cloned());
    let lost = LostLane { lane: LANE, loss: LOSS, committees: &committees };
    let mut scan = LostHistoryScan::new(lost);
    let found = Vec::from_iter(blocks.iter().cloned().map(|(header, events, delivery)| {
        lost.lost_among(scan.on_block(&header, events), &[delivery])
    }));
    if scan.needed_archive(false).is_some() {
        scan.on_archive(&[], false);
    }
    scan.finish(found, Era(0), &Default::default(), &Default::default())
}

/// The numbers of the payments that are debited, and whether the order calls its list complete.
fn debited(history: &LostHistory) -> (Vec<u64>, bool) {
    let transfers = history.pages.iter().flat_map(|it| &it.sends).filter_map(|it| it.transfer());
    (transfers.map(|it| it.sequence.0).collect(), history.order.has_all_sends)
}

fn input(statement: &Statement) -> ReconciliationInput<'_> {
    let (draft, has_waiting_sends, is_overridden) = Default::default();
    ReconciliationInput { loss: LOSS, statement, draft, has_waiting_sends, is_overridden }
}

#[test]
fn a_payment_is_debited_if_the_backup_lacks_it_a_committee_certified_it_and_no_refusal_came() {
    let net = Testnet::new(4, 2);
    assert_eq!(debited(&scan(&blocks(&net), Some(&net.genesis.committee))), (vec![1, 3], true));
    assert_eq!(debited(&scan(&blocks(&net), None)), (vec![], false));
}

#[test]
fn a_list_is_complete_only_if_no_block_with_a_lost_message_is_missing() {
    let net = Testnet::new(4, 2);
    let is_complete_without = |index| {
        let mut blocks = blocks(&net);
        blocks.remove(index);
        scan(&blocks, Some(&net.genesis.committee)).order.has_all_sends
    };
    assert_eq!([0, 1, 2].map(is_complete_without), [true, false, false]);
}

#[test]
fn a_list_is_not_complete_if_a_pruned_block_may_have_made_claims() {
    let is_complete = |destination_era, new_era| {
        let mut destination = Testnet::new(4, 2).source(LANE.destination);
        destination.cut();
        let header = Header { era: Era(destination_era), ..destination.cut() };
        let loss = Loss { new_era: Era(new_era), ..LOSS };
        let mut scan = LostHistoryScan::new(LostLane { lane: LANE, loss, committees: &[] });
        scan.on_block::<u8>(&header, Vec::new());
        scan.on_archive(&[], true);
        scan.finish(Vec::new(), header.era, &Default::default(), &Default::default())
            .order
            .has_all_sends
    };
    assert_eq!([is_complete(0, 2), is_complete(1, 1), is_complete(1, 2)], [true, true, false]);
}

#[test]
fn a_database_is_reconciled_only_with_a_statement_of_the_payments_that_became_claims() {
    let (net, none) = (Testnet::new(4, 2), Statement::default());
    let (mut blocks, register) = (blocks(&net), &net.genesis.register);
    let change = LimitChange::ClaimLost(vec![transfer(0, 0), transfer(0, 3), transfer(0, 9)]);
    blocks[3].1.push(Event::LimitsChanged { source: LANE.source, number: 0, change });
    let plan = |statement, has_waiting_sends| {
        let input = ReconciliationInput { has_waiting_sends, ..input(statement) };
        plan_reconciliation(scan(&blocks, Some(&net.genesis.committee)), input).map(|it| it.history)
    };
    assert!(matches!(plan(&none, true), Err(ReconciliationError::UnstatedClaims(1))));
    assert_eq!(plan(&none, false).unwrap().claimed, [transfer(0, 9)]);
    let text = Statement::text(LANE, &[transfer(0, 9)], &Default::default(), register).unwrap();
    let statement = Statement::parse(&text, LANE.source, register).unwrap();
    assert_eq!(debited(&plan(&statement, true).unwrap()), (vec![9, 1, 3], false));
}

#[test]
fn a_payment_that_only_the_draft_has_is_debited_only_if_the_governor_overrides() {
    let (net, none) = (Testnet::new(4, 2), Statement::default());
    let (blocks, committee) = (blocks(&net), Some(&net.genesis.committee));
    let plan = |is_overridden| {
        let LostHistory { order, pages, .. } = scan(&blocks, committee);
        let input =
            ReconciliationInput { draft: Some((order, pages)), is_overridden, ..input(&none) };
        plan_reconciliation(scan(&blocks[2..], committee), input)
    };
    assert!(matches!(plan(false), Err(ReconciliationError::UncheckedDraft(1))));
    let planned = plan(true).unwrap();
    assert_eq!(debited(&planned.history), (vec![1, 3], true));
    assert_eq!((planned.unchecked, planned.is_completeness_unchecked), (1, true));
}

#[test]
fn a_restored_destination_claims_what_its_backup_lacks_and_learns_again_that_its_era_ended() {
    let page = |debited: Vec<_>| {
        let (applied, sent, forgotten, era_starts, earlier) = Default::default();
        LostTransfersPage { applied, sent, forgotten, debited, next: 3, era_starts, earlier }
    };
    let mut owed = DebitedAgain::since((Era(0), Sequence(5)), LANE);
    assert_eq!([0, 1].map(|it| owed.forgotten_era(Era(it))), [None, Some(Era(1))]);
    assert_eq!(owed.on_page(page(vec![transfer(0, 4), transfer(0, 5), transfer(1, 2)])), Some(3));
    assert_eq!(owed.on_page(page(Vec::new())), None);
    assert_eq!(owed.forgotten_era(Era(0)), Some(Era(2)));
    let claims = Vec::from_iter(owed.claims(7).into_iter().map(|it| (it.number, it.change)));
    assert_eq!(claims, [(7, LimitChange::ClaimLost(vec![transfer(0, 5), transfer(1, 2)]))]);
}
