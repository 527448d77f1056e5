//! The route that takes many signed transactions in one request.

use axum::{Extension, http::header::CONTENT_TYPE, response::IntoResponse};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    Shared,
    bulkheads::Caller,
    extractors::Body,
    middleware::Deadline,
    problem::{HttpResult, Problem, ProblemKind},
    transactions::decode,
};
use crate::TransactionReceipt;

const MAX_TRANSACTIONS: usize = 1024;
/// About what a result takes in JSON, beside its proof.
const FIELD_BYTES: usize = 400;

/// Transactions to be sent, of any ledgers.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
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
    Extension(deadline): Extension<Deadline>,
    Body(Batch { transactions }): Body<Batch>,
) -> HttpResult<impl IntoResponse> {
    if transactions.len() > MAX_TRANSACTIONS {
        let why = format!("a batch has at most {MAX_TRANSACTIONS} transactions: none was sent");
        return Err(ProblemKind::Malformed.because(why));
    }
    let decoded = Vec::from_iter(transactions.into_iter().map(|it| decode(&it)));
    let results = gateway.finalize(caller, deadline, decoded).await.into_iter();
    let results = results.map(|result| match result.and_then(|it| gateway.shown_bare(&it)) {
        Ok(receipt) => BatchResult { receipt: Some(receipt), problem: None },
        Err(problem) => BatchResult { receipt: None, problem: Some(problem) },
    });
    let results = BatchResults { results: results.collect() };
    // The answer is up to megabytes long, so its buffer is sized once.
    let proofs = results.results.iter().flat_map(|it| &it.receipt).map(|it| it.receipt.len());
    let mut json = Vec::with_capacity(proofs.sum::<usize>() + FIELD_BYTES * results.results.len());
    serde_json::to_writer(&mut json, &results)
        .map_err(|why| ProblemKind::Unavailable.because(why))?;
    Ok(([(CONTENT_TYPE, "application/json")], json))
}
