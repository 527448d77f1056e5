//! `tidewater evm actions` and `evm approve`: the owner's part in an action.
//!
//! Both replay the chain's logs, and derive each action from the governors' signed order. So the owner
//! relies on its own node, and on no sealer.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidewater_agent::sealer::{Action, Call, Chain, ReadError, Review, Votes};
use tidewater_cli::Output;
use tidewater_deploy::NetworkDir;
use tidewater_evm::AccountKey;
use tidewater_evm::abi::{Council, Gateway};
use tidewater_evm_sealer::RpcChain;
use tidewater_net::NodeName;
use tidewater_protocol::{Deadline, LedgerId, quorum};
use tokio::time::{Instant, sleep, timeout};

use super::action_text::describe_call;
use crate::commands::limits::describe_deadline;
use crate::connection::{POLL_INTERVAL, with_client};
use crate::consent::ask_to_sign;
use crate::governance::TimeoutArg;
use crate::network_dir::NetworkDirArg;
use crate::{evm_ledger, names};

/// How often a read of the chain may fail before the command does.
const READ_ATTEMPTS: usize = 5;
const NOTHING_WAITS: &str = "No action waits for the owner.";

#[derive(clap::Args)]
pub struct ListArgs {
    /// The ledger's name or number
    ledger: String,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: ListArgs,
    /// The hashes of the actions, as `evm actions` prints them
    #[arg(value_name = "HASH", required_unless_present = "all")]
    hashes: Vec<String>,
    /// Approve every action that waits, also one that lifts a stop
    #[arg(long, conflicts_with = "hashes")]
    all: bool,
    /// The key of the owner's account [default: that of a local chain]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    #[command(flatten)]
    wait: TimeoutArg,
}

pub fn list(ListArgs { ledger, dir_arg }: ListArgs, out: Output) -> Result<()> {
    with_client(&dir_arg, async |dir, _| {
        let ledger = dir.network().register().parse_ledger(&ledger)?;
        let chain = RpcChain::new(evm_ledger::connect(dir, ledger).await?, None)?;
        let waiting = Reviewer::open(dir, ledger, chain)?.waiting().await?;
        let approve = dir_arg.suggest(&format!("evm approve {} HASH", names::ledger(ledger)));
        let text = match waiting.is_empty() {
            true => NOTHING_WAITS.into(),
            false => format!("{}\nThe owner approves one with `{approve}`.", describe(&waiting)),
        };
        out.result(&json!({ "actions": Vec::from_iter(waiting.iter().map(Waiting::fields)) }), text)
    })
}

pub fn run(Args { target, hashes, all, key, wait }: Args, out: Output) -> Result<()> {
    with_client(&target.dir_arg, async |dir, _| {
        let ledger = dir.network().register().parse_ledger(&target.ledger)?;
        let mut reviewer = Reviewer::open(dir, ledger, owners_chain(dir, ledger, key).await?)?;
        let waiting = reviewer.waiting().await?;
        let chosen = if all { waiting } else { select(waiting, &hashes)? };
        if chosen.is_empty() {
            return out.result(&json!({ "executed": [] }), NOTHING_WAITS);
        }
        check_no_rivals(&chosen)?;
        ask_to_sign(&describe(&chosen), out)?;
        let deadline = Instant::now() + wait.timeout;
        for Waiting { action, votes, .. } in chosen.iter().filter(|it| !it.votes.has_owner) {
            let vote = timeout(wait.timeout, reviewer.chain.post(Call::Vote(action.clone())));
            let unknown =
                || format!("cannot tell whether the chain has the vote for 0x{}", votes.hash);
            vote.await.with_context(unknown)??;
        }
        for approved in &chosen {
            reviewer.await_execution(approved, deadline).await?;
        }
        let executed = Vec::from_iter(chosen.iter().map(Waiting::hash));
        let them = if executed.len() == 1 { "it" } else { "them" };
        out.result(&json!({ "executed": executed }), format!("The chain has executed {them}."))
    })
}

/// Connects with the key in `file`, which must be the owner's.
async fn owners_chain(
    dir: &NetworkDir,
    ledger: LedgerId,
    file: Option<PathBuf>,
) -> Result<RpcChain> {
    let node = evm_ledger::connect(dir, ledger).await?;
    let key = match file {
        Some(file) => AccountKey::read(&file)?,
        None => {
            dir.account_key(NodeName::Chain(ledger))?.context("give the owner's key with --key")?
        }
    };
    let council = node.view(node.file().deployed()?.gateway, Gateway::councilCall {}).await?;
    let (owner, account) = (node.view(council, Council::ownerCall {}).await?, key.address());
    ensure!(
        owner == account,
        "that key's account is {account}, and the owner is {owner}. An owner that is a contract calls `vote(HASH)` on {council}"
    );
    Ok(RpcChain::new(node, Some(key))?)
}

fn select(mut waiting: Vec<Waiting>, hashes: &[String]) -> Result<Vec<Waiting>> {
    let names = |hash: &str, it: &Waiting| {
        hash.trim_start_matches("0x").eq_ignore_ascii_case(&it.votes.hash.to_string())
    };
    for hash in hashes {
        ensure!(
            waiting.iter().any(|it| names(hash, it)),
            "{hash} is not an action that waits, so nothing was approved. It has been executed, or no valid order calls for it"
        );
    }
    waiting.retain(|it| hashes.iter().any(|hash| names(hash, it)));
    Ok(waiting)
}

