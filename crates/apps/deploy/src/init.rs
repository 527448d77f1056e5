//! Creates a network: its keys, its genesis, and a directory for each host.
//!
//! `network.toml` is written last and atomically, so a directory that has it is complete. The next
//! attempt removes what an interrupted one left. A complete network is never overwritten.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;

use tidewater_evm::ChainFile;
use tidewater_net::{
    ArchiveEntry, LedgerAccess, LedgerEntry, Network, NetworkFile, NodeName, ReplicaEntry, Shard,
    ValidatorEntry, durable_file, keyfile,
};
use tidewater_protocol::{Digest, LedgerId, MAX_LEDGERS, VerifyingKey};

use crate::account_keys;
use crate::error::{At, Error, Result};
use crate::faucet::Faucet;
use crate::files;
use crate::host::Host;
use crate::layout::{FAUCET_FOLDER, HOST_NAME_FILE, HOSTS_FOLDER, NETWORK_FILE, governor_key};
use crate::network_dir::NetworkDir;
use crate::node_config::ReplicaSettings;
use crate::node_keys::PublicKeys;
use crate::topology::{HostPlan, Kind, LedgerPlan, Topology};

/// The name of `network.toml` until everything else is written.
const UNFINISHED_FILE: &str = "network.toml.unfinished";

/// Creates the network that `topology` describes, in `folder`.
pub fn init(topology: &Topology, folder: &Path) -> Result<NetworkDir> {
    if topology.parameters.recovery_delay_ms >= topology.parameters.handover_deadline_ms {
        return Err(Error::Invalid(
            "the recovery delay must be shorter than the handover deadline, or validators could erase keys that a pending recovery needs".into(),
        ));
    }
    let _lock = clear(folder)?;
    let faucet = Faucet::create(&folder.join(FAUCET_FOLDER))?;

    let mut replicas: BTreeMap<NodeName, ReplicaEntry> = BTreeMap::new();
    let mut validators: BTreeMap<NodeName, ValidatorEntry> = BTreeMap::new();
    let (mut relayers, mut archives) = (topology.listed.clone(), Vec::new());
    for host in &topology.hosts {
        let keys = match &host.public_keys {
            Some(keys) => keys.clone(),
            None => PublicKeys::make(
                &folder.join(HOSTS_FOLDER).join(&host.name),
                host.nodes.keys().copied(),
            )?,
        };
        for (&name, placement) in &host.nodes {
            match name {
                NodeName::Replica(..) => {
                    drop(replicas.insert(name, keys.replica(name, &placement.address)?))
                }
                NodeName::Validator(_) => {
                    drop(validators.insert(name, keys.member(name, &placement.address)?))
                }
                NodeName::Relayer(_) => relayers.push(keys.identity(name)?),
                NodeName::Archive(ledger) => {
                    let (identity, address) = (keys.identity(name)?, placement.address.clone());
                    archives.push(ArchiveEntry { ledger, identity, address });
                }
                NodeName::Database(_) | NodeName::Chain(_) => {}
            }
        }
    }

    let ledger = |id| {
        let own = replicas.range(NodeName::Replica(id, 0)..=NodeName::Replica(id, u16::MAX));
        create_ledger(topology, id, own.map(|(_, info)| info.clone()).collect(), &faucet, folder)
    };
    let network = Network::new(NetworkFile {
        rules: topology.rules,
        earlier_changes: Vec::new(),
        addresses: Default::default(),
        relayers,
        clients: [faucet.client().verifying_key()]
            .into_iter()
            .chain(archives.iter().map(|it| it.identity))
            .collect(),
        open: topology.open,
        access: (!topology.open).then(|| access(topology, &faucet, &archives)),
        archives,
        parameters: topology.parameters,
        ledgers: topology.ledger_ids().into_iter().map(ledger).collect::<Result<_>>()?,
        assets: topology.assets()?,
        validators: validators.into_values().collect(),
    })?;
    let possessed = network.genesis().committee.check_possession();
    possessed.map_err(|error| Error::Invalid(format!("a validator's key is invalid: {error}")))?;

    for host in &topology.hosts {
        write_host_files(host, topology, &network, folder)?;
    }
    network.save(folder.join(UNFINISHED_FILE))?;
    durable_file::rename(&folder.join(UNFINISHED_FILE), &folder.join(NETWORK_FILE)).at(folder)?;
    NetworkDir::open(folder)
}

