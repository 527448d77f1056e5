//! Reads a ledger's handovers, a few epochs at a time.
//!
//! A certificate counts only if f + 1 replicas hold it, since only then is it final on the ledger.
//! Committees are slow to decode and verify, so that work is rate-limited for each ledger.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tidewater_net::cpu_timed;
use tidewater_protocol::{
    Chain, Checkpoint, Committee, CommitteeChange, Decode, Epoch, Era, Handover, Recovery,
    RecoveryProof, SignedHeader,
};
use tokio::time::Instant;

use super::{GrpcLedger, response_filter::ResponseFilter};
use crate::{
    AwaitedHandover, EPOCHS_PER_READ, Handovers, LedgerError, pb,
    replicas::{Quorums, ReplicaError, Replicas, Stub},
};

/// The bound on a reply, in proposals of the largest size. It fits a recovery, an admission, and the
/// changes and handovers of [`EPOCHS_PER_READ`] epochs.
const PROPOSALS_PER_REPLY: usize = 2 * EPOCHS_PER_READ + 2;
/// The most handovers that are read for one proof. They are not verified yet.
const MAX_HANDOVERS: usize = 4096;
/// About how long the caller takes to verify one handover.
const SIGNATURE_CHECK: Duration = Duration::from_millis(2);
/// The factor on measured time, which limits one ledger's handovers to a quarter of a core.
const TIME_SHARE: u32 = 4;

impl GrpcLedger {
    /// Returns the chain from genesis to the committee of `checkpoint`, or the prefix of it that
    /// the ledger shows. The handovers are not verified.
    pub async fn chain_to(
        replicas: &Arc<Replicas>,
        checkpoint: &Checkpoint,
    ) -> Result<Chain, LedgerError> {
        let mut chain =
            Chain::from(replicas.network.admission(replicas.ledger).unwrap_or_default());
        let (ledger, mut from) = (Self::new(replicas.clone()), Epoch(0));
        while from.max(chain.admission.epoch()) < checkpoint.epoch
            || checkpoint.era > Era(0) && chain.recovery.is_none()
        {
            let mut page = ledger.handovers_in(Some(checkpoint.era), from).await?;
            chain.recovery = page.recoveries.pop();
            let last = page.certified.last().filter(|it| it.epoch().next() > from);
            let Some(last) = last.filter(|_| chain.handovers.len() < MAX_HANDOVERS) else { break };
            from = last.epoch().next();
            chain.handovers.extend(page.certified);
        }
        Ok(chain)
    }

    /// Returns a few of the changes of committee that the replicas have stored from epoch `from` on,
    /// even if the ledger awaits a recovery. They are not verified.
    pub async fn stored_changes(&self, from: Epoch) -> Result<Vec<CommitteeChange>, LedgerError> {
        let request = pb::HandoversRequest { from_epoch: from.0, era: None, changes_only: true };
        let largest =
            tidewater_protocol::Proposal::most_bytes(self.replicas.genesis.most_members());
        let request_fn = |stub: Stub| async move {
            let stub = stub.max_decoding_message_size(PROPOSALS_PER_REPLY * largest);
            let mut changes = stub.relay().handovers(request).await?.into_inner().changes;
            changes.truncate(EPOCHS_PER_READ);
            Ok(changes)
        };
        let enough = |lists: &[Vec<Bytes>]| self.replicas.quorums.is_quorum(lists.len());
        let lists = self.replicas.gather_at_least(Quorums::confirms, request_fn, enough).await?;
        let mut changes: Vec<CommitteeChange> =
            ResponseFilter::of(&self.replicas).candidates(&lists);
        changes.sort_by_key(|change| change.proposal.epoch);
        Ok(changes)
    }

