//! The sends of a restored store, which the lost history may have sent already (protocol.md, section 6,
//! "After a restore").
//!
//! Once a lane is reconciled, each send from before the recovery is compared with the lost messages
//! that the destination applied. Equal bodies are interchangeable, so they are matched as a multiset.
//! A send that matches none is in doubt, and never leaves by itself: the lost history may have returned
//! it, which no other ledger records, and its application may then have paid again.
//! When no such send is left, the unmatched payments are reported, for the ledger's owner to debit.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use tidewater_connector::api::{CommitRequest, LostPayment, Outgoing};
use tidewater_host::{Body, Host, LostSends, MessageError};
use tidewater_protocol::{Decode, Digest, Encode, LedgerId, LostSend, canonical};

/// The most lost payments that one step reports.
const REPORTED_PER_STEP: usize = 4096;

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
    pub fn begin(&mut self, LostSends { destination, sends, is_reconciliation }: LostSends) {
        let lane = self.lanes.entry(destination).or_default();
        lane.doubts_others |= is_reconciliation;
        let unmatched = Arc::make_mut(&mut lane.unmatched);
        sends.into_iter().for_each(|it| unmatched.entry(it.body).or_default().push_back(it));
    }

    /// The fate of the next send to `destination`, or `None` if it is to leave.
    pub fn fate(&mut self, destination: LedgerId, body: &Body) -> Option<Fate> {
        let lane = self.lanes.get_mut(&destination)?;
        let equal = Arc::make_mut(&mut lane.unmatched).get_mut(&Digest::of(&body.to_bytes()));
        let Some(lost) = equal.and_then(VecDeque::pop_front) else {
            return lane.doubts_others.then_some(Fate::InDoubt);
        };
        let reason = |tag| MessageError::from_bytes(vec![tag].into());
        let reason = lost.refusal.map(|tag| reason(tag).unwrap_or(MessageError::Declined));
        Some(reason.map_or(Fate::Delivered, Fate::Refused))
    }

    /// Restricts a request's takes from the lanes that are being compared to sends from before the
    /// recovery.
    pub fn restrict(&self, host: &Host, request: &mut CommitRequest) {
        let Some(start) = host.relay_state().recoveries().last() else { return };
        let name = |id: &LedgerId| &host.register().ledgers()[id.index()].name;
        for take in &mut request.takes {
            if self.lanes.keys().any(|it| *name(it) == take.destination) {
                take.made_before_ms = start.header.time_ms;
            }
        }
    }

    /// Ends the comparison on each lane that a step `asked` for and found empty, and adds
    /// some unmatched payments to the `next` step.
    pub fn on_taken(
        &mut self,
        host: &Host,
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
                asset: register.asset_name(asset),
                amount: amount.to_string(),
            })
        }));
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Announcement, Era};

    use super::*;

    /// The fate of a send that matches no lost message.
    fn unmatched_fate(is_reconciliation: bool) -> Option<Fate> {
        let (destination, mut recall) = (LedgerId(1), Recall::default());
        recall.begin(LostSends { destination, sends: Vec::new(), is_reconciliation });
        recall.fate(destination, &Body::announcing(Announcement::Restored { era: Era(1) }))
    }

    #[test]
    fn a_send_that_the_lost_history_may_have_returned_does_not_leave() {
        assert!(matches!(unmatched_fate(true), Some(Fate::InDoubt)));
    }

    #[test]
    fn a_later_order_to_debit_puts_no_send_in_doubt() {
        assert!(unmatched_fate(false).is_none());
    }
}
