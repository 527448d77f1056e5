//! The network's chain of committees, as far as this process has verified it (protocol.md, section
//! 6).
//!
//! The chain begins at a trust anchor and grows only by valid [`CommitteeChange`]s. Nothing that a
//! ledger or its governors sign can alter it.

use std::sync::{Arc, Once};

use tidewater_net::{Network, ValidatorEntry};
use tidewater_protocol::{
    Addresses, Admission, AppliedChange, Committee, CommitteeChange, Decode, DecodeError, Digest,
    Encode, Epoch, Genesis, KeyRing, LedgerId, PublicKey, Reader, Revision, VerifyError,
};

/// The committee that a chain starts from: the genesis committee, or one that this node's operator
/// adopted after a governance recovery.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrustAnchor {
    /// The committee's epoch.
    pub epoch: Epoch,
    /// The committee.
    pub committee: Committee,
    /// The members' addresses.
    pub addresses: Addresses,
    /// The revisions that the committee endorses, each ledger's from its first on.
    pub revisions: Vec<Vec<Revision>>,
}

/// A committee without standings endorses nothing, so no list follows its addresses.
impl Encode for TrustAnchor {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.epoch, &self.committee, &self.addresses).encode(out);
        if !self.committee.standings().is_empty() {
            self.revisions.encode(out);
        }
    }
}

impl Decode for TrustAnchor {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (epoch, committee, addresses): (_, Committee, _) = reader.read()?;
        let revisions =
            if committee.standings().is_empty() { Vec::new() } else { reader.read()? };
        Ok(Self { epoch, committee, addresses, revisions })
    }
}

impl TrustAnchor {
    /// An anchor that has no revisions.
    pub fn new(epoch: Epoch, committee: Committee, addresses: Addresses) -> Self {
        Self { epoch, committee, addresses, revisions: Vec::new() }
    }

    /// The genesis committee.
    pub fn of(genesis: &Genesis) -> Self {
        let Genesis { committee, addresses, .. } = genesis;
        Self::new(Epoch(0), committee.clone(), addresses.clone())
    }

    /// Whether both name one committee in one epoch, whatever its addresses.
    pub fn is_same(&self, other: &Self) -> bool {
        (self.epoch, &self.committee) == (other.epoch, &other.committee)
    }
}

/// A trust anchor and the verified changes that follow it. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct CommitteeChain {
    genesis: Arc<Genesis>,
    anchor: Arc<TrustAnchor>,
    changes: Arc<Vec<AppliedChange>>,
    ring: KeyRing,
}

impl CommitteeChain {
    /// A chain that holds only `anchor`.
    pub fn new(genesis: Arc<Genesis>, anchor: TrustAnchor) -> Self {
        Self::restore(genesis, anchor, Vec::new())
    }

    /// A chain that holds only the genesis committee.
    pub fn from_genesis(genesis: &Arc<Genesis>) -> Self {
        Self::new(genesis.clone(), TrustAnchor::of(genesis))
    }

    /// The chain from `anchor`, with the changes that this process has verified already.
    pub fn known_to(network: &Network, anchor: TrustAnchor) -> Self {
        let changes = network.changes_after(anchor.epoch, &anchor.committee);
        Self::restore(network.genesis().clone(), anchor, changes)
    }

    /// Rebuilds a chain without verifying it. Use it only for changes that this node verified and
    /// stored.
    pub fn restore(
        genesis: Arc<Genesis>,
        anchor: TrustAnchor,
        changes: Vec<AppliedChange>,
    ) -> Self {
        let mut newest = genesis
            .with_first_keys()
            .at(changes.last().map_or(&anchor.committee, |it| &it.committee));
        newest.take_endorsed(
            anchor.revisions.iter().chain(changes.iter().flat_map(|it| &it.proposal.revisions)),
        );
        Self { genesis, anchor: Arc::new(anchor), changes: Arc::new(changes), ring: newest.ring }
    }

    /// Verifies and appends `change` if it ends the newest epoch, and returns whether it does.
    pub fn extend(&mut self, change: &CommitteeChange) -> Result<bool, VerifyError> {
        if change.proposal.epoch != self.epoch() || self.epoch().next() == self.epoch() {
            return Ok(false);
        }
        let applied = AppliedChange::new(change, &self.genesis, self.newest())
            .inspect_err(report_lacking_rules)?;
        Arc::make_mut(&mut self.changes).push(applied);
        let mut newest = self.current_genesis();
        newest.take_endorsed(&change.proposal.revisions);
        self.ring = newest.ring;
        Ok(true)
    }

