//! The flags that configure a local network. They take effect when it is created, and must match it
//! on later runs.

use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU64;

use anyhow::{Context, Result, bail};
use clap::value_parser;
use indicatif::HumanCount;
use tidewater_deploy::{Host, Kind, NetworkDir, Shape, Topology};
use tidewater_evm::Anvil;
use tidewater_net::NodeName;
use tidewater_postgres::ServerPrograms;
use tidewater_protocol::Rules;

use super::status_display::StatusDisplay;
use crate::network_dir::NetworkDirArg;

#[derive(clap::Args)]
pub struct LocalNetworkArgs {
    /// The number of ledgers [default: 6]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(2..=256))]
    ledgers: Option<u16>,

    /// The kinds of the first ledgers: reference, postgres, evm, or connector (your own, on a socket).
    /// The others are reference ledgers
    #[arg(long, value_name = "KIND,...", value_delimiter = ',')]
    kinds: Vec<Kind>,

    /// The number of replicas in each reference ledger, and of sealers in each EVM ledger [default: 4]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=64))]
    replicas: Option<u16>,

    /// The number of validators [default: 40]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=1024))]
    validators: Option<u16>,

    /// The number of relayers [default: 3]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(0..=256))]
    relayers: Option<u16>,

    /// The number of funded accounts, over all ledgers. An EVM ledger has at most 1000 [default: 2000000]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..=tidewater_deploy::MAX_ACCOUNTS))]
    accounts: Option<u64>,

    /// The checkpoint interval [default: 40, or longer on a machine with fewer than 20 cores]
    #[arg(long, value_name = "MS")]
    checkpoint_ms: Option<NonZeroU64>,

    /// The delay before a recovery takes effect on a ledger that is not frozen [default: 86400,
    /// or half the handover deadline if that is less]
    #[arg(long, value_name = "SECONDS")]
    recovery_delay: Option<u32>,

    /// How long a removed validator keeps its key for a ledger that has not handed over [default:
    /// 604800]
    #[arg(long, value_name = "SECONDS")]
    handover_deadline: Option<u32>,

    /// The version of the rules under which the network begins [default: the newest]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(2..=i64::from(Rules::NEWEST.0)))]
    rules: Option<u16>,

    /// The address of this machine that the nodes listen on [default: 127.0.0.1]
    #[arg(long, value_name = "IP")]
    listen: Option<IpAddr>,
}

/// The approximate CPU time of one checkpoint of every ledger, in a network of the default size.
const ROUND_CPU_MS: u64 = 300;

/// The shortest checkpoint interval at which checkpoints use at most three eighths of this
/// machine's cores.
fn shortest_interval_ms() -> NonZeroU64 {
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u64);
    NonZeroU64::new(ROUND_CPU_MS * 8 / 3 / cores).unwrap_or(NonZeroU64::MIN)
}

impl LocalNetworkArgs {
    /// Opens the local network in `--dir`, and creates it first if there is none.
    pub fn local_network(
        &self,
        dir_arg: &NetworkDirArg,
        fresh: bool,
        has_archives: bool,
        display: &StatusDisplay,
    ) -> Result<(NetworkDir, Host)> {
        if self.kinds.contains(&Kind::Postgres) {
            ServerPrograms::find()?;
        }
        if self.kinds.contains(&Kind::Evm) {
            Anvil::find()?;
        }
        if let Some(ledgers) = self.ledgers.filter(|&it| usize::from(it) < self.kinds.len()) {
            bail!("--kinds lists {} ledgers, and --ledgers allows {ledgers}", self.kinds.len());
        }
        if NetworkDir::exists(&dir_arg.dir) {
            let dir = dir_arg.open()?;
            let host = dir.local().ok().with_context(|| {
                format!(
                    "{} holds no local network: say which host this is with --host",
                    dir_arg.dir.display()
                )
            })?;
            if !fresh {
                self.check(&dir, &host)?;
                return Ok((dir, host));
            }
            dir.erase()?;
        }
        let ledgers = Shape::default().ledgers.max(self.kinds.len().try_into()?);
        let shape = self.override_defaults(Shape { ledgers, ..Shape::default() });
        display.progress(format!("Generating the keys of {} accounts", HumanCount(shape.accounts)));
        let ip = self.listen.unwrap_or(Ipv4Addr::LOCALHOST.into());
        let mut topology = Topology::local_with_kinds(shape, &self.kinds, ip)?;
        if has_archives {
            topology.add_local_archives(ip)?;
        }
        topology.rules = self.rules.map_or(topology.rules, Rules);
        let parameters = &mut topology.parameters;
        parameters.checkpoint_ms =
            self.checkpoint_ms.unwrap_or(parameters.checkpoint_ms.max(shortest_interval_ms()));
        parameters.handover_deadline_ms =
            self.handover_deadline_ms().unwrap_or(parameters.handover_deadline_ms);
        let default_ms = parameters.recovery_delay_ms.min(parameters.handover_deadline_ms / 2);
        parameters.recovery_delay_ms = self.recovery_delay_ms().unwrap_or(default_ms);
        let dir = tidewater_deploy::init(&topology, &dir_arg.dir)?;
        let host = dir.local()?;
        Ok((dir, host))
    }

