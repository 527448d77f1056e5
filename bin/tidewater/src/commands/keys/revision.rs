//! The commands that replace a ledger's keys (docs/operating/keys.md).
//!
//! A revision is a file that governors pass to each other. Once they have signed it, the validators'
//! operators endorse it with `tidewater committee propose --revision`. Only then has it any effect.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::join_all;
use serde_json::json;
use tidewater_aggregator::{CommitteeChain, Successor, ask_for_successor};
use tidewater_cli::Output;
use tidewater_connector::{SubmitResult, replicas::DEADLINE};
use tidewater_net::keyfile;
use tidewater_protocol::{
    Digest, Genesis, LedgerId, Recovery, Revision, Rules, Signature, SigningKey, Submission,
    VerifyingKey,
};
use tokio::time::{Instant, sleep, timeout};

use super::propose::ProposeArgs;
use crate::connection::{POLL_INTERVAL, with_client};
use crate::consent::ask_to_sign;
use crate::era_recovery::era_recovery;
use crate::governance::{GovernanceClient, TimeoutArg};
use crate::network_dir::NetworkDirArg;
use crate::table::Table;
use crate::undecided::Undecided;
use crate::{names, revision_file};

#[derive(clap::Subcommand)]
pub enum RevisionCommand {
    /// List a ledger's current keys
    List {
        /// The ledger
        ledger: String,
    },
    /// Write a revision, which replaces some of a ledger's keys
    Propose(ProposeArgs),
    /// Show what a revision would change, and which signatures it lacks
    Review {
        /// The revision's file
        file: PathBuf,
    },
    /// Sign a revision as a current governor. A governor who stays accepts it too
    Sign(SignArgs),
    /// Accept a revision as a governor whom it names
    Accept(SignArgs),
    /// Bring an endorsed revision to every ledger, and wait until each has retired the old keys
    Submit {
        /// The revision's file
        file: PathBuf,
        #[command(flatten)]
        wait: TimeoutArg,
    },
}

#[derive(clap::Args)]
pub struct SignArgs {
    /// The revision's file, to which the signature is added
    file: PathBuf,
    /// The governor's key. Give one for each governor that you are
    #[arg(long, value_name = "FILE", required = true, num_args = 1..)]
    key: Vec<PathBuf>,
}

pub fn run(command: RevisionCommand, dir_arg: &NetworkDirArg, out: Output) -> Result<()> {
    with_client(dir_arg, async |dir, _| {
        let governance = GovernanceClient::of(dir);
        let chain = newest_chain(&governance, &command).await?;
        chain.publish_to(dir.network());
        let genesis = chain.current_genesis();
        let ledger = |name: &str| genesis.register.parse_ledger(name);
        let this = Revisions { governance, genesis: &genesis, dir_arg, out };
        match command {
            RevisionCommand::List { ledger: name } => this.list(ledger(&name)?),
            RevisionCommand::Propose(_) if chain.current().rules() == Rules::ONE => bail!(
                "keys can be replaced only under rules 2: switch first, with `tidewater committee propose --rules 2`"
            ),
            RevisionCommand::Propose(args) => this.propose(ledger(&args.ledger)?, &args).await,
            RevisionCommand::Review { file } => {
                this.print(&revision_file::load_next(&file, &genesis)?, &file, true)
            }
            RevisionCommand::Sign(args) => this.sign(&args, true).await,
            RevisionCommand::Accept(args) => this.sign(&args, false).await,
            RevisionCommand::Submit { file, wait } => this.submit(&file, wait).await,
        }
    })
}

/// The chain of committees, from the validators, who know of an endorsement before any ledger does. Only a
/// quorum of them can tell that there is no later one, which a `command` needs unless it submits a known one.
async fn newest_chain(
    governance: &GovernanceClient,
    command: &RevisionCommand,
) -> Result<CommitteeChain> {
    let (GovernanceClient { genesis, dialer, .. }, mut chain) =
        (governance, governance.chain().await?);
    let (wanted, patience) = match command {
        RevisionCommand::Submit { file, wait } => {
            (Some(revision_file::load(file, genesis.network)?.terms), wait.timeout)
        }
        _ => (None, 2 * DEADLINE),
    };
    let deadline = Instant::now() + patience;
    while wanted.as_ref().is_none_or(|it| chain.ring().number(it.ledger) < it.number) {
        match ask_for_successor(genesis, dialer, &mut chain, DEADLINE).await {
            Successor::Decided => {}
            Successor::Undecided => break,
            Successor::Unknown if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            Successor::Unknown => bail!(Undecided(
                "cannot tell which revisions are endorsed, since too few validators answer. Repeating this command is safe".into()
            )),
        }
    }
    Ok(chain)
}

