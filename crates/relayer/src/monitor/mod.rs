//! Misbehaviour detection for one source: compares its certificates, wherever they turn up, with
//! the headers that it finalized (protocol.md, sections 8 and 9).
//!
//! A certificate that the source's stream does not confirm becomes a suspect. The monitor then looks
//! for a true certificate that conflicts with it, which names the guilty. Failing that it makes a
//! dispute from a finality proof, and goes on looking. True certificates cost no cryptography.
//!
//! Nothing here needs to survive a restart, and every collection is bounded. That is safe because
//! the caller shows it again, periodically, whatever the destinations rely on.

mod record;
mod request;

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use crate::timing::TIMERS;
use record::Record;
pub use request::{EvidenceInputs, EvidenceRequest};
use tidewater_proof::{
    Attestation, Certificate, Certified, Chain, Checkpoint, Conviction, Digest, Epoch, Era,
    Evidence, Excerpt, Genesis, Handover, Offence, RecoveryProof,
};
use tidewater_wire::Finalized;

const MAX_UNMATCHED: usize = 1024;
/// Verifying and requesting are slow, and one forgery is enough to freeze a source.
const MAX_SUSPECTS: usize = 16;
const MAX_CLEARED: usize = 4096;

/// A certificate's rank, and a digest. The rank is its checkpoint's time, or the source's time when it
/// was shown if that is later. When there is no room the greatest gives way. So neither certificates
/// from the far future, which cannot be refuted yet, nor a stream of backdated ones can keep out one
/// that a ledger has accepted.
type ByTime = (u64, Digest);

#[derive(Debug)]
struct Suspect {
    certified: Certified,
    /// `None` while a request is open.
    due: Option<Duration>,
    pause: Duration,
    is_disputed: bool,
}

/// The monitor of one source. Tell it what happens, then [`poll`](Self::poll) it.
#[derive(Debug)]
pub struct Monitor {
    genesis: Arc<Genesis>,
    /// The source's true committees in its newest era.
    chain: Chain,
    record: Record,
    /// The last checkpoint of an era whose recovery is not known yet.
    ahead: Option<Finalized>,
    /// The time of the source's newest header that it has seen, checkpoint or not.
    source_ms: u64,
    /// Unverified certificates that the record does not confirm, and when to take them up.
    unmatched: BTreeMap<ByTime, (Certificate, Duration)>,
    /// The committee's certificates that came before their checkpoints did.
    early: Vec<Certified>,
    suspects: BTreeMap<ByTime, Suspect>,
    /// The digests of former suspects that are true, or that nothing can refute any more.
    cleared: BTreeSet<Digest>,
    /// The committees that two certificates have convicted.
    convicted: BTreeSet<(Era, Epoch, Digest)>,
    found: Vec<(Evidence, Conviction)>,
}

impl Monitor {
    /// A monitor that has seen nothing.
    pub fn new(genesis: Arc<Genesis>) -> Self {
        Self {
            genesis,
            chain: Chain::EMPTY,
            record: Record::default(),
            ahead: None,
            source_ms: 0,
            unmatched: BTreeMap::new(),
            early: Vec::new(),
            suspects: BTreeMap::new(),
            cleared: BTreeSet::new(),
            convicted: BTreeSet::new(),
            found: Vec::new(),
        }
    }

    /// The source finalized a checkpoint.
    pub fn on_finalized(&mut self, finalized: &Finalized) {
        let Finalized { finality, excerpts, .. } = finalized;
        // Replicas alone can name any era, and the record would then ignore the true one.
        let era = self.chain.recovery.as_ref().map(|it| it.recovery.era).unwrap_or_default();
        if finality.header().era > era {
            self.ahead = Some(finalized.clone());
            return;
        }
        if let Some(tip) = self.record.contradicted_by(finalized) {
            self.found.extend(self.accuse(tip, finality, excerpts));
        }
        self.record.keep(finality);
        self.source_ms = finality.header().time_ms;
        let arrived = |it: &mut Certified| it.checkpoint().height <= finality.header().height;
        self.early.extract_if(.., arrived).for_each(|certified| self.record.attach(certified));
    }

    /// The source handed over. Assumes that this was verified.
    pub fn on_handover(&mut self, handover: Handover) {
        if !self.chain.handovers.contains(&handover) {
            self.chain.handovers.push(handover);
        }
    }

