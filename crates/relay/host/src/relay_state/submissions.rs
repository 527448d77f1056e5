//! The verification and application of each kind of submission. Sections are those of protocol.md.

use std::ops::Range;

use tidewater_protocol::{
    Adoption, Attestation, Certificate, Checkpoint, Committee, Delivery, Era, Evidence, Genesis,
    Handover, LedgerId, LightClient, MessageBatch, Offence, ProvenDelivery, RangeStatus, Sequence,
    Submission, VerifiedCertificate, VerifyError, Versioned,
};

use super::{EraEnd, RelayState};
use crate::{Body, Event, HostConfig, Verifier};

impl RelayState {
    /// Applies a submission, except that a delivery is only verified. Returns whether it was new.
    pub(crate) fn apply<T>(
        &mut self,
        submission: &Submission,
        verifier: &mut impl Verifier,
        events: &mut Vec<Event<T>>,
    ) -> Result<bool, VerifyError> {
        let config = self.config.clone();
        let HostConfig { genesis, ledger, .. } = &*config;
        // Rules 1.1 and 1.2: the ledger's rules before this block decide which forms it takes.
        submission.check_rules(self.committee().rules())?;
        match submission {
            Submission::Delivery(delivery) => Ok(self.check(delivery, verifier)?.is_some()),
            Submission::Acknowledgement(certificate) => {
                self.acknowledge(certificate, verifier, events)
            }
            Submission::Handover(handover) if handover.source() != *ledger => {
                self.follow(handover, events)
            }
            Submission::Handover(Handover { certificate, .. }) => {
                self.epochs.store_certificate(certificate, &config, verifier)
            }
            Submission::Header(signed_header) => {
                self.epochs.store_signed_header(signed_header, &config)
            }
            Submission::Evidence(evidence) => self.apply_evidence(evidence, genesis, events),
            Submission::KeyProof(proof) => self.apply_key_proof(proof, events),
            Submission::WithRevisions(wrapped) => self.apply_with_revisions(wrapped, events),
            Submission::CommitteeChange(change) => {
                let is_new =
                    self.epochs.change(change, &config).inspect_err(|it| self.note_refusal(it))?;
                // Rule 5.9: a change has both proofs of the revisions that it carries.
                if is_new {
                    self.take_revisions(&change.proposal.revisions, events);
                }
                Ok(is_new)
            }
            Submission::UndecodedRecovery(recovery) => {
                expect_ledger(recovery.signed.order.source, *ledger)?;
                self.epochs.refuse(recovery, genesis).inspect_err(|it| self.note_refusal(it))
            }
            Submission::Recovery { recovery, lost: None } => {
                // Section 6, "Recovery": only this ledger's own governors can recover it.
                expect_ledger(recovery.source, *ledger)?;
                self.epochs.recover(recovery, &config)
            }
            Submission::Recovery { lost: Some(_), .. } | Submission::Reconciliation { .. } => {
                Err(VerifyError::Withdrawn)
            }
            Submission::EraEnded(proof) => {
                self.client(proof.recovery.source)?.end_era(proof, genesis)
            }
            Submission::Adoption(adoption) => self.adopt(adoption, events),
            Submission::Confirmation(confirmation) => self.confirm(confirmation),
            Submission::JointConfirmation(confirmation) => self.confirm_both(confirmation),
            // `Host::check_close_page` verifies a page, which needs the lane's claims.
            Submission::ClosePage(_) => Ok(false),
            // A limit order does not change this state. `Limits::check_order` verifies it.
            Submission::LimitOrder(_) | Submission::LaneOrder(_) | Submission::Undecoded { .. } => {
                Ok(false)
            }
        }
    }

    /// Remembers that this ledger's own change or recovery failed only for lack of its rules.
    fn note_refusal(&mut self, error: &VerifyError) {
        if let VerifyError::UnsupportedRules { found } = *error {
            self.unsupported_rules = Some(found);
        }
    }

