//! A network's topology: its nodes, their hosts and their addresses. A local network has one host.

mod file;
mod kind;
mod names;

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU64;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tidewater_evm::ChainFile;
use tidewater_net::{NodeName, Parameters};
use tidewater_protocol::{
    AccountAddress, AssetInfo, EntryLimits, LedgerId, LedgerInfo, MAX_LEDGERS, Rules, VerifyingKey,
};

pub use self::kind::Kind;
pub use self::names::Names;
use crate::error::{Error, Result};
use crate::failure_domains::check_failure_domains;
use crate::node_keys::PublicKeys;
use crate::ports;

/// The name of a local network's one host.
pub const LOCAL: &str = "local";

/// The checkpoint interval of a local network that has no reference ledger. An agent's checkpoint
/// needs no consensus, and its senders wait for two of them.
const AGENTS_CHECKPOINT_MS: NonZeroU64 = NonZeroU64::new(20).unwrap();

/// In a round every validator verifies a header of every ledger. The default checkpoint interval
/// keeps those within this many in a millisecond, up to the longest interval.
const HEADERS_PER_MS: u64 = 10;
/// The longest default checkpoint interval, with which a payment still takes well under a second.
const LONGEST_CHECKPOINT_MS: u64 = 250;

/// The most funded accounts that a network begins with. Their keys are made in memory.
pub const MAX_ACCOUNTS: u64 = 100_000_000;

/// The rules under which a new network begins, unless its topology names others.
pub const DEFAULT_RULES: Rules = Rules::NEWEST;

/// The size of a network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Shape {
    /// The number of ledgers.
    pub ledgers: u16,
    /// The number of replicas in each reference ledger, and of sealers in each EVM ledger.
    pub replicas: u16,
    /// The number of validators.
    pub validators: u16,
    /// The number of relayers.
    pub relayers: u16,
    /// The total number of funded accounts. Each ledger has an equal share, rounded up.
    pub accounts: u64,
}

impl Default for Shape {
    fn default() -> Self {
        Self { ledgers: 6, replicas: 4, validators: 40, relayers: 3, accounts: 2_000_000 }
    }
}

impl Shape {
    /// Every node, if the first ledgers are of these `kinds` and the others are reference ledgers.
    pub fn nodes(self, kinds: &[Kind]) -> Vec<NodeName> {
        let kind = |id: u16| kinds.get(usize::from(id)).copied().unwrap_or_default();
        let of = |id| kind(id).nodes(LedgerId(id), self.replicas);
        let validators = (0..self.validators).map(NodeName::Validator);
        let relayers = (0..self.relayers).map(NodeName::Relayer);
        (0..self.ledgers).flat_map(of).chain(validators).chain(relayers).collect()
    }
}

/// The specification of a network that [`init`](crate::init()) creates.
#[derive(Clone, Debug)]
pub struct Topology {
    /// The rules under which the network begins.
    pub rules: Rules,
    /// The hosts, one for each machine.
    pub hosts: Vec<HostPlan>,
    /// The ledgers whose operators supply their own keys. The others get theirs from the faucet.
    pub ledgers: BTreeMap<LedgerId, LedgerPlan>,
    /// The assets. If there are none, the network gets [`AssetInfo::defaults`], which have no
    /// home unless there is a reference ledger.
    pub assets: Vec<AssetPlan>,
    /// The total number of funded accounts. Each ledger has an equal share, rounded up.
    pub accounts: u64,
    /// The network's protocol parameters.
    pub parameters: Parameters,
    /// How long replicas keep acknowledged messages. `None` selects the replicas' default.
    pub retention_s: Option<u64>,
    /// How much longer replicas keep the tree nodes for consistency proofs. `None` selects their
    /// default.
    pub proof_retention_s: Option<u64>,
    /// How many bytes of the newest history they keep in any case, if not their share of the disk.
    pub keep_bytes: Option<u64>,
    /// Identity keys to list with the relayers' keys, so that nodes serve their holders separately
    /// from unauthenticated clients.
    pub listed: Vec<VerifyingKey>,
    /// Whether anybody may read every ledger, those that join later included.
    pub open: bool,
    /// Whether replicas record when each block became final and was stored.
    pub timings: bool,
    /// Whether every reference ledger may have all its copies in one failure domain.
    pub single_copy: bool,
}

/// One host in a topology.
#[derive(Clone, Debug)]
pub struct HostPlan {
    /// The host's name, which is also the name of its directory.
    pub name: String,
    /// The host's nodes and their addresses.
    pub nodes: BTreeMap<NodeName, Placement>,
    /// The nodes' public keys, if the host's operator generated the secret keys.
    pub public_keys: Option<PublicKeys>,
}

