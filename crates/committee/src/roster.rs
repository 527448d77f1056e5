//! One source's committees, epoch by epoch.
//!
//! Promises that each was named by the one before it, by the source's governors, or by a final block.
//! Assumes that a committee so named has proved possession of its keys: the source checked that.
//! A certified handover in it is valid, but only the source can say that it holds it.

use std::sync::Arc;

use tidewater_proof::{Committee, Epoch, Final, Genesis, Handover, LedgerId, PublicKey, Term};
use tidewater_wire::{AwaitedHandover, Handovers};

/// The committees of one source, as far as they are known.
#[derive(Clone, Debug)]
pub struct Roster {
    genesis: Arc<Genesis>,
    source: LedgerId,
    /// The handovers that end the first epochs.
    certified: Vec<Handover>,
    /// Those that end the epochs after them.
    awaited: Vec<AwaitedHandover>,
}

impl Roster {
    /// Knows only the founding committee.
    pub fn new(genesis: Arc<Genesis>, source: LedgerId) -> Self {
        Self { genesis, source, certified: Vec::new(), awaited: Vec::new() }
    }

    /// Takes in whatever continues the chain, and ignores the rest.
    pub fn update(&mut self, handovers: Handovers) {
        let awaited = std::mem::take(&mut self.awaited);
        for handover in handovers.certified {
            if self.is_next(&handover) {
                self.certified.push(handover);
            }
        }
        for handover in awaited.into_iter().chain(handovers.awaited) {
            let header = handover.finality.header();
            let ends = (self.source, self.epoch(), Some(handover.next.digest()));
            if (header.ledger, header.epoch, header.next) == ends {
                self.awaited.push(handover);
            }
        }
    }

    /// The ledger whose committees these are.
    pub fn source(&self) -> LedgerId {
        self.source
    }

    /// The newest epoch.
    pub fn epoch(&self) -> Epoch {
        Epoch((self.certified.len() + self.awaited.len()) as u64)
    }

    /// The oldest epoch that no certified handover has ended.
    pub fn settled(&self) -> Epoch {
        Epoch(self.certified.len() as u64)
    }

    /// The committee of the newest epoch.
    pub fn sitting(&self) -> &Committee {
        self.committees().last().unwrap_or(&self.genesis.committee)
    }

    /// The committee of `epoch`.
    pub fn committee(&self, epoch: Epoch) -> Option<&Committee> {
        self.committees().nth(epoch.0.try_into().ok()?)
    }

    /// The committees whose votes are still needed, oldest first.
    pub fn serving(&self) -> impl Iterator<Item = (Epoch, &Committee)> {
        (0..).map(Epoch).zip(self.committees()).skip(self.certified.len())
    }

    /// The certified handovers, from genesis on.
    pub fn handovers(&self) -> &[Handover] {
        &self.certified
    }

    /// The handovers that await their certificate, oldest first.
    pub fn awaited(&self) -> &[AwaitedHandover] {
        &self.awaited
    }

    /// Those of them that `key` may sign.
    pub(crate) fn owed_by(&self, key: &PublicKey) -> impl Iterator<Item = &Final> {
        let ends = self.serving().zip(&self.awaited);
        ends.filter(|((_, committee), _)| committee.seat_of(key).is_some())
            .map(|(_, handover)| &handover.finality)
    }

    pub(crate) fn has_seated(&self, key: &PublicKey) -> bool {
        self.committees().any(|committee| committee.seat_of(key).is_some())
    }

    /// Whether governors ended one of these epochs.
    pub(crate) fn recovered_during(&self, epochs: std::ops::Range<Epoch>) -> bool {
        let ends = self.certified.iter().take(epochs.end.0 as usize).skip(epochs.start.0 as usize);
        ends.into_iter().any(Handover::is_decreed)
    }

    /// A committee checks its proofs of possession on first use, once for all its clones.
    pub(crate) fn share_committees_with(&mut self, other: &Self) {
        let certified = self.certified.iter_mut().map(|handover| &mut handover.next);
        for ours in certified.chain(self.awaited.iter_mut().map(|handover| &mut handover.next)) {
            if let Some(theirs) = other.committees().find(|it| it.members() == ours.members()) {
                *ours = theirs.clone();
            }
        }
    }

    fn committees(&self) -> impl Iterator<Item = &Committee> {
        let certified = self.certified.iter().map(|handover| &handover.next);
        let awaited = self.awaited.iter().map(|handover| &handover.next);
        [&self.genesis.committee].into_iter().chain(certified).chain(awaited)
    }

    fn is_next(&self, handover: &Handover) -> bool {
        let last = handover.checkpoint();
        let ends = (self.genesis.network, self.source, self.epoch(), Some(handover.next.digest()));
        (last.network, last.source, last.epoch, last.next) == ends
            && match handover.certificate() {
                Some(certificate) => certificate.verify(self.sitting()).is_ok(),
                None => {
                    Term::first(&self.genesis, self.source).recover(handover, &self.genesis).is_ok()
                }
            }
    }
}
