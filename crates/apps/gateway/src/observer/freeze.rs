//! The cause of a lane's freeze: the most serious offence that the recorded evidence shows against
//! its source.

use std::time::Duration;

use serde::Serialize;
use tidewater_protocol::{Digest, Era, Lane, Offence};
use utoipa::ToSchema;

use crate::{EvidenceSummary, Observer};

/// The cause of a freeze.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Freeze {
    /// The offence: `dispute`, `fork` or `guilty-committee`.
    #[schema(value_type = String)]
    pub offence: Offence,
    /// The id of the evidence that proves the offence.
    #[schema(value_type = String)]
    pub evidence: Digest,
    /// The offence in words, such as "a fork of ledger london, whose replicas signed two histories".
    pub cause: String,
}

impl Freeze {
    fn of(EvidenceSummary { id, offence, validators, .. }: &EvidenceSummary, source: &str) -> Self {
        let cause = match offence {
            Offence::Fork => {
                format!("a fork of ledger {source}, whose replicas signed two histories")
            }
            Offence::Dispute => {
                format!("a dispute between a certificate and a final header of ledger {source}")
            }
            Offence::Equivocation | Offence::GuiltyCommittee => format!(
                "a guilty committee, of which {} validators signed two histories of ledger {source}",
                validators.len()
            ),
        };
        Self { offence: *offence, evidence: *id, cause }
    }
}

impl Observer {
    /// Why `lane` is frozen in `era`, if its destination's evidence can be read. No third ledger is asked.
    pub(crate) async fn freeze(&self, lane: Lane, era: Era, limit: Duration) -> Option<Freeze> {
        let Lane { source, destination } = lane;
        let read = async {
            self.summaries_of(destination, limit).await.unwrap_or_default().summaries.into()
        };
        let summaries = self.ledger(destination).ok()?.summaries.or(read).await;
        let grave = summaries.iter().filter(|it| it.freezes);
        let current = grave.filter(|it| (it.source, it.era) == (Some(source), Some(era.0)));
        current
            .min_by_key(|it| std::cmp::Reverse(it.offence))
            .map(|it| Freeze::of(it, &self.ledger_name(source)))
    }
}
