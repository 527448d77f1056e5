//! `tidewater upgrade`: checks that this release can continue every node of a stopped host, and only
//! then converts their data. No node converts anything by itself, so until then the earlier release
//! still runs on it.

mod failure_domains;
mod next_steps;
mod privacy;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewater_agent::CheckedAgent;
use tidewater_cli::{Output, block_on};
use tidewater_connector::api::socket;
use tidewater_deploy::{Host, Kind};
use tidewater_ledger_node::CheckedReplica;
use tidewater_net::{Network, NodeName};
use tidewater_postgres::{Login, ReplayConnector, try_migrations};
use tidewater_protocol::{CommitteeChange, Digest, Height, LedgerId};
use tidewater_validator::ConvertedLog;

use super::postgres::read_url_file;
use crate::network_dir::NetworkDirArg;

#[derive(clap::Args)]
pub struct Args {
    // Shows that every host can be upgraded while the earlier release can still run. It gains
    // nothing that could be measured. It is off because the command's job is to convert. Turn it
    // on for the first run on each host. See journal/bugs/bug-safety-20.md.
    /// Only check, and change nothing. Do this on every host before you upgrade any
    #[arg(long)]
    check: bool,

    /// The host, in a network that `tidewater init` created
    #[arg(long, value_name = "NAME")]
    host: Option<String>,

    /// Leave out a ledger that cannot be upgraded. Its data stays as it is: see docs/operating/succession.md
    #[arg(long, value_name = "LEDGER", num_args = 1..)]
    without: Vec<String>,

    /// Require TLS to the agents' databases, and trust only the certificate authorities in this PEM file
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

/// A node that has passed its check, with what is left to convert.
enum Checked {
    Replica(Box<CheckedReplica>),
    Agent(CheckedAgent),
    /// A validator may have decided on a change that no ledger has yet.
    Validator(Option<ConvertedLog>, Vec<CommitteeChange>),
    Database(LedgerId),
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    let dir = args.dir_arg.open()?;
    let host = args.host.as_ref().map_or_else(|| dir.own_host(), |name| dir.host(name))?;
    let _lock = host.lock()?;
    let (mut passed, mut problems) = (Vec::new(), Vec::new());
    let ended = args.without.iter().map(|it| parse_ledger(dir.network(), it));
    let ended = ended.collect::<Result<Vec<_>>>()?;
    for id in &ended {
        ensure!(
            host.holds_ledger(*id),
            "this host has no node of ledger {id}, which --without names"
        );
    }
    let has_ended = |name: &NodeName| match name {
        NodeName::Replica(id, _) | NodeName::Database(id) | NodeName::Chain(id) => {
            ended.contains(id)
        }
        _ => false,
    };
    for name in host.nodes().into_iter().filter(|it| !has_ended(it)) {
        match check(&host, name, dir.network(), &args) {
            Ok(checked) => passed.extend(checked.map(|it| (name, it))),
            Err(error) => problems.push(format!("{name}: {error:#}")),
        }
    }
    problems.extend(failure_domains::check(&host, dir.network(), &ended)?);
    problems.extend(privacy::check(&host)?);
    ensure!(
        problems.is_empty(),
        "this host cannot be upgraded yet, and nothing was changed:\n{}",
        problems.join("\n")
    );