    /// Verifies a delivery (protocol.md, section 7). Returns `None`, before any cryptography,
    /// unless it holds the message at the cursor.
    pub(crate) fn check(
        &self,
        delivery: &Delivery,
        verifier: &mut impl Verifier,
    ) -> Result<Option<(ProvenDelivery, VerifiedCertificate)>, VerifyError> {
        // Rule 1.2: the ledger has reached the rules of the delivery's form.
        delivery.rules().check_reached(self.committee().rules())?;
        let lane = delivery.lane();
        // Section 6, "Joining": a lane from a newcomer waits for this ledger's own handover.
        self.config.genesis.ledger(lane.source)?;
        // Section 7, "delivery": the lane is one of this ledger's inbound lanes.
        let client = self.light_client(lane.source).filter(|client| client.lane() == lane);
        let client = client.ok_or(VerifyError::WrongLane { found: lane })?;
        // Section 7, "delivery": a gap or an applied range is no error, and changes nothing.
        let RangeStatus::Fresh(_) = client.classify_range(delivery.range()) else {
            return Ok(None);
        };
        // Section 7: the lane is not frozen, and the certificate is from its current committee.
        let committee = self.committee_for_delivery(&delivery.certificate.checkpoint)?;
        let certified = verifier.verify_certificate(&delivery.certificate, committee)?;
        // Section 7, "delivery": the range proof holds, and extends what was already applied.
        let proven = verifier.verify_delivery(delivery)?;
        client.check(&proven, &certified)?;
        self.check_assets(proven.messages())?;
        Ok(Some((proven, certified)))
    }

    /// The committee that must have certified `checkpoint` for this ledger to apply messages under it.
    pub fn committee_for_delivery(
        &self,
        checkpoint: &Checkpoint,
    ) -> Result<&Committee, VerifyError> {
        let unknown = VerifyError::UnknownLedger { ledger: checkpoint.source };
        let committee =
            self.light_client(checkpoint.source).ok_or(unknown)?.committee_for(checkpoint)?;
        self.has_same_assets(committee).then_some(committee).ok_or(VerifyError::UnknownAssets)
    }

    /// Section 6, "Joining": whether each id that this ledger's register and that of `committee` both
    /// have is the same asset in both.
    pub fn has_same_assets(&self, committee: &Committee) -> bool {
        let [ours, theirs] =
            [self.committee(), committee].map(|it| self.genesis().added_assets(it));
        ours.iter().zip(theirs).all(|(ours, theirs)| ours == theirs)
    }

    /// The ids of the assets that `source` has, and this ledger does not have yet.
    pub(crate) fn lacking_assets(&self, source: LedgerId) -> Range<usize> {
        let (genesis, client) = (self.genesis(), self.light_client(source));
        let committee = client.map_or(&genesis.committee, LightClient::committee);
        genesis.register.asset_count()..genesis.asset_count(committee)
    }

    /// Checks that no new message carries value in an asset that this ledger has yet to gain. Such a
    /// message waits, so that a ledger that is behind refuses no valid one (section 6, "Joining").
    pub fn check_assets(&self, messages: &MessageBatch) -> Result<(), VerifyError> {
        // Value needs a cap that this ledger has announced, but anybody can send an amount of 0.
        self.check_assets_from(messages, 1)
    }

    /// Like [`Self::check_assets`], if amounts from `least` on count as value.
    pub(crate) fn check_assets_from(
        &self,
        messages: &MessageBatch,
        least: u128,
    ) -> Result<(), VerifyError> {
        let lacking = self.lacking_assets(messages.lane().source);
        let must_wait = |(_, body)| {
            let value = Body::parse(body).and_then(|it| it.content.value());
            value.is_some_and(|(asset, amount)| amount >= least && lacking.contains(&asset.index()))
        };
        (lacking.is_empty() || !messages.iter().any(must_wait))
            .then_some(())
            .ok_or(VerifyError::UnknownAssets)
    }

    /// Moves the cursor to `end`, within a delivery that has just passed [`check`](Self::check).
    /// The delivery's certificate may also acknowledge and settle this ledger's own messages.
    pub(crate) fn advance<T>(
        &mut self,
        end: Sequence,
        proven: &ProvenDelivery,
        certified: &VerifiedCertificate,
        events: &mut Vec<Event<T>>,
    ) {
        let source = proven.messages().lane().source.index();
        let client = &mut self.clients[source];
        let start = client.cursor();
        client.accept_delivery_before(end, proven, certified).expect("the delivery was checked");
        // An invalid acknowledgement is ignored here, so that it cannot block the inbound lane.
        let acknowledged = acknowledge(client, certified, self.epochs.era(), self.sent[source]);
        events.extend(acknowledged.ok().flatten());
        // An acknowledgement that came earlier may have been waiting for these messages.
        let earlier =
            client.last_acknowledgement().filter(|it| *it != certified.certificate()).cloned();
        self.keep_leaves(proven, start..end);
        events.extend(self.settle(certified.certificate()));
        events.extend(earlier.and_then(|certificate| self.settle(&certificate)));
        events.extend(self.settle_passed(start, proven));
    }

