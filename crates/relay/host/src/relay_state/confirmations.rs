//! What the other ledgers have confirmed with their own signed headers, and so what this one may
//! forget (protocol.md, section 7, "Confirmation" and "Pruning").
//!
//! No certificate counts here. So a Byzantine quorum can forge messages, but it cannot make a ledger
//! drop the messages or the leaves with which a recovery repairs the lane.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use tidewater_protocol::{
    Adoption, Confirmation, Era, Header, JointConfirmation, LedgerId, Part, ProvenDelivery,
    Recovery, Resumption, Row, Sequence, TreeHead, VerifyError, canonical,
};

use super::RelayState;
use super::unconfirmed::{LeafRun, Unconfirmed};

/// How many heads of an outbound lane's checkpoints are remembered.
const RECENT_HEADS: usize = 256;

/// The confirmations of the two lanes between this ledger and another.
#[derive(Clone, Default)]
pub(super) struct Confirmations {
    /// How many outbound messages are confirmed. It never falls, because stores have pruned by it.
    sent: u64,
    /// This ledger's era and the other's, when `sent` was last confirmed.
    eras: Option<(Era, Era)>,
    /// The outbound lane's heads at its last checkpoints, oldest first.
    recent_heads: Arc<VecDeque<TreeHead>>,
    /// How many inbound messages are confirmed.
    applied: u64,
    unconfirmed: Unconfirmed,
    /// How many adoptions have sent a disclaimer.
    disclaimers: u64,
}

canonical!(struct Confirmations { sent, eras, recent_heads, applied, unconfirmed, disclaimers });

impl Confirmations {
    /// The state that an earlier release left. Its count rested on a certificate, so nothing more is
    /// pruned until a header confirms it.
    pub fn unsigned(recent_heads: VecDeque<TreeHead>, sent: u64) -> Self {
        Self { sent, recent_heads: recent_heads.into(), ..Self::default() }
    }

    /// Applies the part about the outbound lane, given this ledger's era and the other's. An error
    /// changes nothing.
    fn confirm_sent(
        &mut self,
        part: &Part,
        row: &Row,
        eras: (Era, Era),
    ) -> Result<bool, VerifyError> {
        // Section 7, confirmation: the destination counts the messages of this ledger's era.
        expect_era(row.adopted, eras.0)?;
        let count = row.applied.size;
        if count < self.sent || (count == self.sent && self.eras == Some(eras)) {
            return Ok(false);
        }
        // Section 7, confirmation: the head is this ledger's own.
        if !self.recent_heads.contains(&part.head) {
            return Err(VerifyError::UnknownHead { size: part.head.size });
        }
        part.verify_sent(row)?;
        Arc::make_mut(&mut self.recent_heads).retain(|it| it.size >= count);
        (self.sent, self.eras) = (count, Some(eras));
        Ok(true)
    }

    /// Applies the part about the inbound lane, whose head is `applied`. An error changes nothing.
    fn confirm_received(
        &mut self,
        part: &Part,
        row: &Row,
        applied: &TreeHead,
    ) -> Result<bool, VerifyError> {
        let count = part.head.size;
        if count <= self.applied {
            return Ok(false);
        }
        // Section 7, confirmation: the head is this ledger's own.
        if part.head != *applied && !self.unconfirmed.has_run_at(&part.head) {
            return Err(VerifyError::UnknownHead { size: count });
        }
        part.verify_received(row)?;
        self.unconfirmed.confirm(count);
        self.applied = count;
        Ok(true)
    }
}

impl RelayState {
    /// How many messages `destination` has confirmed that it applied. Only those leave the backlog,
    /// and state sync begins after them. It never falls.
    pub fn confirmed(&self, destination: LedgerId) -> u64 {
        self.confirmations.get(&destination).map_or(0, |lanes| lanes.sent)
    }

    /// How many of the messages that were applied here `source` has confirmed that it sent.
    pub fn confirmed_from(&self, source: LedgerId) -> u64 {
        self.confirmations.get(&source).map_or(0, |lanes| lanes.applied)
    }

