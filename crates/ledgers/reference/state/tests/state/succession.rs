//! Successions of real ledgers, against a twin that has lost nothing.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;

use proptest::prelude::*;
use tidewater_governance::succession::*;
use tidewater_ledger_state::AccountId;
use tidewater_protocol::{Delivery, Lane, LedgerId, LimitChange, MessageId, Sequence};

use crate::network::{A, B, C};
use crate::succession_play::{ACCOUNTS, LEDGERS, Play, Step, euros, steps};

/// Each account's opening balance, with any overdraft that the suspense account shows for it.
fn balances(file: &Succession) -> Vec<i128> {
    let balance = |account: &Account| {
        let is_overdraft = |it: &&SuspenseLine| {
            it.cause == SuspenseCause::Overdrawn && it.subject == account.address.to_string()
        };
        euros(&account.balances)
            + file.suspense.iter().filter(is_overdraft).map(|it| it.amount).sum::<i128>()
    };
    file.accounts.iter().flatten().take(ACCOUNTS as usize).map(balance).collect()
}

fn has_unexplained(file: &Succession) -> bool {
    file.suspense.iter().any(|it| it.cause == SuspenseCause::Unexplained)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    /// One of the three ledgers is the asset's home.
    #[test]
    fn a_successor_has_its_twins_balances_and_no_receipt_that_a_peer_saw_becomes_false(steps in steps(), ended in 0..3u16) {
        let (mut play, ended) = (Play::new(&steps), LedgerId(ended));
        let peers = play.end_ledgers(&[ended], || false, 0).remove(0);
        let file = play.file(ended, &peers);
        prop_assert!(file.suspense.iter().all(|it| it.cause == SuspenseCause::Overdrawn), "{:?}", file.suspense);
        prop_assert_eq!(balances(&file), play.twin(ended, &peers));
        prop_assert!(file.lanes.iter().all(|it| !it.may_lack_sent && !it.may_lack_received));
        for (&peer, found) in &peers {
            let Peer::Running { paid_back: Some(paid), records, .. } = found else { unreachable!() };
            let lane = Lane { source: peer, destination: ended };
            for &sequence in paid {
                let may_be_unseen = sequence >= records.end.acknowledged && records.end.payments[&sequence].expires_ms.is_some();
                let fate = play.fate(MessageId { lane, sequence });
 prop_assert!(may_be_unseen || fate != Some(true));
            }
            // Whatever a peer has credited, and the copy has no outcome of, must not be repeated.
            let copy = &play.copies[ended.index()];
            let decided = LaneEnd::in_host(copy.host(), peer).outcomes.decided;
            let sent = play.payments(play.net.of(ended), peer, decided.0);
            let ids = sent.iter().filter(|it| it.1.refund_of.is_none()).map(|it| MessageId { lane: lane.reverse(), sequence: *it.0 });
            let register = &play.net.keys.genesis.register;
            let made = ids.filter(|it| play.fate(*it) == Some(true)).map(|it| register.message_name(it));
            let listed = file.made.iter().filter(|it| it.destination == register.ledger_name(peer));
            prop_assert_eq!(Vec::from_iter(made), Vec::from_iter(listed.map(|it| it.message.clone())));
        }
        play.assert_conserved(&[ended], &[file]);
    }

    #[test]
    fn every_cent_is_explained_whatever_the_peers_decide(steps in steps(), ended in 0..3u16, mut choices: u64) {
        let (mut play, ended) = (Play::new(&steps), LedgerId(ended));
        let disobey = || { choices = choices.rotate_left(1); choices % 2 == 1 };
        let peers = play.end_ledgers(&[ended], disobey, 0).remove(0);
        let file = play.file(ended, &peers);
        prop_assert!(!has_unexplained(&file), "{:?}", file.suspense);
        play.assert_conserved(&[ended], &[file]);
    }

    #[test]
    fn pruning_costs_names_and_no_total(steps in steps(), ended in 0..3u16, pruned in 1..8u64, keeps_decisions: bool) {
        let (mut play, ended) = (Play::new(&steps), LedgerId(ended));
        let mut peers = play.end_ledgers(&[ended], || false, pruned).remove(0);
        for peer in peers.values_mut().filter(|_| !keeps_decisions) {
            let Peer::Running { paid_back, .. } = peer else { unreachable!() };
            *paid_back = None;
        }
        let file = play.file(ended, &peers);
        let mut whole = Play::new(&steps);
        let peers = whole.end_ledgers(&[ended], || false, 0).remove(0);
        let truth = whole.file(ended, &peers);
        for (lane, true_lane) in file.lanes.iter().zip(&truth.lanes) {
            prop_assert!(lane.entries.iter().all(|it| true_lane.entries.contains(it)), "an entry is a guess");
            let admits_a_gap = lane.may_lack_sent || lane.may_lack_received;
            prop_assert!(admits_a_gap || lane.entries == true_lane.entries, "an entry is missing unnoticed");
        }
        prop_assert!(file.made.iter().all(|it| truth.made.contains(it)), "a payment was not made");
        play.assert_conserved(&[ended], &[file]);
    }

    /// The second ledger's last state is the truth, since it ran until the first one's file was written.
    #[test]
    fn a_ledger_that_ends_after_its_peers_succession_opens_with_its_last_balances(mut steps in steps(), is_home_first: bool, mut choices: u64, obeys: bool) {
        steps.retain(|it| !matches!(it, Step::Pay { lane, .. } if lane.source == C || lane.destination == C));
        let (mut play, (first, second)) = (Play::new(&steps), if is_home_first { (A, B) } else { (B, A) });
        let disobey = || { choices = choices.rotate_left(1); !obeys && choices % 2 == 1 };
        let peers = play.end_ledgers(&[first], disobey, 0).remove(0);
        let register = &play.net.keys.genesis.register;
        let extract = play.file(first, &peers).extract(&register.ledger_name(second));
        let earlier = EarlierSuccession::new(&extract, second, register).unwrap();
        let records = play.records(&play.copies[first.index()], &play.copies[second.index()], 0);
        let [file, without_copy] = [Some(records), None].map(|it| {
            play.file(second, &BTreeMap::from([(first, Peer::Succeeded(it, earlier.clone())), (C, Peer::Unheard)]))
        });
        let last = (0..ACCOUNTS).map(|it| play.net.of(second).account(AccountId(it)).unwrap().balances[0] as i128);
        prop_assert_eq!(balances(&file), Vec::from_iter(last));
        prop_assert!(!has_unexplained(&file) && file.in_doubt.is_empty(), "{:?}", file.suspense);
        prop_assert!(!file.lanes[0].may_lack_sent && !file.lanes[0].may_lack_received);
        let total = |it: &Succession| it.totals["EUR"].balances + it.totals["EUR"].suspense;
        prop_assert!(total(&without_copy) == total(&file) && without_copy.lanes[0].may_lack_sent);
    }

    #[test]
    fn the_copies_of_ledgers_that_end_together_stand_in_for_each_other(steps in steps(), count in 2..=3usize, first in 0..3usize) {
        let (mut play, ended) = (Play::new(&steps), Vec::from_iter((0..count).map(|it| LEDGERS[(first + it) % 3])));
        let peers = play.end_ledgers(&ended, || false, 0);
        let files = Vec::from_iter(ended.iter().zip(&peers).map(|(it, peers)| play.file(*it, peers)));
        prop_assert!(!files.iter().any(has_unexplained), "{files:?}");
        play.assert_conserved(&ended, &files);
    }
}

