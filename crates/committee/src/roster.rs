//! One source's committees in its newest known era, epoch by epoch.
//!
//! Promises that each was named by the one before it, in a valid [`CommitteeChange`], or by the source's governors.
//! A complete handover in it is valid, and final on the source.
//! The proof of a later era replaces all of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tidewater_proof::{
    Chain, Checkpoint, Committee, CommitteeChange, Epoch, Era, Final, Genesis, Handover, LedgerId,
    PublicKey, RecoveryProof, Term,
};
use tidewater_wire::{AwaitedHandover, Contact, Handovers, ValidatorInfo};

use crate::CommitteeChain;

/// How an epoch ended.
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly all endings are of the large kind")]
enum Ending {
    Complete(Handover),
    Awaited(AwaitedHandover),
}

/// The committees of one source, as far as they are known.
#[derive(Clone, Debug)]
pub struct Roster {
    genesis: Arc<Genesis>,
    source: LedgerId,
    /// What began the era, unless it is era 0.
    recovery: Option<RecoveryProof>,
    /// By epoch, from the first of the era.
    endings: Vec<Ending>,
    /// By epoch, the validators' decisions that those endings carry out.
    changes: BTreeMap<Epoch, CommitteeChange>,
}

impl Roster {
    /// Knows only the founding committee.
    pub fn new(genesis: Arc<Genesis>, source: LedgerId) -> Self {
        Self { genesis, source, recovery: None, endings: Vec::new(), changes: BTreeMap::new() }
    }

    /// Takes in whatever continues the chain, and ignores the rest.
    pub fn update(&mut self, Handovers { certified, awaited, changes, recoveries }: Handovers) {
        for proof in recoveries {
            let first = Term::first(&self.genesis, self.source);
            if proof.recovery.era > self.era() && first.recover(&proof, &self.genesis).is_ok() {
                *self =
                    Self { recovery: Some(proof), ..Self::new(self.genesis.clone(), self.source) };
            }
        }
        for index in self.complete().. {
            let (epoch, known) = (self.epoch_at(index), self.endings.get(index));
            if matches!(known, Some(Ending::Complete(_))) {
                continue;
            }
            let is_valid = |it: &&CommitteeChange| {
                it.proposal.epoch == epoch
                    && self.committee(epoch).is_some_and(|by| it.verify(&self.genesis, by).is_ok())
            };
            let change =
                self.changes.get(&epoch).or_else(|| changes.iter().find(is_valid)).cloned();
            let is_decided = |next: &Committee| change.iter().any(|it| it.proposal.next == *next);
            let complete =
                certified.iter().find(|it| is_decided(&it.next) && self.is_ended_by(epoch, it));
            let awaited = awaited.iter().find(|AwaitedHandover { finality, next }| {
                let header = finality.header();
                is_decided(next)
                    && (header.ledger, header.era, header.epoch, header.next)
                        == (self.source, self.era(), epoch, Some(next.digest()))
            });
            match (known, complete, awaited) {
                (Some(_), Some(handover), _) => {
                    self.endings[index] = Ending::Complete(handover.clone())
                }
                (Some(_), None, _) => {}
                (None, Some(handover), _) => self.endings.push(Ending::Complete(handover.clone())),
                (None, None, Some(handover)) => {
                    self.endings.push(Ending::Awaited(handover.clone()))
                }
                (None, None, None) => return,
            }
            if let Some(change) = change {
                self.endings[index].next().inherit_possession(&change.proposal.next);
                self.changes.insert(epoch, change);
            }
        }
    }

    /// Of several sources' rosters, one whose committee the most have reached or passed through.
    /// Among the committees that half have, it is the newest. So no one ledger decides it.
    pub fn prevailing(all: &[Self]) -> Option<&Self> {
        all.iter().max_by_key(|roster| {
            let shares = |it: &&Self| it.committee(roster.epoch()) == Some(roster.sitting());
            (all.iter().filter(shares).count().min(all.len().div_ceil(2)), roster.epoch())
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

    /// The recovery that began the era.
    pub fn recovery(&self) -> Option<&RecoveryProof> {
        self.recovery.as_ref()
    }

    /// The newest epoch.
    pub fn epoch(&self) -> Epoch {
        self.epoch_at(self.endings.len())
    }

    /// The oldest epoch whose votes are still needed.
    pub fn settled(&self) -> Epoch {
        self.epoch_at(self.complete())
    }

    /// The committee of the newest epoch.
    pub fn sitting(&self) -> &Committee {
        self.endings.last().map_or(self.first_committee(), Ending::next)
    }

    /// The committee of `epoch`.
    pub fn committee(&self, epoch: Epoch) -> Option<&Committee> {
        self.committees().nth(self.index_of(epoch)?)
    }

    /// The members of that committee with their addresses, or nobody if it is not known.
    pub fn validators(&self, epoch: Epoch) -> Vec<ValidatorInfo> {
        let addresses = match self.index_of(epoch) {
            Some(0) => {
                Some(self.recovery().map_or(&self.genesis.addresses, |it| &it.recovery.addresses))
            }
            Some(_) => self.changes.get(&Epoch(epoch.0 - 1)).map(|it| &it.proposal.addresses),
            None => None,
        };
        let known = self.committee(epoch).zip(addresses);
        known.map_or_else(Vec::new, |(committee, addresses)| {
            ValidatorInfo::join(committee, addresses)
        })
    }

    /// Whom to dial for the votes of `epoch`, given the rosters of `all` sources.
    ///
    /// After a recovery, one ledger's governors may have chosen every member and address, and a
    /// validator closes a caller's oldest connection when it has too many. So each identity is dialled
    /// once, and a committee that no other ledger has gets twice as many connections as the founders.
    pub fn contacts<'a>(
        &self,
        epoch: Epoch,
        all: impl IntoIterator<Item = &'a Self>,
    ) -> Vec<Contact> {
        let contacts = self.validators(epoch).into_iter().map(|it| it.contact());
        if self.recovery.is_none() {
            return contacts.collect();
        }
        let mut others = all.into_iter().filter(|other| other.source != self.source);
        let is_shared = others.any(|other| other.committee(epoch) == self.committee(epoch));
        let limit = if is_shared { usize::MAX } else { 2 * self.genesis.committee.len() };
        let mut identities = BTreeSet::new();
        contacts.filter(|contact| identities.insert(contact.identity)).take(limit).collect()
    }

    /// The epochs whose members to dial. After a recovery the governors can make any number of
    /// handovers wait, so those are collected one at a time.
    pub(crate) fn epochs_to_dial(&self) -> impl Iterator<Item = Epoch> {
        let ends = [self.settled(), self.epoch()];
        let serving = self.serving().map(|(epoch, _)| epoch);
        serving.filter(move |epoch| self.recovery.is_none() || ends.contains(epoch))
    }

    /// The verified decisions that the source has carried out, oldest first.
    pub fn changes(&self) -> impl Iterator<Item = &CommitteeChange> {
        self.changes.values()
    }

    /// The change on `chain` that the source must carry out next.
    pub fn change_due<'a>(&self, chain: &'a CommitteeChain) -> Option<&'a CommitteeChange> {
        chain.change(self.epoch()).filter(|it| it.proposal.sitting == self.sitting().digest())
    }

