//! The execution of a reconciliation, and of the messages that a lost history had applied
//! (protocol.md, section 6, "After a restore").

use tidewater_protocol::{
    Announcement, AssetId, Era, LedgerId, LimitChange, LostTransfer, MAX_AMOUNT, MessageId,
    ProvenDelivery, Reconciliation, ReconciliationPage, Sequence, VerifyError,
};

use super::{BlockExecution, inbox::root_through};
use crate::limits::{Cause, Claim};
use crate::restore::{Arrival, LostOutcome};
use crate::{
    AccountAddress, Body, Content, Event, Ledger, Loss, LostSends, MessageError, MessageFailure,
};

impl<T> BlockExecution<'_, T> {
    /// The lost messages that reconciliations have brought since the last call. A ledger must deal
    /// with them before it sends anything more.
    pub fn take_lost_sends(&mut self) -> Vec<LostSends> {
        std::mem::take(&mut self.lost_sends)
    }

    /// See [`RelayState::restored_era`](crate::RelayState::restored_era).
    pub fn restored_era(&self) -> Era {
        self.host.relay_state.restored_era()
    }

    /// See [`RelayState::loss`](crate::RelayState::loss).
    pub fn loss(&self, other: LedgerId) -> Option<Loss> {
        self.host.relay_state.loss(other)
    }

    pub(super) fn reconcile(
        &mut self,
        order: &Reconciliation,
        index: u32,
        page: &ReconciliationPage,
        ledger: &impl Ledger,
    ) -> Result<bool, VerifyError> {
        let (is_new, lost) = self.host.relay_state.reconcile(order, index, page)?;
        let Some(mut lost) = lost else { return Ok(is_new) };
        let assets = self.host.register().asset_count();
        lost.sends.retain(|it| {
            it.value.is_none_or(|(asset, amount)| asset.index() < assets && amount <= MAX_AMOUNT)
        });
        let is_closed = self.host.relay_state.is_closed(lost.destination);
        if order.lists_replies || !is_closed {
            self.record_lost_calls(&lost, ledger);
        }
        // Section 6, "After a restore": the announcement comes before any new send. The lost history may
        // have announced other limits.
        if !is_closed {
            let restored = Announcement::Restored { era: order.era };
            self.append(lost.destination, &Body::announcing(restored));
            self.announce_limits(lost.destination);
            self.send_waiting_calls(lost.destination);
        }
        self.debit(lost);
        Ok(true)
    }

    fn debit(&mut self, lost: LostSends) {
        let transfers = lost.sends.iter().filter_map(|it| it.transfer());
        // limits.md, "Position": that value has left this ledger.
        for LostTransfer { asset, amount, .. } in transfers.clone() {
            self.host.limits.asset_mut(lost.destination, asset).record_debit(amount);
        }
        self.host.relay_state.restores_mut().lost_transfers(lost.destination).on_debited(transfers);
        self.lost_sends.push(lost);
    }

    /// Executes a checked `DebitLost` about the lane to `destination`.
    pub(super) fn debit_unlisted(&mut self, destination: LedgerId, transfers: &[LostTransfer]) {
        let new =
            self.host.relay_state.restores_mut().lost_transfers(destination).undebited(transfers);
        let sends = new.into_iter().map(Into::into).collect();
        self.debit(LostSends {
            destination,
            sends,
            is_reconciliation: false,
            incomplete_from: None,
        });
    }

    /// Records the refunds from `source` whose claims a checked `change` is about to close.
    pub(super) fn record_resolved_refunds(&mut self, source: LedgerId, change: &LimitChange) {
        let numbers = match change {
            LimitChange::PayOut { claim, .. } => *claim..claim + 1,
            LimitChange::Dismiss { claims } => claims.clone(),
            _ => return,
        };
        // Replicas replay an earlier release's blocks from different snapshots, and must reach one state.
        if !self.is_of_earlier_release() {
            let refunds = self.host.limits.inbound_mut(source).claims().refunds_among(numbers);
            self.host.relay_state.on_refunds_resolved(source, refunds);
        }
    }

    /// Makes a claim on the lane from `source`.
    pub(super) fn suspend(&mut self, source: LedgerId, claim: Claim) {
        let cause = claim.cause;
        self.host.limits.inbound_mut(source).suspend(claim);
        if self.restored_era() > Era(0) && !self.is_of_earlier_release() {
            let count = self.host.limits.claim_counts()[source.index()];
            self.host.relay_state.on_claim(source, count, cause);
        }
    }

    /// Executes a checked `ClaimLost` about the lane from `source`.
    pub(super) fn claim_lost(&mut self, source: LedgerId, transfers: &[LostTransfer]) {
        for transfer @ &LostTransfer { sequence, to: account, asset, amount, .. } in transfers {
            if self.host.relay_state.restores_mut().lost_transfers(source).claim(transfer) {
                let claim = Claim { account, asset, amount, cause: Cause::LostCredit(sequence) };
                self.suspend(source, claim);
                self.host.limits.asset_mut(source, asset).record_transfer(amount);
            }
        }
    }

    /// Ends a message that has failed for `reason`, so that the outcome which its source has from the
    /// lost history stays true (protocol.md, section 6, "After a restore").
    pub(super) fn uphold(
        &mut self,
        id: MessageId,
        body: Option<Body>,
        lost: LostOutcome,
        reason: MessageError,
        proven: &ProvenDelivery,
    ) -> MessageFailure {
        let cause = match lost {
            // The source has had the refund, so this refusal carries none.
            LostOutcome::Refused(reason) => {
                let answer = Body::refusing(body, id.sequence, root_through(proven, id), reason);
                return self.answer(id, answer.map(Body::repeated), reason);
            }
            LostOutcome::Delivered => Cause::Delivered(id.sequence),
            LostOutcome::Unknown => Cause::InDoubt(id.sequence),
        };
        let held = body.and_then(|body| self.hold(id, &body, cause));
        MessageFailure::unanswered(id.sequence, held.unwrap_or(reason))
    }

    /// Section 6, "After a restore": the refusal of the lost message `of` says nothing of the message
    /// that has its number now, and its refund undoes a debit that this ledger no longer has.
    pub(super) fn end_refusal_of_lost(
        &mut self,
        id: MessageId,
        body: Option<Body>,
        of: Sequence,
        is_listed: bool,
    ) -> MessageFailure {
        let unlisted = body.filter(|_| !is_listed);
        let held = unlisted.and_then(|body| self.hold(id, &body, Cause::LostRefund(of)));
        MessageFailure::unanswered(id.sequence, held.unwrap_or(MessageError::Declined))
    }

    /// Section 6, "After a restore": the lost history may have delivered a transfer whose source has no
    /// outcome. If a lost account has paid value on, a refund would pay it twice, so the transfer counts
    /// as delivered. No debt is known until every lane is reconciled.
    pub(super) fn spent_by_lost_account(
        &self,
        id: MessageId,
        body: Body,
        ledger: &impl Ledger,
    ) -> Option<LostOutcome> {
        let Content::Transfer { asset, amount, .. } = body.content else { return None };
        (asset.index() < self.host.register().asset_count() && amount <= MAX_AMOUNT)
            .then_some(())?;
        let may_owe = ledger.lost_account_owes(body.to, asset)?
            || self.host.relay_state.restores().may_have_spent(id);
        may_owe.then_some(LostOutcome::Delivered)
    }

    /// Section 6, "After a restore": whether the lost history may have made a claim of the refund `id`, and
    /// paid that to a lost account which has spent it. A deferred lane's debts are not known yet.
    pub(super) fn may_be_paid_out(
        &self,
        id: MessageId,
        asset: AssetId,
        ledger: &impl Ledger,
    ) -> bool {
        let restores = self.host.relay_state.restores();
        restores.may_have_applied(id)
            && !self.is_of_earlier_release()
            && (ledger.any_lost_account_owes(asset))
                .is_some_and(|owes| owes || restores.has_deferred_lane())
    }

    /// Section 6, "After a restore": pauses the lane at a refund for which [`Self::may_be_paid_out`] can
    /// change with the debts that another lane's reconciliation brings. Returns whether it did.
    #[inline]
    pub(super) fn pause_at_refund(
        &mut self,
        id: MessageId,
        body: Option<Body>,
        arrival: Arrival,
        ledger: &impl Ledger,
    ) -> bool {
        let Some(Content::Refusal { refund: Some((asset, _)), .. }) = body.map(|it| it.content)
        else {
            return false;
        };
        let state = &self.host.relay_state;
        let awaited = state.awaited_reconciliation().filter(|other| {
            arrival == Arrival::Fresh
                && !state.is_closed(*other)
                // Under an earlier release's reconciliation, blocks must replay as they ran.
                && state.restores().may_have_listed_effect(id)
                // Only a ledger that knows its lost accounts' debts makes a claim of such a refund.
                && ledger.any_lost_account_owes(asset).is_some()
                && !self.may_be_paid_out(id, asset, ledger)
        });
        let Some(other) = awaited else { return false };
        self.host.relay_state.restores_mut().wait_for(id.lane.source, other);
        true
    }

    /// If `body` repeats a refusal whose refund this ledger has lost in a restore of its own, makes
    /// that refund a claim. `pending` are the block's events that have not been recorded yet.
    pub(super) fn hold_forgotten_refund(
        &mut self,
        id: MessageId,
        body: &Body,
        pending: &[Event<T>],
    ) -> Option<MessageError> {
        let Content::Refusal { of, root, reason, refunded: refund @ Some(_), .. } = body.content
        else {
            return None;
        };
        // Section 6, "After a restore": this ledger was restored, has sent the message, and has no outcome of it.
        let source = id.lane.source;
        let is_sent = of.0 < self.host.frontiers[source.index()].size();
        let logged = self.host.relay_state.outcome_log(source, &self.host.header).decided;
        (self.restored_era() > Era(0) && is_sent && of >= logged).then_some(())?;
        let in_block = self.events.iter().chain(pending).rev().find_map(|event| match event {
            Event::Settled(it) if it.destination == source => Some(it.sequences.end),
            _ => None,
        });
        in_block.is_none_or(|end| of >= end).then_some(())?;
        let content = Content::Refusal { of, root, reason, refund, refunded: None };
        self.hold(id, &Body { content, ..*body }, Cause::Refund(of))
    }

    /// Puts the value of message `id` in the suspense account, as a claim of its recipient. Returns the
    /// reason for the message's receipt, or `None` if it has no value that this ledger could hold.
    pub(super) fn hold(
        &mut self,
        id: MessageId,
        body: &Body,
        cause: Cause,
    ) -> Option<MessageError> {
        let (asset, amount) = body.content.value()?;
        (asset.index() < self.host.register().asset_count() && amount <= MAX_AMOUNT)
            .then_some(())?;
        let (source, account) = (id.lane.source, AccountAddress::new(body.to).ok()?);
        self.suspend(source, Claim { account, asset, amount, cause });
        if !body.content.is_answer() {
            self.host.limits.asset_mut(source, asset).record_transfer(amount);
        }
        Some(MessageError::Suspended)
    }
}