/// B's copy is from before it paid C 300, which C has credited.
fn with_a_lost_payment() -> Play {
    let lane = Lane { source: B, destination: C };
    let pay = Step::Pay { lane, from: 1, to: 2, amount: 300, expires: false };
    Play::new(&[pay, Step::Deliver { lane, most: 1 }])
}

/// The two payments have one amount, so no position differs.
#[test]
fn a_copy_with_another_payment_than_its_peer_has_applied_is_refused() {
    let (lane, mut truth) = (Lane { source: B, destination: C }, with_a_lost_payment());
    let peers = truth.end_ledgers(&[B], || false, 0).remove(0);
    let copy_of_a_payment = |from| {
        let pay = Step::Pay { lane, from, to: 2, amount: 300, expires: false };
        Play::new(&[pay, Step::Copy(B)]).try_plan(B, &peers)
    };
    assert!(matches!(copy_of_a_payment(1), Ok(Plan::Ready(_))));
    assert!(copy_of_a_payment(0).unwrap_err().contains("the copy is of another history"));
}

#[test]
fn no_file_is_made_while_a_peer_is_silent_or_its_records_can_change() {
    let mut play = with_a_lost_payment();
    play.step(&Step::Pay {
        lane: Lane { source: C, destination: B },
        from: 0,
        to: 0,
        amount: 5,
        expires: false,
    });
    let waits = |play: &Play| {
        let peers = BTreeMap::from([(A, Peer::Silent), (C, play.running(C, B, None, 0))]);
        let Plan::Waits(mut waiting) = play.plan(B, &peers) else { panic!("a file was made") };
        assert_eq!(waiting[&A], Waiting::Answer);
        waiting.remove(&C)
    };
    assert_eq!(waits(&play), Some(Waiting::Closing));
    play.order(Lane { source: B, destination: C }, LimitChange::Close { from: Sequence(0) });
    assert_eq!(waits(&play), Some(Waiting::Page));
    play.close(C, B);
    let advice = Advice { claim: 0, reason: AdviceReason::WillBeCredited };
    assert_eq!(waits(&play), Some(Waiting::Claims(vec![advice])));
}

