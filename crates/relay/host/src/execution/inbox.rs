//! Inbound messages: order, trimming, expiry, caps and refunds.
//!
//! Every message takes its sequence number whatever it contains, so none can block its lane. It
//! either takes effect, or is refused: the reason, and any value, go back on the reverse lane.
//! No field of a body is trusted, even under a valid certificate.

use tidewater_protocol::{
    Announcement, Delivery, Digest, LedgerId, MAX_AMOUNT, MessageBatch, MessageId, Sequence,
    Submission, VerifyError,
};

use super::{BlockExecution, calls::Called, prefix_roots::PrefixRoots};
use crate::budget::{Cost, MessageCost, Response};
use crate::limits::{Cause, Claim};
use crate::relay_state::LostOutcome;
use crate::{
    AccountAddress, Applied, AssetId, Body, Content, Event, Ledger, MessageError, MessageFailure,
    PREFETCH_MESSAGES, Recipient, Verifier,
};

impl<T> BlockExecution<'_, T> {
    /// Applies the new messages of `delivery` in order, until the lane pauses or the block's fuel
    /// is used up. Returns whether the cursor moved.
    pub(super) fn deliver(
        &mut self,
        delivery: &Delivery,
        ledger: &mut impl Ledger,
        verifier: &mut impl Verifier,
    ) -> Result<bool, VerifyError> {
        let (lane, source) = (delivery.lane(), delivery.lane().source);
        // limits.md, "The rules": a paused lane applies nothing.
        if self.is_paused(source) {
            return Ok(false);
        }
        let Some((proven, certified)) = self.host.relay_state.check(delivery, verifier)? else {
            return Ok(false);
        };
        let (batch, checkpoint) = (proven.messages(), certified.checkpoint());
        let first = self.host.relay_state.light_clients()[source.index()].cursor();
        let mut applied = Applied {
            source,
            sequences: first..first,
            certified: checkpoint.height,
            head: checkpoint.outbound[lane.destination.index()],
            failures: Vec::new(),
            replies: Vec::new(),
            burned: Vec::new(),
        };
        // protocol.md, section 7, "delivery": messages before the cursor are trimmed.
        let fresh = batch.skip_to(first);
        let (mut upcoming, mut cost_bytes) = (fresh.iter(), 0);
        let (mut roots, mut settled) = (PrefixRoots::new(&delivery.batch), Vec::new());
        let (burned_before, mut is_contradicted) = (self.burned.of(source), false);
        for (count, (sequence, bytes)) in fresh.iter().enumerate() {
            if is_contradicted {
                break;
            }
            if count % PREFETCH_MESSAGES == 0 {
                ledger.prefetch(&mut upcoming);
            }
            // protocol.md, section 7, "adoption": a reopened message is not applied twice.
            if self.host.relay_state.light_clients()[source.index()].was_applied(sequence, bytes) {
                // Section 7, "Outcomes": the source must not take the silence for a delivery.
                let (id, reason) = (MessageId { lane, sequence }, MessageError::AppliedEarlier);
                let body = Body::parse(bytes);
                self.refuse(id, body, reason, &mut roots);
                // Nor may this ledger, if the first copy was a refusal that came early.
                if let Some(Content::Refusal { of, .. }) = body.map(|it| it.content)
                    && self.host.relay_state.answers_lost_message(source, sequence, of).is_none()
                {
                    self.host.relay_state.withhold(source, of);
                }
                // limits.md, "Room": the adoption has undone it, and an announcement may be repeated.
                if let Some(body @ Body { content: Content::Announcement(_), .. }) = body {
                    _ = self.receive(id, &body, None, batch, ledger);
                }
                self.skip_applied(&mut applied);
                continue;
            }
            if self.burned.room(source).is_none() {
                break;
            }
            let (id, body) = (MessageId { lane, sequence }, Body::parse(bytes));
            let readable = body.as_ref().ok_or(MessageError::Malformed);
            applied.sequences.end = sequence.next();
            let malformed = || MessageCost::new(bytes.len() as u64, 0, Response::Refusal);
            cost_bytes += body.map_or_else(malformed, |body| body.content.cost()).total.bytes;
            // Section 6, "After a restore": the refusal of a lost message says nothing of the message
            // that has its number now, and its refund undoes a debit that this ledger no longer has.
            if let Some(body @ Body { content: Content::Refusal { of, root, reason, .. }, .. }) =
                body
            {
                if reason == MessageError::AppliedEarlier && root == Digest::default() {
                    self.announce_after_disclaimer(source);
                }
                let state = &mut self.host.relay_state;
                if let Some(is_listed) = state.answers_lost_message(source, sequence, of) {
                    let held = (!is_listed).then(|| self.hold(id, &body, Cause::LostRefund(of)));
                    let reason = held.flatten().unwrap_or(MessageError::Declined);
                    applied.failures.push(MessageFailure::unanswered(sequence, reason));
                    if self.is_paused(source) {
                        break;
                    }
                    continue;
                }
                let held = self.hold_forgotten_refund(id, &body, &settled);
                let state = &mut self.host.relay_state;
                is_contradicted |= state.contradicts(source, of, reason);
                settled.extend(state.on_refusal(source, of, root, reason));
                if let Some(reason) = held {
                    applied.failures.push(MessageFailure::unanswered(sequence, reason));
                    if self.is_paused(source) {
                        break;
                    }
                    continue;
                }
            }
            let is_answer = body.is_some_and(|it| it.content.is_answer());
            let lost = self.host.relay_state.lost_outcome(source, sequence).filter(|_| !is_answer);
            match readable.and_then(|body| Ok((body, self.receive(id, body, lost, batch, ledger)?)))
            {
                Ok((body, called)) => {
                    if let Some(Called { burned, sent }) = called {
                        applied.burned.push((sequence, burned));
                        applied.replies.extend(sent.map(|sent| (sequence, sent)));
                    }
                    if body.content.is_notice() {
                        ledger.store_notice(id, body);
                    }
                }
                Err(reason) => {
                    let lost = lost.or_else(|| self.spent_by_lost_account(body?, ledger));
                    applied.failures.push(match lost {
                        None => self.refuse(id, body, reason, &mut roots),
                        Some(lost) => self.uphold(id, body, lost, reason, &mut roots),
                    });
                    // Within a delivery, only a failure can pause the lane.
                    if self.is_paused(source) {
                        break;
                    }
                }
            }
        }
        let end = applied.sequences.end;
        if end > first {
            // Only new messages are charged, or overlapping deliveries could use up the budget.
            let cost = Cost { bytes: cost_bytes, fuel: self.burned.of(source) - burned_before };
            self.host.limits.inbound_mut(source).meter.record(cost);
            // Even an empty event shows where the cursor moved to, and under which head.
            self.events.push(Event::Applied(applied));
            self.events.append(&mut settled);
            self.host.relay_state.advance(end, &proven, &certified, &mut self.events);
        }
        // protocol.md, section 7, "Outcomes": the refusal of a settled message is the lane's last.
        self.events
            .extend(is_contradicted.then(|| self.host.relay_state.freeze_on_contradiction(source)));
        Ok(end > first)
    }

    /// Applies one page of an adoption. If the lane may have passed over true messages, the source is
    /// told not to take them for delivered (protocol.md, section 7, "Adoption").
    pub(super) fn adopt(
        &mut self,
        submission: &Submission,
        source: LedgerId,
        verifier: &mut impl Verifier,
    ) -> Result<bool, VerifyError> {
        let before = self.host.relay_state.disclaimers(source);
        let is_new = self.host.relay_state.apply(submission, verifier, &mut self.events)?;
        if self.host.relay_state.disclaimers(source) > before {
            self.disclaim(source);
        }
        self.undo_reopened_announcements(source);
        Ok(is_new)
    }

    /// Sends `source` a disclaimer of the messages before the cursor, of which there must be some.
    pub(super) fn disclaim(&mut self, source: LedgerId) {
        let cursor = self.host.relay_state.light_clients()[source.index()].cursor();
        self.append(source, &Body::disclaiming(Sequence(cursor.0 - 1)));
    }

    /// Makes each lane stay paused or running for the rest of this block. A ledger that learns of
    /// its refusals only afterwards needs this, because refunds can pause a lane.
    pub fn defer_pauses(&mut self) {
        let is_paused = |source| self.host.pause(source).is_some();
        self.fixed_pauses = Some(self.host.register().ledger_ids().map(is_paused).collect());
    }

    fn is_paused(&self, source: LedgerId) -> bool {
        match &self.fixed_pauses {
            Some(pauses) => pauses.get(source.index()) == Some(&true),
            None => self.host.pause(source).is_some(),
        }
    }

    /// Sends the refusal of message `id`, unless that is itself an answer. A refusal is exempt from
    /// the lane limit and the budget, because the refused message has paid for it.
    fn refuse(
        &mut self,
        id: MessageId,
        body: Option<Body>,
        reason: MessageError,
        roots: &mut PrefixRoots,
    ) -> MessageFailure {
        let answer = Body::refusing(body, id.sequence, roots.through(id.sequence), reason);
        self.answer(id, answer, reason)
    }

    fn answer(
        &mut self,
        id: MessageId,
        answer: Option<Body>,
        reason: MessageError,
    ) -> MessageFailure {
        let refusal = answer.map(|answer| self.append(id.lane.source, &answer).sequence);
        let is_refunded = answer.is_some_and(|answer| answer.content.value().is_some());
        MessageFailure { sequence: id.sequence, reason, refusal, is_refunded }
    }

    /// Ends a message that has failed for `reason`, so that the outcome which its source has from the
    /// lost history stays true (protocol.md, section 6, "After a restore").
    fn uphold(
        &mut self,
        id: MessageId,
        body: Option<Body>,
        lost: LostOutcome,
        reason: MessageError,
        roots: &mut PrefixRoots,
    ) -> MessageFailure {
        let cause = match lost {
            // The source has had the refund, so this refusal carries none.
            LostOutcome::Refused(reason) => {
                let answer = Body::refusing(body, id.sequence, roots.through(id.sequence), reason);
                return self.answer(id, answer.map(Body::repeated), reason);
            }
            LostOutcome::Delivered => Cause::Delivered(id.sequence),
            LostOutcome::Unknown => Cause::InDoubt(id.sequence),
        };
        let held = body.and_then(|body| self.hold(id, &body, cause));
        MessageFailure::unanswered(id.sequence, held.unwrap_or(reason))
    }

    /// Skips a message that was applied before an adoption, and so already has a receipt. Emits
    /// `applied`, and restarts it after that message.
    fn skip_applied(&mut self, applied: &mut Applied) {
        let next = applied.sequences.end.next();
        let (failures, replies, burned) = Default::default();
        let rest = Applied { sequences: next..next, failures, replies, burned, ..*applied };
        let before = std::mem::replace(applied, rest);
        if !before.sequences.is_empty() {
            self.events.push(Event::Applied(before));
        }
    }

    /// Applies one message (ledger.md, "Messages"). Returns the call's result, if a contract ran.
    #[inline]
    fn receive(
        &mut self,
        id: MessageId,
        body: &Body,
        lost: Option<LostOutcome>,
        batch: &MessageBatch,
        ledger: &mut impl Ledger,
    ) -> Result<Option<Called>, MessageError> {
        // Section 6, "After a restore": what the lost history decided is not decided again.
        match lost {
            Some(LostOutcome::Refused(reason)) => return Err(reason),
            Some(LostOutcome::Unknown) if body.content.value().is_some() => {
                return Err(MessageError::Suspended);
            }
            _ => {}
        }
        let is_expired = lost.is_none() && body.expires_ms.is_some_and(|last| self.time_ms > last);
        let (source, assets) = (id.lane.source, self.host.register().asset_count());
        match (body.content, ledger.recipient(body.to)) {
            // limits.md, "The rules": a refund is never sent back. It is credited or suspended.
            (Content::Refusal { refund: None, .. }, _) => {}
            (Content::Refusal { of, refund: Some((asset, amount)), .. }, Some(_))
                if asset.index() < assets && amount <= MAX_AMOUNT =>
            {
                if self.credit(id, body, asset, amount, ledger).is_err() {
                    let account = AccountAddress::new(body.to).or(Err(MessageError::Malformed))?;
                    let claim = Claim { account, asset, amount, cause: Cause::Refund(of) };
                    self.host.limits.inbound_mut(source).suspend(claim);
                    return Err(MessageError::Suspended);
                }
            }
            // Only a forged refund can name an unknown account or asset, or so large an amount.
            (Content::Refusal { .. }, _) => return Err(MessageError::Malformed),
            // limits.md, "Orders": an earlier release's hold is applied, and has no effect.
            (Content::Announcement(Announcement::HoldFrom(_)), _) => {}
            (Content::Announcement(Announcement::Restored { era }), _) => {
                self.host.relay_state.on_source_restored(id, era);
            }
            (Content::Announcement(Announcement::Cap { asset, cap }), _)
                if self.host.relay_state.lacking_assets(source).contains(&asset.index()) =>
            {
                self.host.relay_state.on_announcement(id);
                self.host.limits.on_early_cap(source, asset, cap).ok_or(MessageError::Malformed)?;
            }
            (Content::Announcement(announcement), _) => {
                self.host.relay_state.on_announcement(id);
                (self.host.limits.on_announcement(source, announcement, &mut self.host.limiter))
                    .ok_or(MessageError::Malformed)?;
            }
            _ if is_expired => return Err(MessageError::Expired),
            (_, None) => return Err(MessageError::UnknownRecipient),
            (Content::Transfer { asset, .. }, _) if asset.index() >= assets => {
                return Err(MessageError::UnknownAsset);
            }
            (Content::Transfer { asset, amount, .. }, Some(Recipient::Account)) => {
                self.credit(id, body, asset, amount, ledger)?;
                self.host.limits.asset_mut(source, asset).record_transfer(amount);
            }
            (Content::Notice { .. } | Content::Reply { .. }, Some(Recipient::Account)) => {
                ledger.accept(id, body)?;
            }
            (
                Content::Call { hops, input, .. } | Content::Reply { hops, data: input, .. },
                Some(Recipient::Contract),
            ) => {
                let input = batch.packed().slice_ref(input);
                return self.call(id, body, input, hops, lost.is_some(), ledger).map(Some);
            }
            _ => return Err(MessageError::WrongRecipient),
        }
        Ok(None)
    }

    /// Credits the value of a message. Every balance that another ledger raises is raised here.
    #[inline]
    fn credit(
        &mut self,
        id: MessageId,
        body: &Body,
        asset: AssetId,
        amount: u128,
        ledger: &mut impl Ledger,
    ) -> Result<(), MessageError> {
        // protocol.md, section 6, "Recovery": a refund of a retired asset must not become the new one.
        if self.host.limits.is_retired(asset) {
            return Err(MessageError::OverCap);
        }
        let locked = self.host.locked(asset);
        let limits = self.host.limits.asset_mut(id.lane.source, asset);
        // limits.md, "The rules": no credit takes the position above the cap.
        if !limits.allows(amount) {
            return Err(MessageError::OverCap);
        }
        // limits.md, "The rules": an asset's home releases no more than it has locked.
        if locked.is_some_and(|locked| amount > locked) {
            return Err(MessageError::OverLocked);
        }
        ledger.accept(id, body)?;
        ledger.credit(body.to, asset, amount)?;
        limits.record_credit(amount);
        Ok(())
    }
}
