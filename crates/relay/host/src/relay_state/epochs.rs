//! This ledger's own eras and epochs: which committee answers for it, and every one that ever did.
//! A block ends at most one epoch. Each handover and recovery is kept for ever with what proves it,
//! since that cannot be made again.

use tidewater_protocol::{
    Addresses, Certificate, Checkpoint, Committee, CommitteeChange, Digest, Epoch, Era, Genesis,
    Handover, Header, Height, MAX_MEMBERS, Recovery, RecoveryProof, SignedHeader, VerifiedEvidence,
    VerifyError, canonical,
};

use crate::Verifier;

/// How many seats the committees that a ledger takes on in one day may have between them: some 400
/// changes among 40 validators. Each is kept for ever, here and at every destination. A guilty quorum
/// can make true changes without end, which freezes nothing, so this bounds how fast those states grow.
const MEMBERS_PER_DAY: usize = 16 * MAX_MEMBERS;
const DAY_MS: u64 = 86_400_000;

/// The end of one of this ledger's epochs, and as much of its proof as has come back in blocks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EpochChange {
    /// The epoch's last header.
    pub header: Header,
    /// The validators' decision that ended the epoch.
    pub change: CommitteeChange,
    /// The header's finality proof, once a replica has submitted it.
    pub signed_header: Option<SignedHeader>,
    certificate: Option<Certificate>,
}

canonical!(struct EpochChange { header, change, signed_header, certificate });

impl EpochChange {
    /// The committee of the next epoch.
    pub fn next(&self) -> &Committee {
        &self.change.proposal.next
    }

    /// Whether the outgoing committee's certificate is still missing.
    pub fn awaits_certificate(&self) -> bool {
        self.certificate.is_none()
    }

    /// The handover for others to follow, once it is complete.
    pub fn handover(&self) -> Option<Handover> {
        Some(Handover::certified(self.certificate.clone()?, self.next().clone()))
    }
}

/// The beginning of one of this ledger's eras.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EraStart {
    /// The governors' order.
    pub recovery: Recovery,
    /// The era's first header.
    pub header: Header,
    /// That header's finality proof, once a replica has submitted it.
    pub signed_header: Option<SignedHeader>,
}

canonical!(struct EraStart { recovery, header, signed_header });

/// A recovery that this ledger has accepted, and that waits for its delay to pass.
#[derive(Clone, Debug, PartialEq, Eq)]
struct PendingRecovery {
    recovery: Recovery,
    /// The block time from which it takes effect. Unset only within the block that accepts it.
    due_ms: Option<u64>,
}

canonical!(struct PendingRecovery { recovery, due_ms });

/// What a ledger shows everybody of its pending recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScheduledRecovery {
    /// The era that it will begin.
    pub era: Era,
    /// That era's first epoch.
    pub epoch: Epoch,
    /// The digest of that epoch's committee.
    pub committee: Digest,
    /// The block time from which it takes effect.
    pub due_ms: u64,
}

canonical!(struct ScheduledRecovery { era, epoch, committee, due_ms });

#[derive(Clone, Default)]
pub(super) struct Epochs {
    /// Of all eras, oldest first.
    pub epoch_changes: Vec<EpochChange>,
    /// Oldest first.
    pub recoveries: Vec<EraStart>,
    pending: Option<PendingRecovery>,
    /// The change by which the block in hand ends the epoch.
    decided: Option<CommitteeChange>,
    /// Whether evidence has frozen this ledger's outbound lanes in this era.
    pub outbound_frozen: bool,
    /// The last block's height.
    height: Height,
}

canonical!(struct Epochs { epoch_changes, recoveries, pending, decided, outbound_frozen, height });

impl Epochs {
    pub fn era(&self) -> Era {
        self.recoveries.last().map_or(Era(0), |start| start.recovery.era)
    }

    pub fn scheduled_recovery(&self) -> Option<ScheduledRecovery> {
        let PendingRecovery { recovery: Recovery { era, epoch, committee, .. }, due_ms } =
            self.pending.as_ref()?;
        Some(ScheduledRecovery {
            era: *era,
            epoch: *epoch,
            committee: committee.digest(),
            due_ms: (*due_ms)?,
        })
    }

    /// The endings of the current era.
    fn current_changes(&self) -> &[EpochChange] {
        &self.epoch_changes[self
            .epoch_changes
            .partition_point(|epoch_change| epoch_change.header.era < self.era())..]
    }

    fn first_epoch(&self) -> Epoch {
        self.recoveries.last().map_or(Epoch(0), |start| start.recovery.epoch)
    }

