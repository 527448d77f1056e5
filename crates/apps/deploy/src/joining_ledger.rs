//! Creates the keys and configuration of a ledger that is to join a running network.
//!
//! The network file is not changed. The replicas may be started at once, and wait until the
//! committee has admitted the returned entry.

use std::net::Ipv4Addr;

use tidewater_net::{LedgerEntry, Network, NodeName, keyfile};
use tidewater_protocol::{Digest, LedgerId, VerifyingKey};

use crate::account_keys;
use crate::error::{Error, Result};
use crate::failure_domains::check_failure_domains;
use crate::faucet::Faucet;
use crate::files;
use crate::layout::{NETWORK_FILE, governor_key};
use crate::network_dir::NetworkDir;
use crate::node_config::ReplicaSettings;
use crate::node_keys::PublicKeys;
use crate::topology::{Kind, LedgerPlan, MAX_ACCOUNTS, Placement};

/// The settings of a ledger that is to join.
pub struct JoiningLedger {
    /// The id that it will have, which must be the next free one when it is admitted.
    pub id: LedgerId,
    /// Its name.
    pub name: String,
    /// Its kind, governors, account keys and limits. The faucet supplies the keys that it lacks.
    pub plan: LedgerPlan,
    /// How many accounts the faucet creates.
    pub accounts: u64,
    /// Where each replica listens, or the agent.
    pub placements: Vec<Placement>,
    /// The replicas' settings.
    pub settings: ReplicaSettings,
}

impl JoiningLedger {
    /// Places `replicas` replicas on free loopback ports.
    pub fn local_placements(replicas: u16) -> Result<Vec<Placement>> {
        Placement::free(Ipv4Addr::LOCALHOST.into(), replicas.into())
    }

    /// Writes its files to the host of `dir`, and returns its public entry.
    pub fn create(&self, dir: &NetworkDir) -> Result<LedgerEntry> {
        self.create_with(dir, |_| Ok(()))
    }

    /// Does the same, and calls `publish` before it writes any configuration. Until then, it can be
    /// repeated after a failure.
    pub fn create_with<E: From<Error>>(
        &self,
        dir: &NetworkDir,
        publish: impl FnOnce(&LedgerEntry) -> std::result::Result<(), E>,
    ) -> std::result::Result<LedgerEntry, E> {
        let entry = self.create_keys(dir)?;
        publish(&entry)?;
        Ok(self.configure(dir, entry)?)
    }

    fn nodes(&self) -> impl Iterator<Item = (NodeName, &Placement)> {
        (0..).map(|index| NodeName::Replica(self.id, index)).zip(&self.placements)
    }

