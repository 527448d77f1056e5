//! Misbehaviour detection for one source: it compares the source's certificates with the headers
//! that the source finalized (protocol.md, sections 8 and 9).
//!
//! A certificate that the source's stream does not confirm becomes a *suspect*. The monitor looks
//! for a second certificate that conflicts with it, because that names the guilty validators.
//! Failing that, it makes a dispute from a signed header and keeps looking. True certificates cost
//! no cryptography.
//!
//! Every collection is bounded, and nothing needs to survive a restart. That is safe because the
//! caller reports each certificate that a destination relies on and that is not known to be true, with
//! the committee that the destination has followed, and reports it again on request. So the monitor
//! needs no chain of handovers, and no handover can hide a forgery.

mod checkpoint_cache;
mod request;

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use crate::timing::TIMERS;
use checkpoint_cache::{CheckpointCache, signing_committee};
pub use request::{EvidenceInputs, EvidenceRequest};
use tidewater_aggregator::CommitteeHistory;
use tidewater_connector::{CheckpointId, CheckpointUpdate};
use tidewater_protocol::{
    Attestation, BatchWithProof, Certificate, Checkpoint, Committee, ConflictKind, Digest, Epoch,
    Era, Evidence, Genesis, Handover, Height, LedgerId, Offence, VerifiedCertificate,
    VerifiedEvidence, VerifiedHeader,
};

const MAX_UNMATCHED: usize = 1024;
/// The most suspects in one queue. Each needs requests to the source, and one forgery is enough to
/// freeze a lane.
const MAX_SUSPECTS: usize = 16;
/// The most invalid certificates that one poll checks. Any ledger can send any number of them.
const FAILURES_PER_POLL: usize = 4;
const MAX_CLEARED: usize = 4096;

/// The key that orders certificates for eviction: a rank and a digest. The greatest key is evicted
/// first.
///
/// The rank is the checkpoint's time, or the source's time when the certificate was reported if
/// that is later. So an accepted certificate cannot be evicted by certificates from the far future,
/// which cannot be refuted yet, or by a stream of backdated ones.
type EvictionKey = (u64, Digest);

/// Evidence that the monitor has made and verified.
#[derive(Clone, Debug)]
pub struct Detection {
    /// The evidence.
    pub evidence: Evidence,
    /// The result of verifying the evidence.
    pub verified: VerifiedEvidence,
    /// The destination that relies on the false certificate, if one does. That destination says
    /// that it has followed the accused committee. Other ledgers may not have.
    pub destination: Option<LedgerId>,
}

#[derive(Debug)]
struct Suspect {
    certified: VerifiedCertificate,
    committee: Committee,
    /// The time of the next request, or `None` while a request is open.
    due: Option<Duration>,
    pause: Duration,
    is_disputed: bool,
}

#[derive(Debug, Default)]
struct Queue {
    suspects: BTreeMap<EvictionKey, Suspect>,
    /// The committees that a pair of conflicting certificates has already convicted.
    convicted: BTreeSet<(Era, Epoch, Digest)>,
}

/// The misbehaviour detector for one source. Pass it events, then [`poll`](Self::poll) it.
#[derive(Debug)]
pub struct Monitor {
    genesis: Arc<Genesis>,
    history: CommitteeHistory,
    /// The newest era that the source's governors are known to have ordered.
    era: Era,
    /// For each epoch in `history` that has ended, the certificate of its true handover, or else
    /// the signed header.
    endings: Vec<Attestation>,
    checkpoint_cache: CheckpointCache,
    /// The source's newest header, whether or not it is a checkpoint.
    newest: Option<VerifiedHeader>,
    /// Unverified certificates that the cache does not confirm, each with the time at which it
    /// becomes a suspect.
    unmatched: BTreeMap<EvictionKey, (Certificate, Duration)>,
    /// Verified certificates that arrived before their checkpoints.
    early: Vec<VerifiedCertificate>,
    /// The suspects, in one queue for each destination and one for all other certificates. A
    /// captured destination can invent any number of suspects, and must not displace those of
    /// another.
    queues: BTreeMap<Option<LedgerId>, Queue>,
    /// The ids of former suspects that are true, or that no known header can refute.
    cleared: BTreeSet<Digest>,
    /// The destinations that rely on a certificate which was cleared only because nothing refutes it.
    unrefuted: BTreeSet<LedgerId>,
    /// The destinations whose certificates must be reported again.
    rechecks: BTreeSet<LedgerId>,
    /// The last era in which a fork of the source was proved.
    forked: Option<Era>,
    found: Vec<Detection>,
}