/// One node's addresses.
#[derive(Clone, Debug)]
pub struct Placement {
    /// The address that other nodes dial, as `host:port`.
    pub address: String,
    /// The address that the node binds. A relayer does not use it.
    pub listen: SocketAddr,
    /// The address of the node's metrics endpoint.
    pub metrics: SocketAddr,
    /// The folder of a replica's mirror, if it has one.
    pub mirror: Option<PathBuf>,
}

/// The keys and settings that a ledger's operator may supply.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerPlan {
    /// The ledger's name. The default is [`LedgerInfo::default_name`].
    pub name: Option<String>,
    /// The software that runs the ledger.
    #[serde(default)]
    pub kind: Kind,
    /// The URL of an existing PostgreSQL database. Without it, the agent's host runs `database/N`.
    pub database: Option<String>,
    /// The Unix socket of a third party's connector, on the agent's host.
    pub socket: Option<PathBuf>,
    /// An existing EVM chain. Without it, the sealers' host runs `chain/N`.
    pub chain: Option<ChainFile>,
    /// Whether the ledger may have all its copies in one failure domain.
    #[serde(default)]
    pub single_copy: bool,
    /// How many funded accounts the ledger opens with. The default is an equal share of all.
    pub accounts: Option<u64>,
    /// The ledger's own value for [`Parameters::max_clock_skew_ms`].
    pub max_clock_skew_ms: Option<u64>,
    /// The governors' public keys.
    pub governors: Option<Vec<VerifyingKey>>,
    /// The number of governors who must sign. The default is a majority.
    pub governor_quorum: Option<u16>,
    /// Whether anybody may read all that the ledger holds.
    #[serde(default)]
    pub open: bool,
    /// The ledger's own keys besides its replicas' and governors', such as its gateways'.
    #[serde(default)]
    pub readers: Vec<VerifyingKey>,
    /// The relayers that may read only its messages to one destination, by that destination's name.
    #[serde(default)]
    pub relayers: BTreeMap<String, Vec<VerifyingKey>>,
    /// A file of the genesis accounts' public keys, 32 bytes each.
    pub account_keys: Option<PathBuf>,
    /// Names for genesis accounts, such as IBANs: each account's number, by name.
    #[serde(default)]
    pub addresses: BTreeMap<AccountAddress, u64>,
    /// The longest reference, notice or call input that the ledger accepts. The default is 1 MiB.
    pub max_payload: Option<u32>,
    /// The limits on the lanes into the ledger. The default depends on its kind.
    pub limits: Option<EntryLimits>,
}

/// An asset that the network starts with.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AssetPlan {
    /// The asset's name.
    pub name: String,
    /// The name of its home ledger, if it has one.
    pub home: Option<String>,
    /// How many decimal places its smallest unit has.
    pub decimals: u8,
}

impl Topology {
    /// A network on this machine. Its ports are free, and reserved until this process ends.
    /// It is open on a loopback address, and private on any other.
    pub fn local(shape: Shape, ip: IpAddr) -> Result<Self> {
        Self::local_with_kinds(shape, &[], ip)
    }

    /// Like [`Self::local`], with the first ledgers of these `kinds`.
    pub fn local_with_kinds(shape: Shape, kinds: &[Kind], ip: IpAddr) -> Result<Self> {
        let plan = |(id, &kind): (u16, &Kind)| {
            let socket =
                (kind == Kind::Connector).then(|| format!("sockets/ledger-{id}.sock").into());
            (LedgerId(id), LedgerPlan { kind, socket, single_copy: true, ..LedgerPlan::default() })
        };
        let names = shape.nodes(kinds);
        let place = |(name, mut placement): (NodeName, Placement)| {
            if let NodeName::Database(_) | NodeName::Chain(_) = name {
                placement.listen.set_ip(Ipv4Addr::LOCALHOST.into());
            }
            (name, placement)
        };
        let nodes =
            names.iter().copied().zip(Placement::free(ip, names.len())?).map(place).collect();
        let mut parameters = Parameters::default();
        if kinds.len() == usize::from(shape.ledgers) && !kinds.contains(&Kind::Reference) {
            parameters.checkpoint_ms = AGENTS_CHECKPOINT_MS;
        }
        let mut topology = Self {
            rules: DEFAULT_RULES,
            hosts: vec![HostPlan { name: LOCAL.into(), nodes, public_keys: None }],
            ledgers: (0..).zip(kinds).map(plan).collect(),
            assets: Vec::new(),
            accounts: shape.accounts,
            parameters,
            retention_s: None,
            proof_retention_s: None,
            keep_bytes: None,
            listed: Vec::new(),
            open: ip.is_loopback(),
            timings: false,
            single_copy: true,
        };
        topology.check().map_err(Error::Invalid)?;
        topology.fit_checkpoint_interval();
        Ok(topology)
    }