    fn create_keys(&self, dir: &NetworkDir) -> Result<LedgerEntry> {
        let (id, host) = (self.id, dir.own_host_or_new()?);
        let names =
            Vec::from_iter((0..self.placements.len() as u16).map(|it| NodeName::Replica(id, it)));
        if dir.network().ledger(id).is_some() || host.holds_ledger(id) {
            return Err(Error::Invalid(format!("there is a ledger {id} already")));
        }
        let (kind, has_replicas) = (self.plan.kind, self.plan.kind.has_replicas());
        if !has_replicas && names.len() != 1 {
            return Err(Error::Invalid(format!("a {kind} ledger has one agent: give one address")));
        }
        if kind == Kind::Reference && !self.plan.single_copy {
            let machines = self.placements.iter().map(Placement::machine);
            check_failure_domains(names.len(), machines).map_err(|error| {
                Error::Invalid(format!(
                    "{} has one failure domain: {error}. Put its replicas on more machines. To accept \
                     that this loss ends the ledger, or to give them mirrors later, add --single-copy",
                    self.name
                ))
            })?;
        }
        if has_replicas && self.accounts > MAX_ACCOUNTS {
            return Err(Error::Invalid(format!("a ledger has at most {MAX_ACCOUNTS} accounts")));
        }
        let account_keys = if has_replicas { self.account_keys(dir)? } else { Vec::new() };
        let governors = self.governors(dir)?;
        for folder in [dir.folder(), host.folder()] {
            files::write(&Network::keys_path(&folder.join(NETWORK_FILE), id), &account_keys)?;
        }
        let keys = PublicKeys::make_or_reuse(host.folder(), names, |it| host.is_unused(it))?;
        let replicas = self.nodes().map(|(name, placement)| keys.replica(name, &placement.address));
        let default_skew_ms = dir.network().file().parameters.max_clock_skew_ms;
        Ok(LedgerEntry {
            name: self.name.clone(),
            kind: kind.registered(),
            addresses: Default::default(),
            accounts: if has_replicas {
                (account_keys.len() / size_of::<VerifyingKey>()) as u64
            } else {
                self.accounts
            },
            keys_digest: Digest::of(&account_keys),
            limits: self.plan.limits.or(self.plan.kind.limits()),
            max_payload: self.plan.max_payload.unwrap_or(kind.max_payload()),
            max_clock_skew_ms: Some(self.plan.max_clock_skew_ms.unwrap_or(default_skew_ms)),
            governor_quorum: self.plan.governor_quorum.unwrap_or(governors.len() as u16 / 2 + 1),
            governors,
            replicas: replicas.collect::<Result<_>>()?,
        })
    }

    fn configure(&self, dir: &NetworkDir, entry: LedgerEntry) -> Result<LedgerEntry> {
        let (id, kind, host) = (self.id, self.plan.kind, dir.own_host_or_new()?);
        // The configurations come last, because `up` starts a node as soon as it has one.
        if kind == Kind::Postgres && self.plan.database.is_none() {
            let (name, placement) = (NodeName::Database(id), &Self::local_placements(1)?[0]);
            host.create_database(dir.network(), (id, &entry), placement.listen)?;
            host.write_missing_url_file(id)?;
            host.configure(name, &self.plan, placement, self.settings)?;
        }
        if kind == Kind::Evm {
            self.nodes().try_for_each(|(name, _)| host.create_account_keys(name))?;
        }
        if kind == Kind::Evm && self.plan.chain.is_none() {
            let (name, placement) = (NodeName::Chain(id), &Self::local_placements(1)?[0]);
            host.create_chain(dir.network(), id, self.placements.len() as u16, placement.listen)?;
            host.configure(name, &self.plan, placement, self.settings)?;
        }
        self.nodes()
            .try_for_each(|(name, it)| host.configure(name, &self.plan, it, self.settings))?;
        Ok(entry)
    }

    fn account_keys(&self, dir: &NetworkDir) -> Result<Vec<u8>> {
        Ok(match &self.plan.account_keys {
            Some(file) => account_keys::read(file, self.plan.kind)?,
            None => {
                faucet(dir, "its accounts")?.public_keys(self.plan.kind, self.id, self.accounts)
            }
        })
    }

    fn governors(&self, dir: &NetworkDir) -> Result<Vec<VerifyingKey>> {
        if let Some(governors) = &self.plan.governors {
            return Ok(governors.clone());
        }
        let faucet = faucet(dir, "its governors")?;
        let create = |index| {
            let key = faucet.governor(self.id, index);
            let path = governor_key(dir.folder(), self.id, index);
            if !keyfile::read_signing_key(&path).is_ok_and(|it| it.seed() == key.seed()) {
                keyfile::write_signing_key(&path, &key)?;
            }
            Ok(key.verifying_key())
        };
        (0..Faucet::GOVERNORS).map(create).collect()
    }
}

fn faucet(dir: &NetworkDir, owners: &str) -> Result<Faucet> {
    dir.faucet().map_err(|error| {
        Error::Invalid(format!(
            "give the public keys of {owners}, since there is no faucet: {error}"
        ))
    })
}