    /// Reads handovers like `Source::handovers`, but for any era. `None` means the current era.
    pub(super) async fn handovers_in(
        &self,
        era: Option<Era>,
        from: Epoch,
    ) -> Result<Handovers, LedgerError> {
        let now = Instant::now();
        if self.handover_limit.lock().ready_at(now) > now {
            return Err(LedgerError::Unavailable(
                "the ledger's handovers exceed their rate limit".into(),
            ));
        }
        let request = pb::HandoversRequest {
            from_epoch: from.0,
            era: era.map(|era| era.0),
            changes_only: false,
        };
        let request_fn = |stub: Stub| async move {
            let largest =
                tidewater_protocol::Proposal::most_bytes(self.replicas.genesis.most_members());
            let stub = stub.max_decoding_message_size(PROPOSALS_PER_REPLY * largest);
            let mut reply = stub.relay().handovers(request).await?.into_inner();
            reply.certified.truncate(EPOCHS_PER_READ);
            reply.awaited.truncate(EPOCHS_PER_READ);
            reply.awaited_next.truncate(EPOCHS_PER_READ);
            // A caller that names an era is building a proof, which needs no committee changes.
            reply.changes.truncate(if era.is_none() { EPOCHS_PER_READ } else { 0 });
            Ok(reply)
        };
        // A quorum of replies includes f + 1 honest ones, however fast the Byzantine replicas are.
        // While the replies differ, a further one may bring an item to f + 1, so we wait for it.
        let quorums = self.replicas.quorums;
        let enough = |replies: &[pb::HandoversReply]| {
            let is_same = |it: &&pb::HandoversReply| {
                (&it.certified, &it.changes) == (&replies[0].certified, &replies[0].changes)
            };
            quorums.is_quorum(replies.iter().filter(is_same).count())
        };
        let replies = self.replicas.gather_at_least(Quorums::is_quorum, request_fn, enough).await?;

        // Decoding gets its own thread, because the caller's thread serves other ledgers too.
        let (handover_limit, recovery) = (self.handover_limit.clone(), self.recovery.clone());
        let ledger = Self { handover_limit, recovery, ..Self::new(self.replicas.clone()) };
        let filtered = tokio::task::spawn_blocking(move || {
            let (handovers, took) = cpu_timed(|| ledger.filter_replies(replies, era, from));
            let proofs = handovers.certified.len() + handovers.changes.len();
            let cost = took + SIGNATURE_CHECK * proofs as u32;
            ledger.handover_limit.lock().charge(Instant::now(), cost * TIME_SHARE);
            handovers
        });
        filtered.await.map_err(|error| LedgerError::Unavailable(error.to_string()))
    }

    fn filter_replies(
        &self,
        replies: Vec<pb::HandoversReply>,
        era: Option<Era>,
        from: Epoch,
    ) -> Handovers {
        let filter = ResponseFilter::of(&self.replicas);
        let lists = replies.iter().map(|reply| reply.certified.clone());
        let mut certified: Vec<Handover> = filter.confirmed(&Vec::from_iter(lists));
        certified.retain(|handover| handover.epoch() >= from);
        certified.sort_by_key(Handover::epoch);

        let lists = replies.iter().map(|reply| reply.changes.clone());
        let mut changes: Vec<CommitteeChange> = filter.candidates(&Vec::from_iter(lists));
        changes.sort_by_key(|change| change.proposal.epoch);

        let lists = replies.iter().map(|reply| vec![reply.admitted_by.clone()]);
        let admitted_by = filter.confirmed(&Vec::from_iter(lists)).pop();

        let recoveries = Vec::from_iter(self.newest_recovery(&replies, era));

        let nexts = replies.iter().map(|reply| reply.awaited_next.clone());
        let nexts: Vec<Committee> = filter.confirmed(&Vec::from_iter(nexts));
        let mut awaited = Vec::<AwaitedHandover>::new();
        for reply in replies {
            // After a replica's first invalid header, the rest of its list is skipped.
            let _ = reply
                .awaited
                .into_iter()
                .try_for_each(|claim| self.note_awaited(claim, &nexts, &mut awaited));
        }
        awaited.retain(|handover| handover.finality.header().epoch >= from);
        awaited.sort_by_key(|handover| handover.finality.header().epoch);
        Handovers { certified, awaited, changes, recoveries, admitted_by }
    }

    /// The newest recovery that the replicas have shown, now or before. Each is decoded once.
    fn newest_recovery(
        &self,
        replies: &[pb::HandoversReply],
        era: Option<Era>,
    ) -> Option<RecoveryProof> {
        let (ledger, mut cache) = (self.replicas.ledger, self.recovery.lock());
        let genesis = self.replicas.network.latest_genesis();
        let newest = cache.under(&genesis, ledger);
        let known = newest.as_ref().map_or(Era(0), |it| it.recovery.era);
        let shown = replies.iter().map(|it| &it.recovery);
        let shown = shown.filter(|&it| Recovery::peek(it.clone()) != Some((ledger, known)));
        let lists = Vec::from_iter(shown.map(|it| vec![it.clone()]));
        for proof in ResponseFilter::of(&self.replicas).candidates::<RecoveryProof>(&lists) {
            let known = newest.as_ref().map_or(Era(0), |it| it.recovery.era);
            let is_newer = proof.recovery.source == ledger && proof.recovery.era > known;
            let is_asked_for = era.is_none_or(|era| era == proof.recovery.era);
            if is_newer && is_asked_for && proof.verify_began(&genesis).is_ok() {
                *newest = Some(proof);
            }
        }
        newest.clone()
    }

    fn note_awaited(
        &self,
        finality: Bytes,
        nexts: &[Committee],
        awaited: &mut Vec<AwaitedHandover>,
    ) -> Result<(), ReplicaError> {
        let finality = SignedHeader::from_bytes(finality)?;
        if awaited.iter().all(|known| *known.finality.header() != finality.header) {
            let next = nexts.iter().find(|next| Some(next.digest()) == finality.header.next);
            let next =
                next.ok_or_else(|| ReplicaError::Failed("not the next committee".into()))?.clone();
            awaited.push(AwaitedHandover { finality: self.replicas.verify(&finality)?, next });
        }
        Ok(())
    }
}
