//! Asks a ledger for its word that it will never credit a transfer (protocol.md, rule 8.7).

use tidewater_connector::{GrpcLedger, Source};
use tidewater_ledger_state::{Body, Content};
use tidewater_protocol::{
    Era, JointConfirmation, LaneState, MessageId, NonDelivery, Sequence, TreeHead,
};

use crate::{Client, Error};

const READ_BYTES: usize = 4 << 20;

/// What the destination of a transfer shows of it, after the transfer's source has closed their lanes.
pub enum ClosedTransfer {
    /// It will never credit the transfer.
    Undelivered(Box<NonDelivery>),
    /// It has applied the transfer, and sent no refund.
    Delivered,
    /// It has not applied the transfer, and still can.
    Pending,
    /// Its cursor shows neither, because of a recovery, a forgery or pruning, or a proof could not be read.
    Unclear,
}

impl Client {
    /// Asks the destination of `transfer`, whose source has closed its lanes.
    pub async fn closed_transfer(&self, transfer: MessageId) -> Result<ClosedTransfer, Error> {
        let (own, peer) = (transfer.lane.source, transfer.lane.destination);
        let signed = self.newest(peer).await?;
        let header = signed.header();
        let log = header.log_opening(own);
        let word =
            JointConfirmation { log, ..JointConfirmation::new(signed.proof(), own, None, None) };
        let proved = |refund| Ok(ClosedTransfer::Undelivered(NonDelivery { word, refund }.into()));
        let has_adopted = header.adopted.get(own.index()).is_some_and(|it| *it > Era(0));
        if header.cursor(own) <= transfer.sequence.0 {
            return match (header.lane_state(own) == LaneState::Closed, has_adopted) {
                (_, true) => Ok(ClosedTransfer::Unclear),
                (true, false) => proved(None),
                (false, false) => Ok(ClosedTransfer::Pending),
            };
        }
        let closed = self.newest(own).await?;
        let (sender, sent) =
            (GrpcLedger::new(self.ledger(own)?.clone()), closed.header().lane_head(peer));
        let (source, head) = (GrpcLedger::new(self.ledger(peer)?.clone()), header.lane_head(own));
        // A refund that the source had applied would have left no claim. A later era may reuse numbers.
        let is_same_era = closed.header().adopted.get(peer.index()) == Some(&header.era);
        let first = Sequence(if is_same_era { closed.header().cursor(peer) } else { 0 });
        let pruned = self.pruned_from(transfer.lane.reverse(), first, head).await?;
        // The refund may have been among the pruned messages.
        let (mut next, mut is_clear) = (pruned.end, !has_adopted && pruned.is_empty());
        while next.0 < head.size {
            let batch = source.read(own, next..Sequence(head.size), head, READ_BYTES).await?;
            for (at, bytes) in batch.messages.iter() {
                let content = Body::parse(bytes).map(|it| it.content);
                let Some(Content::Refusal { of, root, refund: Some(_), .. }) = content else {
                    continue;
                };
                if of != transfer.sequence {
                    continue;
                }
                // A forgery may have had the same number, and its refund says nothing of the transfer.
                match sender.consistency(peer, TreeHead { size: of.next().0, root }, sent).await {
                    Ok(prefix) => {
                        return proved(Some((
                            source.read(own, at..at.next(), head, 0).await?,
                            prefix,
                        )));
                    }
                    Err(_) => is_clear = false,
                }
            }
            next = batch.messages.end();
        }
        let applied = header.applied.get(own.index()).copied().unwrap_or_default();
        let is_clear = is_clear && sender.consistency(peer, applied, sent).await.is_ok();
        Ok(if is_clear { ClosedTransfer::Delivered } else { ClosedTransfer::Unclear })
    }
}
