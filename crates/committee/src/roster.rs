//! One source's committees, epoch by epoch.
//!
//! Promises that each was named by the one before it, in a valid [`CommitteeChange`], or by the source's governors.
//! A certified handover in it is valid, but only the source can say that it holds it.
//! Only a decree takes anything back, and never an earlier decree.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_proof::{
    Authority, Checkpoint, Committee, CommitteeChange, Epoch, Final, Genesis, Handover, LedgerId,
    PublicKey, Term,
};
use tidewater_wire::{AwaitedHandover, Handovers, ValidatorInfo};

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
    /// By epoch.
    endings: Vec<Ending>,
    /// By epoch, the validators' decisions that those endings carry out.
    changes: BTreeMap<Epoch, CommitteeChange>,
}

impl Roster {
    /// Knows only the founding committee.
    pub fn new(genesis: Arc<Genesis>, source: LedgerId) -> Self {
        Self { genesis, source, endings: Vec::new(), changes: BTreeMap::new() }
    }

    /// Takes in whatever continues the chain, and ignores the rest.
    pub fn update(&mut self, Handovers { certified, awaited, changes }: Handovers) {
        // After a fork, the governors may have ended an epoch that the other branch ended too.
        let overrules = |it: &&Handover| {
            it.is_decreed()
                && (self.recovered()..self.epoch()).contains(&it.epoch())
                && self.is_ended_by(it.epoch(), it)
        };
        if let Some(decree) = certified.iter().find(overrules) {
            self.changes.split_off(&decree.epoch());
            self.endings.truncate(decree.epoch().0 as usize);
            self.endings.push(Ending::Complete(decree.clone()));
        }
        for index in self.settled().0 as usize.. {
            let (epoch, known) = (Epoch(index as u64), self.endings.get(index));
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
            let complete = certified.iter().find(|it| {
                (it.is_decreed() || is_decided(&it.next)) && self.is_ended_by(epoch, it)
            });
            let awaited = awaited.iter().find(|AwaitedHandover { finality, next }| {
                let header = finality.header();
                is_decided(next)
                    && (header.ledger, header.epoch, header.next)
                        == (self.source, epoch, Some(next.digest()))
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

    /// The newest epoch.
    pub fn epoch(&self) -> Epoch {
        Epoch(self.endings.len() as u64)
    }

    /// The oldest epoch whose votes are still needed. After a recovery, no earlier one's are.
    pub fn settled(&self) -> Epoch {
        let recovered = self.recovered().0 as usize;
        let complete = self.endings[recovered..].iter().take_while(|it| it.complete().is_some());
        Epoch((recovered + complete.count()) as u64)
    }

    /// The committee of the newest epoch.
    pub fn sitting(&self) -> &Committee {
        self.endings.last().map_or(&self.genesis.committee, Ending::next)
    }

    /// The committee of `epoch`.
    pub fn committee(&self, epoch: Epoch) -> Option<&Committee> {
        self.committees().nth(epoch.0.try_into().ok()?)
    }

    /// The members of that committee with their addresses, or nobody if it is not known.
    pub fn validators(&self, epoch: Epoch) -> Vec<ValidatorInfo> {
        let Some(ended) = epoch.0.checked_sub(1).map(Epoch) else {
            return ValidatorInfo::join(&self.genesis.committee, &self.genesis.addresses);
        };
        match (self.handover(ended), self.changes.get(&ended)) {
            (Some(Handover { how: Authority::Decreed { addresses, .. }, next }), _) => {
                ValidatorInfo::join(next, addresses)
            }
            (_, Some(change)) => {
                ValidatorInfo::join(&change.proposal.next, &change.proposal.addresses)
            }
            _ => Vec::new(),
        }
    }

    /// The verified decisions that the source has carried out, oldest first.
    pub fn changes(&self) -> impl Iterator<Item = &CommitteeChange> {
        self.changes.values()
    }

    /// The committees whose votes may still be needed, oldest first.
    pub fn serving(&self) -> impl Iterator<Item = (Epoch, &Committee)> {
        (0..).map(Epoch).zip(self.committees()).skip(self.settled().0 as usize)
    }

    /// The complete handovers, oldest first.
    pub fn handovers(&self) -> Vec<Handover> {
        self.endings.iter().filter_map(Ending::complete).cloned().collect()
    }

    /// The handovers that await their certificate, oldest first.
    pub fn awaited(&self) -> impl Iterator<Item = &AwaitedHandover> {
        self.endings[self.settled().0 as usize..].iter().filter_map(|ending| match ending {
            Ending::Awaited(handover) => Some(handover),
            Ending::Complete(_) => None,
        })
    }

    /// The handover that ended `epoch`, once it is complete.
    pub(crate) fn handover(&self, epoch: Epoch) -> Option<&Handover> {
        self.endings.get(usize::try_from(epoch.0).ok()?)?.complete()
    }

    /// Those awaited handovers that `key` may sign.
    pub(crate) fn owed_by(&self, key: &PublicKey) -> impl Iterator<Item = &Final> {
        self.awaited().map(|handover| &handover.finality).filter(|block| {
            self.committee(block.header().epoch).is_some_and(|it| it.seat_of(key).is_some())
        })
    }

    pub(crate) fn has_seated(&self, key: &PublicKey) -> bool {
        self.committees().any(|committee| committee.seat_of(key).is_some())
    }

    /// Whether `checkpoint` names the committee that its epoch is known to have.
    pub(crate) fn knows(&self, checkpoint: &Checkpoint) -> bool {
        self.committee(checkpoint.epoch).is_some_and(|it| it.digest() == checkpoint.committee)
    }

    /// The epoch that the last recovery began, or else the first.
    pub(crate) fn recovered(&self) -> Epoch {
        let decreed = |ending: &Ending| ending.complete().is_some_and(Handover::is_decreed);
        Epoch(self.endings.iter().rposition(decreed).map_or(0, |index| index as u64 + 1))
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
        [&self.genesis.committee].into_iter().chain(self.endings.iter().map(Ending::next))
    }

    fn is_ended_by(&self, epoch: Epoch, handover: &Handover) -> bool {
        let last = handover.checkpoint();
        let ends = (self.genesis.network, self.source, epoch, Some(handover.next.digest()));
        (last.network, last.source, last.epoch, last.next) == ends
            && match handover.certificate() {
                Some(certificate) => {
                    self.committee(epoch).is_some_and(|it| certificate.verify(it).is_ok())
                }
                None => {
                    Term::first(&self.genesis, self.source).recover(handover, &self.genesis).is_ok()
                }
            }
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
