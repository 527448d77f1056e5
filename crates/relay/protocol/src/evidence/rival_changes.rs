//! Evidence that one committee decided on two successors (protocol.md, section 8).
//!
//! An honest member casts one commit vote for an epoch and committee, and two quorums share more
//! than f members. This evidence is about no one source, so no ledger acts on it.

use alloc::vec::Vec;

use super::Offender;
use crate::proof_file::OTHER_KIND;
use crate::{
    Committee, CommitteeChange, DecodeError, Digest, Encode, Epoch, Genesis, InFile, Proof, Proved,
    Reader, Rules, VerifyError, Versioned, canonical,
};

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

/// The first byte of a file of rules 1. Any other evidence begins with an attestation's tag.
const FILE_TAG: u8 = 3;

impl Proof for RivalChanges {
    const PROVED: Proved = Proved::RivalChanges;

    fn latest_rules(&self) -> Rules {
        let later = self.first.rules().max(self.second.rules());
        self.path.iter().map(Versioned::rules).fold(later, Ord::max)
    }

    fn encode_in(&self, rules: Rules, out: &mut Vec<u8>) {
        out.extend((rules == Rules::ONE).then_some(FILE_TAG));
        let path = Vec::from_iter(self.path.iter().map(|it| InFile(rules, it)));
        (path, InFile(rules, &self.first), InFile(rules, &self.second)).encode(out);
    }

    fn decode_in(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        if rules == Rules::ONE && !reader.skip_prefix(&[FILE_TAG]) {
            return Err(OTHER_KIND);
        }
        let path = reader.list_with(usize::MAX, |it| it.in_file(rules))?;
        Ok(Self { path, first: reader.in_file(rules)?, second: reader.in_file(rules)? })
    }
}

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
        let rules = self.latest_rules();
        let tag = if rules == Rules::ONE {
            "tidewater/rival-changes/1"
        } else {
            "tidewater/rival-changes/2"
        };
        Digest::tagged(tag, &(InFile(rules, &self.first), InFile(rules, &self.second)).to_bytes())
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
        let verify = |change: &CommitteeChange, &(current, ref committee): &(Epoch, Committee)| {
            let found = change.proposal.epoch;
            (found == current).then_some(()).ok_or(VerifyError::EpochAhead { found, current })?;
            change.verify(genesis, committee)
        };
        let (epoch, root) = genesis.root_of(path.first().or(Some(first)));
        let mut reached = (epoch, root.clone());
        for change in path {
            reached = (reached.0.next(), verify(change, &reached)?);
        }
        verify(first, &reached)?;
        verify(second, &reached)?;
        // Section 8: only a key's own two signatures name it.
        let signed_both = |it| [first, second].iter().all(|of| of.commits.signers.contains(it));
        Ok(Offender::among(&reached.1, genesis, signed_both))
    }
}