#[test]
fn a_false_position_lands_in_suspense_and_debits_no_account() {
    let mut play = with_a_lost_payment();
    let mut peers = play.end_ledgers(&[B], || false, 0).remove(0);
    let Some(Peer::Running { records, .. }) = peers.get_mut(&C) else { unreachable!() };
    records.end.assets[0].position += 77;
    let file = play.file(B, &peers);
    assert_eq!(balances(&file), [1000, 700, 1000, 1000]);
    let [line] = &file.suspense[..] else { panic!("{:?}", file.suspense) };
    assert_eq!((line.cause, line.amount), (SuspenseCause::Unexplained, -77));

    let mut edited = file.clone();
    edited.accounts.as_mut().unwrap()[1].balances.insert("EUR".into(), 701);
    assert!(file.check().is_ok() && edited.check().is_err());
}

#[test]
fn a_peers_extract_is_the_same_whatever_the_other_peers_have_got() {
    let extract = |mut play: Play| {
        let peers = play.end_ledgers(&[B], || false, 0).remove(0);
        play.file(B, &peers).extract(&play.net.keys.genesis.register.ledger_name(A))
    };
    assert_eq!(extract(with_a_lost_payment()), extract(Play::new(&[])));
}

#[test]
fn a_payment_without_a_valid_certificate_is_no_debit() {
    let play = with_a_lost_payment();
    let ((delivery, events), committee) = (&play.deliveries[0], &play.net.keys.genesis.committee);
    let mut forged = delivery.clone();
    forged.certificate.checkpoint.time_ms += 1;
    let adds = |it: &Delivery| {
        AppliedPayments::default().add(
            it.lane(),
            &events[0],
            std::slice::from_ref(it),
            std::slice::from_ref(committee),
        )
    };
    assert_eq!([delivery, &forged].map(adds), [true, false]);
}

