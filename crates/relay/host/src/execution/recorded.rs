//! Recorded execution: a block of a ledger whose contracts have already decided it (evm.md, "Sealers").
//!
//! Each decision has one owner. The contracts decide whatever moves value or takes a number, and the
//! host records their verdicts. It refuses none, even on a frozen lane, and appends no message of its
//! own. It verifies each certificate again, and freezes the lane if that fails. Everything else comes as
//! a *note*, which is an ordinary submission that the contracts have logged without reading it.

use tidewater_protocol::{
    Certificate, DecodeError, Delivery, Digest, Encode, Lane, LedgerId, LimitChange, LimitOrder,
    MAX_EVM_PAGE_MESSAGES, MAX_EVM_REOPENED, MessageBatch, MessageId, ProvenDelivery, Sequence,
    Submission, VerifiedCertificate, VerifyError,
};

use super::{BlockExecution, BlockOutput};
use crate::budget::Cost;
use crate::limits::{Cause, Claim};
use crate::{
    AccountAddress, AccountId, Applied, AssetId, Body, Call, CallOutput, Content, Event, Host,
    Ledger, MessageError, MessageFailure, Recipient, Verifier,
};

const ADDRESS_BYTES: usize = 20;
/// The most claims that one transaction can dismiss.
const MAX_DISMISSED: u64 = 512;

/// A delivery with the contracts' verdicts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordedDelivery {
    /// The delivery, as the contracts verified it.
    pub delivery: Delivery,
    /// The new cursor, which may be before the delivery's end.
    pub end: Sequence,
    /// As in [`Applied`], except that a skipped message is listed too, as
    /// [`AppliedEarlier`](MessageError::AppliedEarlier).
    pub failures: Vec<MessageFailure>,
    /// As in [`Applied`].
    pub replies: Vec<(Sequence, MessageId)>,
    /// As in [`Applied`].
    pub burned: Vec<(Sequence, u32)>,
}

/// A record that correct contracts cannot have made after the earlier ones. Discard the host.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum RecordError {
    #[error("message {0} does not come next on its lane")]
    OutOfSequence(MessageId),
    #[error("message {0} moved an asset that the register lacks")]
    UnknownAsset(MessageId),
    #[error(transparent)]
    Invalid(#[from] VerifyError),
}

/// How a submission reaches a ledger whose blocks are recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// The contracts verify and apply it.
    Contracts,
    /// The host applies it, once a sealer has logged it.
    Note,
    /// The contracts carry it out, once the sealers and the owner have voted for its calls.
    Action,
}

impl Route {
    /// The route of `submission`, or why such a ledger never takes it.
    pub fn of(submission: &Submission) -> Result<Self, VerifyError> {
        let refusal = |what| Err(DecodeError::Invalid(what).into());
        let order = |is_own_lane: bool, changes: &[LimitChange]| {
            use LimitChange::{
                Close, Dismiss, Pause, PayOut, Resume, SetBudget, SetCap, SetWindow,
            };
            let has_call = |change: &LimitChange| {
                matches!(change, SetCap { .. } | SetBudget(_) | SetWindow { .. } | Pause | Resume)
                    || matches!(change, PayOut { .. } | Dismiss { .. } | Close { .. })
            };
            let is_too_large = |change: &LimitChange| matches!(change, Dismiss { claims } if claims.end.saturating_sub(claims.start) > MAX_DISMISSED);
            if changes.iter().any(is_too_large) {
                return refusal("order: an EVM ledger dismisses at most 512 claims at once");
            }
            match !is_own_lane && changes.iter().all(has_call) {
                true => Ok(Self::Action),
                false => refusal("order: an EVM ledger has no shares or bounded queues"),
            }
        };
        match submission {
            Submission::Delivery(_) => Ok(Self::Contracts),
            Submission::LimitOrder(it) => {
                order(it.lane.source == it.lane.destination, std::slice::from_ref(&it.change))
            }
            Submission::LaneOrder(it) => {
                order(it.lanes.iter().any(|lane| lane.0 == it.destination), &it.changes)
            }
            Submission::Adoption(it) if it.resumption.reopened.len() > MAX_EVM_REOPENED => {
                refusal("adoption: a page for an EVM ledger has at most 256 leaves")
            }
            Submission::Adoption(_) => Ok(Self::Action),
            Submission::Recovery { lost: Some(_), .. } | Submission::Reconciliation { .. } => {
                Err(VerifyError::Withdrawn)
            }
            Submission::ClosePage(it) if it.messages.len() > MAX_EVM_PAGE_MESSAGES => {
                refusal("page: one for an EVM ledger has at most 128 messages")
            }
            Submission::ClosePage(_) => Ok(Self::Action),
            Submission::Acknowledgement(_)
            | Submission::Handover(_)
            | Submission::Evidence(_)
            | Submission::CommitteeChange(_)
            | Submission::Recovery { .. }
            | Submission::Header(_)
            | Submission::EraEnded(_)
            | Submission::Confirmation(_)
            | Submission::JointConfirmation(_)
            | Submission::KeyProof(_)
            | Submission::WithRevisions(_)
            | Submission::Undecoded { .. }
            | Submission::UndecodedRecovery(_) => Ok(Self::Note),
        }
    }
}