    /// The source began a new era. Assumes that this was verified.
    pub fn on_recovery(&mut self, proof: RecoveryProof) {
        self.chain = proof.into();
        self.ahead.take().inspect(|finalized| self.on_finalized(finalized));
    }

    /// The committee certified a checkpoint.
    pub fn on_certified(&mut self, now: Duration, certified: Certified) {
        self.on_accepted(now, certified.certificate().clone());
        match self.record.confirms(certified.checkpoint()) {
            None if self.early.len() < MAX_UNMATCHED => self.early.push(certified),
            _ => self.record.attach(certified),
        }
    }

    /// Somebody says that a destination accepted `certificate`, now or long ago.
    pub fn on_accepted(&mut self, now: Duration, certificate: Certificate) {
        let due = match self.record.confirms(&certificate.checkpoint) {
            Some(true) => return,
            Some(false) => now,
            None => now + TIMERS.suspect_grace,
        };
        let key = (certificate.checkpoint.time_ms.max(self.source_ms), certificate.id());
        if key_of(&self.unmatched, key.1).is_none() {
            self.unmatched.insert(key, (certificate, due));
        }
        if self.unmatched.len() > MAX_UNMATCHED {
            self.unmatched.pop_last();
        }
    }

    /// What is to be asked now. Answer each with [`on_inputs`](Self::on_inputs), even if empty.
    pub fn poll(&mut self, now: Duration) -> Vec<EvidenceRequest> {
        // The reads are planned from the source's tip.
        let Some(tip) = self.record.tip().cloned() else { return Vec::new() };
        self.take_up_unmatched(now);
        let due = self.suspects.values_mut().filter(|it| it.due.is_some_and(|due| due <= now));
        let request = |suspect: &mut Suspect| {
            suspect.due = None;
            let claimed = suspect.certified.checkpoint();
            let (rival, tip) = (self.record.rivals(claimed).last().cloned(), tip.clone());
            let truths = rival.iter().map(|it| it.checkpoint().clone());
            let truths: BTreeSet<_> = truths.chain([tip.header().checkpoint()]).collect();
            let reads = truths.iter().flat_map(|truth| request::reads(claimed, truth)).collect();
            EvidenceRequest { suspect: suspect.certified.clone(), reads, rival, tip }
        };
        due.map(request).collect()
    }

    /// What the source answered to `request`.
    pub fn on_inputs(&mut self, now: Duration, request: &EvidenceRequest, inputs: EvidenceInputs) {
        let claimed = request.suspect.checkpoint();
        let key = key_of(&self.suspects, claimed.digest());
        let Some((key, mut suspect)) = key.and_then(|key| self.suspects.remove_entry(&key)) else {
            return;
        };
        let newest_ms = inputs.newest.as_ref().map(|newest| newest.header().time_ms);
        self.source_ms = self.source_ms.max(newest_ms.unwrap_or(0));
        let streamed = self.record.final_at(claimed.height);
        if let Some((streamed, fetched)) = streamed.zip(inputs.finality.as_ref()) {
            self.found.extend(self.accuse(streamed, fetched, &[]));
        }
        let truth = streamed.or(inputs.finality.as_ref()).cloned();
        if let Some(truth) = truth.filter(|truth| truth.header().checkpoint() == *claimed) {
            self.record.keep(&truth);
            self.record.attach(suspect.certified);
            return self.clear(key.1);
        }
        if let Some(found) = self.refute(&suspect, request, &inputs) {
            let offence = found.1.offence();
            self.found.push(found);
            suspect.is_disputed = true;
            if offence != Offence::Dispute {
                self.convicted.insert(term(claimed));
                return self
                    .suspects
                    .retain(|_, it| term(it.certified.checkpoint()) != term(claimed));
            }
        }
        // The reads cover all its lanes only if they were planned from a later checkpoint of its era.
        let planned_from = request.tip.header();
        let was_compared = planned_from.era == claimed.era && planned_from.height > claimed.height;
        // A dispute stays open for its whole era, since a true certificate may yet name the signers.
        match self.record.tip().map(|tip| tip.header().era.cmp(&claimed.era)) {
            Some(Ordering::Less) => return,
            Some(Ordering::Greater) => return self.clear(key.1),
            _ if inputs.pruned && was_compared && !suspect.is_disputed => return self.clear(key.1),
            _ => {}
        }
        suspect.due = Some(now + suspect.pause);
        suspect.pause = TIMERS.longest_suspect_pause.min(suspect.pause * 2);
        self.suspects.insert(key, suspect);
    }

