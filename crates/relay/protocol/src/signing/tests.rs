//! An exhaustive check of the signing history against short sequences of forked checkpoints, and
//! its edge cases.

use alloc::vec;

use crate::testing::Testnet;
use crate::{Digest, MemoryTree, leaf_hash};

use super::*;

/// A checkpoint, and the messages in its one lane.
type Offer = (Checkpoint, &'static [u8]);

fn tree(messages: &[u8]) -> MemoryTree {
    messages.iter().map(|message| leaf_hash(&[*message])).collect()
}

fn offer(height: u64, epoch: u64, is_handover: bool, messages: &'static [u8]) -> Offer {
    static MODEL: std::sync::LazyLock<Checkpoint> =
        std::sync::LazyLock::new(|| Testnet::new(1, 1).source(LedgerId(0)).cut().checkpoint());
    let (height, epoch, next) = (Height(height), Epoch(epoch), is_handover.then(Digest::default));
    let mut checkpoint = Checkpoint { height, epoch, next, ..MODEL.clone() };
    checkpoint.edit_rows(|rows| rows.outbound = vec![tree(messages).head()]);
    (checkpoint, messages)
}

/// Whether one history can hold both. Only within an epoch must the lane continue provably.
fn are_compatible(one: &Offer, other: &Offer) -> bool {
    let ((low, before), (high, after)) =
        if one.0.height < other.0.height { (one, other) } else { (other, one) };
    if low.height == high.height {
        low == high
    } else if low.epoch == high.epoch {
        low.next.is_none() && after.starts_with(before)
    } else {
        low.epoch < high.epoch
    }
}

fn explore(
    history: &SigningHistory,
    signed: &mut Vec<Offer>,
    all: &[Offer],
    proofs: &LaneProofs,
) -> usize {
    let mut permitted = 0;
    for offer in all {
        if signed.contains(offer) || history.check(&offer.0, proofs).is_err() {
            continue;
        }
        assert!(signed.iter().all(|it| are_compatible(it, offer)), "{offer:?} after {signed:?}");
        permitted += 1;
        if signed.len() < 2 {
            let mut history = history.clone();
            history.insert(offer.0.clone());
            signed.push(offer.clone());
            permitted += explore(&history, signed, all, proofs);
            signed.pop();
        }
    }
    permitted
}

#[test]
fn no_three_offers_in_any_order_get_two_conflicting_votes() {
    let mut all = Vec::new();
    for (height, epoch) in (1..=3).flat_map(|height| [(height, 0), (height, 1)]) {
        for messages in [&b"a"[..], b"b", b"aa", b"ba"] {
            all.extend([false, true].map(|it| offer(height, epoch, it, messages)));
        }
    }
    let proof = |messages| (LedgerId(0), ConsistencyProof::build(&tree(messages), 1, 2).unwrap());
    let permitted = explore(
        &SigningHistory::default(),
        &mut Vec::new(),
        &all,
        &[b"aa", b"ba"].map(|it| proof(it)),
    );
    assert!(permitted > 10 * all.len(), "{permitted}");
}

#[test]
fn a_skipped_height_of_the_current_epoch_is_signed_but_no_handover_below_a_vote_of_its_epoch() {
    let mut history = SigningHistory::default();
    [1, 3].into_iter().for_each(|height| history.insert(offer(height, 0, false, b"a").0));
    assert_eq!(history.check(&offer(2, 0, false, b"a").0, &[]), Ok(()));
    assert_eq!(history.check(&offer(2, 0, true, b"a").0, &[]), Err(SignError::Conflict(Height(3))));
}

#[test]
fn a_late_handover_is_not_signed_once_its_epochs_last_vote_is_forgotten() {
    let (mut history, (rival, _)) = (SigningHistory::default(), offer(2, 0, true, b"ba"));
    history.insert(offer(1, 0, false, b"a").0);
    for epoch in 1..=SigningHistory::EPOCHS as u64 {
        assert!(matches!(history.check(&rival, &[]), Err(SignError::MissingProofs(_))));
        let heights = 100 * epoch..100 * epoch + SigningHistory::HEIGHTS as u64;
        heights.for_each(|height| history.insert(offer(height, epoch, false, b"aaa").0));
    }
    assert_eq!(history.check(&rival, &[]), Err(SignError::TooOld(Height(2))));
}

#[test]
fn exactly_the_window_is_remembered_and_nothing_of_an_earlier_era() {
    let (mut history, at) = (SigningHistory::default(), |height| offer(height, 0, false, b"a").0);
    (0..=SigningHistory::HEIGHTS as u64).for_each(|height| history.insert(at(height)));
    assert_eq!([0, 1].map(|it| history.at(Height(it)).is_some()), [false, true]);
    let recovered = Checkpoint { era: Era(1), ..at(5) };
    [recovered.clone(), at(9)].into_iter().for_each(|it| history.insert(it));
    assert!(history.remembered().all(|it| *it == recovered));
}

#[test]
fn a_late_handover_is_not_signed_if_its_lane_is_longer_than_in_the_next_epoch() {
    let mut history = SigningHistory::default();
    history.insert(offer(3, 1, false, b"a").0);
    assert_eq!(history.check(&offer(2, 0, true, b"a").0, &[]), Ok(()));
    assert_eq!(
        history.check(&offer(2, 0, true, b"aa").0, &[]),
        Err(SignError::Conflict(Height(3)))
    );
}

/// Like [`offer`], in the form of rules 2, with the messages in the row of ledger 1.
fn offer_in_second_form(height: u64, epoch: u64, messages: &'static [u8]) -> Checkpoint {
    in_form(Rules::TWO, offer(height, epoch, false, messages))
}

fn in_form(rules: Rules, (checkpoint, messages): Offer) -> Checkpoint {
    let outbound = vec![TreeHead::empty(), tree(messages).head()];
    let lists =
        crate::RowLists { outbound, applied: vec![TreeHead::empty(); 2], adopted: vec![Era(0); 2] };
    Checkpoint { rows: crate::Rows::new(rules, checkpoint.source, lists), ..checkpoint }
}

#[test]
fn no_three_offers_around_a_switch_get_votes_for_two_lanes_or_for_forms_out_of_order() {
    let mut all = Vec::new();
    for (height, messages) in
        (1..=3).flat_map(|it| [&b"a"[..], b"b", b"aa", b"ba"].map(|lane| (it, lane)))
    {
        all.extend(
            [false, true].map(|it| (in_form(Rules::ONE, offer(height, 0, it, messages)), messages)),
        );
        all.push((offer_in_second_form(height, 1, messages), messages));
    }
    let proofs =
        [b"aa", b"ba"].map(|it| (LedgerId(1), ConsistencyProof::build(&tree(it), 1, 2).unwrap()));
    let mut late_handovers = 0;
    for number in 0..all.len().pow(3) {
        let (mut history, mut signed) = (SigningHistory::default(), Vec::<&Offer>::new());
        for offer in [0, 1, 2].map(|digit| &all[number / all.len().pow(digit) % all.len()]) {
            if !signed.contains(&offer) && history.check(&offer.0, &proofs).is_ok() {
                late_handovers += usize::from(signed.iter().any(|it| it.0.epoch > offer.0.epoch));
                history.insert(offer.0.clone());
                signed.push(offer);
            }
        }
        signed.sort_by_key(|it| it.0.height);
        let follows = |low: &&Offer, high: &&Offer| {
            low.0.height < high.0.height
                && low.0.rules() <= high.0.rules()
                && high.1.starts_with(low.1)
        };
        assert!(signed.is_sorted_by(follows), "{signed:?}");
    }
    assert!(late_handovers > 0);
}

#[test]
fn the_old_form_is_not_signed_above_the_new_in_any_epoch() {
    let mut history = SigningHistory::default();
    history.insert(offer_in_second_form(1, 0, b"a"));
    let old = in_form(Rules::ONE, offer(2, 5, false, b"a"));
    assert_eq!(history.check(&old, &[]), Err(SignError::Conflict(Height(1))));
}

#[test]
fn a_header_is_signed_only_with_all_of_its_rows_and_an_empty_one_of_its_own() {
    use crate::Narrow;
    let net = Testnet::under(Rules::TWO, 4, 3);
    let mut source = net.source(LedgerId(0));
    source.send(LedgerId(2), b"a");
    source.applied[2].size = 1;
    let (mut history, committee) = (SigningHistory::default(), Some(&net.genesis.committee));
    let known = KnownCommittees {
        era: Era(0),
        epoch: Epoch(0),
        is_on_chain: true,
        committee,
        successor: None,
    };
    let mut accept = |change: fn(&mut crate::Header)| {
        let mut header = source.cut();
        change(&mut header);
        let verified = crate::testing::finalize(&header).verify_narrowed(&net.genesis).unwrap();
        history.accept(&verified, &[], known, &crate::testing::member(0).key).map(drop)
    };
    assert_eq!(accept(|_| {}), Ok(()));
    assert_eq!(accept(|it| *it = it.narrowed(LedgerId(1))), Err(SignError::LaneCount(Height(2))));
    assert_eq!(accept(|it| it.applied[0].size = 1), Err(SignError::LaneCount(Height(3))));
    assert_eq!(
        accept(|it| it.outbound[2] = TreeHead::empty()),
        Err(SignError::Conflict(Height(1)))
    );
    assert_eq!(accept(|it| it.applied[2].size = 0), Err(SignError::Conflict(Height(1))));
    assert_eq!(accept(|_| {}), Ok(()));
}
