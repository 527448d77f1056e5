//! The signer: it applies the signing rules of [`SigningHistory`] to each source, and batches the
//! checkpoints that pass.
//!
//! A vote is released only after its checkpoint is synced to the write-ahead log:
//! [`UnsyncedVotes::release`] takes the log's [`Durable`] token. Batches must be logged in the
//! order in which they were taken.
//!
//! When checkpoints come faster than batches are taken, the signer keeps the newest, every
//! handover, and the others with the lowest digests. So validators whose batches end at different
//! moments still sign some of the same heights.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_aggregator::{CommitteeChain, CommitteeHistory};
use tidewater_connector::{AwaitedHandover, Handovers};
use tidewater_protocol::{
    Checkpoint, Genesis, Header, Height, KnownCommittees, LaneProofs, LedgerId, PublicKey,
    Revision, SignError, SigningHistory, ValidatorIndex, VerifiedHeader, Vote, VoteKey,
};
use tidewater_wal::Durable;

use crate::log_record::is_record_of;

// A `CommitteeHistory` ends this many epochs after the oldest handover that is not final, and
// nothing later is signed. So the signing history covers every epoch that may still need a vote.
const _: () = assert!(tidewater_connector::EPOCHS_PER_READ < SigningHistory::EPOCHS);

/// The most checkpoints of one source in a batch, not counting handovers.
const BACKLOG: usize = 8;
/// How many of those places go to the newest checkpoints.
const NEWEST: usize = 4;

/// A validator's vote key, with its signing history and pending checkpoints for each source.
#[derive(Debug)]
pub struct Signer {
    key: Arc<VoteKey>,
    public: PublicKey,
    chain: CommitteeChain,
    /// The ledgers' keys, with the revisions of the chain and of this validator's commit vote.
    keys: Genesis,
    sources: BTreeMap<LedgerId, SourceState>,
}

#[derive(Debug)]
struct SourceState {
    committees: CommitteeHistory,
    signed: SigningHistory,
    ready: BTreeMap<Height, (Checkpoint, ValidatorIndex)>,
}

impl SourceState {
    fn new(genesis: &Arc<Genesis>, source: LedgerId, signed: SigningHistory) -> Self {
        let committees = CommitteeHistory::new(genesis.clone(), source);
        Self { committees, signed, ready: BTreeMap::new() }
    }
}

impl Signer {
    /// A signer that is bound by everything that was `signed` before, as the write-ahead log
    /// recorded it.
    pub fn new(
        genesis: &Arc<Genesis>,
        key: VoteKey,
        signed: &BTreeMap<LedgerId, SigningHistory>,
    ) -> Self {
        let watch = |source| {
            (
                source,
                SourceState::new(genesis, source, signed.get(&source).cloned().unwrap_or_default()),
            )
        };
        // The log may hold votes on a ledger that joined, and they bind before the chain is read.
        let sources = genesis.ledger_ids().chain(signed.keys().copied()).map(watch).collect();
        Self {
            public: key.public_key(),
            key: Arc::new(key),
            chain: CommitteeChain::from_genesis(genesis),
            keys: (**genesis).clone(),
            sources,
        }
    }

