//! The sends of a restored store, which the lost history may have sent already (protocol.md, section 6,
//! "After a restore").
//!
//! Once a lane is reconciled, each send from before the recovery is compared with the lost messages
//! that the destination applied. Equal bodies are interchangeable, so they are matched as a multiset.
//! A send that matches none is in doubt, and never leaves by itself: the lost history may have returned
//! it, which no other ledger records, and its application may then have paid again.
//! When no such send is left, the unmatched payments are reported, for the ledger's owner to debit.
//!
//! The backup's sends left first, and a destination prunes the oldest messages first. So if the list
//! lacks its beginning, a send and an equal listed payment may be one payment or two. Nothing is matched
//! then, and only the owner can say which.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use tidewater_connector::api::{CommitRequest, LostPayment, Outgoing};
use tidewater_host::{Body, Host, LostSends, MessageError};
use tidewater_protocol::{Decode, Digest, Encode, LedgerId, LostSend, canonical};

use crate::asset_names::AssetNames;

/// The most lost payments that one step reports.
const REPORTED_PER_STEP: usize = 4096;

/// Replaces the digest of a listed message that a send in doubt may be. No body has it.
const MAY_BE_IN_DOUBT: Digest = Digest([0xff; 32]);

/// What the lost history did with a send.
pub enum Fate {
    Delivered,
    Refused(MessageError),
    /// It may have been returned, or delivered in a block that the destination has pruned.
    InDoubt,
}

/// The lost messages of one lane that no send has matched.
#[derive(Clone, Default)]
struct Lane {
    unmatched: Arc<BTreeMap<Digest, VecDeque<LostSend>>>,
    /// False if only an order to debit has named them. The backup's sends were compared before that.
    doubts_others: bool,
}

canonical!(struct Lane { unmatched, doubts_others });

#[derive(Clone, Default)]
pub struct Recall {
    /// By destination, the lanes whose sends are still being compared.
    lanes: BTreeMap<LedgerId, Lane>,
    /// The unmatched payments of the other lanes, which are yet to be reported.
    unreported: VecDeque<(LedgerId, LostSend)>,
}

canonical!(struct Recall { lanes, unreported });

impl Recall {
    /// Whether nothing is left to compare or to report.
    pub fn is_empty(&self) -> bool {
        self.lanes.is_empty() && self.unreported.is_empty()
    }

    /// Whether a restore may still show lost payments, other than on a deferred lane.
    pub fn awaits_lost_payments(&self, host: &Host) -> bool {
        let relay = host.relay_state();
        // Only such a comparison is sure to end: any other waits behind sends that must leave.
        let is_compared =
            |(id, lane): (&LedgerId, &Lane)| lane.doubts_others && relay.loss(*id).is_none();
        relay.awaited_reconciliation().is_some()
            || self.lanes.iter().any(is_compared)
            || !self.unreported.is_empty()
    }

    /// Begins to compare one lane's sends.
    pub fn begin(&mut self, lost: LostSends) {
        let LostSends { destination, mut sends, is_reconciliation, incomplete_from } = lost;
        // A stated payment without a digest is matched with none of the waiting sends.
        let may_wait = |it: &LostSend| it.body != Digest::default();
        let is_listed = |first| sends.iter().any(|it| it.sequence == first && may_wait(it));
        if !incomplete_from.is_none_or(is_listed) {
            sends.iter_mut().filter(|it| may_wait(it)).for_each(|it| it.body = MAY_BE_IN_DOUBT);
        }
        let lane = self.lanes.entry(destination).or_default();
        lane.doubts_others |= is_reconciliation;
        let unmatched = Arc::make_mut(&mut lane.unmatched);
        sends.into_iter().for_each(|it| unmatched.entry(it.body).or_default().push_back(it));
    }

    /// The fate of the next send to `destination`, or `None` if it is to leave.
    pub fn fate(&mut self, destination: LedgerId, body: &Body) -> Option<Fate> {
        let lane = self.lanes.get_mut(&destination)?;
        let unmatched = Arc::make_mut(&mut lane.unmatched);
        let terms = LostSend::terms_digest(body.from, body.to, body.content.value());
        let digests = [Digest::of(&body.to_bytes()), terms];
        let Some(lost) = digests.iter().find_map(|it| unmatched.get_mut(it)?.pop_front()) else {
            return lane.doubts_others.then_some(Fate::InDoubt);
        };
        let reason = |tag| MessageError::from_bytes(vec![tag].into());
        let reason = lost.refusal.map(|tag| reason(tag).unwrap_or(MessageError::Declined));
        Some(reason.map_or(Fate::Delivered, Fate::Refused))
    }

