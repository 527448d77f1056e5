//! `tidewater committee`: who sits, and changing that by the approvals of a quorum of them.
//!
//! A proposal is a file that goes from operator to operator. The approval that makes a quorum also
//! hands it to that operator's own validator. The validators decide on one proposal for each epoch.

mod candidate;
mod show;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use indicatif::HumanDuration;
use serde_json::json;
use tidewater_aggregator::{CommitteeChain, ask_for_change, largest_proposal};
use tidewater_net::keyfile;
use tidewater_protocol::{ApprovedProposal, Genesis};
use tidewater_validator::{ProposalFile, ProposalInbox};
use tokio::time::{Instant, sleep};

use crate::committee_change::{ChangeArgs, CommitteeDiff};
use crate::connection::with_client;
use crate::governance::{GovernanceClient, TimeoutArg};
use crate::network_dir::NetworkDirArg;
use tidewater_cli::Output;

/// How often the validators are asked whether they have decided, and how long each time they get to answer.
const POLL_INTERVAL: Duration = Duration::from_millis(300);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    subcommand: Subcommand,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

#[derive(clap::Subcommand)]
enum Subcommand {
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
        change_args: ChangeArgs,
        /// For how many seconds from now its approvals count [default: a week]
        #[arg(long, value_name = "SECONDS", default_value = "604800", hide_default_value = true)]
        expires_in: u32,
    },
    /// Approve a proposal as a sitting member. The approval that makes a quorum hands it to your validator
    Approve {
        /// The proposal, to which the approval is added
        proposal: PathBuf,
        /// The member's vote key; one for each validator that you run
        #[arg(long, value_name = "FILE", required = true, num_args = 1..)]
        key: Vec<PathBuf>,
        #[command(flatten)]
        wait: TimeoutArg,
    },
}

