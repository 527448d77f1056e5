//! How a process's [`Network`] grows when ledgers join, assets are added and keys are revised.
//!
//! The network file never changes. Whichever task verifies a committee change passes its result to
//! [`Network::extend`], and every other task sees it through [`Network::latest`]. Changes only append
//! entries. A later trust anchor may also replace them, if a Byzantine quorum had chosen them.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_protocol::{
    Addresses, Admission, AppliedChange, AssetInfo, Committee, Digest, Epoch, Genesis, KeyProof,
    KeyRing, LedgerId, RegisterEntries, Revision, Rules, VerifyError, VerifyingKey, WithAdmission,
};

use crate::network::{KeptChanges, Latest};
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
            let (known, added) = (latest.genesis.register.added(), self.genesis.added(committee));
            let is_taken = match added.check_extends(&known) {
                Ok(()) => anchor >= latest.anchor,
                Err(_) => anchor > latest.anchor,
            };
            if !is_taken || known.check_extends(&added).is_ok() {
                return false;
            }
            let Some((file, genesis)) = self.at(latest, committee, addresses) else { return false };
            (latest.network_file, latest.genesis) = (Arc::new(file), Arc::new(genesis));
            latest.anchor = anchor;
            true
        });
    }

    /// Takes the revisions of `ring` that extend this process's. A verified chain, or this node's own
    /// ledger, must have endorsed them.
    pub fn revise(&self, ring: &KeyRing) {
        self.latest.send_if_modified(|latest| {
            let (known, mut genesis) = (&latest.genesis.ring, (*latest.genesis).clone());
            let newer = ring.lists().filter(|(it, _)| ring.number(*it) > known.number(*it));
            genesis.take_endorsed(newer.map(|(_, revisions)| revisions));
            let has_grown = genesis.ring != *known;
            if has_grown {
                latest.genesis = genesis.into();
            }
            has_grown
        });
    }

    /// The [latest](Self::latest) network's genesis, which has the ledgers' current keys.
    pub fn latest_genesis(&self) -> Arc<Genesis> {
        self.latest.borrow().genesis.clone()
    }

    /// The key that a ledger's replica has in the [latest](Self::latest) network.
    pub(crate) fn replica_key(&self, ledger: LedgerId, index: u16) -> Option<VerifyingKey> {
        self.latest.borrow().genesis.keys(ledger).ok()?.replicas.get(usize::from(index)).copied()
    }

    /// The proof of the current keys of `ledger`, if it has revised them, for a verifier that trusts the
    /// committee `root` of `epoch`.
    pub fn key_proof(&self, ledger: LedgerId, epoch: Epoch, root: &Committee) -> Option<KeyProof> {
        self.proof_of(self.latest_genesis().ring.revisions(ledger), epoch, root)
    }

    fn proof_of(&self, revisions: &[Revision], epoch: Epoch, root: &Committee) -> Option<KeyProof> {
        let (terms, Latest { changes, .. }) = (&revisions.last()?.terms, &*self.latest.borrow());
        let (ledger, digest) = (terms.ledger, terms.digest(self.id()));
        let ends_root =
            |it: &AppliedChange| (it.proposal.epoch, it.proposal.current) == (epoch, root.digest());
        let later = (changes.values())
            .filter_map(|it| Some(&it.changes[it.changes.iter().position(ends_root)?..]));
        [&[][..]].into_iter().chain(later).find_map(|changes| {
            let committees = [root].into_iter().chain(changes.iter().map(|it| &it.committee));
            let (count, endorsing) =
                committees.enumerate().find(|(_, it)| it.standing(ledger).revision == digest)?;
            let links = changes[..count].iter().map(|it| &it.change);
            Some(KeyProof::new(revisions.into(), links, endorsing))
        })
    }

    /// Keeps the verified `changes` that follow the committee `first` of `epoch`, to prove admissions with.
    pub fn keep_changes(&self, epoch: Epoch, first: &Committee, changes: &[AppliedChange]) {
        self.keep((epoch, first.digest()), self.genesis.lane_count(first), changes);
    }

    /// Takes the admission of `ledger` that this node once verified and stored. Returns false if
    /// it is not that ledger's.
    pub fn restore_admission(
        &self,
        ledger: LedgerId,
        admission: &Admission<AppliedChange>,
    ) -> bool {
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

    fn keep(&self, first: (Epoch, Digest), ledgers_before: usize, changes: &[AppliedChange]) {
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
    pub fn changes(&self) -> Vec<AppliedChange> {
        self.changes_after(Epoch(0), &self.genesis.committee)
    }

    /// The changes that this process has verified from the committee `first` of `epoch` on.
    pub fn changes_after(&self, epoch: Epoch, first: &Committee) -> Vec<AppliedChange> {
        let latest = self.latest.borrow();
        latest.changes.get(&(epoch, first.digest())).map_or(Vec::new(), |it| it.changes.clone())
    }

    /// The changes that admitted `ledger`, if this process knows them. They begin at genesis unless
    /// the ledger joined after a trust anchor.
    pub fn admission(&self, ledger: LedgerId) -> Option<Admission<AppliedChange>> {
        if !self.has_joined(ledger) {
            return Some(Admission::NONE);
        }
        let Latest { genesis, changes, .. } = &*self.latest.borrow();
        // A committee that a recovery replaced may have admitted another ledger under this id.
        let is_ours = |it: &Admission<AppliedChange>| {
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

    /// Proves the keys that `ledgers` have in `roots`, to a verifier that trusts only its first committee
    /// and its anchors.
    pub fn offline_key_proofs(&self, roots: &Genesis, ledgers: &[LedgerId]) -> Vec<KeyProof> {
        let anchors = roots.anchors.iter().map(|(epoch, committee)| (*epoch, committee));
        let (ring, roots) =
            (&roots.ring, [(Epoch(0), &roots.committee)].into_iter().chain(anchors));
        let proof = |ledger: &LedgerId| {
            roots
                .clone()
                .find_map(|(epoch, root)| self.proof_of(ring.revisions(*ledger), epoch, root))
        };
        BTreeSet::from_iter(ledgers).into_iter().filter_map(proof).collect()
    }

    /// Makes a proof file of `proof`, which names only these `ledgers`, for a verifier with these `roots`.
    pub fn proof_file<T>(
        &self,
        proof: T,
        roots: &Genesis,
        ledgers: &[LedgerId],
    ) -> WithAdmission<T> {
        let admission = ledgers.iter().max().and_then(|newest| self.admission(*newest));
        let keys = self.offline_key_proofs(roots, ledgers);
        WithAdmission {
            keys,
            ..WithAdmission::new(proof, admission.unwrap_or_default().to_proof())
        }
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
        for (index, info) in genesis.added_ledgers(committee).iter().enumerate() {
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

/// The committee of `members` under `rules` whose register has `ledgers` and `assets` after the
/// entries of genesis, and its addresses.
pub fn committee_of(
    genesis: &Genesis,
    rules: Rules,
    members: &[ValidatorEntry],
    ledgers: &[LedgerEntry],
    assets: &[AssetInfo],
) -> Result<(Committee, Addresses), VerifyError> {
    let (committee, mut addresses) = ValidatorEntry::split(members)?;
    let endpoints = |it: &LedgerEntry| it.replicas.iter().map(|it| it.address.clone()).collect();
    addresses.replicas = ledgers.iter().map(endpoints).collect();
    let ledgers = ledgers.iter().map(|it| it.info(&Parameters::default())).collect();
    let added = RegisterEntries { ledgers, assets: assets.into() };
    Ok((genesis.committee_under(rules, &committee, added)?, addresses))
}
