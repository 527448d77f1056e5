//! Inbound messages to contracts, and the messages that contracts send (contracts.md, "Limits").
//!
//! A call's writes and its outgoing message take effect together or not at all. The outgoing
//! message has one hop fewer and only the fuel that is left, so a chain of calls always ends and
//! burns no more than its first sender granted.

use bytes::Bytes;
use tidewater_protocol::{LedgerId, MessageBatch, MessageId};

use super::BlockExecution;
use crate::restore::{Arrival, LostOutcome};
use crate::{
    Body, Call, CallOutput, Content, Ledger, LostSends, MAX_HOPS, MessageError, Outgoing, Recipient,
};

/// The result of a successful call.
pub(super) struct Called {
    pub burned: u32,
    pub sent: Option<MessageId>,
}

impl<T> BlockExecution<'_, T> {
    /// Runs the contract that `body` is addressed to. If `is_answered`, a lost history has run this
    /// call, and its source has the outcome.
    pub(super) fn call(
        &mut self,
        id: MessageId,
        body: &Body,
        input: Bytes,
        hops: u8,
        is_answered: bool,
        ledger: &mut impl Ledger,
    ) -> Result<Called, MessageError> {
        let (source, fuel) = (id.lane.source, body.content.fuel());
        let (caller, contract) = ((source, body.from), body.to);
        let run =
            |time_ms| ledger.call(Call { caller, contract, input: input.clone(), fuel, time_ms });
        let mut result = run(self.time_ms);
        // protocol.md, section 6, "After a restore": a call that was in time must not fail for being late now.
        if is_answered && result.1.is_err() {
            let times = self.host.relay_state.restores().delivery_times(id);
            result = times.map(run).find(|it| it.1.is_ok()).unwrap_or(result);
        }
        let (burned, output) = result;
        self.burned.add(source, burned.into());
        let CallOutput { writes, outgoing } = output?;

        let sent = outgoing.map(|outgoing| {
            let (Outgoing::Reply(data) | Outgoing::Call { input: data, .. }) = &outgoing;
            let destination =
                if let Outgoing::Call { ledger, .. } = outgoing { ledger } else { source };
            // protocol.md, section 6, "After a restore": a source that has the outcome has the answer too.
            let is_applied = is_answered && destination == source;
            if self.take_lost_call(id, body, &outgoing) || is_applied {
                return Ok(None);
            }
            let entry = self.host.register().ledger(destination).ok_or(MessageError::Trapped)?;
            // protocol-2.md, section 4: a contract too keeps to the limits in its destination's entry.
            if data.len() > entry.max_payload as usize {
                return Err(MessageError::Trapped);
            }
            let fuel = (fuel - burned).min(entry.limits().max_fuel);
            let hops = hops.min(MAX_HOPS).checked_sub(1).ok_or(MessageError::Trapped)?;
            let (destination, to, content) = match &outgoing {
                // Only a call has paid for a reply. A contract that replies to a reply traps.
                Outgoing::Reply(_) if !matches!(body.content, Content::Call { .. }) => {
                    return Err(MessageError::Trapped);
                }
                Outgoing::Reply(data) => {
                    (source, body.from, Content::Reply { of: id.sequence, fuel, hops, data })
                }
                Outgoing::Call { ledger, contract, input } => {
                    (*ledger, &**contract, Content::Call { fuel, hops, input })
                }
            };
            self.host.limits.inbound(destination).ok_or(MessageError::Trapped)?;
            // Section 6, "After a restore": the lane may have been open when this call was first made.
            let may_have_left = self.host.relay_state.restores().may_have_listed_effect(id)
                && (is_answered || self.loss(destination).is_some());
            // protocol-2.md, rule 8.3: no new call goes on a lane that is closing.
            if matches!(content, Content::Call { .. })
                && !self.host.relay_state.is_open(destination)
                && !may_have_left
            {
                return Err(MessageError::Trapped);
            }
            // Rule 8.8: it ends like any call that was in its lane at the closing.
            if may_have_left && self.host.relay_state.is_closed(destination) {
                return Ok(None);
            }
            let message = Body { from: body.to, to, expires_ms: None, content };
            // Section 6, "After a restore": only the lane's reconciliation says whether this call has left.
            if self.may_have_run(id) && self.loss(destination).is_some() {
                self.host.relay_state.lost_calls().wait(destination, &message);
                return Ok(None);
            }
            // A full lane or budget is not the contract's fault, and passes. The call cannot wait for
            // it, or one contract could hold up its whole lane.
            if !self.has_room(destination, 1)
                || self.host.limits.backlogs[destination.index()].is_full()
            {
                return Err(MessageError::SendOverLimit);
            }
            // A lost history has paid for the call of a message that it delivered.
            if matches!(content, Content::Call { .. }) && !(is_answered && self.may_have_run(id)) {
                // A new call is charged to this ledger's budget too, since its reply runs here.
                let costs =
                    [self.host.config.ledger, destination].map(|it| (it, content.cost().total));
                self.admit(ledger.sponsor(body.to), &costs).or(Err(MessageError::SendOverLimit))?;
            }
            Ok(Some(self.append(destination, &message)))
        });
        let sent = sent.transpose()?.flatten();
        ledger.commit_call(body.to, writes);
        Ok(Called { burned, sent })
    }

    /// Refines the `arrival` of a call whose source has no outcome: it was delivered if a reconciliation
    /// lists what it sent. Returns `None`, and pauses the lane, if that is not known yet.
    #[inline]
    pub(super) fn classify_call(
        &mut self,
        id: MessageId,
        (body, bytes): (Option<Body>, &[u8]),
        arrival: Arrival,
        batch: &MessageBatch,
        ledger: &impl Ledger,
    ) -> Option<Arrival> {
        let (source, state) = (id.lane.source, &mut self.host.relay_state);
        let Some(body @ Body { content: Content::Call { input, .. }, .. }) = body else {
            return Some(arrival);
        };
        if arrival != Arrival::Fresh
            || !state.restores().may_have_listed_effect(id)
            || !matches!(ledger.recipient(body.to), Some(Recipient::Contract))
        {
            return Some(arrival);
        }
        // Section 6, "After a restore": a reply names its call. After a restore of the source that the
        // backup had not adopted, it may name a lost call with the same number.
        let is_named = Body::era(bytes) <= state.restores().adopted_in_backup(source);
        let content = Content::Reply { of: id.sequence, fuel: 0, hops: 0, data: &[] };
        let reply = Body { from: body.to, to: body.from, expires_ms: None, content };
        if is_named && state.lost_calls().has_reply(source, &reply) {
            return Some(Arrival::Decided(LostOutcome::Delivered));
        }
        let Some(expired_ms) = body.expires_ms.filter(|last| self.time_ms > *last) else {
            return Some(arrival);
        };
        // Section 6, "After a restore": only a trial run shows which onward call an expired one made.
        let fuel = body.content.fuel();
        let (caller, input) = ((source, body.from), batch.packed().slice_ref(input));
        let (burned, output) =
            ledger.call(Call { caller, contract: body.to, input, fuel, time_ms: self.time_ms });
        let outgoing = output.ok().and_then(|it| it.outgoing);
        state.restores_mut().set_awaits_other_lanes(source, false);
        if let Some((destination, call)) = outgoing.as_ref().and_then(|it| onward_call(&body, it)) {
            // An equal call from after the expiry may be the work of a repeat.
            if state.lost_calls().has_call(destination, &call, expired_ms) {
                // It may also be the work of another lane's message, which must take it first.
                if state.other_lane_may_deliver_again(source) {
                    state.restores_mut().set_awaits_other_lanes(source, true);
                    return None;
                }
                return Some(Arrival::Decided(LostOutcome::Delivered));
            }
            if state.loss(destination).is_some() && !state.is_closed(destination) {
                state.restores_mut().wait_for(source, destination);
                return None;
            }
        }
        // A message has paid for one run, so only its last one is charged.
        self.burned.add(source, burned.into());
        Some(arrival)
    }

    /// Whether a lost history may have run message `id`. Earlier releases sent its call again.
    fn may_have_run(&self, id: MessageId) -> bool {
        self.host.relay_state.restores().may_have_applied(id) && !self.is_of_earlier_release()
    }

    /// Whether message `id`, with this `body`, has caused a call that its destination has applied already.
    fn take_lost_call(&mut self, id: MessageId, body: &Body, outgoing: &Outgoing) -> bool {
        let Some((ledger, call)) = onward_call(body, outgoing) else { return false };
        self.may_have_run(id) && self.host.relay_state.lost_calls().take_applied(ledger, &call)
    }

    /// Records the calls and replies that a reconciliation lists.
    pub(super) fn record_lost_calls(&mut self, lost: &LostSends, ledger: &impl Ledger) {
        let (calls, destination) = (self.host.relay_state.lost_calls(), lost.destination);
        for send in &lost.sends {
            if matches!(ledger.recipient(&send.from), Some(Recipient::Contract)) {
                calls.on_listed(destination, send.body);
            }
        }
    }

    /// Sends the calls that have waited for the reconciliation with `destination`, unless it lists them.
    pub(super) fn send_waiting_calls(&mut self, destination: LedgerId) {
        let waiting = self.host.relay_state.lost_calls().take_waiting(destination);
        for call in waiting.iter().filter_map(|it| Body::parse(it)) {
            if !self.host.relay_state.lost_calls().take_applied(destination, &call) {
                self.append(destination, &call);
            }
        }
    }
}

/// If the message with this `body` has made its contract call another: the destination, and the call as a
/// reconciliation lists it.
fn onward_call<'a>(body: &Body<'a>, outgoing: &'a Outgoing) -> Option<(LedgerId, Body<'a>)> {
    let Outgoing::Call { ledger, contract, input } = outgoing else { return None };
    let content = Content::Call { fuel: 0, hops: 0, input };
    Some((*ledger, Body { from: body.to, to: contract, expires_ms: None, content }))
}
