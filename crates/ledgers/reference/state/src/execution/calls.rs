//! A message to a contract. Its writes and the message that it sends take effect together or not
//! at all. Each message that a contract sends has one hop less, so every conversation ends, and
//! only the fuel that its call left, so a whole conversation burns no more than its account granted.
//! A call has paid for its reply, and a reply has none. A further call takes from the budgets, or traps.

use bytes::Bytes;
use tidewater_protocol::MessageId;

use super::Execution;
use crate::contracts::{Host, Outgoing};
use crate::{Body, Content, MAX_HOPS, MessageError};

/// What a call that succeeded did.
pub(super) struct Called {
    pub burned: u32,
    pub sent: Option<MessageId>,
}

impl Execution<'_> {
    /// Runs the recipient of `body`.
    pub(super) fn call(
        &mut self,
        id: MessageId,
        body: &Body,
        input: Bytes,
        hops: u8,
    ) -> Result<Called, MessageError> {
        let contract = self.contracts.get(body.to).ok_or(MessageError::WrongRecipient)?;
        let (source, fuel) = (id.lane.source, body.content.fuel());
        let sponsor = self.rate_limiter.sponsors.of(body.to);
        let storage = contract.storage.draft(self.quotas.free(sponsor));
        let caller = (source, body.from);
        let host = Host { caller, time_ms: self.time_ms, input, storage, ..Host::default() };
        let (burned, outcome) = contract.program.run(host, fuel.into());
        self.burned.add(source, burned);
        let fuel = fuel - burned as u32;
        let Host { storage, outgoing, .. } = outcome?;

        let sent = outgoing.map(|outgoing| {
            let hops = hops.min(MAX_HOPS).checked_sub(1).ok_or(MessageError::Trapped)?;
            let (destination, to, content) = match &outgoing {
                // Nobody has paid for it, and a contract cannot tell a reply from a call.
                Outgoing::Reply(_) if !matches!(body.content, Content::Call { .. }) => {
                    return Err(MessageError::Trapped);
                }
                Outgoing::Reply(data) => {
                    (source, body.from, Content::Reply { of: id.sequence, fuel, hops, data })
                }
                Outgoing::Call { ledger, contract, input } => {
                    (*ledger, *contract, Content::Call { fuel, hops, input })
                }
            };
            if !self.has_room(destination, 1) || self.limits.backlogs[destination.index()].is_full()
            {
                return Err(MessageError::Trapped);
            }
            if matches!(content, Content::Call { .. }) {
                // It counts here too, since its reply may burn the fuel here.
                let costs = [self.charter.ledger, destination].map(|it| (it, content.cost().total));
                self.rate_limiter
                    .budgets
                    .admit(sponsor.0, &costs)
                    .or(Err(MessageError::Trapped))?;
            }
            Ok(self
                .outbox
                .send(destination, &Body { from: body.to, to, expires_ms: None, content }))
        });
        let sent = sent.transpose()?;
        if let Some(contract) = self.contracts.get_mut(body.to) {
            let before = contract.storage.size();
            contract.storage.commit(storage);
            self.quotas.resize(sponsor, before, contract.storage.size());
        }
        Ok(Called { burned: burned as u32, sent })
    }
}
