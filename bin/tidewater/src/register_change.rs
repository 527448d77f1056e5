//! An addition to the register: the flags that request it, and the summary shown to those who
//! approve it.

use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tidewater_aggregator::CommitteeChain;
use tidewater_net::{LedgerEntry, versioned_toml};
use tidewater_protocol::{AssetInfo, Epoch, Genesis, LedgerId};
use tidewater_validator::ProposalFile;

/// The public file of a ledger that is to join.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerCandidate {
    /// The id that its replicas are configured with.
    pub number: LedgerId,
    pub ledger: LedgerEntry,
}

#[derive(clap::Args)]
pub struct RegisterArgs {
    /// The ledgers to add, as files that `tidewater ledger candidate` wrote
    #[arg(long, value_name = "FILE", num_args = 1..)]
    add_ledger: Vec<PathBuf>,

    /// The assets to add, like CHF:zurich:2, or CHF:2 for one without a home
    #[arg(long, value_name = "NAME[:HOME]:DECIMALS", num_args = 1..)]
    add_asset: Vec<String>,
}

impl RegisterArgs {
    /// Appends the requested ledgers and assets to `proposal`.
    pub fn apply_to(&self, proposal: &mut ProposalFile, genesis: &Genesis) -> Result<()> {
        let founders = &genesis.register.genesis_entries().ledgers;
        for file in &self.add_ledger {
            let LedgerCandidate { number, ledger } = versioned_toml::load(file)
                .with_context(|| format!("cannot read a candidate from {}", file.display()))?;
            let next = founders.len() + proposal.ledgers.len();
            ensure!(
                number.index() == next,
                "{} was made to be ledger {number}, but the next ledger is {next}: make it again with `--number {next}`",
                ledger.name
            );
            proposal.ledgers.push(ledger);
        }
        let names =
            founders.iter().map(|it| &it.name).chain(proposal.ledgers.iter().map(|it| &it.name));
        for text in &self.add_asset {
            let (name, home, decimals) = match Vec::from_iter(text.split(':'))[..] {
                [name, home, decimals] => (name, Some(home), decimals),
                [name, decimals] => (name, None, decimals),
                _ => bail!(
                    "write an asset as NAME:HOME:DECIMALS, like CHF:zurich:2, or as NAME:DECIMALS if it has no home, not as {text}"
                ),
            };
            let find = |home: &str| {
                let mut ledgers = (0..=u16::MAX).map(LedgerId).zip(names.clone());
                let is_named = |(id, name): &(LedgerId, &String)| {
                    name.eq_ignore_ascii_case(home) || home.parse() == Ok(id.0)
                };
                let found = ledgers.find(is_named).map(|(id, _)| id);
                found.with_context(|| format!("there is no ledger {home}"))
            };
            proposal.assets.push(AssetInfo {
                name: name.into(),
                home: home.map(find).transpose()?,
                decimals: decimals
                    .parse()
                    .with_context(|| format!("{decimals} is not a number of decimals"))?,
            });
        }
        Ok(())
    }
}

/// The ledgers and assets that a proposal adds. A joined ledger whose addresses it changes is
/// listed too.
#[derive(Serialize)]
pub struct RegisterDiff {
    ledgers: Vec<LedgerCandidate>,
    assets: Vec<AssetInfo>,
}

impl RegisterDiff {
    /// Compares `proposal` with the register of `epoch`.
    pub fn of(proposal: &ProposalFile, chain: &CommitteeChain, epoch: Epoch) -> Self {
        let before = ProposalFile::unchanged(chain, epoch, 0);
        let founders = chain.genesis().founding_ledgers() as u16;
        let numbered = (founders..=u16::MAX).map(LedgerId).zip(proposal.ledgers.iter().cloned());
        let changed = numbered.filter(|(_, ledger)| !before.ledgers.contains(ledger));
        Self {
            ledgers: changed.map(|(number, ledger)| LedgerCandidate { number, ledger }).collect(),
            assets: proposal.assets.iter().skip(before.assets.len()).cloned().collect(),
        }
    }

    /// All of the `ledgers` and `assets` that follow those of `genesis`.
    pub fn since_genesis(ledgers: &[LedgerEntry], assets: &[AssetInfo], genesis: &Genesis) -> Self {
        let numbers = (genesis.founding_ledgers() as u16..=u16::MAX).map(LedgerId);
        let candidate = |(number, ledger)| LedgerCandidate { number, ledger };
        let ledgers = numbers.zip(ledgers.iter().cloned()).map(candidate).collect();
        Self { ledgers, assets: assets.into() }
    }

    /// A note for those who sign an addition, unless there is none.
    pub fn note(&self) -> &'static str {
        match self.is_empty() {
            true => "",
            false => {
                "New lanes start paused and new caps are zero, until each ledger's governors set them.\n\n"
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.ledgers.is_empty() && self.assets.is_empty()
    }
}

impl fmt::Display for RegisterDiff {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for LedgerCandidate { number, ledger } in &self.ledgers {
            let info = ledger.info(&Default::default());
            writeln!(
                f,
                "Ledger {number} is {} (kind: {:?}). It accepts payloads of {} bytes, its clock may be {} ms ahead, and {} governors must sign an order.",
                info.name,
                info.kind,
                info.max_payload,
                info.max_clock_skew_ms,
                ledger.governor_quorum
            )?;
            for replica in &ledger.replicas {
                writeln!(f, "  replica   {}  {}", replica.identity, replica.address)?;
            }
            ledger.governors.iter().try_for_each(|key| writeln!(f, "  governor  {key}"))?;
        }
        for AssetInfo { name, home, decimals } in &self.assets {
            let home = match home {
                Some(home) => format!("Its home is ledger {home}"),
                None => "It has no home, so any ledger may issue it".into(),
            };
            writeln!(f, "Asset {name} is added. {home}, and it has {decimals} decimals.")?;
        }
        Ok(())
    }
}