/// Only one of two rivals can take effect, and the owner must be the one who chooses it.
fn check_no_rivals(chosen: &[Waiting]) -> Result<()> {
    for (index, one) in chosen.iter().enumerate() {
        let rival = chosen[..index].iter().find(|it| it.action.is_rival_of(&one.action));
        ensure!(
            rival.is_none(),
            "{} and {} concern the same lane, so nothing was approved. Approve one, and then list the actions again",
            rival.map(Waiting::hash).unwrap_or_default(),
            one.hash()
        );
    }
    Ok(())
}

/// An action that needs the owner.
struct Waiting {
    action: Action,
    votes: Votes,
    /// How many sealers must vote.
    needed: usize,
    /// Each call in words.
    calls: Vec<String>,
}

impl Waiting {
    fn hash(&self) -> String {
        format!("0x{}", self.votes.hash)
    }

    fn fields(&self) -> Value {
        json!({
            "hash": self.hash(), "peers": self.action.lanes, "nonce": self.action.nonce, "calls": self.calls,
            "deadline_ms": self.action.split_deadline().0,
            "sealers": self.votes.sealers, "needed": self.needed, "approved": self.votes.has_owner,
        })
    }
}

fn describe(waiting: &[Waiting]) -> String {
    let each = waiting.iter().map(|it| {
        let (hash, sealers, needed, calls) = (it.hash(), it.votes.sealers, it.needed, it.calls.join("\n  "));
        let approved = format!("The owner has approved it. It has {sealers} of the {needed} sealers' votes that it needs.\n");
        let deadline = it.action.split_deadline().0.map(|it| describe_deadline(Deadline(Some(it))) + "\n");
        format!("Action {hash} will:\n  {calls}\n{}{}", deadline.unwrap_or_default(), if it.votes.has_owner { &approved } else { "" })
    });
    Vec::from_iter(each).join("\n")
}

/// A replay of one ledger's chain, which is kept in a file between runs.
struct Reviewer {
    chain: RpcChain,
    review: Review,
    cache: PathBuf,
    needed: usize,
}

impl Reviewer {
    fn open(dir: &NetworkDir, ledger: LedgerId, chain: RpcChain) -> Result<Self> {
        let (network, deployment) = (dir.network(), chain.deployment().digest());
        let admission = network.admission(ledger).context("that ledger has not been admitted")?;
        let config = tidewater_agent::host_config(network, ledger, admission, deployment);
        let cache = dir.folder().join(format!("chain-{ledger}.review"));
        let needed = quorum(network.replicas(ledger).len());
        Ok(Self { chain, review: Review::load(config, &cache), cache, needed })
    }

    async fn due_actions(&mut self) -> Result<Vec<Action>> {
        let mut attempts = 1..READ_ATTEMPTS;
        loop {
            match self.review.due_actions(&self.chain).await {
                Err(ReadError::Node(_)) if attempts.next().is_some() => sleep(POLL_INTERVAL).await,
                Err(ReadError::Halt(error)) => {
                    _ = std::fs::remove_file(&self.cache);
                    return Err(error).context("cannot replay the chain as a sealer would");
                }
                due => return Ok(due?),
            }
        }
    }

    async fn waiting(&mut self) -> Result<Vec<Waiting>> {
        let (due, mut waiting) = (self.due_actions().await?, Vec::new());
        // Without the file, the next run only takes longer.
        _ = self.review.save(&self.cache);
        let register = self.review.host().register();
        for action in due.into_iter().filter(Action::needs_owner) {
            let (deadline, calls) = action.split_deadline();
            if deadline.is_some() {
                let ledger = names::ledger(self.review.host().config().ledger);
                self.chain.gateway_version().await.with_context(|| {
                    format!("an order waits, and needs this release's gateway. If you have not yet, run `tidewater evm upgrade {ledger}`")
                })?;
            }
            let mut calls = Vec::from_iter(calls.iter().map(|it| describe_call(register, it)));
            if calls.is_empty() {
                calls.push("pass over messages of a closed lane that make no claim".into());
            }
            let votes = self.chain.votes(&action).await?;
            waiting.push(Waiting { action, votes, needed: self.needed, calls });
        }
        Ok(waiting)
    }

    async fn await_execution(&mut self, approved: &Waiting, deadline: Instant) -> Result<()> {
        let hash = approved.hash();
        let unknown = || {
            format!("cannot tell whether the chain will execute {hash}, which has the owner's vote")
        };
        let mut missing_since = None;
        loop {
            let due = self.due_actions().await.with_context(unknown)?;
            if self.review.executed().contains(&approved.action) {
                return Ok(());
            }
            // A node that is making a block may show its state before its logs, which may hold the action.
            let height = self.review.host().header().height;
            missing_since =
                missing_since.or(Some(height)).filter(|_| !due.contains(&approved.action));
            ensure!(
                missing_since.is_none_or(|it| it == height),
                "{hash} has not been executed, and is no longer due: list the actions again"
            );
            ensure!(Instant::now() < deadline, "{}: it waits for the sealers", unknown());
            sleep(POLL_INTERVAL).await;
        }
    }
}