    /// Appends each of `changes` that is valid and continues the chain. They must be in order.
    pub fn extend_with<'a>(&mut self, changes: impl IntoIterator<Item = &'a CommitteeChange>) {
        changes.into_iter().for_each(|change| _ = self.extend(change));
    }

    /// Extends this chain to `other` if it is a prefix of `other`, and returns whether the chain
    /// grew.
    pub fn merge(&mut self, other: &Self) -> bool {
        let is_longer = other.epoch() > self.epoch()
            && other.anchor == self.anchor
            && other.contains(self.epoch(), self.current().digest());
        if is_longer {
            (self.changes, self.ring) = (other.changes.clone(), other.ring.clone());
        }
        is_longer
    }

    /// Where the chain starts.
    pub fn anchor(&self) -> &TrustAnchor {
        &self.anchor
    }

    /// The changes, oldest first.
    pub fn changes(&self) -> &[AppliedChange] {
        &self.changes
    }

    /// The newest epoch.
    pub fn epoch(&self) -> Epoch {
        Epoch(self.anchor.epoch.0 + self.changes.len() as u64)
    }

    /// The committee of the newest epoch.
    pub fn current(&self) -> &Committee {
        self.changes.last().map_or(&self.anchor.committee, |change| &change.committee)
    }

    /// The change that ended `epoch`.
    pub fn change(&self, epoch: Epoch) -> Option<&CommitteeChange> {
        self.applied(epoch).map(|it| &it.change)
    }

    fn applied(&self, epoch: Epoch) -> Option<&AppliedChange> {
        self.changes.get(usize::try_from(epoch.0.checked_sub(self.anchor.epoch.0)?).ok()?)
    }

    /// The committee of `epoch`.
    pub fn committee(&self, epoch: Epoch) -> Option<&Committee> {
        self.entry(epoch).map(|(committee, _)| committee)
    }

    /// Whether the committee of `epoch` is the one with this digest.
    pub fn contains(&self, epoch: Epoch, committee: Digest) -> bool {
        self.committee(epoch).is_some_and(|known| known.digest() == committee)
    }

    /// The members in `epoch` with their addresses, or nobody if that epoch is not on the chain.
    pub fn validators(&self, epoch: Epoch) -> Vec<ValidatorEntry> {
        let entry = self.entry(epoch);
        entry
            .map_or(Vec::new(), |(committee, addresses)| ValidatorEntry::join(committee, addresses))
    }

    /// The last epoch in which `key` was a member, if a change has since removed it.
    pub fn dropped_after(&self, key: &PublicKey) -> Option<Epoch> {
        let is_member =
            |epoch: &Epoch| self.committee(*epoch).is_some_and(|it| it.index_of(key).is_some());
        let last = (self.anchor.epoch.0..=self.epoch().0).map(Epoch).rfind(is_member)?;
        (last < self.epoch()).then_some(last)
    }

    /// The changes up to the one that admitted `ledger`, if that one is on this chain.
    pub fn admission(&self, ledger: LedgerId) -> Option<Admission<AppliedChange>> {
        let is_later = ledger.index() >= self.genesis.lane_count(&self.anchor.committee);
        is_later.then(|| Admission::of(&self.genesis, ledger, self.changes())).flatten()
    }

    /// The number of ledgers in the newest epoch's register.
    pub fn ledger_count(&self) -> usize {
        self.genesis.lane_count(self.current())
    }

    /// This chain up to the last change that admits a ledger, if it has more ledgers than `known`.
    pub fn through_admissions_after(&self, known: &Self) -> Option<Self> {
        let ledgers = Some(self.ledger_count()).filter(|it| *it > known.ledger_count())?;
        let has_all = |it: &AppliedChange| self.genesis.lane_count(&it.committee) == ledgers;
        let changes = self.changes[..=self.changes.iter().position(has_all)?].to_vec();
        Some(Self::restore(self.genesis.clone(), self.anchor().clone(), changes))
    }

    /// The addresses that came with the newest committee.
    pub fn addresses(&self) -> &Addresses {
        self.changes.last().map_or(&self.anchor.addresses, |change| &change.addresses)
    }

    /// The newest committee, and its addresses.
    pub fn newest(&self) -> (&Committee, &Addresses) {
        (self.current(), self.addresses())
    }

    /// Tells this process's other tasks about the ledgers, assets and keys of the newest epoch.
    pub fn publish_to(&self, network: &Network) {
        network.keep_changes(self.anchor.epoch, &self.anchor.committee, self.changes());
        network.extend(self.anchor.epoch, self.current(), self.addresses());
        network.revise(&self.ring);
        network.take_statuses(self.anchor.epoch, self.epoch(), self.current());
    }

    /// The network's genesis, with the register and the keys of the newest epoch.
    pub fn current_genesis(&self) -> Genesis {
        Genesis { ring: self.ring.clone(), ..self.genesis.with_first_keys().at(self.current()) }
    }

    /// The revisions that the anchor and the changes have endorsed.
    pub fn ring(&self) -> &KeyRing {
        &self.ring
    }

    /// The network's genesis.
    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    /// The committee of `epoch`, and the addresses that came with it.
    pub fn entry(&self, epoch: Epoch) -> Option<(&Committee, &Addresses)> {
        if epoch == self.anchor.epoch {
            return Some((&self.anchor.committee, &self.anchor.addresses));
        }
        let change = self.applied(Epoch(epoch.0.checked_sub(1)?))?;
        Some((&change.committee, &change.addresses))
    }
}

/// Logs that the chain has reached rules that this program lacks (protocol.md, rule 1.7). Every poll
/// brings that change again, so it is logged only once.
fn report_lacking_rules(error: &VerifyError) {
    static REPORTED: Once = Once::new();
    if let VerifyError::UnsupportedRules { .. } = error {
        REPORTED.call_once(|| tracing::error!(%error, "this node follows no further committee"));
    }
}
