//! `tidewater committee`: shows the committee, and changes its members or its register with the
//! approval of a quorum (protocol.md, section 6).
//!
//! A proposal is a file that operators pass to each other. The operator whose approval completes
//! the quorum submits it to their own validator. The validators decide on one proposal in each
//! epoch.

mod candidate;
mod gone;
mod revisions;
mod show;
mod switch;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use indicatif::HumanDuration;
use serde_json::json;
use tidewater_aggregator::{CommitteeChain, Successor, ask_for_change, largest_proposal};
use tidewater_cli::Output;
use tidewater_net::keyfile;
use tidewater_protocol::{ApprovedProposal, Committee, Genesis};
use tidewater_validator::{ProposalFile, ProposalInbox};
use tokio::time::{Instant, sleep};

use crate::committee_change::{ChangeArgs, CommitteeDiff};
use crate::connection::{NETWORK_DOWN_HINT, seconds, with_client};
use crate::consent::ask_to_sign;
use crate::governance::GovernanceClient;
use crate::network_dir::NetworkDirArg;
use crate::register_change::{RegisterArgs, RegisterDiff};

/// How often the validators are polled for their decision, and the timeout of each poll.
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
    /// Show the current committee and each ledger's progress in handing over to it, or show a
    /// proposal
    Show {
        /// A proposal file, to show what it would change and who has approved it
        proposal: Option<PathBuf>,
    },
    /// Create a new validator's keys and configuration, and the public file for `propose --add`
    Candidate(candidate::Args),
    /// Write a proposal to change the committee's members, to add ledgers and assets, to endorse
    /// new keys, or to switch the rules
    Propose {
        /// The file to create
        proposal: PathBuf,
        #[command(flatten)]
        change_args: ChangeArgs,
        #[command(flatten)]
        revision_args: revisions::RevisionArgs,
        #[command(flatten)]
        register_args: RegisterArgs,
        #[command(flatten)]
        switch_args: switch::SwitchArgs,
        #[command(flatten)]
        gone_args: gone::GoneArgs,
        /// How long the proposal's approvals stay valid [default: a week]
        #[arg(long, value_name = "SECONDS", default_value = "604800", hide_default_value = true)]
        expires_in: u32,
    },
    /// Approve a proposal as a current member. The approval that completes a quorum submits it to
    /// your validator
    Approve {
        /// The proposal file, to which the approval is added
        proposal: PathBuf,
        /// The member's vote key. Give one for each validator that you run
        #[arg(long, value_name = "FILE", required = true, num_args = 1..)]
        key: Vec<PathBuf>,
        /// How long to wait for the validators' decision, if this approval completes the quorum. Repeating the command is safe
        #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
        timeout: Duration,
    },
}