impl Monitor {
    /// Creates a monitor that has seen nothing.
    pub fn new(genesis: Arc<Genesis>, source: LedgerId) -> Self {
        Self {
            history: CommitteeHistory::new(genesis.clone(), source),
            genesis,
            era: Era(0),
            endings: Vec::new(),
            checkpoint_cache: CheckpointCache::default(),
            newest: None,
            unmatched: BTreeMap::new(),
            early: Vec::new(),
            queues: BTreeMap::new(),
            cleared: BTreeSet::new(),
            unrefuted: BTreeSet::new(),
            rechecks: BTreeSet::new(),
            forked: None,
            found: Vec::new(),
        }
    }

    /// Takes the source's recovery and true handovers, as far as the caller has read them.
    pub fn on_history(&mut self, history: CommitteeHistory) {
        let awaited = history.awaited().map(|it| Attestation::from(&it.finality));
        let endings =
            history.handovers().iter().map(Handover::attestation).chain(awaited).collect();
        if self.endings != endings {
            // A true handover may refute a certificate for a height that the source has pruned.
            self.cleared.clear();
            self.rechecks.append(&mut self.unrefuted);
        }
        self.on_recovery(history.era());
        (self.history, self.endings) = (history, endings);
    }

    /// Records that the caller has verified the recovery that began `era`. The monitor does not
    /// wait for the committee history to reach that era, because a Byzantine quorum can put any
    /// number of handovers before it.
    pub fn on_recovery(&mut self, era: Era) {
        self.era = self.era.max(era);
    }

    /// The newest era that the source's governors are known to have begun.
    pub fn era(&self) -> Era {
        self.era
    }

    /// Handles a checkpoint that the source has finalized.
    pub fn on_finalized(&mut self, finalized: &CheckpointUpdate) {
        let CheckpointUpdate { finality, batches, .. } = finalized;
        if !self.on_newest(finality) {
            return;
        }
        if let Some(tip) = self.checkpoint_cache.rewritten_by(finalized).cloned() {
            self.check_for_fork(&tip, finality, batches);
        }
        self.checkpoint_cache.insert(finality);
        let arrived =
            |it: &mut VerifiedCertificate| it.checkpoint().height <= finality.header().height;
        self.early
            .extract_if(.., arrived)
            .for_each(|certified| self.checkpoint_cache.attach(certified));
    }

    /// Handles the source's newest header, and returns whether its era is known. Call this at a
    /// fixed rate while there are suspects, because an idle source makes no checkpoints.
    pub fn on_newest(&mut self, finality: &VerifiedHeader) -> bool {
        // Section 6: only governors begin an era. Replicas alone could name any era, and the
        // monitor would then ignore the true one.
        if finality.header().era > self.era {
            return false;
        }
        if let Some(known) = self.newest.replace(finality.clone()) {
            self.check_for_fork(&known, finality, &[]);
            if known.header().position() > finality.header().position() {
                self.newest = Some(known);
            }
        }
        true
    }

    /// Handles a certificate that was aggregated from the validators' votes.
    pub fn on_certified(&mut self, now: Duration, certified: VerifiedCertificate) {
        let is_true = self.checkpoint_cache.confirms(certified.checkpoint());
        if is_true != Some(true) {
            self.on_accepted(now, certified.certificate().clone());
        }
        match is_true {
            None if self.early.len() < MAX_UNMATCHED => self.early.push(certified),
            _ => self.checkpoint_cache.attach(certified),
        }
    }

