//! `tidewater recovery`: governance recovery after a Byzantine quorum, a fork or a missed
//! handover (protocol.md, section 6).
//!
//! A ledger's governors order a new era for their own ledger, and the governors of every other
//! ledger adopt it. Each governor signs separately, and the signature that completes a quorum
//! submits the order. No step needs the old committee.

mod adopt;
mod entries;
mod jumped;
mod order;
mod plan;
mod report;
mod survey;
mod trust;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;
use tidewater_cli::Output;
use tidewater_deploy::NetworkDir;
use tidewater_gateway::Observer;
use tidewater_governance::Survey;
use tidewater_ledger_client::{Client, DiffScope};
use tidewater_net::ValidatorEntry;
use tidewater_protocol::{Era, Genesis, LedgerId, Sequence};

use self::plan::{Governor, Plan};
use self::report::Report;
use self::survey::{OverrideArg, SILENCE_TIMEOUT};
use crate::committee_change::{ChangeArgs, CommitteeDiff};
use crate::connection::{retry, while_answering, with_client};
use crate::governance::{GovernanceClient, TimeoutArg};
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::table::comma_separated;

/// A plan names the era that it begins, and each ledger begins or adopts an era once.
const REPEAT_ADVICE: &str = "Repeating this command with the same plan is safe";
/// How long `propose` goes on asking a silent ledger, and reading evidence that it could not verify.
const PROPOSE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    subcommand: Subcommand,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

#[derive(clap::Subcommand)]
enum Subcommand {
    /// Show the messages that a ledger applied but their source never sent, and their value
    Examine {
        /// The ledger that may have applied forged messages
        ledger: String,
        /// Examine only the lanes from these ledgers, so that the others need not be reachable
        /// [default: all]
        #[arg(long, value_name = "LEDGERS", num_args = 1..)]
        from: Vec<String>,
        /// Leave out the forged messages before this sequence number, to go on with a long list
        #[arg(long, value_name = "NUMBER", default_value_t = 0)]
        first: u64,
    },
    /// Write a recovery plan that names the new era's committee: the current one, with any changes
    Propose {
        /// The file to create
        plan: PathBuf,
        #[command(flatten)]
        change_args: ChangeArgs,
        /// Take the added ledgers and assets from these ledgers, if a guilty committee gave them different
        /// ones. Each number gets the entry of the first that has one [default: those that this folder knows]
        #[arg(long, value_name = "LEDGERS", num_args = 1..)]
        entries_of: Vec<String>,
        /// Serve these ledgers again, if a guilty committee has marked them as gone
        #[arg(long, value_name = "LEDGERS", num_args = 1..)]
        revive: Vec<String>,
        #[command(flatten)]
        overriding: OverrideArg,
    },
    /// Show all that a plan names, and where the ledgers disagree with it
    Show {
        /// The plan file
        plan: PathBuf,
    },
    /// As a governor, sign the order that starts a new era on your ledger with the plan's committee
    Order(SigningArgs),
    /// As a governor, sign your ledger's adoption of other ledgers' recoveries, which unfreezes
    /// their lanes
    Adopt {
        #[command(flatten)]
        signing: SigningArgs,
        /// The ledgers whose recoveries you adopt. Name them with care: any ledger can start an era
        /// with a plan's committee
        #[arg(long, value_name = "LEDGERS", num_args = 1.., required = true)]
        from: Vec<String>,
    },
    /// As a validator's operator, make the plan's committee your nodes' trust anchor
    Trust(trust::Args),
}

#[derive(clap::Args)]
struct SigningArgs {
    /// The plan file, to which the signature is added
    plan: PathBuf,
    /// The governor's key, which also identifies the ledger
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The ledger, if the key governs several
    #[arg(long)]
    ledger: Option<String>,
    #[command(flatten)]
    wait: TimeoutArg,
    #[command(flatten)]
    overriding: OverrideArg,
}

impl SigningArgs {
    fn open(&self, genesis: &Genesis) -> Result<(Plan, Governor)> {
        let ledger =
            self.ledger.as_ref().map(|it| genesis.register.parse_ledger(it)).transpose()?;
        let governor = Governor::load(&self.key, ledger, genesis)?;
        Ok((Plan::load(&self.plan, genesis)?, governor))
    }
}