    let later = passed.iter().flat_map(|(_, it)| it.changes()).filter(|it| it.attempt != 0);
    let earlier_changes =
        BTreeSet::from_iter(later.map(|it| it.proposal.digest(dir.network().id())));
    let mut lines =
        Vec::from_iter(passed.iter().map(|(name, it)| format!("{name}: {}", it.summary())));
    let names = Vec::from_iter(passed.iter().map(|(name, _)| *name));
    let began_under_first = dir.network().file().rules.is_first();
    let mut changes = passed.iter().flat_map(|(_, it)| it.changes());
    let needs_switch =
        began_under_first && changes.all(|it| it.proposal.next.new_rules().is_first());
    let steps = next_steps::of(&host, needs_switch, &ended, &args.dir_arg);
    let guessable = guessable_heights(&passed);
    lines.extend(began_under_first.then(|| privacy::guessable(guessable.clone().into_iter())));
    if args.check {
        lines.push("This host can be upgraded. Nothing was changed.".into());
    } else {
        // This comes first, since a repeat after a crash does not read the converted stores.
        for file in [dir.network_path(), host.network_path()] {
            list_changes(&file, &earlier_changes)?;
        }
        // A database's conversion is the likeliest to fail, so it precedes the others.
        passed.sort_by_key(|(_, it)| !matches!(it, Checked::Database(_)));
        for (name, checked) in passed {
            checked
                .convert(&host)
                .with_context(|| format!("cannot convert {name}: run this again"))?;
        }
        // These come last, so that the earlier release still runs if the first database fails.
        for name in host.nodes().into_iter().filter(has_ended) {
            host.retire(name)?;
            lines.push(format!("{name}: is left out, and its file now ends in `.ended`"));
        }
        failure_domains::declare_local_network(&host)?;
        lines.push("This host is upgraded. Start it once every host is.".into());
        lines.extend(
            steps.iter().map(|it| format!("{}:\n  {}", it.reason, it.commands.join("\n  "))),
        );
    }
    if !earlier_changes.is_empty() {
        lines.push(format!(
            "After the upgrade, every other copy of network.toml needs this as its second line:\n\
             earlier_changes = {}",
            json!(earlier_changes)
        ));
    }
    let result = json!({
        "upgraded": !args.check, "nodes": names, "earlier_changes": earlier_changes,
        "guessable": Vec::from_iter(guessable.iter().map(|(id, it)| json!({ "ledger": id, "up_to": it }))),
        "next": Vec::from_iter(steps.iter().flat_map(|it| &it.commands)),
    });
    out.result(&result, lines.join("\n"))?;
    Ok(ExitCode::SUCCESS)
}

/// A stopped host knows a ledger that has joined only by its number.
fn parse_ledger(network: &Network, text: &str) -> Result<LedgerId> {
    Ok(text.parse().map(LedgerId).or_else(|_| network.register().parse_ledger(text))?)
}

/// The last height under rules 1 of each ledger that has one.
fn guessable_heights(passed: &[(NodeName, Checked)]) -> BTreeMap<LedgerId, Height> {
    let mut heights = BTreeMap::<LedgerId, Height>::new();
    for node in passed {
        let (id, height) = match node {
            (NodeName::Replica(id, _), Checked::Replica(it)) => (id, it.last_of_rules_1),
            (NodeName::Replica(id, _), Checked::Agent(it)) => (id, it.last_of_rules_1),
            _ => continue,
        };
        let last = heights.entry(*id).or_default();
        *last = height.max(*last);
    }
    heights.retain(|_, last| last.0 > 0);
    heights
}

/// Checks one node. Returns `None` if it has nothing of an earlier release.
fn check(host: &Host, name: NodeName, network: &Network, args: &Args) -> Result<Option<Checked>> {
    Ok(match name {
        NodeName::Replica(..) if host.kind(name) == Kind::Reference => {
            let checked =
                tidewater_ledger_node::Config::load(&host.config(name))?.check_upgrade()?;
            checked.is_earlier().then(|| Checked::Replica(checked.into()))
        }
        NodeName::Replica(..) if host.kind(name) == Kind::Evm => None,
        NodeName::Replica(ledger, _) => {
            Some(Checked::Agent(check_agent(host, name, ledger, args)?))
        }
        NodeName::Validator(_) => {
            let config = tidewater_validator::Config::load(host.config(name))?;
            let path = config.log_path();
            let log = ConvertedLog::read(&path, network.genesis());
            let log = log.with_context(|| path.display().to_string())?;
            Some(Checked::Validator(log, config.recorded_changes(network.genesis())?))
        }
        NodeName::Database(ledger) => {
            let is_earlier = host.data(name).exists() && host.database(ledger)?.is_outdated();
            if is_earlier {
                let database = host.database(ledger)?.database(Login::Owner)?;
                host.with_database(ledger, try_migrations(&database))?
                    .context("its schema cannot be upgraded")?;
            }
            is_earlier.then_some(Checked::Database(ledger))
        }
        NodeName::Relayer(_) | NodeName::Chain(_) | NodeName::Archive(_) => None,
    })
}

fn check_agent(host: &Host, name: NodeName, ledger: LedgerId, args: &Args) -> Result<CheckedAgent> {
    let config = tidewater_agent::Config::load(&host.config(name))?;
    let is_own_server = host.databases().contains(&ledger);
    let replay = async {
        let connector: Arc<dyn tidewater_connector::api::Connector> = match &config.connector {
            Some(path) => Arc::new(socket::connect(path.clone())),
            // An interrupted upgrade may have changed the agent's login, but never the owner's.
            None if is_own_server => {
                let database = host.database(ledger)?.database(Login::Owner)?;
                Arc::new(ReplayConnector::connect(&database).await?)
            }
            None => {
                let database = read_url_file(&host.url_file(ledger), args.ca_file.clone())?;
                Arc::new(ReplayConnector::connect(&database).await?)
            }
        };
        Ok(tidewater_agent::check_upgrade(&config, connector).await?)
    };
    if !is_own_server {
        block_on(replay)
    } else if host.data(NodeName::Database(ledger)).exists() {
        host.with_database(ledger, replay)?
    } else {
        Ok(CheckedAgent::default())
    }
}

impl Checked {
    fn changes(&self) -> &[CommitteeChange] {
        match self {
            Self::Replica(replica) => &replica.changes,
            Self::Agent(agent) => &agent.changes,
            Self::Validator(_, changes) => changes,
            Self::Database(_) => &[],
        }
    }

    fn summary(&self) -> String {
        match self {
            Self::Replica(replica) => match replica.snapshot {
                Some(height) => format!("its blocks after height {height} have the same results"),
                None => "its log is intact".into(),
            },
            Self::Agent(_) => "its steps can be replayed".into(),
            Self::Validator(..) => "its votes can be kept".into(),
            Self::Database(_) => "its schema is an earlier release's".into(),
        }
    }

    fn convert(self, host: &Host) -> Result<()> {
        match self {
            Self::Replica(replica) => replica.upgrade()?,
            Self::Agent(_) => {}
            Self::Validator(log, _) => log.map_or(Ok(()), ConvertedLog::save)?,
            Self::Database(ledger) => host.upgrade_database(ledger)?,
        }
        Ok(())
    }
}

/// Adds `changes` to the network file at `path`, unless it lists them.
fn list_changes(path: &Path, changes: &BTreeSet<Digest>) -> Result<()> {
    let mut file = Network::load(path)?.file().clone();
    let missing = Vec::from_iter(changes.iter().filter(|it| !file.earlier_changes.contains(it)));
    if !missing.is_empty() {
        file.earlier_changes.extend(missing);
        Network::new(file)?.save(path)?;
    }
    Ok(())
}
