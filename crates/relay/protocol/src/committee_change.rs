//! Proposals and decisions that change the network's committee (protocol.md, section 6).
//!
//! Operators approve a [`Proposal`], and may approve several. The validators then agree on one of
//! them, and their commit votes make it a [`CommitteeChange`], which anybody can verify. No ledger
//! takes part in the decision.

use alloc::vec::Vec;

use crate::{
    Addresses, Committee, CompactSignature, DecodeError, Digest, Encode, Epoch, Genesis,
    MAX_ADDED_BYTES, MAX_MEMBERS, NetworkId, SignerBitmap, ValidatorIndex, VerifyError,
    VoteSignature, canonical,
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
    pub fn verify(&self, committee: &Committee, digest: &Digest) -> Result<(), VerifyError> {
        // Section 6: a quorum signature is checked like an aggregate certificate.
        self.signers.check_quorum(committee)?;
        committee.verify(digest, self.signers.iter(), &self.signature.expand()?)
    }
}

/// A proposal that `next` replace the committee of `epoch`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    /// The epoch that is to end.
    pub epoch: Epoch,
    /// The digest of that epoch's committee.
    pub current: Digest,
    /// The proposed committee, with any ledgers and assets that it adds.
    pub next: Committee,
    /// The addresses of the members and of the added ledgers' replicas.
    pub addresses: Addresses,
}

canonical!(struct Proposal { epoch, current, next, addresses });

impl Genesis {
    /// The most members that this network's validators accept in a proposal. Keys are slow to
    /// decode, so whoever reads a proposal from an untrusted peer decodes no more than these.
    pub fn most_members(&self) -> usize {
        (8 * self.committee.len()).clamp(64, MAX_MEMBERS)
    }
}

impl Proposal {
    /// The most bytes in a sound proposal of so many members, with its approvals or commit votes.
    /// Every limit on a message that holds a proposal follows from this.
    pub const fn most_bytes(members: usize) -> usize {
        let (member, address) = (256, 8 + crate::addresses::MAX_ADDRESS);
        // Each added replica has a key of 32 bytes among the entries, and an address.
        let added = MAX_ADDED_BYTES + MAX_ADDED_BYTES / 32 * address;
        1024 + members * (member + address) + added
    }

    /// Checks that operators may approve the proposal: it is sound, and every validator and relayer
    /// will decode it. A decision that nobody can read would end all changes.
    pub fn check_approvable(
        &self,
        genesis: &Genesis,
        current: &Committee,
    ) -> Result<(), VerifyError> {
        let found = self.next.len();
        if found > genesis.most_members() {
            return Err(VerifyError::CommitteeSize { found });
        }
        self.check(genesis, current)
    }

    /// The digest that identifies the proposal in approvals and votes.
    pub fn digest(&self, network: NetworkId) -> Digest {
        let names = (self.epoch, self.current, self.next.digest());
        Digest::tagged("tidewater/proposal/2", &(network, names, &self.addresses).to_bytes())
    }

    /// Checks that the proposal is sound (section 6): it names `current`, only appends to the
    /// register, and its committee is eligible.
    pub fn check(&self, genesis: &Genesis, current: &Committee) -> Result<(), VerifyError> {
        self.check_current(current)?;
        // Section 6, "Joining": entries are only appended, and the longer register is sound.
        self.next.added().check_extends(current.added())?;
        genesis.at(&self.next).register.check()?;
        // Section 3: the new committee is large enough, has valid addresses and proves possession.
        self.next.check_size(genesis.min_committee)?;
        self.addresses.check(&self.next)?;
        self.next.inherit_possession(current);
        self.next.check_possession()
    }

    fn check_current(&self, current: &Committee) -> Result<(), VerifyError> {
        let (found, expected) = (self.current, current.digest());
        (found == expected).then_some(()).ok_or(VerifyError::WrongCommittee { found, expected })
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

canonical!(struct ApprovedProposal { proposal, expires_ms, approvals });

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

canonical!(struct CommitteeChange { proposal, attempt, commits });

impl CommitteeChange {
    /// What a validator signs to commit to the proposal with this digest.
    pub fn commit_digest(proposal: Digest, attempt: u32) -> Digest {
        Digest::tagged("tidewater/commit/1", &(proposal, attempt).to_bytes())
    }

    /// Whether it claims to end `epoch` of `committee`.
    pub fn ends(&self, epoch: Epoch, committee: &Committee) -> bool {
        (self.proposal.epoch, self.proposal.current) == (epoch, committee.digest())
    }

    /// Checks that a quorum of `current` committed to a sound proposal.
    /// The caller checks that `current` is the committee of the proposal's epoch.
    pub fn verify(&self, genesis: &Genesis, current: &Committee) -> Result<(), VerifyError> {
        // Section 6: a quorum of the committee that the proposal names committed to it, and it is
        // sound.
        self.proposal.check_current(current)?;
        let proposal = self.proposal.digest(genesis.network);
        self.commits.verify(current, &Self::commit_digest(proposal, self.attempt))?;
        // Section 6: the votes are of attempt 0, so that two changes convict their common signers.
        // The exceptions were decided before that rule, and the trusted network file names each.
        if self.attempt != 0 && !genesis.earlier_changes.contains(&proposal) {
            let what = "attempt of a committee change that `earlier_changes` does not list";
            return Err(DecodeError::Invalid(what).into());
        }
        self.proposal.check(genesis, current)
    }
}
