//! A message to a contract. Its writes and the message that it sends take effect together or not
//! at all. Each message that a contract sends has one hop less, so every conversation ends, and
//! only the fuel that its call left, so a whole conversation burns no more than its account granted.

use bytes::Bytes;
use tidewater_proof::MessageId;

use super::Execution;
use crate::contracts::{Host, Outgoing};
use crate::{Body, Content, MAX_FUEL, MAX_HOPS, Reason};

impl Execution<'_> {
    /// Runs the recipient of `body`, and returns the message that it sent, if any.
    pub(super) fn call(
        &mut self,
        id: MessageId,
        body: &Body,
        input: Bytes,
        fuel: u32,
        hops: u8,
    ) -> Result<Option<MessageId>, Reason> {
        let contract = self.contracts.get(body.to).ok_or(Reason::WrongRecipient)?;
        let (source, fuel) = (id.lane.source, fuel.min(MAX_FUEL));
        let sponsor = self.rate_limiter.sponsors.of(body.to);
        let storage = contract.storage.draft(self.quotas.free(sponsor));
        let caller = (source, body.from);
        let host = Host { caller, time_ms: self.time_ms, input, storage, ..Host::default() };
        let (burned, outcome) = contract.program.run(host, fuel.into());
        self.fuel_budget.burn(source, &mut self.usage[source.index()], burned);
        let fuel = fuel - burned as u32;
        let Host { storage, outgoing, .. } = outcome?;

        let sent = outgoing.map(|outgoing| {
            let hops = hops.min(MAX_HOPS).checked_sub(1).ok_or(Reason::Trapped)?;
            let (destination, to, content) = match &outgoing {
                Outgoing::Reply(data) => {
                    (source, body.from, Content::Reply { of: id.sequence, fuel, hops, data })
                }
                Outgoing::Call { ledger, contract, input } => {
                    (*ledger, *contract, Content::Call { fuel, hops, input })
                }
            };
            // An honest source limits its accounts' calls, but not those that contracts pass through it.
            // If those waited for the rate too, one account could hold up the lane without end.
            let is_passed_on_again = destination != source && hops + 1 < MAX_HOPS;
            if !self.has_room(destination, 1)
                || is_passed_on_again
                    && !self.fuel_budget.may_forward(source, burned + u64::from(fuel))
            {
                return Err(Reason::Trapped);
            }
            let acknowledged = self.trust.light_clients()[destination.index()].acknowledged();
            let (backlog, limit) =
                (&mut self.limits.unacknowledged[destination.index()], self.charter.lane_limit);
            if !backlog.has_room(acknowledged, limit) {
                return Err(Reason::Trapped);
            }
            let bytes = content.data().len() as u64;
            let message = Body { from: body.to, to, expires_ms: None, content };
            let sent = self.outbox.send(destination, &message);
            backlog.record(sent.sequence, bytes, acknowledged, limit);
            Ok(sent)
        });
        let sent = sent.transpose()?;
        if sent.is_some_and(|sent| sent.lane.destination != source) {
            self.fuel_budget.forward(source, burned + u64::from(fuel));
        }
        if let Some(contract) = self.contracts.get_mut(body.to) {
            let before = contract.storage.size();
            contract.storage.commit(storage);
            self.quotas.resize(sponsor, before, contract.storage.size());
        }
        Ok(sent)
    }
}
