//! The route that takes many signed transactions in one request.

use axum::{Extension, Json};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidewater_ledger_state::Transaction;
use utoipa::ToSchema;

use super::{
    Shared,
    bulkheads::Caller,
    extractors::Body,
    problem::{HttpResult, Problem, ProblemKind},
    transactions::{check_signature, decode},
};
use crate::TransactionReceipt;

const MAX_TRANSACTIONS: usize = 1024;
/// So many signatures are verified together, before other requests get a turn.
const SIGNATURES_PER_TURN: usize = 64;

/// Transactions to be sent, of any ledgers.
#[derive(Deserialize, ToSchema)]
pub struct Batch {
    /// Each `Transaction`, in hex.
    #[schema(max_items = 1024)]
    transactions: Vec<String>,
}

/// What became of a batch.
#[derive(Serialize, ToSchema)]
pub struct BatchResults {
    /// One for each transaction, in the same order.
    results: Vec<BatchResult>,
}

/// The answer that one transaction would have had by itself. Exactly one field is null.
#[derive(Serialize, ToSchema)]
struct BatchResult {
    receipt: Option<TransactionReceipt>,
    problem: Option<Problem>,
}

/// Sends many transactions, each on its own, and answers once all are decided or have timed out. Sending
/// any of them again is safe.
#[utoipa::path(
    post,
    path = "/v1/batches",
    request_body = Batch,
    responses((status = OK, body = BatchResults))
)]
pub async fn submit_batch(
    Extension(gateway): Shared,
    Extension(caller): Extension<Caller>,
    Body(Batch { transactions }): Body<Batch>,
) -> HttpResult<Json<BatchResults>> {
    if transactions.len() > MAX_TRANSACTIONS {
        let why = format!("a batch has at most {MAX_TRANSACTIONS} transactions: none was sent");
        return Err(ProblemKind::Malformed.because(why));
    }
    let (network, mut checked) = (gateway.observer.network.id(), Vec::new());
    for texts in transactions.chunks(SIGNATURES_PER_TURN) {
        tokio::task::yield_now().await;
        let decoded = Vec::from_iter(texts.iter().map(|it| decode(it)));
        let well_formed = Vec::from_iter(decoded.iter().flatten().cloned());
        let mut verdicts = Transaction::verify_batch(network, &well_formed).into_iter();
        checked.extend(decoded.into_iter().map(|decoded| {
            let transaction = decoded?;
            match verdicts.next() {
                Some(true) => Ok(transaction),
                _ => check_signature(transaction, network),
            }
        }));
    }
    drop(transactions);
    let send =
        async |checked: HttpResult<Transaction>| gateway.send_in_batch(caller, checked?).await;
    let results =
        join_all(checked.into_iter().map(send)).await.into_iter().map(|sent| match sent {
            Ok(receipt) => BatchResult { receipt: Some(receipt), problem: None },
            Err(problem) => BatchResult { receipt: None, problem: Some(problem) },
        });
    Ok(Json(BatchResults { results: results.collect() }))
}
