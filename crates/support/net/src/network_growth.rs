//! How a process's [`Network`] grows when ledgers join and assets are added.
//!
//! The network file never changes. Whichever task verifies a committee change passes its result to
//! [`Network::extend`], and every other task sees it through [`Network::latest`]. Entries are only
//! appended, so whatever was built from an earlier value stays correct for the ledgers that it has.

use std::sync::Arc;

use tidewater_protocol::{
    Addresses, Admission, AssetInfo, Committee, CommitteeChange, Genesis, LedgerId,
    RegisterEntries, VerifyError, VerifyingKey, WithAdmission,
};

use crate::{LedgerEntry, Network, NetworkFile, Parameters, ValidatorEntry, network_file::Latest};

impl Network {
    /// Returns this network with every ledger and asset that this process has learned of.
    pub fn latest(&self) -> Self {
        let Latest { network_file, genesis, .. } = &*self.latest.borrow();
        Self { network_file: network_file.clone(), genesis: genesis.clone(), ..self.clone() }
    }

    /// Whether this value has every ledger and asset that this process has learned of.
    pub fn is_latest(&self) -> bool {
        Arc::ptr_eq(&self.latest.borrow().genesis, &self.genesis)
    }

    /// Waits until there is a ledger or an asset that this value lacks, and returns the
    /// [latest](Self::latest) network.
    pub async fn await_growth(&self) -> Self {
        let mut latest = self.latest.subscribe();
        latest.wait_for(|it| !Arc::ptr_eq(&it.genesis, &self.genesis)).await.ok();
        self.latest()
    }

    /// Appends the ledgers and assets of `committee` that are new to this process. `committee` and
    /// `addresses` must be the newest of the process's own verified chain, which has `changes`.
    pub fn extend(
        &self,
        committee: &Committee,
        addresses: &Addresses,
        changes: &[CommitteeChange],
    ) {
        self.latest.send_if_modified(|latest| {
            let grown = self.grown(&latest.network_file, &latest.genesis, committee, addresses);
            let Some((file, genesis)) = grown else { return false };
            let (network_file, genesis) = (Arc::new(file), Arc::new(genesis));
            *latest = Latest { network_file, genesis, changes: changes.into() };
            true
        });
    }

    /// Whether `ledger` is not in the network file, so that only a committee change can admit it.
    pub fn has_joined(&self, ledger: LedgerId) -> bool {
        ledger.index() >= self.genesis.founding_ledgers()
    }

    /// The verified committee changes that led to the latest register.
    pub fn changes(&self) -> Vec<CommitteeChange> {
        self.latest.borrow().changes.clone()
    }

    /// The proof that `ledger` is in the network, if this process has learned of that ledger.
    pub fn admission(&self, ledger: LedgerId) -> Option<Admission> {
        Admission::of(&self.genesis, ledger, &self.latest.borrow().changes)
    }

    /// Makes a proof file of `proof`, in which no ledger is newer than `ledger`.
    pub fn with_admission<T>(&self, proof: T, ledger: LedgerId) -> WithAdmission<T> {
        WithAdmission { proof, admission: self.admission(ledger).unwrap_or_default() }
    }

    fn grown(
        &self,
        file: &NetworkFile,
        genesis: &Genesis,
        committee: &Committee,
        addresses: &Addresses,
    ) -> Option<(NetworkFile, Genesis)> {
        let grown = genesis.at(committee);
        let ledgers = grown.register.ledgers().strip_prefix(genesis.register.ledgers())?;
        let assets = grown.register.assets().strip_prefix(genesis.register.assets())?;
        if ledgers.is_empty() && assets.is_empty() {
            return None;
        }
        let mut file = file.clone();
        let founders = genesis.founding_ledgers();
        for info in ledgers {
            let endpoints = addresses.replicas.get(file.ledgers.len() - founders)?.clone();
            let accounts = self.local_accounts(LedgerId(file.ledgers.len() as u16));
            file.ledgers.push(LedgerEntry { accounts, ..LedgerEntry::new(info, endpoints) });
        }
        file.assets.extend_from_slice(assets);
        Some((file, grown))
    }

    /// The number of keys in a joined ledger's file of genesis accounts, or 0 if that file is not
    /// beside the network file. Accounts are not in the register.
    fn local_accounts(&self, ledger: LedgerId) -> u64 {
        let keys = self.path.as_ref().and_then(|it| Self::keys_path(it, ledger).metadata().ok());
        keys.map_or(0, |it| it.len() / size_of::<VerifyingKey>() as u64)
    }
}

/// The committee of `members` whose register has `ledgers` and `assets` after the entries of
/// genesis, and its addresses.
pub fn committee_of(
    members: &[ValidatorEntry],
    ledgers: &[LedgerEntry],
    assets: &[AssetInfo],
) -> Result<(Committee, Addresses), VerifyError> {
    let (committee, mut addresses) = ValidatorEntry::split(members)?;
    let endpoints = |it: &LedgerEntry| it.replicas.iter().map(|it| it.address.clone()).collect();
    addresses.replicas = ledgers.iter().map(endpoints).collect();
    let ledgers = ledgers.iter().map(|it| it.info(&Parameters::default())).collect();
    Ok((committee.with_added(RegisterEntries { ledgers, assets: assets.into() })?, addresses))
}
