//! This ledger's own eras and epochs, and the committee of each (protocol.md, section 6).
//!
//! A block ends at most one epoch. Every handover and recovery is kept for ever with its proof,
//! because the proof cannot be made again.

use tidewater_protocol::{
    Abandonment, Addresses, Certificate, Checkpoint, Committee, CommitteeChange, Decode,
    DecodeError, Digest, Encode, Epoch, Era, Genesis, Handover, Header, Height, MAX_MEMBERS,
    Reader, Recovery, RecoveryProof, SignedHeader, VerifiedEvidence, VerifyError, canonical,
};

use super::restore::Restores;
use crate::{HostConfig, Verifier};

/// The most members that one day's new committees may have in total, which allows about 400 changes
/// among 40 validators. Every committee is kept for ever, here and at every destination. A
/// Byzantine quorum can make valid changes without end, so this bounds how fast that state grows.
const MEMBERS_PER_DAY: usize = 16 * MAX_MEMBERS;
/// The size of a member. The register's entries in a committee count as members of this size.
const MEMBER_BYTES: usize = 208;
const DAY_MS: u64 = 86_400_000;

/// The end of one of this ledger's epochs, with the parts of its proof that have been submitted so
/// far.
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

    /// The handover for other ledgers to follow, once its certificate is stored.
    pub fn handover(&self) -> Option<Handover> {
        Some(Handover::certified(self.certificate.clone()?, self.next().clone()))
    }
}

/// The beginning of one of this ledger's eras.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EraStart {
    /// The recovery that the governors signed.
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
    /// The block time from which the recovery takes effect. `None` only within the block that
    /// accepts it.
    due_ms: Option<u64>,
}

canonical!(struct PendingRecovery { recovery, due_ms });

/// The public summary of a pending recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScheduledRecovery {
    /// The era that the recovery will begin.
    pub era: Era,
    /// That era's first epoch.
    pub epoch: Epoch,
    /// The digest of that epoch's committee.
    pub committee: Digest,
    /// The block time from which the recovery takes effect.
    pub due_ms: u64,
}

canonical!(struct ScheduledRecovery { era, epoch, committee, due_ms });

#[derive(Clone, Default)]
pub(super) struct Epochs {
    /// The epoch changes of all eras, oldest first.
    pub epoch_changes: Vec<EpochChange>,
    /// The start of each era after the first, oldest first.
    pub recoveries: Vec<EraStart>,
    pending: Option<PendingRecovery>,
    /// The committee change with which the current block ends the epoch.
    decided: Option<CommitteeChange>,
    /// Whether evidence has frozen this ledger's outbound lanes in this era.
    pub outbound_frozen: bool,
    /// The last block's height.
    height: Height,
    /// What the recoveries that abandoned lost blocks have left to do.
    pub restores: Restores,
}

/// Added to the byte of `outbound_frozen` if `restores` follows. An earlier release had no such field.
const HAS_RESTORES: u8 = 2;

impl Encode for Epochs {
    fn encode(&self, out: &mut Vec<u8>) {
        let Self { epoch_changes, recoveries, pending, decided, outbound_frozen, height, restores } =
            self;
        let restores = Some(restores).filter(|it| **it != Restores::default());
        let flags = u8::from(*outbound_frozen) + restores.map_or(0, |_| HAS_RESTORES);
        (epoch_changes, recoveries, pending, decided, (flags, height)).encode(out);
        restores.inspect(|it| it.encode(out));
    }
}