    /// Handles an unverified report that a destination has just accepted `certificate`. The
    /// certificate is checked only if its committee is in the history.
    pub fn on_accepted(&mut self, now: Duration, certificate: Certificate) {
        let due = match self.checkpoint_cache.confirms(&certificate.checkpoint) {
            Some(true) => return,
            Some(false) => now,
            None => now + TIMERS.suspect_grace,
        };
        let key = (self.rank(&certificate.checkpoint), certificate.id());
        if key_of(&self.unmatched, key.1).is_none() {
            self.unmatched.insert(key, (certificate, due));
        }
        if self.unmatched.len() > MAX_UNMATCHED {
            self.unmatched.pop_last();
        }
    }

    /// Whether a certificate of the checkpoint `id` must be fetched from the destination that has
    /// accepted it. `None` if that depends on the source's header at its height.
    pub fn needs(&self, id: &CheckpointId) -> Option<bool> {
        let mut suspects = self.queues.values().flat_map(|queue| queue.suspects.values());
        let is_open = |it: &Suspect| it.is_disputed && self.is_real(it.certified.checkpoint());
        if suspects.any(is_open) && !self.checkpoint_cache.has_certificate(id.height) {
            // Even a true certificate may name the signers of the disputed one.
            Some(true)
        } else {
            self.checkpoint_cache.digest_at(id.height).map(|truth| truth != id.digest)
        }
    }

    /// Whether any certificate waits to be refuted or cleared.
    pub fn has_suspects(&self) -> bool {
        self.queues.values().any(|queue| !queue.suspects.is_empty())
    }

    /// Whether no poll is needed before the next event.
    pub fn is_idle(&self) -> bool {
        let has_output = !self.found.is_empty() || !self.rechecks.is_empty();
        self.unmatched.is_empty() && !self.has_suspects() && !has_output
    }

    /// The position of the newest header that the source is known to have signed.
    pub fn position(&self) -> Option<(Era, Height)> {
        self.newest.as_ref().map(|it| it.header().position())
    }

    /// Returns the destinations whose certificates must be reported again: the monitor has had to drop
    /// one, or has learnt something that bears on them.
    pub fn take_rechecks(&mut self) -> BTreeSet<LedgerId> {
        std::mem::take(&mut self.rechecks)
    }

    /// A cheap filter for a certificate that `destination` has accepted. If it returns true, verify
    /// the certificate and pass it to [`on_trusted`](Self::on_trusted).
    pub fn wants(&self, destination: Option<LedgerId>, checkpoint: &Checkpoint) -> bool {
        let digest = checkpoint.id();
        let is_handled = |queue: &Queue| {
            key_of(&queue.suspects, digest).is_some()
                || queue.convicted.contains(&signing_committee(checkpoint))
        };
        // A destination may have followed a handover to a register that this relayer does not know.
        let lanes = checkpoint.ledgers().max(self.genesis.founding_ledgers());
        (checkpoint.network, checkpoint.source) == (self.genesis.network, self.history.source())
            && checkpoint.check_lane_count(lanes).is_ok()
            && (self.checkpoint_cache.confirms(checkpoint) != Some(true)
                || self.could_name_signers(checkpoint))
            && !self.cleared.contains(&digest)
            && !self.queues.get(&destination).is_some_and(is_handled)
            && self.ending(checkpoint).is_none_or(|it| it.checkpoint() != *checkpoint)
    }

    /// The committee that `checkpoint` names, if it is in a dispute that has not yet named any
    /// validator.
    pub fn disputed_committee(&self, checkpoint: &Checkpoint) -> Option<&Committee> {
        self.suspects_signed_with(checkpoint).find(|it| it.is_disputed).map(|it| &it.committee)
    }

