//! The messages of the agreement on the next committee (protocol.md, section 6).
//!
//! Validators exchange them to reach the agreement. Anybody else sends a [`Request`] to learn the decision.

use tidewater_protocol::{
    ApprovedProposal, CommitteeChange, CompactSignature, Digest, Epoch, QuorumSignature, canonical,
};

/// A bound for decoding reports. Each proposal takes a quorum of operators to make.
pub const MAX_PROPOSALS: usize = 256;

/// One member's prepare vote or commit vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PhaseVote {
    /// The attempt in which it was cast.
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
    /// When its latest approvals expire, in Unix milliseconds.
    pub expires_ms: u64,
    /// The highest prepare certificate for it.
    pub prepared: Option<Prepared>,
}

canonical!(struct ProposalStatus { digest, expires_ms, prepared });

/// All that a member tells its peers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// Each proposal that it holds.
    pub proposals: Vec<ProposalStatus>,
    /// It has given up on the attempts below this one.
    pub wanted_attempt: u32,
    /// Its latest prepare vote. A leader's is also its choice for that attempt.
    pub prepare: Option<PhaseVote>,
    /// Its latest commit vote, which is also its lock.
    pub commit: Option<PhaseVote>,
}

canonical!(struct Report { proposals <= MAX_PROPOSALS, wanted_attempt, prepare, commit });

/// Asks how the agreement of one epoch stands.
#[derive(Clone, Debug)]
pub struct Request {
    /// The epoch.
    pub epoch: Epoch,
    /// The digest of its committee.
    pub committee: Digest,
    /// Something that the receiver may lack.
    pub offer: Option<Offer>,
}

canonical!(struct Request { epoch, committee, offer });

/// What one member may hand another. It proves itself.
#[derive(Clone, Debug)]
pub enum Offer {
    /// A candidate for the agreement.
    Proposal(ApprovedProposal),
    /// A decision.
    Change(CommitteeChange),
    /// A prepare certificate, which a member that takes the proposal for expired would not ask for.
    Prepared(ProposalStatus),
}

canonical!(enum Offer { 0 => Proposal(proposal), 1 => Change(change), 2 => Prepared(status) });

/// A validator's answer to a [`Request`].
#[derive(Clone, Debug)]
pub enum Reply {
    /// That committee is not on its chain, which ends with this epoch.
    Unknown(Epoch),
    /// Its state in the agreement of this epoch and committee.
    Undecided(Epoch, Digest, Report),
    /// The decision.
    Decided(CommitteeChange),
}

canonical!(enum Reply { 0 => Unknown(epoch), 1 => Undecided(epoch, committee, report), 2 => Decided(change) });
