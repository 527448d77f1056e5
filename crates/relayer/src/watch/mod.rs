//! Compares the certificates of one source, wherever they turn up, with what the source finalized.
//!
//! Promises evidence against a forged certificate as soon as any exists, and goes on looking for a
//! second certificate after a finality proof has convicted the first. True ones cost no cryptography.
//! Cannot convict a certificate for a height to come that only adds to lanes, until they grow.

mod inquiry;
mod record;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

pub use inquiry::{Exhibits, Inquiry};
use record::Record;
use tidewater_proof::{
    Attestation, Certificate, Certified, Chain, Checkpoint, Conviction, Digest, Epoch, Evidence,
    Excerpt, Genesis, Handover, Height, LedgerId, Offence, RecoveryProof,
};
use tidewater_wire::Finalized;

/// How long a certificate may be ahead of the source's own stream before the source is asked.
const GRACE: Duration = Duration::from_millis(300);
/// The pause after a suspect's first inquiry. It doubles, up to `LONGEST_PAUSE`.
const FIRST_PAUSE: Duration = Duration::from_millis(125);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
const MAX_UNMATCHED: usize = 1024;
/// Verifying and inquiring are slow, and one forgery is enough to freeze a source.
const MAX_SUSPECTS: usize = 16;

/// A certificate, and the destination and height that accepted it, if any.
type Sighting = (Certificate, Option<(LedgerId, Height)>);

#[derive(Debug)]
struct Suspect {
    certified: Certified,
    accepted: Option<(LedgerId, Height)>,
    forged: Vec<Excerpt>,
    /// `None` while an inquiry is open.
    due: Option<Duration>,
    pause: Duration,
    contradicted: bool,
}

/// The watch on one source. Tell it what happens, then [`poll`](Self::poll) it.
#[derive(Debug)]
pub struct Watch {
    genesis: Arc<Genesis>,
    chain: Chain,
    record: Record,
    /// Certificates that the record does not confirm, by id, and when to take them up.
    unmatched: BTreeMap<Digest, (Sighting, Duration)>,
    /// The committee's certificates that came before their checkpoints did.
    early: Vec<Certified>,
    suspects: BTreeMap<Digest, Suspect>,
    /// Epochs that two certificates have convicted: nothing more can be proved against them.
    closed: BTreeSet<Epoch>,
    found: Vec<(Evidence, Conviction)>,
}

impl Watch {
    /// A watch that has seen nothing.
    pub fn new(genesis: Arc<Genesis>) -> Self {
        Self {
            genesis,
            chain: Chain::EMPTY,
            record: Record::default(),
            unmatched: BTreeMap::new(),
            early: Vec::new(),
            suspects: BTreeMap::new(),
            closed: BTreeSet::new(),
            found: Vec::new(),
        }
    }

    /// The source finalized a checkpoint.
    pub fn on_finalized(&mut self, finalized: &Finalized) {
        let Finalized { finality, excerpts, .. } = finalized;
        if let Some(tip) = self.record.contradicted_by(finalized) {
            self.found.extend(self.accuse(tip, finality, excerpts));
        }
        self.record.keep(finality);
        let arrived = |it: &mut Certified| it.checkpoint().height <= finality.header().height;
        self.early.extract_if(.., arrived).for_each(|certified| self.record.attach(certified));
    }

    /// The source handed over. Assumes that this was verified.
    pub fn on_handover(&mut self, handover: Handover) {
        if !self.chain.handovers.iter().any(|known| known.checkpoint() == handover.checkpoint()) {
            self.chain.handovers.push(handover);
        }
    }

    /// The source began a new era. Assumes that this was verified.
    pub fn on_recovery(&mut self, proof: RecoveryProof) {
        *self = Self {
            chain: proof.into(),
            found: self.take_evidence(),
            ..Self::new(self.genesis.clone())
        };
    }

    /// The committee certified a checkpoint.
    pub fn on_certified(&mut self, now: Duration, certified: Certified) {
        self.sight(now, (certified.certificate().clone(), None));
        match self.record.confirms(certified.checkpoint()) {
            None if self.early.len() < MAX_UNMATCHED => self.early.push(certified),
            _ => self.record.attach(certified),
        }
    }

    /// Somebody says that `destination` accepted `certificate` in its block at `height`.
    pub fn on_accepted(
        &mut self,
        now: Duration,
        certificate: Certificate,
        destination: LedgerId,
        height: Height,
    ) {
        self.sight(now, (certificate, Some((destination, height))));
    }

    /// What is to be asked now. Answer each with [`on_exhibits`](Self::on_exhibits), even if empty.
    pub fn poll(&mut self, now: Duration) -> Vec<Inquiry> {
        self.sift(now);
        let due = self.suspects.iter_mut().filter(|(_, it)| it.due.is_some_and(|due| due <= now));
        let inquire = |(digest, suspect): (&Digest, &mut Suspect)| {
            suspect.due = None;
            let claimed = suspect.certified.checkpoint();
            let rival = self.record.rivals(claimed).last().map(|it| it.checkpoint().clone());
            let tip = self.record.tip().map(|tip| tip.header().checkpoint());
            let truths: BTreeSet<_> = rival.into_iter().chain(tip).collect();
            let reads = truths.iter().flat_map(|it| inquiry::reads(claimed, it, &suspect.forged));
            let (accepted, reads) = (suspect.accepted, reads.collect());
            Inquiry { suspect: suspect.certified.clone(), accepted, reads, digest: *digest }
        };
        due.map(inquire).collect()
    }

