//! One source's committees in its newest known era, as far as they are on this node's
//! [`CommitteeChain`] (protocol.md, section 6).
//!
//! That chain bounds the history's size, whatever the source or its governors sign. After a
//! recovery to a committee that is not on the chain, only the recovery proof is kept until the
//! chain has that committee. Every complete handover in the history is valid, and final on the
//! source. The proof of a later era replaces the whole history.

use std::sync::Arc;

use tidewater_connector::{AwaitedHandover, EPOCHS_PER_READ, Handovers};
use tidewater_net::ValidatorEntry;
use tidewater_protocol::{
    Admission, AppliedChange, Chain, Checkpoint, Committee, CommitteeChange, Epoch, Era, Genesis,
    Handover, LedgerId, PublicKey, RecoveryProof, VerifiedHeader,
};

use crate::CommitteeChain;

/// The handover that ended an epoch: complete, or still awaiting its certificate.
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly all endings are of the large kind")]
enum EpochEnd {
    Complete(Handover, Committee),
    Awaited(AwaitedHandover),
}

/// The committees of one source, as far as they are known.
#[derive(Clone, Debug)]
pub struct CommitteeHistory {
    chain: CommitteeChain,
    source: LedgerId,
    /// For a ledger that joined, the changes up to the one that admitted it, once they are known.
    admission: Admission<AppliedChange>,
    /// The recovery that began the era, or `None` in era 0.
    recovery: Option<RecoveryProof>,
    /// The era's handovers, oldest first. At most [`EPOCHS_PER_READ`] follow the unbroken run of
    /// complete ones.
    epoch_ends: Vec<EpochEnd>,
}

impl CommitteeHistory {
    /// Starts with only the genesis committee.
    pub fn new(genesis: Arc<Genesis>, source: LedgerId) -> Self {
        let chain = CommitteeChain::from_genesis(&genesis);
        Self { chain, source, admission: Admission::NONE, recovery: None, epoch_ends: Vec::new() }
    }

    /// Adopts this node's chain, and drops the handovers that are not on it.
    pub fn on_chain(&mut self, chain: &CommitteeChain) {
        let own = std::mem::replace(&mut self.chain, chain.clone());
        self.chain.merge(&own);
        // A recovery may have replaced the entry, and then the history is another ledger's.
        if own.anchor() != chain.anchor() {
            let entry =
                |it: &CommitteeChain| it.current_genesis().ledger(self.source).ok().cloned();
            if entry(&own) != entry(chain) {
                (self.admission, self.recovery, self.epoch_ends) = Default::default();
            }
        }
        self.note_admission(None);
        let kept = self.epochs().take_while(|(epoch, it)| self.may_keep(*epoch, it)).count();
        self.epoch_ends.truncate(kept.saturating_sub(1));
    }

    /// Verifies what a source reported, keeps whatever continues the history, and ignores the rest.
    pub fn update(&mut self, handovers: Handovers) {
        let Handovers { certified, awaited, changes, recoveries, admitted_by } = handovers;
        self.chain.extend_with(&changes);
        self.note_admission(admitted_by);
        for proof in recoveries {
            let is_newer = proof.recovery.source == self.source && proof.recovery.era > self.era();
            if is_newer && proof.verify_began(&self.chain.current_genesis()).is_ok() {
                (self.recovery, self.epoch_ends) = (Some(proof), Vec::new());
            }
        }
        let complete = self.complete();
        for index in complete..complete + EPOCHS_PER_READ {
            let (epoch, known) = (self.epoch_at(index), self.epoch_ends.get(index));
            if matches!(known, Some(EpochEnd::Complete(..))) {
                continue;
            }
            let mut ending = certified.iter().filter(|it| it.epoch() == epoch);
            let complete = ending.find_map(|it| self.verify_complete(epoch, it));
            let awaited = || awaited.iter().find_map(|it| self.verify_awaited(epoch, it));
            match (known, complete.or_else(awaited)) {
                (Some(_), Some(end)) => self.epoch_ends[index] = end,
                (Some(_), None) => {}
                (None, Some(end)) => self.epoch_ends.push(end),
                (None, None) => return,
            }
        }
    }

    /// The history whose current committee the most sources have reached or passed. Among
    /// committees that half of them have, the newest wins. So no single ledger decides the result.
    pub fn majority_view(all: &[Self]) -> Option<&Self> {
        all.iter().max_by_key(|committees| {
            let shares =
                |it: &&Self| it.committee(committees.epoch()) == Some(committees.current());
            let shared = all.iter().filter(shares).count().min(all.len().div_ceil(2));
            (shared, committees.is_on_chain(), committees.epoch())
        })
    }

    /// The ledger whose committees these are.
    pub fn source(&self) -> LedgerId {
        self.source
    }

