//! The committee changes that a recovery jumps over (protocol.md, section 6).
//!
//! A ledger that is recovered to a later epoch never carries out the changes before it. It keeps and
//! serves these instead, so that no restore takes a change from the network.

use alloc::vec::Vec;

use crate::{
    Any, Committee, CommitteeChange, Decode, DecodeError, Digest, Encode, Epoch, Genesis,
    MAX_LEDGERS, Reader, Revision, Rules, VerifyError, canonical,
};

/// The most runs in a recovery.
pub const MAX_RUNS: usize = 16;

/// Unverified changes that end consecutive epochs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChangeRun {
    /// The epoch and the committee with which the run begins, for which the governors vouch. Without
    /// it, the run begins with a committee that the ledger has had.
    pub anchor: Option<(Epoch, Committee)>,
    /// The changes, oldest first.
    pub changes: Vec<CommitteeChange>,
}

impl Encode for ChangeRun {
    fn encode(&self, out: &mut Vec<u8>) {
        self.anchor.as_ref().map(|(epoch, committee)| (epoch, Any(committee))).encode(out);
        Vec::from_iter(self.changes.iter().map(Any)).encode(out);
    }
}

impl Decode for ChangeRun {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let anchor = if reader.read()? { Some((reader.read()?, reader.any()?)) } else { None };
        Ok(Self { anchor, changes: reader.list_with(usize::MAX, Reader::any)? })
    }
}

/// The runs of one recovery, and the revisions that its committee endorses. Its proof has only their digest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Jumped {
    digest: Digest,
    runs: Vec<ChangeRun>,
    revisions: Vec<Vec<Revision>>,
}

/// A committee that a verified run passes through.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JumpedEpoch {
    /// Its epoch.
    pub epoch: Epoch,
    /// The committee.
    pub committee: Committee,
    /// The change that installed it, unless it is an anchor.
    pub change: Option<CommitteeChange>,
}

canonical!(struct JumpedEpoch { epoch, committee, change });

impl Jumped {
    /// These runs.
    pub fn new(runs: Vec<ChangeRun>) -> Self {
        Self::with_revisions(runs, Vec::new())
    }

    /// These runs, and a list of `revisions` for each of some ledgers, in the order of their ids.
    pub fn with_revisions(runs: Vec<ChangeRun>, revisions: Vec<Vec<Revision>>) -> Self {
        let digest = Digest::tagged("tidewater/jumped/1", &(&runs, &revisions).to_bytes());
        Self { digest, runs, revisions }
    }

    /// The runs with this `digest`, which are not at hand.
    pub fn omitted(digest: Digest) -> Self {
        Self { digest, runs: Vec::new(), revisions: Vec::new() }
    }

    /// The digest by which a recovery's order names the runs.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// The runs that are at hand.
    pub fn runs(&self) -> &[ChangeRun] {
        &self.runs
    }

    /// The lists of revisions that are at hand.
    pub fn revisions(&self) -> &[Vec<Revision>] {
        &self.revisions
    }

    /// Checks that the recovery's `committee` endorses each list of revisions (rule 6.4).
    pub fn verify_revisions(
        &self,
        genesis: &Genesis,
        committee: &Committee,
    ) -> Result<(), VerifyError> {
        let ledgers = self.revisions.iter().map(|it| genesis.check_endorsed(committee, it));
        let is_ascending = ledgers.collect::<Result<Vec<_>, _>>()?.is_sorted_by(|a, b| a < b);
        is_ascending.then_some(()).ok_or(DecodeError::Invalid("revisions of a recovery").into())
    }

    /// Verifies the runs (rule 6.3), and returns each one's anchor and then the committees that its
    /// changes install. `known` finds a committee that the ledger has had.
    pub fn verify(
        &self,
        genesis: &Genesis,
        known: impl Fn(Epoch, Digest) -> Option<Committee>,
    ) -> Result<Vec<JumpedEpoch>, VerifyError> {
        let mut passed = Vec::new();
        for ChangeRun { anchor, changes } in &self.runs {
            let mut reached = anchor.clone();
            passed.extend(anchor.clone().map(|(epoch, committee)| JumpedEpoch {
                epoch,
                committee,
                change: None,
            }));
            for change in changes {
                let (epoch, found) = (change.proposal.epoch, change.proposal.current);
                let current = match &reached {
                    Some((reached, committee)) => {
                        Some(committee.clone()).filter(|_| *reached == epoch)
                    }
                    None => known(epoch, found),
                };
                let expected = reached.map(|(_, committee)| committee.digest()).unwrap_or_default();
                let current = current.ok_or(VerifyError::WrongCommittee { found, expected })?;
                // Rule 6.3: a run stays within rules 2, so that every program gives it the same verdict.
                change.proposal.next.new_rules().max(Rules::TWO).check_equals(Rules::TWO)?;
                let committee = change.verify(genesis, &current)?;
                reached = Some((epoch.next(), committee.clone()));
                passed.push(JumpedEpoch {
                    epoch: epoch.next(),
                    committee,
                    change: Some(change.clone()),
                });
            }
        }
        Ok(passed)
    }
}

impl Default for Jumped {
    fn default() -> Self {
        Self::new(Vec::new())
    }
}

impl Encode for Jumped {
    fn encode(&self, out: &mut Vec<u8>) {
        (&self.runs, &self.revisions).encode(out);
    }
}

impl Decode for Jumped {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let runs = reader.list(MAX_RUNS)?;
        Ok(Self::with_revisions(runs, reader.list(MAX_LEDGERS)?))
    }
}