    /// Whether a certificate of this true checkpoint is still missing, and could name the signers
    /// of a disputed one.
    fn could_name_signers(&self, checkpoint: &Checkpoint) -> bool {
        !self.checkpoint_cache.has_certificate(checkpoint.height)
            && self.disputed_committee(checkpoint).is_some()
    }

    /// The suspects, in all queues, that the committee of `checkpoint` signed in its era and epoch.
    fn suspects_signed_with(&self, checkpoint: &Checkpoint) -> impl Iterator<Item = &Suspect> {
        let (wanted, queues) = (signing_committee(checkpoint), self.queues.values());
        let suspects = queues.flat_map(|queue| queue.suspects.values());
        suspects.filter(move |it| signing_committee(it.certified.checkpoint()) == wanted)
    }

    /// Makes a suspect of a certificate that `destination` relies on. `committee` is the one that
    /// the destination says it has followed. If there is no destination, the committee is from the
    /// history.
    pub fn on_trusted(
        &mut self,
        destination: Option<LedgerId>,
        certified: VerifiedCertificate,
        committee: Committee,
    ) {
        self.add_suspect(destination, self.rank(certified.checkpoint()), certified, committee);
    }

    fn add_suspect(
        &mut self,
        destination: Option<LedgerId>,
        rank: u64,
        certified: VerifiedCertificate,
        committee: Committee,
    ) {
        if self.wants(destination, certified.checkpoint()) {
            let key = (rank, certified.checkpoint().id());
            let (due, pause) = (Some(Duration::ZERO), TIMERS.first_suspect_pause);
            let suspects = &mut self.queues.entry(destination).or_default().suspects;
            suspects.insert(key, Suspect { certified, committee, due, pause, is_disputed: false });
            if suspects.len() > MAX_SUSPECTS {
                suspects.pop_last();
                self.rechecks.extend(destination);
            }
        }
    }

    /// Returns the requests that are due. Answer each with [`on_inputs`](Self::on_inputs), even if
    /// the source did not reply.
    pub fn poll(&mut self, now: Duration) -> Vec<EvidenceRequest> {
        // The reads are planned from the source's newest header.
        let Some(tip) = self.newest.clone() else { return Vec::new() };
        self.promote_unmatched(now);
        let (mut requests, first_open) = (Vec::new(), self.history.epoch());
        for (&destination, queue) in &mut self.queues {
            for suspect in queue.suspects.values_mut() {
                if suspect.due.take_if(|due| *due <= now).is_some() {
                    let Checkpoint { era, epoch, .. } = *suspect.certified.checkpoint();
                    // The header that ended the suspect's epoch need not be fetched if the history
                    // has it, or if another signed header already disputes the suspect.
                    let knows_ending =
                        suspect.is_disputed || (era == self.history.era() && epoch < first_open);
                    let (suspect, tip) = (suspect.certified.clone(), tip.clone());
                    let true_certificate = self
                        .checkpoint_cache
                        .true_certificates(suspect.checkpoint())
                        .last()
                        .cloned();
                    requests.push(EvidenceRequest::new(
                        destination,
                        suspect,
                        true_certificate,
                        tip,
                        knows_ending,
                    ));
                }
            }
        }
        requests
    }

