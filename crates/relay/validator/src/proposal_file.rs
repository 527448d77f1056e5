//! A proposed committee change, as a file that operators pass around to collect approvals.
//!
//! The file is TOML, so an operator can read exactly what an approval covers. Only a member can
//! approve, and only a sound proposal for this network. The caller must know the current committee.
//! Nothing takes effect until the validators have decided on the proposal.

use std::{
    io,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use tidewater_aggregator::CommitteeChain;
use tidewater_net::{LedgerEntry, ValidatorEntry, committee_of, versioned_toml};
use tidewater_protocol::{
    Addresses, ApprovedProposal, AssetInfo, Committee, CompactSignature, Digest, Epoch, Genesis,
    LedgerId, NetworkId, Proposal, QuorumSignature, Revision, Rules, Standing, Standings, Status,
    ValidatorIndex, VerifyError, VoteKey,
};

/// Why a proposal cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ProposalError {
    /// The file cannot be read, parsed or written.
    #[error("cannot use the proposal {}: {}", .0.display(), .1)]
    File(PathBuf, io::Error),
    /// The proposal is for another network.
    #[error("the proposal is for another network, {0}")]
    OtherNetwork(NetworkId),
    /// The proposal would replace a committee other than the current one.
    #[error("the proposal would end epoch {proposed}, but this is epoch {current}: make a new one")]
    OtherEpoch {
        /// The epoch that the proposal would end.
        proposed: Epoch,
        /// The newest epoch.
        current: Epoch,
    },
    /// The approver is not a member of the current committee.
    #[error("that vote key is not a member of the current committee")]
    NotAMember,
    /// The proposed committee is invalid, or the approvals are invalid or too few.
    #[error(transparent)]
    Invalid(#[from] VerifyError),
}

/// A proposed committee, and the approvals so far.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProposalFile {
    /// The network.
    pub network: NetworkId,
    /// The epoch that is to end.
    pub epoch: Epoch,
    /// When the approvals expire, in Unix milliseconds.
    pub expires_ms: u64,
    /// The rules of the proposed committee.
    #[serde(default, skip_serializing_if = "Rules::is_first")]
    pub rules: Rules,
    /// The proposed members, in order.
    pub members: Vec<ValidatorEntry>,
    /// Every ledger that is not in genesis: those that have joined, and then the proposed ones.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ledgers: Vec<LedgerEntry>,
    /// Every asset that is not in genesis, likewise.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub assets: Vec<AssetInfo>,
    /// The standing of each ledger that has revised its keys, or is no longer active.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub standings: Vec<(LedgerId, Standing)>,
    /// See [`Proposal::revisions`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revisions: Vec<Vec<Revision>>,
    #[serde(default)]
    approvals: Vec<Approval>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Approval {
    #[serde(rename = "seat")]
    signer: ValidatorIndex,
    signature: CompactSignature,
}

impl ProposalFile {
    /// Proposes that `members` succeed the committee of `epoch`, if that is agreed before `expires_ms`.
    /// The rules and the register are those of genesis.
    pub fn new(
        genesis: &Genesis,
        epoch: Epoch,
        expires_ms: u64,
        members: Vec<ValidatorEntry>,
    ) -> Self {
        let (ledgers, assets, standings, revisions, approvals) = Default::default();
        let (network, rules) = (genesis.network, genesis.committee.rules());
        Self {
            network,
            epoch,
            expires_ms,
            rules,
            members,
            ledgers,
            assets,
            standings,
            revisions,
            approvals,
        }
    }

    /// A proposal that repeats the members, ledgers and assets of `epoch`, for the caller to edit.
    pub fn unchanged(chain: &CommitteeChain, epoch: Epoch, expires_ms: u64) -> Self {
        let mut file = Self::new(chain.genesis(), epoch, expires_ms, chain.validators(epoch));
        if let Some((committee, addresses)) = chain.entry(epoch) {
            let added = chain.genesis().added(committee);
            let ledgers = added.ledgers.iter().zip(addresses.replicas.clone());
            file.ledgers = ledgers.map(|(info, at)| LedgerEntry::new(info, at)).collect();
            (file.assets, file.rules) = (added.assets, committee.rules());
            file.standings = committee.standings().clone().into_iter().collect();
        }
        file
    }

    /// Changes the proposed standing of `ledger`.
    pub fn edit_standing(&mut self, ledger: LedgerId, edit: impl FnOnce(&mut Standing)) {
        let mut standings = Standings::from_iter(self.standings.drain(..));
        edit(standings.entry(ledger).or_default());
        self.standings = standings.into_iter().collect();
    }

    /// Proposes to endorse the last of a ledger's `revisions`, which begin with its first.
    pub fn endorse(&mut self, revisions: Vec<Revision>) {
        let Some(Revision { terms, .. }) = revisions.last() else { return };
        let digest = terms.digest(self.network);
        self.edit_standing(terms.ledger, |standing| {
            let status = if terms.is_leaving { Status::Leaving } else { Status::Active };
            *standing = Standing { status: status.max(standing.status), revision: digest };
        });
        self.revisions.push(revisions);
        self.revisions.sort_by_key(|list| list.first().map(|it| it.terms.ledger));
    }

    /// Reads a proposal's file.
    pub fn load(path: &Path) -> Result<Self, ProposalError> {
        versioned_toml::load(path).map_err(|error| ProposalError::File(path.into(), error))
    }

    /// Writes the proposal atomically.
    pub fn save(&self, path: &Path) -> Result<(), ProposalError> {
        let text = versioned_toml::to_string(self).map_err(io::Error::other);
        text.and_then(|text| tidewater_net::durable_file::create(path, text.as_bytes()))
            .map_err(|error| ProposalError::File(path.into(), error))
    }

    /// Checks that it is meant for this network and for the `current` epoch.
    pub fn check(&self, network: NetworkId, current: Epoch) -> Result<(), ProposalError> {
        if self.network != network {
            return Err(ProposalError::OtherNetwork(self.network));
        }
        let other_epoch = ProposalError::OtherEpoch { proposed: self.epoch, current };
        (self.epoch == current).then_some(()).ok_or(other_epoch)
    }

    /// Adds the approval of the member of `current` who holds `key`, and returns its member.
    /// Drops the approvals that are invalid, so that no one member can spoil the others'.
    pub fn approve(
        &mut self,
        genesis: &Genesis,
        current: (&Committee, &Addresses),
        key: &VoteKey,
    ) -> Result<ValidatorIndex, ProposalError> {
        let signer = current.0.index_of(&key.public_key()).ok_or(ProposalError::NotAMember)?;
        self.drop_invalid_approvals(genesis, current)?;
        let signature = key.sign(&self.approval_digest(genesis, current)?).compact();
        self.approvals.retain(|it| it.signer != signer);
        self.approvals.push(Approval { signer, signature });
        self.approvals.sort_by_key(|it| it.signer);
        Ok(signer)
    }

    /// Keeps one approval of each member that has approved the proposal as it now is.
    pub fn drop_invalid_approvals(
        &mut self,
        genesis: &Genesis,
        current: (&Committee, &Addresses),
    ) -> Result<(), VerifyError> {
        let digest = self.approval_digest(genesis, current)?;
        self.approvals.retain(|it| {
            it.signature.expand().and_then(|by| current.0.verify(&digest, [it.signer], &by)).is_ok()
        });
        self.approvals.sort_by_key(|it| it.signer);
        self.approvals.dedup_by_key(|it| it.signer);
        Ok(())
    }

    fn approval_digest(
        &self,
        genesis: &Genesis,
        current: (&Committee, &Addresses),
    ) -> Result<Digest, VerifyError> {
        let digest = self.proposal(genesis, current)?.digest(self.network);
        Ok(ApprovedProposal::approval_digest(digest, self.expires_ms))
    }

    /// The members that the file says have approved.
    pub fn approvers(&self) -> impl ExactSizeIterator<Item = ValidatorIndex> {
        self.approvals.iter().map(|approval| approval.signer)
    }

    /// The proposal, if it is sound for the `current` committee.
    pub fn proposal(
        &self,
        genesis: &Genesis,
        current: (&Committee, &Addresses),
    ) -> Result<Proposal, VerifyError> {
        let (next, addresses) =
            committee_of(genesis, self.rules, &self.members, &self.ledgers, &self.assets)?;
        // A step holds only what is appended, so it would not say why an altered entry is refused.
        genesis.added(&next).check_extends(&genesis.added(current.0))?;
        let next = next.with_standings(self.standings.iter().copied().collect())?;
        let proposal = Proposal {
            revisions: self.revisions.clone(),
            ..Proposal::new(self.epoch, current, (&next, addresses))
        };
        proposal.check_approvable(genesis, current.0).map(|()| proposal)
    }

    /// The proposal with its aggregated approvals, if a quorum of `current` has validly approved.
    pub fn approved(
        &self,
        genesis: &Genesis,
        current: (&Committee, &Addresses),
    ) -> Result<ApprovedProposal, VerifyError> {
        let signed = self.approvals.iter().map(|it| Ok((it.signer, it.signature.expand()?)));
        let signed = signed.collect::<Result<Vec<_>, VerifyError>>()?;
        let approvals =
            QuorumSignature::aggregate(current.0, signed.iter().map(|(signer, it)| (*signer, it)))?;
        let (proposal, expires_ms) = (self.proposal(genesis, current)?, self.expires_ms);
        let approved = ApprovedProposal { proposal, expires_ms, approvals };
        approved.verify(genesis, current.0).map(|()| approved)
    }
}
