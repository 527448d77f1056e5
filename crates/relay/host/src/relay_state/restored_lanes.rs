//! The queries on restores, and the steps in which [their rules](crate::restore) need a lane's light client.

use std::sync::Arc;

use tidewater_protocol::{
    Era, Header, LedgerId, MessageId, Reconciliation, ReconciliationPage, Rules, Sequence,
    VerifyError,
};

use super::RelayState;
use crate::restore::{Arrival, LostCalls, Restores};
use crate::{Body, EraLog, Event, Loss, LostSends, LostTransfersPage, OutcomeLog};

impl RelayState {
    #[inline]
    pub(crate) fn restores(&self) -> &Restores {
        &self.epochs.restores
    }

    pub(crate) fn restores_mut(&mut self) -> &mut Restores {
        &mut self.epochs.restores
    }

    pub(crate) fn lost_calls(&mut self) -> &mut LostCalls {
        &mut self.backups.lost_calls
    }

    /// Whether the lane from `source` must wait for another, since its next message
    /// cannot be decided without it, or could add a call to too many that wait.
    pub(crate) fn waits_for_another_lane(&self, source: LedgerId) -> bool {
        self.restores().awaited_by(source).is_some_and(|it| !self.is_closed(it))
            || (self.backups.lost_calls.is_full() && self.may_deliver_again(source))
            || (self.restores().awaits_other_lanes(source)
                && self.other_lane_may_deliver_again(source))
    }

    /// Whether a lost history may have applied the next message of a lane other than that from `source`.
    /// A lane that waits for the others itself does not count, so two never wait for each other.
    pub(crate) fn other_lane_may_deliver_again(&self, source: LedgerId) -> bool {
        self.genesis().ledger_ids().any(|it| {
            it != source
                && !self.is_closed(it)
                && !self.restores().awaits_other_lanes(it)
                && self.may_deliver_again(it)
        })
    }

    /// Drops the calls that wait for a closed lane, and the listed ones once nothing can repeat them.
    pub(super) fn forget_lost_calls(&mut self) {
        if self.backups.lost_calls.is_empty() {
            return;
        }
        let (closed, open): (Vec<_>, Vec<_>) =
            self.genesis().ledger_ids().partition(|it| self.is_closed(*it));
        closed.into_iter().for_each(|it| _ = self.lost_calls().take_waiting(it));
        if !open.into_iter().any(|it| self.may_deliver_again(it)) {
            self.backups.lost_calls = LostCalls::default();
        }
    }

    /// Whether a lost history may have applied the next message from `source`.
    fn may_deliver_again(&self, source: LedgerId) -> bool {
        let Some(client) = self.light_client(source) else { return false };
        let next = MessageId { lane: client.lane(), sequence: client.cursor() };
        self.loss(source).is_some() || self.restores().may_have_applied(next)
    }

    /// Classifies the inbound message `id`, whose body is `bytes`.
    #[inline]
    pub(crate) fn classify(&self, id: MessageId, bytes: &[u8]) -> Arrival {
        // Section 6, "After a restore": no new body with a stamp can equal a lost one.
        if let Some((leaves, end)) = self.backups.stamped_only.get(&id.lane.source)
            && id.sequence < *end
            && Body::stamp(bytes).is_some()
            && leaves.contains(&id.leaf_hash(bytes))
        {
            return Arrival::Reopened;
        }
        Arrival::of(id.sequence, bytes, &self.clients[id.lane.source.index()], self.restores())
    }

    /// The era that this ledger began when it last abandoned lost blocks. It is 0 if it never has.
    pub fn restored_era(&self) -> Era {
        self.restores().era()
    }

    /// What the lane to `other` has lost, while that lane and its reverse wait for a reconciliation.
    pub fn loss(&self, other: LedgerId) -> Option<Loss> {
        self.restores().loss(other)
    }

    /// The record of the lost transfers between this ledger and `other`, from the `first` debited one on.
    pub fn lost_transfers_page(&self, other: LedgerId, first: u64) -> LostTransfersPage {
        let starts = self.recoveries().iter().map(|it| (it.header.era, it.header.lane_head(other)));
        let page = self.restores().lost_transfers_page(other, first, starts.collect());
        LostTransfersPage { earlier: self.earlier_losses(other).to_vec(), ..page }
    }

    /// A ledger whose reconciliation may still debit any account, and that has not been deferred.
    pub fn awaited_reconciliation(&self) -> Option<LedgerId> {
        self.restores().awaited_reconciliation()
    }

