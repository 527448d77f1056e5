//! A state machine that takes one checkpoint to a vote. It has no I/O and no clock, so the
//! validator's process and the simulation both run it.
//!
//! It offers the checkpoint to the [`Signer`], asks the source for what the signer lacks, and maps
//! each error to an outcome. No answer of the source replaces a proof. A [`Voting`] asks for the
//! handovers at most once, and for each checkpoint's proofs at most once, so it always ends.

use tidewater_connector::LedgerError;
use tidewater_protocol::{
    Checkpoint, ConsistencyProof, Header, LedgerId, TreeHead, VerifiedHeader,
};

use crate::Signer;
use tidewater_aggregator::CommitteeHistory;
use tidewater_protocol::SignError;

/// A request to the source.
#[derive(Debug)]
pub enum SourceQuery {
    /// Extend this history with the handovers that the source has now.
    Handovers(Box<CommitteeHistory>),
    /// A consistency proof for each of these lanes: destination, shorter tree, longer tree.
    Proofs(Vec<(LedgerId, TreeHead, TreeHead)>),
}

/// The answer to a [`SourceQuery`].
#[derive(Debug)]
pub enum SourceReply {
    /// The extended history.
    Handovers(Box<CommitteeHistory>),
    /// The proofs, by destination.
    Proofs(Vec<(LedgerId, ConsistencyProof)>),
    /// The source gave no answer.
    Failed(LedgerError),
}

/// What the caller of [`Voting::step`] does next.
#[derive(Debug)]
pub enum VotingStep {
    /// Ask the source, and call again with its reply.
    Ask(SourceQuery),
    /// The attempt is over. Whatever the signer accepted is in its next batch.
    Done(VotingOutcome),
}

/// How a [`Voting`] ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VotingOutcome {
    /// The signer accepted the checkpoint.
    Accepted,
    /// The checkpoint needs no vote from this validator, or can no longer get one.
    Skipped,
    /// A proof or a handover is missing that may still come, so the caller tries again.
    NotYet,
    /// The checkpoint conflicts with a signed one, so the source has forked.
    Forked,
    /// The source has pruned the consistency proofs from the last signed checkpoint. The validator
    /// abstains until a replica supplies them, or the next epoch or era begins.
    ProofsPruned,
    /// The source's committee is not on this validator's chain. It abstains until the chain grows to
    /// hold that committee, its operator adopts it, or the source begins another era.
    OffChain,
}

/// One attempt to vote on a source.
#[derive(Debug)]
pub struct Voting {
    source: LedgerId,
    /// A stack of the checkpoint and, on top of it, the handovers that await a vote.
    offers: Vec<Offer>,
    /// Whether a checkpoint below the newest one signed is skipped.
    skips_older: bool,
    has_asked_for_handovers: bool,
}

#[derive(Debug)]
struct Offer {
    block: VerifiedHeader,
    proofs: Vec<(LedgerId, ConsistencyProof)>,
    has_asked_for_proofs: bool,
}

impl Offer {
    fn new(block: VerifiedHeader, proofs: Vec<(LedgerId, ConsistencyProof)>) -> Self {
        Self { block, proofs, has_asked_for_proofs: false }
    }
}

impl Voting {
    /// An attempt on the next checkpoint of a source's stream, with any proofs that came with it.
    pub fn streamed(block: VerifiedHeader, proofs: Vec<(LedgerId, ConsistencyProof)>) -> Self {
        let source = block.header().ledger;
        Self {
            offers: vec![Offer::new(block, proofs)],
            skips_older: true,
            ..Self::handovers(source)
        }
    }

    /// An attempt on a checkpoint that an aggregator requested, which may be an older one.
    pub fn requested(block: VerifiedHeader) -> Self {
        Self { skips_older: false, ..Self::streamed(block, Vec::new()) }
    }

    /// An attempt on the handovers of `source` that await this validator's vote.
    pub fn handovers(source: LedgerId) -> Self {
        Self { source, offers: Vec::new(), skips_older: false, has_asked_for_handovers: false }
    }

