//! A recovery plan: a file with a committee and the signatures so far, which governors pass to each
//! other.
//!
//! The file is not trusted to say what was signed. Each governor rebuilds the order from the
//! ledgers' state, and counts only the signatures that are valid for that order.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_aggregator::CommitteeChain;
use tidewater_governance::{Entries, add_successors, valid_approvals};
use tidewater_net::{
    LedgerEntry, ValidatorEntry, committee_of, durable_file, keyfile, versioned_toml,
};
use tidewater_protocol::{
    Addresses, AssetInfo, Committee, Decode, Digest, Encode, Epoch, Era, Genesis, Jumped, LedgerId,
    NetworkId, Rules, Signature, SigningKey, Standing, Status, VerifyingKey,
};
use tidewater_validator::ProposalFile;

use crate::committee_change::{MEMBER_COLUMNS, member_row};
use crate::names;
use crate::register_change::RegisterDiff;
use crate::table::Table;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    network: NetworkId,
    pub epoch: Epoch,
    #[serde(default, skip_serializing_if = "Rules::is_first")]
    rules: Rules,
    pub members: Vec<ValidatorEntry>,
    /// The ledgers and assets that were added since genesis, none of which a recovery may drop.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    ledgers: Vec<LedgerEntry>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    assets: Vec<AssetInfo>,
    /// The standing of each ledger that has revised its keys, or is no longer active.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    standings: Vec<(LedgerId, Standing)>,
    /// The committee changes and the revisions that the recovery carries, in hexadecimal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    jumped: Option<String>,
    /// The era that each ledger had reached when the plan was written, unless that was era 0.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_eras: Vec<(LedgerId, Era)>,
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
            let keys = genesis.keys(ledger).ok()?;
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
        let mut sitting = ProposalFile::unchanged(chain, chain.epoch(), 0);
        // A guilty committee may have ceased to name a revision. Its successor names the newest ones.
        if !members.iter().map(|it| &it.member).eq(chain.current().members()) {
            chain.ring().lists().for_each(|(_, revisions)| sitting.endorse(revisions.into()));
        }
        let ProposalFile { network, epoch, rules, ledgers, assets, standings, .. } = sitting;
        let (earlier_eras, eras, signatures) = Default::default();
        Self {
            network,
            epoch,
            rules,
            members,
            ledgers,
            assets,
            standings,
            jumped: None,
            earlier_eras,
            eras,
            signatures,
        }
    }

    /// Takes back the mark that `ledger` is gone.
    pub fn revive(&mut self, ledger: LedgerId) -> Result<()> {
        let marked =
            self.standings.iter_mut().find(|it| it.0 == ledger && it.1.status == Status::Gone);
        let (_, standing) = marked
            .with_context(|| format!("ledger {} is not marked as gone", names::ledger(ledger)))?;
        standing.status = Status::Active;
        Ok(())
    }

    /// Puts the `held` entries in place of the plan's, and keeps any further ones. The first list that
    /// has an id wins it, and the assets that lose theirs get successors.
    pub fn take_entries(&mut self, held: Vec<Entries>, genesis: &Genesis) {
        let held_assets = Vec::from_iter(held.iter().map(|it| it.assets.clone()));
        for held in held.into_iter().rev() {
            let own = Entries { ledgers: self.ledgers.clone(), assets: self.assets.clone() };
            Entries { ledgers: self.ledgers, assets: self.assets } = held.followed_by(own, genesis);
        }
        add_successors(&mut self.assets, &held_assets, genesis);
    }

    pub fn load(file: &Path, genesis: &Genesis) -> Result<Self> {
        let plan: Self = versioned_toml::load(file)
            .with_context(|| format!("cannot read the plan {}", file.display()))?;
        ensure!(
            plan.network == genesis.network,
            "the plan is for another network, {}",
            plan.network
        );
        // Nothing is shown of a plan whose text could disguise what follows it.
        let (committee, addresses) = plan.committee(genesis)?;
        committee.check_size(genesis.min_committee)?;
        addresses.check(committee.len(), genesis.added_ledgers(&committee))?;
        genesis.at(&committee).register.check(plan.rules)?;
        Ok(plan)
    }

    pub fn save(&self, file: &Path) -> Result<()> {
        durable_file::create(file, versioned_toml::to_string(self)?.as_bytes())
            .with_context(|| format!("cannot write {}", file.display()))
    }

    pub fn committee(&self, genesis: &Genesis) -> Result<(Committee, Addresses)> {
        committee_of(genesis, self.rules, &self.members, &self.ledgers, &self.assets)
            .and_then(|(committee, addresses)| {
                Ok((committee.with_standings(self.standings.iter().copied().collect())?, addresses))
            })
            .context("the plan's members are not a valid committee")
    }

    /// The committee changes that the recovery carries.
    pub fn jumped(&self) -> Result<Jumped> {
        let Some(text) = &self.jumped else { return Ok(Jumped::default()) };
        let decoded = hex::decode(text).ok().and_then(|it| Jumped::from_bytes(it.into()).ok());
        decoded.context("the plan's `jumped` is damaged: propose a new plan")
    }

    /// Has the recovery carry these changes, unless it is under rules 1.
    pub fn set_jumped(&mut self, jumped: &Jumped) {
        let is_needed = self.rules != Rules::ONE && *jumped != Jumped::default();
        self.jumped = is_needed.then(|| hex::encode(jumped.to_bytes()));
    }

    /// The era that this plan starts on `ledger`, once one of its governors has signed.
    pub fn era(&self, ledger: LedgerId) -> Option<Era> {
        self.eras.iter().find(|(of, _)| *of == ledger).map(|(_, era)| *era)
    }

    /// The era that this plan starts on `ledger`. The first governor to sign fixes it at `next`, so
    /// that a plan can be used only once.
    pub fn fix_era(&mut self, ledger: LedgerId, next: Era) -> Era {
        let known = self.era(ledger);
        self.eras.extend(known.is_none().then_some((ledger, next)));
        known.unwrap_or(next)
    }

    /// Whether `ledger` had already begun `era` when this plan was written.
    pub fn postdates(&self, ledger: LedgerId, era: Era) -> bool {
        self.earlier_eras.iter().any(|&(of, reached)| of == ledger && era <= reached)
    }

    /// All that the plan names: each member, compared with the `sitting` ones if those are known, and each entry that
    /// was added to the register since genesis.
    pub fn describe(&self, sitting: Option<&Committee>, genesis: &Genesis) -> Result<String> {
        let (committee, _) = self.committee(genesis)?;
        let mut table = Table::new(MEMBER_COLUMNS).left_aligned();
        for it in sitting
            .iter()
            .flat_map(|it| it.members())
            .filter(|it| !committee.members().contains(it))
        {
            table.row(["leaves", &genesis.name_of(&it.key), "", "", &format!("{:.16}", it.key)]);
        }
        for it in &self.members {
            let stays = sitting.map(|sitting| sitting.members().contains(&it.member));
            let verb = stays.map_or("", |stays| if stays { "stays" } else { "joins" });
            table.row(member_row(verb, it));
        }
        let switch = String::from_iter(sitting.filter(|it| it.rules() != self.rules).map(|it| {
            format!(
                "It is under rules {}, and the sitting committee under rules {}.\n",
                self.rules,
                it.rules()
            )
        }));
        let standings = String::from_iter(self.standings.iter().map(|(ledger, Standing { status, revision })| {
let name = genesis.register.ledger_name(*ledger);
format!("It has ledger {name} as {status:?}, with the revision {revision:.32} of its keys.\n")
}));
        Ok(format!(
            "The plan names committee {:.16}, of epoch {}. Of its {} members, {} must sign.\n{switch}\n{table}\n{}{standings}",
            committee.digest(),
            self.epoch,
            committee.len(),
            committee.quorum(),
            RegisterDiff::since_genesis(&self.ledgers, &self.assets, genesis),
        ))
    }

    /// Signs `order`, and returns all the approvals that the governor's ledger has given it.
    pub fn sign(&mut self, by: &Governor, order: Digest) -> Vec<(u16, Signature)> {
        let signature = by.key.sign_digest(&order);
        let own = Signed { ledger: by.ledger, governor: by.index, signature };
        if !self.signatures.contains(&own) {
            self.signatures.push(own);
        }
        let of_ledger = self.signatures.iter().filter(|it| it.ledger == by.ledger);
        let offered = of_ledger.map(|it| (it.governor, it.signature));
        valid_approvals(&by.governors, order, offered).into_iter().collect()
    }
}
