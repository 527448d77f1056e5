//! Builds evidence from the conflicts that an aggregator detects.
//!
//! It emits evidence once for each equivocating validator, across all sources, and once for each
//! fork.

use std::{collections::BTreeSet, sync::Arc};

use parking_lot::Mutex;
use tidewater_protocol::{Attestation, Evidence, Genesis, PublicKey};
use tokio::sync::mpsc;

use super::AggregatorEvent;
use crate::CommitteeHistory;

pub(super) struct EvidenceBuilder {
    genesis: Arc<Genesis>,
    accused: Mutex<BTreeSet<PublicKey>>,
    events: mpsc::Sender<AggregatorEvent>,
}

impl EvidenceBuilder {
    pub fn new(genesis: Arc<Genesis>, events: mpsc::Sender<AggregatorEvent>) -> Arc<Self> {
        Arc::new(Self { genesis, accused: Mutex::default(), events })
    }

    /// Looks for evidence between `one` and `other`.
    pub async fn report_conflict(
        self: Arc<Self>,
        committees: CommitteeHistory,
        one: Attestation,
        other: Attestation,
    ) {
        let committee = committees.committee(one.checkpoint().epoch).cloned();
        let voter = match (&one, &committee) {
            (Attestation::Vote(vote), Some(committee)) => {
                committee.member(vote.signer).map(|it| it.key)
            }
            _ => None,
        };
        // The key is marked before the search, because the other sources are about to report the
        // same validator.
        if voter.is_some_and(|key| !self.accused.lock().insert(key)) {
            return;
        }
        let genesis = self.genesis.clone();
        let find = move || Evidence::find(&genesis, one, other, committee.as_ref(), &[]);
        match tokio::task::spawn_blocking(find).await.ok().flatten() {
            Some((evidence, _)) => {
                drop(self.events.send(AggregatorEvent::Evidence(evidence)).await)
            }
            None => self.accused.lock().retain(|key| Some(*key) != voter),
        }
    }
}
