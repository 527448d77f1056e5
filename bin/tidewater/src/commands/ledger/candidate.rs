//! `tidewater ledger candidate`: creates the keys and configuration of a ledger that is to join, on
//! its operator's host.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tempfile::NamedTempFile;
use tidewater_cli::Output;
use tidewater_deploy::{JoiningLedger, Kind, LedgerPlan, NetworkDir, Placement, ReplicaSettings};
use tidewater_evm::{Anvil, ChainFile};
use tidewater_governance::succession::Succession;
use tidewater_ledger_state::AccountId;
use tidewater_net::{Network, durable_file, versioned_toml};
use tidewater_protocol::{Digest, Encode, LedgerId, VerifyingKey};

use super::opening;
use crate::governance::GovernanceClient;
use crate::placement::placement;
use crate::register_change::LedgerCandidate;

#[derive(clap::Args)]
pub struct CandidateArgs {
    /// A ledger name that has never been used, like madrid
    name: String,
    /// Its kind: reference, postgres, evm or connector
    #[arg(long, default_value_t)]
    kind: Kind,
    /// For postgres, the agent's URL of your own database [default: a new server that `up` runs]
    #[arg(long, value_name = "URL")]
    database: Option<String>,
    /// For connector, its Unix socket: absolute, or relative to the host's directory
    #[arg(long, value_name = "PATH", required_if_eq("kind", "connector"))]
    socket: Option<PathBuf>,
    /// For evm, a chain file that names your own chain [default: a new chain that `up` runs]
    #[arg(long, value_name = "FILE")]
    chain: Option<PathBuf>,
    /// The number that it will have [default: the next free one]
    #[arg(long)]
    number: Option<u16>,
    /// The address at which other nodes reach a replica or the agent. Give one for each. Its metrics use the
    /// next port [default: free ports on loopback]
    #[arg(long, value_name = "HOST:PORT", value_parser = placement, num_args = 1..)]
    address: Vec<Placement>,
    /// Accept that all copies of the ledger are in one failure domain, whose loss ends it
    #[arg(long)]
    single_copy: bool,
    /// The public keys of its governors [default: three from the faucet]
    #[arg(long, value_name = "KEY", num_args = 2..)]
    governors: Option<Vec<VerifyingKey>>,
    /// How many governors must sign an order [default: a majority]
    #[arg(long, value_name = "NUMBER")]
    governor_quorum: Option<u16>,
    /// A file of its genesis accounts' public keys, 32 bytes each [default: from the faucet]
    #[arg(long, value_name = "FILE")]
    account_keys: Option<PathBuf>,
    /// How many genesis accounts the faucet creates
    #[arg(long, value_name = "NUMBER", default_value_t = 1000, conflicts_with = "account_keys")]
    accounts: u64,
    /// The folder that `ledger succeed` wrote, if this is the successor of a ledger that has ended
    #[arg(long, value_name = "FOLDER", conflicts_with = "account_keys")]
    succeeds: Option<PathBuf>,
    /// The public key of a reference successor's suspense account [default: from the faucet]
    #[arg(long, value_name = "KEY", requires = "succeeds")]
    suspense_key: Option<VerifyingKey>,
    /// The public file to write [default: NAME.ledger]
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
}

const DEFAULT_REPLICAS: u16 = 4;

pub async fn run(args: CandidateArgs, dir: &NetworkDir, out: Output) -> Result<ExitCode> {
    GovernanceClient::of(dir).check_anchor().await?;
    let succession = match &args.succeeds {
        Some(path) => Some(opening::read_for(path, &args.name, dir).await?),
        None => None,
    };
    candidate(args, succession, dir, out).map(|()| ExitCode::SUCCESS)
}

/// Writes the opening balances of the reference ledger `id` into its host's folder. Returns
/// a file of its genesis accounts' keys, the balances' digest, and its suspense account.
fn write_opening(
    succession: &(Succession, Digest),
    suspense_key: Option<VerifyingKey>,
    id: LedgerId,
    dir: &NetworkDir,
) -> Result<(NamedTempFile, Digest, Option<AccountId>)> {
    let suspense_key = |number| match suspense_key {
        Some(key) => Ok(key),
        None => Ok(dir.faucet().context("give --suspense-key")?.key(id, number).verifying_key()),
    };
    let (keys, opening) = opening::genesis(succession, dir, id, suspense_key)?;
    let (path, bytes) = (opening_path(id, dir)?, opening.to_bytes());
    durable_file::create_private(&path, &bytes)
        .with_context(|| format!("cannot write {}", path.display()))?;
    let mut file = NamedTempFile::new()?;
    file.write_all(&keys)?;
    Ok((file, Digest::of(&bytes), opening.suspense_account()))
}

fn opening_path(id: LedgerId, dir: &NetworkDir) -> Result<PathBuf> {
    Ok(Network::opening_path(&dir.own_host_or_new()?.network_path(), id))
}

