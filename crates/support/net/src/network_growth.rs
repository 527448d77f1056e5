//! How a process's [`Network`] grows when ledgers join and assets are added.
//!
//! The network file never changes. Whichever task verifies a committee change passes its result to
//! [`Network::extend`], and every other task sees it through [`Network::latest`]. Changes only append
//! entries. A later trust anchor may also replace them, if a Byzantine quorum had chosen them.

use std::sync::Arc;

use tidewater_protocol::{
    Addresses, Admission, AssetInfo, Committee, CommitteeChange, Digest, Epoch, Genesis, LedgerId,
    RegisterEntries, VerifyError, VerifyingKey, WithAdmission,
};

use crate::network_file::{KeptChanges, Latest};
use crate::{LedgerEntry, Network, NetworkFile, Parameters, ValidatorEntry};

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

    /// Takes the ledgers and assets of `committee` that are new to this process. `committee` and
    /// `addresses` must be the newest of a verified chain, whose trust anchor has the epoch `anchor`.
    pub fn extend(&self, anchor: Epoch, committee: &Committee, addresses: &Addresses) {
        self.latest.send_if_modified(|latest| {
            let (known, added) = (latest.genesis.register.added(), committee.added());
            let is_taken = match added.check_extends(&known) {
                Ok(()) => anchor >= latest.anchor,
                Err(_) => anchor > latest.anchor,
            };
            if !is_taken || known.check_extends(added).is_ok() {
                return false;
            }
            let Some((file, genesis)) = self.at(latest, committee, addresses) else { return false };
            (latest.network_file, latest.genesis) = (Arc::new(file), Arc::new(genesis));
            latest.anchor = anchor;
            true
        });
    }

    /// Keeps the verified `changes` that follow the committee `first` of `epoch`, to prove admissions with.
    pub fn keep_changes(&self, epoch: Epoch, first: &Committee, changes: &[CommitteeChange]) {
        self.keep((epoch, first.digest()), self.genesis.lane_count(first), changes);
    }

    /// Takes the admission of `ledger` that this node once verified and stored. Returns false if
    /// it is not that ledger's.
    pub fn restore_admission(&self, ledger: LedgerId, admission: &Admission) -> bool {
        let Some(first) = admission.0.first().map(|it| &it.proposal) else { return false };
        if Admission::of(&self.genesis, ledger, &admission.0).as_ref() != Some(admission) {
            return false;
        }
        let before = if first.epoch == Epoch(0) { 0 } else { ledger.index() };
        self.keep((first.epoch, first.current), before, &admission.0);
        let (committee, addresses) =
            (admission.start(&self.genesis).1, admission.addresses(&self.genesis));
        self.extend(first.epoch, committee, addresses);
        true
    }

    fn keep(&self, first: (Epoch, Digest), ledgers_before: usize, changes: &[CommitteeChange]) {
        self.latest.send_if_modified(|latest| {
            let empty = KeptChanges { ledgers_before, changes: Vec::new() };
            let kept = latest.changes.entry(first).or_insert(empty);
            kept.ledgers_before = kept.ledgers_before.min(ledgers_before);
            if changes.len() > kept.changes.len() {
                kept.changes = changes.into();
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
        self.changes_after(Epoch(0), &self.genesis.committee)
    }

    /// The changes that this process has verified from the committee `first` of `epoch` on.
    pub fn changes_after(&self, epoch: Epoch, first: &Committee) -> Vec<CommitteeChange> {
        let latest = self.latest.borrow();
        latest.changes.get(&(epoch, first.digest())).map_or(Vec::new(), |it| it.changes.clone())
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
        let lists = changes.values().filter(|it| it.ledgers_before <= ledger.index());
        let all =
            lists.filter_map(|it| Admission::of(genesis, ledger, &it.changes)).filter(is_ours);
        // The latest anchor says which change it was, and the earliest that leads there proves it best.
        let all = Vec::from_iter(all);
        let admitting = all.last()?.0.last()?.proposal.clone();
        all.into_iter().find(|it| it.0.last().is_some_and(|last| last.proposal == admitting))
    }

    /// Makes a proof file of `proof`, in which no ledger is newer than `ledger`.
    pub fn with_admission<T>(&self, proof: T, ledger: LedgerId) -> WithAdmission<T> {
        WithAdmission { proof, admission: self.admission(ledger).unwrap_or_default() }
    }

    /// The file and the genesis of `latest`, with the register of `committee`.
    fn at(
        &self,
        latest: &Latest,
        committee: &Committee,
        addresses: &Addresses,
    ) -> Option<(NetworkFile, Genesis)> {
        let (genesis, mut file) = (latest.genesis.at(committee), (*latest.network_file).clone());
        let founders = genesis.founding_ledgers();
        let known = file.ledgers.split_off(founders);
        for (index, info) in committee.added().ledgers.iter().enumerate() {
            let kept = known.get(index).filter(|it| it.info(&file.parameters) == *info).cloned();
            let endpoints = addresses.replicas.get(index)?.clone();
            file.ledgers.push(kept.unwrap_or_else(|| LedgerEntry {
                accounts: self.local_accounts(LedgerId((founders + index) as u16)),
                ..LedgerEntry::new(info, endpoints)
            }));
        }
        file.assets = genesis.register.assets().into();
        Some((file, genesis))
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