    /// The outcomes of the messages to `destination`, where `header` is the last block's.
    pub fn outcome_log(&self, destination: LedgerId, header: &Header) -> OutcomeLog {
        self.restores().outcome_log(destination, header)
    }

    /// Lets a restored `source` of an earlier release send its lost messages' bytes again. That is only
    /// for bodies without a stamp, unless the block `is_of_earlier_release`.
    pub(crate) fn allow_equal_bodies(&mut self, source: LedgerId, is_of_earlier_release: bool) {
        let client = &mut self.clients[source.index()];
        // Section 6, "After a restore": a source that recovered under rules 1 may have sent bodies with no
        // stamp, which can equal lost ones. Any other's reopened leaves stay, since a forger may have
        // copied the messages that follow.
        let adopted = client.chain().recovery.as_ref().map(|it| &it.recovery.committee);
        if adopted.unwrap_or(client.committee()).rules() == Rules::ONE {
            let (leaves, end) = client.take_reopened();
            if !leaves.is_empty() && !is_of_earlier_release {
                let kept = self.backups.stamped_only.entry(source).or_default();
                Arc::make_mut(&mut kept.0).extend(leaves.iter());
                kept.1 = kept.1.max(end);
            }
        }
    }

    /// Drops the reopened leaves of `source` once its `confirmed` messages have taken all their numbers.
    pub(super) fn forget_reopened(&mut self, source: LedgerId, confirmed: Sequence) {
        self.clients[source.index()].forget_reopened(confirmed);
        self.backups.stamped_only.retain(|it, (_, end)| *it != source || confirmed < *end);
    }

    /// Notes that message `id` announces the restore that began `era`.
    pub(crate) fn on_source_restored(&mut self, id: MessageId, era: Era) {
        self.log_beginning(id.lane.source, era, id.sequence);
        // An adoption that skipped this era knew only where a later one began.
        if self.light_client(id.lane.source).is_some_and(|it| era <= it.era()) {
            self.epochs.restores.on_adoption(id.lane.source, era, id.sequence);
        }
    }

    /// Whether an adoption has just moved the cursor back over an announcement of `source`.
    pub(crate) fn take_reopened_announcement(&mut self, source: LedgerId) -> bool {
        let cursor = self.light_client(source).map(|it| it.cursor());
        cursor.is_some_and(|cursor| self.restores_mut().take_reopened_announcement(source, cursor))
    }

    /// Applies one page of a reconciliation: see [`Restores::reconcile`].
    pub(crate) fn reconcile(
        &mut self,
        order: &Reconciliation,
        index: u32,
        page: &ReconciliationPage,
    ) -> Result<(bool, Option<LostSends>), VerifyError> {
        // Section 6, "After a restore": it is for one of this ledger's inbound lanes.
        self.config.genesis.ledger(order.lane.source)?;
        let client = self.light_client(order.lane.source).filter(|it| it.lane() == order.lane);
        client.ok_or(VerifyError::WrongLane { found: order.lane })?;
        self.epochs.restores.reconcile(order, index, page, &self.config.genesis)
    }

    /// What this ledger remembers of the eras of `source`.
    pub fn era_log(&self, source: LedgerId) -> EraLog {
        self.epochs.restores.eras.get(&source).cloned().unwrap_or_default()
    }

    /// Notes that the lane from `source` has at most `kept` messages from before `era`.
    pub(super) fn log_beginning(&mut self, source: LedgerId, era: Era, kept: Sequence) {
        // Only a forged announcement names an era that was not adopted.
        if self.light_client(source).is_some_and(|it| era <= it.era()) {
            self.epochs.restores.eras.entry(source).or_default().begin(era, kept);
        }
    }

    /// An event for each ledger whose newest era has risen in the block of `header`.
    pub(crate) fn eras_learnt<T>(&self, header: &Header) -> impl Iterator<Item = Event<T>> {
        header.lanes().filter_map(|(source, head)| {
            let era = self.light_client(source)?.newest_era();
            let logged = self.epochs.restores.eras.get(&source).map_or(Era(0), |it| it.newest);
            (era > logged).then_some(Event::EraKnown {
                source,
                era,
                answers_end: Sequence(head.size),
            })
        })
    }

    /// Notes the eras of which the block with this finished `header` has learnt.
    pub(super) fn log_newest_eras(&mut self, header: &Header) {
        for (source, head) in header.lanes() {
            let Some(newest) = self.light_client(source).map(|it| it.newest_era()) else {
                continue;
            };
            let logs = &mut self.epochs.restores.eras;
            if newest != logs.get(&source).map_or(Era(0), |it| it.newest) {
                logs.entry(source).or_default().learn(newest, Sequence(head.size));
            }
        }
    }
}