    /// Adds a final header's checkpoint to the next batch, if the signing rules allow it. A
    /// checkpoint that was signed before is signed again.
    pub fn on_header(
        &mut self,
        block: &VerifiedHeader,
        proofs: &LaneProofs,
    ) -> Result<(), SignError> {
        let header = block.header();
        let _span = tracing::debug_span!("sign", source = %header.ledger, height = %header.height)
            .entered();
        // protocol.md, rule 5.9: the ring may have grown while the header waited for its proofs.
        if block.revision() < self.keys.ring.number(header.ledger) {
            block.proof().verify(&self.keys).or(Err(SignError::RetiredKey(header.height)))?;
        }
        let source = self.sources.get_mut(&header.ledger);
        let SourceState { committees, signed, ready } =
            source.ok_or(SignError::NotACheckpoint(header.height))?;
        let known = KnownCommittees {
            era: committees.era(),
            epoch: committees.epoch(),
            is_on_chain: committees.is_on_chain(),
            committee: self.chain.committee(header.epoch),
            successor: self.chain.change(header.epoch).map(|change| change.proposal.next.digest()),
        };
        let accepted = signed.accept(block, proofs, known, &self.public);
        ready.insert(
            header.height,
            accepted.inspect_err(|error| tracing::debug!(%error, "not signed"))?,
        );
        // The source would report this very header, so the next epoch need not wait for its answer.
        if let Some(next) = header.next.and(self.chain.committee(header.epoch.next())).cloned() {
            let awaited = vec![AwaitedHandover { finality: block.clone(), next }];
            committees.update(Handovers { awaited, ..Handovers::default() });
        }
        let skippable = ready.values().rev().map(|(it, _)| it).filter(|it| it.next.is_none());
        if skippable.clone().count() > BACKLOG
            && let Some(skipped) =
                skippable.skip(NEWEST).max_by_key(|it| it.digest()).map(|it| it.height)
        {
            ready.remove(&skipped);
        }
        Ok(())
    }

    /// Updates a source's known committees. Returns the handovers that await this validator's vote.
    pub fn on_committees(&mut self, mut newer: CommitteeHistory) -> Vec<VerifiedHeader> {
        if self.chain.merge(newer.committee_chain()) {
            self.share_chain();
        }
        newer.on_chain(&self.chain);
        let Some(SourceState { committees, signed, ready }) = self.sources.get_mut(&newer.source())
        else {
            return Vec::new();
        };
        let goes_on = newer.epoch() >= committees.epoch()
            && newer.oldest_active_epoch() >= committees.oldest_active_epoch();
        if (newer.era(), goes_on) >= (committees.era(), true) {
            ready.retain(|_, (checkpoint, _)| checkpoint.era == newer.era());
            signed.enter_era(newer.era());
            *committees = newer;
        }
        committees.awaiting_vote_of(&self.public).cloned().collect()
    }

    /// Whether a known handover of `source` awaits this validator's vote, and has not been accepted for signing.
    pub fn owes_handover(&self, source: LedgerId) -> bool {
        self.sources.get(&source).is_some_and(|SourceState { committees, signed, .. }| {
            committees
                .awaiting_vote_of(&self.public)
                .any(|it| signed.at(it.header().height).is_none())
        })
    }

    /// Whether this validator is known to have no seat in the committee of `header`.
    pub fn has_no_seat_for(&self, header: &Header) -> bool {
        let committee = self.chain.committee(header.epoch);
        committee.is_some_and(|it| {
            it.digest() == header.committee && it.index_of(&self.public).is_none()
        })
    }

    /// Whether every source has a checkpoint ready, so that waiting would add nothing to the batch.
    pub fn is_batch_full(&self) -> bool {
        self.present_sources().all(|source| !source.ready.is_empty())
    }

    fn present_sources(&self) -> impl Iterator<Item = &SourceState> {
        self.sources.iter().filter(|it| !self.chain.current().is_gone(*it.0)).map(|it| it.1)
    }

    /// Whether any checkpoint is ready.
    pub fn has_batch(&self) -> bool {
        self.sources.values().any(|source| !source.ready.is_empty())
    }

    /// Takes all pending checkpoints, to be logged and signed.
    pub fn take_batch(&mut self) -> Option<Batch> {
        let ready = self.sources.values_mut().map(|source| std::mem::take(&mut source.ready));
        let entries: Vec<_> = ready.flat_map(BTreeMap::into_values).collect();
        (!entries.is_empty()).then(|| Batch { key: self.key.clone(), entries })
    }

