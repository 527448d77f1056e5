//! Reads the ledgers and assets that a ledger has gained since genesis, which a recovery may replace
//! (protocol.md, section 6, "Recovery").
//!
//! A Byzantine quorum can give each ledger other entries, so they need not be on any node's chain.
//! The ledger's signed header names its committee, and that holds them.

use anyhow::{Context, Result, ensure};
use tidewater_governance::{Entries, Holding, Survey};
use tidewater_ledger_state::limits::successors;
use tidewater_net::LedgerEntry;
use tidewater_protocol::{Addresses, Committee, Epoch, LedgerId, NextCommittee, RegisterEntries};

use crate::governance::GovernanceClient;
use crate::names;

/// The most changes off the chain that are read from one ledger. A captured one can show any number.
const MAX_STEPS: usize = 4096;

/// Reads the entries of the committee that `ledger` has now.
pub async fn held_by(
    ledger: LedgerId,
    survey: &Survey,
    governance: &GovernanceClient,
) -> Result<Entries> {
    let unknown =
        || format!("ledger {} does not show its ledgers and assets", names::ledger(ledger));
    let holding = survey.holdings.iter().find(|it| it.ledger == ledger).with_context(unknown)?;
    let genesis = &governance.genesis;
    let (committee, addresses) =
        committee_held(holding, survey, governance).await.with_context(unknown)?;
    let RegisterEntries { ledgers, assets } = genesis.added(&committee);
    addresses.check(committee.len(), &ledgers).with_context(unknown)?;
    genesis.at(&committee).register.check(committee.rules()).with_context(unknown)?;
    let ledgers = ledgers.iter().zip(addresses.replicas);
    Ok(Entries { ledgers: ledgers.map(|(info, at)| LedgerEntry::new(info, at)).collect(), assets })
}

/// The committee that `holding` names, with its addresses. A change may hold only a step, so this reads
/// the ledger's changes backwards until one follows a known committee.
async fn committee_held(
    holding: &Holding,
    survey: &Survey,
    governance: &GovernanceClient,
) -> Option<(Committee, Addresses)> {
    let genesis = &governance.genesis;
    let (mut epoch, mut digest, mut steps) = (holding.epoch, holding.committee, Vec::new());
    let first = loop {
        let before = Epoch(epoch.0.saturating_sub(1));
        let shown = governance.handovers(holding.ledger, before).await.unwrap_or_default();
        let mut proposals = shown.changes.iter().map(|it| &it.proposal);
        let whole = proposals.clone().filter_map(|it| match &it.next {
            NextCommittee::Whole(next) => Some((next, &it.addresses)),
            NextCommittee::Step(_) => None,
        });
        let mut known = (survey.chain.entry(epoch).into_iter())
            .chain([(&genesis.committee, &genesis.addresses)])
            .chain(whole)
            .chain(shown.admitted_by.iter().map(|it| (&it.committee, &it.addresses)))
            .chain(
                shown.recoveries.iter().map(|it| (&it.recovery.committee, &it.recovery.addresses)),
            );
        let is_named = |(it, addresses): &(&Committee, &Addresses)| {
            it.digest() == digest && addresses.check(it.len(), genesis.added_ledgers(it)).is_ok()
        };
        if let Some((committee, addresses)) = known.find(is_named) {
            break (committee.clone(), addresses.clone());
        }
        let step = proposals.find(|it| (it.epoch.next(), it.next.digest()) == (epoch, digest));
        let step = step.filter(|_| steps.len() < MAX_STEPS)?;
        (epoch, digest) = (step.epoch, step.current);
        steps.push(step.clone());
    };
    steps.iter().rev().try_fold(first, |(current, known), step| {
        Some((step.next.resolve(genesis, &current).ok()?, step.addresses_after(&known)))
    })
}

/// A line for each of the `held` entries of `ledger` that a recovery with the `added` ones would replace.
/// Fails if the ledger would refuse that recovery.
pub fn describe_replaced(
    ledger: LedgerId,
    held: &Entries,
    added: &RegisterEntries,
) -> Result<String> {
    let name = names::ledger(ledger);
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
            "On ledger {name}, the entry above for {} replaces another, named {}. Its caps are set to zero, for good if {name} has moved any, or is its home, or it has no home.\n",
            new.name, old.name
        )
    });
    let moves = successors(&held.assets, &added.assets).into_iter().map(|(old, new)| {
        let [old, new] = [&held.assets[old].name, &added.assets[new].name];
        format!("What ledger {name} holds of the earlier {old} becomes {new}.\n")
    });
    Ok(ledgers.chain(assets).chain(moves).collect())
}
