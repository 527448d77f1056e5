//! The messages of the agreement on the next committee (protocol.md, section 6).
//!
//! Validators exchange them to reach the agreement. Anybody else sends a [`Request`] to learn the decision.

use tidewater_protocol::{
    ApprovedProposal, CommitteeChange, CompactSignature, Digest, Epoch, QuorumSignature, canonical,
};

/// The most proposals in a report. Each proposal needs the approval of a quorum of operators.
pub const MAX_PROPOSALS: usize = 256;

/// One member's prepare, precommit or commit vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PhaseVote {
    /// The attempt in which the vote was cast, or 0 in a commit vote.
    pub attempt: u32,
    /// The digest of the proposal.
    pub proposal: Digest,
    /// The member's signature over the phase's digest.
    pub signature: CompactSignature,
}

canonical!(struct PhaseVote { attempt, proposal, signature });

/// A prepare certificate: an attempt, and a quorum's prepare votes in it for one proposal.
pub type Prepared = (u32, QuorumSignature);

/// What a member knows of one proposal that it holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProposalStatus {
    /// The proposal's digest.
    pub digest: Digest,
    /// When the proposal's latest approvals expire, in Unix milliseconds.
    pub expires_ms: u64,
    /// The highest prepare certificate for the proposal.
    pub prepared: Option<Prepared>,
}

canonical!(struct ProposalStatus { digest, expires_ms, prepared });

/// A member's whole state in the agreement, as it reports it to its peers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// Each proposal that the member holds.
    pub proposals: Vec<ProposalStatus>,
    /// The attempt that the member wants to enter. It has given up on all earlier ones.
    pub wanted_attempt: u32,
    /// The member's latest prepare vote. A leader's vote is also its choice for that attempt.
    pub prepare: Option<PhaseVote>,
    /// The member's latest precommit vote, which is also its lock.
    pub precommit: Option<PhaseVote>,
    /// The member's only commit vote, for the proposal that it has seen decided.
    pub commit: Option<PhaseVote>,
}

canonical!(struct Report { proposals <= MAX_PROPOSALS, wanted_attempt, prepare, precommit, commit });

/// A request for a validator's state in the agreement of one epoch.
#[derive(Clone, Debug)]
pub struct Request {
    /// The epoch.
    pub epoch: Epoch,
    /// The digest of its committee.
    pub committee: Digest,
    /// A proposal, certificate or decision that the receiver may lack.
    pub offer: Option<Offer>,
}

canonical!(struct Request { epoch, committee, offer });

/// An item that one member may push to another. It carries its own proof.
#[derive(Clone, Debug)]
pub enum Offer {
    /// A candidate for the agreement.
    Proposal(ApprovedProposal),
    /// A decision.
    Change(CommitteeChange),
    /// A prepare certificate. It is pushed because a member that sees the proposal as expired does
    /// not poll.
    Prepared(ProposalStatus),
}

canonical!(enum Offer { 0 => Proposal(proposal), 1 => Change(change), 2 => Prepared(status) });

/// A validator's answer to a [`Request`].
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "the largest is the common one")]
pub enum Reply {
    /// The requested committee is not on the validator's chain, which ends with this epoch.
    Unknown(Epoch),
    /// The validator's state in the agreement of this epoch and committee.
    Undecided(Epoch, Digest, Report),
    /// The decision.
    Decided(CommitteeChange),
}

canonical!(enum Reply { 0 => Unknown(epoch), 1 => Undecided(epoch, committee, report), 2 => Decided(change) });
