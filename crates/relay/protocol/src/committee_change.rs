//! Approvals and decisions that change the network's committee (protocol.md, section 6).
//!
//! Operators approve a [`Proposal`], and may approve several. The validators then agree on one of
//! them, and their commit votes make it a [`CommitteeChange`], which anybody can verify. No ledger
//! takes part in the decision.

use alloc::vec::Vec;
use core::{borrow::Borrow, ops::Deref};

use crate::{
    Addresses, Bare, Committee, CompactSignature, Decode, DecodeError, Digest, Encode, Epoch,
    Genesis, NextCommittee, Proposal, Reader, Rules, SignerBitmap, Signers, ValidatorIndex,
    VerifyError, Versioned, VoteSignature, canonical, self_describing,
};

/// An unverified BLS aggregate of a quorum's signatures over one digest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QuorumSignature {
    /// The members that signed.
    pub signers: SignerBitmap,
    /// The aggregate of their signatures.
    pub signature: CompactSignature,
}

canonical!(struct QuorumSignature { signers, signature });

impl QuorumSignature {
    /// Aggregates signatures without verifying them. Fails unless a quorum of `committee` signed.
    pub fn aggregate<'a>(
        committee: &Committee,
        signatures: impl IntoIterator<Item = (ValidatorIndex, &'a VoteSignature)>,
    ) -> Result<Self, VerifyError> {
        let mut signers = SignerBitmap::none(committee.len());
        let distinct = signatures.into_iter().filter(|(signer, _)| signers.insert(*signer));
        let distinct: Vec<_> = distinct.map(|(_, signature)| signature).collect();
        let (found, needed) = (distinct.len(), committee.quorum());
        let sum = (found >= needed).then(|| VoteSignature::sum(distinct)).flatten();
        let sum = sum.ok_or(VerifyError::TooFewSigners { found, needed })?;
        Ok(Self { signers, signature: sum.compact() })
    }

    /// Checks that a quorum of `committee` signed `digest`.
    pub fn verify(&self, committee: &Signers, digest: &Digest) -> Result<(), VerifyError> {
        // Section 6: a quorum signature is checked like an aggregate certificate.
        self.signers.check_quorum(committee)?;
        committee.verify(digest, self.signers.iter(), &self.signature.expand()?)
    }
}

/// A proposal that a quorum of operators approved, so that the validators may decide on it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ApprovedProposal {
    /// The approved proposal.
    pub proposal: Proposal,
    /// When the approvals expire, in Unix milliseconds. No validator casts a first vote for it
    /// afterwards.
    pub expires_ms: u64,
    /// The operators' signatures over its approval digest.
    pub approvals: QuorumSignature,
}

impl Versioned for ApprovedProposal {
    fn rules(&self) -> Rules {
        self.proposal.rules()
    }

    fn encode_bare(&self, out: &mut Vec<u8>) {
        (Bare(&self.proposal), self.expires_ms, &self.approvals).encode(out);
    }

    fn decode_bare(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        let (proposal, (expires_ms, approvals)) = (reader.bare(rules)?, reader.read()?);
        Ok(Self { proposal, expires_ms, approvals })
    }
}

impl ApprovedProposal {
    /// What an operator signs to approve the proposal with this digest until `expires_ms`.
    pub fn approval_digest(proposal: Digest, expires_ms: u64) -> Digest {
        Digest::tagged("tidewater/approval/1", &(proposal, expires_ms).to_bytes())
    }

    /// Checks that a quorum of `current` approved a sound proposal. It may have expired since.
    /// The caller checks that `current` is the committee of the proposal's epoch.
    pub fn verify(&self, genesis: &Genesis, current: &Committee) -> Result<(), VerifyError> {
        let digest = Self::approval_digest(self.proposal.digest(genesis.network), self.expires_ms);
        // Section 6: a quorum approved. This is checked first, so that only a quorum can make us
        // verify proofs of possession.
        self.approvals.verify(current, &digest)?;
        self.proposal.check_approvable(genesis, current)
    }
}

/// The proposal that the validators of its epoch decided on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommitteeChange {
    /// The decided proposal.
    pub proposal: Proposal,
    /// 0, except in [`Genesis::earlier_changes`]. A member signs that number once in an epoch, whichever
    /// attempt decides.
    pub attempt: u32,
    /// Their commit votes.
    pub commits: QuorumSignature,
}