    fn acknowledge<T>(
        &mut self,
        certificate: &Certificate,
        verifier: &mut impl Verifier,
        events: &mut Vec<Event<T>>,
    ) -> Result<bool, VerifyError> {
        let checkpoint = &certificate.checkpoint;
        let applied = checkpoint.applied(self.config.ledger);
        let sent = self.sent.get(checkpoint.source.index()).copied().unwrap_or(0);
        let era = self.era();
        let is_of_another_era = checkpoint.adopted(self.config.ledger).is_some_and(|it| it != era);
        let settles = self.settles(checkpoint).is_some();
        let client = self.client(checkpoint.source)?;
        // Section 7, "acknowledgement": a count refers to this ledger's era, and only rises. After a
        // recovery, a count that was acknowledged before can settle its messages again.
        let is_stale = applied.is_some_and(|applied| applied.size <= client.acknowledged());
        if is_of_another_era || (is_stale && !settles) {
            return Ok(false);
        }
        let certified =
            verifier.verify_certificate(certificate, client.committee_for(checkpoint)?)?;
        events.extend(acknowledge(client, &certified, era, sent)?);
        client.remember(certificate);
        events.extend(self.settle(certificate));
        Ok(true)
    }

    fn follow<T>(
        &mut self,
        handover: &Handover,
        events: &mut Vec<Event<T>>,
    ) -> Result<bool, VerifyError> {
        let (config, source) = (self.config.clone(), handover.source());
        let client = self.client(source)?;
        // Section 6: a handover that was already followed is stale. Any other must be the next.
        if (handover.era(), handover.epoch()) < (client.era(), client.epoch()) {
            return Ok(false);
        }
        // Section 6, "Joining": up to this ledger's first epoch, only its admission's committees
        // follow each other. So a committee that retired before the join can install no other.
        let mut admitted = config.admission.committees(&config.genesis);
        let next = admitted.find(|it| (client.era(), it.0) == (Era(0), client.epoch().next()));
        let found = handover.next.digest();
        if let Some(expected) = next.map(|it| it.1.digest()).filter(|it| *it != found) {
            return Err(VerifyError::WrongCommittee { found, expected });
        }
        client.apply_handover(handover, &config.genesis)?;
        events.push(Event::HandoverFollowed { source, epoch: client.epoch() });
        Ok(true)
    }

    fn adopt<T>(
        &mut self,
        adoption: &Adoption,
        events: &mut Vec<Event<T>>,
    ) -> Result<bool, VerifyError> {
        let (config, source) = (self.config.clone(), adoption.proof.recovery.source);
        // Section 7, "adoption": each page is applied once.
        if !self.client(source)?.needs(adoption) {
            return Ok(false);
        }
        // Section 7, "adoption": no leaf that may be forged is left out, or it could be applied twice.
        self.check_listing(source, &adoption.resumption)?;
        let passes_over = self.may_pass_over(adoption);
        let client = self.client(source)?;
        let (era, cursor, committee) = (client.era(), client.cursor(), client.committee().clone());
        client.adopt(adoption, &config.genesis)?;
        if !adoption.resumption.is_last_page() {
            return Ok(true);
        }
        events.push(Event::HandoverFollowed { source, epoch: client.epoch() });
        events.push(Event::Adopted { source, era: client.era(), from: client.applied() });
        let (next_era, reopened) = (client.era(), Some(client.cursor()).filter(|it| *it < cursor));
        // Of an era that was skipped, this ledger has seen neither end.
        let keeps_committee = next_era > era.next()
            || committee.members() == adoption.proof.recovery.committee.members();
        self.on_resumed(source, passes_over);
        self.reset_refusals(source, passes_over);
        let sent = Sequence(adoption.proof.signed_header.header.lane_head(config.ledger).size);
        self.log_beginning(source, adoption.proof.recovery.era, sent);
        let ended =
            EraEnd { era, next_era, end: sent, reopened, keeps_committee, ..EraEnd::default() };
        self.log_era_end(source, ended);
        // Section 7, "evidence": a fork of the new era that was recorded before the adoption
        // freezes the lane now.
        let (client, era) = (&mut self.clients[source.index()], adoption.proof.recovery.era);
        let mut recorded = (self.evidence_log.evidence.iter())
            .filter(|it| it.is_fork() && it.source() == source && it.first.checkpoint().era == era)
            .filter_map(|evidence| evidence.verify(&config.genesis).ok());
        events.extend(recorded.any(|it| client.freeze(&it)).then_some(Event::Frozen { source }));
        Ok(true)
    }