    /// What an inquiry brought.
    pub fn on_exhibits(&mut self, now: Duration, inquiry: &Inquiry, exhibits: Exhibits) {
        let Some(mut suspect) = self.suspects.remove(&inquiry.digest) else { return };
        let claimed = inquiry.suspect.checkpoint();
        if let Some(finality) = &exhibits.finality {
            let streamed = self.record.final_at(claimed.height);
            self.found.extend(streamed.and_then(|streamed| self.accuse(streamed, finality, &[])));
            if streamed.is_none() && finality.header().checkpoint() == *claimed {
                self.record.keep(finality);
                return self.record.attach(suspect.certified);
            }
        }
        if let Some(forged) = exhibits.accepted.clone() {
            (suspect.forged, suspect.accepted) = (forged, None);
        }
        let replaced = self.record.tip().is_some_and(|tip| tip.header().epoch > claimed.epoch);
        let hopeless = exhibits.pruned || replaced && suspect.contradicted;
        if self.record.confirms(claimed) == Some(true) {
            self.record.attach(suspect.certified);
        } else if self.try_suspect(&mut suspect, exhibits) {
            self.closed.insert(claimed.epoch);
            self.suspects.retain(|_, it| it.certified.checkpoint().epoch != claimed.epoch);
        } else if !hopeless {
            suspect.due = Some(now + suspect.pause);
            suspect.pause = LONGEST_PAUSE.min(suspect.pause * 2);
            self.suspects.insert(inquiry.digest, suspect);
        }
    }

    /// The evidence that it has made since the last call.
    pub fn take_evidence(&mut self) -> Vec<(Evidence, Conviction)> {
        std::mem::take(&mut self.found)
    }

    fn sight(&mut self, now: Duration, sighting: Sighting) {
        let due = match self.record.confirms(&sighting.0.checkpoint) {
            Some(true) => return,
            Some(false) => now,
            None => now + GRACE,
        };
        if self.unmatched.len() < MAX_UNMATCHED {
            let (held, _) =
                self.unmatched.entry(sighting.0.id()).or_insert((sighting.clone(), due));
            held.1 = held.1.or(sighting.1);
        }
    }

    /// Makes suspects of the certificates that the source's stream has not borne out in time.
    fn sift(&mut self, now: Duration) {
        for (id, ((certificate, accepted), due)) in std::mem::take(&mut self.unmatched) {
            let checkpoint = &certificate.checkpoint;
            let confirmed = self.record.confirms(checkpoint);
            if confirmed == Some(true) || self.closed.contains(&checkpoint.epoch) {
                continue;
            }
            // Half of the room is kept for those that are known to be false.
            let room = if confirmed.is_none() { MAX_SUSPECTS / 2 } else { MAX_SUSPECTS };
            if confirmed.is_none() && now < due || self.suspects.len() >= room {
                self.unmatched.insert(id, ((certificate, accepted), due));
            } else if !self.suspects.contains_key(&checkpoint.digest())
                && let Some(certified) = self.verify(&certificate)
            {
                let (forged, due, pause) = (Vec::new(), Some(now), FIRST_PAUSE);
                let suspect =
                    Suspect { certified, accepted, forged, due, pause, contradicted: false };
                self.suspects.insert(checkpoint.digest(), suspect);
            }
        }
    }

    fn verify(&self, certificate: &Certificate) -> Option<Certified> {
        let Checkpoint { network, committee, .. } = certificate.checkpoint;
        let committees = self.chain.committees();
        let mut committees = committees.chain([&self.genesis.committee]);
        let signers = committees.find(|known| known.digest() == committee)?;
        certificate.verify(signers).ok().filter(|_| network == self.genesis.network)
    }

    /// Makes the best evidence that there is so far, and says whether none could be better.
    fn try_suspect(&mut self, suspect: &mut Suspect, exhibits: Exhibits) -> bool {
        let excerpts = [exhibits.read, suspect.forged.clone()].concat();
        let claimed = suspect.certified.checkpoint();
        let rivals = self.record.rivals(claimed).map(Attestation::from);
        let finals =
            [exhibits.finality.as_ref(), self.record.final_at(claimed.height), self.record.tip()];
        let finals = finals.into_iter().flatten().filter(|_| !suspect.contradicted);
        let mut witnesses = rivals.chain(finals.map(Attestation::from));
        let found =
            witnesses.find_map(|witness| self.accuse(&suspect.certified, witness, &excerpts));
        drop(witnesses);
        let settled =
            found.as_ref().is_some_and(|(_, conviction)| conviction.offence() != Offence::Dispute);
        suspect.contradicted |= found.is_some();
        self.found.extend(found);
        settled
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
