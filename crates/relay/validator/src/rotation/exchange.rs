//! What validators say to each other about the next committee.
//!
//! A member that holds an undecided proposal polls its peers, and offers each what that peer's last
//! reply showed it to lack. While nothing is proposed, nobody asks anything.

use tidewater_protocol::{ApprovedProposal, CommitteeChange, Digest, Epoch, canonical};

use super::{CommitteeChain, ProposalStatus, Report, agreement::State};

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

/// A validator's state as it is on disk. Requests and replies are made from nothing else, so no
/// vote leaves that a crash could make it forget.
#[derive(Clone, Debug)]
pub struct Synced {
    pub(super) chain: CommitteeChain,
    pub(super) agreement: State,
    pub(super) is_deciding: bool,
    pub(super) dropped_at_ms: Option<u64>,
}

impl Synced {
    /// The chain of committees.
    pub fn chain(&self) -> &CommitteeChain {
        &self.chain
    }

    /// Whether it holds a proposal that can still get its vote, and so should poll the other sitting members.
    pub fn is_deciding(&self) -> bool {
        self.is_deciding
    }

    /// Whether the chain dropped this validator so long ago that it must erase its key, whatever the sources lack.
    pub fn is_past_deadline(&self, now_ms: u64) -> bool {
        let deadline_ms = self.chain.genesis().handover_deadline_ms;
        self.dropped_at_ms.is_some_and(|since| now_ms.saturating_sub(since) >= deadline_ms)
    }

    /// What to ask a peer that gave the reply `last`.
    pub fn request(&self, last: Option<&Reply>) -> Request {
        let (epoch, committee) = (self.chain.epoch(), self.chain.sitting().digest());
        let offer = match last {
            Some(Reply::Unknown(reached)) => {
                self.chain.change(*reached).cloned().map(Offer::Change)
            }
            Some(Reply::Undecided(_, _, theirs)) => {
                let mut own = self.agreement.report.proposals.iter().zip(&self.agreement.proposals);
                own.find_map(|(ours, approved)| {
                    match theirs.proposals.iter().find(|it| it.digest == ours.digest) {
                        Some(held) if held.expires_ms >= ours.expires_ms => {
                            let lacks_certificate =
                                held.prepared.is_none() && ours.prepared.is_some();
                            lacks_certificate.then(|| Offer::Prepared(ours.clone()))
                        }
                        _ => Some(Offer::Proposal(approved.clone())),
                    }
                })
            }
            Some(Reply::Decided(_)) | None => None,
        };
        Request { epoch, committee, offer }
    }

    /// The answer to a request about `epoch` and its `committee`.
    pub fn reply(&self, epoch: Epoch, committee: Digest) -> Reply {
        match self.chain.change(epoch) {
            _ if !self.chain.contains(epoch, committee) => Reply::Unknown(self.chain.epoch()),
            Some(change) => Reply::Decided(change.clone()),
            None => Reply::Undecided(epoch, committee, self.agreement.report.clone()),
        }
    }
}
