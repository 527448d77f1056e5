//! Creates the keys and configuration of a ledger that is to join a running network.
//!
//! The network file is not changed. The replicas may be started at once, and wait until the
//! committee has admitted the returned entry.

use std::fs;
use std::net::Ipv4Addr;

use tidewater_net::{LedgerEntry, Network, NodeName, keyfile};
use tidewater_protocol::{Digest, LedgerId, LedgerKind, VerifyingKey};

use crate::error::{At, Error, Result};
use crate::faucet::Faucet;
use crate::files;
use crate::layout::{NETWORK_FILE, governor_key};
use crate::network_dir::NetworkDir;
use crate::node_config::{self, ReplicaSettings};
use crate::node_keys::PublicKeys;
use crate::topology::{LedgerPlan, Placement};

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
    /// Where each replica listens.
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
        let (id, host) = (self.id, dir.own_host_or_new()?);
        let names =
            Vec::from_iter((0..self.placements.len() as u16).map(|it| NodeName::Replica(id, it)));
        if !dir.network().has_joined(id) || names.iter().any(|&it| host.config(it).exists()) {
            return Err(Error::Invalid(format!("there is a ledger {id} already")));
        }
        // Each kind of ledger writes the files of its own processes here.
        let account_keys = match self.plan.kind {
            LedgerKind::Reference => self.account_keys(dir)?,
            kind => return Err(Error::Invalid(format!("cannot create a ledger of kind {kind:?}"))),
        };
        let governors = self.governors(dir)?;
        for folder in [dir.folder(), host.folder()] {
            files::write(&Network::keys_path(&folder.join(NETWORK_FILE), id), &account_keys)?;
        }
        let (keys, mut replicas) = (PublicKeys::make(host.folder(), names.clone())?, Vec::new());
        // The configurations come last, because `up` starts a node as soon as it has one.
        for (name, placement) in names.into_iter().zip(&self.placements) {
            replicas.push(keys.replica(name, &placement.address)?);
            files::write(&host.config(name), node_config::text(name, placement, self.settings))?;
        }
        let default_skew_ms = dir.network().file().parameters.max_clock_skew_ms;
        Ok(LedgerEntry {
            name: self.name.clone(),
            kind: self.plan.kind,
            addresses: Default::default(),
            accounts: (account_keys.len() / size_of::<VerifyingKey>()) as u64,
            keys_digest: Digest::of(&account_keys),
            max_payload: self.plan.max_payload.unwrap_or(LedgerEntry::MAX_PAYLOAD),
            max_clock_skew_ms: Some(self.plan.max_clock_skew_ms.unwrap_or(default_skew_ms)),
            governor_quorum: self.plan.governor_quorum.unwrap_or(governors.len() as u16 / 2 + 1),
            governors,
            replicas,
        })
    }

    fn account_keys(&self, dir: &NetworkDir) -> Result<Vec<u8>> {
        let keys = match &self.plan.account_keys {
            Some(file) => fs::read(file).at(file)?,
            None => faucet(dir, "its accounts")?.public_keys(self.id, self.accounts),
        };
        match keys.len() % size_of::<VerifyingKey>() {
            0 => Ok(keys),
            _ => Err(Error::Invalid("the account keys are not 32 bytes each".into())),
        }
    }

    fn governors(&self, dir: &NetworkDir) -> Result<Vec<VerifyingKey>> {
        if let Some(governors) = &self.plan.governors {
            return Ok(governors.clone());
        }
        let faucet = faucet(dir, "its governors")?;
        let create = |index| {
            let key = faucet.governor(self.id, index);
            keyfile::write_signing_key(&governor_key(dir.folder(), self.id, index), &key)?;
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
