//! Routes that take a signed transaction, and find its receipt.

use axum::{Extension, Json};
use futures::{StreamExt, stream::FuturesUnordered};
use serde::Deserialize;
use tidewater_books::{AccountId, Receipt, Transaction};
use tidewater_client::Error;
use tidewater_proof::{Decode, Digest, LedgerId};
use tidewater_wire::Unanswered;
use tokio::time::sleep;
use utoipa::{IntoParams, ToSchema};

use super::{
    Gateway, Shared,
    input::{Body, Path, unhex},
    messages::POLL,
    problem::{Answer, Kind, Problem},
};
use crate::receipts::TransactionReceipt;

/// A transaction to be sent.
#[derive(Deserialize, ToSchema)]
pub struct Signed {
    /// The `Transaction`, in hex.
    #[schema(pattern = "^([0-9a-fA-F]{2})+$")]
    transaction: String,
}

/// Sends a transaction, and answers once it is final. Sending the same bytes again is safe.
#[utoipa::path(
    post,
    path = "/v1/transactions",
    request_body = Signed,
    responses((status = OK, body = TransactionReceipt))
)]
pub async fn submit(
    Extension(gateway): Shared,
    Body(signed): Body<Signed>,
) -> Answer<Json<TransactionReceipt>> {
    let transaction = Transaction::from_bytes(unhex("transaction", &signed.transaction)?);
    let malformed = |why| Kind::Malformed.because(format!("this is no transaction: {why}"));
    let transaction = transaction.map_err(malformed)?;
    // Replicas hold a bad signature against the connection, which all our clients share.
    transaction
        .verify(gateway.observer.network.id())
        .map_err(|why| Kind::TurnedAway.because(why))?;
    gateway.send(transaction).await.map(Json)
}

impl Gateway {
    pub async fn send(&self, transaction: Transaction) -> Answer<TransactionReceipt> {
        let client = &self.observer.client;
        let (ledger, id) = (transaction.ledger(), transaction.id());
        self.counter.hand_in(client, transaction).await?;
        loop {
            match client.transaction_by_id(ledger, id).await {
                Ok(receipt) => return shown(&receipt),
                Err(_) => sleep(POLL).await,
            }
        }
    }
}

fn shown(receipt: &Receipt) -> Answer<TransactionReceipt> {
    TransactionReceipt::of(receipt).ok_or_else(Problem::stray_receipt)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct IdPath {
    /// The SHA-256 of the transaction's bytes.
    #[param(value_type = String, pattern = "^[0-9a-fA-F]{64}$")]
    id: Digest,
}

/// A transaction's receipt, from whichever ledger has it.
#[utoipa::path(
    get,
    path = "/v1/transactions/{id}",
    params(IdPath),
    responses((status = OK, body = TransactionReceipt))
)]
pub async fn transaction_by_id(
    Extension(gateway): Shared,
    Path(IdPath { id }): Path<IdPath>,
) -> Answer<Json<TransactionReceipt>> {
    let (client, ledgers) = (&gateway.observer.client, gateway.observer.network.ledgers());
    let mut asked = FuturesUnordered::from_iter(ledgers.map(|it| client.transaction_by_id(it, id)));
    let mut problem = Kind::NotYet.because("no ledger has this transaction within its retention");
    while let Some(found) = asked.next().await {
        match found {
            Ok(receipt) => return shown(&receipt).map(Json),
            Err(silent @ Error::Unanswered(Unanswered::Unavailable(_))) => problem = silent.into(),
            Err(_) => {}
        }
    }
    Err(problem)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct NoncePath {
    #[param(maximum = 65535, example = 0)]
    ledger: u16,
    #[param(example = 7)]
    account: u64,
    #[param(example = 0)]
    nonce: u64,
}

/// The receipt of whichever transaction used a nonce.
#[utoipa::path(
    get,
    path = "/v1/ledgers/{ledger}/accounts/{account}/transactions/{nonce}",
    params(NoncePath),
    responses((status = OK, body = TransactionReceipt))
)]
pub async fn transaction_by_nonce(
    Extension(gateway): Shared,
    Path(NoncePath { ledger, account, nonce }): Path<NoncePath>,
) -> Answer<Json<TransactionReceipt>> {
    let found = gateway.observer.client.transaction(LedgerId(ledger), AccountId(account), nonce);
    shown(&found.await?).map(Json)
}