/// A block that is being recorded. It changes its [`Host`] as it goes.
#[must_use = "the host is inconsistent until the block is finished"]
pub struct RecordedBlock<'a, T>(pub(super) BlockExecution<'a, T>);

impl Host {
    /// Like [`Self::begin_block`], for a block that the contracts have decided.
    pub fn begin_recorded_block<T>(&mut self, time_ms: u64, seed: Digest) -> RecordedBlock<'_, T> {
        RecordedBlock(self.begin(time_ms, Some(seed), true))
    }

    /// Like [`Self::check_limit_order`], for a ledger whose blocks are recorded.
    pub fn check_recorded_order(&self, order: &LimitOrder) -> Result<bool, VerifyError> {
        self.check_limit_order(order, &Contracts)
    }
}

impl<T: Encode> RecordedBlock<'_, T> {
    /// Records a message that has taken its number. A transfer's amount has been debited.
    pub fn record_send(
        &mut self,
        destination: LedgerId,
        sequence: Sequence,
        bytes: &[u8],
    ) -> Result<(), RecordError> {
        let BlockExecution { host, outbox, .. } = &mut self.0;
        let id = MessageId { lane: Lane { source: host.config.ledger, destination }, sequence };
        let lane = outbox.get_mut(destination.index()).filter(|_| destination != id.lane.source);
        let (batch, cost) =
            lane.filter(|it| it.0.end() == sequence).ok_or(RecordError::OutOfSequence(id))?;
        let malformed = VerifyError::from(DecodeError::Invalid("body"));
        let content = Body::parse(bytes).ok_or(malformed)?.content;
        if let Content::Transfer { asset, amount, .. } = content {
            host.register().asset(asset).ok_or(RecordError::UnknownAsset(id))?;
            host.limits.inbound_mut(destination).record_sent(asset, amount, sequence.next().0);
        }
        batch.push(bytes);
        host.frontiers[destination.index()].append(id.leaf_hash(bytes));
        *cost += content.cost();
        Ok(())
    }

    /// Records a delivery. The messages that it caused have been recorded already.
    pub fn record_delivery(
        &mut self,
        recorded: &RecordedDelivery,
        verifier: &mut impl Verifier,
    ) -> Result<(), RecordError> {
        let RecordedDelivery { delivery, end, .. } = recorded;
        let (lane, proven) = (delivery.lane(), verifier.verify_delivery(delivery)?);
        let state = &self.0.host.relay_state;
        let client = state.light_client(lane.source).filter(|it| it.lane() == lane);
        let applied = client.ok_or(VerifyError::WrongLane { found: lane })?.applied();
        let first = Sequence(applied.size);
        if proven.head_at(first) != Some(applied) || *end <= first || *end > delivery.range().end {
            return Err(RecordError::OutOfSequence(MessageId { lane, sequence: first }));
        }
        let checked = state.check(delivery, &mut Proven(&proven, verifier));
        let is_contradicted = self.record_verdicts(recorded, first)?;
        let (state, events) = (&mut self.0.host.relay_state, &mut self.0.events);
        let is_refuted = match checked {
            Ok(Some((_, certified))) => {
                state.advance(*end, &proven, &certified, events);
                false
            }
            _ => {
                state.advance_unchecked(*end, &proven);
                state.refutes(&delivery.certificate, verifier)
            }
        };
        self.freeze_if(is_refuted || is_contradicted, lane.source);
        Ok(())
    }

    /// Records the outcome of each message from `first` on. Returns whether one of them refuses a
    /// message that was settled (protocol.md, section 7, "Outcomes").
    fn record_verdicts(
        &mut self,
        RecordedDelivery { delivery, end, failures, replies, burned }: &RecordedDelivery,
        first: Sequence,
    ) -> Result<bool, RecordError> {
        let (lane, checkpoint) = (delivery.lane(), &delivery.certificate.checkpoint);
        let source = lane.source;
        let mut applied = Applied::starting(lane, first, checkpoint)?;
        let mut cost = Cost { bytes: 0, fuel: burned.iter().map(|it| u64::from(it.1)).sum() };
        let (mut failures, mut replies, mut burned) =
            (failures.iter().peekable(), replies.iter().peekable(), burned.iter().peekable());
        let (mut settled, mut is_contradicted) = (Vec::new(), false);
        let batch = delivery.batch.messages.skip_to(first).split_at(*end).0;
        for (sequence, bytes) in batch.iter() {
            let (id, body) = (MessageId { lane, sequence }, Body::parse(bytes));
            let failure = failures.next_if(|it| it.sequence == sequence);
            let reason = failure.map(|it| it.reason);
            if reason == Some(MessageError::AppliedEarlier) {
                self.0.pass_over(id, body, &batch, &mut Contracts);
                self.0.skip_applied(&mut applied);
                continue;
            }
            applied.sequences.end = sequence.next();
            applied.failures.extend(failure);
            applied.replies.extend(replies.next_if(|it| it.0 == sequence));
            applied.burned.extend(burned.next_if(|it| it.0 == sequence));
            cost.bytes += super::inbox::cost_bytes(body, bytes);
            let Some(body) = body else { continue };
            if let Content::Refusal { of, root, reason, .. } = body.content {
                if body == Body::disclaiming(of) {
                    self.0.announce_after_disclaimer(source);
                }
                let state = &mut self.0.host.relay_state;
                is_contradicted |= state.contradicts(source, of, reason);
                settled.extend(state.on_refusal(source, of, root, reason));
            }
            self.record_effect(id, &body, reason, &batch)?;
        }
        self.0.host.limits.inbound_mut(source).meter.record(cost);
        self.0.events.push(Event::Applied(applied));
        self.0.events.append(&mut settled);
        Ok(is_contradicted)
    }

    /// Mirrors what one message did to the positions, the claims and the announced limits.
    fn record_effect(
        &mut self,
        id: MessageId,
        body: &Body,
        failure: Option<MessageError>,
        batch: &MessageBatch,
    ) -> Result<(), RecordError> {
        match (failure, body.content) {
            (None, Content::Announcement(_)) => {
                _ = self.0.receive(id, body, batch, &mut Contracts);
            }
            (None, content) => {
                let Some((asset, amount)) = content.value() else { return Ok(()) };
                self.0.host.register().asset(asset).ok_or(RecordError::UnknownAsset(id))?;
                let limits = self.0.host.limits.asset_mut(id.lane.source, asset);
                limits.record_credit(amount);
                limits.record_transfer(if content.is_answer() { 0 } else { amount });
            }
            (
                Some(MessageError::Suspended),
                Content::Refusal { of, refund: Some((asset, amount)), .. },
            ) => {
                let host = &mut *self.0.host;
                let asset = *host.relay_state.successors().get(&asset).unwrap_or(&asset);
                host.register().asset(asset).ok_or(RecordError::UnknownAsset(id))?;
                let account = AccountAddress::new(body.to).expect("a parsed body's address fits");
                let claim = Claim { account, asset, amount, cause: Cause::Refund(of) };
                host.limits.inbound_mut(id.lane.source).suspend(claim);
            }
            (Some(_), _) => {}
        }
        Ok(())
    }

    /// Records that the contracts have followed a handover. They do not know its step, so the light
    /// client follows only when a note brings the whole handover.
    pub fn record_handover(&mut self, certificate: &Certificate, verifier: &mut impl Verifier) {
        let is_refuted = self.0.host.relay_state.refutes(certificate, verifier);
        self.freeze_if(is_refuted, certificate.checkpoint.source);
    }

    /// Applies a note, and returns whether it changed anything. A submission of another route does not.
    pub fn apply_note(
        &mut self,
        note: &Submission,
        verifier: &mut impl Verifier,
    ) -> Result<bool, VerifyError> {
        Ok(Route::of(note)? == Route::Note && self.0.apply(note, &mut Contracts, verifier)?)
    }

    pub(super) fn freeze_if(&mut self, must_freeze: bool, source: LedgerId) {
        let state = &mut self.0.host.relay_state;
        if must_freeze && state.light_client(source).is_some_and(|it| !it.is_frozen()) {
            self.0.events.push(state.freeze_on_contradiction(source));
        }
    }

    /// Ends the block, which is a checkpoint if anything has moved or one `is_due`. Also returns the
    /// peers to which the contracts must announce their limits again.
    ///
    /// A recovery waits while it would replace an asset that `has_token` which is not retired. That
    /// token would otherwise leave the chain as the new asset.
    pub fn finish(
        mut self,
        digest: Digest,
        is_due: bool,
        has_token: impl Fn(&AssetId) -> bool,
    ) -> (BlockOutput<T>, Vec<LedgerId>) {
        let replaced = self.0.host.relay_state.assets_to_replace(self.0.time_ms);
        self.0.may_recover = !replaced.iter().any(has_token);
        if is_due {
            self.0.mark_dirty();
        }
        let unannounced = self.0.unannounced.clone().unwrap_or_default();
        (self.0.finish(digest, true), unannounced)
    }
}

