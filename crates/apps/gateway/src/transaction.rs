//! How far a transaction has come. Its messages have no numbers until it is final.
//! That it waits is no promise: its sender must send it until it is final.

use serde::Serialize;
use tidewater_ledger_client::{Error, TransactionId};
use tidewater_net::LedgerError;
use utoipa::ToSchema;

use crate::{Cause, Clock, Observer, Stage, Step, TransactionReceipt, Waiting, observer::now_ms};

/// All that is known of a transaction.
#[derive(Serialize, ToSchema)]
pub struct TransactionStatus {
    /// Its id, as `LEDGER/HASH`.
    pub transaction: String,
    /// Whether it is `submitted` or `final`, or that this is `unknown`.
    pub stage: Stage,
    /// The stages that it is known to have reached.
    pub timeline: Vec<Step>,
    /// Why it is not final yet, or why that is unknown.
    pub waiting: Option<Waiting>,
    /// How it ended, and the numbers that its messages got.
    pub receipt: Option<TransactionReceipt>,
}

impl Observer {
    /// Fails as [`Client::transaction_by_id`](tidewater_ledger_client::Client::transaction_by_id) does,
    /// unless the transaction is known to have reached its ledger.
    pub async fn transaction_status(&self, id: TransactionId) -> Result<TransactionStatus, Error> {
        // In this order, so that one is found that becomes final meanwhile.
        let (ledger, arrived_ms) = (id.ledger, self.client.surely_arrived_ms(id).await);
        let (stage, timeline, waiting, receipt) = match self.client.transaction_by_id(id).await {
            Ok(receipt) => {
                let block = &receipt.finality.header;
                let steps = [self.submitted(id, block).await, Step::at(Stage::Final, block)];
                (Stage::Final, steps.into(), None, TransactionReceipt::of(&receipt))
            }
            Err(error) if arrived_ms.is_none() || error == LedgerError::Pruned.into() => {
                return Err(error);
            }
            Err(error) => {
                let age_ms = self.standing(ledger).await.map(|it| it.block_age_ms());
                let step = Step::by(Stage::Submitted, ledger, now_ms());
                let (stage, waiting) = match error == LedgerError::NotYet.into() {
                    true => (Stage::Submitted, Waiting::for_a_block(ledger, age_ms)),
                    false => (
                        Stage::Unknown,
                        Waiting::unknown("is final", Cause::Source, ledger, age_ms),
                    ),
                };
                (stage, vec![step.refined(Clock::Replica, arrived_ms)], Some(waiting), None)
            }
        };
        Ok(TransactionStatus { transaction: id.to_string(), stage, timeline, waiting, receipt })
    }
}
