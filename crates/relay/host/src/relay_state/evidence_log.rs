//! The evidence log: a ledger's deduplicated record of verified evidence (ledger.md, "Committees
//! and evidence").
//!
//! Evidence is kept only if it proves something new, so a validator that equivocates at every
//! height takes one entry for each source. Each source has its own size limit, so evidence about
//! one cannot displace evidence about another.

use std::{collections::BTreeSet, sync::Arc};

use tidewater_protocol::{Digest, Encode, Evidence, VerifiedEvidence, canonical};

/// Beyond this many bytes about one source, only essential evidence is kept.
const MAX_BYTES_PER_SOURCE: u64 = 1 << 20;

#[derive(Clone, Default)]
pub(super) struct EvidenceLog {
    pub evidence: Vec<Evidence>,
    /// The bytes used, by source.
    bytes: Vec<u64>,
    /// The [`VerifiedEvidence::findings`] of all that was kept.
    findings: BTreeSet<Digest>,
}

canonical!(struct EvidenceLog { evidence, bytes, findings });

impl EvidenceLog {
    /// Stores `evidence` if it proves something new and fits. Returns whether it was stored.
    ///
    /// Essential evidence is stored regardless. The caller must bound how often that happens.
    pub fn record(
        self: &mut Arc<Self>,
        evidence: &Evidence,
        verified: &VerifiedEvidence,
        is_essential: bool,
    ) -> bool {
        let source = verified.source().index();
        let bytes = self.bytes.get(source).unwrap_or(&0) + evidence.to_bytes().len() as u64;
        let is_new = verified.adds_to(&self.findings);
        let is_wanted = is_essential || (is_new && bytes <= MAX_BYTES_PER_SOURCE);
        if !is_wanted || self.evidence.contains(evidence) {
            return false;
        }
        let log = Arc::make_mut(self);
        log.evidence.push(evidence.clone());
        log.bytes.resize(log.bytes.len().max(source + 1), 0);
        log.bytes[source] = bytes;
        log.findings.extend(verified.findings());
        true
    }

    /// Whether the log already shows the same offence by the same committee.
    pub fn has_offence(&self, verified: &VerifiedEvidence) -> bool {
        self.findings.contains(&verified.summary())
    }
}
