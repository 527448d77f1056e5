//! Queries on the committees that a ledger has followed, and on the chains that installed them.

use std::collections::BTreeMap;

use tidewater_protocol::{
    Admission, Chain, Committee, CommitteeChange, Digest, Epoch, Era, LedgerId, LightClient,
};

use super::{EpochChange, EraStart, RelayState};
use crate::HostConfig;

impl RelayState {
    /// The changes that lead through this ledger's epochs of `era`, oldest first: those that it carried
    /// out in that era, and before them those of earlier eras and those that its recoveries jumped over.
    /// A guilty committee may have decided on several for one epoch.
    pub fn changes_through(&self, era: Era) -> impl Iterator<Item = &CommitteeChange> {
        let starts = || self.recoveries().iter().filter(|it| it.header.era <= era);
        let first = starts().next_back().map_or(Epoch(0), |it| it.header.epoch);
        let own = self.epoch_changes().iter().filter(|EpochChange { header, .. }| {
            header.era == era || header.era < era && header.epoch < first
        });
        let jumped = starts().flat_map(|start| &start.jumped).flat_map(|it| &it.change);
        let mut all = Vec::from_iter(
            own.map(|it| &it.change.change).chain(jumped.filter(|it| it.proposal.epoch < first)),
        );
        all.sort_by_key(|it| it.proposal.epoch);
        all.into_iter()
    }

    /// The committee that the light client of `source` has trusted in `epoch` of its current `era`.
    pub fn followed_committee(
        &self,
        source: LedgerId,
        era: Era,
        epoch: Epoch,
    ) -> Option<Committee> {
        let client = self.light_client(source)?;
        if (era, epoch) == (client.era(), client.epoch()) {
            return Some(client.committee().clone());
        }
        self.find_committee(
            source,
            client.chain().ending(era, epoch)?.certificate.checkpoint.committee,
        )
    }

    /// The committee with this `digest`, if this ledger has had it, or has followed it for `source`.
    pub fn find_committee(&self, source: LedgerId, digest: Digest) -> Option<Committee> {
        let client = self.light_client(source)?;
        let Chain { recovery, handovers, .. } = client.chain();
        let known = (self.epochs.known_committees(&self.config).map(|(_, committee)| committee))
            .chain(recovery.iter().map(|proof| &proof.recovery.committee))
            .chain([client.committee()]);
        let known = BTreeMap::from_iter(known.map(|committee| (committee.digest(), committee)));
        if let Some(&committee) = known.get(&digest) {
            return Some(committee.clone());
        }
        // A handover may hold only a step, so the steps since the last known committee are applied again.
        let leading = &handovers[..=handovers.iter().position(|it| it.next.digest() == digest)?];
        let mut outgoing = leading.iter().map(|it| it.certificate.checkpoint.committee).enumerate();
        let (first, outgoing) = outgoing.rfind(|(_, digest)| known.contains_key(digest))?;
        (leading[first..].iter())
            .try_fold(known[&outgoing].clone(), |current, it| {
                it.next.resolve(self.genesis(), &current)
            })
            .ok()
    }

    /// The last link of the chain that installed the committee of `epoch` in an `era` of `source`.
    /// That is the preceding handover, or the recovery or the admitting change for the era's first
    /// epoch and earlier ones. For another ledger, only the era that this one has adopted is known.
    ///
    /// A lane that began with one of this ledger's own recoveries has that recovery as its first link.
    pub fn chain_link(&self, source: LedgerId, era: Era, epoch: Epoch) -> Option<Chain> {
        let before = Epoch(epoch.0.wrapping_sub(1));
        let client = self.light_client(source);
        let (recovery, handover) = match client.map(LightClient::chain) {
            Some(chain) => (chain.recovery.clone(), chain.ending(era, before).cloned()),
            None if source != self.config.ledger => return None,
            None => (self.epochs.recovery(era), self.epochs.handover(era, before)),
        };
        let start = match (recovery, client) {
            (Some(proof), _) => Some(Chain::from(proof)).filter(|it| it.start().0 == era),
            _ if era > Era(0) => None,
            (None, Some(client)) => self.first_link(client),
            (None, None) => {
                Some(Admission(Vec::from_iter(self.config.admission.0.last().cloned())).into())
            }
        };
        handover.map(|it| vec![it].into()).or(start.filter(|it| epoch <= it.start().1))
    }

    /// What installed the committee with which `client` began era 0: genesis, a committee change, or
    /// a recovery of this ledger.
    fn first_link(&self, client: &LightClient) -> Option<Chain> {
        let first = match client.chain().handovers.first() {
            Some(handover) => (handover.epoch(), handover.certificate.checkpoint.committee),
            None => (client.epoch(), client.committee().digest()),
        };
        if first == (Epoch(0), self.genesis().committee.digest()) {
            return Some(Chain::EMPTY);
        }
        let mut changes = self.epochs.known_changes(&self.config);
        let change =
            changes.find(|it| (it.proposal.epoch.next(), it.proposal.next.digest()) == first);
        change.map(|it| Admission(vec![it.clone()]).into()).or_else(|| {
            let installs = |it: &&EraStart| (it.header.epoch, it.header.committee) == first;
            let mut starts = self.recoveries().iter().filter(installs);
            starts.find_map(|it| self.epochs.recovery(it.recovery.era)).map(Chain::from)
        })
    }

    /// The chain that this ledger has followed for `source`, from the start of their lanes. If a
    /// recovery has made it skip a change that leads there, the chain has no admission, and may lack
    /// its first handovers. Its reader must then supply those.
    pub fn lane_chain(&self, source: LedgerId) -> Option<Chain> {
        let HostConfig { genesis, ledger, admission, .. } = &*self.config;
        let later =
            self.changes_through(self.era()).filter(|it| it.proposal.epoch >= admission.epoch());
        let changes = admission.0.iter().map(|it| &it.change).chain(later);
        let mut reached =
            admission.0.first().map_or((Epoch(0), genesis.committee.digest()), |it| {
                (it.proposal.epoch, it.proposal.current)
            });
        let unbroken = changes.filter(|CommitteeChange { proposal, .. }| {
            let follows = (proposal.epoch, proposal.current) == reached;
            if follows {
                reached = (proposal.epoch.next(), proposal.next.digest());
            }
            follows
        });
        let admission = Admission::of(genesis, source.max(*ledger), unbroken).unwrap_or_default();
        let mut chain = Chain { admission, ..self.light_client(source)?.chain().clone() };
        // A newcomer has also followed the handovers from before the lanes began.
        let start = chain.start();
        chain.handovers.retain(|it| (it.era(), it.epoch()) >= start);
        Some(chain)
    }
}
