//! The flag that proposes to endorse revisions of ledgers' keys (protocol.md, rule 5.9).

use std::path::PathBuf;

use anyhow::{Result, ensure};
use tidewater_aggregator::CommitteeChain;
use tidewater_protocol::{Genesis, Revision};
use tidewater_validator::ProposalFile;

use crate::era_recovery::era_recovery;
use crate::governance::GovernanceClient;
use crate::{names, revision_file};

#[derive(clap::Args)]
pub struct RevisionArgs {
    /// Endorse these revisions of ledgers' keys, as files that their governors have signed
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "rules")]
    revision: Vec<PathBuf>,
}

impl RevisionArgs {
    pub fn apply_to(&self, proposal: &mut ProposalFile, chain: &CommitteeChain) -> Result<()> {
        for file in &self.revision {
            proposal.endorse(revision_file::load_signed(file, &chain.current_genesis())?);
        }
        Ok(())
    }
}

/// A paragraph for each revision that `proposal` would endorse. Fails if one is a rival of an endorsed one.
pub fn describe(proposal: &ProposalFile, chain: &CommitteeChain) -> Result<String> {
    let (genesis, mut text) = (chain.current_genesis(), String::new());
    for list in &proposal.revisions {
        let Some(Revision { terms, .. }) = list.last() else { continue };
        ensure!(
            genesis.ring.is_continued_by(list),
            "the proposal would undo a revision of ledger {}, on the word of governors who may be retired. No validator votes for it",
            names::ledger(terms.ledger)
        );
        text += revision_file::describe(&genesis.terms(terms.ledger)?, terms).trim_end();
        text += "\n\n";
    }
    Ok(text)
}

/// Fails if a revision in `proposal` would void the recovery that began its ledger's era (rule 5.11).
pub async fn check_recoveries(
    proposal: &ProposalFile,
    chain: &CommitteeChain,
    governance: &GovernanceClient,
) -> Result<()> {
    if proposal.revisions.is_empty() || proposal.epoch != chain.epoch() {
        return Ok(());
    }
    let (current, mut revised) = (chain.current_genesis(), chain.current_genesis());
    revised.take_endorsed(&proposal.revisions);
    let orderers = |genesis: &Genesis, ledger| {
        genesis.terms(ledger).map(|it| (it.keys.governors, it.keys.governor_quorum, it.recovery))
    };
    let ledgers = governance.genesis.ledger_ids();
    for ledger in ledgers.filter(|it| orderers(&current, *it) != orderers(&revised, *it)) {
        // A ledger that has lost its keys is silent, and needs the revision all the same.
        let Ok(Some(recovery)) = era_recovery(governance, &current, ledger).await else { continue };
        ensure!(
            recovery.verify_order(&revised).is_ok() || recovery.verify_order(&current).is_err(),
            "ledger {} has had a recovery that this revision would void, and its lanes would stop. Its governors must make a new revision",
            names::ledger(ledger)
        );
    }
    Ok(())
}
