//! This ledger's own eras and epochs, and the committee of each (protocol.md, section 6).
//!
//! A block ends at most one epoch. Every handover and recovery is kept for ever with its proof,
//! because the proof cannot be made again.

mod records;
mod recovery;

use tidewater_protocol::{
    Addresses, AppliedChange, Certificate, Checkpoint, Committee, CommitteeChange, DecodeError,
    Encode, Epoch, Era, Genesis, Handover, Header, Height, JumpedEpoch, LedgerId, MAX_MEMBERS,
    Reader, Recovery, RecoveryOrder, RecoveryProof, Revision, SignedHeader, VerifiedEvidence,
    VerifyError, canonical,
};

use crate::{HostConfig, Verifier};
pub use records::{EpochChange, EraStart};
use recovery::PendingRecovery;
pub use recovery::ScheduledRecovery;

/// The most members that one day's new committees may have in total, which allows about 400 changes
/// among 40 validators. Every committee is kept for ever, here and at every destination. A
/// Byzantine quorum can make valid changes without end, so this bounds how fast that state grows.
const MEMBERS_PER_DAY: usize = 16 * MAX_MEMBERS;
/// The size of a member. The register's entries in a committee count as members of this size.
const MEMBER_BYTES: usize = 208;
const DAY_MS: u64 = 86_400_000;

#[derive(Clone, Default)]
pub(super) struct Epochs {
    /// The epoch changes of all eras, oldest first.
    pub epoch_changes: Vec<EpochChange>,
    /// The start of each era after the first, oldest first.
    pub recoveries: Vec<EraStart>,
    pending: Option<PendingRecovery>,
    /// The committee change with which the current block ends the epoch.
    decided: Option<AppliedChange>,
    /// Whether evidence has frozen this ledger's outbound lanes in this era.
    pub outbound_frozen: bool,
    /// The last block's height.
    height: Height,
}

/// An earlier release added this to the byte of `outbound_frozen` if its records of restores follow.
const HAS_RESTORES: u8 = 2;

canonical!(struct Epochs { epoch_changes, recoveries, pending, decided, outbound_frozen, height });

impl Epochs {
    /// Reads an earlier release's epochs, and whether its records of restores follow.
    pub fn decode_with_flag(reader: &mut Reader) -> Result<(Self, bool), DecodeError> {
        let (epoch_changes, recoveries, pending, decided, (flags, height)): (_, _, _, _, (u8, _)) =
            reader.read()?;
        if flags > HAS_RESTORES + 1 {
            return Err(DecodeError::UnknownTag(flags));
        }
        let outbound_frozen = flags % 2 == 1;
        let epochs = Self { epoch_changes, recoveries, pending, decided, outbound_frozen, height };
        Ok((epochs, flags >= HAS_RESTORES))
    }

    pub fn era(&self) -> Era {
        self.recoveries.last().map_or(Era(0), |start| start.recovery.era)
    }

    /// The pending recovery, if a block with this time may carry it out.
    pub fn due_recovery(&self, time_ms: u64, genesis: &Genesis) -> Option<&Recovery> {
        let pending = self.pending.as_ref()?;
        let due_ms = pending.due_ms.unwrap_or(time_ms.saturating_add(genesis.recovery_delay_ms));
        // Section 6, "Recovery": a working committee is replaced only after a delay in which others
        // can see the recovery.
        (due_ms <= time_ms || self.outbound_frozen).then_some(&pending.recovery)
    }

    pub fn scheduled_recovery(&self) -> Option<ScheduledRecovery> {
        let PendingRecovery { recovery: Recovery { era, epoch, committee, .. }, due_ms, .. } =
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

    /// Every committee that this ledger has had or verified, in any era, with its epoch.
    pub fn known_committees<'a>(
        &'a self,
        config: &'a HostConfig,
    ) -> impl Iterator<Item = (Epoch, &'a Committee)> {
        let first = [(Epoch(0), &config.genesis.committee)].into_iter();
        let changed = self.epoch_changes.iter().map(|it| (it.header.epoch.next(), it.next()));
        let recovered =
            self.recoveries.iter().map(|it| (it.recovery.epoch, &it.recovery.committee));
        let jumped = self.jumped().map(|it| (it.epoch, &it.committee));
        let admitted = config.admission.committees(&config.genesis);
        first.chain(admitted).chain(changed).chain(recovered).chain(jumped)
    }