pub fn run(Args { subcommand, dir_arg }: Args, out: Output) -> Result<ExitCode> {
    let governor = match &subcommand {
        Subcommand::Order(signing) | Subcommand::Adopt { signing, .. } => Some(&signing.key),
        _ => None,
    };
    with_client(&dir_arg.for_governor(governor), async |dir, client| {
        let governance = &GovernanceClient::of(dir);
        match subcommand {
            Subcommand::Examine { ledger, from, first } => {
                let ledger = dir.network().register().parse_ledger(&ledger)?;
                examine(ledger, &sources(dir, &from)?, Sequence(first), client, out).await
            }
            Subcommand::Propose { plan, change_args, entries_of, revive, overriding } => {
                let [holders, revived] = [entries_of, revive].map(|names| {
                    names
                        .iter()
                        .map(|it| dir.network().register().parse_ledger(it))
                        .collect::<Result<Vec<_>, _>>()
                });
                let contents = (&change_args, &holders?[..], &revived?[..]);
                propose(&plan, contents, overriding, governance, client, &dir_arg, out).await
            }
            Subcommand::Show { plan } => show(&plan, governance, client, out).await,
            Subcommand::Trust(args) => trust::run(&args, dir, governance, client, out).await,
            Subcommand::Order(signing) => {
                order::run(&signing, governance, client, &dir_arg, out).await
            }
            Subcommand::Adopt { signing, from } => {
                return adopt::run(&signing, &sources(dir, &from)?, governance, client, out).await;
            }
        }?;
        Ok(ExitCode::SUCCESS)
    })
}

/// The ledgers that `--from` names, in order. An empty list selects all ledgers.
fn sources(dir: &NetworkDir, from: &[String]) -> Result<Vec<LedgerId>> {
    let named = from.iter().map(|it| dir.network().register().parse_ledger(it));
    let from = named.collect::<Result<Vec<_>, _>>()?;
    Ok(dir.network().ledgers().filter(|it| from.is_empty() || from.contains(it)).collect())
}

async fn examine(
    destination: LedgerId,
    sources: &[LedgerId],
    first: Sequence,
    client: &Client,
    out: Output,
) -> Result<()> {
    const PATIENCE: Duration = Duration::from_secs(30);
    let sources = Vec::from_iter(sources.iter().copied().filter(|id| *id != destination));
    let scope = DiffScope { first, is_for_adoption: false, ..DiffScope::default() };
    let diffs = client.diff_lanes_within(destination, &sources, scope);
    let examinations = while_answering(client, destination, PATIENCE, diffs).await?;
    let reports = Vec::from_iter(examinations.iter().map(Report::of));
    let mut text = Vec::from_iter(reports.iter().map(Report::to_string)).join("\n");
    if first > Sequence(0) {
        text.insert_str(0, &format!("Forged messages before number {first} are left out.\n"));
    }
    out.result(&json!({ "lanes": reports }), text)
}

async fn show(
    file: &Path,
    governance: &GovernanceClient,
    client: &Client,
    out: Output,
) -> Result<()> {
    let (plan, survey) = (
        Plan::load(file, &governance.genesis)?,
        survey::take(governance, client, SILENCE_TIMEOUT).await?,
    );
    let objections =
        survey.objections(plan.epoch, &plan.committee(&governance.genesis)?.0, &names::register());
    let mut text = plan.describe(Some(&survey.sitting(None)), &governance.genesis)?;
    for (ledger, era) in governance.genesis.ledger_ids().filter_map(|it| Some((it, plan.era(it)?)))
    {
        text += &format!("It begins era {era} of ledger {}.\n", names::ledger(ledger));
    }
    text.extend(objections.iter().map(|it| format!("- {it}\n")));
    out.result(&json!({ "plan": plan, "objections": objections }), text)
}