pub fn run(Args { subcommand, dir_arg }: Args, out: Output) -> Result<ExitCode> {
    with_client(&dir_arg, async |dir, client| {
        let ledgers = &GovernanceClient::of(dir);
        let genesis = &ledgers.genesis;
        let chain = async {
            ledgers.histories().await;
            ledgers.chain().await
        };
        match subcommand {
            Subcommand::Candidate(args) => candidate::make(args, dir, out),
            Subcommand::Show { proposal: None } => show::sitting(ledgers, client, out).await,
            Subcommand::Show { proposal: Some(file) } => {
                let (proposal, chain) = (ProposalFile::load(&file)?, chain.await?);
                proposal.check(genesis.network, chain.epoch())?;
                pending(&proposal, &file, &chain, &dir_arg, out)
            }
            Subcommand::Propose { proposal: file, change_args, expires_in } => {
                ensure!(!file.exists(), "{} exists: name a new file", file.display());
                let chain = chain.await?;
                let sitting = chain.validators(chain.epoch());
                let (next, most) = (change_args.apply_to(&sitting)?, largest_proposal(genesis));
                ensure!(next != sitting, "that changes nothing: say whom to --remove, or to --add");
                ensure!(
                    next.len() <= most,
                    "validators read no proposal of more than {most} members"
                );
                let expires_ms = now_ms() + 1000 * u64::from(expires_in);
                let proposal = ProposalFile::new(genesis.network, chain.epoch(), expires_ms, next);
                proposal.proposal(genesis, chain.current())?;
                proposal.save(&file)?;
                pending(&proposal, &file, &chain, &dir_arg, out)
            }
            Subcommand::Approve { proposal: file, key, wait } => {
                let chain = chain.await?;
                let proposal = approve(&file, &key, genesis, &chain)?;
                let is_over = chain.epoch() > proposal.epoch;
                if is_over || proposal.approvers().len() >= chain.current().quorum() {
                    submit_and_wait(&proposal, &key, genesis, chain, wait, &dir_arg, out).await
                } else {
                    pending(&proposal, &file, &chain, &dir_arg, out)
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
    genesis: &Genesis,
    chain: &CommitteeChain,
) -> Result<ProposalFile> {
    let mut proposal = ProposalFile::load(file)?;
    proposal.check(genesis.network, chain.epoch().min(proposal.epoch))?;
    if proposal.epoch == chain.epoch() {
        time_left(&proposal)?;
        for key in keys {
            let approved =
                proposal.approve(genesis, chain.current(), &keyfile::read_vote_key(key)?);
            approved.with_context(|| format!("cannot approve with {}", key.display()))?;
        }
        proposal.save(file)?;
    }
    Ok(proposal)
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// How long the approvals of `proposal` still count, unless they have expired.
fn time_left(proposal: &ProposalFile) -> Result<Duration> {
    let left = proposal.expires_ms.checked_sub(now_ms()).context(
        "the proposal has expired: make a new one. The validators can still decide on it only if a quorum of them voted for it in time",
    )?;
    Ok(Duration::from_millis(left))
}

fn pending(
    proposal: &ProposalFile,
    file: &Path,
    chain: &CommitteeChain,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<()> {
    let sitting = chain.current();
    let members = chain.validators(chain.epoch());
    let change = CommitteeDiff::between(&members, &proposal.members);
    let approvers = proposal.approvers().filter_map(|seat| Some(members.get(seat.index())?.name));
    let (approvers, needed) = (Vec::from_iter(approvers), sitting.quorum());
    let text = format!(
        "{} would end epoch {}:\n\n{change}\nIt has {} of the {needed} approvals that it needs, and they expire in {}. A member adds one with\n  {}",
        file.display(),
        proposal.epoch,
        approvers.len(),
        HumanDuration(time_left(proposal)?),
        dir_arg.suggest(&format!("committee approve {} --key VOTE_KEY", file.display())),
    );
    let result = json!({
        "file": file, "change": change, "approved_by": approvers, "needed": needed,
        "expires_ms": proposal.expires_ms, "in_effect": false,
    });
    out.result(&result, text)
}

/// Leaves `approved` with the validator of each key. A key may be a copy that no validator uses.
fn hand_to_validators(
    approved: &ApprovedProposal,
    keys: &[PathBuf],
    genesis: &Genesis,
) -> Result<()> {
    let inboxes = keys.iter().map(|key| ProposalInbox::beside(key, genesis.network));
    let inboxes = Vec::from_iter(inboxes.filter(|it| it.folder().is_dir()));
    ensure!(
        !inboxes.is_empty(),
        "the proposal has enough approvals, but no validator has run with this key file. Repeat the command on a member's host, with the key file that its validator uses"
    );
    inboxes.iter().try_for_each(|inbox| {
        inbox.put(approved).with_context(|| format!("cannot write to {}", inbox.folder().display()))
    })
}

/// Hands an approved proposal to the validators of `keys`, and waits for a decision, for it or for a rival.
async fn submit_and_wait(
    proposal: &ProposalFile,
    keys: &[PathBuf],
    genesis: &Genesis,
    mut chain: CommitteeChain,
    wait: TimeoutArg,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<()> {
    let (ended, epoch) = (proposal.epoch, proposal.epoch.next());
    if chain.epoch() == ended {
        hand_to_validators(&proposal.approved(genesis, chain.current())?, keys, genesis)?;
        let (dialer, deadline) = (dir_arg.open()?.dialer().clone(), Instant::now() + wait.timeout);
        while !ask_for_change(genesis, &dialer, &mut chain, ANSWER_TIMEOUT).await {
            ensure!(
                Instant::now() < deadline,
                "the validators have not decided yet: yours and {} in all must be running. Any member can safely repeat this command",
                chain.current().quorum()
            );
            sleep(POLL_INTERVAL).await;
        }
    }
    ensure!(
        chain.validators(epoch) == proposal.members,
        "another proposal ended epoch {ended} first, so this one never can: make a new one"
    );
    let change = CommitteeDiff::between(&chain.validators(ended), &proposal.members);
    let text = format!(
        "Decided: this is the committee of epoch {epoch}, and each ledger hands over to it by itself.\n\n{change}\n\
         Those who leave must run until every ledger has handed over, which this shows:\n  {}",
        dir_arg.suggest("committee show"),
    );
    out.result(&json!({ "change": change, "epoch": epoch, "in_effect": true }), text)
}
