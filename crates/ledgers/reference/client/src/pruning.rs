//! Finds out how much of a lane its source has pruned.

use std::ops::Range;

use futures::{StreamExt, stream::FuturesUnordered};
use tidewater_connector::replicas::{DEADLINE, ReplicaError, Stub};
use tidewater_connector::{LedgerError, pb};
use tidewater_ledger_state::BackupSummary;
use tidewater_protocol::{BatchWithProof, Decode, Height, Lane, LedgerId, Sequence, TreeHead};
use tokio::time::timeout;

use crate::{Client, Error};

impl Client {
    /// Returns how far `ledger` may prune its lane to `other`, and which of that ledger's messages it once
    /// skipped.
    pub async fn backups(&self, ledger: LedgerId, other: LedgerId) -> Result<BackupSummary, Error> {
        let request = pb::LimitsRequest { backups_of: Some(other.0.into()), ..Default::default() };
        let request_fn = |stub: Stub| async move {
            let reply = stub.relay().limits(request).await?.into_inner();
            Ok((Height(reply.height), BackupSummary::from_bytes(reply.answer)?))
        };
        Ok(self.ledger(ledger)?.agree(request_fn).await?)
    }

    /// Returns the messages of `lane` from `first` on that its source has pruned: no replica that
    /// answers within the deadline has them. `sent` is the lane's head.
    pub async fn pruned_from(
        &self,
        lane: Lane,
        first: Sequence,
        sent: TreeHead,
    ) -> Result<Range<Sequence>, Error> {
        let next = self.first_kept(lane, first, sent).await?;
        Ok(first..next.map_or(Sequence(sent.size).max(first), |it| it.messages.first()))
    }

    /// Returns the oldest message of `lane` from `first` on that any replica shows.
    async fn first_kept(
        &self,
        lane: Lane,
        first: Sequence,
        sent: TreeHead,
    ) -> Result<Option<BatchWithProof>, Error> {
        let source = self.ledger(lane.source)?;
        let (mut responsive, mut kept) = (Vec::from_iter(0..source.len()), None);
        // A source prunes its oldest messages, so this is a binary search. Usually nothing is gone.
        let (mut low, mut high, mut probe) = (first, Sequence(sent.size), first);
        'search: while low < high {
            // The slowest replica may have the only copy, so a quorum's word does not end the wait.
            let ask = |replica| async move {
                (
                    replica,
                    timeout(DEADLINE, read_one(source.stub(replica), lane, probe, sent)).await,
                )
            };
            let mut asked = FuturesUnordered::from_iter(responsive.iter().copied().map(ask));
            let mut errors = Vec::new();
            while let Some((replica, reply)) = asked.next().await {
                match reply {
                    Ok(Ok(batch)) => {
                        (kept, high) = (Some(batch), probe);
                        probe = Sequence(low.0.midpoint(high.0));
                        continue 'search;
                    }
                    Ok(Err(error)) => errors.push(error),
                    Err(_) => responsive.retain(|it| *it != replica),
                }
            }
            match source.quorums.absence(&errors) {
                LedgerError::Pruned => low = probe.next(),
                other => return Err(other.into()),
            }
            probe = Sequence(low.0.midpoint(high.0));
        }
        Ok(kept)
    }
}

/// Reads one message from one replica, and verifies it under `sent`.
async fn read_one(
    stub: Stub,
    lane: Lane,
    sequence: Sequence,
    sent: TreeHead,
) -> Result<BatchWithProof, ReplicaError> {
    let request = pb::ReadMessagesRequest {
        destination: lane.destination.0.into(),
        sequences: Some((sequence..sequence.next()).into()),
        size: sent.size,
        max_bytes: 0,
    };
    let reply = stub.relay().read_messages(request).await?.into_inner();
    let batch = BatchWithProof::from_bytes(reply.batch)?;
    let is_asked_for = batch.messages.lane() == lane && batch.messages.first() == sequence;
    ReplicaError::unless(is_asked_for && batch.messages.len() == 1, "another message")?;
    batch.verify(&sent)?;
    Ok(batch)
}