struct Revisions<'a> {
    governance: GovernanceClient,
    /// The genesis with the keys that the newest committee endorses.
    genesis: &'a Genesis,
    dir_arg: &'a NetworkDirArg,
    out: Output,
}

impl Revisions<'_> {
    fn list(&self, ledger: LedgerId) -> Result<()> {
        let (terms, mut table) =
            (self.genesis.terms(ledger)?, Table::new(["holder", "key"]).left_aligned());
        for (role, keys) in [("replica", &terms.keys.replicas), ("governor", &terms.keys.governors)]
        {
            for (index, key) in keys.iter().enumerate() {
                table.row([format!("{role} {index}"), key.to_string()]);
            }
        }
        let (name, number, quorum) =
            (names::ledger(ledger), terms.number, terms.keys.governor_quorum);
        let text = format!(
            "Ledger {name} has the keys of its revision {number}:\n\n{table}\nAn order needs {quorum} governors."
        );
        self.out.result(&terms, text)
    }

    async fn recovery(&self, ledger: LedgerId) -> Result<Option<Recovery>> {
        era_recovery(&self.governance, self.genesis, ledger).await
    }

    /// Whether the governors who ordered `recovery` are retired, and the current terms do not name it.
    fn is_void(&self, recovery: &Recovery) -> bool {
        recovery.verify_order(self.genesis).is_err()
    }

    async fn propose(&self, ledger: LedgerId, args: &ProposeArgs) -> Result<()> {
        ensure!(!args.file.exists(), "{} exists: name a new file", args.file.display());
        let mut terms = args.next_terms(self.genesis, ledger)?;
        let (old, new) = (self.genesis.keys(ledger)?, &terms.keys);
        let digest = |recovery: Recovery| recovery.digest(self.genesis.network);
        if args.confirm_recovery {
            let void = self.recovery(ledger).await?.filter(|it| self.is_void(it));
            terms.recovery = digest(void.context("no revision has voided this ledger's recovery")?);
        } else if (&old.governors, old.governor_quorum) != (&new.governors, new.governor_quorum) {
            match self.recovery(ledger).await {
                // A void one may be a thief's, so it is confirmed only on request.
                Ok(found) => {
                    terms.recovery =
                        found.filter(|it| !self.is_void(it)).map_or(terms.recovery, digest);
                }
                Err(_) => eprintln!(
                    "Warning: the ledger does not answer, and no peer shows a recovery of it. If it has had one, it will need a second revision, with --confirm-recovery."
                ),
            }
        }
        let revision = Revision::new(terms);
        revision_file::save(&revision, self.genesis.network, &args.file)?;
        self.print(&revision, &args.file, true)
    }

    /// Adds each key's acceptance, and if it `approves` also its approval.
    async fn sign(&self, SignArgs { file, key: keys }: &SignArgs, approves: bool) -> Result<()> {
        let (mut revision, network) =
            (revision_file::load_next(file, self.genesis)?, self.genesis.network);
        let Revision { terms, approvals, acceptances } = &mut revision;
        let (current, name) = (self.genesis.terms(terms.ledger)?, names::ledger(terms.ledger));
        // Terms make the recovery that they name valid, whoever signed it.
        ensure!(
            terms.recovery == current.recovery
                || self.recovery(terms.ledger).await?.map(|it| it.digest(network))
                    == Some(terms.recovery),
            "{} names a recovery that did not begin the era of ledger {name}: make a new one",
            file.display()
        );
        for path in keys {
            let (key, path) = (keyfile::read_signing_key(path)?, path.display());
            let has_accepted =
                add(acceptances, &terms.keys.governors, &key, terms.acceptance(network));
            if !approves {
                ensure!(has_accepted, "the revision names no governor with the key in {path}");
            } else if !add(approvals, &current.keys.governors, &key, terms.digest(network)) {
                let advice =
                    if has_accepted { ". A new governor uses `tidewater keys accept`" } else { "" };
                bail!("{path} is not the key of a current governor of ledger {name}{advice}");
            }
        }
        ask_to_sign(&revision_file::describe(&current, terms), self.out)?;
        revision_file::save(&revision, network, file)?;
        self.print(&revision, file, false)
    }

    /// Prints what is to be done next with `revision`.
    fn print(&self, revision: &Revision, file: &Path, with_summary: bool) -> Result<()> {
        let current = self.genesis.terms(revision.terms.ledger)?;
        let is_signed = revision.verify(self.genesis.network, &current).is_ok();
        let (who, command) = match revision.approvals.len() < current.keys.governor_quorum.into() {
            true => ("A current governor signs it", "keys sign FILE --key GOVERNOR_KEY"),
            false if !is_signed => {
                ("A governor whom it names accepts it", "keys accept FILE --key GOVERNOR_KEY")
            }
            false => (
                "It has no effect until the committee endorses it. A validator's operator proposes that",
                "committee propose PROPOSAL --revision FILE",
            ),
        };
        let text = format!(
            "{}{} {who} with\n  {}",
            if with_summary {
                revision_file::describe(&current, &revision.terms)
            } else {
                String::new()
            },
            revision_file::tally(revision, &current),
            self.dir_arg.suggest(&command.replace("FILE", &file.display().to_string()))
        );
        let signers = |all: &[(u16, Signature)]| Vec::from_iter(all.iter().map(|(by, _)| *by));
        let result = json!({
            "file": file, "terms": revision.terms, "is_signed": is_signed,
            "signed_by": signers(&revision.approvals), "accepted_by": signers(&revision.acceptances),
        });
        self.out.result(&result, text)
    }

    async fn submit(&self, file: &Path, wait: TimeoutArg) -> Result<()> {
        let terms = revision_file::load(file, self.genesis.network)?.terms;
        let (ledger, name, number) = (terms.ledger, names::ledger(terms.ledger), terms.number);
        if self.genesis.ring.revisions(ledger).iter().all(|it| it.terms != terms) {
            revision_file::load_signed(file, self.genesis)?;
            let command = format!("committee propose PROPOSAL --revision {}", file.display());
            bail!(
                "no endorsement of this revision is known, so nothing was submitted. A validator's operator proposes it with\n  {}",
                self.dir_arg.suggest(&command)
            );
        }
        let bring = async |to| {
            timeout(wait.timeout, self.bring(ledger, to)).await.is_err().then(|| names::ledger(to))
        };
        let lacking = Vec::from_iter(
            join_all(self.governance.network.present_ledgers().map(bring))
                .await
                .into_iter()
                .flatten(),
        );
        if !lacking.is_empty() {
            return Err(anyhow!(Undecided(format!(
                "cannot tell whether these ledgers still trust the old keys: {}. The relayers keep trying, and repeating this command is safe",
                lacking.join(", ")
            ))));
        }
        if self.recovery(ledger).await.is_ok_and(|it| it.is_some_and(|it| self.is_void(&it))) {
            let command = format!("keys propose REVISION --ledger {name} --confirm-recovery");
            bail!(
                "every ledger has the revision, but retired governors ordered the recovery that began the era of ledger {name}, so its lanes stop. If that recovery is theirs, its governors confirm it in a second revision:\n  {}",
                self.dir_arg.suggest(&command)
            );
        }
        let text = format!(
            "Every ledger has revision {number} of the keys of ledger {name}, and trusts no key that it has retired."
        );
        self.out.result(&json!({ "terms": terms, "in_effect": true }), text)
    }

    /// Submits the proof of the keys of `ledger` until the ledger `to` has them.
    async fn bring(&self, ledger: LedgerId, to: LedgerId) {
        loop {
            if let Ok(history) = self.governance.history(to).await
                && let Some(proof) =
                    self.governance.network.key_proof(ledger, history.epoch(), history.current())
                && self.governance.submit(to, Submission::KeyProof(proof)).await
                    == SubmitResult::Redundant
            {
                return;
            }
            sleep(2 * POLL_INTERVAL).await;
        }
    }
}

/// Adds the signature of `key` on `digest`, if it is one of the `governors`, and returns whether it is.
fn add(
    signatures: &mut Vec<(u16, Signature)>,
    governors: &[VerifyingKey],
    key: &SigningKey,
    digest: Digest,
) -> bool {
    let Some(index) = governors.iter().position(|it| *it == key.verifying_key()) else {
        return false;
    };
    if let Err(place) = signatures.binary_search_by_key(&index, |(by, _)| usize::from(*by)) {
        signatures.insert(place, (index as u16, key.sign_digest(&digest)));
    }
    true
}