    pub fn epoch(&self) -> Epoch {
        Epoch(self.first_epoch().0 + self.current_changes().len() as u64)
    }

    /// The committee of `epoch`, which has begun in the current era.
    pub fn committee<'a>(&'a self, epoch: Epoch, genesis: &'a Genesis) -> &'a Committee {
        let first = self.recoveries.last().map_or(&genesis.committee, |it| &it.recovery.committee);
        let begun_by =
            self.current_changes().iter().rfind(|epoch_change| epoch_change.header.epoch < epoch);
        begun_by.map_or(first, EpochChange::next)
    }

    /// Whether the committee that `checkpoint` names has answered for this ledger in that era and epoch.
    pub fn has_committee(&self, checkpoint: &Checkpoint, genesis: &Genesis) -> bool {
        let recoveries = self.recoveries.iter().map(|it| &it.header);
        let recovered = recoveries.map(|it| (it.era, it.epoch, it.committee));
        let later = self
            .epoch_changes
            .iter()
            .map(|it| (it.header.era, it.header.epoch.next(), it.next().digest()));
        let mut known =
            recovered.chain(later).chain([(Era(0), Epoch(0), genesis.committee.digest())]);
        known.any(|it| it == (checkpoint.era, checkpoint.epoch, checkpoint.committee))
    }

    /// The committees of the current era, the newest first.
    pub fn committees<'a>(&'a self, genesis: &'a Genesis) -> impl Iterator<Item = &'a Committee> {
        let first = self.committee(self.first_epoch(), genesis);
        self.current_changes().iter().rev().map(EpochChange::next).chain([first])
    }

    /// The recovery that began `era`, once its proof is complete.
    pub fn recovery(&self, era: Era) -> Option<RecoveryProof> {
        let start = self.recoveries.iter().find(|it| it.recovery.era == era)?;
        Some(RecoveryProof {
            recovery: start.recovery.clone(),
            signed_header: start.signed_header.clone()?,
        })
    }

    /// The handover that ended `epoch` of `era`, once it is complete.
    pub fn handover(&self, era: Era, epoch: Epoch) -> Option<Handover> {
        self.epoch_changes
            .iter()
            .find(|it| (it.header.era, it.header.epoch) == (era, epoch))?
            .handover()
    }

    /// Where the members of the sitting committee listen.
    pub fn addresses<'a>(&'a self, genesis: &'a Genesis) -> &'a Addresses {
        let first = self.recoveries.last().map_or(&genesis.addresses, |it| &it.recovery.addresses);
        self.current_changes()
            .last()
            .map_or(first, |epoch_change| &epoch_change.change.proposal.addresses)
    }

    /// Takes note of a conviction about this ledger, and says whether it is the first to freeze.
    pub fn freeze_outbound(&mut self, verified: &VerifiedEvidence) -> bool {
        let is_current = verified.era() == self.era();
        verified.freezes() && is_current && !std::mem::replace(&mut self.outbound_frozen, true)
    }

    /// Checks that a block at `now_ms` may end `epoch`. A recovery starts a new count.
    pub fn check_rate(&self, epoch: Epoch, now_ms: u64) -> Result<(), VerifyError> {
        let is_recent = |it: &&EpochChange| now_ms.saturating_sub(it.header.time_ms) < DAY_MS;
        let recent = self.current_changes().iter().rev().take_while(is_recent);
        let seats = recent.map(|epoch_change| epoch_change.next().len()).sum();
        let may_end = epoch != self.epoch() || seats < MEMBERS_PER_DAY;
        may_end.then_some(()).ok_or(VerifyError::ChangesTooFast { members: seats })
    }

    /// Has the block in hand end the epoch by `change`. Says whether that epoch was still to end.
    pub fn change(
        &mut self,
        change: &CommitteeChange,
        genesis: &Genesis,
    ) -> Result<bool, VerifyError> {
        let (found, current) = (change.proposal.epoch, self.epoch());
        if found > current {
            return Err(VerifyError::EpochAhead { found, current });
        }
        if found < current || self.decided.is_some() {
            return Ok(false);
        }
        change.verify(genesis, self.committee(current, genesis))?;
        self.decided = Some(change.clone());
        Ok(true)
    }