async fn propose(
    file: &Path,
    (change_args, entries_of, revived): (&ChangeArgs, &[LedgerId], &[LedgerId]),
    overriding: OverrideArg,
    governance: &GovernanceClient,
    client: &Client,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<()> {
    ensure!(!file.exists(), "{} exists: name a new file", file.display());
    let timeout = if overriding.is_given { SILENCE_TIMEOUT } else { PROPOSE_TIMEOUT };
    let survey = survey::take(governance, client, timeout).await?;
    let chain = &survey.chain;
    let sitting = chain.validators(chain.epoch());
    let next = change_args.apply_to(&sitting)?;
    let mut plan = Plan::new(chain, next.clone());
    revived.iter().try_for_each(|it| plan.revive(*it))?;
    let mut held = Vec::new();
    for ledger in entries_of {
        held.push(entries::held_by(*ledger, &survey, governance).await?);
    }
    plan.take_entries(held, &governance.genesis);
    let (committee, _) = plan.committee(&governance.genesis)?;
    committee.check_size(governance.genesis.min_committee)?;
    let silent = check_not_convicted(&next, &survey, overriding, governance).await?;
    // An epoch has exactly one committee, so a different committee needs the next epoch.
    let epoch = if committee == *chain.current() { chain.epoch() } else { chain.epoch().next() };
    let mut objections = survey.objections(epoch, &committee, &names::register());
    if !silent.is_empty() {
        let ledgers = comma_separated(silent.iter().copied().map(names::ledger));
        objections.push(format!(
            "The evidence of ledger {ledgers} could not all be read and verified in time, and may name these members. See `{}`.",
            dir_arg.suggest("evidence list")
        ));
    }
    let overridden = overriding.allow(&objections)?;
    let eras = survey.holdings.iter().map(|it| (it.ledger, it.era));
    (plan.epoch, plan.earlier_eras) = (epoch, eras.filter(|(_, era)| *era > Era(0)).collect());
    plan.set_jumped(&jumped::newest(&governance.network, chain, &committee));
    plan.save(file)?;
    let change = CommitteeDiff::between(&sitting, &next);
    let order = dir_arg.suggest(&format!("recovery order {} --key GOVERNOR_KEY", file.display()));
    let contents = plan.describe(Some(chain.current()), &governance.genesis)?;
    let mut text = format!(
        "{contents}{overridden}The governors of each ledger that is to be recovered now sign, one after another:\n  {order}"
    );
    if epoch != chain.epoch() {
        let trust = dir_arg.suggest(&format!("recovery trust {} --key VOTE_KEY", file.display()));
        text += &format!("\nEach member's operator must also make it the trust anchor:\n  {trust}");
    }
    let result = json!({ "file": file, "epoch": epoch, "change": change, "overridden": objections, "silent": silent });
    out.result(&result, text)
}

/// Fails if evidence names one of `members`. Returns the ledgers whose evidence is incomplete.
async fn check_not_convicted(
    members: &[ValidatorEntry],
    survey: &Survey,
    overriding: OverrideArg,
    governance: &GovernanceClient,
) -> Result<Vec<LedgerId>> {
    let observer = Observer::new(&governance.network, &governance.dialer);
    let read = async || {
        let record = observer.evidence().await.ok();
        let offenders = || record.iter().flat_map(|it| &it.summaries).flat_map(|it| &it.validators);
        let is_named =
            |it: &&ValidatorEntry| offenders().any(|named| named.key == it.member.key.to_string());
        let named = comma_separated(members.iter().filter(is_named).map(|it| &it.name));
        let is_silent =
            |it: &LedgerId| record.as_ref().is_none_or(|record| record.silent.contains(it));
        let silent = Vec::from_iter(governance.genesis.ledger_ids().filter(is_silent));
        if silent.is_empty() || !named.is_empty() { Ok(named) } else { Err(silent) }
    };
    let all_answer = governance
        .network
        .present_ledgers()
        .all(|id| survey.holdings.iter().any(|it| it.ledger == id));
    match retry(PROPOSE_TIMEOUT, |_| all_answer && !overriding.is_given, read).await {
        Ok(named) => {
            ensure!(named.is_empty(), "evidence names {named}: a recovery must `--remove` them");
            Ok(Vec::new())
        }
        Err(silent) => Ok(silent),
    }
}
