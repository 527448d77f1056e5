//! Misbehaviour detection for one source: compares its certificates, wherever they turn up, with
//! the headers that it finalized (protocol.md, sections 8 and 9).
//!
//! A certificate that the source's stream does not confirm becomes a suspect. The monitor then looks
//! for a certificate that conflicts with it, which names the guilty. Failing that it makes a
//! dispute from a finality proof, and goes on looking. True certificates cost no cryptography.
//!
//! Nothing here needs to survive a restart, and every collection is bounded. That is safe because
//! the caller shows it again, periodically, whatever each destination relies on, together with the
//! committee that the destination has followed. So it needs no chain, and no handover can hide a forgery.

mod checkpoint_cache;
mod request;

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use crate::timing::TIMERS;
use checkpoint_cache::CheckpointCache;
pub use request::{EvidenceInputs, EvidenceRequest};
use tidewater_aggregator::CommitteeHistory;
use tidewater_connector::CheckpointUpdate;
use tidewater_protocol::{
    Attestation, BatchWithProof, Certificate, Checkpoint, Committee, Digest, Epoch, Era, Evidence,
    Genesis, Handover, LedgerId, Offence, VerifiedCertificate, VerifiedEvidence, VerifiedHeader,
};

const MAX_UNMATCHED: usize = 1024;
/// In each queue. Requesting is slow, and one forgery is enough to freeze a lane.
const MAX_SUSPECTS: usize = 16;
/// Invalid certificates checked in one poll. Any ledger can send any number of them.
const FAILURES_PER_POLL: usize = 4;
const MAX_CLEARED: usize = 4096;

/// A certificate's rank, and a digest. The rank is its checkpoint's time, or the source's time when it
/// was shown if that is later. When there is no room the greatest gives way. So neither certificates
/// from the far future, which cannot be refuted yet, nor a stream of backdated ones can keep out one
/// that a ledger has accepted.
type ByTime = (u64, Digest);

/// Verified evidence that the monitor has made.
#[derive(Clone, Debug)]
pub struct Detection {
    /// The evidence.
    pub evidence: Evidence,
    /// What it proves.
    pub conviction: VerifiedEvidence,
    /// The destination that relies on the false certificate, if one does. It has followed the accused
    /// committee, by its own word. Other ledgers may never have.
    pub destination: Option<LedgerId>,
}

#[derive(Debug)]
struct Suspect {
    certified: VerifiedCertificate,
    committee: Committee,
    /// `None` while a request is open.
    due: Option<Duration>,
    pause: Duration,
    is_disputed: bool,
}

#[derive(Debug, Default)]
struct Queue {
    suspects: BTreeMap<ByTime, Suspect>,
    /// The committees that two certificates have convicted.
    convicted: BTreeSet<(Era, Epoch, Digest)>,
}

/// The monitor of one source. Tell it what happens, then [`poll`](Self::poll) it.
#[derive(Debug)]
pub struct Monitor {
    genesis: Arc<Genesis>,
    history: CommitteeHistory,
    /// The newest era that the source's governors are known to have ordered.
    era: Era,
    /// The certificate of each true handover in the roster, or else its finality proof.
    endings: Vec<Attestation>,
    checkpoint_cache: CheckpointCache,
    /// The source's newest header, checkpoint or not.
    newest: Option<VerifiedHeader>,
    /// Unverified certificates that the record does not confirm, and when to take them up.
    unmatched: BTreeMap<ByTime, (Certificate, Duration)>,
    /// The committee's certificates that came before their checkpoints did.
    early: Vec<VerifiedCertificate>,
    /// One for what each destination relies on, since a captured one can invent any number of
    /// suspects, and one for all other certificates.
    queues: BTreeMap<Option<LedgerId>, Queue>,
    /// The digests of former suspects that are true, or that nothing known can refute.
    cleared: BTreeSet<Digest>,
    /// The last era in which the source's replicas were convicted.
    forked: Option<Era>,
    found: Vec<Detection>,
}

