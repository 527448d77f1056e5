//! Asks a ledger for its word that it will never credit a transfer (protocol-2.md, rule 8.7).

use tidewater_connector::{GrpcLedger, Source};
use tidewater_ledger_state::{Body, Content};
use tidewater_protocol::{JointConfirmation, LaneState, MessageId, NonDelivery, Sequence};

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
        if header.cursor(own) <= transfer.sequence.0 {
            let is_final = header.lane_state(own) == LaneState::Closed;
            return if is_final { proved(None) } else { Ok(ClosedTransfer::Pending) };
        }
        let (source, head) = (GrpcLedger::new(self.ledger(peer)?.clone()), header.lane_head(own));
        // A refund that the source had applied would have left no claim. A later era may reuse numbers.
        let closed = self.newest(own).await?;
        let mut next = match closed.header().adopted.get(peer.index()) == Some(&header.era) {
            true => Sequence(closed.header().cursor(peer)),
            false => self.pruned_from(transfer.lane.reverse(), Sequence(0), head).await?.end,
        };
        let is_refund = |(_, bytes): &(Sequence, &[u8])| {
            let content = Body::parse(bytes).map(|it| it.content);
            matches!(content, Some(Content::Refusal { of, refund: Some(_), .. }) if of == transfer.sequence)
        };
        while next.0 < head.size {
            let batch = source.read(own, next..Sequence(head.size), head, READ_BYTES).await?;
            if let Some((refund, _)) = batch.messages.iter().find(is_refund) {
                return proved(Some(source.read(own, refund..refund.next(), head, 0).await?));
            }
            next = batch.messages.end();
        }
        Ok(ClosedTransfer::Delivered)
    }
}