/// Who may read each ledger. The faucet's key reads only the ledgers that the faucet governs.
fn access(
    topology: &Topology,
    faucet: &Faucet,
    archives: &[ArchiveEntry],
) -> BTreeMap<String, LedgerAccess> {
    let table = |id| {
        let LedgerPlan { open, mut readers, relayers, governors, .. } = topology.ledger(id);
        readers.extend(governors.is_none().then(|| faucet.client().verifying_key()));
        readers.extend(archives.iter().filter(|it| it.ledger == id).map(|it| it.identity));
        (topology.ledger_name(id), LedgerAccess { open, readers, relayers })
    };
    topology.ledger_ids().into_iter().map(table).collect()
}

impl NetworkDir {
    /// Erases a local network's keys and data, and no other files. Fails if the network is running,
    /// or is not all in this directory.
    pub fn erase(self) -> Result<()> {
        let (folder, network_file) = (self.folder(), self.network_path());
        let (local, hosts) = (self.local()?, folder.join(HOSTS_FOLDER));
        if local.folder() == folder || fs::read_dir(&hosts).at(&hosts)?.count() != 1 {
            return Err(Error::NotLocal(folder.into()));
        }
        if local.is_running() {
            return Err(Error::Running(folder.into()));
        }
        // Mark the network as unfinished first, in one atomic step.
        durable_file::rename(&network_file, &folder.join(UNFINISHED_FILE)).at(&network_file)?;
        let _lock = clear(folder)?;
        // Ledgers that joined have files of keys too.
        let keys = (0..=u16::MAX).map(|it| Network::keys_path(&network_file, LedgerId(it)));
        keys.take(MAX_LEDGERS)
            .filter(|file| file.exists())
            .try_for_each(|file| fs::remove_file(&file).at(&file))
    }
}

/// Removes an unfinished network from `folder`, and returns a lock that excludes a concurrent
/// `init`.
fn clear(folder: &Path) -> Result<File> {
    files::folder(folder)?;
    let lock = File::open(folder).at(folder)?;
    lock.try_lock().map_err(|_| Error::Running(folder.into()))?;

    let draft = folder.join(UNFINISHED_FILE);
    let made = [FAUCET_FOLDER, HOSTS_FOLDER].map(|part| folder.join(part));
    let made = Vec::from_iter(made.iter().filter(|part| !files::is_absent(part)));
    // A host's directory that has lost its network file is not an empty one.
    let is_host = !files::is_absent(&folder.join(HOST_NAME_FILE))
        || !Host::at(folder.into()).nodes().is_empty();
    if NetworkDir::exists(folder) || is_host || !made.is_empty() && !is_disposable(folder) {
        return Err(Error::AlreadyExists(folder.into()));
    }
    for part in made {
        fs::remove_dir_all(part).at(part)?;
    }
    files::write(&draft, "")?;
    Ok(lock)
}

/// Whether `folder` has the mark of an interrupted [`init`] or [`NetworkDir::erase`]. The first
/// leaves an empty draft, which says nothing about hosts that were copied here later and have run.
fn is_disposable(folder: &Path) -> bool {
    let hosts = fs::read_dir(folder.join(HOSTS_FOLDER)).into_iter().flatten().flatten();
    let has_run = hosts.into_iter().any(|host| Host::at(host.path()).has_run());
    fs::metadata(folder.join(UNFINISHED_FILE)).is_ok_and(|draft| draft.len() > 0 || !has_run)
}

/// The name of the first faucet account of the ledger `frankfurt`, which the documents' examples pay.
const EXAMPLE_IBAN: &str = "DE89370400440532013000";