#[test]
fn no_account_is_debited_or_refunded_for_a_message_that_a_forgery_or_an_adoption_leaves_in_doubt() {
    let lane = Lane { source: B, destination: C };
    let mut play = with_a_lost_payment();
    let mut peers = play.end_ledgers(&[B], || false, 0).remove(0);
    let Some(Peer::Running { records, .. }) = peers.get_mut(&C) else { unreachable!() };
    records.end.is_frozen = true;
    let file = play.file(B, &peers);
    assert_eq!((balances(&file), file.totals["EUR"].suspense), (vec![1000; 4], -300));

    // C has credited the copy's payment, and an adoption has moved its cursor back over it.
    let pay = Step::Pay { lane, from: 1, to: 2, amount: 300, expires: false };
    let mut play = Play::new(&[pay, Step::Copy(B), Step::Deliver { lane, most: 1 }]);
    let mut peers = play.end_ledgers(&[B], || false, 0).remove(0);
    let Some(Peer::Running { records, .. }) = peers.get_mut(&C) else { unreachable!() };
    (records.end.applied, records.end.reopened_end) = (Sequence(0), Sequence(1));
    let file = play.file(B, &peers);
    assert_eq!((balances(&file)[1], file.suspense.len()), (700, 0));
    assert_eq!((file.made.len(), file.in_doubt.len()), (0, 1));
}

#[test]
fn a_returned_send_is_marked_unless_the_records_show_that_it_was_never_made() {
    let is_marked = |amount, pruned| {
        let mut play = with_a_lost_payment();
        let destination = play.net.keys.genesis.register.ledger_name(C);
        let (from, asset) = ("1".parse().unwrap(), "EUR".into());
        let (key, to, reference) = ("key".into(), "2".into(), "rent".into());
        let may_have_been_made = false;
        play.unsent = vec![Unsent {
            key,
            from,
            destination,
            to,
            asset,
            amount,
            reference,
            may_have_been_made,
        }];
        let peers = play.end_ledgers(&[B], || false, pruned).remove(0);
        play.file(B, &peers).returned[0].may_have_been_made
    };
    assert_eq!([is_marked(300, 0), is_marked(7, 0), is_marked(7, 1)], [true, false, true]);
    assert!(is_marked(0, 0), "no list shows whether a notice was sent");
}

#[test]
fn the_payments_in_flight_to_a_peer_that_is_not_heard_are_listed_as_in_doubt() {
    let lane = Lane { source: B, destination: C };
    let pay = Step::Pay { lane, from: 1, to: 2, amount: 300, expires: false };
    let mut play = Play::new(&[pay, Step::Copy(B)]);
    let mut peers = play.end_ledgers(&[B], || false, 0).remove(0);
    peers.insert(C, Peer::Unheard);
    let file = play.file(B, &peers);
    assert_eq!((balances(&file)[1], file.made.len(), file.in_doubt.len()), (700, 0, 1));
}

#[test]
fn pruned_payments_that_cancel_out_are_not_passed_over_in_silence() {
    let (mut play, lane) = (with_a_lost_payment(), Lane { source: C, destination: B });
    play.step(&Step::Pay { lane, from: 0, to: 3, amount: 300, expires: false });
    play.step(&Step::Deliver { lane, most: 1 });
    let peers = play.end_ledgers(&[B], || false, 1).remove(0);
    let file = play.file(B, &peers);
    let gaps = Vec::from_iter(file.lanes.iter().map(|it| (it.may_lack_sent, it.may_lack_received)));
    assert_eq!(gaps, [(false, false), (true, true)]);
}

#[test]
fn a_payment_whose_refund_may_be_pruned_is_in_doubt_and_not_made() {
    let lane = Lane { source: B, destination: C };
    let pay = Step::Pay { lane, from: 1, to: 999_999, amount: 300, expires: false };
    let mut play = Play::new(&[pay, Step::Copy(B), Step::Deliver { lane, most: 1 }]);
    let peers = play.end_ledgers(&[B], || false, 1).remove(0);
    let file = play.file(B, &peers);
    assert_eq!((file.made.len(), file.in_doubt.len()), (0, 1));
}
