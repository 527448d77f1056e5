//! The rotation state that has been synced to disk, and the requests and replies that are built
//! from it.
//!
//! A member that holds an undecided proposal polls its peers, and offers each what that peer's last
//! reply lacked. While nothing is proposed, no member polls.

use tidewater_aggregator::{CommitteeChain, Offer, Reply, Report, Request};
use tidewater_protocol::{Digest, Epoch, Revision};

use super::agreement::State;

/// A validator's rotation state as it is on disk. Requests and replies are built only from this, so
/// no vote leaves that a crash could erase.
#[derive(Clone, Debug)]
pub struct DurableRotation {
    pub(super) chain: CommitteeChain,
    pub(super) agreement: State,
    pub(super) is_deciding: bool,
    pub(super) dropped_at_ms: Option<u64>,
}

impl DurableRotation {
    /// The chain of committees.
    pub fn chain(&self) -> &CommitteeChain {
        &self.chain
    }

    /// Whether a proposal can still get this validator's vote, in which case it polls the other
    /// members.
    pub fn is_deciding(&self) -> bool {
        self.is_deciding
    }

    /// The revisions in the proposal that has this validator's commit vote.
    pub fn committed_revisions(&self) -> &[Vec<Revision>] {
        let State { report, proposals, .. } = &self.agreement;
        let committed = report.commit.map(|vote| vote.proposal);
        let index = report.proposals.iter().position(|it| Some(it.digest) == committed);
        index.map_or(&[], |index| &proposals[index].proposal.revisions)
    }

    /// Whether the validator has learned that it has left the committee.
    pub fn has_left(&self) -> bool {
        self.dropped_at_ms.is_some()
    }

    /// Whether the validator left the committee so long before `now_ms` that it must erase its key,
    /// even if a source has not handed over.
    pub fn is_past_deadline(&self, now_ms: u64) -> bool {
        let deadline_ms = self.chain.genesis().handover_deadline_ms;
        self.dropped_at_ms.is_some_and(|since| now_ms.saturating_sub(since) >= deadline_ms)
    }

    /// What to ask a peer that gave the reply `last`.
    pub fn request(&self, last: Option<&Reply>) -> Request {
        let (epoch, committee) = (self.chain.epoch(), self.chain.current().digest());
        let offer = match last {
            Some(Reply::Unknown(reached)) => {
                self.chain.change(*reached).cloned().map(Offer::Change)
            }
            Some(Reply::Undecided(_, _, theirs)) => {
                let State { report, proposals, .. } = &self.agreement;
                let mut own = Vec::from_iter(report.proposals.iter().zip(proposals));
                // A peer with a full list always lacks some expired proposal, so those come last.
                own.sort_by_key(|(it, _)| {
                    let has_vote = report.prepare.is_some_and(|vote| vote.proposal == it.digest);
                    std::cmp::Reverse((it.prepared.is_some(), has_vote, it.expires_ms))
                });
                own.into_iter().find_map(|(ours, approved)| {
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

    /// Whether a peer that gave the reply `last` has cast every vote that this validator has. Its next
    /// vote needs the same quorum as this validator's, so it is unlikely to have news.
    pub fn is_level_with(&self, last: Option<&Reply>) -> bool {
        let Some(Reply::Undecided(_, _, theirs)) = last else { return false };
        let votes = |it: &Report| {
            [it.prepare, it.precommit, it.commit].map(|it| it.map(|it| (it.attempt, it.proposal)))
        };
        let ours = &self.agreement.report;
        ours.proposals.len() == 1
            && ours.prepare.is_some()
            && votes(ours)
                .into_iter()
                .zip(votes(theirs))
                .all(|(own, other)| own.is_none() || own == other)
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