    /// The evidence that it has made since the last call.
    pub fn take_evidence(&mut self) -> Vec<(Evidence, Conviction)> {
        std::mem::take(&mut self.found)
    }

    /// Makes suspects of the certificates that the source's stream has not confirmed in time.
    fn take_up_unmatched(&mut self, now: Duration) {
        for (id, (certificate, due)) in std::mem::take(&mut self.unmatched) {
            let checkpoint = &certificate.checkpoint;
            let key = (id.0, checkpoint.digest());
            let confirmed = self.record.confirms(checkpoint);
            if confirmed == Some(true)
                || self.cleared.contains(&key.1)
                || key_of(&self.suspects, key.1).is_some()
                || self.convicted.contains(&term(checkpoint))
            {
                continue;
            }
            let has_room = self.suspects.range(..key).count() < MAX_SUSPECTS;
            if !has_room || (confirmed.is_none() && now < due) {
                self.unmatched.insert(id, (certificate, due));
            } else if let Some(certified) = self.verify(&certificate) {
                let (due, pause) = (Some(now), TIMERS.first_suspect_pause);
                self.suspects.insert(key, Suspect { certified, due, pause, is_disputed: false });
                if self.suspects.len() > MAX_SUSPECTS {
                    self.suspects.pop_last();
                }
            }
        }
    }

    /// Verifies against the source's true terms, since evidence can be made in no other. Whatever was
    /// accepted in a false term follows a forged handover, which is of a true one.
    fn verify(&self, certificate: &Certificate) -> Option<Certified> {
        let (checkpoint, genesis) = (&certificate.checkpoint, &self.genesis);
        let recovered = self.chain.recovery.iter().map(|it| &it.recovery);
        let recovered = recovered.map(|it| (it.era, it.epoch, &it.committee));
        let later = self.chain.handovers.iter().map(|it| (it.era(), it.epoch().next(), &it.next));
        let mut terms = recovered.chain(later).chain([(Era(0), Epoch(0), &genesis.committee)]);
        let (.., signers) =
            terms.find(|&(era, epoch, known)| (era, epoch, known.digest()) == term(checkpoint))?;
        checkpoint.check_lane_count(genesis.ledgers.len()).ok()?;
        certificate.verify(signers).ok().filter(|_| checkpoint.network == genesis.network)
    }

    /// The gravest new evidence against `suspect`: true certificates first, then finality proofs.
    fn refute(
        &self,
        suspect: &Suspect,
        request: &EvidenceRequest,
        inputs: &EvidenceInputs,
    ) -> Option<(Evidence, Conviction)> {
        let claimed = suspect.certified.checkpoint();
        let handovers = self.chain.handovers.iter().map(|handover| &handover.certificate);
        let handover = handovers.filter(|it| term(&it.checkpoint) == term(claimed)).cloned();
        let rivals = self.record.rivals(claimed).chain(&request.rival).map(Attestation::from);
        let rivals = rivals.chain(handover.map(Attestation::from));
        let streamed =
            [self.record.final_at(claimed.height), self.record.tip(), Some(&request.tip)];
        let finals = streamed.into_iter().flatten().chain(&inputs.finality).chain(&inputs.newest);
        let finals = finals.filter(|_| !suspect.is_disputed).map(Attestation::from);
        rivals.chain(finals).find_map(|truth| self.accuse(&suspect.certified, truth, &inputs.read))
    }

    fn clear(&mut self, checkpoint: Digest) {
        if self.cleared.len() >= MAX_CLEARED {
            self.cleared.clear();
        }
        self.cleared.insert(checkpoint);
    }

    fn accuse(
        &self,
        a: impl Into<Attestation>,
        b: impl Into<Attestation>,
        excerpts: &[Excerpt],
    ) -> Option<(Evidence, Conviction)> {
        Evidence::find(&self.genesis, a, b, &self.chain, excerpts)
    }
}

fn key_of<T>(ranked: &BTreeMap<ByTime, T>, digest: Digest) -> Option<ByTime> {
    ranked.keys().find(|key| key.1 == digest).copied()
}

/// What two certificates must share to name their signers.
fn term(checkpoint: &Checkpoint) -> (Era, Epoch, Digest) {
    (checkpoint.era, checkpoint.epoch, checkpoint.committee)
}
