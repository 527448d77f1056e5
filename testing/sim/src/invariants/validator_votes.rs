//! A record of every vote that a validator sent, whether or not it arrived.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tidewater_protocol::SigningHistory;
use tidewater_protocol::{
    Certificate, Checkpoint, CheckpointSignature, Era, Height, LedgerId, ValidatorIndex, Vote,
};

use super::QUORUM;
use crate::net::Name;
use crate::storage::DriveId;

#[derive(Default)]
pub struct Votes {
    pub cast: BTreeMap<Checkpoint, BTreeMap<ValidatorIndex, CheckpointSignature>>,
    /// The highest vote on each source that was released from each disk.
    released: BTreeMap<(DriveId, LedgerId), (Era, Height)>,
}

impl Votes {
    pub fn record(&mut self, drive: DriveId, Vote { checkpoint, signer: seat, signature }: &Vote) {
        self.cast.entry(checkpoint.clone()).or_default().insert(*seat, signature.clone());
        let released = self.released.entry((drive, checkpoint.source)).or_default();
        *released = checkpoint.position().max(*released);
    }

    /// Whether the vote's signer has signed nothing else at that height.
    pub fn is_sole(&self, vote: &Vote) -> bool {
        let place = |it: &Checkpoint| (it.source, it.height, it.epoch);
        let rivals = self.cast.iter().filter(|(it, _)| place(it) == place(&vote.checkpoint));
        rivals.filter(|(_, seats)| seats.contains_key(&vote.signer)).count() == 1
    }

    /// Checks that a vote that was sent is remembered after a crash, unless the log has entered a
    /// later era, which forbids every vote in the earlier one.
    pub fn on_journal_opened(
        &self,
        name: Name,
        drive: DriveId,
        pledges: &BTreeMap<LedgerId, SigningHistory>,
    ) -> Result<()> {
        for ((_, source), (era, height)) in self.released.iter().filter(|((of, _), _)| *of == drive)
        {
            let pledge = pledges.get(source).and_then(|pledges| pledges.at(*height));
            let newest = pledges.get(source).and_then(SigningHistory::newest);
            let is_safe =
                pledge.is_some_and(|it| it.era == *era) || newest.is_some_and(|it| it.era > *era);
            ensure!(is_safe, "{name:?} voted at {source}/{height}, and has forgotten it");
        }
        Ok(())
    }

    /// Checks that a destination accepts only a final checkpoint that 27 distinct validators really
    /// signed.
    pub fn check(
        &self,
        believed: &Certificate,
        is_final: impl Fn(&Checkpoint) -> bool,
    ) -> Result<()> {
        let Certificate {
            checkpoint: checkpoint @ Checkpoint { source, height, .. }, signers, ..
        } = believed;
        ensure!(
            is_final(checkpoint),
            "a destination believed {source}/{height}, which is not final"
        );
        let signed = |seat: &ValidatorIndex| {
            self.cast.get(checkpoint).is_some_and(|it| it.contains_key(seat))
        };
        let found = signers.iter().filter(signed).count();
        ensure!(found >= QUORUM, "a destination believed {source}/{height} on only {found} votes");
        Ok(())
    }
}