    /// The changes that admitted this ledger, those that it has carried out, and those that its
    /// recoveries jumped over.
    pub fn known_changes<'a>(
        &'a self,
        config: &'a HostConfig,
    ) -> impl Iterator<Item = &'a CommitteeChange> {
        let applied =
            config.admission.0.iter().chain(self.epoch_changes.iter().map(|it| &it.change));
        applied.map(|it| &it.change).chain(self.jumped().flat_map(|it| &it.change))
    }

    fn jumped(&self) -> impl Iterator<Item = &JumpedEpoch> {
        self.recoveries.iter().flat_map(|start| &start.jumped)
    }

    /// Where the light client of `source` begins, if the recovery that has just taken effect jumped over
    /// a committee with its present entry (rule 6.5).
    pub fn jumped_start(&self, source: LedgerId, genesis: &Genesis) -> Option<(Epoch, &Committee)> {
        let start = self.recoveries.last().filter(|_| self.current_changes().is_empty())?;
        let index = source.index().checked_sub(genesis.founding_ledgers())?;
        let has_entry = |it: &&JumpedEpoch| {
            genesis.added_ledgers(&it.committee).get(index) == genesis.register.ledger(source)
        };
        start.jumped.iter().find(has_entry).map(|it| (it.epoch, &it.committee))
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
        self.current_changes().last().map_or(first, |epoch_change| &epoch_change.change.addresses)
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
        let bytes = |it: &EpochChange| {
            let revisions = it.change.proposal.revisions.iter().map(|it| it.to_bytes().len());
            it.next().to_bytes().len() + revisions.sum::<usize>()
        };
        let members = recent.map(|it| bytes(it) / MEMBER_BYTES).sum();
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
        let (committee, rules) =
            (self.committee(current, config), change.proposal.next.new_rules());
        // Rule 4.8: a switch would leave a pending recovery under rules that the ledger has left.
        if rules > committee.rules() && self.pending.is_some() {
            return Err(VerifyError::AwaitsRecovery);
        }
        // Rule 4.8: the era must fit in a height of the new form.
        if rules > committee.rules() && self.era() > RecoveryOrder::LAST_ERA {
            return Err(VerifyError::WrongRules { found: rules, expected: committee.rules() });
        }
        // Section 6, "Changing the committee": a quorum of the current committee decided on it.
        let change =
            AppliedChange::new(change, &config.genesis, (committee, self.addresses(config)))?;
        let (genesis, next) = (&config.genesis, &change.committee);
        // Section 6, "Joining": a recovery drops no entry, so a quorum that could add one now
        // could make the governors' order invalid.
        let awaits_recovery = self.pending.is_some() || self.outbound_frozen;
        if awaits_recovery && genesis.added(next) != genesis.added(committee) {
            return Err(VerifyError::AwaitsRecovery);
        }
        // Section 6, "Recovery": leavers erase their keys after the handover, so the epoch does not end
        // if the pending recovery returns to it, or names a leaver.
        let is_needed = |named: &Committee| {
            let mut leavers =
                committee.members().iter().filter(|it| next.index_of(&it.key).is_none());
            named.digest() == committee.digest()
                || leavers.any(|it| named.index_of(&it.key).is_some())
        };
        if self.pending.as_ref().is_some_and(|it| is_needed(&it.recovery.committee)) {
            return Err(VerifyError::AwaitsRecovery);
        }
        self.decided = Some(change);
        Ok(true)
    }

    /// Makes `header` the first of a new era if a recovery is due, or else a handover if the block
    /// holds a committee change. Returns that recovery's revisions.
    pub fn apply_transitions(
        &mut self,
        header: &mut Header,
        genesis: &Genesis,
        may_recover: bool,
    ) -> Vec<Vec<Revision>> {
        if let Some(pending) = &mut self.pending {
            pending.due_ms.get_or_insert(header.time_ms.saturating_add(genesis.recovery_delay_ms));
        }
        let is_due = may_recover && self.due_recovery(header.time_ms, genesis).is_some();
        let mut endorsed = Vec::new();
        if let Some(PendingRecovery { recovery, jumped, revisions, .. }) =
            self.pending.take_if(|_| is_due)
        {
            endorsed = revisions;
            (header.era, header.epoch) = (recovery.era, recovery.epoch);
            header.committee = recovery.committee.digest();
            (self.decided, self.outbound_frozen) = (None, false);
            self.recoveries.push(EraStart {
                jumped,
                recovery,
                header: header.clone(),
                signed_header: None,
            });
        }
        header.next = self.decided.as_ref().map(|change| change.proposal.next.digest());
        endorsed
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
        let shown = &signed_header.header;
        let is_shown =
            |it: &Header| it.position() == shown.position() && it.digest() == shown.digest();
        let Some((header, kept)) = epoch_changes.chain(starts).find(|(it, _)| is_shown(it)) else {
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
        let whole = SignedHeader { header: header.clone(), ..signed_header.clone() };
        // Rule 5.12: the submitter chose the revision's number, so the verified one is kept.
        *kept = Some(whole.verify(&config.genesis)?.proof().clone());
        Ok(true)
    }
}