    /// Gives each ledger of a local network an archive, on free ports of `ip`.
    pub fn add_local_archives(&mut self, ip: IpAddr) -> Result<()> {
        let names = Vec::from_iter(self.ledger_ids().into_iter().map(NodeName::Archive));
        let placements = Placement::free(ip, names.len())?;
        self.hosts[0].nodes.extend(names.into_iter().zip(placements));
        Ok(())
    }

    /// Lengthens the default checkpoint interval as far as the network's size needs.
    fn fit_checkpoint_interval(&mut self) {
        let validators = self.nodes().into_keys().filter(|it| matches!(it, NodeName::Validator(_)));
        let headers = (validators.count() * self.ledger_ids().len()) as u64;
        let needed_ms = (headers / HEADERS_PER_MS).next_multiple_of(10).min(LONGEST_CHECKPOINT_MS);
        let interval = &mut self.parameters.checkpoint_ms;
        *interval = NonZeroU64::new(needed_ms).map_or(*interval, |it| it.max(*interval));
    }

    /// Every node with its addresses, in order.
    pub fn nodes(&self) -> BTreeMap<NodeName, &Placement> {
        self.hosts
            .iter()
            .flat_map(|host| &host.nodes)
            .map(|(&name, placement)| (name, placement))
            .collect()
    }

    /// The ledgers' ids, in order.
    pub fn ledger_ids(&self) -> Vec<LedgerId> {
        let of = |name| if let NodeName::Replica(id, 0) = name { Some(id) } else { None };
        self.nodes().into_keys().filter_map(of).collect()
    }

    /// The settings of `ledger`.
    pub fn ledger(&self, ledger: LedgerId) -> LedgerPlan {
        let mut plan = self.ledgers.get(&ledger).cloned().unwrap_or_default();
        plan.single_copy |= self.single_copy && plan.kind == Kind::Reference;
        plan
    }

    /// The name of `ledger`.
    pub fn ledger_name(&self, ledger: LedgerId) -> String {
        let chosen = self.ledgers.get(&ledger).and_then(|plan| plan.name.clone());
        chosen.unwrap_or_else(|| LedgerInfo::default_name(ledger))
    }

    /// The assets' entries in the register.
    pub(crate) fn assets(&self) -> Result<Vec<AssetInfo>> {
        let ledgers = self.ledger_ids();
        if self.assets.is_empty() {
            // Owners of their own books hold money that no home has locked.
            let has_homes = ledgers.iter().any(|it| self.ledger(*it).kind == Kind::Reference);
            let entry = |it: AssetInfo| AssetInfo { home: it.home.filter(|_| has_homes), ..it };
            return Ok(AssetInfo::defaults(ledgers.len() as u16).into_iter().map(entry).collect());
        }
        let entry = |AssetPlan { name, home, decimals }: &AssetPlan| {
            let find = |home: &String| {
                let is_home =
                    |id: &LedgerId| self.ledger_name(*id) == *home || id.to_string() == *home;
                let unknown = || Error::Invalid(format!("{name}'s home, {home}, is not a ledger"));
                ledgers.iter().copied().find(is_home).ok_or_else(unknown)
            };
            let home = home.as_ref().map(find).transpose()?;
            Ok(AssetInfo { name: name.clone(), home, decimals: *decimals })
        };
        self.assets.iter().map(entry).collect()
    }

    fn check(&self) -> std::result::Result<(), String> {
        let nodes = self.nodes();
        for &name in nodes.keys() {
            let before = match name {
                NodeName::Replica(LedgerId(id @ 1..), 0) => NodeName::Replica(LedgerId(id - 1), 0),
                NodeName::Replica(id, index @ 1..) => NodeName::Replica(id, index - 1),
                NodeName::Validator(number @ 1..) => NodeName::Validator(number - 1),
                NodeName::Archive(id) => NodeName::Replica(id, 0),
                _ => continue,
            };
            if !nodes.contains_key(&before) {
                return Err(format!(
                    "there is a {name} but no {before}: assign that node to a host too"
                ));
            }
        }
        let ledgers = self.ledger_ids();
        if let Some(stray) = self.ledgers.keys().find(|id| !ledgers.contains(id)) {
            return Err(format!("ledger {stray} has settings but no replica or agent"));
        }
        for (id, plan) in &self.ledgers {
            let is_ledger = |name: &String| ledgers.iter().any(|it| self.ledger_name(*it) == *name);
            if let Some(name) = plan.relayers.keys().find(|name| !is_ledger(name)) {
                return Err(format!(
                    "ledger {id} lists relayers to {name}, which is no ledger's name"
                ));
            }
            if self.open && !(plan.readers.is_empty() && plan.relayers.is_empty()) {
                return Err(format!(
                    "ledger {id} lists who may read it, but `open = true` lets anybody: remove one"
                ));
            }
        }
        for host in &self.hosts {
            host.nodes.keys().try_for_each(|&name| self.check_kind(host, name))?;
        }
        let keyed = self.ledgers.values().filter(|it| it.database.is_none() && it.socket.is_none());
        let own_accounts = keyed.flat_map(|it| it.accounts).fold(0, u64::saturating_add);
        if ledgers.len() < 2 {
            Err("a network needs at least two ledgers, each with at least one replica".into())
        } else if !nodes.contains_key(&NodeName::Validator(0)) {
            Err("a network needs at least one validator".into())
        } else if self.accounts == 0 {
            Err("a network needs at least one account".into())
        } else if self.accounts.max(own_accounts) > MAX_ACCOUNTS {
            Err(format!("`accounts` may be at most {MAX_ACCOUNTS}"))
        } else if ledgers.len() > MAX_LEDGERS {
            Err(format!("a network has at most {MAX_LEDGERS} ledgers"))
        } else {
            ledgers.into_iter().try_for_each(|id| self.check_copies(id, &nodes))
        }
    }

