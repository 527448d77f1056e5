//! The ledgers and assets that a ledger has gained since genesis, which a recovery may replace
//! (protocol.md, section 6, "Recovery").
//!
//! A Byzantine quorum can give each ledger other entries, so they need not be on any node's chain.
//! The ledger's signed header names its committee, and that holds them.

use anyhow::{Context, Result, ensure};
use tidewater_net::LedgerEntry;
use tidewater_protocol::{AssetInfo, Committee, Epoch, Genesis, LedgerId, MAX_NAME};

use super::survey::Survey;
use crate::governance::GovernanceClient;
use crate::names;

/// Added entries, as a plan lists them.
pub struct Entries {
    pub ledgers: Vec<LedgerEntry>,
    pub assets: Vec<AssetInfo>,
}

impl Entries {
    /// These entries, and those of `other` under the ids that these lack. One whose name is taken
    /// is renamed.
    pub fn followed_by(mut self, other: Self, genesis: &Genesis) -> Self {
        let founding = genesis.register.genesis_entries();
        for ledger in other.ledgers.into_iter().skip(self.ledgers.len()) {
            let founders = founding.ledgers.iter().map(|it| &it.name);
            let name = unused(&ledger.name, founders.chain(self.ledgers.iter().map(|it| &it.name)));
            self.ledgers.push(LedgerEntry { name, ..ledger });
        }
        for asset in other.assets.into_iter().skip(self.assets.len()) {
            let name =
                unused(&asset.name, founding.assets.iter().chain(&self.assets).map(|it| &it.name));
            self.assets.push(AssetInfo { name, ..asset });
        }
        self
    }
}

/// `name`, or else the first of `name-2`, `name-3` and so on that is not `taken`.
fn unused<'a>(name: &str, taken: impl Iterator<Item = &'a String> + Clone) -> String {
    let (mut choice, mut number) = (name.to_owned(), 1);
    while taken.clone().any(|it| it.eq_ignore_ascii_case(&choice)) {
        number += 1;
        choice = format!("{name:.*}-{number}", MAX_NAME - "-1024".len());
    }
    choice
}

/// Reads the entries of the committee that `ledger` has now.
pub async fn held_by(
    ledger: LedgerId,
    survey: &Survey,
    governance: &GovernanceClient,
) -> Result<Entries> {
    let unknown =
        || format!("ledger {} does not show its ledgers and assets", names::ledger(ledger));
    let holding = survey.holdings.iter().find(|it| it.ledger == ledger).with_context(unknown)?;
    let (chain, before) = (&survey.chain, Epoch(holding.epoch.0.saturating_sub(1)));
    let shown = governance.handovers(ledger, before).await.unwrap_or_default();
    let changes = shown.changes.iter().chain(&shown.admitted_by).map(|it| &it.proposal);
    let recoveries = shown.recoveries.iter().map(|it| &it.recovery);
    let mut known = (chain.entry(holding.epoch).into_iter())
        .chain([(&governance.genesis.committee, &governance.genesis.addresses)])
        .chain(changes.map(|it| (&it.next, &it.addresses)))
        .chain(recoveries.map(|it| (&it.committee, &it.addresses)));
    let found = known
        .find(|(it, addresses)| it.digest() == holding.committee && addresses.check(it).is_ok());
    let (committee, addresses) = found.with_context(unknown)?;
    governance.genesis.at(committee).register.check().with_context(unknown)?;
    let ledgers = committee.added().ledgers.iter().zip(addresses.replicas.clone());
    let ledgers = ledgers.map(|(info, at)| LedgerEntry::new(info, at)).collect();
    Ok(Entries { ledgers, assets: committee.added().assets.clone() })
}

/// A line for each of the `held` entries of `ledger` that a recovery to `committee` would replace.
/// Fails if the ledger would refuse that recovery.
pub fn describe_replaced(
    ledger: LedgerId,
    held: &Entries,
    committee: &Committee,
) -> Result<String> {
    let (name, added) = (names::ledger(ledger), committee.added());
    ensure!(
        held.ledgers.len() <= added.ledgers.len() && held.assets.len() <= added.assets.len(),
        "ledger {name} has more ledgers or assets than the plan, and a recovery drops none: propose a new plan, and name {name} in `--entries-of`"
    );
    let ledgers = held.ledgers.iter().zip(&added.ledgers);
    let ledgers = ledgers.filter(|(old, new)| old.info(&Default::default()) != **new).map(|(old, new)| {
        format!(
            "On ledger {name}, the entry above for {} replaces another, named {}. Its lane is paused, and its caps are set to zero.\n",
            new.name, old.name
        )
    });
    let assets = held.assets.iter().zip(&added.assets).filter(|(old, new)| old != new).map(|(old, new)| {
        format!(
            "On ledger {name}, the entry above for {} replaces another, named {}. Its caps are set to zero, for good if {name} is its home or has moved any.\n",
            new.name, old.name
        )
    });
    Ok(ledgers.chain(assets).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_is_taken_gets_a_number_and_stays_short_enough() {
        let taken = ["GOLD".to_owned(), "gold-2".to_owned(), "x".repeat(MAX_NAME)];
        assert_eq!(unused("Gold", taken.iter()), "Gold-3");
        assert_eq!(unused("TIN", taken.iter()), "TIN");
        assert!(unused(&taken[2], taken.iter()).len() <= MAX_NAME);
    }
}
