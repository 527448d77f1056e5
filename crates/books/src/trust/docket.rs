//! The evidence on record. A piece is kept only if it proves something that none before it did,
//! so a liar who equivocates at every height fills one place for each source.

use std::{collections::BTreeSet, sync::Arc};

use tidewater_proof::{Conviction, Digest, Encode, Evidence, LedgerId, canonical};

/// Beyond this many bytes, only evidence that freezes a lane is kept. A lane freezes once for each
/// recovery, and only a committee that invents its own successors has so many culprits to offer.
const MAX_BYTES: u64 = 8 << 20;

#[derive(Clone, Default)]
pub(super) struct Docket {
    pub evidence: Vec<Evidence>,
    bytes: u64,
    /// A digest of each thing that has been proved.
    findings: BTreeSet<Digest>,
    forked: BTreeSet<LedgerId>,
}

canonical!(struct Docket { evidence, bytes, findings, forked });

impl Docket {
    /// Whether `conviction` relies on a source that is known to have forked.
    pub fn voids(&self, conviction: &Conviction) -> bool {
        conviction.assumes_no_fork() && self.forked.contains(&conviction.source())
    }

    /// Keeps `evidence` if it is news, and says whether it did.
    pub fn file(
        self: &mut Arc<Self>,
        evidence: &Evidence,
        conviction: &Conviction,
        froze: bool,
    ) -> bool {
        let bytes = self.bytes + evidence.to_bytes().len() as u64;
        let findings = findings(conviction);
        let forks =
            !conviction.replicas().is_empty() && !self.forked.contains(&conviction.source());
        let is_news = bytes <= MAX_BYTES && !findings.is_subset(&self.findings);
        if !(froze || forks || is_news) || self.evidence.contains(evidence) {
            return false;
        }
        let docket = Arc::make_mut(self);
        docket.evidence.push(evidence.clone());
        docket.bytes = bytes;
        docket.findings.extend(findings);
        docket.forked.extend(forks.then(|| conviction.source()));
        true
    }
}

fn findings(conviction: &Conviction) -> BTreeSet<Digest> {
    // Guilt that a fork would void does not stand in for guilt that nothing can.
    let about = (conviction.source(), conviction.assumes_no_fork());
    let validators = conviction.guilty().iter().map(|culprit| (0u8, about, culprit.key).to_bytes());
    let replicas = conviction.replicas().iter().map(|(_, key)| (1u8, about, key).to_bytes());
    let committee = conviction.freezes().then(|| (2u8, about, conviction.epoch()).to_bytes());
    validators.chain(replicas).chain(committee).map(|finding| Digest::of(&finding)).collect()
}
