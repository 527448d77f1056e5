//! Finds the transfers whose effect on the ended ledger its copy lacks.
//!
//! A transfer and its refund are judged together, under the transfer's id, so no id gets two entries.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::Sequence;

use super::file::EntryKind;
use super::records::{LaneEnd, Payment, PeerRecords};

/// What a peer has done about its transfers that had no outcome.
#[derive(Clone, Copy)]
pub(super) enum Decisions<'a> {
    /// It has paid these back, and no others.
    PaidBack(&'a BTreeSet<Sequence>),
    /// It has ended too. Its own successor returns each one that the copy has not credited.
    Returned,
    /// Nobody knows any more.
    Unknown,
}

/// One transfer's missing effect. `payment` is the transfer, or its refund.
pub(super) struct Change<'a> {
    pub kind: EntryKind,
    /// The transfer's number, on the lane that its kind implies.
    pub transfer: Sequence,
    pub payment: &'a Payment,
}

/// Whether a number means the same message to both ends, and the copy has made no claims of its own
/// transfers. Otherwise no entry would be certain, and the whole difference is unexplained.
pub(super) fn are_comparable(copy: &LaneEnd, peer: &LaneEnd) -> bool {
    copy.shares_numbers(peer) && !copy.is_closed
}

/// Whether the peer's cursor tells the fate of the ended ledger's transfers. On a frozen lane it may have
/// passed forgeries, which have valid certificates and the numbers of true messages.
pub(super) fn shows_outcomes(copy: &LaneEnd, peer: &LaneEnd) -> bool {
    are_comparable(copy, peer) && !peer.is_frozen
}

/// The first number under which the peer has applied another payment than the copy has sent. The copy then
/// has a block that its ledger has not gone on from, such as an old primary's last step.
pub(super) fn first_difference(copy: &LaneEnd, peer: &PeerRecords) -> Option<Sequence> {
    let era = copy.eras.0;
    let differs = |at: &Sequence| {
        let applied = peer.applied.payments.get(at).filter(|it| it.2 == era).map(|it| &it.0);
        applied != copy.payments.get(at) && peer.applied.covers(era, *at..at.next())
    };
    let kept = copy.kept_from..copy.sent;
    let numbers = copy.payments.keys().chain(peer.applied.payments.keys()).copied();
    let first = numbers.filter(|it| kept.contains(it)).filter(differs).min();
    first.filter(|_| shows_outcomes(copy, &peer.end))
}

/// Whether the peer's records have every payment that was made after the copy.
pub(super) fn shows_later_payments(copy: &LaneEnd, peer: &PeerRecords) -> bool {
    let later = copy.sent..peer.end.applied.max(peer.end.reopened_end);
    shows_outcomes(copy, &peer.end) && peer.applied.covers(copy.eras.0, later)
}

/// Whether the peer's records tell the fate of every payment and refund of its own that the copy may lack.
pub(super) fn shows_inbound(copy: &LaneEnd, peer: &LaneEnd, decisions: Decisions) -> bool {
    let has_forgotten_decisions = matches!(decisions, Decisions::Unknown)
        && peer.transfers().any(|it| it.0 >= peer.outcomes.decided);
    are_comparable(copy, peer)
        && peer.kept_from <= peer.first_needed(copy)
        && peer.outcomes.known_from.max(copy.reopened_end) <= copy.applied
        && !has_forgotten_decisions
}