fn candidate(
    args: CandidateArgs,
    succession: Option<(Succession, Digest)>,
    dir: &NetworkDir,
    out: Output,
) -> Result<()> {
    let CandidateArgs { name, governors, governor_quorum, account_keys, accounts, .. } = args;
    let CandidateArgs { kind, database, socket, .. } = args;
    ensure!(database.is_none() || kind == Kind::Postgres, "--database goes with --kind postgres");
    ensure!(socket.is_none() || kind == Kind::Connector, "--socket goes with --kind connector");
    ensure!(args.chain.is_none() || kind == Kind::Evm, "--chain goes with --kind evm");
    let chain = args.chain.as_deref().map(ChainFile::load).transpose()?;
    let is_undeployed = chain.as_ref().is_some_and(|it| it.contracts.is_none());
    if kind == Kind::Evm && chain.is_none() {
        Anvil::find()?;
    }
    let (host, register) = (dir.own_host_or_new()?, dir.network().register());
    ensure!(register.find_ledger(&name).is_none(), "there is a ledger {name} already");
    let path = args.out.unwrap_or_else(|| format!("{name}.ledger").into());
    let file = path.display();
    // A second candidate would take the next number, which the committee cannot admit before this one.
    if let Ok(earlier) = versioned_toml::load::<LedgerCandidate>(&path)
        && earlier.ledger.name == name
        && host.holds_ledger(earlier.number)
        && dir.network().ledger(earlier.number).is_none()
        && args.number.is_none_or(|number| number == earlier.number.0)
    {
        let id = earlier.number;
        bail!(
            "{name} is a candidate already, as ledger {id}, and nothing was changed. Give {file} to whoever proposes it"
        );
    }
    let is_free = |id: &LedgerId| !host.holds_ledger(*id);
    let next = (register.ledger_count() as u16..=u16::MAX).map(LedgerId).find(is_free);
    let id = args.number.map(LedgerId).or(next).context("no number is free")?;
    // A ledger without an address is a trial on this machine, like those of `up`.
    let is_local = args.address.is_empty();
    let placements = match is_local {
        true if !kind.has_replicas() => JoiningLedger::local_placements(1)?,
        true => JoiningLedger::local_placements(DEFAULT_REPLICAS)?,
        false => args.address,
    };
    ensure!(
        dir.network().ledger(id).is_none() && !host.holds_ledger(id),
        "there is a ledger {id} already"
    );
    let (opened, note) = match (&succession, kind) {
        (Some(succession), Kind::Reference) => {
            let (keys, digest, suspense) = write_opening(succession, args.suspense_key, id, dir)?;
            let (file, suspense) = (opening_path(id, dir)?, suspense.unwrap_or_default());
            let note = format!(
                "Its suspense account is {name}/{suspense}. Its opening balances are in {}, which every replica needs. Each backup has a copy.\n",
                file.display()
            );
            (Some((keys, digest)), note)
        }
        (Some(_), Kind::Postgres) => {
            (None, "Give its database the opening balances, with `tidewater ledger post`.\n".into())
        }
        (Some(_), Kind::Connector) => {
            (None, "Its store must have the opening balances before its connector starts.\n".into())
        }
        (Some(_), Kind::Evm) => {
            bail!("a chain cannot be a successor, since it has its own balances")
        }
        (None, _) => {
            // An attempt that failed may have left a successor's balances under this number.
            let path = opening_path(id, dir)?;
            if path.exists() {
                std::fs::remove_file(path)?;
            }
            (None, String::new())
        }
    };
    let account_keys = opened.as_ref().map(|it| it.0.path().into()).or(account_keys);
    let plan = LedgerPlan {
        kind,
        database,
        socket,
        chain,
        single_copy: is_local || args.single_copy,
        governors,
        governor_quorum,
        account_keys,
        ..LedgerPlan::default()
    };
    let settings =
        ReplicaSettings { opening: opened.as_ref().map(|it| it.1), ..Default::default() };
    let joining = JoiningLedger { id, name: name.clone(), plan, accounts, placements, settings };
    let ledger = joining.create_with(dir, |ledger| {
        let text =
            versioned_toml::to_string(&LedgerCandidate { number: id, ledger: ledger.clone() })?;
        crate::output_file::write(&path, text.as_bytes(), |_| {
            versioned_toml::load::<LedgerCandidate>(&path).is_ok()
        })
    })?;
    let candidate = LedgerCandidate { number: id, ledger };
    let mut nodes = kind.nodes(id, candidate.ledger.replicas.len() as u16);
    nodes.retain(|&name| host.config(name).exists());
    let configs = Vec::from_iter(nodes.iter().map(|&name| host.config(name)));
    let start = match host.is_running() {
        true => "`tidewater up` starts its nodes in a moment.".to_owned(),
        false => nodes.iter().fold("Start its nodes now:".to_owned(), |text, &name| {
            let arguments = host.launch(name, "tidewater".as_ref()).args.join(" ".as_ref());
            format!("{text}\n  tidewater {}", arguments.display())
        }),
    };
    let deploy = format!("First deploy its contracts, with `tidewater evm deploy {id}`.\n");
    let start = if is_undeployed { deploy + &start } else { start };
    let text = format!(
        "Created {name}, which will be ledger {id}. Its secret keys are in {}.\n{note}{start}\n\
         They wait until the committee has admitted it. Give {file} to whoever proposes that, for `--add-ledger`.",
        host.folder().join("keys").display(),
    );
    out.result(&json!({ "candidate": candidate, "file": path, "configs": configs }), text)
}
