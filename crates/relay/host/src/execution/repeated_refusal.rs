//! A repeated refusal between two ledgers that earlier releases restored. No ledger sends one any more,
//! but one may still wait in a lane, and is then the only record of its refund.

use tidewater_protocol::{Era, LedgerId, MAX_AMOUNT};

use super::BlockExecution;
use crate::limits::{Cause, Claim};
use crate::{AccountAddress, Body, Content, Event, MessageError};

impl<T> BlockExecution<'_, T> {
    /// If `body` repeats a refusal whose refund this ledger has lost, makes that refund a claim and returns
    /// the reason for its receipt. `pending` are the block's events that have not been recorded yet.
    pub(super) fn hold_forgotten_refund(
        &mut self,
        source: LedgerId,
        body: &Body,
        pending: &[Event<T>],
    ) -> Option<MessageError> {
        let Content::Refusal { of, refunded: Some((asset, amount)), .. } = body.content else {
            return None;
        };
        let (host, account) = (&*self.host, AccountAddress::new(body.to).ok()?);
        let in_block = self.events.iter().chain(pending).rev().find_map(|event| match event {
            Event::Settled(it) if it.destination == source => Some(it.sequences.end),
            _ => None,
        });
        // protocol.md, appendix C: it was restored, has sent the message, and has no outcome of it.
        let is_forgotten = host.relay_state.restored_era() > Era(0)
            && of.0 < host.frontiers[source.index()].size()
            && of >= host.relay_state.outcome_log(source, &host.header).decided
            && in_block.is_none_or(|end| of >= end);
        if !is_forgotten || asset.index() >= host.register().asset_count() || amount > MAX_AMOUNT {
            return None;
        }
        let claim = Claim { account, asset, amount, cause: Cause::Refund(of) };
        self.host.limits.inbound_mut(source).suspend(claim);
        Some(MessageError::Suspended)
    }
}
