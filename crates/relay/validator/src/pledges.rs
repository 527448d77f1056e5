//! What a validator has bound itself to, and the rule for what it may still sign.
//!
//! Promises that no two checkpoints which pass [`Pledges::permit`] conflict, even on a forked source.
//! Assumes that each permitted checkpoint is inserted before the next is judged.
//! Remembers a bounded window, and so refuses any height below it, with one exception. It also remembers
//! the last checkpoint of each recent epoch, so a handover can be signed after later epochs. Nothing
//! that a validator is told about a handover can therefore keep it from signing that handover.

use std::{cmp::Ordering, collections::BTreeMap};

use tidewater_protocol::{
    Checkpoint, ConflictKind, ConsistencyProof, Epoch, Era, Height, LedgerId, TreeHead,
};

/// How many of a source's newest checkpoints are remembered.
pub(crate) const WINDOW: usize = 64;
/// Of how many epochs the last checkpoint is remembered besides.
pub(crate) const HANDOVERS: usize = 16;

// A roster ends so many epochs after the oldest handover that is not final, and nothing later is signed.
const _: () = assert!(tidewater_connector::EPOCHS_PER_READ < HANDOVERS);

/// For each destination whose lane differs between two checkpoints, a proof from the shorter tree to
/// the longer.
pub(crate) type LaneProofs = [(LedgerId, ConsistencyProof)];

/// Why a validator does not sign a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Declined {
    /// Only checkpoints are signed.
    #[error("height {0} is not a checkpoint")]
    NotACheckpoint(Height),
    /// The source's handovers must be read first.
    #[error("the committee of epoch {0} is not known")]
    UnknownCommittee(Epoch),
    /// This validator is not in that committee, or has erased its key.
    #[error("this validator has no seat in epoch {0}")]
    NoSeat(Epoch),
    /// What was signed around that height is no longer remembered, or its epoch was left behind.
    #[error("height {0} is too far below the newest one signed")]
    TooOld(Height),
    /// These lanes need consistency proofs: destination, shorter tree, longer tree.
    #[error("nothing proves that {} lanes continue what was signed", .0.len())]
    Unproven(Vec<(LedgerId, TreeHead, TreeHead)>),
    /// It has signed, or verified a recovery, in a later era of the source.
    #[error("era {0} is over")]
    EraOver(Era),
    /// The source has forked.
    #[error("it conflicts with the checkpoint signed at height {0}")]
    Conflict(Height),
}

/// The checkpoints of one source that a validator has signed, or is about to.
#[derive(Clone, Debug, Default)]
pub struct Pledges {
    /// The era of all of them. It never falls.
    era: Era,
    recent: BTreeMap<Height, Checkpoint>,
    last_of_epoch: BTreeMap<Epoch, Checkpoint>,
}

impl Pledges {
    /// The highest of them.
    pub fn newest(&self) -> Option<&Checkpoint> {
        self.recent.values().next_back()
    }

    /// The one at this height, if it is remembered.
    pub fn at(&self, height: Height) -> Option<&Checkpoint> {
        self.recent
            .get(&height)
            .or_else(|| self.last_of_epoch.values().find(|it| it.height == height))
    }

    /// Whether signing `checkpoint` is compatible with all that was ever signed.
    pub fn permit(&self, checkpoint: &Checkpoint, proofs: &LaneProofs) -> Result<(), Declined> {
        let height = checkpoint.height;
        // Nothing in one era conflicts with anything in another, and an era that was left is over.
        match checkpoint.era.cmp(&self.era) {
            Ordering::Less => return Err(Declined::EraOver(checkpoint.era)),
            Ordering::Greater => return Ok(()),
            Ordering::Equal => {}
        }
        if let Some(signed) = self.at(height) {
            return if signed == checkpoint { Ok(()) } else { Err(Declined::Conflict(height)) };
        }
        let Some(newest) = self.newest() else { return Ok(()) };
        if checkpoint.next.is_some() && checkpoint.epoch < newest.epoch {
            return self.permit_late_handover(checkpoint, proofs);
        }
        let (_, before) =
            self.recent.range(..height).next_back().ok_or(Declined::TooOld(height))?;
        if !may_follow(before, checkpoint) {
            return Err(Declined::Conflict(before.height));
        }
        match self.recent.range(height..).next() {
            None => continues(newest, checkpoint, proofs),
            Some(_) if checkpoint.epoch < newest.epoch => Err(Declined::TooOld(height)),
            Some((_, after)) if may_follow(checkpoint, after) => {
                continues(checkpoint, newest, proofs)
            }
            Some((&after, _)) => Err(Declined::Conflict(after)),
        }
    }