    /// The committees whose votes may still be needed, oldest first.
    pub fn serving(&self) -> impl Iterator<Item = (Epoch, &Committee)> {
        (self.epoch_at(0).0..).map(Epoch).zip(self.committees()).skip(self.complete())
    }

    /// The complete handovers, oldest first.
    pub fn handovers(&self) -> Vec<Handover> {
        self.endings.iter().filter_map(Ending::complete).cloned().collect()
    }

    /// The era's recovery and its complete handovers.
    pub fn chain(&self) -> Chain {
        Chain { recovery: self.recovery.clone(), handovers: self.handovers() }
    }

    /// The handovers that await their certificate, oldest first.
    pub fn awaited(&self) -> impl Iterator<Item = &AwaitedHandover> {
        self.endings[self.complete()..].iter().filter_map(|ending| match ending {
            Ending::Awaited(handover) => Some(handover),
            Ending::Complete(_) => None,
        })
    }

    /// Those awaited handovers that `key` may sign.
    pub(crate) fn owed_by(&self, key: &PublicKey) -> impl Iterator<Item = &Final> {
        self.awaited().map(|handover| &handover.finality).filter(|block| {
            self.committee(block.header().epoch).is_some_and(|it| it.seat_of(key).is_some())
        })
    }

    /// Whether `checkpoint` names the committee that its epoch is known to have.
    pub(crate) fn knows(&self, checkpoint: &Checkpoint) -> bool {
        checkpoint.era == self.era()
            && self
                .committee(checkpoint.epoch)
                .is_some_and(|it| it.digest() == checkpoint.committee)
    }

    /// A committee checks its proofs of possession on first use, once for all its clones.
    pub(crate) fn share_committees_with(&mut self, other: &Self) {
        for ending in &mut self.endings {
            let (Ending::Complete(Handover { next, .. })
            | Ending::Awaited(AwaitedHandover { next, .. })) = ending;
            if let Some(theirs) = other.committees().find(|it| it.members() == next.members()) {
                *next = theirs.clone();
            }
        }
    }

    pub(crate) fn committees(&self) -> impl Iterator<Item = &Committee> {
        [self.first_committee()].into_iter().chain(self.endings.iter().map(Ending::next))
    }

    fn first_committee(&self) -> &Committee {
        self.recovery().map_or(&self.genesis.committee, |proof| &proof.recovery.committee)
    }

    /// The epoch that the ending with this index ends.
    fn epoch_at(&self, index: usize) -> Epoch {
        Epoch(self.recovery().map_or(0, |proof| proof.recovery.epoch.0) + index as u64)
    }

    fn index_of(&self, epoch: Epoch) -> Option<usize> {
        epoch.0.checked_sub(self.epoch_at(0).0)?.try_into().ok()
    }

    /// How many endings come before the first that awaits its certificate.
    fn complete(&self) -> usize {
        self.endings.iter().take_while(|ending| ending.complete().is_some()).count()
    }

    fn is_ended_by(&self, epoch: Epoch, Handover { certificate, next }: &Handover) -> bool {
        let last = &certificate.checkpoint;
        let ends = (self.genesis.network, self.source, self.era(), epoch, Some(next.digest()));
        (last.network, last.source, last.era, last.epoch, last.next) == ends
            && self.committee(epoch).is_some_and(|it| certificate.verify(it).is_ok())
    }
}

impl Ending {
    fn next(&self) -> &Committee {
        let (Self::Complete(Handover { next, .. }) | Self::Awaited(AwaitedHandover { next, .. })) =
            self;
        next
    }

    fn complete(&self) -> Option<&Handover> {
        match self {
            Self::Complete(handover) => Some(handover),
            Self::Awaited(_) => None,
        }
    }
}
