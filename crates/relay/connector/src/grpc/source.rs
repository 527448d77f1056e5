//! The implementation of [`Source`] over gRPC. Each reply is verified against what the caller
//! already trusts, so one honest replica is enough. Only handovers need f + 1.

use std::ops::Range;

use futures::stream::BoxStream;
use tidewater_net::async_trait;
use tidewater_protocol::{
    BatchWithProof, ConsistencyProof, Decode, Epoch, Height, Lane, LedgerId, MAX_BODY, Sequence,
    SignedHeader, TreeHead, VerifiedHeader,
};

use super::{GrpcLedger, checkpoints::checkpoints};
use crate::{
    CheckpointUpdate, Handovers, LedgerError, Source, pb,
    replicas::{ReplicaError, Route, Stub},
};

#[async_trait]
impl Source for GrpcLedger {
    fn ledger(&self) -> LedgerId {
        self.replicas.ledger
    }

    fn checkpoints(&self, with_messages: bool) -> BoxStream<'static, CheckpointUpdate> {
        checkpoints(self.replicas.clone(), self.forks.clone(), with_messages)
    }

    async fn find_fork(&self) -> Option<[VerifiedHeader; 2]> {
        self.forks.poll(&self.replicas).await
    }

    async fn newest(&self) -> Result<VerifiedHeader, LedgerError> {
        self.replicas.tip().await
    }

    async fn newest_of_quorum(&self) -> Result<VerifiedHeader, LedgerError> {
        self.replicas.newest().await
    }

    async fn header_at(&self, height: Height) -> Result<VerifiedHeader, LedgerError> {
        let request_fn = |stub: Stub| async move {
            let stub = stub.max_decoding_message_size(self.replicas.largest_checkpoint_reply());
            let reply = stub.relay().header_at(pb::HeaderAtRequest { height: height.0 }).await?;
            let finality = SignedHeader::from_bytes(reply.into_inner().finality)?;
            ReplicaError::unless(finality.header.height == height, "another height's header")?;
            self.replicas.verify(&finality)
        };
        self.replicas.ask(Route::Preferred, request_fn).await
    }

    async fn consistency(
        &self,
        destination: LedgerId,
        old: TreeHead,
        new: TreeHead,
    ) -> Result<ConsistencyProof, LedgerError> {
        let trivial = ConsistencyProof::default();
        if trivial.verify(&old, &new).is_ok() {
            return Ok(trivial);
        }
        let destination = destination.0.into();
        let request =
            pb::ConsistencyRequest { destination, old_size: old.size, new_size: new.size };
        let request_fn = |stub: Stub| async move {
            let stub = stub.max_decoding_message_size(self.replicas.largest_checkpoint_reply());
            let reply = stub.relay().consistency(request).await?;
            let proof = ConsistencyProof::from_bytes(reply.into_inner().proof)?;
            proof.verify(&old, &new)?;
            Ok(proof)
        };
        self.replicas.ask(Route::Preferred, request_fn).await
    }

    async fn read(
        &self,
        destination: LedgerId,
        sequences: Range<Sequence>,
        head: TreeHead,
        max_bytes: usize,
    ) -> Result<BatchWithProof, LedgerError> {
        self.read_on(Route::Bulk, destination, sequences, head, max_bytes).await
    }

    async fn read_backlog(
        &self,
        destination: LedgerId,
        sequences: Range<Sequence>,
        head: TreeHead,
        max_bytes: usize,
    ) -> Result<BatchWithProof, LedgerError> {
        self.read_on(Route::Backlog, destination, sequences, head, max_bytes).await
    }

    async fn handovers(&self, from: Epoch) -> Result<Handovers, LedgerError> {
        self.handovers_in(None, from).await
    }
}

impl GrpcLedger {
    async fn read_on(
        &self,
        route: Route,
        destination: LedgerId,
        sequences: Range<Sequence>,
        head: TreeHead,
        max_bytes: usize,
    ) -> Result<BatchWithProof, LedgerError> {
        let lane = Lane { source: self.replicas.ledger, destination };
        let (first, end) = (sequences.start, sequences.end);
        let max_bytes = max_bytes.min(pb::MAX_READ_BYTES as usize);
        let request = pb::ReadMessagesRequest {
            destination: destination.0.into(),
            sequences: Some(sequences.into()),
            size: head.size,
            max_bytes: max_bytes as u32,
        };
        let request_fn = |stub: Stub| async move {
            let largest = 2 * (max_bytes + MAX_BODY);
            let stub = stub.max_decoding_message_size(largest);
            let batch = BatchWithProof::from_bytes(
                stub.relay().read_messages(request).await?.into_inner().batch,
            )?;
            let run = &batch.messages;
            let fits = run.len() == 1 || run.packed().len() / 2 <= max_bytes;
            let asked_for = run.lane() == lane && run.first() == first && run.end() <= end;
            ReplicaError::unless(asked_for && fits, "other messages than were asked for")?;
            // A reply must be full, or a Byzantine replica could slow the lane by always answering
            // first with a single message.
            let is_full = run.packed().len() + 4 + MAX_BODY > max_bytes;
            ReplicaError::unless(
                is_full || run.end().0 == end.0.min(head.size),
                "fewer messages than fit",
            )?;
            batch.verify(&head)?;
            Ok(batch)
        };
        self.replicas.ask(route, request_fn).await
    }
}