/// The ledger as the host sees it. The contracts hold the accounts, so nothing has any effect here.
pub(super) struct Contracts;

impl Ledger for Contracts {
    type Writes = ();

    fn recipient(&self, address: &[u8]) -> Option<Recipient> {
        (address.len() == ADDRESS_BYTES).then_some(Recipient::Account)
    }

    fn check_limit_change(&self, change: &LimitChange) -> Result<(), VerifyError> {
        let is_payable = change.payment().is_none_or(|(_, to, _)| self.recipient(&to).is_some());
        is_payable.then_some(()).ok_or(VerifyError::InvalidPayee)
    }

    fn credit(&mut self, _: &[u8], _: AssetId, _: u128) -> Result<(), MessageError> {
        Ok(())
    }

    fn sponsor(&self, _: &[u8]) -> AccountId {
        AccountId(0)
    }

    fn store_notice(&mut self, _: MessageId, _: &Body) {}

    fn call(&self, _: Call) -> (u32, Result<CallOutput<()>, MessageError>) {
        (0, Err(MessageError::WrongRecipient))
    }

    fn commit_call(&mut self, _: &[u8], (): ()) {}

    fn set_quota(&mut self, _: AccountId, _: u64) {}
}

/// A verifier that has proved the one delivery that it will be asked about.
struct Proven<'a, V>(&'a ProvenDelivery, &'a mut V);

impl<V: Verifier> Verifier for Proven<'_, V> {
    fn verify_certificate(
        &mut self,
        certificate: &Certificate,
        committee: &tidewater_protocol::Committee,
    ) -> Result<VerifiedCertificate, VerifyError> {
        self.1.verify_certificate(certificate, committee)
    }

    fn verify_delivery(&mut self, _: &Delivery) -> Result<ProvenDelivery, VerifyError> {
        Ok(self.0.clone())
    }
}