    /// The checkpoint on which it has yet to vote, unless that is a handover, which is needed at any age.
    pub fn ordinary_checkpoint(&self) -> Option<&Header> {
        self.offers.first().map(|it| it.block.header()).filter(|it| it.next.is_none())
    }

    /// Whether `checkpoint` is too old for a first vote on a source that has reached `newest`. Every
    /// later vote needs a proof from the first. An idle source's last checkpoint is never too old.
    pub fn is_stale(checkpoint: &Header, newest: &Header) -> bool {
        let age =
            std::time::Duration::from_millis(newest.time_ms.saturating_sub(checkpoint.time_ms));
        let is_old = age > crate::timing::TIMERS.first_vote_age;
        checkpoint.era < newest.era || is_old && checkpoint.outbound != newest.outbound
    }

    /// Advances until it needs an answer from the source, or ends. `reply` answers the previous
    /// query, if there was one. `is_published` says whether a vote on a header can still be served,
    /// and so need not be made again.
    pub fn step(
        &mut self,
        signer: &mut Signer,
        reply: Option<SourceReply>,
        is_published: impl Fn(&Header) -> bool,
    ) -> VotingStep {
        match (reply, self.offers.last_mut()) {
            (None, None) => return self.ask_for_handovers(signer),
            (None, Some(offer)) => {
                let newest = signer.newest(self.source).map(Checkpoint::position);
                if self.skips_older && Some(offer.block.header().position()) < newest {
                    return VotingStep::Done(VotingOutcome::Skipped);
                }
            }
            (Some(SourceReply::Handovers(committees)), _) => {
                let owed = signer.on_committees(*committees).into_iter().rev();
                let owed = owed.filter(|handover| !is_published(handover.header()));
                self.offers.extend(owed.map(|handover| Offer::new(handover, Vec::new())));
            }
            (Some(SourceReply::Proofs(proofs)), offer) => {
                offer.into_iter().for_each(|offer| offer.proofs.extend_from_slice(&proofs));
            }
            (Some(SourceReply::Failed(LedgerError::Pruned)), _) => {
                return VotingStep::Done(VotingOutcome::ProofsPruned);
            }
            (Some(SourceReply::Failed(_)), _) => return VotingStep::Done(VotingOutcome::NotYet),
        }
        self.offer_all(signer)
    }

    /// Offers each pending header to the signer. The outcome is that of the last.
    fn offer_all(&mut self, signer: &mut Signer) -> VotingStep {
        let mut outcome = VotingOutcome::Skipped;
        while let Some(offer) = self.offers.last_mut() {
            outcome = match signer.on_header(&offer.block, &offer.proofs) {
                Ok(()) => VotingOutcome::Accepted,
                Err(SignError::MissingProofs(lanes)) if !offer.has_asked_for_proofs => {
                    offer.has_asked_for_proofs = true;
                    return VotingStep::Ask(SourceQuery::Proofs(lanes));
                }
                Err(SignError::UnknownCommittee(_)) if !self.has_asked_for_handovers => {
                    return self.ask_for_handovers(signer);
                }
                Err(SignError::UnknownCommittee(_))
                    if signer.committees(self.source).is_some_and(|it| !it.is_on_chain()) =>
                {
                    VotingOutcome::OffChain
                }
                Err(
                    SignError::MissingProofs(_)
                    | SignError::UnknownCommittee(_)
                    | SignError::RetiredKey(_),
                ) => VotingOutcome::NotYet,
                Err(SignError::Conflict(_)) => VotingOutcome::Forked,
                Err(
                    SignError::NotACheckpoint(_)
                    | SignError::LaneCount(_)
                    | SignError::NotAMember(_)
                    | SignError::TooOld(_)
                    | SignError::EraOver(_),
                ) => VotingOutcome::Skipped,
            };
            self.offers.pop();
        }
        VotingStep::Done(outcome)
    }

    fn ask_for_handovers(&mut self, signer: &Signer) -> VotingStep {
        self.has_asked_for_handovers = true;
        match signer.committees(self.source) {
            Some(committees) => {
                VotingStep::Ask(SourceQuery::Handovers(Box::new(committees.clone())))
            }
            None => VotingStep::Done(VotingOutcome::Skipped),
        }
    }
}
