//! The evidence that a relayer holds. It takes a piece only if that proves something new, so that
//! a validator who lies at every height fills neither this disk nor the ledgers' blocks.
//! Assumes that each conviction is the verdict on the evidence that comes with it.

use std::collections::BTreeSet;

use tidewater_proof::{Conviction, Digest, Evidence};

/// How many pieces it takes for one source and one kind of offence.
const ROOM: usize = 256;

/// Verified evidence, oldest first.
#[derive(Debug, Default)]
pub struct Dossier {
    pieces: Vec<(Evidence, Conviction)>,
    findings: BTreeSet<Digest>,
}

impl Dossier {
    /// Takes `evidence` if it proves something new. Says whether it did.
    pub fn file(&mut self, evidence: &Evidence, conviction: &Conviction) -> bool {
        let kind = |it: &Conviction| (it.source(), it.offence());
        let held = self.pieces.iter().filter(|(_, it)| kind(it) == kind(conviction)).count();
        let is_new = conviction.findings().any(|finding| !self.findings.contains(&finding));
        if held >= ROOM || !is_new {
            return false;
        }
        self.findings.extend(conviction.findings());
        self.pieces.push((evidence.clone(), conviction.clone()));
        true
    }

    /// All that it has taken.
    pub fn pieces(&self) -> &[(Evidence, Conviction)] {
        &self.pieces
    }
}
