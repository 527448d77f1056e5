//! What is held for a ledger's backups, and what a restored ledger can no longer get (limits.md,
//! "Backups").

use std::ops::Range;

use tidewater_connector::{GrpcLedger, LedgerError, Source, pb, replicas::Stub};
use tidewater_ledger_state::BackupSummary;
use tidewater_protocol::{
    Confirmation, ConsistencyProof, Decode, Height, Lane, LedgerId, Sequence, TreeHead,
};

use crate::{Client, Error};

impl Client {
    /// Returns what `ledger` holds for `other`, and which of its messages it has skipped.
    pub async fn backups(&self, ledger: LedgerId, other: LedgerId) -> Result<BackupSummary, Error> {
        let request = pb::LimitsRequest { backups_of: Some(other.0.into()), ..Default::default() };
        let request_fn = |stub: Stub| async move {
            let reply = stub.relay().limits(request).await?.into_inner();
            Ok((Height(reply.height), BackupSummary::from_bytes(reply.answer)?))
        };
        Ok(self.ledger(ledger)?.agree(request_fn).await?)
    }

    /// Returns the messages of `lane` from `first` on that its source has pruned: no replica that
    /// answers has them. `sent` is the lane's head.
    pub async fn pruned_from(
        &self,
        lane: Lane,
        first: Sequence,
        sent: TreeHead,
    ) -> Result<Range<Sequence>, Error> {
        let source = GrpcLedger::new(self.ledger(lane.source)?.clone());
        // A source prunes its oldest messages, so this is a binary search. Usually nothing is gone.
        let (mut low, mut high, mut probe) = (first, Sequence(sent.size), first);
        while low < high {
            match source.read(lane.destination, probe..probe.next(), sent, 0).await {
                Err(LedgerError::Pruned) => low = probe.next(),
                held => high = held.map(|_| probe)?,
            }
            probe = Sequence(low.0.midpoint(high.0));
        }
        Ok(first..low)
    }

    /// Returns the messages that the destination of `lane` waits for and its source has pruned, if there
    /// are any, with the source's word on where they end.
    pub async fn gone(&self, lane: Lane) -> Result<Option<(Range<Sequence>, Confirmation)>, Error> {
        let cursor = async || {
            Ok::<_, Error>(Sequence(
                self.newest(lane.destination).await?.header().cursor(lane.source),
            ))
        };
        let (first, newest) = (cursor().await?, self.newest(lane.source).await?);
        let sent = newest.header().lane_head(lane.destination);
        let gone = self.pruned_from(lane, first, sent).await?;
        // A lane that has moved meanwhile lacks nothing.
        if gone.is_empty() || cursor().await? != first {
            return Ok(None);
        }
        let (head, proof) = if gone.end.0 == sent.size {
            (sent, ConsistencyProof::default())
        } else {
            let source = GrpcLedger::new(self.ledger(lane.source)?.clone());
            let next = source.read(lane.destination, gone.end..gone.end.next(), sent, 0).await?;
            next.prefix(&sent).expect("the batch was verified")
        };
        Ok(Some((gone, Confirmation { lane, signed_header: newest.proof().clone(), head, proof })))
    }
}
