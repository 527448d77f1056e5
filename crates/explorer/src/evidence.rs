//! The evidence that the ledgers have on record, each piece verified.
//! A piece that proves nothing is left out.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::join_all;
use tidewater_client::Error;
use tidewater_proof::{Evidence, Genesis, LedgerId};
use tidewater_wire::Unanswered;

use crate::{Charge, Observer};

/// All the ledgers' evidence.
#[derive(Default)]
pub struct Record {
    /// Each piece once, in the order in which the ledgers recorded them.
    pub charges: Vec<Charge>,
    /// The ledgers that did not answer.
    pub silent: Vec<LedgerId>,
}

impl Observer {
    /// Fails if no ledger answers.
    pub async fn evidence(&self) -> Result<Arc<Record>, Error> {
        let fetch = async {
            let held = join_all(self.ledgers.iter().map(|it| it.destination.evidence())).await;
            let silent = |why: &str| Error::from(Unanswered::Unavailable(why.into()));
            if held.iter().all(Result::is_err) {
                return Err(silent("no ledger answers"));
            }
            let genesis = self.network.genesis().clone();
            let weighed = tokio::task::spawn_blocking(move || Arc::new(weigh(held, &genesis)));
            weighed.await.map_err(|_| silent("the process is ending"))
        };
        self.evidence.or(fetch).await
    }
}

fn weigh(held: Vec<Result<Vec<Evidence>, Unanswered>>, genesis: &Genesis) -> Record {
    let (Record { mut charges, mut silent }, mut places) = (Record::default(), BTreeMap::new());
    for (ledger, pieces) in genesis.ledger_ids().zip(held) {
        silent.extend(pieces.is_err().then_some(ledger));
        for piece in pieces.unwrap_or_default() {
            let place = places.entry(piece.id()).or_insert_with(|| {
                charges.push(Charge::new(&piece, genesis).ok()?);
                Some(charges.len() - 1)
            });
            place.iter().for_each(|&place| charges[place].held_by.push(ledger));
        }
    }
    Record { charges, silent }
}
