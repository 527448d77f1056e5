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
use crate::{Checkpoint, ConflictKind, Epoch, Era, Height, LedgerId, Rules, TreeHead, Versioned};

/// The checkpoints of one source that a validator has signed, or is about to.
#[derive(Clone, Debug, Default)]
pub struct SigningHistory {
    /// The era of all these checkpoints. It never falls.
    era: Era,
    recent: BTreeMap<Height, Checkpoint>,
    last_of_epoch: BTreeMap<Epoch, Checkpoint>,
    /// The lowest checkpoint after a switch of rules, which the switch's handover must precede.
    first_after_switch: Option<Checkpoint>,
}

impl SigningHistory {
    /// How many of the newest checkpoints are remembered at most.
    pub const HEIGHTS: usize = 64;
    /// A large network has fewer and larger checkpoints. It remembers those that have about so many
    /// rows in all, and at least [`Self::FEWEST_HEIGHTS`].
    const ROWS: usize = 512;
    const FEWEST_HEIGHTS: usize = 4;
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
        self.check_with(checkpoint, proofs, |_| false)
    }

    /// Like [`Self::check`], but needs no proofs from a checkpoint that this one `is_proven_from`.
    pub(super) fn check_with(
        &self,
        checkpoint: &Checkpoint,
        proofs: &LaneProofs,
        is_proven_from: impl Fn(&Checkpoint) -> bool,
    ) -> Result<(), SignError> {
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
            None if is_proven_from(newest) => Ok(()),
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
        let last = self.last_of_epoch.range(..=handover.epoch).next_back().map(|(_, it)| it);
        if last.is_none() && is_full {
            return Err(SignError::TooOld(height));
        }
        // Rule 3.10: what was signed after a switch extends its handover.
        let next = self.first_after_switch.as_ref().filter(|it| it.height > height);
        let mut missing =
            Vec::from_iter(last.into_iter().flat_map(|it| unproven(it, handover, proofs)));
        missing.extend(next.into_iter().flat_map(|it| unproven(handover, it, proofs)));
        if missing.is_empty() { Ok(()) } else { Err(SignError::MissingProofs(missing)) }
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
        let is_lowest =
            self.first_after_switch.as_ref().is_none_or(|it| checkpoint.height < it.height);
        if checkpoint.rules() != Rules::ONE && is_lowest {
            self.first_after_switch = Some(checkpoint.clone());
        }
        self.recent.insert(checkpoint.height, checkpoint);
        if self.last_of_epoch.len() > Self::EPOCHS {
            self.last_of_epoch.pop_first();
        }
        // The window only shrinks as ledgers join, so it never reaches back over a forgotten height.
        let ledgers = self.newest().map_or(1, Checkpoint::ledgers).max(1);
        while self.recent.len() > (Self::ROWS / ledgers).clamp(Self::FEWEST_HEIGHTS, Self::HEIGHTS)
        {
            self.recent.pop_first();
        }
    }

    /// Checkpoints whose insertion, in any order, rebuilds this value.
    pub fn remembered(&self) -> impl Iterator<Item = &Checkpoint> {
        self.last_of_epoch.values().chain(self.recent.values()).chain(&self.first_after_switch)
    }
}

/// Whether `later` can follow `earlier` in one history, as far as that shows without Merkle proofs.
fn may_follow(earlier: &Checkpoint, later: &Checkpoint) -> bool {
    let epochs = match earlier.next {
        Some(_) => earlier.epoch < later.epoch,
        None => earlier.epoch <= later.epoch,
    };
    let lanes = match earlier.epoch == later.epoch {
        true => earlier.ledgers() == later.ledgers(),
        false => earlier.ledgers() <= later.ledgers(),
    };
    // Rule 3.11: every number of a later form is above those of an earlier one.
    let forms = earlier.rules() <= later.rules();
    epochs && lanes && forms && ConflictKind::between(earlier, later).is_none()
}

/// Checks that each lane in `later` extends the same lane in `earlier` (section 5, rule 4).
fn continues(
    earlier: &Checkpoint,
    later: &Checkpoint,
    proofs: &LaneProofs,
) -> Result<(), SignError> {
    let missing = unproven(earlier, later, proofs);
    if missing.is_empty() { Ok(()) } else { Err(SignError::MissingProofs(missing)) }
}

/// The lanes for which that needs a proof that is not in `proofs`. Evidence compares only signatures of
/// one epoch, or across a switch (rule 3.10), so any other new epoch needs no proof.
fn unproven(
    earlier: &Checkpoint,
    later: &Checkpoint,
    proofs: &LaneProofs,
) -> Vec<(LedgerId, TreeHead, TreeHead)> {
    let is_switch = earlier.epoch.next() == later.epoch && earlier.rules() != later.rules();
    if earlier.epoch != later.epoch && !is_switch {
        return Vec::new();
    }
    let lanes =
        earlier.lanes().map(|(to, old)| (to, old, later.lane(to).copied().unwrap_or_default()));
    lanes
        .filter(|(_, old, new)| old != new && old.size > 0)
        .filter(|(destination, old, new)| {
            !proofs.iter().any(|(of, proof)| of == destination && proof.verify(old, new).is_ok())
        })
        .collect()
}