    fn recovery_delay_ms(&self) -> Option<u64> {
        self.recovery_delay.map(|seconds| 1000 * u64::from(seconds))
    }

    fn handover_deadline_ms(&self) -> Option<u64> {
        self.handover_deadline.map(|seconds| 1000 * u64::from(seconds))
    }

    fn override_defaults(&self, base: Shape) -> Shape {
        Shape {
            ledgers: self.ledgers.unwrap_or(base.ledgers),
            replicas: self.replicas.unwrap_or(base.replicas),
            validators: self.validators.unwrap_or(base.validators),
            relayers: self.relayers.unwrap_or(base.relayers),
            accounts: self.accounts.unwrap_or(base.accounts),
        }
    }

    fn check(&self, dir: &NetworkDir, host: &Host) -> Result<()> {
        let network_file = dir.network().file();
        let nodes = host.nodes();
        let kind = |ledger| host.kind(NodeName::Replica(ledger, 0));
        let kinds = Vec::from_iter(dir.network().ledgers().map(kind));
        let mut asked_kinds = self.kinds.clone();
        asked_kinds.resize(kinds.len().max(self.kinds.len()), Kind::Reference);
        let reference = network_file.ledgers.iter().zip(&kinds).find(|it| it.1.has_replicas());
        let found = Shape {
            ledgers: network_file.ledgers.len().try_into()?,
            replicas: reference.map_or(self.replicas.unwrap_or(1), |it| it.0.replicas.len() as u16),
            validators: network_file.validators.len().try_into()?,
            relayers: nodes
                .iter()
                .filter(|it| matches!(it, NodeName::Relayer(_)))
                .count()
                .try_into()?,
            accounts: network_file.ledgers.iter().map(|ledger| ledger.accounts).sum(),
        };
        let mut asked = self.override_defaults(found);
        if let Some(share) = self.accounts.map(|all| all.div_ceil(found.ledgers.into())) {
            asked.accounts = kinds.iter().map(|kind| kind.funded_accounts(share)).sum();
        }
        let ip = nodes.iter().find_map(|&name| host.listen(name)).map(|address| address.ip());
        let delay_ms = network_file.parameters.recovery_delay_ms;
        if asked != found
            || !self.kinds.is_empty() && asked_kinds != kinds
            || self.checkpoint_ms.is_some_and(|ms| ms != network_file.parameters.checkpoint_ms)
            || self.recovery_delay_ms().is_some_and(|ms| ms != delay_ms)
            || self
                .handover_deadline_ms()
                .is_some_and(|ms| ms != network_file.parameters.handover_deadline_ms)
            || self.rules.is_some_and(|rules| rules != network_file.rules.0)
            || self.listen.is_some_and(|listen| Some(listen) != ip)
        {
            let Shape { ledgers, replicas, validators, relayers, accounts } = found;
            let kinds = Vec::from_iter(kinds.iter().map(Kind::to_string)).join(",");
            bail!(
                "the network in {} was created with other flags ({ledgers} ledgers of {replicas} replicas, \
                 {validators} validators, {relayers} relayers, {accounts} accounts, --kinds {kinds}). Leave them out to \
                 resume it, add --fresh to replace it, or choose another --dir",
                dir.folder().display(),
            );
        }
        Ok(())
    }
}
