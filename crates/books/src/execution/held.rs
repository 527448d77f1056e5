//! Credits under the limits: holding what exceeds them, releasing it, and the governors' orders.
//! Every balance that another ledger raises is raised here.

use tidewater_proof::{Encode, Lane, LedgerId, LimitChange, LimitOrder, MessageId, Run};

use super::Execution;
use crate::limits::HeldTransfer;
use crate::{AccountId, Asset, Body, Content, Entry, Reason, Refused, Resolution};

/// How many of one source's held transfers a block releases at most.
const RELEASES_PER_BLOCK: usize = 1024;

impl Execution<'_> {
    /// Credits a transfer or refund that the limits have admitted or released.
    #[inline]
    pub(super) fn credit(&mut self, source: LedgerId, body: &Body) -> Result<(), Reason> {
        let (asset, amount) = match body.content {
            Content::Transfer { asset, amount, .. } => (asset, amount),
            // A refund is never refused. Only forged value can fill a balance.
            Content::Refund { asset, amount, .. } => {
                let balance = self.accounts.balance(body.to, asset).ok_or(Reason::Malformed)?;
                (asset, amount.min(u64::MAX - balance))
            }
            _ => return Err(Reason::Malformed),
        };
        self.accounts.mint(body.to, asset, amount).ok_or(Reason::Overflow)?;
        self.limits.inbound_mut(source).record_credit(asset.0, amount.into());
        Ok(())
    }

    /// Adds a transfer or refund to its source's held list, without its memo.
    #[cold]
    pub(super) fn hold(&mut self, id: MessageId, body: &Body, asset: Asset, amount: u64) {
        let is_refund = matches!(body.content, Content::Refund { .. });
        let bytes = body.to_bytes();
        self.limits.inbound_mut(id.lane.source).hold(HeldTransfer {
            sequence: id.sequence,
            leaf: id.leaf_hash(&bytes),
            asset: asset.0,
            amount: amount.into(),
            is_refund,
            expires_ms: body.expires_ms.filter(|_| !is_refund),
            data: bytes[..bytes.len() - body.content.data().len()].to_vec().into(),
        });
    }

    /// Releases what the limits now allow, and returns what has expired meanwhile.
    pub(super) fn release_held(&mut self) {
        for source in self.charter.genesis.ledger_ids() {
            let Some(client) = self.trust.light_client(source) else { continue };
            if client.is_frozen() {
                self.limits.inbound_mut(source).require_review();
                continue;
            }
            for _ in 0..RELEASES_PER_BLOCK {
                let Some(held) = self.limits.inbound_mut(source).release(self.time_ms) else {
                    break;
                };
                let outcome = match Body::parse(&held.data) {
                    _ if held.expires_ms.is_some_and(|last| self.time_ms > last) => {
                        Err(Reason::Expired)
                    }
                    Some(body) => self.credit(source, &body),
                    None => Err(Reason::Malformed),
                };
                self.resolve(source, &held, outcome);
            }
        }
    }

    /// Discards what is held under the numbers of `fresh`, unless it is that very message.
    /// So no two held transfers share a number, and an order about one cannot reach another.
    pub(super) fn discard_superseded(&mut self, fresh: &Run) {
        let source = fresh.lane().source;
        for held in self.limits.inbound_mut(source).remove_superseded(fresh) {
            self.resolve(source, &held, Err(Reason::Discarded));
        }
    }

    pub(super) fn execute_limit_order(&mut self, order: &LimitOrder) {
        let Some(removed) = self.limits.execute_order(order, &self.charter.genesis) else { return };
        let (source, number, change) = (order.lane.source, order.number, order.change.clone());
        self.effects.entries.push(Entry::LimitsChanged { source, number, change });
        if let LimitChange::Set { asset, rate, .. } = order.change {
            let content = Content::RateLimit { asset: Asset(asset), rate };
            let nobody = AccountId(u64::MAX);
            self.outbox.send(source, &Body { from: nobody, to: nobody, expires_ms: None, content });
        }
        let is_discard = matches!(order.change, LimitChange::Discard(_));
        let reason = if is_discard { Reason::Discarded } else { Reason::Cancelled };
        removed.iter().for_each(|held| self.resolve(source, held, Err(reason)));
    }

    /// Records how a held transfer ended, and returns its value if it failed.
    fn resolve(&mut self, source: LedgerId, held: &HeldTransfer, outcome: Result<(), Reason>) {
        let (sequence, leaf) = (held.sequence, held.leaf);
        let id = MessageId { lane: Lane { source, destination: self.charter.ledger }, sequence };
        let refused = outcome.err().map(|reason| {
            let returned = Body::parse(&held.data).filter(|_| reason != Reason::Discarded);
            Refused { sequence, reason, refund: returned.and_then(|body| self.refund(id, &body)) }
        });
        self.effects.entries.push(Entry::Resolved(Resolution { source, sequence, leaf, refused }));
    }
}