/// The changes for the ended ledger's own transfers, if the peer [shows their outcomes](shows_outcomes).
pub(super) fn outbound<'a>(copy: &'a LaneEnd, peer: &'a PeerRecords) -> Vec<Change<'a>> {
    let mut changes = BTreeMap::new();
    let mut add = |kind, transfer, payment| {
        changes.entry(transfer).or_insert(Change { kind, transfer, payment });
    };
    // The copy has debited these, and has no refund of them.
    let is_open = |it: Sequence| (copy.outcomes.decided..copy.sent).contains(&it);
    for (transfer, payment) in copy.transfers() {
        if is_open(transfer) && transfer >= peer.end.applied.max(peer.end.reopened_end) {
            add(EntryKind::Undelivered, transfer, payment);
        }
    }
    for refund in peer.end.payments.range(copy.applied..).map(|it| it.1) {
        if let Some(transfer) = refund.refund_of.filter(|it| is_open(*it)) {
            add(EntryKind::Refunded, transfer, refund);
        }
    }
    // The copy has debited none of these, so one that was refused changes nothing.
    for (transfer, (payment, is_credited, era)) in peer.applied.payments.range(copy.sent..) {
        if *is_credited && *era == copy.eras.0 && payment.refund_of.is_none() {
            add(EntryKind::Sent, *transfer, payment);
        }
    }
    changes.into_values().collect()
}

/// The changes for the peer's transfers.
pub(super) fn inbound<'a>(
    copy: &LaneEnd,
    peer: &'a PeerRecords,
    decisions: Decisions,
) -> Vec<Change<'a>> {
    let refused_in_copy = BTreeSet::from_iter(copy.payments.values().filter_map(|it| it.refund_of));
    let mut refunded = peer.end.refusals();
    refunded.extend(peer.applied.payments.values().filter_map(|it| it.0.refund_of));
    let change = |(transfer, payment): (Sequence, &'a Payment)| {
        // The peer has the refund, or has forgotten whether it does.
        if refunded.contains(&transfer) || transfer < peer.end.outcomes.known_from {
            return None;
        }
        // The copy may have credited it before an adoption.
        if (copy.applied..copy.reopened_end).contains(&transfer) {
            return None;
        }
        let (is_in_copy, is_decided) =
            (transfer < copy.applied, transfer < peer.end.outcomes.decided);
        let is_credited = is_in_copy && !refused_in_copy.contains(&transfer);
        let is_paid_back = match decisions {
            Decisions::PaidBack(paid) => paid.contains(&transfer),
            Decisions::Returned => !is_decided && !is_credited,
            Decisions::Unknown if is_decided => false,
            Decisions::Unknown => return None,
        };
        let kind = match (is_in_copy, is_credited, is_paid_back) {
            (false, _, false) => EntryKind::Received,
            // No certificate stands behind this debit, so it is not taken from the recipient.
            (true, true, true) => EntryKind::PaidBackAfterCredit,
            (true, false, false) => EntryKind::RefundNotTaken,
            _ => return None,
        };
        Some(Change { kind, transfer, payment })
    };
    peer.end.transfers().filter_map(change).collect()
}

/// The transfers that the peer may have credited, and of which the copy has no outcome, each with whether
/// that is certain. The peer's successor `has_gained` some that its records lack.
pub(super) fn delivered<'a>(
    copy: &'a LaneEnd,
    peer: &'a PeerRecords,
    changes: &[Change<'a>],
    has_gained: impl Fn(Sequence) -> bool,
) -> Vec<(Sequence, &'a Payment, bool)> {
    let changed = BTreeSet::from_iter(changes.iter().map(|it| it.transfer));
    let applied = copy.outcomes.decided..peer.end.applied.max(peer.end.reopened_end);
    let is_applied = |it| applied.contains(&it) || it >= applied.start && has_gained(it);
    let in_copy = copy.transfers().filter(|it| is_applied(it.0) && !changed.contains(&it.0));
    // A pruned message may have been its refund, and a reopened number may have been a forgery's.
    let has_refunds = peer.end.kept_from <= copy.applied;
    let in_copy =
        in_copy.map(|(at, it)| (at, it, has_gained(at) || has_refunds && at < peer.end.applied));
    let later = changes.iter().filter(|it| it.kind == EntryKind::Sent);
    in_copy.chain(later.map(|it| (it.transfer, it.payment, true))).collect()
}
