//! How far a transaction has come. Its messages have no numbers until it is final.
//! That it waits is a replica's word, and no promise: its sender must send it until it is final.

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use serde::Serialize;
use tidewater_books::Receipt;
use tidewater_client::Error;
use tidewater_proof::Digest;
use tidewater_wire::Unanswered;
use utoipa::ToSchema;

use crate::{Clock, Observer, Stage, Step, TransactionReceipt, Waiting, observer::now_ms};

/// All that is known of a transaction.
#[derive(Serialize, ToSchema)]
pub struct TransactionStatus {
    /// Its id.
    #[schema(value_type = String)]
    pub transaction: Digest,
    /// Whether it is `submitted` or `final`.
    pub stage: Stage,
    /// The stages that it has reached.
    pub timeline: Vec<Step>,
    /// Why it is not final yet.
    pub waiting: Option<Waiting>,
    /// How it ended, and the numbers that its messages got.
    pub receipt: Option<TransactionReceipt>,
}

impl Observer {
    /// Fails with "not yet" or "too old to know" if no ledger has it, either waiting or final.
    pub async fn transaction_status(
        &self,
        transaction: Digest,
    ) -> Result<TransactionStatus, Error> {
        // In this order, so that one is found that becomes final meanwhile.
        let arrivals = self.network.ledgers().map(async |ledger| {
            Some(ledger).zip(self.client.arrived_ms(ledger, transaction).await.ok()?)
        });
        let arrival = join_all(arrivals).await.into_iter().flatten().next();
        let (stage, timeline, waiting, receipt) = match self.transaction(transaction).await {
            Ok(receipt) => {
                let block = &receipt.finality.header;
                let steps =
                    [self.submitted(transaction, block).await, Step::at(Stage::Final, block)];
                (Stage::Final, steps.into(), None, TransactionReceipt::of(&receipt))
            }
            Err(too_old @ Error::Unanswered(Unanswered::Pruned)) => return Err(too_old),
            Err(absent) => {
                let (ledger, arrived_ms) = arrival.ok_or(absent)?;
                let block_age_ms = self.standing(ledger).await.map(|it| it.block_age_ms());
                let step = Step::by(Stage::Submitted, ledger, now_ms());
                let steps = vec![step.refined(Clock::Replica, Some(arrived_ms))];
                (Stage::Submitted, steps, Some(Waiting::for_a_block(ledger, block_age_ms)), None)
            }
        };
        Ok(TransactionStatus { transaction, stage, timeline, waiting, receipt })
    }

    /// A transaction's receipt, from whichever ledger has it. An id does not say how old it is, so
    /// once any ledger has pruned anything, one that is not found is "too old to know", unless it
    /// is seen to wait for a block. Only a ledger that has pruned nothing can say "not yet".
    pub async fn transaction(&self, id: Digest) -> Result<Receipt, Error> {
        let absent = match self.search(id).await {
            Err(pruned @ Error::Unanswered(Unanswered::Pruned)) => pruned,
            found => return found,
        };
        let asked = self.network.ledgers().map(|ledger| self.client.has_arrived(ledger, id));
        if !join_all(asked).await.contains(&Ok(true)) {
            return Err(absent);
        }
        // It may have become final since the search.
        match self.search(id).await {
            Err(Error::Unanswered(Unanswered::Pruned)) => Err(Unanswered::NotYet.into()),
            found => found,
        }
    }

    async fn search(&self, id: Digest) -> Result<Receipt, Error> {
        let asked = self.network.ledgers().map(|ledger| self.client.transaction_by_id(ledger, id));
        let (mut asked, mut absent) = (FuturesUnordered::from_iter(asked), Unanswered::NotYet);
        while let Some(found) = asked.next().await {
            match found {
                Err(Error::Unanswered(silent @ Unanswered::Unavailable(_))) => absent = silent,
                Err(Error::Unanswered(pruned)) if absent == Unanswered::NotYet => absent = pruned,
                Err(Error::Unanswered(_)) => {}
                found => return found,
            }
        }
        Err(absent.into())
    }
}
