//! The stand-in as a [`Source`]. Each answer is checked against what the caller already trusts,
//! so one honest replica is enough.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use futures::stream::BoxStream;
use tidewater_proof::{
    Committee, ConsistencyProof, Decode, Epoch, Era, Excerpt, Final, Finality, Handover, Height,
    Lane, LedgerId, MAX_BODY, Sequence, TreeHead, quorum,
};
use tidewater_wire::{
    AwaitedHandover, Finalized, Handovers, MAX_FRAME, Source, Unanswered, async_trait, pb,
};
use tokio::time::Instant;

use super::{StandIn, testimony::Testimony};
use crate::{
    checkpoints::checkpoints,
    miss::Miss,
    replicas::{Route, Stub},
};

/// Several times the size of a replica's longest list of handovers between committees of 40.
const LARGEST_HANDOVERS_REPLY: usize = 16 << 20;
/// About how long the caller takes to verify one handover.
const SIGNATURE_CHECK: Duration = Duration::from_millis(2);
/// One ledger's handovers may take a quarter of a core, over time.
const HANDOVER_TIME_SHARE: u32 = 4;

#[async_trait]
impl Source for StandIn {
    fn ledger(&self) -> LedgerId {
        self.replicas.ledger
    }

    fn checkpoints(&self, with_excerpts: bool) -> BoxStream<'static, Finalized> {
        checkpoints(self.replicas.clone(), with_excerpts)
    }

    async fn newest(&self) -> Result<Final, Unanswered> {
        self.replicas.tip().await
    }

    async fn final_at(&self, height: Height) -> Result<Final, Unanswered> {
        let question = |stub: Stub| async move {
            let mut stub = stub.max_decoding_message_size(self.replicas.largest_checkpoint_reply());
            let reply = stub.final_at(pb::FinalAtRequest { height: height.0 }).await?;
            let finality = Finality::from_bytes(reply.into_inner().finality)?;
            Miss::unless(finality.header.height == height, "another height's header")?;
            self.replicas.verify(&finality)
        };
        self.replicas.ask(Route::Near, question).await
    }

    async fn consistency(
        &self,
        destination: LedgerId,
        old: TreeHead,
        new: TreeHead,
    ) -> Result<ConsistencyProof, Unanswered> {
        let trivial = ConsistencyProof::default();
        if trivial.verify(&old, &new).is_ok() {
            return Ok(trivial);
        }
        let destination = destination.0.into();
        let request =
            pb::ConsistencyRequest { destination, old_size: old.size, new_size: new.size };
        let question = |stub: Stub| async move {
            let mut stub = stub.max_decoding_message_size(self.replicas.largest_checkpoint_reply());
            let reply = stub.consistency(request).await?;
            let proof = ConsistencyProof::from_bytes(reply.into_inner().proof)?;
            proof.verify(&old, &new)?;
            Ok(proof)
        };
        self.replicas.ask(Route::Near, question).await
    }

    async fn read(
        &self,
        destination: LedgerId,
        sequences: Range<Sequence>,
        head: TreeHead,
        max_bytes: usize,
    ) -> Result<Excerpt, Unanswered> {
        let lane = Lane { source: self.replicas.ledger, destination };
        let (first, end) = (sequences.start, sequences.end);
        let request = pb::ReadRequest {
            destination: destination.0.into(),
            sequences: Some(sequences.into()),
            size: head.size,
            max_bytes: max_bytes.try_into().unwrap_or(u32::MAX),
        };
        let question = |stub: Stub| async move {
            let largest = max_bytes.saturating_add(MAX_BODY).saturating_mul(2).min(MAX_FRAME);
            let mut stub = stub.max_decoding_message_size(largest);
            let excerpt = Excerpt::from_bytes(stub.read(request).await?.into_inner().excerpt)?;
            let run = &excerpt.run;
            let fits = run.len() == 1 || run.packed().len() / 2 <= max_bytes;
            let asked_for = run.lane() == lane && run.first() == first && run.end() <= end;
            Miss::unless(asked_for && fits, "other messages than were asked for")?;
            excerpt.verify(&head)?;
            Ok(excerpt)
        };
        self.replicas.ask(Route::Bulk, question).await
    }

    async fn handovers(&self, from: Epoch) -> Result<Handovers, Unanswered> {
        self.handovers_in(None, from).await
    }
}