pub fn run(Args { subcommand, dir_arg }: Args, out: Output) -> Result<ExitCode> {
    with_client(&dir_arg, async |dir, client| {
        let governance = &GovernanceClient::of(dir);
        let genesis = &governance.genesis;
        let chain = async {
            let has_ledger_answered = governance.histories().await.iter().any(Option::is_some);
            let (chain, successor) = governance.chain_and_successor().await?;
            ensure!(
                has_ledger_answered || successor != Successor::Unknown,
                "cannot tell which committee sits: no ledger answers, and too few validators. {NETWORK_DOWN_HINT}"
            );
            Ok(chain)
        };
        match subcommand {
            Subcommand::Candidate(args) => {
                governance.check_anchor().await?;
                candidate::make(args, dir, out)
            }
            Subcommand::Show { proposal: None } => show::run(governance, client, out).await,
            Subcommand::Show { proposal: Some(file) } => {
                let (mut proposal, chain) = (ProposalFile::load(&file)?, chain.await?);
                proposal.check(genesis.network, chain.epoch())?;
                proposal.drop_invalid_approvals(genesis, chain.newest())?;
                print_pending(
                    &summary(&proposal, &file, &chain)?,
                    &proposal,
                    &file,
                    &chain,
                    &dir_arg,
                    out,
                )
            }
            Subcommand::Propose {
                proposal: file,
                revision_args,
                change_args,
                register_args,
                switch_args,
                gone_args,
                expires_in,
            } => {
                ensure!(!file.exists(), "{} exists: name a new file", file.display());
                let chain = chain.await?;
                let expires_ms = now_ms() + 1000 * u64::from(expires_in);
                let unchanged = ProposalFile::unchanged(&chain, chain.epoch(), expires_ms);
                let (mut proposal, most) = (unchanged.clone(), largest_proposal(genesis));
                revision_args.apply_to(&mut proposal, &chain)?;
                revisions::check_recoveries(&proposal, &chain, governance).await?;
                proposal.members = change_args.apply_to(&unchanged.members)?;
                register_args.apply_to(&mut proposal, genesis)?;
                switch_args.apply_to(&mut proposal, governance).await?;
                gone_args
                    .apply_to(&mut proposal, chain.current(), &genesis.register, client)
                    .await?;
                ensure!(
                    proposal != unchanged,
                    "the proposal changes nothing: use --remove, --add, --add-ledger, --add-asset, --revision, --gone or --rules"
                );
                ensure!(
                    proposal.members.len() <= most,
                    "a proposal may have at most {most} members"
                );
                proposal.proposal(genesis, chain.newest())?;
                proposal.save(&file)?;
                print_pending(
                    &summary(&proposal, &file, &chain)?,
                    &proposal,
                    &file,
                    &chain,
                    &dir_arg,
                    out,
                )
            }
            Subcommand::Approve { proposal: file, key, timeout } => {
                let chain = chain.await?;
                revisions::check_recoveries(&ProposalFile::load(&file)?, &chain, governance)
                    .await?;
                let proposal = approve(&file, &key, genesis, &chain, out)?;
                let is_over = chain.epoch() > proposal.epoch;
                if is_over || proposal.approvers().len() >= chain.current().quorum() {
                    submit_and_wait(&proposal, &key, genesis, chain, timeout, &dir_arg, out).await
                } else {
                    print_pending("", &proposal, &file, &chain, &dir_arg, out)
                }
            }
        }
    })?;
    Ok(ExitCode::SUCCESS)
}

