//! When a claim that a closing made may be paid back (protocol.md, rule 8.7).
//!
//! Closing its own lanes does not keep the other ledger from applying a transfer that is on its way.
//! So the claim is paid only when no second credit of that value can be spent in the network.

use tidewater_protocol::{
    Decode, Era, Lane, LaneState, LimitChange, LimitOrder, NonDelivery, Sequence, TreeHead,
    VerifyError,
};

use crate::limits::Cause;
use crate::{Body, Content, Host};

impl Host {
    /// Fails if `order` pays back a transfer that its destination has credited, or still can.
    pub(crate) fn check_closed_claim(&self, order: &LimitOrder) -> Result<(), VerifyError> {
        let (LimitChange::PayOut { claim, .. }, Some(lane)) =
            (&order.change, self.limits.inbound(order.lane.source))
        else {
            return Ok(());
        };
        let Cause::Closed(transfer) = lane.claims().get(*claim)?.cause else { return Ok(()) };
        // Every lane of a ledger that is gone is closed, so nothing that it credits can leave it.
        let is_gone = self.relay_state.committee().is_gone(order.lane.source);
        let proves = |proof| self.shows_non_delivery(&proof, order.lane, transfer).is_some();
        (is_gone || NonDelivery::from_bytes(order.proof.clone()).is_ok_and(proves))
            .then_some(())
            .ok_or(VerifyError::MayBeDelivered { ledger: order.lane.source })
    }

    /// `Some` if `proof` shows that the source of `inbound` never credits this ledger's `transfer`.
    fn shows_non_delivery(
        &self,
        NonDelivery { word, refund }: &NonDelivery,
        inbound: Lane,
        transfer: Sequence,
    ) -> Option<()> {
        let (header, own) = (&word.signed_header.header, inbound.destination);
        let row = header.row(own).ok().filter(|_| header.ledger == inbound.source)?;
        let is_final = match refund {
            // It has refused the transfer, and this ledger's closed lane will never take the refund.
            Some((batch, prefix)) => {
                let body = Body::parse(batch.messages.iter().next()?.1)?;
                let Content::Refusal { of, root, refund: Some(_), .. } = body.content else {
                    return None;
                };
                // Only the root shows that it refused this very transfer, and no forgery with its number.
                let refused = TreeHead { size: transfer.next().0, root };
                (batch.messages.lane(), of) == (inbound, transfer)
                    && prefix.verify(&refused, &self.header.lane_head(inbound.source)).is_ok()
                    && batch.verify(&row.outbound).is_ok()
            }
            // It has closed its own lanes before it came to the transfer. An adoption may have moved
            // its cursor back over a transfer that stays credited, so after one the cursor shows nothing.
            None => word.log.as_ref().is_some_and(|log| {
                log.row.state == LaneState::Closed
                    && row.adopted == Era(0)
                    && row.applied.size <= transfer.0
                    && header.verify_log_opening(own, log).is_ok()
            }),
        };
        is_final.then_some(())?;
        word.signed_header.verify_narrowed(self.relay_state.genesis()).ok().map(drop)
    }
}
