//! Turns a collector's accusations into evidence that anybody can check.
//!
//! Yields one piece against each validator, whichever source it lied about, and one for each fork.
//! Gives up on a dissenting vote if the source will not show its block for some seconds.

use std::{collections::BTreeSet, sync::Arc};

use parking_lot::Mutex;
use tidewater_proof::{Attestation, Evidence, Genesis, Height, PublicKey};
use tidewater_wire::Source;
use tokio::sync::mpsc;

use super::Finding;
use crate::{PATIENCE, Roster};

const ATTEMPTS: usize = 20;

pub(super) struct Prosecutor {
    genesis: Arc<Genesis>,
    accused: Mutex<BTreeSet<PublicKey>>,
    found: mpsc::Sender<Finding>,
}

impl Prosecutor {
    pub fn new(genesis: Arc<Genesis>, found: mpsc::Sender<Finding>) -> Arc<Self> {
        Arc::new(Self { genesis, accused: Mutex::default(), found })
    }

    /// Looks for evidence between `one` and `other`, or else what is final at its height.
    pub async fn accuse(
        self: Arc<Self>,
        source: Arc<dyn Source>,
        roster: Roster,
        one: Attestation,
        other: Option<Attestation>,
    ) {
        let checkpoint = one.checkpoint();
        let voter = match (&one, roster.committee(checkpoint.epoch)) {
            (Attestation::Vote(vote), Some(committee)) => {
                committee.member(vote.seat).map(|it| it.key)
            }
            _ => None,
        };
        // Claimed before the search, since the other sources are about to show the same liar.
        if voter.is_some_and(|key| !self.accused.lock().insert(key)) {
            return;
        }
        let genesis = self.genesis.clone();
        let search = async {
            let other = match other {
                Some(other) => other,
                None => final_at(&*source, checkpoint.height).await?,
            };
            let find = move || Evidence::find(&genesis, one, other, &roster.handovers(), &[]);
            tokio::task::spawn_blocking(find).await.ok()?
        };
        match search.await {
            Some((evidence, _)) => drop(self.found.send(Finding::Evidence(evidence)).await),
            None => self.accused.lock().retain(|key| Some(*key) != voter),
        }
    }
}

async fn final_at(source: &dyn Source, height: Height) -> Option<Attestation> {
    for _ in 0..ATTEMPTS {
        match source.final_at(height).await {
            Ok(block) => return Some((&block).into()),
            Err(_) => tokio::time::sleep(PATIENCE).await,
        }
    }
    None
}