/// Writes a ledger's account and governor keys: its operator's if supplied, and otherwise the
/// faucet's.
fn create_ledger(
    topology: &Topology,
    id: LedgerId,
    replicas: Vec<ReplicaEntry>,
    faucet: &Faucet,
    folder: &Path,
) -> Result<LedgerEntry> {
    let plan = topology.ledger(id);
    let share = topology.accounts.div_ceil(topology.ledger_ids().len() as u64);
    let share = plan.accounts.unwrap_or(plan.kind.funded_accounts(share));
    let has_keys = plan.kind.has_replicas();
    let keys = match &plan.account_keys {
        _ if !has_keys => Vec::new(),
        Some(file) => account_keys::read(file, plan.kind)?,
        None => faucet.public_keys(plan.kind, id, share),
    };
    files::write(&Network::keys_path(&folder.join(NETWORK_FILE), id), &keys)?;
    plan.chain.iter().try_for_each(|chain| chain.save(&ChainFile::path(folder, id)))?;

    let create_governor = |index| {
        let key = faucet.governor(id, index);
        keyfile::write_signing_key(&governor_key(folder, id, index), &key)?;
        Ok(key.verifying_key())
    };
    let governors = match plan.governors {
        Some(governors) => governors,
        None => (0..Faucet::GOVERNORS).map(create_governor).collect::<Result<_>>()?,
    };
    let mut addresses = plan.addresses;
    let takes_names = plan.kind != Kind::Evm && plan.account_keys.is_none();
    if topology.ledger_name(id) == "frankfurt" && takes_names && share > 0 {
        addresses.entry(EXAMPLE_IBAN.parse().expect("an IBAN is short")).or_insert(0);
    }
    let majority = u16::try_from(governors.len() / 2 + 1).unwrap_or(u16::MAX);
    Ok(LedgerEntry {
        name: topology.ledger_name(id),
        kind: plan.kind.registered(),
        max_clock_skew_ms: plan.max_clock_skew_ms,
        limits: plan.limits.or(plan.kind.limits()),
        accounts: if has_keys { (keys.len() / size_of::<VerifyingKey>()) as u64 } else { share },
        keys_digest: Digest::of(&keys),
        addresses,
        max_payload: plan.max_payload.unwrap_or(plan.kind.max_payload()),
        governor_quorum: plan.governor_quorum.unwrap_or(majority),
        governors,
        replicas,
    })
}

/// Writes everything in a host's directory except the secret keys.
fn write_host_files(
    plan: &HostPlan,
    topology: &Topology,
    network: &Network,
    dir: &Path,
) -> Result<()> {
    let host = Host::at(dir.join(HOSTS_FOLDER).join(&plan.name));
    let folder = host.folder();
    files::folder(&folder.join("logs"))?;
    files::write(&folder.join(HOST_NAME_FILE), format!("{}\n", plan.name))?;
    network.save(folder.join(NETWORK_FILE))?;
    files::write(&Network::pin_path(&folder.join(NETWORK_FILE)), format!("{}\n", network.id()))?;

    let settings = ReplicaSettings {
        retention_s: topology.retention_s,
        keep_bytes: topology.keep_bytes,
        proof_retention_s: topology.proof_retention_s,
        timings: topology.timings,
        opening: None,
    };
    for (&name, placement) in &plan.nodes {
        let ledger = if let NodeName::Replica(id, _) = name { Some(id) } else { None };
        host.configure(
            name,
            &ledger.map(|id| topology.ledger(id)).unwrap_or_default(),
            placement,
            settings,
        )?;
        if let NodeName::Relayer(index) = name {
            let nodes = topology.hosts.iter().flat_map(|it| it.nodes.keys());
            let relayers = nodes.filter(|it| matches!(it, NodeName::Relayer(_))).count() as u16;
            let shard = Shard::by_default(index, relayers, network.ledgers().len() as u16);
            shard.into_iter().try_for_each(|shard| host.set_shard(name, shard))?;
        }
        let is_sealer = ledger.is_some_and(|id| topology.ledger(id).kind == Kind::Evm);
        if is_sealer && plan.public_keys.is_none() {
            host.create_account_keys(name)?;
        }
        if let NodeName::Database(_) | NodeName::Chain(_) = name {
            files::write(&host.first_start_marker(name), "")?;
        }
        if let Some(ledger) = ledger {
            let [original, copy] =
                [dir, folder].map(|at| Network::keys_path(&at.join(NETWORK_FILE), ledger));
            if !copy.exists() {
                files::link_or_copy(&original, &copy)?;
            }
        }
    }
    Ok(())
}