    /// Makes `recovery` the pending one, and says whether that changed anything. An order for a
    /// greater era replaces a pending one, and has a delay of its own.
    pub fn recover(
        &mut self,
        recovery: &Recovery,
        lost: Option<&SignedHeader>,
        genesis: &Genesis,
    ) -> Result<bool, VerifyError> {
        let pending = self.pending.as_ref().map(|pending| pending.recovery.era);
        let is_waiting = pending == Some(recovery.era) && lost.is_none();
        // Eras only rise, so no order can be replayed.
        if recovery.era <= self.era() || Some(recovery.era) < pending || is_waiting {
            return Ok(false);
        }
        recovery.verify(genesis)?;
        if let Some(lost @ SignedHeader { header, .. }) = lost {
            // No block can hold a header that comes after it, unless the ledger has been set back.
            let is_ahead = (header.era, header.height) > (self.era(), self.height);
            if header.ledger != recovery.source || !is_ahead || header.era >= recovery.era {
                return Err(VerifyError::NothingLost { found: header.height });
            }
            lost.verify(genesis)?;
        }
        let due_ms = lost.map(|_| 0);
        self.pending = Some(PendingRecovery { recovery: recovery.clone(), due_ms });
        Ok(true)
    }

    /// Makes `header` the first of a new era if a recovery is due, or else a handover if the block
    /// chose one.
    pub fn apply_transitions(&mut self, header: &mut Header, genesis: &Genesis) {
        let delayed_ms = header.time_ms.saturating_add(genesis.recovery_delay_ms);
        // A committee that still works is replaced only after a delay in which others can see that.
        let is_due = |pending: &mut PendingRecovery| {
            *pending.due_ms.get_or_insert(delayed_ms) <= header.time_ms || self.outbound_frozen
        };
        if let Some(PendingRecovery { recovery, .. }) = self.pending.take_if(is_due) {
            (header.era, header.epoch) = (recovery.era, recovery.epoch);
            header.committee = recovery.committee.digest();
            (self.decided, self.outbound_frozen) = (None, false);
            self.recoveries.push(EraStart {
                recovery,
                header: header.clone(),
                signed_header: None,
            });
        }
        header.next = self.decided.as_ref().map(|change| change.proposal.next.digest());
    }

    /// Keeps the finished `header`, if it begins an era or ends an epoch.
    pub fn record(&mut self, header: &Header) {
        self.height = header.height;
        if let Some(start) = self.recoveries.last_mut()
            && start.header.height == header.height
        {
            start.header = header.clone();
        }
        if let Some(change) = self.decided.take() {
            let header = header.clone();
            self.epoch_changes.push(EpochChange {
                header,
                change,
                signed_header: None,
                certificate: None,
            });
        }
    }

    /// Keeps the certificate of one of our handovers, and says whether it was missing.
    pub fn store_certificate(
        &mut self,
        certificate: &Certificate,
        genesis: &Genesis,
        verifier: &mut impl Verifier,
    ) -> Result<bool, VerifyError> {
        let checkpoint = &certificate.checkpoint;
        if checkpoint.era != self.era() {
            return Err(VerifyError::OtherEra { found: checkpoint.era, current: self.era() });
        }
        let (found, current) = (checkpoint.epoch, self.epoch());
        let ends = |it: &EpochChange| (it.header.era, it.header.epoch) == (checkpoint.era, found);
        let index = self.epoch_changes.iter().rposition(ends);
        let index = index.ok_or(VerifyError::EpochAhead { found, current })?;
        // No light client follows a batch certificate, and the one that is kept is never replaced.
        if self.epoch_changes[index].header.checkpoint() != *checkpoint
            || !certificate.is_aggregate()
        {
            return Err(VerifyError::NotAHandover);
        }
        if !self.epoch_changes[index].awaits_certificate() {
            return Ok(false);
        }
        verifier.verify_certificate(certificate, self.committee(found, genesis))?;
        self.epoch_changes[index].certificate = Some(certificate.clone());
        Ok(true)
    }

    /// Keeps the finality proof of one of our handovers or recoveries, and says whether it was missing.
    pub fn store_signed_header(
        &mut self,
        signed_header: &SignedHeader,
        genesis: &Genesis,
    ) -> Result<bool, VerifyError> {
        let epoch_changes =
            self.epoch_changes.iter_mut().map(|it| (&it.header, &mut it.signed_header));
        let starts = self.recoveries.iter_mut().map(|it| (&it.header, &mut it.signed_header));
        let Some((_, kept)) =
            epoch_changes.chain(starts).find(|(it, _)| **it == signed_header.header)
        else {
            let (found, current) = (signed_header.header.epoch, self.epoch());
            return Err(match signed_header.header.height > self.height {
                true => VerifyError::EpochAhead { found, current },
                false => VerifyError::NotAHandover,
            });
        };
        if kept.is_some() {
            return Ok(false);
        }
        signed_header.verify(genesis)?;
        *kept = Some(signed_header.clone());
        Ok(true)
    }
}
