//! A transaction's status. Its messages get sequence numbers only when it is final. A transaction
//! that is seen waiting can still be dropped, so its sender must resend it until it is final.

use serde::Serialize;
use tidewater_connector::LedgerError;
use tidewater_ledger_client::{Error, TransactionId};
use utoipa::ToSchema;

use crate::{Cause, Clock, Observer, Stage, Step, TransactionReceipt, Waiting};

/// All that is known of a transaction.
#[derive(Serialize, ToSchema)]
pub struct TransactionStatus {
    /// The transaction's id, as `LEDGER/HASH`.
    pub transaction: String,
    /// The stage: `submitted`, `final` or `unknown`.
    pub stage: Stage,
    /// The stages that are known to have been reached, in order.
    pub timeline: Vec<Step>,
    /// Why the transaction is not final yet, or why its stage is unknown.
    pub waiting: Option<Waiting>,
    /// The transaction's outcome, and the sequence numbers of its messages.
    pub receipt: Option<TransactionReceipt>,
}

impl Observer {
    /// Fails as [`Client::transaction_by_id`](tidewater_ledger_client::Client::transaction_by_id) does,
    /// unless the transaction is known to have reached its ledger.
    pub async fn transaction_status(&self, id: TransactionId) -> Result<TransactionStatus, Error> {
        let name = self.network.register().ledger_name(id.ledger);
        // The mempool is asked before the blocks, so that a transaction that becomes final in
        // between is still found.
        let (ledger, arrived_ms) = (id.ledger, self.client.confirmed_arrived_ms(id).await);
        let (stage, timeline, waiting, receipt) = match self.client.transaction_by_id(id).await {
            Ok(receipt) => {
                let block = &receipt.signed_header.header;
                let steps = [self.submitted(id, block).await, Step::at(Stage::Final, block)];
                (
                    Stage::Final,
                    steps.into(),
                    None,
                    TransactionReceipt::of(&receipt, self.network.register()),
                )
            }
            Err(error) if arrived_ms.is_none() || error == LedgerError::Pruned.into() => {
                return Err(error);
            }
            Err(error) => {
                let age_ms = self.snapshot(ledger).await.map(|it| it.block_age_ms());
                let step = Step::by(Stage::Submitted, ledger, self.now_ms(ledger));
                let (stage, waiting) = match error == LedgerError::NotYet.into() {
                    true => (Stage::Submitted, Waiting::for_a_block(&name, age_ms)),
                    false => {
                        (Stage::Unknown, Waiting::unknown("is final", Cause::Source, &name, age_ms))
                    }
                };
                (stage, vec![step.refined(Clock::Replica, arrived_ms)], Some(waiting), None)
            }
        };
        Ok(TransactionStatus { transaction: id.to_string(), stage, timeline, waiting, receipt })
    }
}