impl StandIn {
    /// As [`Source::handovers`], for any era. `None` is the current one.
    pub(crate) async fn handovers_in(
        &self,
        era: Option<Era>,
        from: Epoch,
    ) -> Result<Handovers, Unanswered> {
        let now = Instant::now();
        if self.handover_limit.lock().ready_at(now) > now {
            return Err(Unanswered::Unavailable("its handovers exceed their rate limit".into()));
        }
        let request = pb::HandoversRequest { from_epoch: from.0, era: era.map(|era| era.0) };
        let question = |stub: Stub| async move {
            let mut stub = stub.max_decoding_message_size(LARGEST_HANDOVERS_REPLY);
            Ok(stub.handovers(request).await?.into_inner())
        };
        let enough = |replies: &[_]| replies.len() >= quorum(self.replicas.len());
        let replies: Vec<pb::HandoversReply> = self.replicas.gather(question, enough).await?;

        // Committees are slow to decode, and the caller's thread serves other ledgers too.
        let (ledger, limit) = (Self::new(self.replicas.clone()), self.handover_limit.clone());
        let sifted = tokio::task::spawn_blocking(move || {
            let began = Instant::now();
            let handovers = ledger.sift_handovers(replies, from);
            let proofs = handovers.certified.len() + handovers.changes.len();
            let cost = began.elapsed() + SIGNATURE_CHECK * proofs as u32;
            limit.lock().charge(Instant::now(), cost * HANDOVER_TIME_SHARE);
            handovers
        });
        sifted.await.map_err(|error| Unanswered::Unavailable(error.to_string()))
    }

    fn sift_handovers(&self, replies: Vec<pb::HandoversReply>, from: Epoch) -> Handovers {
        let testimony = Testimony::of(&self.replicas);
        let lists = replies.iter().map(|reply| reply.certified.clone());
        let mut certified: Vec<Handover> = testimony.sift(lists.collect(), |_| false);
        certified.retain(|handover| handover.epoch() >= from);
        certified.sort_by_key(Handover::epoch);

        let lists = replies.iter().map(|reply| reply.changes.clone());
        let changes = testimony.sift(lists.collect(), |_| true);

        let lists = replies.iter().map(|reply| vec![reply.recovery.clone()]);
        let recoveries = testimony.sift(lists.collect(), |_| true);

        let nexts = replies.iter().map(|r| r.awaited.iter().map(|a| a.next.clone()).collect());
        let nexts: Vec<Committee> = testimony.sift(nexts.collect(), |_| false);
        let mut awaited = Vec::<AwaitedHandover>::new();
        for reply in replies {
            // A replica's first lie is the last of its claims that we spend time on.
            let _ = reply
                .awaited
                .into_iter()
                .try_for_each(|claim| self.note_awaited(claim.finality, &nexts, &mut awaited));
        }
        awaited.retain(|handover| handover.finality.header().epoch >= from);
        awaited.sort_by_key(|handover| handover.finality.header().epoch);
        Handovers { certified, awaited, changes, recoveries }
    }

    fn note_awaited(
        &self,
        finality: Bytes,
        nexts: &[Committee],
        awaited: &mut Vec<AwaitedHandover>,
    ) -> Result<(), Miss> {
        let finality = Finality::from_bytes(finality)?;
        if awaited.iter().all(|known| *known.finality.header() != finality.header) {
            let next = nexts.iter().find(|next| Some(next.digest()) == finality.header.next);
            let next = next.ok_or_else(|| Miss::Failed("not the next committee".into()))?.clone();
            awaited.push(AwaitedHandover { finality: self.replicas.verify(&finality)?, next });
        }
        Ok(())
    }
}