    /// Judges the handover of an epoch that is older than the newest one signed.
    fn permit_late_handover(
        &self,
        handover: &Checkpoint,
        proofs: &LaneProofs,
    ) -> Result<(), Declined> {
        let height = handover.height;
        // It lies between what was signed in earlier epochs and what was signed in later ones.
        let mut signed = self.remembered();
        let fits = |it: &Checkpoint| match it.epoch <= handover.epoch {
            true => it.height < height && may_follow(it, handover),
            false => it.height > height && may_follow(handover, it),
        };
        if let Some(conflicting) = signed.find(|it| !fits(it)) {
            return Err(Declined::Conflict(conflicting.height));
        }
        // It extends all that was signed in its own epoch, unless that has been forgotten.
        let is_full = self.last_of_epoch.len() == HANDOVERS;
        match self.last_of_epoch.range(..=handover.epoch).next_back() {
            Some((_, last)) => continues(last, handover, proofs),
            None if is_full => Err(Declined::TooOld(height)),
            None => Ok(()),
        }
    }

    /// Starts a fresh history, if `era` is a later one.
    pub(crate) fn enter(&mut self, era: Era) {
        if era > self.era {
            *self = Self { era, ..Self::default() };
        }
    }

    pub(crate) fn insert(&mut self, checkpoint: Checkpoint) {
        self.enter(checkpoint.era);
        if checkpoint.era < self.era {
            return;
        }
        if self.last_of_epoch.get(&checkpoint.epoch).is_none_or(|it| it.height < checkpoint.height)
        {
            self.last_of_epoch.insert(checkpoint.epoch, checkpoint.clone());
        }
        self.recent.insert(checkpoint.height, checkpoint);
        if self.last_of_epoch.len() > HANDOVERS {
            self.last_of_epoch.pop_first();
        }
        if self.recent.len() > WINDOW {
            self.recent.pop_first();
        }
    }

    /// Checkpoints whose insertion, in any order, rebuilds this value.
    pub(crate) fn remembered(&self) -> impl Iterator<Item = &Checkpoint> {
        self.last_of_epoch.values().chain(self.recent.values())
    }
}

/// Whether one history can hold both, as far as that shows without proofs.
fn may_follow(earlier: &Checkpoint, later: &Checkpoint) -> bool {
    let epochs = match earlier.next {
        Some(_) => earlier.epoch < later.epoch,
        None => earlier.epoch <= later.epoch,
    };
    epochs
        && ConflictKind::between(earlier, later).is_none()
        && earlier.outbound.len() == later.outbound.len()
}

/// Checks that each lane extends its earlier self. Only two signatures of one epoch can name a
/// validator, so a new epoch needs no proof, and ends an abstention for want of one.
fn continues(
    earlier: &Checkpoint,
    later: &Checkpoint,
    proofs: &LaneProofs,
) -> Result<(), Declined> {
    if earlier.epoch != later.epoch {
        return Ok(());
    }
    let unproven: Vec<_> = (0..=u16::MAX)
        .map(LedgerId)
        .zip(earlier.outbound.iter().zip(&later.outbound))
        .filter(|(_, (old, new))| old != new && old.size > 0)
        .filter(|(destination, (old, new))| {
            !proofs.iter().any(|(of, proof)| of == destination && proof.verify(old, new).is_ok())
        })
        .map(|(destination, (old, new))| (destination, *old, *new))
        .collect();
    if unproven.is_empty() { Ok(()) } else { Err(Declined::Unproven(unproven)) }
}

#[cfg(test)]
mod tests;