    /// Checks that a reference ledger has two failure domains, unless its owner has declared one.
    fn check_copies(
        &self,
        id: LedgerId,
        nodes: &BTreeMap<NodeName, &Placement>,
    ) -> std::result::Result<(), String> {
        let plan = self.ledger(id);
        if plan.kind != Kind::Reference || plan.single_copy {
            return Ok(());
        }
        let replicas = nodes.range(NodeName::Replica(id, 0)..=NodeName::Replica(id, u16::MAX));
        let unmirrored = replicas.clone().filter(|(_, it)| it.mirror.is_none());
        check_failure_domains(replicas.count(), unmirrored.map(|(_, it)| it.machine())).map_err(
            |error| {
                format!(
                    "ledger {id} has one failure domain: {error}. Put its replicas on more machines, \
                     or give that host `mirrors = \"FOLDER\"` on another volume. To accept that this \
                     loss ends the ledger, write `single_copy = true` under [ledger.{id}], or as the \
                     file's first line for every reference ledger"
                )
            },
        )
    }

    /// Checks that a node suits the kind of its ledger.
    fn check_kind(&self, host: &HostPlan, name: NodeName) -> std::result::Result<(), String> {
        let (NodeName::Replica(id, _) | NodeName::Database(id) | NodeName::Chain(id)) = name else {
            return Ok(());
        };
        let LedgerPlan { kind, database, socket, chain, .. } = self.ledger(id);
        let (agent, server) = (NodeName::Replica(id, 0), NodeName::Database(id));
        let has_server = host.nodes.contains_key(&server);
        let databases = usize::from(has_server) + usize::from(database.is_some());
        let local_chain = NodeName::Chain(id);
        let chains =
            usize::from(host.nodes.contains_key(&local_chain)) + usize::from(chain.is_some());
        if !kind.has_replicas() && matches!(name, NodeName::Replica(_, 1..)) {
            Err(format!("a {kind} ledger has only one agent, {agent}: remove {name}"))
        } else if has_server && !host.nodes.contains_key(&agent) {
            Err(format!("{server} must be on the same host as its agent, {agent}"))
        } else if databases != usize::from(kind == Kind::Postgres) {
            Err(format!(
                "ledger {id}: kind = \"postgres\" goes with either `database` or the node {server}"
            ))
        } else if chains != usize::from(kind == Kind::Evm) {
            Err(format!(
                "ledger {id}: kind = \"evm\" goes with either `chain`, or the node {local_chain} on the one host of its sealers"
            ))
        } else if socket.is_some() != (kind == Kind::Connector) {
            Err(format!("ledger {id}: kind = \"connector\" and `socket` go together"))
        } else {
            Ok(())
        }
    }
}

impl Placement {
    /// The machine in the node's address.
    pub fn machine(&self) -> &str {
        self.address.rsplit_once(':').map_or(&self.address, |(machine, _)| machine)
    }

    /// Reserves free ports for `count` nodes on this machine.
    pub(crate) fn free(ip: IpAddr, count: usize) -> Result<Vec<Self>> {
        let reachable = if ip.is_unspecified() { Ipv4Addr::LOCALHOST.into() } else { ip };
        let placement = |&[port, metrics]: &[u16; 2]| Self {
            address: SocketAddr::new(reachable, port).to_string(),
            listen: (ip, port).into(),
            metrics: (ip, metrics).into(),
            mirror: None,
        };
        Ok(ports::reserve_any(ip, 2 * count)?.as_chunks().0.iter().map(placement).collect())
    }
}