    /// How many messages to `destination` may be pruned, once they are beyond the retention. It falls
    /// to 0 whenever a recovery may need them.
    pub fn prunable(&self, destination: LedgerId) -> u64 {
        let Some(client) = self.light_client(destination) else { return u64::MAX };
        // Rule 8.5: no recovery repairs a closed lane, but its pages need what has not been listed.
        if self.is_closed(destination) {
            let confirmed = self.confirmed(destination);
            return if self.listed(destination).is_some_and(|it| it.0 < confirmed) {
                0
            } else {
                confirmed
            };
        }
        // Section 7, "Pruning": the count is of both current eras, and the lane has not stopped.
        let eras = client.check_active().ok().map(|()| (self.era(), client.era()));
        let lanes =
            self.confirmations.get(&destination).filter(|it| eras.is_some() && it.eras == eras);
        lanes.map_or(0, |lanes| lanes.sent)
    }

    /// The first message to `destination` that a store must keep, if those before `settled` have their
    /// outcomes. A confirmed message may have been refused, and becomes a claim if its lane is closed
    /// before the refund arrives. A destination can confirm and never settle, so at most `lane_limit`
    /// confirmed messages are kept for that.
    pub fn first_kept(&self, destination: LedgerId, settled: u64) -> u64 {
        let prunable = self.prunable(destination);
        if destination == self.config.ledger || self.is_closed(destination) {
            return prunable;
        }
        let overdue = self.confirmed(destination).saturating_sub(self.config.lane_limit);
        settled.max(overdue).min(prunable)
    }

    /// Counts the first `count` messages of the closed lane to `destination` as confirmed.
    pub(super) fn release_sent(&mut self, destination: LedgerId, count: u64) {
        let lanes = self.confirmations.entry(destination).or_default();
        lanes.sent = lanes.sent.max(count);
    }

    /// The destinations none of whose messages are [prunable](Self::prunable).
    pub fn lanes_to_keep(&self) -> Vec<LedgerId> {
        self.genesis().ledger_ids().filter(|it| self.prunable(*it) == 0).collect()
    }

    /// The count of acknowledged messages that makes room in the lane to `destination`.
    ///
    /// So that a destination which confirms nothing cannot fill the disk, the committee's counts make
    /// room for only one more `limit` of messages.
    pub(crate) fn released(&self, destination: LedgerId, limit: u64) -> Option<u64> {
        let acknowledged = self.light_client(destination)?.acknowledged();
        Some(acknowledged.min(self.confirmed(destination).saturating_add(limit)))
    }

    /// One page of the leaves that were applied from `source` and that it has not confirmed, from
    /// number `first` on. Any forged messages are among them.
    pub fn unconfirmed_leaves(&self, source: LedgerId, first: Sequence) -> Option<LeafRun> {
        self.confirmations.get(&source)?.unconfirmed.page(first.0)
    }

    /// Whether the lane from `source` must wait for a confirmation, since no leaf may be dropped.
    pub(crate) fn has_too_many_unconfirmed(&self, source: LedgerId) -> bool {
        let entry = self.genesis().ledger(self.config.ledger);
        let most = entry.map_or(0, |it| it.limits().max_unconfirmed.into());
        self.unconfirmed_weight(source) >= most
    }

    /// The memory that the unconfirmed messages from `source` take, counted in leaves.
    pub(crate) fn unconfirmed_weight(&self, source: LedgerId) -> u64 {
        self.confirmations.get(&source).map_or(0, |lanes| lanes.unconfirmed.weight())
    }

    /// How many adoptions have sent `destination` a disclaimer.
    pub fn disclaimers(&self, destination: LedgerId) -> u64 {
        self.confirmations.get(&destination).map_or(0, |lanes| lanes.disclaimers)
    }

    /// Applies a confirmation. Returns false, before any cryptography, if it confirms nothing new.
    pub(super) fn confirm(&mut self, confirmation: &Confirmation) -> Result<bool, VerifyError> {
        let (other, lane) = (confirmation.signed_header.header.ledger, confirmation.lane);
        // Section 7, confirmation: the lane is between this ledger and the header's.
        let client =
            self.light_client(other).ok_or(VerifyError::UnknownLedger { ledger: other })?;
        if ![client.lane(), client.lane().reverse()].contains(&lane) {
            return Err(VerifyError::WrongLane { found: lane });
        }
        self.confirm_both(&confirmation.to_joint())
    }