    /// Handles the source's answers to `request`: clears the suspect, makes evidence, or schedules
    /// another request.
    pub fn on_inputs(&mut self, now: Duration, request: &EvidenceRequest, inputs: EvidenceInputs) {
        let (claimed, destination) = (request.suspect.checkpoint(), request.destination);
        let suspects = &mut self.queues.entry(destination).or_default().suspects;
        let key = key_of(suspects, claimed.id());
        let Some((mut key, mut suspect)) = key.and_then(|key| suspects.remove_entry(&key)) else {
            return;
        };
        let streamed = self.checkpoint_cache.header_at(claimed.height).cloned();
        if let Some((streamed, fetched)) = streamed.as_ref().zip(inputs.finality.as_ref()) {
            self.check_for_fork(streamed, fetched, &[]);
        }
        let truth = streamed.or(inputs.finality.clone());
        if let Some(truth) = truth.filter(|truth| truth.checkpoint() == claimed) {
            if truth.header().era <= self.era {
                self.checkpoint_cache.insert(&truth);
            }
            self.checkpoint_cache.attach(suspect.certified);
            return self.clear(key.1);
        }
        if let Some((evidence, verified)) = self.refute(&suspect, request, &inputs) {
            let is_named = verified.offence() != Offence::Dispute;
            if !is_named {
                // A true certificate at any destination that has followed the committee names the signers.
                let (source, is_real) = (self.history.source(), self.vouches_for(&evidence));
                let all = self.genesis.ledger_ids().filter(|it| is_real && *it != source);
                self.rechecks.extend(all.chain(destination));
            }
            self.found.push(Detection { evidence, verified, destination });
            if is_named {
                let queue = self.queues.entry(destination).or_default();
                queue.convicted.insert(signing_committee(claimed));
                return queue.suspects.retain(|_, it| {
                    signing_committee(it.certified.checkpoint()) != signing_committee(claimed)
                });
            }
            // The dispute freezes the lane, so this suspect is now the first to be evicted.
            (suspect.is_disputed, key.0) = (true, u64::MAX);
        }
        // The reads cover all of the suspect's lanes only if they were planned from a later header
        // of its era.
        let planned_from = request.tip.header();
        let was_compared = planned_from.era == claimed.era && planned_from.height > claimed.height;
        // Section 8: nothing conflicts across eras. Within its era a dispute stays open, because a
        // true certificate may yet name the signers.
        match planned_from.era.cmp(&claimed.era) {
            Ordering::Less => return self.rechecks.extend(destination),
            Ordering::Greater => return self.clear(key.1),
            _ if inputs.pruned && was_compared && !suspect.is_disputed => {
                self.unrefuted.extend(destination);
                return self.clear(key.1);
            }
            _ => {}
        }
        suspect.due = Some(now + suspect.pause);
        suspect.pause = TIMERS.longest_suspect_pause.min(suspect.pause * 2);
        self.queues.entry(destination).or_default().suspects.insert(key, suspect);
    }

    /// Returns the evidence that was made since the last call.
    pub fn take_evidence(&mut self) -> Vec<Detection> {
        std::mem::take(&mut self.found)
    }

    /// Whether the source itself is known to have had the committee that `evidence` accuses. Any
    /// other committee may have been invented by a destination.
    pub fn vouches_for(&self, evidence: &Evidence) -> bool {
        evidence.is_fork() || self.is_real(&evidence.subject())
    }

    /// Whether the source is known to have had the committee that `checkpoint` names.
    fn is_real(&self, checkpoint: &Checkpoint) -> bool {
        let newest = self.newest.as_ref().map(|it| signing_committee(it.checkpoint()));
        self.committee(checkpoint).is_some() || newest == Some(signing_committee(checkpoint))
    }

    /// Verifies the certificates that the source's stream has not confirmed in time, and makes them
    /// suspects.
    fn promote_unmatched(&mut self, now: Duration) {
        let mut failures = 0;
        for (key, (certificate, due)) in std::mem::take(&mut self.unmatched) {
            let checkpoint = &certificate.checkpoint;
            let ahead = self.queues.get(&None).map_or(0, |it| it.suspects.range(..key).count());
            let is_early = self.checkpoint_cache.confirms(checkpoint).is_none() && now < due;
            if !self.wants(None, checkpoint) {
                continue;
            } else if is_early || ahead >= MAX_SUSPECTS || failures == FAILURES_PER_POLL {
                self.unmatched.insert(key, (certificate, due));
            } else if let Some(committee) = self.committee(checkpoint).cloned() {
                match certificate.verify(&committee) {
                    // It keeps the rank of its report, or later reports could tie with it and evict it.
                    Ok(certified) => self.add_suspect(None, key.0, certified, committee),
                    Err(_) => failures += 1,
                }
            }
        }
    }