/// Adds the approvals to the file, unless the proposal's epoch has already ended.
fn approve(
    file: &Path,
    keys: &[PathBuf],
    genesis: &Genesis,
    chain: &CommitteeChain,
    out: Output,
) -> Result<ProposalFile> {
    let mut proposal = ProposalFile::load(file)?;
    proposal.check(genesis.network, chain.epoch().min(proposal.epoch))?;
    if proposal.epoch == chain.epoch() {
        proposal.proposal(genesis, chain.newest())?;
        ask_to_sign(&summary(&proposal, file, chain)?, out)?;
        for key in keys {
            let approved = proposal.approve(genesis, chain.newest(), &keyfile::read_vote_key(key)?);
            approved.with_context(|| format!("cannot approve with {}", key.display()))?;
        }
        proposal.save(file)?;
    }
    Ok(proposal)
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// The time until `proposal` expires. Fails if it has expired.
fn time_until_expiry(proposal: &ProposalFile) -> Result<Duration> {
    let left = proposal.expires_ms.checked_sub(now_ms()).context(
        "the proposal has expired: make a new one. The validators can still decide on it only if a quorum of them voted for it in time",
    )?;
    Ok(Duration::from_millis(left))
}

/// Everything that an approval covers and that differs from the sitting committee.
fn summary(proposal: &ProposalFile, file: &Path, chain: &CommitteeChain) -> Result<String> {
    let revised = revisions::describe(proposal, chain)?;
    let change = CommitteeDiff::between(&chain.validators(chain.epoch()), &proposal.members);
    let added = RegisterDiff::of(proposal, chain, chain.epoch());
    let switch =
        describe_switch(proposal, chain.current()) + &gone::describe(proposal, chain.current());
    let (file, epoch, left) = (file.display(), proposal.epoch, time_until_expiry(proposal)?);
    Ok(format!(
        "{file} would end epoch {epoch}:\n\n{switch}{revised}{added}{}{change}\nIts approvals expire in {}.\n",
        added.note(),
        HumanDuration(left)
    ))
}

/// A paragraph on the switch that `proposal` makes, if it makes one.
fn describe_switch(proposal: &ProposalFile, sitting: &Committee) -> String {
    match (sitting.rules(), proposal.rules) {
        (from, to) if from == to => String::new(),
        (from, to) => format!(
            "The network switches from rules {from} to rules {to}. That cannot be undone.\n\n"
        ),
    }
}

/// Prints the `summary`, and how many approvals the proposal lacks.
fn print_pending(
    summary: &str,
    proposal: &ProposalFile,
    file: &Path,
    chain: &CommitteeChain,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<()> {
    let sitting = chain.current();
    let members = chain.validators(chain.epoch());
    let change = CommitteeDiff::between(&members, &proposal.members);
    let added = RegisterDiff::of(proposal, chain, chain.epoch());
    let approvers = proposal.approvers().filter_map(|index| Some(members.get(index.index())?.name));
    let (approvers, needed) = (Vec::from_iter(approvers), sitting.quorum());
    let text = format!(
        "{summary}It has {} of the {needed} approvals that it needs. A member adds one with\n  {}",
        approvers.len(),
        dir_arg.suggest(&format!("committee approve {} --key VOTE_KEY", file.display())),
    );
    let result = json!({
        "file": file, "change": change, "added": added, "approved_by": approvers, "needed": needed,
        "expires_ms": proposal.expires_ms, "rules": proposal.rules, "in_effect": false,
    });
    out.result(&result, text)
}

/// Puts `approved` in the inbox of each key's validator. A key file that no validator uses has no
/// inbox, and is skipped.
fn submit_to_validators(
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

/// Submits an approved proposal to the validators of `keys`, and waits until the committee decides
/// on it or on a competing one.
async fn submit_and_wait(
    proposal: &ProposalFile,
    keys: &[PathBuf],
    genesis: &Genesis,
    mut chain: CommitteeChain,
    timeout: Duration,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<()> {
    let (ended, epoch) = (proposal.epoch, proposal.epoch.next());
    if chain.epoch() == ended {
        submit_to_validators(&proposal.approved(genesis, chain.newest())?, keys, genesis)?;
        let (dialer, deadline) = (dir_arg.open()?.dialer().clone(), Instant::now() + timeout);
        while !ask_for_change(genesis, &dialer, &mut chain, ANSWER_TIMEOUT).await {
            ensure!(
                Instant::now() < deadline,
                "the validators have not decided yet: {} of them must be running, including yours. Any member can safely repeat this command",
                chain.current().quorum()
            );
            sleep(POLL_INTERVAL).await;
        }
    }
    let (sitting, decided) = chain.entry(ended).zip(chain.change(ended)).with_context(|| {
        format!(
            "a recovery has replaced the committee of epoch {ended}, and this folder cannot tell what that had decided. See `{}`",
            dir_arg.suggest("committee show")
        )
    })?;
    ensure!(
        decided.proposal == proposal.proposal(genesis, sitting)?,
        "another proposal ended epoch {ended} first, so this one cannot take effect: make a new one"
    );
    let change = CommitteeDiff::between(&chain.validators(ended), &proposal.members);
    let added = RegisterDiff::of(proposal, &chain, ended);
    let switch = describe_switch(proposal, sitting.0) + &gone::describe(proposal, sitting.0);
    let text = format!(
        "Decided: this is the committee of epoch {epoch}, and each ledger hands over to it automatically.\n\n{switch}{added}{}{change}\n\
         Removed validators must keep running until every ledger has handed over. To check:\n  {}",
        added.note(),
        dir_arg.suggest("committee show"),
    );
    out.result(
        &json!({ "change": change, "added": added, "epoch": epoch, "rules": proposal.rules, "in_effect": true }),
        text,
    )
}