    /// Like [`confirm`](Self::confirm), for both lanes. Each part is judged alone (rule 7.3).
    pub(super) fn confirm_both(
        &mut self,
        confirmation: &JointConfirmation,
    ) -> Result<bool, VerifyError> {
        let JointConfirmation { signed_header, log, sent, received } = confirmation;
        let (header, own) = (&signed_header.header, self.config.ledger);
        let other = header.ledger;
        let client =
            self.light_client(other).ok_or(VerifyError::UnknownLedger { ledger: other })?;
        // Rule 7.2: the openings are valid for this ledger.
        let row = header.row(own)?;
        log.iter().try_for_each(|log| header.verify_log_opening(own, log))?;
        // Section 7, confirmation: a lane that has stopped forgets nothing.
        client.check_active()?;
        // Section 7, confirmation: the header is of the adopted era. An earlier one may have been lost.
        expect_era(header.era, client.era())?;
        let mut lanes = self.confirmations.get(&other).cloned().unwrap_or_default();
        let eras = (self.era(), client.era());
        let sent = sent.as_ref().map_or(Ok(false), |it| lanes.confirm_sent(it, &row, eras));
        let received = received
            .as_ref()
            .map_or(Ok(false), |it| lanes.confirm_received(it, &row, &client.applied()));
        if sent != Ok(true) && received != Ok(true) {
            return sent.and(received);
        }
        // Section 4: a quorum of the other ledger's replicas signed the header.
        signed_header.verify_narrowed(self.genesis())?;
        self.forget_reopened(other, Sequence(lanes.applied));
        self.confirmations.insert(other, lanes);
        Ok(true)
    }

    /// Keeps the leaves of the `sequences` of a delivery, over which the cursor has just moved.
    pub(super) fn keep_leaves(&mut self, delivery: &ProvenDelivery, sequences: Range<Sequence>) {
        let lanes = self.confirmations.entry(delivery.messages().lane().source).or_default();
        lanes.unconfirmed.push(delivery, sequences);
    }

    /// Remembers the outbound lanes' heads in a finished `header`, if it is a checkpoint.
    pub(super) fn remember_heads(&mut self, header: &Header) {
        for (destination, head) in header.lanes().filter(|_| header.is_checkpoint) {
            let heads = &mut self.confirmations.entry(destination).or_default().recent_heads;
            if heads.back() != Some(&head) {
                let heads = Arc::make_mut(heads);
                heads.push_back(head);
                heads.drain(..heads.len().saturating_sub(RECENT_HEADS));
            }
        }
    }

    /// Checks that an adoption lists every unconfirmed leaf whose number it reopens.
    pub(super) fn check_listing(
        &self,
        source: LedgerId,
        page: &Resumption,
    ) -> Result<(), VerifyError> {
        let start = self.confirmations.get(&source).and_then(|it| it.unconfirmed.start());
        match start.map(|start| Sequence(start.max(page.from.size))) {
            Some(cursor) if page.list_from > cursor => Err(VerifyError::CannotReopen { cursor }),
            _ => Ok(()),
        }
    }

    /// Whether an adoption's last page may leave the cursor after a true message that was never
    /// applied, because `from` is not known to be a prefix of the applied messages.
    pub(super) fn may_pass_over(&self, adoption: &Adoption) -> bool {
        let (Recovery { source, era, .. }, resumption) =
            (&adoption.proof.recovery, &adoption.resumption);
        let source = *source;
        let Some(client) = self.light_client(source) else { return false };
        let (from, lanes) = (resumption.from, self.confirmations.get(&source));
        // A source that has only lost blocks resumes within what it had confirmed. One whose lane
        // froze may have forked. In an era that is skipped it may have sent others in their place, and
        // has pruned the announcement of that if this ledger's own lost history confirmed it.
        let may_differ =
            client.is_frozen() || (*era > client.era().next() && self.restored_era() > Era(0));
        let is_prefix = |it: &Confirmations| {
            it.unconfirmed.head_at(from.size) == Some(from)
                || (from.size <= it.applied && !may_differ)
        };
        from.size > 0 && !resumption.continues(&client.applied()) && !lanes.is_some_and(is_prefix)
    }

    /// Records that the lane from `source` has resumed. The header in the order confirms the cursor.
    pub(super) fn on_resumed(&mut self, source: LedgerId, has_passed_over: bool) {
        let lanes = self.confirmations.entry(source).or_default();
        lanes.applied = self.clients[source.index()].cursor().0;
        lanes.unconfirmed = Unconfirmed::default();
        lanes.disclaimers += u64::from(has_passed_over);
    }
}

fn expect_era(found: Era, current: Era) -> Result<(), VerifyError> {
    (found == current).then_some(()).ok_or(VerifyError::OtherEra { found, current })
}