    /// The highest checkpoint of `source` that was accepted for signing.
    pub fn newest(&self, source: LedgerId) -> Option<&Checkpoint> {
        self.sources.get(&source)?.signed.newest()
    }

    /// A source's known committees.
    pub fn committees(&self, source: LedgerId) -> Option<&CommitteeHistory> {
        self.sources.get(&source).map(|source| &source.committees)
    }

    /// The public vote key.
    pub fn public_key(&self) -> PublicKey {
        self.public
    }

    /// The secret vote key, for votes on the next committee and requested BLS votes.
    pub fn key(&self) -> Arc<VoteKey> {
        self.key.clone()
    }

    /// This validator's chain of committees.
    pub fn chain(&self) -> &CommitteeChain {
        &self.chain
    }

    /// Takes a longer chain, or one from the trust anchor that its operator has adopted.
    pub fn on_chain(&mut self, chain: &CommitteeChain) {
        if chain.anchor() != self.chain.anchor() || chain.epoch() > self.chain.epoch() {
            self.chain = chain.clone();
            self.share_chain();
        }
    }

    /// Takes the revisions of the proposal for which this validator has cast its commit vote.
    pub fn on_commit_vote(&mut self, revisions: &[Vec<Revision>]) {
        self.keys.take_endorsed(revisions);
    }

    /// Passes the chain to each source's history, and adds the ledgers that it has admitted.
    fn share_chain(&mut self) {
        self.keys = self.chain.current_genesis();
        for source in self.keys.ledger_ids() {
            let joined =
                || SourceState::new(self.chain.genesis(), source, SigningHistory::default());
            self.sources.entry(source).or_insert_with(joined);
        }
        self.sources.values_mut().for_each(|source| source.committees.on_chain(&self.chain));
    }

    /// Whether this validator has left the committee, and no source needs its votes any longer.
    pub fn is_retired(&self) -> bool {
        let last = self.chain.dropped_after(&self.public);
        last.is_some_and(|last| {
            // A source may have been recovered to a committee that the operator has yet to trust.
            self.present_sources().map(|it| &it.committees).all(|it| {
                it.oldest_active_epoch() > last && it.current().index_of(&self.public).is_none()
            })
        })
    }
}

/// Checkpoints that share one write to the write-ahead log.
#[derive(Debug)]
pub struct Batch {
    key: Arc<VoteKey>,
    entries: Vec<(Checkpoint, ValidatorIndex)>,
}

impl Batch {
    /// Signs the checkpoints with one batch signature, except that each handover gets a BLS vote.
    pub fn sign(&self) -> UnsyncedVotes {
        let (handovers, others): (Vec<_>, Vec<_>) =
            self.entries.iter().cloned().partition(|(checkpoint, _)| checkpoint.next.is_some());
        let handovers = handovers.into_iter().map(|(it, signer)| Vote::sign(it, signer, &self.key));
        let mut votes = Vec::from_iter(handovers.chain(Vote::sign_batch(&others, &self.key)));
        votes.sort_by_key(|vote| (vote.checkpoint.source, vote.checkpoint.height));
        UnsyncedVotes { votes }
    }

    pub(crate) fn checkpoints(&self) -> impl Iterator<Item = &Checkpoint> {
        self.entries.iter().map(|(checkpoint, _)| checkpoint)
    }
}

/// Votes that cannot be read until their batch has been synced.
pub struct UnsyncedVotes {
    votes: Vec<Vote>,
}

impl UnsyncedVotes {
    /// Releases the votes, given the write-ahead log's proof that their batch is synced
    /// (protocol.md, section 5, rule 7).
    ///
    /// # Panics
    ///
    /// If `durable` is for another batch.
    pub fn release(self, durable: Durable) -> Vec<Vote> {
        let signed = Vec::from_iter(self.votes.iter().map(|vote| &vote.checkpoint));
        assert!(is_record_of(durable.payload(), &signed), "the log synced another batch");
        self.votes
    }
}
