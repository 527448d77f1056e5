//! A recovery plan: a file with a committee and the signatures so far, which governors pass to each
//! other.
//!
//! The file is not trusted to say what was signed. Each governor rebuilds the order from the
//! ledgers' state, and counts only the signatures that are valid for that order.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_aggregator::{CommitteeChain, CommitteeHistory};
use tidewater_net::{
    LedgerEntry, ValidatorEntry, committee_of, durable_file, keyfile, versioned_toml,
};
use tidewater_protocol::{
    Addresses, AssetInfo, Committee, Digest, Epoch, Era, Genesis, LedgerId, NetworkId,
    RecoveryProof, Signature, SigningKey, VerifyingKey,
};
use tidewater_validator::ProposalFile;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    network: NetworkId,
    pub epoch: Epoch,
    pub members: Vec<ValidatorEntry>,
    /// The ledgers and assets that were added since genesis, all of which a recovery must keep.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    ledgers: Vec<LedgerEntry>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    assets: Vec<AssetInfo>,
    /// The era that each ledger's governors are signing for.
    #[serde(default)]
    eras: Vec<(LedgerId, Era)>,
    #[serde(default)]
    signatures: Vec<Signed>,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Signed {
    ledger: LedgerId,
    governor: u16,
    signature: Signature,
}

/// One of a ledger's governors, with the secret key.
pub struct Governor {
    pub ledger: LedgerId,
    /// The number of this ledger's governors who must sign.
    pub quorum: usize,
    index: u16,
    key: SigningKey,
    governors: Vec<VerifyingKey>,
}

impl Governor {
    /// Reads a governor's key. `ledger` is needed only if the key governs several ledgers.
    pub fn load(file: &Path, ledger: Option<LedgerId>, genesis: &Genesis) -> Result<Self> {
        let key = keyfile::read_signing_key(file)?;
        let wanted = genesis.ledger_ids().filter(|id| ledger.is_none_or(|ledger| ledger == *id));
        let mut matches = wanted.filter_map(|ledger| {
            let keys = &genesis.register.ledgers()[ledger.index()];
            let index = keys.governors.iter().position(|known| *known == key.verifying_key())?;
            let (quorum, governors) = (keys.governor_quorum.into(), keys.governors.clone());
            Some(Self { ledger, quorum, index: index as u16, key: key.clone(), governors })
        });
        let (governor, file) = (matches.next(), file.display());
        ensure!(matches.next().is_none(), "{file} governs several ledgers: name one with --ledger");
        governor.with_context(|| format!("{file} is not a governor's key"))
    }
}

impl Plan {
    /// A plan for `members` and the newest register of `chain`, in its newest epoch.
    pub fn new(chain: &CommitteeChain, members: Vec<ValidatorEntry>) -> Self {
        let ProposalFile { network, epoch, ledgers, assets, .. } =
            ProposalFile::unchanged(chain, chain.epoch(), 0);
        Self { network, epoch, members, ledgers, assets, eras: Vec::new(), signatures: Vec::new() }
    }

    pub fn load(file: &Path, genesis: &Genesis) -> Result<Self> {
        let plan: Self = versioned_toml::load(file)
            .with_context(|| format!("cannot read the plan {}", file.display()))?;
        ensure!(
            plan.network == genesis.network,
            "the plan is for another network, {}",
            plan.network
        );
        Ok(plan)
    }

    pub fn save(&self, file: &Path) -> Result<()> {
        durable_file::create(file, versioned_toml::to_string(self)?.as_bytes())
            .with_context(|| format!("cannot write {}", file.display()))
    }

    pub fn committee(&self) -> Result<(Committee, Addresses)> {
        committee_of(&self.members, &self.ledgers, &self.assets)
            .context("the plan's members are not a valid committee")
    }

    /// The era that this plan starts on `ledger`. The first governor to sign fixes it at `next`, so
    /// that a plan can be used only once.
    pub fn era(&mut self, ledger: LedgerId, next: Era) -> Era {
        let known = self.eras.iter().find(|(of, _)| *of == ledger).map(|(_, era)| *era);
        self.eras.extend(known.is_none().then_some((ledger, next)));
        known.unwrap_or(next)
    }

    /// A ledger's latest recovery, if it installed this plan's committee.
    pub fn recovery_in<'a>(&self, history: &'a CommitteeHistory) -> Option<&'a RecoveryProof> {
        history.recovery().filter(|RecoveryProof { recovery, .. }| {
            let members = self.members.iter().map(|it| &it.member);
            recovery.epoch == self.epoch && recovery.committee.members().iter().eq(members)
        })
    }

    /// Signs `order`, and returns all the approvals that the governor's ledger has given it.
    pub fn sign(&mut self, by: &Governor, order: Digest) -> Vec<(u16, Signature)> {
        let signature = by.key.sign_digest(&order);
        let own = Signed { ledger: by.ledger, governor: by.index, signature };
        if !self.signatures.contains(&own) {
            self.signatures.push(own);
        }
        let approvals = self.signatures.iter().filter(|signed| {
            let key = by.governors.get(usize::from(signed.governor));
            signed.ledger == by.ledger
                && key.is_some_and(|key| key.verify_raw(&order.0, &signed.signature).is_ok())
        });
        BTreeMap::from_iter(approvals.map(|it| (it.governor, it.signature))).into_iter().collect()
    }
}