impl Monitor {
    /// A monitor that has seen nothing.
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
            forked: None,
            found: Vec::new(),
        }
    }

    /// The source's recovery and true handovers, as far as the caller has read them.
    pub fn on_history(&mut self, history: CommitteeHistory) {
        let awaited = history.awaited().map(|it| Attestation::from(&it.finality));
        let endings =
            history.handovers().iter().map(Handover::attestation).chain(awaited).collect();
        if self.endings != endings {
            // A true handover may refute a certificate for a height that the source has pruned.
            self.cleared.clear();
        }
        self.on_recovery(history.era());
        (self.history, self.endings) = (history, endings);
    }

    /// The caller has verified the recovery that began `era`. A roster can take long to show that,
    /// since a guilty quorum chooses how many handovers come first.
    pub fn on_recovery(&mut self, era: Era) {
        self.era = self.era.max(era);
    }

    /// The source finalized a checkpoint.
    pub fn on_finalized(&mut self, finalized: &CheckpointUpdate) {
        let CheckpointUpdate { finality, batches, .. } = finalized;
        if !self.on_newest(finality) {
            return;
        }
        if let Some(tip) = self.checkpoint_cache.rewritten_by(finalized).cloned() {
            self.accuse_replicas(&tip, finality, batches);
        }
        self.checkpoint_cache.keep(finality);
        let arrived =
            |it: &mut VerifiedCertificate| it.checkpoint().height <= finality.header().height;
        self.early
            .extract_if(.., arrived)
            .for_each(|certified| self.checkpoint_cache.attach(certified));
    }

    /// The source finalized a header. Call this at a fixed rate, since an idle source cuts no checkpoint.
    /// Says whether the header's era is known.
    pub fn on_newest(&mut self, finality: &VerifiedHeader) -> bool {
        // Replicas alone can name any era, and the monitor would then ignore the true one.
        if finality.header().era > self.era {
            return false;
        }
        if let Some(known) = self.newest.replace(finality.clone()) {
            self.accuse_replicas(&known, finality, &[]);
            if known.header().position() > finality.header().position() {
                self.newest = Some(known);
            }
        }
        true
    }

    /// The committee certified a checkpoint.
    pub fn on_certified(&mut self, now: Duration, certified: VerifiedCertificate) {
        self.on_accepted(now, certified.certificate().clone());
        match self.checkpoint_cache.confirms(certified.checkpoint()) {
            None if self.early.len() < MAX_UNMATCHED => self.early.push(certified),
            _ => self.checkpoint_cache.attach(certified),
        }
    }

    /// Somebody says that a destination has just accepted `certificate`. It is judged only if its
    /// committee is in the roster.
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

    /// Whether a certificate of `checkpoint`, on which `destination` relies, is worth verifying and
    /// passing to [`on_trusted`](Self::on_trusted). No cryptography.
    pub fn wants(&self, destination: Option<LedgerId>, checkpoint: &Checkpoint) -> bool {
        let digest = checkpoint.digest();
        let is_handled = |queue: &Queue| {
            key_of(&queue.suspects, digest).is_some() || queue.convicted.contains(&term(checkpoint))
        };
        (checkpoint.network, checkpoint.source) == (self.genesis.network, self.history.source())
            && checkpoint.check_lane_count(self.genesis.ledgers.len()).is_ok()
            && (self.checkpoint_cache.confirms(checkpoint) != Some(true)
                || self.could_name(checkpoint))
            && !self.cleared.contains(&digest)
            && !self.queues.get(&destination).is_some_and(is_handled)
            && self.ending(checkpoint).is_none_or(|it| it.checkpoint() != *checkpoint)
    }

    /// The committee that `checkpoint` names, if it is in dispute and nobody has been named yet.
    pub fn disputed_committee(&self, checkpoint: &Checkpoint) -> Option<&Committee> {
        self.suspects_like(checkpoint).find(|it| it.is_disputed).map(|it| &it.committee)
    }

    /// Whether a certificate of this true checkpoint is still missing, and might settle a dispute.
    fn could_name(&self, checkpoint: &Checkpoint) -> bool {
        !self.checkpoint_cache.has_certificate(checkpoint.height)
            && self.disputed_committee(checkpoint).is_some()
    }

    /// The suspects, in all queues, that the committee of `checkpoint` signed in its era and epoch.
    fn suspects_like(&self, checkpoint: &Checkpoint) -> impl Iterator<Item = &Suspect> {
        let (wanted, queues) = (term(checkpoint), self.queues.values());
        let suspects = queues.flat_map(|queue| queue.suspects.values());
        suspects.filter(move |it| term(it.certified.checkpoint()) == wanted)
    }

    /// `destination` relies on a certificate of `committee`, which it says that it has followed.
    /// With no destination, the committee is the roster's.
    pub fn on_trusted(
        &mut self,
        destination: Option<LedgerId>,
        certified: VerifiedCertificate,
        committee: Committee,
    ) {
        if self.wants(destination, certified.checkpoint()) {
            let key = (self.rank(certified.checkpoint()), certified.checkpoint().digest());
            let (due, pause) = (Some(Duration::ZERO), TIMERS.first_suspect_pause);
            let suspects = &mut self.queues.entry(destination).or_default().suspects;
            suspects.insert(key, Suspect { certified, committee, due, pause, is_disputed: false });
            if suspects.len() > MAX_SUSPECTS {
                suspects.pop_last();
            }
        }
    }

    /// What is to be asked now. Answer each with [`on_inputs`](Self::on_inputs), even if empty.
    pub fn poll(&mut self, now: Duration) -> Vec<EvidenceRequest> {
        // The reads are planned from the source's tip.
        let Some(tip) = self.newest.clone() else { return Vec::new() };
        self.take_up_unmatched(now);
        let (mut requests, first_open) = (Vec::new(), self.history.epoch());
        for (&destination, queue) in &mut self.queues {
            for suspect in queue.suspects.values_mut() {
                if suspect.due.take_if(|due| *due <= now).is_some() {
                    let Checkpoint { era, epoch, .. } = *suspect.certified.checkpoint();
                    // A dispute needs no second finality proof.
                    let knows_ending =
                        suspect.is_disputed || (era == self.history.era() && epoch < first_open);
                    let (suspect, tip) = (suspect.certified.clone(), tip.clone());
                    let rival = self.checkpoint_cache.rivals(suspect.checkpoint()).last().cloned();
                    requests.push(EvidenceRequest::new(
                        destination,
                        suspect,
                        rival,
                        tip,
                        knows_ending,
                    ));
                }
            }
        }
        requests
    }

    /// What the source answered to `request`.
    pub fn on_inputs(&mut self, now: Duration, request: &EvidenceRequest, inputs: EvidenceInputs) {
        let (claimed, destination) = (request.suspect.checkpoint(), request.destination);
        let suspects = &mut self.queues.entry(destination).or_default().suspects;
        let key = key_of(suspects, claimed.digest());
        let Some((mut key, mut suspect)) = key.and_then(|key| suspects.remove_entry(&key)) else {
            return;
        };
        let streamed = self.checkpoint_cache.header_at(claimed.height).cloned();
        if let Some((streamed, fetched)) = streamed.as_ref().zip(inputs.finality.as_ref()) {
            self.accuse_replicas(streamed, fetched, &[]);
        }
        let truth = streamed.or(inputs.finality.clone());
        if let Some(truth) = truth.filter(|truth| truth.header().checkpoint() == *claimed) {
            if truth.header().era <= self.era {
                self.checkpoint_cache.keep(&truth);
            }
            self.checkpoint_cache.attach(suspect.certified);
            return self.clear(key.1);
        }
        if let Some((evidence, conviction)) = self.refute(&suspect, request, &inputs) {
            let is_named = conviction.offence() != Offence::Dispute;
            self.found.push(Detection { evidence, conviction, destination });
            if is_named {
                let queue = self.queues.entry(destination).or_default();
                queue.convicted.insert(term(claimed));
                return queue
                    .suspects
                    .retain(|_, it| term(it.certified.checkpoint()) != term(claimed));
            }
            // It has done what is urgent, so it gives way to any other.
            (suspect.is_disputed, key.0) = (true, u64::MAX);
        }
        // The reads cover all its lanes only if they were planned from a later header of its era.
        let planned_from = request.tip.header();
        let was_compared = planned_from.era == claimed.era && planned_from.height > claimed.height;
        // A dispute stays open for its whole era, since a true certificate may yet name the signers.
        match planned_from.era.cmp(&claimed.era) {
            Ordering::Less => return,
            Ordering::Greater => return self.clear(key.1),
            _ if inputs.pruned && was_compared && !suspect.is_disputed => return self.clear(key.1),
            _ => {}
        }
        suspect.due = Some(now + suspect.pause);
        suspect.pause = TIMERS.longest_suspect_pause.min(suspect.pause * 2);
        self.queues.entry(destination).or_default().suspects.insert(key, suspect);
    }

    /// The evidence that it has made since the last call.
    pub fn take_evidence(&mut self) -> Vec<Detection> {
        std::mem::take(&mut self.found)
    }

    /// Whether the source itself is known to have had the committee that `evidence` accuses.
    /// Any other is known only by one destination's word.
    pub fn vouches_for(&self, evidence: &Evidence) -> bool {
        let subject = evidence.subject();
        let newest = self.newest.as_ref().map(|it| term(&it.header().checkpoint()));
        evidence.is_fork() || self.committee(&subject).is_some() || newest == Some(term(&subject))
    }

    /// Makes suspects of the certificates that the source's stream has not confirmed in time.
    fn take_up_unmatched(&mut self, now: Duration) {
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
                    Ok(certified) => self.on_trusted(None, certified, committee),
                    Err(_) => failures += 1,
                }
            }
        }
    }

    /// The committee that `checkpoint` names, if the roster has it for that epoch.
    pub fn committee(&self, checkpoint: &Checkpoint) -> Option<&Committee> {
        let committee = self.history.committee(checkpoint.epoch)?;
        (term(checkpoint) == (self.history.era(), checkpoint.epoch, committee.digest()))
            .then_some(committee)
    }

    /// The true end of the epoch of `checkpoint`, if it is known.
    fn ending(&self, checkpoint: &Checkpoint) -> Option<&Attestation> {
        let first = self.history.recovery().map_or(0, |it| it.recovery.epoch.0);
        self.endings.get(usize::try_from(checkpoint.epoch.0.checked_sub(first)?).ok()?)
    }

    fn rank(&self, checkpoint: &Checkpoint) -> u64 {
        checkpoint.time_ms.max(self.newest.as_ref().map_or(0, |it| it.header().time_ms))
    }

    /// The gravest new evidence against `suspect`: true certificates first, then finality proofs.
    fn refute(
        &self,
        suspect: &Suspect,
        request: &EvidenceRequest,
        inputs: &EvidenceInputs,
    ) -> Option<(Evidence, VerifiedEvidence)> {
        let claimed = suspect.certified.checkpoint();
        // A quorum that never signs the truth may still contradict itself.
        let others = self.suspects_like(claimed).map(|it| &it.certified);
        let rivals = self.checkpoint_cache.rivals(claimed).chain(&request.rival).chain(others);
        let rivals = rivals.map(Attestation::from);
        let finals = [
            self.checkpoint_cache.header_at(claimed.height),
            inputs.finality.as_ref(),
            inputs.ending.as_ref(),
        ];
        let finals = finals.into_iter().flatten().chain(&self.newest).chain([&request.tip]);
        let truths =
            rivals.chain(self.ending(claimed).cloned()).chain(finals.map(Attestation::from));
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

    fn accuse_replicas(
        &mut self,
        a: &VerifiedHeader,
        b: &VerifiedHeader,
        batches: &[BatchWithProof],
    ) {
        if self.forked != Some(a.header().era)
            && let Some((evidence, conviction)) = Evidence::find(&self.genesis, a, b, None, batches)
        {
            self.forked = Some(conviction.era());
            self.found.push(Detection { evidence, conviction, destination: None });
        }
    }
}

fn key_of<T>(ranked: &BTreeMap<ByTime, T>, digest: Digest) -> Option<ByTime> {
    ranked.keys().find(|key| key.1 == digest).copied()
}

/// What two certificates must share to name their signers.
fn term(checkpoint: &Checkpoint) -> (Era, Epoch, Digest) {
    (checkpoint.era, checkpoint.epoch, checkpoint.committee)
}
