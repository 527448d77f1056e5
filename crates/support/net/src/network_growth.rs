//! How a process's [`Network`] grows when ledgers join and assets are added.
//!
//! The network file never changes. Whichever task verifies a committee change passes its result to
//! [`Network::extend`], and every other task sees it through [`Network::latest`]. Entries are only
//! appended, so whatever was built from an earlier value stays correct for the ledgers that it has.

use std::sync::Arc;

use tidewater_protocol::{
    Addresses, Admission, AssetInfo, Committee, CommitteeChange, Epoch, Genesis, LedgerId,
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
    /// `addresses` must be the newest of the process's own verified chain.
    pub fn extend(&self, committee: &Committee, addresses: &Addresses) {
        self.latest.send_if_modified(|latest| {
            let grown = self.grown(&latest.network_file, &latest.genesis, committee, addresses);
            let Some((file, genesis)) = grown else { return false };
            (latest.network_file, latest.genesis) = (Arc::new(file), Arc::new(genesis));
            true
        });
    }

    /// Keeps the verified `changes` that follow the committee `first`, to prove admissions with.
    pub fn keep_changes(&self, first: &Committee, changes: &[CommitteeChange]) {
        let is_genesis = changes.first().is_none_or(|it| it.proposal.epoch == Epoch(0));
        let key = if is_genesis { 0 } else { self.genesis.lane_count(first) };
        self.latest.send_if_modified(|latest| {
            let kept = latest.changes.entry(key).or_default();
            if changes.len() > kept.len() {
                *kept = changes.into();
            }
            false
        });
    }

    /// Whether `ledger` is not in the network file, so that only a committee change can admit it.
    pub fn has_joined(&self, ledger: LedgerId) -> bool {
        ledger.index() >= self.genesis.founding_ledgers()
    }

    /// The committee changes from genesis on that this process has verified.
    pub fn changes(&self) -> Vec<CommitteeChange> {
        self.latest.borrow().changes.get(&0).cloned().unwrap_or_default()
    }

    /// The changes that admitted `ledger`, if this process knows them. They begin at genesis unless
    /// the ledger joined after a trust anchor.
    pub fn admission(&self, ledger: LedgerId) -> Option<Admission> {
        if !self.has_joined(ledger) {
            return Some(Admission::NONE);
        }
        let Latest { genesis, changes, .. } = &*self.latest.borrow();
        // A committee that a recovery replaced may have admitted another ledger under this id.
        let is_ours = |it: &Admission| {
            genesis.at(it.start(genesis).1).ledger(ledger) == genesis.ledger(ledger)
        };
        let lists = changes.range(..=ledger.index()).rev();
        lists.filter_map(|(_, list)| Admission::of(genesis, ledger, list)).find(is_ours)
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
