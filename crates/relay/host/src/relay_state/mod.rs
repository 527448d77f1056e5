//! Whom a ledger trusts: a light client for each source, its own committee, and the evidence.
//! Only submissions change any of it, never a transaction or a message. A refusal changes nothing.

mod epochs;
mod evidence_log;

use std::sync::Arc;

use tidewater_protocol::{
    Addresses, Adoption, Attestation, Certificate, Chain, Checkpoint, Committee, Delivery, Epoch,
    Era, Evidence, Handover, Header, Lane, LedgerId, LightClient, Offence, ProvenDelivery,
    RangeStatus, Sequence, Submission, VerifiedCertificate, VerifyError, canonical,
};

use crate::{Applied, Event, HostConfig, Verifier};
use epochs::Epochs;
pub use epochs::{EpochChange, EraStart, ScheduledRecovery};
use evidence_log::EvidenceLog;

/// The part of the books that judges submissions. Cloning is cheap.
#[derive(Clone)]
pub struct RelayState {
    config: Arc<HostConfig>,
    /// By source. The ledger's own place is filled by one that never moves.
    clients: Vec<LightClient>,
    /// The size of each outbound lane when the last block ended.
    sent: Vec<u64>,
    epochs: Epochs,
    evidence_log: Arc<EvidenceLog>,
    /// The time of the last block with evidence that extends the retention.
    disputed_ms: Option<u64>,
    /// Whether the block in hand has such evidence.
    extends_retention: bool,
}

/// The part of a snapshot that holds this ledger's past committees and the evidence log.
#[derive(Clone)]
pub struct History {
    epochs: Epochs,
    evidence_log: Arc<EvidenceLog>,
    disputed_ms: Option<u64>,
}

canonical!(struct History { epochs, evidence_log, disputed_ms });

impl RelayState {
    pub(crate) fn new(config: Arc<HostConfig>) -> Self {
        let HostConfig { genesis, ledger: destination, .. } = &*config;
        let lanes = genesis.ledger_ids().map(|source| Lane { source, destination: *destination });
        Self {
            clients: lanes.map(|lane| LightClient::new(genesis, lane)).collect(),
            sent: vec![0; genesis.ledgers.len()],
            epochs: Epochs::default(),
            evidence_log: Arc::default(),
            disputed_ms: None,
            extends_retention: false,
            config,
        }
    }

    /// The light client of the lane from `source`, if there is such a lane.
    pub fn light_client(&self, source: LedgerId) -> Option<&LightClient> {
        self.clients.get(source.index()).filter(|_| source != self.config.ledger)
    }

    /// Every light client, by source. The one in this ledger's own place never moves.
    pub fn light_clients(&self) -> &[LightClient] {
        &self.clients
    }

    /// This ledger's era.
    pub fn era(&self) -> Era {
        self.epochs.era()
    }

    /// How each of this ledger's eras but the first began, oldest first.
    pub fn recoveries(&self) -> &[EraStart] {
        &self.epochs.recoveries
    }

    /// The recovery that waits for its delay to pass.
    pub fn scheduled_recovery(&self) -> Option<ScheduledRecovery> {
        self.epochs.scheduled_recovery()
    }

    /// The epoch of this ledger's next block.
    pub fn epoch(&self) -> Epoch {
        self.epochs.epoch()
    }

    /// The committee that answers for this ledger's next block.
    pub fn committee(&self) -> &Committee {
        self.epochs.committee(self.epoch(), &self.config.genesis)
    }

    /// That committee, and those that it has succeeded in this era.
    pub fn committees(&self) -> impl Iterator<Item = &Committee> {
        self.epochs.committees(&self.config.genesis)
    }

    /// Where the members of the sitting committee listen.
    pub fn addresses(&self) -> &Addresses {
        self.epochs.addresses(&self.config.genesis)
    }

    /// How each of this ledger's past epochs ended, in all eras.
    pub fn epoch_changes(&self) -> &[EpochChange] {
        &self.epochs.epoch_changes
    }

    /// The evidence on record, oldest first.
    pub fn evidence(&self) -> &[Evidence] {
        &self.evidence_log.evidence
    }

    /// Whether a recovery may still need old messages, because at `time_ms` or later this ledger's
    /// outbound lanes were frozen or recovered, or its committee was convicted.
    pub fn is_disputed_since(&self, time_ms: u64) -> bool {
        self.disputed_ms >= Some(time_ms)
            || self.recoveries().last().is_some_and(|start| start.header.time_ms >= time_ms)
    }

