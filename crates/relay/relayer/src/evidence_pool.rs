//! A relayer's in-memory pool of verified evidence, without duplicates.
//!
//! A piece is added only if it proves something new, so a validator that equivocates at every
//! height fills neither the relayer's disk nor the ledgers' blocks. Each source has its own quotas.
//! The caller must have verified each piece, and must know that the source has had the accused
//! committee.
//!
//! A source's replicas can sign forks of any number of invented eras. So the first piece of the era
//! that its governors are known to have begun has a place of its own beyond the quota.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::{
    Digest, Encode, Era, Evidence, LedgerId, MAX_SUBMISSION_BYTES, Offence, VerifiedEvidence,
};

/// The most pieces in one quota.
const MAX_PIECES: usize = 256;
/// The most bytes in a quota for the first piece of each era, and in one for all further pieces.
const MAX_FIRST_BYTES: usize = 8 * MAX_SUBMISSION_BYTES;
const MAX_FURTHER_BYTES: usize = 2 * MAX_SUBMISSION_BYTES;

/// Verified evidence, oldest first.
#[derive(Debug, Default)]
pub struct EvidencePool {
    pieces: Vec<(Evidence, VerifiedEvidence)>,
    findings: BTreeSet<Digest>,
    /// The pieces and bytes in use, by source, offence, and whether the piece was the first of its
    /// era. Only the first piece is needed to freeze a lane, so further pieces must not take its
    /// space.
    quotas: BTreeMap<(LedgerId, Offence, bool), (usize, usize)>,
    /// By source and offence, the first piece of a current era that its quota had no room for.
    reserved: BTreeMap<(LedgerId, Offence), VerifiedEvidence>,
}

impl EvidencePool {
    /// Adds `evidence` if it proves something new and fits its quota. Returns whether it was added.
    pub fn insert(&mut self, evidence: &Evidence, verified: &VerifiedEvidence) -> bool {
        if !verified.adds_to(&self.findings) {
            return false;
        }
        let size = evidence.to_bytes().len();
        let kind = |it: &VerifiedEvidence| (it.source(), it.offence(), it.era());
        let is_first = self.pieces.iter().all(|(_, it)| kind(it) != kind(verified));
        let quota = (verified.source(), verified.offence(), is_first);
        let (pieces, bytes) = self.quotas.entry(quota).or_default();
        let max_bytes = if is_first { MAX_FIRST_BYTES } else { MAX_FURTHER_BYTES };
        if *pieces >= MAX_PIECES || *bytes + size > max_bytes {
            return false;
        }
        (*pieces, *bytes) = (*pieces + 1, *bytes + size);
        self.findings.extend(verified.findings());
        self.pieces.push((evidence.clone(), verified.clone()));
        true
    }

    /// Gives the reserved place to a piece that [`insert`](Self::insert) declined, if it freezes and
    /// is the first of its source's current `era`. Returns whether it did. The caller must then keep
    /// the piece in place of the last one of its source and offence.
    pub fn reserve(&mut self, verified: &VerifiedEvidence, era: Era) -> bool {
        let kind = |it: &VerifiedEvidence| (it.source(), it.offence(), it.era());
        let mut known = self.pieces.iter().map(|(_, it)| it).chain(self.reserved.values());
        let is_needed = verified.freezes()
            && verified.era() == era
            && known.all(|it| kind(it) != kind(verified));
        if is_needed {
            self.reserved.insert((verified.source(), verified.offence()), verified.clone());
        }
        is_needed
    }

    /// Every piece within a quota, oldest first.
    pub fn pieces(&self) -> &[(Evidence, VerifiedEvidence)] {
        &self.pieces
    }
}
