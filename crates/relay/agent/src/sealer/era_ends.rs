//! Proofs that a source's era has ended, which wait until the contracts enforce that (evm.md, "Stops").
//!
//! A host that knows of the new era takes no more of the old one, and a header shows that to its readers. So
//! the host may learn of it only once the contracts can take no more either. A stop is not enough, since
//! anybody may later execute an action that ends it and has its votes. So the sealers follow the stop with
//! a *fence*: an action without calls, which takes the lane's nonce and so voids those votes.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_host::{Host, Verifier};
use tidewater_protocol::{Era, LedgerId, Submission, canonical};

#[derive(Clone, Default)]
pub struct EraEnds {
    /// For each source, the valid note with the newest era that the host has yet to apply.
    waiting: BTreeMap<LedgerId, Submission>,
    /// The sources whose lanes have had a fence, and for which no action to resume has been due since.
    /// Their later eras need no other, so a captured source cannot keep voiding the owner's votes.
    fenced: BTreeSet<LedgerId>,
}

canonical!(struct EraEnds { waiting, fenced });

impl EraEnds {
    /// Whether the end of an era of `source` waits for a fence.
    pub fn is_waiting(&self, source: LedgerId) -> bool {
        self.waiting.contains_key(&source) && !self.fenced.contains(&source)
    }

    /// Whether `note` ends an era, and one that ends at least as many waits already.
    pub fn covers(&self, note: &Submission) -> bool {
        begun_era(note).is_some_and(|it| self.waiting.get(&it.0).and_then(begun_era) >= Some(it))
    }

    /// Records a fence of the lanes from `sources`.
    pub fn on_fence(&mut self, sources: &[LedgerId]) {
        self.fenced.extend(sources);
    }

    /// The notes that the host may apply now.
    pub fn enforced(&self) -> impl Iterator<Item = &Submission> {
        self.fenced.iter().filter_map(|it| self.waiting.get(it))
    }

    /// Ends a block that has `logged` these notes, and has left this `host` and these `orders`.
    pub fn on_block(
        &mut self,
        logged: Vec<Submission>,
        host: &Host,
        orders: &[Submission],
        verifier: &mut impl Verifier,
    ) {
        let state = host.relay_state();
        self.waiting.retain(|_, note| state.would_apply(note, verifier) == Ok(true));
        for note in logged {
            if let Some((source, _)) = begun_era(&note)
                && !self.covers(&note)
                && state.would_apply(&note, verifier) == Ok(true)
            {
                self.waiting.insert(source, note);
            }
        }
        self.fenced.retain(|&source| {
            let adopts = |it: &Submission| matches!(it, Submission::Adoption(it) if it.proof.recovery.source == source);
            state.light_client(source).is_some_and(|it| it.era() < it.newest_era())
                && !orders.iter().any(adopts)
        });
    }
}

/// If `note` ends a source's era, returns that source and its new era.
pub fn begun_era(note: &Submission) -> Option<(LedgerId, Era)> {
    match note {
        Submission::EraEnded(proof) => Some((proof.recovery.source, proof.recovery.era)),
        Submission::WithRevisions(it) => begun_era(&it.submission),
        _ => None,
    }
}
