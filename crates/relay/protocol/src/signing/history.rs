//! What a validator has bound itself to, and the rule for what it may still sign.
//!
//! Promises that no two checkpoints which pass [`SigningHistory::check`] conflict, even on a forked source.
//! Assumes that each permitted checkpoint is inserted before the next is judged.
//! Remembers a bounded window, and so refuses any height below it, with one exception. It also remembers
//! the last checkpoint of each recent epoch, so a handover can be signed after later epochs. Nothing
//! that a validator is told about a handover can therefore keep it from signing that handover.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::cmp::Ordering;

use super::{LaneProofs, SignError};
use crate::{Checkpoint, ConflictKind, Epoch, Era, Height, LedgerId};

/// The checkpoints of one source that a validator has signed, or is about to.
#[derive(Clone, Debug, Default)]
pub struct SigningHistory {
    /// The era of all of them. It never falls.
    era: Era,
    recent: BTreeMap<Height, Checkpoint>,
    last_of_epoch: BTreeMap<Epoch, Checkpoint>,
}

impl SigningHistory {
    /// How many of the newest checkpoints are remembered.
    pub const HEIGHTS: usize = 64;
    /// For how many epochs the last checkpoint is remembered as well.
    pub const EPOCHS: usize = 16;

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
    pub fn check(&self, checkpoint: &Checkpoint, proofs: &LaneProofs) -> Result<(), SignError> {
        let height = checkpoint.height;
        // Nothing in one era conflicts with anything in another, and an era that was left is over.
        match checkpoint.era.cmp(&self.era) {
            Ordering::Less => return Err(SignError::EraOver(checkpoint.era)),
            Ordering::Greater => return Ok(()),
            Ordering::Equal => {}
        }
        if let Some(signed) = self.at(height) {
            return if signed == checkpoint { Ok(()) } else { Err(SignError::Conflict(height)) };
        }
        let Some(newest) = self.newest() else { return Ok(()) };
        if checkpoint.next.is_some() && checkpoint.epoch < newest.epoch {
            return self.check_late_handover(checkpoint, proofs);
        }
        let (_, before) =
            self.recent.range(..height).next_back().ok_or(SignError::TooOld(height))?;
        if !may_follow(before, checkpoint) {
            return Err(SignError::Conflict(before.height));
        }
        match self.recent.range(height..).next() {
            None => continues(newest, checkpoint, proofs),
            Some(_) if checkpoint.epoch < newest.epoch => Err(SignError::TooOld(height)),
            Some((_, after)) if may_follow(checkpoint, after) => {
                continues(checkpoint, newest, proofs)
            }
            Some((&after, _)) => Err(SignError::Conflict(after)),
        }
    }

    /// Judges the handover of an epoch that is older than the newest one signed.
    fn check_late_handover(
        &self,
        handover: &Checkpoint,
        proofs: &LaneProofs,
    ) -> Result<(), SignError> {
        let height = handover.height;
        // It lies between what was signed in earlier epochs and what was signed in later ones.
        let mut signed = self.remembered();
        let fits = |it: &Checkpoint| match it.epoch <= handover.epoch {
            true => it.height < height && may_follow(it, handover),
            false => it.height > height && may_follow(handover, it),
        };
        if let Some(conflicting) = signed.find(|it| !fits(it)) {
            return Err(SignError::Conflict(conflicting.height));
        }
        // It extends all that was signed in its own epoch, unless that has been forgotten.
        let is_full = self.last_of_epoch.len() == Self::EPOCHS;
        match self.last_of_epoch.range(..=handover.epoch).next_back() {
            Some((_, last)) => continues(last, handover, proofs),
            None if is_full => Err(SignError::TooOld(height)),
            None => Ok(()),
        }
    }

    /// Starts a fresh history, if `era` is a later one.
    pub fn enter_era(&mut self, era: Era) {
        if era > self.era {
            *self = Self { era, ..Self::default() };
        }
    }

    /// Records a checkpoint as signed, without checking it. This is for replaying the write-ahead log.
    pub fn insert(&mut self, checkpoint: Checkpoint) {
        self.enter_era(checkpoint.era);
        if checkpoint.era < self.era {
            return;
        }
        if self.last_of_epoch.get(&checkpoint.epoch).is_none_or(|it| it.height < checkpoint.height)
        {
            self.last_of_epoch.insert(checkpoint.epoch, checkpoint.clone());
        }
        self.recent.insert(checkpoint.height, checkpoint);
        if self.last_of_epoch.len() > Self::EPOCHS {
            self.last_of_epoch.pop_first();
        }
        if self.recent.len() > Self::HEIGHTS {
            self.recent.pop_first();
        }
    }

    /// Checkpoints whose insertion, in any order, rebuilds this value.
    pub fn remembered(&self) -> impl Iterator<Item = &Checkpoint> {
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
) -> Result<(), SignError> {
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
    if unproven.is_empty() { Ok(()) } else { Err(SignError::MissingProofs(unproven)) }
}
