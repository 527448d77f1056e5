//! Evidence that one committee decided on two successors (protocol.md, section 8).
//!
//! An honest member casts one commit vote for an epoch and committee, and two quorums share more
//! than f members. This evidence is about no one source, so no ledger acts on it.

use alloc::vec::Vec;

use super::Offender;
use crate::{CommitteeChange, DecodeError, Digest, Encode, Epoch, Genesis, VerifyError, canonical};

/// Two unverified changes of one epoch and committee.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RivalChanges {
    /// The changes that lead from genesis, or from a trust anchor, to that committee.
    pub path: Vec<CommitteeChange>,
    /// One change.
    pub first: CommitteeChange,
    /// The other change.
    pub second: CommitteeChange,
}

canonical!(struct RivalChanges { path, first, second });

impl RivalChanges {
    /// The changes at which `other` first leaves `chain`. `chain` must begin at genesis or at a
    /// trust anchor, and `other` may hold any changes. This verifies nothing.
    pub fn find(chain: &[CommitteeChange], other: &[CommitteeChange]) -> Option<Self> {
        let ended = |it: &CommitteeChange| (it.proposal.epoch, it.proposal.current);
        chain.iter().enumerate().find_map(|(index, first)| {
            let is_rival =
                |it: &&CommitteeChange| ended(it) == ended(first) && it.proposal != first.proposal;
            let second = other.iter().find(is_rival)?.clone();
            Some(Self { path: chain[..index].into(), first: first.clone(), second })
        })
    }

    /// A digest of the two changes.
    pub fn id(&self) -> Digest {
        Digest::tagged("tidewater/rival-changes/1", &(&self.first, &self.second).to_bytes())
    }

    /// The epoch of the accused committee.
    pub fn epoch(&self) -> Epoch {
        self.first.proposal.epoch
    }

    /// Verifies the evidence, and returns the members that signed both changes.
    pub fn verify(&self, genesis: &Genesis) -> Result<Vec<Offender>, VerifyError> {
        let Self { path, first, second } = self;
        // Section 8, rival changes: the proposals differ, and end the same epoch.
        if first.proposal == second.proposal || first.proposal.epoch != second.proposal.epoch {
            return Err(VerifyError::NoClash);
        }
        // Section 8, rival changes: both are of attempt 0. An honest member of an earlier release could
        // sign two proposals in different attempts.
        if (first.attempt, second.attempt) != (0, 0) {
            return Err(DecodeError::Invalid("attempt of a committee change").into());
        }
        // Section 8, rival changes: the path leads to that epoch, and every change is valid for
        // the committee that it ends.
        let verify = |change: &CommitteeChange, (current, committee)| {
            let found = change.proposal.epoch;
            (found == current).then_some(()).ok_or(VerifyError::EpochAhead { found, current })?;
            change.verify(genesis, committee)
        };
        let mut reached = genesis.root_of(path.first().or(Some(first)));
        for change in path {
            verify(change, reached)?;
            reached = (reached.0.next(), &change.proposal.next);
        }
        verify(first, reached)?;
        verify(second, reached)?;
        // Section 8: only a key's own two signatures name it.
        let signed_both = |it| [first, second].iter().all(|of| of.commits.signers.contains(it));
        Ok(Offender::among(reached.1, genesis, signed_both))
    }
}
