//! The evidence that the ledgers have on record, each piece verified and weighed against the rest.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::join_all;
use serde::Serialize;
use tidewater_client::Error;
use tidewater_proof::{Conviction, Encode, Evidence, Genesis};
use tidewater_wire::{NodeName, Unanswered};
use utoipa::ToSchema;

use crate::Observer;

/// One piece of evidence, and what it proves.
#[derive(Clone, Serialize, ToSchema)]
pub struct Charge {
    pub id: String,
    /// The ledger whose checkpoints or headers it is about.
    pub source: u16,
    /// The height at which they clash.
    pub height: u64,
    /// What contradicts what.
    clash: String,
    /// The validators and replicas that it convicts.
    guilty: Vec<String>,
    /// Whether it is grave enough to freeze the source's lanes, until they are recovered.
    pub freezes: bool,
    /// The `Evidence`, in hex.
    evidence: String,
}

impl Observer {
    /// In the order of their ids.
    pub(crate) async fn charges(&self) -> Result<Arc<[Charge]>, Error> {
        let fetch = async {
            let records = join_all(self.ledgers.iter().map(|it| it.destination.evidence())).await;
            let silent = |why: &str| Error::from(Unanswered::Unavailable(why.into()));
            if records.iter().all(Result::is_err) {
                return Err(silent("no ledger answers"));
            }
            let pieces = records.into_iter().flatten().flatten().collect();
            let genesis = self.network.genesis().clone();
            let weighed = tokio::task::spawn_blocking(move || weigh(pieces, &genesis));
            weighed.await.map_err(|_| silent("the process is ending"))
        };
        self.charges.or(fetch).await
    }
}

fn weigh(pieces: Vec<Evidence>, genesis: &Genesis) -> Arc<[Charge]> {
    let distinct = BTreeMap::from_iter(pieces.iter().map(|piece| (piece.id(), piece)));
    let verified = distinct.into_values().filter_map(|it| Some((it, it.verify(genesis).ok()?)));
    let verified = Vec::from_iter(verified);
    let charge = |(piece, conviction): &(&Evidence, Conviction)| {
        let stands = !verified.iter().any(|(_, other)| conviction.is_voided_by(other));
        let source = conviction.source();
        let validators = conviction.guilty().iter().filter(|_| stands).map(|it| it.name.clone());
        let replicas = conviction.replicas().iter().map(|it| NodeName::Replica(source, it.0));
        Charge {
            id: piece.id().to_string(),
            source: source.0,
            height: conviction.height().0,
            clash: conviction.clash().to_string(),
            guilty: validators.chain(replicas.map(|name| name.to_string())).collect(),
            freezes: stands && conviction.freezes(),
            evidence: hex::encode(piece.to_bytes()),
        }
    };
    verified.iter().map(charge).collect()
}