    /// Restricts a request's takes to sends from before the recovery, on the lanes that are being
    /// compared and on those whose taken sends wait here for that.
    pub fn restrict(&self, host: &Host, request: &mut CommitRequest) {
        let Some(start) = host.relay_state().recoveries().last() else { return };
        let name = |id: &LedgerId| &host.register().ledgers()[id.index()].name;
        let relay = host.relay_state();
        let waits = |id| relay.loss(id).is_some() && !relay.is_closed(id);
        let compared =
            host.register().ledger_ids().filter(|it| self.lanes.contains_key(it) || waits(*it));
        let compared = Vec::from_iter(compared);
        for take in &mut request.takes {
            if compared.iter().any(|it| *name(it) == take.destination) {
                take.made_before_ms = start.header.time_ms;
            }
        }
    }

    /// Ends the comparison on each lane that a step `asked` for and found empty, and adds
    /// some unmatched payments to the `next` step.
    pub fn on_taken(
        &mut self,
        host: &Host,
        asset_names: &AssetNames,
        asked: &[String],
        taken: &[Outgoing],
        next: &mut CommitRequest,
    ) {
        let register = host.register();
        let name = |id: LedgerId| &register.ledgers()[id.index()].name;
        // A lane that waits again, after another restore, has yet to learn more lost messages.
        let is_drained = |id: &LedgerId, _: &mut Lane| {
            asked.contains(name(*id))
                && taken.iter().all(|it| it.destination != *name(*id))
                && host.relay_state().loss(*id).is_none()
        };
        for (id, lane) in self.lanes.extract_if(.., is_drained) {
            let paid = lane.unmatched.values().flatten().filter(|it| it.paid().is_some());
            let mut paid = Vec::from_iter(paid.map(|it| (id, it.clone())));
            paid.sort_by_key(|(_, it)| it.sequence);
            self.unreported.extend(paid);
        }
        let reported = self.unreported.drain(..self.unreported.len().min(REPORTED_PER_STEP));
        next.lost.extend(reported.filter_map(|(id, send)| {
            let (asset, amount) = send.paid()?;
            Some(LostPayment {
                destination: name(id).clone(),
                sequence: send.sequence.0.min(i64::MAX as u64),
                sender: Bytes::copy_from_slice(&send.from),
                asset: asset_names.name(register, asset),
                amount: amount.to_string(),
                // No send in doubt was compared with a payment that has no digest. Nor was one that the
                // closing of its lane put in doubt before the reconciliation.
                may_be_in_doubt: [MAY_BE_IN_DOUBT, Digest::default()].contains(&send.body)
                    || host.relay_state().is_closed(id),
            })
        }));
    }
}

#[cfg(test)]
mod tests {
    use tidewater_host::Content;
    use tidewater_protocol::{Announcement, AssetId, Era, LostTransfer, Sequence};

    use super::*;

    /// The fate of a send that matches no lost message.
    fn unmatched_fate(is_reconciliation: bool) -> Option<Fate> {
        let (destination, mut recall) = (LedgerId(1), Recall::default());
        recall.begin(LostSends {
            destination,
            sends: Vec::new(),
            is_reconciliation,
            incomplete_from: None,
        });
        recall.fate(destination, &Body::announcing(Announcement::Restored { era: Era(1) }))
    }

    #[test]
    fn a_send_that_the_lost_history_may_have_returned_does_not_leave() {
        assert!(matches!(unmatched_fate(true), Some(Fate::InDoubt)));
    }

    #[test]
    fn a_payment_that_became_a_claim_is_matched_once_with_the_send_that_waits_in_the_backup() {
        let (destination, asset, amount) = (LedgerId(1), AssetId(0), 70);
        let [from, to] = ["1", "2"].map(|it| it.parse().expect("an address"));
        let claimed = LostTransfer { era: Era(0), sequence: Sequence(0), from, to, asset, amount };
        let content = Content::Transfer { asset, amount, reference: b"rent" };
        let waiting = Body { from: &from, to: &to, expires_ms: None, content };
        let delivered = |send| {
            let (mut recall, sends, incomplete_from) =
                (Recall::default(), vec![send], Some(Sequence(0)));
            recall.begin(LostSends {
                destination,
                sends,
                is_reconciliation: true,
                incomplete_from,
            });
            [(); 2].map(|()| matches!(recall.fate(destination, &waiting), Some(Fate::Delivered)))
        };
        assert_eq!(delivered(LostSend::from(&claimed).matched_by_terms()), [true, false]);
        assert_eq!(delivered(LostSend::from(&claimed)), [false; 2]);

        // The waiting send may instead be message 0, which the destination has pruned.
        let later = LostSend { sequence: Sequence(1), ..LostSend::from(&claimed) };
        let proved = LostSend { body: Digest::of(&waiting.to_bytes()), ..later.clone() };
        assert_eq!([later.matched_by_terms(), proved].map(delivered), [[false; 2]; 2]);
    }

    #[test]
    fn a_later_order_to_debit_puts_no_send_in_doubt() {
        assert!(unmatched_fate(false).is_none());
    }
}