    /// The era.
    pub fn era(&self) -> Era {
        self.recovery.as_ref().map_or(Era(0), |proof| proof.recovery.era)
    }

    /// The recovery that began the era, even if its committee is not on the chain.
    pub fn recovery(&self) -> Option<&RecoveryProof> {
        self.recovery.as_ref()
    }

    /// The epoch with which the era began.
    pub fn first_epoch(&self) -> Epoch {
        self.start().0
    }

    /// The newest epoch.
    pub fn epoch(&self) -> Epoch {
        self.epoch_at(self.epoch_ends.len())
    }

    /// The oldest epoch whose votes are still needed.
    pub fn oldest_active_epoch(&self) -> Epoch {
        self.epoch_at(self.complete())
    }

    /// The committee of the newest epoch.
    pub fn current(&self) -> &Committee {
        self.epoch_ends.last().map_or(self.first_committee(), EpochEnd::next)
    }

    /// Whether the current committee is on this node's chain. If not, the node neither signs nor
    /// delivers for the source.
    pub fn is_on_chain(&self) -> bool {
        self.chain.contains(self.epoch(), self.current().digest())
            && self.source.index() < self.chain.genesis().lane_count(self.current())
    }

    /// This node's chain, extended by the changes that the source has reported.
    pub fn committee_chain(&self) -> &CommitteeChain {
        &self.chain
    }

    /// The committee of `epoch`.
    pub fn committee(&self, epoch: Epoch) -> Option<&Committee> {
        self.all_committees().nth(epoch.0.checked_sub(self.epoch_at(0).0)?.try_into().ok()?)
    }

    /// The members of `epoch` with their addresses, or nobody if that committee is not on the
    /// chain. The addresses come from the chain, so no ledger's governors choose whom this node
    /// dials.
    pub fn validators(&self, epoch: Epoch) -> Vec<ValidatorEntry> {
        match self.committee(epoch) {
            Some(it) if self.chain.contains(epoch, it.digest()) => self.chain.validators(epoch),
            _ => Vec::new(),
        }
    }

    /// The current committee's members, for display. Off the chain, the addresses are those that
    /// the era began with.
    pub fn current_validators(&self) -> Vec<ValidatorEntry> {
        let (founders, recovery) = (&self.chain.genesis().addresses, self.recovery());
        match self.is_on_chain() || !self.epoch_ends.is_empty() {
            true => self.validators(self.epoch()),
            false => ValidatorEntry::join(
                self.current(),
                recovery.map_or(founders, |it| &it.recovery.addresses),
            ),
        }
    }

    /// The decided change that the source must carry out next.
    pub fn change_due(&self) -> Option<&CommitteeChange> {
        self.chain.change(self.epoch()).filter(|_| self.is_on_chain())
    }

    /// The committees on the chain whose votes may still be needed, oldest first.
    pub fn active_committees(&self) -> impl Iterator<Item = (Epoch, &Committee)> {
        let unsettled = self.epochs().skip(self.complete());
        unsettled.filter(|(epoch, it)| self.chain.contains(*epoch, it.digest()))
    }

    /// The complete handovers, oldest first.
    pub fn handovers(&self) -> Vec<Handover> {
        self.epoch_ends.iter().filter_map(EpochEnd::complete).cloned().collect()
    }

    /// The era's recovery and its complete handovers.
    pub fn chain(&self) -> Chain {
        let (admission, recovery) = (self.admission.to_proof(), self.recovery.clone());
        Chain { admission, keys: Vec::new(), recovery, handovers: self.handovers() }
    }

    /// The handovers that await their certificate, oldest first.
    pub fn awaited(&self) -> impl Iterator<Item = &AwaitedHandover> {
        self.epoch_ends[self.complete()..].iter().filter_map(|end| match end {
            EpochEnd::Awaited(handover) => Some(handover),
            EpochEnd::Complete(..) => None,
        })
    }

    /// The first epoch whose handover is wanted from the source, or `None` if none would be kept.
    pub(crate) fn next_to_read(&self) -> Option<Epoch> {
        self.may_keep(self.epoch(), self.current()).then(|| self.oldest_active_epoch())
    }

    /// The headers of the awaited handovers that `key` may sign.
    pub fn awaiting_vote_of(&self, key: &PublicKey) -> impl Iterator<Item = &VerifiedHeader> {
        self.awaited().map(|handover| &handover.finality).filter(|block| {
            self.committee(block.header().epoch).is_some_and(|it| it.index_of(key).is_some())
        })
    }