    /// The committee that `checkpoint` names, if the history has it for that epoch.
    pub fn committee(&self, checkpoint: &Checkpoint) -> Option<&Committee> {
        let committee = self.history.committee(checkpoint.epoch)?;
        (signing_committee(checkpoint)
            == (self.history.era(), checkpoint.epoch, committee.digest()))
            .then_some(committee)
    }

    /// The true handover that ended the epoch of `checkpoint`, if it is known.
    fn ending(&self, checkpoint: &Checkpoint) -> Option<&Attestation> {
        let first = self.history.first_epoch().0;
        self.endings.get(usize::try_from(checkpoint.epoch.0.checked_sub(first)?).ok()?)
    }

    fn rank(&self, checkpoint: &Checkpoint) -> u64 {
        checkpoint.time_ms.max(self.newest.as_ref().map_or(0, |it| it.header().time_ms))
    }

    /// The strongest new evidence against `suspect` (protocol.md, section 8). Certificates are
    /// tried before signed headers, because only they name validators.
    fn refute(
        &self,
        suspect: &Suspect,
        request: &EvidenceRequest,
        inputs: &EvidenceInputs,
    ) -> Option<(Evidence, VerifiedEvidence)> {
        let claimed = suspect.certified.checkpoint();
        // A quorum that never signs the truth may still contradict itself.
        let others = self.suspects_signed_with(claimed).map(|it| &it.certified);
        let true_certificates = self
            .checkpoint_cache
            .true_certificates(claimed)
            .chain(&request.true_certificate)
            .chain(others);
        let true_certificates = true_certificates.map(Attestation::from);
        let finals = [
            self.checkpoint_cache.header_at(claimed.height),
            inputs.finality.as_ref(),
            inputs.ending.as_ref(),
        ];
        let finals = finals.into_iter().flatten().chain(&self.newest).chain([&request.tip]);
        let mut ending = self.ending(claimed).cloned();
        if let (Some(Attestation::Certificate(it)), Some(header)) = (&mut ending, &inputs.ending)
            && it.checkpoint == *header.checkpoint()
        {
            // The header has the rows that a handover comes without.
            it.checkpoint = header.checkpoint().clone();
        }
        let truths = true_certificates.chain(ending).chain(finals.map(Attestation::from));
        truths.filter(|it| !(it.is_header() && suspect.is_disputed)).find_map(|truth| {
            let committee = Some(&suspect.committee);
            Evidence::find(&self.genesis, &suspect.certified, truth, committee, &inputs.read)
        })
    }

    fn clear(&mut self, checkpoint: Digest) {
        if self.cleared.len() >= MAX_CLEARED {
            self.cleared.clear();
        }
        self.cleared.insert(checkpoint);
    }

    fn check_for_fork(
        &mut self,
        a: &VerifiedHeader,
        b: &VerifiedHeader,
        batches: &[BatchWithProof],
    ) {
        // The search hashes both headers again, which is too dear for every checkpoint.
        let may_conflict = !batches.is_empty() || in_conflict(a.checkpoint(), b.checkpoint());
        if may_conflict
            && self.forked != Some(a.header().era)
            && let Some((evidence, verified)) = Evidence::find(&self.genesis, a, b, None, batches)
        {
            self.forked = Some(verified.era());
            self.found.push(Detection { evidence, verified, destination: None });
        }
    }
}

fn in_conflict(a: &Checkpoint, b: &Checkpoint) -> bool {
    let (old, new) = if a.height <= b.height { (a, b) } else { (b, a) };
    ConflictKind::between(old, new).is_some()
}

fn key_of<T>(ranked: &BTreeMap<EvictionKey, T>, digest: Digest) -> Option<EvictionKey> {
    ranked.keys().find(|key| key.1 == digest).copied()
}
