//! Inbound messages to contracts, and the messages that contracts send (contracts.md, "Limits").
//!
//! A call's writes and its outgoing message take effect together or not at all. The outgoing
//! message has one hop fewer and only the fuel that is left, so a chain of calls always ends and
//! burns no more than its first sender granted.

use bytes::Bytes;
use tidewater_protocol::MessageId;

use super::BlockExecution;
use crate::{Body, Call, CallOutput, Content, Ledger, MAX_HOPS, MessageError, Outgoing};

/// The result of a successful call.
pub(super) struct Called {
    pub burned: u32,
    pub sent: Option<MessageId>,
}

impl<T> BlockExecution<'_, T> {
    /// Runs the contract that `body` is addressed to.
    pub(super) fn call(
        &mut self,
        id: MessageId,
        body: &Body,
        input: Bytes,
        hops: u8,
        ledger: &mut impl Ledger,
    ) -> Result<Called, MessageError> {
        let (source, fuel) = (id.lane.source, body.content.fuel());
        let (caller, contract) = ((source, body.from), body.to);
        let (burned, output) =
            ledger.call(Call { caller, contract, input, fuel, time_ms: self.time_ms });
        self.burned.add(source, burned.into());
        let CallOutput { writes, outgoing } = output?;

        let sent = outgoing.map(|outgoing| {
            let (Outgoing::Reply(data) | Outgoing::Call { input: data, .. }) = &outgoing;
            let destination =
                if let Outgoing::Call { ledger, .. } = outgoing { ledger } else { source };
            let entry = self.host.register().ledger(destination).ok_or(MessageError::Trapped)?;
            // protocol.md, section 3: a contract too keeps to the limits in its destination's entry.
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
            // protocol.md, rule 8.3: no new call goes on a lane that is closing.
            if matches!(content, Content::Call { .. })
                && !self.host.relay_state.is_open(destination)
            {
                return Err(MessageError::Trapped);
            }
            let message = Body { from: body.to, to, expires_ms: None, content };
            // A full lane or budget is not the contract's fault, and passes. The call cannot wait for
            // it, or one contract could hold up its whole lane.
            if !self.has_room(destination, 1)
                || self.host.limits.backlogs[destination.index()].is_full()
            {
                return Err(MessageError::SendOverLimit);
            }
            if matches!(content, Content::Call { .. }) {
                // A new call is charged to this ledger's budget too, since its reply runs here.
                let costs =
                    [self.host.config.ledger, destination].map(|it| (it, content.cost().total));
                self.admit(ledger.sponsor(body.to), &costs).or(Err(MessageError::SendOverLimit))?;
            }
            Ok(self.append(destination, &message))
        });
        let sent = sent.transpose()?;
        ledger.commit_call(body.to, writes);
        Ok(Called { burned, sent })
    }
}
