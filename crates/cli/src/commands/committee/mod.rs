//! `tidewater committee`: who sits, and changing that by the approvals of a quorum of them.
//!
//! A proposal is a file that goes from operator to operator. The approval that makes a quorum also
//! hands it to the ordering ledger, which lets only one proposal end each epoch.

mod candidate;
mod show;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewater_committee::{ProposalFile, Roster};
use tidewater_proof::Submission;
use tidewater_wire::keyfile;

use crate::change::{Change, Wish};
use crate::ledgers::{Ledgers, Patience};
use crate::online::with_client;
use crate::output::Output;
use crate::place::Place;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    task: Task,

    #[command(flatten)]
    place: Place,
}

#[derive(clap::Subcommand)]
enum Task {
    /// Show the sitting committee and how far each ledger has followed it, or else a proposal
    Show {
        /// A proposal, to see what it would change and who has approved
        proposal: Option<PathBuf>,
    },
    /// Make a new validator's keys and configuration, and the public file that proposes it
    Candidate(candidate::Args),
    /// Write a proposal for a change of members
    Propose {
        /// The file to make
        proposal: PathBuf,
        #[command(flatten)]
        wish: Wish,
    },
    /// Approve a proposal as a sitting member. The approval that makes a quorum puts it into effect
    Approve {
        /// The proposal, to which the approval is added
        proposal: PathBuf,
        /// The member's vote key; one for each validator that you run
        #[arg(long, value_name = "FILE", required = true, num_args = 1..)]
        key: Vec<PathBuf>,
        #[command(flatten)]
        patience: Patience,
    },
}

pub fn run(Args { task, place }: Args, out: Output) -> Result<ExitCode> {
    with_client(&place, async |site, client| {
        let ledgers = &Ledgers::of(site.network());
        let roster = ledgers.roster(tidewater_proof::LedgerId(0));
        match task {
            Task::Candidate(args) => candidate::make(args, site, out),
            Task::Show { proposal: None } => show::sitting(ledgers, client, out).await,
            Task::Show { proposal: Some(file) } => {
                let (proposal, roster) = (ProposalFile::load(&file)?, roster.await?);
                proposal.check(ledgers.genesis.network, roster.epoch())?;
                pending(&proposal, &file, &roster, &place, out)
            }
            Task::Propose { proposal: file, wish } => {
                ensure!(!file.exists(), "{} exists: name a new file", file.display());
                let roster = roster.await?;
                let next = wish.applied_to(&roster.validators(roster.epoch()))?;
                let changes = next != roster.validators(roster.epoch());
                ensure!(changes, "that changes nothing: say whom to --remove, or to --add");
                let proposal = ProposalFile::new(ledgers.genesis.network, roster.epoch(), next);
                proposal.proposal(&ledgers.genesis, roster.sitting())?;
                proposal.save(&file)?;
                pending(&proposal, &file, &roster, &place, out)
            }
            Task::Approve { proposal: file, key, patience } => {
                let roster = ledgers.await_roster(tidewater_proof::LedgerId(0), patience).await?;
                let proposal = approve(&file, &key, ledgers, &roster)?;
                let is_over = roster.epoch() > proposal.epoch;
                if is_over || proposal.approvers().len() >= roster.sitting().quorum() {
                    enact(&proposal, ledgers, &roster, patience, &place, out).await
                } else {
                    pending(&proposal, &file, &roster, &place, out)
                }
            }
        }
    })?;
    Ok(ExitCode::SUCCESS)
}

/// Adds the approvals to the file, unless its epoch has ended and they could do nothing.
fn approve(
    file: &Path,
    keys: &[PathBuf],
    ledgers: &Ledgers,
    roster: &Roster,
) -> Result<ProposalFile> {
    let mut proposal = ProposalFile::load(file)?;
    proposal.check(ledgers.genesis.network, roster.epoch().min(proposal.epoch))?;
    if proposal.epoch == roster.epoch() {
        for key in keys {
            let approved =
                proposal.approve(&ledgers.genesis, roster.sitting(), &keyfile::read_vote_key(key)?);
            approved.with_context(|| format!("cannot approve with {}", key.display()))?;
        }
        proposal.save(file)?;
    }
    Ok(proposal)
}

fn pending(
    proposal: &ProposalFile,
    file: &Path,
    roster: &Roster,
    place: &Place,
    out: Output,
) -> Result<()> {
    let sitting = roster.sitting();
    let change = Change::between(&roster.validators(roster.epoch()), &proposal.members);
    let approvers = proposal.approvers().filter_map(|seat| Some(&sitting.member(seat)?.name));
    let (approvers, needed) = (Vec::from_iter(approvers), sitting.quorum());
    let text = format!(
        "{} would end epoch {}:\n\n{change}\nIt has {} of the {needed} approvals that it needs. A member adds one with\n  {}",
        file.display(),
        proposal.epoch,
        approvers.len(),
        place.suggest(&format!("committee approve {} --key VOTE_KEY", file.display())),
    );
    let result = json!({
        "file": file, "change": change, "approved_by": approvers, "needed": needed, "in_effect": false,
    });
    out.result(&result, text)
}

async fn enact(
    proposal: &ProposalFile,
    ledgers: &Ledgers,
    roster: &Roster,
    patience: Patience,
    place: &Place,
    out: Output,
) -> Result<()> {
    let (ended, ordering) = (proposal.epoch, roster.source());
    let outgoing = roster.committee(ended).context("the proposal's epoch has not begun")?;
    let next = match roster.committee(ended.next()) {
        Some(next) => next.clone(),
        None => {
            let order = Submission::CommitteeChange(proposal.approved(&ledgers.genesis, outgoing)?);
            ledgers.end_epoch(ordering, ended, order, patience).await?
        }
    };
    ensure!(
        next.members().iter().eq(proposal.members.iter().map(|it| &it.member)),
        "another proposal ended epoch {ended} first, so this one never can: make a new one"
    );
    let (change, epoch) =
        (Change::between(&roster.validators(ended), &proposal.members), ended.next());
    let text = format!(
        "In effect: ledger {ordering} has begun epoch {epoch}, and the others follow by themselves.\n\n{change}\n\
         Those who leave must run until every ledger has handed over, which this shows:\n  {}",
        place.suggest("committee show"),
    );
    out.result(&json!({ "change": change, "epoch": epoch, "in_effect": true }), text)
}