    /// Whether `checkpoint` names the committee that its epoch is known to have, on the chain.
    pub(crate) fn knows(&self, checkpoint: &Checkpoint) -> bool {
        let Checkpoint { era, epoch, committee, .. } = *checkpoint;
        era == self.era()
            && self.committee(epoch).is_some_and(|it| it.digest() == committee)
            && self.chain.contains(epoch, committee)
    }

    /// Begins a joined ledger's history at the epoch that admitted it. Below the trust anchor the
    /// source's own word is enough: nothing is signed there, and its handovers must lead up to the chain.
    fn note_admission(&mut self, reported: Option<AppliedChange>) {
        let (genesis, anchor) = (self.chain.genesis(), self.chain.anchor());
        let has_source = |it: &Committee| self.source.index() < genesis.lane_count(it);
        let is_earlier = |it: &AppliedChange| {
            it.proposal.epoch < anchor.epoch
                && has_source(&anchor.committee)
                && self.source.index() >= genesis.founding_ledgers()
        };
        let earlier = || reported.filter(is_earlier).map(|it| Admission(vec![it]));
        if self.admission.0.is_empty()
            && let Some(admission) = self.chain.admission(self.source).or_else(earlier)
        {
            self.admission = admission;
            self.epoch_ends.retain(|_| self.recovery.is_some());
        }
    }

    /// Whether handovers from and to this committee are kept. Those below the trust anchor lead up
    /// to it, and the anchor's epoch bounds their number.
    fn may_keep(&self, epoch: Epoch, committee: &Committee) -> bool {
        epoch < self.chain.anchor().epoch || self.chain.contains(epoch, committee.digest())
    }

    /// Returns `next` if it may follow `epoch`. The chain's copy is preferred, because its proofs
    /// of possession are already verified.
    fn successor(&self, epoch: Epoch, next: &Committee) -> Option<Committee> {
        let is_kept =
            self.may_keep(epoch, self.committee(epoch)?) && self.may_keep(epoch.next(), next);
        is_kept.then(|| self.chain.committee(epoch.next()).unwrap_or(next).clone())
    }

    fn verify_complete(&self, epoch: Epoch, handover: &Handover) -> Option<EpochEnd> {
        let (certificate, network) = (&handover.certificate, self.chain.genesis().network);
        let (last, next) = (
            &certificate.checkpoint,
            handover.next.resolve(self.chain.genesis(), self.committee(epoch)?).ok()?,
        );
        let next = self.successor(epoch, &next)?;
        let ends = (network, self.source, self.era(), epoch, Some(next.digest()));
        let is_valid = (last.network, last.source, last.era, last.epoch, last.next) == ends
            && certificate.is_aggregate()
            && certificate.verify(self.committee(epoch)?).is_ok();
        is_valid.then(|| EpochEnd::Complete(handover.clone(), next))
    }

    fn verify_awaited(&self, epoch: Epoch, awaited: &AwaitedHandover) -> Option<EpochEnd> {
        let (header, next) = (awaited.finality.header(), self.successor(epoch, &awaited.next)?);
        // Section 6: without a certificate, only the chain shows that the committee decided on this
        // successor.
        let is_decided = self.chain.change(epoch).is_some()
            && (header.ledger, header.era, header.epoch, header.next)
                == (self.source, self.era(), epoch, Some(next.digest()));
        let finality = awaited.finality.clone();
        is_decided.then_some(EpochEnd::Awaited(AwaitedHandover { finality, next }))
    }

    fn epochs(&self) -> impl Iterator<Item = (Epoch, &Committee)> {
        (self.epoch_at(0).0..).map(Epoch).zip(self.all_committees())
    }

    fn all_committees(&self) -> impl Iterator<Item = &Committee> {
        [self.first_committee()].into_iter().chain(self.epoch_ends.iter().map(EpochEnd::next))
    }

    fn first_committee(&self) -> &Committee {
        self.start().1
    }

    /// The epoch and the committee with which the era began.
    fn start(&self) -> (Epoch, &Committee) {
        let admitted = self.admission.start(self.chain.genesis());
        self.recovery().map_or(admitted, |proof| (proof.recovery.epoch, &proof.recovery.committee))
    }

    /// The epoch that the handover with this index ends.
    fn epoch_at(&self, index: usize) -> Epoch {
        Epoch(self.start().0.0 + index as u64)
    }

    /// How many handovers come before the first that awaits its certificate.
    fn complete(&self) -> usize {
        self.epoch_ends.iter().take_while(|end| end.complete().is_some()).count()
    }
}

impl EpochEnd {
    fn next(&self) -> &Committee {
        let (Self::Complete(_, next) | Self::Awaited(AwaitedHandover { next, .. })) = self;
        next
    }

    fn complete(&self) -> Option<&Handover> {
        match self {
            Self::Complete(handover, _) => Some(handover),
            Self::Awaited(_) => None,
        }
    }
}