    pub(super) fn apply_evidence<T>(
        &mut self,
        evidence: &Evidence,
        genesis: &Genesis,
        events: &mut Vec<Event<T>>,
    ) -> Result<bool, VerifyError> {
        // Section 7, "evidence": the committee is one that this ledger has followed.
        if !self.check_evidence(evidence)? {
            return Ok(false);
        }
        // Section 8: the attestations are valid and conflict.
        let verified = evidence.verify(genesis)?;
        let source = verified.source();
        let froze = self.client(source).is_ok_and(|client| client.freeze(&verified));
        // Rule 10.8: the governors alone can make a halt, so it must not end their recovery's delay.
        let is_halt = matches!(evidence.first, Attestation::Halt(_));
        let froze_outbound =
            source == self.config.ledger && !is_halt && self.epochs.freeze_outbound(&verified);
        // A dispute may have frozen the lane first, but governors still need the offenders' names.
        // This adds at most one entry for each committee that this ledger has followed.
        let convicts = verified.offence() == Offence::GuiltyCommittee
            && !self.evidence_log.has_offence(&verified);
        let convicts_ours = convicts
            && verified.committee() == self.committee().digest()
            && self.light_client(source).map_or(self.era(), LightClient::era) == verified.era();
        let is_essential = froze || froze_outbound || convicts;
        let is_recorded = self.evidence_log.record(evidence, &verified, is_essential);
        // Evidence that another ledger can produce alone must not extend this ledger's retention.
        self.extends_retention |= froze_outbound || convicts_ours;
        events.extend(
            is_recorded.then(|| Event::EvidenceRecorded { source, evidence: evidence.id() }),
        );
        events.extend(froze.then_some(Event::Frozen { source }));
        Ok(is_recorded || froze || froze_outbound)
    }

    /// Like [`LightClient::check_evidence`], but for evidence about this ledger itself it knows the
    /// committees of every era.
    fn check_evidence(&self, evidence: &Evidence) -> Result<bool, VerifyError> {
        let subject @ Checkpoint { source, era, epoch, .. } = evidence.subject();
        match self.light_client(source) {
            Some(client) => client.check_evidence(evidence),
            None if source != self.config.ledger => {
                Err(VerifyError::UnknownLedger { ledger: source })
            }
            None if evidence.is_fork() => Ok(true),
            None if self.epochs.has_committee(&subject, &self.config) => Ok(true),
            None => Err(VerifyError::UnknownCommittee { era, epoch }),
        }
    }

    pub(super) fn client(&mut self, source: LedgerId) -> Result<&mut LightClient, VerifyError> {
        let client = self.clients.get_mut(source.index()).filter(|_| source != self.config.ledger);
        client.ok_or(VerifyError::UnknownLedger { ledger: source })
    }
}

/// Applies an acknowledgement (section 7). The event lets a monitor later compare the count with
/// what the other ledger finalized.
fn acknowledge<T>(
    client: &mut LightClient,
    by: &VerifiedCertificate,
    era: Era,
    sent: u64,
) -> Result<Option<Event<T>>, VerifyError> {
    let is_new = client.acknowledge(by, era, sent)?;
    let (source, certified) = (client.lane().source, by.checkpoint().signed_height());
    Ok(is_new.then(|| Event::Acknowledged { source, certified, count: client.acknowledged() }))
}

fn expect_ledger(found: LedgerId, expected: LedgerId) -> Result<(), VerifyError> {
    (found == expected).then_some(()).ok_or(VerifyError::WrongLedger { found, expected })
}