impl Versioned for CommitteeChange {
    fn rules(&self) -> Rules {
        self.proposal.rules()
    }

    fn encode_bare(&self, out: &mut Vec<u8>) {
        match self.rules() {
            Rules::ONE => (Bare(&self.proposal), self.attempt, &self.commits).encode(out),
            _ => (Bare(&self.proposal), &self.commits).encode(out),
        }
    }

    fn decode_bare(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        let proposal = reader.bare(rules)?;
        let attempt = if rules == Rules::ONE { reader.read()? } else { 0 };
        Ok(Self { proposal, attempt, commits: reader.read()? })
    }
}

self_describing!(ApprovedProposal, CommitteeChange);

impl CommitteeChange {
    /// What a validator signs to commit to the proposal with this digest.
    pub fn commit_digest(proposal: Digest, attempt: u32) -> Digest {
        Digest::tagged("tidewater/commit/1", &(proposal, attempt).to_bytes())
    }

    /// Whether it claims to end `epoch` of `committee`.
    pub fn ends(&self, epoch: Epoch, committee: &Committee) -> bool {
        (self.proposal.epoch, self.proposal.current) == (epoch, committee.digest())
    }

    /// Checks that a quorum of `current` committed to a sound proposal, and returns the new committee.
    /// The caller checks that `current` is the committee of the proposal's epoch.
    ///
    /// Only a valid change fails with [`VerifyError::UnsupportedRules`].
    pub fn verify(&self, genesis: &Genesis, current: &Committee) -> Result<Committee, VerifyError> {
        // Section 6: a quorum of the committee that the proposal names committed to it, and it is
        // sound.
        self.proposal.check_current(current)?;
        let proposal = self.proposal.digest(genesis.network);
        self.commits.verify(current, &Self::commit_digest(proposal, self.attempt))?;
        // Appendix A: the votes are of attempt 0, so that two changes convict their common signers.
        // The exceptions were decided before that rule, and the trusted network file names each.
        if self.attempt != 0 && !genesis.earlier_changes.contains(&proposal) {
            let what = "attempt of a committee change that `earlier_changes` does not list";
            return Err(DecodeError::Invalid(what).into());
        }
        self.proposal.check(genesis, current)
    }
}

/// A committee change with the whole committee and all addresses that it installs. Decode only what
/// a trusted party stored or sent: decoding verifies nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AppliedChange {
    /// The change, to which this value dereferences.
    pub change: CommitteeChange,
    /// The committee of the next epoch.
    pub committee: Committee,
    /// That committee's addresses.
    pub addresses: Addresses,
}

impl AppliedChange {
    /// [Verifies](CommitteeChange::verify) `change`, and applies it to `current` and its `known` addresses.
    pub fn new(
        change: &CommitteeChange,
        genesis: &Genesis,
        (current, known): (&Committee, &Addresses),
    ) -> Result<Self, VerifyError> {
        let committee = change.verify(genesis, current)?;
        Ok(Self {
            change: change.clone(),
            committee,
            addresses: change.proposal.addresses_after(known),
        })
    }
}

impl Deref for AppliedChange {
    type Target = CommitteeChange;

    fn deref(&self) -> &CommitteeChange {
        &self.change
    }
}

impl Borrow<CommitteeChange> for AppliedChange {
    fn borrow(&self) -> &CommitteeChange {
        &self.change
    }
}

/// A change of rules 1 holds its whole result, so nothing follows it.
impl Encode for AppliedChange {
    fn encode(&self, out: &mut Vec<u8>) {
        self.change.encode(out);
        if self.change.rules() != Rules::ONE {
            (&self.committee, &self.addresses).encode(out);
        }
    }
}

impl Decode for AppliedChange {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let change: CommitteeChange = reader.read()?;
        let (committee, addresses): (Committee, _) = match &change.proposal.next {
            NextCommittee::Whole(next) => (next.clone(), change.proposal.addresses.clone()),
            NextCommittee::Step(_) => reader.read()?,
        };
        match committee.digest() == change.proposal.next.digest() {
            true => Ok(Self { change, committee, addresses }),
            false => Err(DecodeError::Invalid("committee of a change")),
        }
    }
}