impl Decode for Epochs {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (epoch_changes, recoveries, pending, decided, (flags, height)) = reader.read()?;
        let restores = match flags {
            ..HAS_RESTORES => Restores::default(),
            HAS_RESTORES | 3 => reader.read()?,
            tag => return Err(DecodeError::UnknownTag(tag)),
        };
        let outbound_frozen = flags % 2 == 1;
        Ok(Self { epoch_changes, recoveries, pending, decided, outbound_frozen, height, restores })
    }
}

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

    /// The epoch changes of the current era.
    fn current_changes(&self) -> &[EpochChange] {
        &self.epoch_changes[self
            .epoch_changes
            .partition_point(|epoch_change| epoch_change.header.era < self.era())..]
    }

    fn first_epoch(&self, config: &HostConfig) -> Epoch {
        self.recoveries.last().map_or(config.admission.epoch(), |start| start.recovery.epoch)
    }

    pub fn epoch(&self, config: &HostConfig) -> Epoch {
        Epoch(self.first_epoch(config).0 + self.current_changes().len() as u64)
    }

    /// The committee of `epoch`, which has begun in the current era.
    pub fn committee<'a>(&'a self, epoch: Epoch, config: &'a HostConfig) -> &'a Committee {
        let (_, admitted) = config.admission.start(&config.genesis);
        let first = self.recoveries.last().map_or(admitted, |it| &it.recovery.committee);
        let begun_by =
            self.current_changes().iter().rfind(|epoch_change| epoch_change.header.epoch < epoch);
        begun_by.map_or(first, EpochChange::next)
    }

    /// The committee, and so the register, after the last block whose time was at most `time_ms`.
    pub fn committee_at<'a>(&'a self, time_ms: u64, config: &'a HostConfig) -> &'a Committee {
        let changes = self.epoch_changes.partition_point(|it| it.header.time_ms <= time_ms);
        let changed = self.epoch_changes[..changes].last().map(|it| (it.header.height, it.next()));
        let recovered = self.recoveries.iter().rfind(|it| it.header.time_ms <= time_ms);
        let recovered = recovered.map(|it| (it.header.height, &it.recovery.committee));
        let newest = recovered.into_iter().chain(changed).max_by_key(|(height, _)| *height);
        newest.map_or(config.admission.start(&config.genesis).1, |(_, committee)| committee)
    }

    /// Whether the committee that `checkpoint` names was this ledger's committee in that era and
    /// epoch.
    pub fn has_committee(&self, checkpoint: &Checkpoint, config: &HostConfig) -> bool {
        let (epoch, first) = config.admission.start(&config.genesis);
        let recoveries = self.recoveries.iter().map(|it| &it.header);
        let recovered = recoveries.map(|it| (it.era, it.epoch, it.committee));
        let later = self
            .epoch_changes
            .iter()
            .map(|it| (it.header.era, it.header.epoch.next(), it.next().digest()));
        let mut known = recovered.chain(later).chain([(Era(0), epoch, first.digest())]);
        known.any(|it| it == (checkpoint.era, checkpoint.epoch, checkpoint.committee))
    }

    /// The committees of the current era, the newest first.
    pub fn committees<'a>(&'a self, config: &'a HostConfig) -> impl Iterator<Item = &'a Committee> {
        let first = self.committee(self.first_epoch(config), config);
        self.current_changes().iter().rev().map(EpochChange::next).chain([first])
    }

    /// The header after which no checkpoint's epoch has a certified handover: the last handover that
    /// is certified with all before it, or the start of the era. `None` if that is genesis.
    pub fn last_finished(&self) -> Option<&Header> {
        let certified = self.current_changes().iter().take_while(|it| !it.awaits_certificate());
        certified.last().map(|it| &it.header).or(self.recoveries.last().map(|it| &it.header))
    }

    /// The current committee, and each earlier one of this era whose members may still need this
    /// ledger at `now_ms`: to sign its handover, or to see that final before their deadline.
    pub fn serving_committees<'a>(
        &'a self,
        now_ms: u64,
        config: &'a HostConfig,
    ) -> impl Iterator<Item = &'a Committee> {
        let deadline_ms = config.genesis.handover_deadline_ms;
        let ends = self.current_changes().iter().rev().map(move |end| {
            end.awaits_certificate() || now_ms.saturating_sub(end.header.time_ms) < deadline_ms
        });
        let serving = self.committees(config).zip([true].into_iter().chain(ends));
        serving.filter_map(|(committee, is_serving)| is_serving.then_some(committee))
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

    /// The network addresses of the current committee's members.
    pub fn addresses<'a>(&'a self, config: &'a HostConfig) -> &'a Addresses {
        let admitted = config.admission.addresses(&config.genesis);
        let first = self.recoveries.last().map_or(admitted, |it| &it.recovery.addresses);
        self.current_changes()
            .last()
            .map_or(first, |epoch_change| &epoch_change.change.proposal.addresses)
    }

    /// Applies evidence about this ledger. Returns whether it is the first of this era to freeze
    /// the outbound lanes.
    pub fn freeze_outbound(&mut self, verified: &VerifiedEvidence) -> bool {
        let is_current = verified.era() == self.era();
        verified.freezes() && is_current && !std::mem::replace(&mut self.outbound_frozen, true)
    }

    /// Checks that a block at `now_ms` may end `epoch` (ledger.md, "Committees and evidence"). A
    /// recovery resets the count.
    pub fn check_rate(
        &self,
        epoch: Epoch,
        now_ms: u64,
        config: &HostConfig,
    ) -> Result<(), VerifyError> {
        let is_recent = |it: &&EpochChange| now_ms.saturating_sub(it.header.time_ms) < DAY_MS;
        let recent = self.current_changes().iter().rev().take_while(is_recent);
        let members = recent.map(|it| it.next().to_bytes().len() / MEMBER_BYTES).sum();
        let may_end = epoch != self.epoch(config) || members < MEMBERS_PER_DAY;
        may_end.then_some(()).ok_or(VerifyError::ChangesTooFast { members })
    }

    /// Makes the current block end the epoch with `change`. Returns false if the epoch has already
    /// ended.
    pub fn change(
        &mut self,
        change: &CommitteeChange,
        config: &HostConfig,
    ) -> Result<bool, VerifyError> {
        let (found, current) = (change.proposal.epoch, self.epoch(config));
        // Section 6, "Changing the committee": changes apply in order, one to a block.
        if found > current {
            return Err(VerifyError::EpochAhead { found, current });
        }
        if found < current || self.decided.is_some() {
            return Ok(false);
        }
        // Section 6, "Changing the committee": a quorum of the current committee decided on it.
        let committee = self.committee(current, config);
        change.verify(&config.genesis, committee)?;
        // Section 6, "Joining": a recovery drops no entry, so a quorum that could add one now
        // could make the governors' order invalid.
        let awaits_recovery = self.pending.is_some() || self.outbound_frozen;
        if awaits_recovery && change.proposal.next.added() != committee.added() {
            return Err(VerifyError::AwaitsRecovery);
        }
        // Section 6, "Recovery": leavers erase their keys after the handover, so the epoch does not end
        // if the pending recovery returns to it, or names a leaver.
        let is_needed = |named: &Committee| {
            let next = &change.proposal.next;
            let mut leavers =
                committee.members().iter().filter(|it| next.index_of(&it.key).is_none());
            named.digest() == committee.digest()
                || leavers.any(|it| named.index_of(&it.key).is_some())
        };
        if self.pending.as_ref().is_some_and(|it| is_needed(&it.recovery.committee)) {
            return Err(VerifyError::AwaitsRecovery);
        }
        self.decided = Some(change.clone());
        Ok(true)
    }

    /// Makes `recovery` the pending one, and returns whether that changed anything. A recovery for
    /// a later era replaces the pending one, and starts a new delay. One that abandons lost blocks
    /// replaces any, since a ledger that has lost blocks can neither show nor await its pending one.
    pub fn recover(
        &mut self,
        recovery: &Recovery,
        lost: Option<&Abandonment>,
        config: &HostConfig,
    ) -> Result<bool, VerifyError> {
        // Section 6, "Recovery": an order with `lost` ranks above any without, and then the later era.
        let rank = |it: &PendingRecovery| (it.due_ms == Some(0), it.recovery.era);
        let is_outranked = self.pending.as_ref().map(rank) >= Some((lost.is_some(), recovery.era));
        // Section 6, "Recovery": the era must rise, so no recovery can be replayed.
        if recovery.era <= self.era() || is_outranked {
            return Ok(false);
        }
        // Section 6, "Recovery": it may replace entries that a Byzantine quorum chose, but not this
        // ledger's own, and it drops none that this ledger has, or gains in this block.
        let recovered = config.genesis.at(&recovery.committee);
        let decided = self.decided.as_ref().map(|change| &change.proposal.next);
        let newest = decided.unwrap_or(self.committee(self.epoch(config), config));
        if recovered.ledger(config.ledger) != config.genesis.ledger(config.ledger)
            || !recovery.committee.added().covers(newest.added())
        {
            return Err(VerifyError::RegisterAltered);
        }
        // Section 6, "Recovery": it does not return to an epoch that this ledger has ended, whose leavers
        // erase their keys. Its committee decided on that end, so no other can block a recovery this way.
        let mut ended = self.current_changes().iter().map(|it| &it.change).chain(&self.decided);
        let named = (recovery.epoch, recovery.committee.digest());
        if ended.any(|it| (it.proposal.epoch, it.proposal.current) == named) {
            let (found, current) = (recovery.epoch, self.epoch(config).max(recovery.epoch.next()));
            return Err(VerifyError::EpochOver { found, current });
        }
        // Section 6: a quorum of the governors, and at least two, approved the recovery.
        recovery.verify(&recovered)?;
        if let Some(lost) = lost {
            let header = lost.proof.checkpoint();
            // Section 6, "Recovery": `lost` must be a later header of this ledger, which exists
            // only if history was lost.
            let is_ahead = (header.era, lost.proof.lost_height()) > (self.era(), self.height);
            if header.source != recovery.source || !is_ahead || header.era >= recovery.era {
                return Err(VerifyError::NothingLost { found: header.height });
            }
            // Section 6, "Recovery": the governors agreed to the loss, and not only to the recovery.
            lost.verify(recovery, &config.genesis, self.committee(self.epoch(config), config))?;
        }
        let due_ms = lost.map(|_| 0);
        self.pending = Some(PendingRecovery { recovery: recovery.clone(), due_ms });
        Ok(true)
    }

    /// Makes `header` the first of a new era if a recovery is due, or else a handover if the block
    /// holds a committee change.
    pub fn apply_transitions(&mut self, header: &mut Header, genesis: &Genesis) {
        let delayed_ms = header.time_ms.saturating_add(genesis.recovery_delay_ms);
        // Section 6, "Recovery": a working committee is replaced only after a delay in which others
        // can see the recovery.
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

    /// Stores the finished `header`, if it begins an era or ends an epoch.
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

    /// Stores the certificate of one of this ledger's handovers. Returns whether it was missing.
    pub fn store_certificate(
        &mut self,
        certificate: &Certificate,
        config: &HostConfig,
        verifier: &mut impl Verifier,
    ) -> Result<bool, VerifyError> {
        let checkpoint = &certificate.checkpoint;
        if checkpoint.era != self.era() {
            return Err(VerifyError::OtherEra { found: checkpoint.era, current: self.era() });
        }
        let (found, current) = (checkpoint.epoch, self.epoch(config));
        let ends = |it: &EpochChange| (it.header.era, it.header.epoch) == (checkpoint.era, found);
        let index = self.epoch_changes.iter().rposition(ends);
        let index = index.ok_or(VerifyError::EpochAhead { found, current })?;
        // Section 6: only an aggregate certificate of the handover's checkpoint can be followed. A
        // stored one is never replaced.
        if self.epoch_changes[index].header.checkpoint() != *checkpoint
            || !certificate.is_aggregate()
        {
            return Err(VerifyError::NotAHandover);
        }
        if !self.epoch_changes[index].awaits_certificate() {
            return Ok(false);
        }
        // Section 5: a quorum of the outgoing committee signed it.
        verifier.verify_certificate(certificate, self.committee(found, config))?;
        self.epoch_changes[index].certificate = Some(certificate.clone());
        Ok(true)
    }

    /// Stores the finality proof of one of this ledger's handovers or recoveries. Returns whether
    /// it was missing.
    pub fn store_signed_header(
        &mut self,
        signed_header: &SignedHeader,
        config: &HostConfig,
    ) -> Result<bool, VerifyError> {
        let epoch_changes =
            self.epoch_changes.iter_mut().map(|it| (&it.header, &mut it.signed_header));
        let starts = self.recoveries.iter_mut().map(|it| (&it.header, &mut it.signed_header));
        let Some((_, kept)) =
            epoch_changes.chain(starts).find(|(it, _)| **it == signed_header.header)
        else {
            let (found, current) = (signed_header.header.epoch, self.epoch(config));
            return Err(match signed_header.header.height > self.height {
                true => VerifyError::EpochAhead { found, current },
                false => VerifyError::NotAHandover,
            });
        };
        if kept.is_some() {
            return Ok(false);
        }
        // Section 4: a quorum of this ledger's replicas signed it.
        signed_header.verify(&config.genesis)?;
        *kept = Some(signed_header.clone());
        Ok(true)
    }
}