    /// The destinations whose messages must not be pruned, because their acknowledgements are in doubt.
    pub fn lanes_to_keep(&self) -> Vec<LedgerId> {
        let in_doubt =
            |it: &LedgerId| self.light_client(*it).is_some_and(|it| !it.permits_pruning());
        self.config.genesis.ledger_ids().filter(in_doubt).collect()
    }

    /// The certificate in `block` under which `applied` took effect. A leader can pad its block with
    /// copies under false signatures, so wherever there is a choice it is verified.
    pub fn certificate_of<'a>(
        &self,
        applied: &Applied,
        deliveries: impl Iterator<Item = &'a Delivery>,
    ) -> Option<&'a Certificate> {
        let HostConfig { genesis, ledger, .. } = &*self.config;
        let carriers = deliveries.filter(|it| applied.is_carried_by(it, *ledger));
        let certificates = Vec::from_iter(carriers.map(|delivery| &delivery.certificate));
        let chain = self.light_client(applied.source)?.chain();
        let is_valid = |certificate: &&Certificate| {
            let mut committees = chain.committees().chain([&genesis.committee]);
            committees.any(|committee| certificate.verify(committee).is_ok())
        };
        let (last, others) = certificates.split_last()?;
        others.iter().copied().find(is_valid).or(Some(last))
    }

    /// Checks that `submission` does not come too early for a block at `now_ms`. No cryptography.
    pub fn check_time(&self, submission: &Submission, now_ms: u64) -> Result<(), VerifyError> {
        match submission {
            Submission::CommitteeChange(it) => self.epochs.check_rate(it.proposal.epoch, now_ms),
            other => other.check_time(&self.config.genesis, now_ms),
        }
    }

    /// Whether `submission` would change anything if it came first in the next block.
    pub fn would_apply(
        &self,
        submission: &Submission,
        verifier: &mut impl Verifier,
    ) -> Result<bool, VerifyError> {
        self.clone().apply(submission, verifier, &mut Vec::<Event<()>>::new())
    }

    /// Whether `evidence` claims to freeze a lane that is open, by committees that this ledger knows.
    /// No cryptography.
    pub fn would_freeze_if_valid(&self, evidence: &Evidence) -> bool {
        let Some(client) = self.light_client(evidence.source()) else { return false };
        let is_vote = |it: &Attestation| matches!(it, Attestation::Vote(_));
        !(client.is_frozen() || is_vote(&evidence.first) || is_vote(&evidence.second))
            && evidence.first.checkpoint().era == client.era()
            && client.check_evidence(evidence) == Ok(true)
    }

    /// The one link that seated the committee of `epoch` in an `era` of `source`: the handover before
    /// it, or the era's recovery if it is the first epoch or an earlier one. Of another ledger, only
    /// the era that this one has adopted is known.
    pub fn chain_link(&self, source: LedgerId, era: Era, epoch: Epoch) -> Option<Chain> {
        let before = Epoch(epoch.0.wrapping_sub(1));
        let (recovery, handover) = match self.light_client(source).map(LightClient::chain) {
            Some(chain) => (chain.recovery.clone(), chain.ending(era, before).cloned()),
            None if source != self.config.ledger => return None,
            None => (self.epochs.recovery(era), self.epochs.handover(era, before)),
        };
        let start = Chain { recovery, handovers: Vec::new() };
        let is_first = start.start().0 == era && epoch <= start.start().1;
        handover.map(|it| vec![it].into()).or(is_first.then_some(start))
    }

    /// Acts on all but a delivery, which it only checks. Says whether there was anything to do.
    pub(crate) fn apply<T>(
        &mut self,
        submission: &Submission,
        verifier: &mut impl Verifier,
        events: &mut Vec<Event<T>>,
    ) -> Result<bool, VerifyError> {
        let config = self.config.clone();
        let HostConfig { genesis, ledger, .. } = &*config;
        match submission {
            Submission::Delivery(delivery) => Ok(self.check(delivery, verifier)?.is_some()),
            Submission::Acknowledgement(certificate) => {
                self.acknowledge(certificate, verifier, events)
            }
            Submission::Handover(handover) if handover.source() != *ledger => {
                self.follow(handover, events)
            }
            Submission::Handover(Handover { certificate, .. }) => {
                self.epochs.store_certificate(certificate, genesis, verifier)
            }
            Submission::Header(signed_header) => {
                self.epochs.store_signed_header(signed_header, genesis)
            }
            Submission::Evidence(evidence) => self.apply_evidence(evidence, events),
            Submission::CommitteeChange(change) => self.epochs.change(change, genesis),
            Submission::Recovery { recovery, lost } => {
                expect_ledger(recovery.source, *ledger)?;
                self.epochs.recover(recovery, lost.as_ref(), genesis)
            }
            Submission::EraEnded(proof) => {
                self.client(proof.recovery.source)?.end_era(proof, genesis)
            }
            Submission::Adoption(adoption) => self.adopt(adoption, events),
            // It changes no trust: `Limits::check_order` judges it.
            Submission::LimitOrder(_) => Ok(false),
        }
    }

    /// Verifies a delivery that holds the awaited message. Any other costs no cryptography.
    pub(crate) fn check(
        &self,
        delivery: &Delivery,
        verifier: &mut impl Verifier,
    ) -> Result<Option<(ProvenDelivery, VerifiedCertificate)>, VerifyError> {
        let lane = delivery.lane();
        let client = self.light_client(lane.source).filter(|client| client.lane() == lane);
        let client = client.ok_or(VerifyError::WrongLane { found: lane })?;
        let RangeStatus::Fresh(_) = client.classify_range(delivery.range()) else {
            return Ok(None);
        };
        let committee = client.committee_for(&delivery.certificate.checkpoint)?;
        let certified = verifier.verify_certificate(&delivery.certificate, committee)?;
        let proven = verifier.verify_delivery(delivery)?;
        client.check(&proven, &certified)?;
        Ok(Some((proven, certified)))
    }

    /// Moves the cursor to `end`, within a delivery that has just passed [`check`](Self::check).
    /// Returns the entry for what its certificate acknowledged, if that is news.
    pub(crate) fn advance<T>(
        &mut self,
        end: Sequence,
        proven: &ProvenDelivery,
        certified: &VerifiedCertificate,
    ) -> Option<Event<T>> {
        let source = proven.messages().lane().source.index();
        let client = &mut self.clients[source];
        client.accept_delivery_before(end, proven, certified).expect("the delivery was checked");
        // A count beyond what was sent acknowledges nothing, and is no reason to block the lane.
        acknowledge(client, certified, self.epochs.era(), self.sent[source]).ok()?
    }

    fn acknowledge<T>(
        &mut self,
        certificate: &Certificate,
        verifier: &mut impl Verifier,
        events: &mut Vec<Event<T>>,
    ) -> Result<bool, VerifyError> {
        let checkpoint = &certificate.checkpoint;
        let applied = checkpoint.applied.get(self.config.ledger.index());
        let sent = self.sent.get(checkpoint.source.index()).copied().unwrap_or(0);
        let era = self.era();
        let is_of_another_era =
            checkpoint.adopted.get(self.config.ledger.index()).is_some_and(|it| *it != era);
        let client = self.client(checkpoint.source)?;
        if is_of_another_era || applied.is_some_and(|applied| *applied <= client.acknowledged()) {
            return Ok(false);
        }
        let certified =
            verifier.verify_certificate(certificate, client.committee_for(checkpoint)?)?;
        Ok(acknowledge(client, &certified, era, sent)?.map(|event| events.push(event)).is_some())
    }

    fn follow<T>(
        &mut self,
        handover: &Handover,
        events: &mut Vec<Event<T>>,
    ) -> Result<bool, VerifyError> {
        let source = handover.source();
        let client = self.client(source)?;
        if (handover.era(), handover.epoch()) < (client.era(), client.epoch()) {
            return Ok(false);
        }
        client.apply_handover(handover)?;
        events.push(Event::HandoverFollowed { source, epoch: client.epoch() });
        Ok(true)
    }

    fn adopt<T>(
        &mut self,
        adoption: &Adoption,
        events: &mut Vec<Event<T>>,
    ) -> Result<bool, VerifyError> {
        let (config, source) = (self.config.clone(), adoption.proof.recovery.source);
        let client = self.client(source)?;
        if !client.needs(adoption) {
            return Ok(false);
        }
        client.adopt(adoption, &config.genesis)?;
        if !adoption.resumption.is_last_page() {
            return Ok(true);
        }
        events.push(Event::HandoverFollowed { source, epoch: client.epoch() });
        // A fork of the new era may have come before its adoption.
        let (client, era) = (&mut self.clients[source.index()], adoption.proof.recovery.era);
        let mut recorded = (self.evidence_log.evidence.iter())
            .filter(|it| it.is_fork() && it.source() == source && it.first.checkpoint().era == era)
            .filter_map(|evidence| evidence.verify(&config.genesis).ok());
        events.extend(recorded.any(|it| client.freeze(&it)).then_some(Event::Frozen { source }));
        Ok(true)
    }

    fn apply_evidence<T>(
        &mut self,
        evidence: &Evidence,
        events: &mut Vec<Event<T>>,
    ) -> Result<bool, VerifyError> {
        if !self.check_evidence(evidence)? {
            return Ok(false);
        }
        let verified = evidence.verify(&self.config.genesis)?;
        let source = verified.source();
        let froze = self.client(source).is_ok_and(|client| client.freeze(&verified));
        let froze_outbound = source == self.config.ledger && self.epochs.freeze_outbound(&verified);
        // A dispute may have frozen the lane first. Governors still need the names that follow.
        // That is one piece for each committee that this ledger has followed, and so keeps already.
        let convicts = verified.offence() == Offence::GuiltyCommittee
            && !self.evidence_log.has_offence(&verified);
        let convicts_ours = convicts
            && verified.committee() == self.committee().digest()
            && self.light_client(source).map_or(self.era(), LightClient::era) == verified.era();
        let is_essential = froze || froze_outbound || convicts;
        let is_recorded = self.evidence_log.record(evidence, &verified, is_essential);
        // What another ledger can cause by itself must not make this one keep more.
        self.extends_retention |= froze_outbound || convicts_ours;
        events.extend(
            is_recorded.then(|| Event::EvidenceRecorded { source, evidence: evidence.id() }),
        );
        events.extend(froze.then_some(Event::Frozen { source }));
        Ok(is_recorded || froze || froze_outbound)
    }

    /// As [`LightClient::check_evidence`]. About itself, a ledger knows the committees of every era.
    fn check_evidence(&self, evidence: &Evidence) -> Result<bool, VerifyError> {
        let subject @ Checkpoint { source, era, epoch, .. } = evidence.subject();
        match self.light_client(source) {
            Some(client) => client.check_evidence(evidence),
            None if source != self.config.ledger => {
                Err(VerifyError::UnknownLedger { ledger: source })
            }
            None if evidence.is_fork() => Ok(true),
            None if self.epochs.has_committee(&subject, &self.config.genesis) => Ok(true),
            None => Err(VerifyError::UnknownCommittee { era, epoch }),
        }
    }

    fn client(&mut self, source: LedgerId) -> Result<&mut LightClient, VerifyError> {
        let client = self.clients.get_mut(source.index()).filter(|_| source != self.config.ledger);
        client.ok_or(VerifyError::UnknownLedger { ledger: source })
    }

    /// Makes `header` the first of an era, or a handover, if one is due.
    pub(crate) fn apply_transitions(&mut self, header: &mut Header) {
        self.epochs.apply_transitions(header, &self.config.genesis);
    }

    /// Takes note of the finished `header`.
    pub(crate) fn record(&mut self, header: &Header) {
        self.sent = header.outbound.iter().map(|head| head.size).collect();
        self.epochs.record(header);
        if std::mem::take(&mut self.extends_retention) {
            self.disputed_ms = Some(header.time_ms);
        }
    }

    pub(crate) fn into_parts(self) -> (Vec<LightClient>, Vec<u64>, History) {
        let Self { clients, sent, epochs, evidence_log, disputed_ms, .. } = self;
        (clients, sent, History { epochs, evidence_log, disputed_ms })
    }

    pub(crate) fn from_parts(
        config: Arc<HostConfig>,
        clients: Vec<LightClient>,
        sent: Vec<u64>,
        History { epochs, evidence_log, disputed_ms }: History,
    ) -> Self {
        Self { config, clients, sent, epochs, evidence_log, disputed_ms, extends_retention: false }
    }
}

/// The entry lets whoever comes later compare the count with what the other ledger finalized.
fn acknowledge<T>(
    client: &mut LightClient,
    by: &VerifiedCertificate,
    era: Era,
    sent: u64,
) -> Result<Option<Event<T>>, VerifyError> {
    let is_new = client.acknowledge(by, era, sent)?;
    let (source, certified) = (client.lane().source, by.checkpoint().height);
    Ok(is_new.then(|| Event::Acknowledged { source, certified, count: client.acknowledged() }))
}

fn expect_ledger(found: LedgerId, expected: LedgerId) -> Result<(), VerifyError> {
    (found == expected).then_some(()).ok_or(VerifyError::WrongLedger { found, expected })
}
