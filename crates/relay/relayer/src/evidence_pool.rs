//! The evidence that a relayer holds. It takes a piece only if that proves something new, so that
//! a validator who lies at every height fills neither this disk nor the ledgers' blocks.
//! Assumes that each conviction is the verdict on the evidence that comes with it, and that the
//! source has had the accused committee. Each source has budgets of its own.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::{
    Digest, Encode, Evidence, LedgerId, MAX_SUBMISSION_BYTES, Offence, VerifiedEvidence,
};

/// How many pieces one budget holds.
const MAX_PIECES: usize = 256;
/// How many bytes a budget holds for the first pieces of eras, and for the further ones.
const MAX_FIRST_BYTES: usize = 8 * MAX_SUBMISSION_BYTES;
const MAX_FURTHER_BYTES: usize = 2 * MAX_SUBMISSION_BYTES;

/// Verified evidence, oldest first.
#[derive(Debug, Default)]
pub struct EvidencePool {
    pieces: Vec<(Evidence, VerifiedEvidence)>,
    findings: BTreeSet<Digest>,
    /// The pieces and bytes used, by source, offence, and whether each was the first of its era.
    /// Only that one is needed to freeze a lane, so further pieces must not take its room.
    budgets: BTreeMap<(LedgerId, Offence, bool), (usize, usize)>,
}

impl EvidencePool {
    /// Takes `evidence` if it proves something new and fits. Says whether it did.
    pub fn file(&mut self, evidence: &Evidence, conviction: &VerifiedEvidence) -> bool {
        if conviction.findings().all(|finding| self.findings.contains(&finding)) {
            return false;
        }
        let size = evidence.to_bytes().len();
        let kind = |it: &VerifiedEvidence| (it.source(), it.offence(), it.era());
        let is_first = self.pieces.iter().all(|(_, it)| kind(it) != kind(conviction));
        let budget = (conviction.source(), conviction.offence(), is_first);
        let (pieces, bytes) = self.budgets.entry(budget).or_default();
        let max_bytes = if is_first { MAX_FIRST_BYTES } else { MAX_FURTHER_BYTES };
        if *pieces >= MAX_PIECES || *bytes + size > max_bytes {
            return false;
        }
        (*pieces, *bytes) = (*pieces + 1, *bytes + size);
        self.findings.extend(conviction.findings());
        self.pieces.push((evidence.clone(), conviction.clone()));
        true
    }

    /// All that it has taken.
    pub fn pieces(&self) -> &[(Evidence, VerifiedEvidence)] {
        &self.pieces
    }
}
