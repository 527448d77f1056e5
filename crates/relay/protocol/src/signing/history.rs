//! Double-sign protection, which Ethereum calls slashing protection (protocol.md, section 5, rules
//! 3 to 6).
//!
//! No two checkpoints that pass [`SigningHistory::check`] conflict, even on a forked source,
//! provided that each is inserted before the next is checked. The history holds a bounded window of
//! heights, and rejects anything below it except a handover. For that it also holds the last
//! checkpoint of each recent epoch, so nothing that a validator is told about a handover can keep
//! it from signing that handover.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::cmp::Ordering;

use super::{LaneProofs, SignError};
use crate::{Checkpoint, ConflictKind, Epoch, Era, Height, LedgerId};

/// The checkpoints of one source that a validator has signed, or is about to.
#[derive(Clone, Debug, Default)]
pub struct SigningHistory {
    /// The era of all these checkpoints. It never falls.
    era: Era,
    recent: BTreeMap<Height, Checkpoint>,
    last_of_epoch: BTreeMap<Epoch, Checkpoint>,
}

impl SigningHistory {
    /// How many of the newest checkpoints are remembered.
    pub const HEIGHTS: usize = 64;
    /// For how many epochs the last checkpoint is remembered as well.
    pub const EPOCHS: usize = 16;

    /// The highest signed checkpoint.
    pub fn newest(&self) -> Option<&Checkpoint> {
        self.recent.values().next_back()
    }

    /// The signed checkpoint at this height, if it is remembered.
    pub fn at(&self, height: Height) -> Option<&Checkpoint> {
        self.recent
            .get(&height)
            .or_else(|| self.last_of_epoch.values().find(|it| it.height == height))
    }

    /// Checks that signing `checkpoint` is compatible with everything that was ever signed.
    pub fn check(&self, checkpoint: &Checkpoint, proofs: &LaneProofs) -> Result<(), SignError> {
        let height = checkpoint.height;
        // Section 5, rule 6: a later era starts a new history, and an earlier era is over.
        match checkpoint.era.cmp(&self.era) {
            Ordering::Less => return Err(SignError::EraOver(checkpoint.era)),
            Ordering::Greater => return Ok(()),
            Ordering::Equal => {}
        }
        // Section 5, rule 3: one checkpoint for each height. The same bytes may be signed again.
        if let Some(signed) = self.at(height) {
            return if signed == checkpoint { Ok(()) } else { Err(SignError::Conflict(height)) };
        }
        let Some(newest) = self.newest() else { return Ok(()) };
        // Section 5, rule 5: only the handover of an earlier epoch may still be signed.
        if checkpoint.next.is_some() && checkpoint.epoch < newest.epoch {
            return self.check_late_handover(checkpoint, proofs);
        }
        // Section 5, rule 3: no conflict with the nearest signed checkpoint below, which must be
        // remembered.
        let (_, before) =
            self.recent.range(..height).next_back().ok_or(SignError::TooOld(height))?;
        if !may_follow(before, checkpoint) {
            return Err(SignError::Conflict(before.height));
        }
        // Section 5, rules 3 to 5: the lanes are consistent with the newest checkpoint. A skipped
        // height must also be of the newest epoch, and not conflict with the checkpoint above it.
        match self.recent.range(height..).next() {
            None => continues(newest, checkpoint, proofs),
            Some(_) if checkpoint.epoch < newest.epoch => Err(SignError::TooOld(height)),
            Some((_, after)) if may_follow(checkpoint, after) => {
                continues(checkpoint, newest, proofs)
            }
            Some((&after, _)) => Err(SignError::Conflict(after)),
        }
    }

    /// Checks the handover of an epoch that is older than the newest one signed.
    fn check_late_handover(
        &self,
        handover: &Checkpoint,
        proofs: &LaneProofs,
    ) -> Result<(), SignError> {
        let height = handover.height;
        // Section 5, rule 3: the handover lies above what was signed up to its epoch, and below
        // what was signed later.
        let mut signed = self.remembered();
        let fits = |it: &Checkpoint| match it.epoch <= handover.epoch {
            true => it.height < height && may_follow(it, handover),
            false => it.height > height && may_follow(handover, it),
        };
        if let Some(conflicting) = signed.find(|it| !fits(it)) {
            return Err(SignError::Conflict(conflicting.height));
        }
        // Section 5, rule 4: it extends the last checkpoint signed in its epoch, which must still
        // be remembered.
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

/// Whether `later` can follow `earlier` in one history, as far as that shows without Merkle proofs.
fn may_follow(earlier: &Checkpoint, later: &Checkpoint) -> bool {
    let epochs = match earlier.next {
        Some(_) => earlier.epoch < later.epoch,
        None => earlier.epoch <= later.epoch,
    };
    let lanes = match earlier.epoch == later.epoch {
        true => earlier.outbound.len() == later.outbound.len(),
        false => earlier.outbound.len() <= later.outbound.len(),
    };
    epochs && lanes && ConflictKind::between(earlier, later).is_none()
}

/// Checks that each lane in `later` extends the same lane in `earlier` (section 5, rule 4).
/// Evidence compares only signatures of one epoch, so a new epoch needs no proof.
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
