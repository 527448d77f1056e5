//! Routes about one message: its status, its receipt and its proof.

use std::time::Duration;

use axum::{
    Extension, Json,
    http::header::{CONTENT_DISPOSITION, CONTENT_TYPE},
    response::IntoResponse,
};
use serde::{Deserialize, Serialize};
use tidewater_client::{Error, MessageStatus};
use tidewater_proof::{Encode, MessageId};
use tidewater_wire::Unanswered;
use tokio::time::{sleep, timeout};
use utoipa::{IntoParams, ToSchema};

use super::{
    Gateway, Shared,
    input::{MessagePath, Path, Query},
    problem::{Answer, Kind, Problem},
};
use crate::{MessageReceipt, Status, observer::applied};

/// How often one who waits looks again.
pub const POLL: Duration = Duration::from_millis(25);
const LONGEST_WAIT_MS: u64 = 30_000;

/// How far a message has come, and what it waits for.
#[utoipa::path(
    get,
    path = "/v1/messages/{source}/{destination}/{sequence}",
    params(MessagePath),
    responses((status = OK, body = Status))
)]
pub async fn status(
    Extension(gateway): Shared,
    Path(path): Path<MessagePath>,
) -> Answer<Json<Status>> {
    let id = path.on(&gateway.observer.network)?;
    let absent = format!("there is no message {id} yet");
    gateway.observer.status(id).await.map(Json).map_err(Problem::not_yet(absent))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Wait {
    /// How long to wait for the message to be applied.
    #[param(maximum = 30000)]
    wait_ms: Option<u64>,
}

/// The receipt that covers a message.
#[utoipa::path(
    get,
    path = "/v1/messages/{source}/{destination}/{sequence}/receipt",
    params(MessagePath, Wait),
    responses((status = OK, body = MessageReceipt))
)]
pub async fn receipt(
    Extension(gateway): Shared,
    Path(path): Path<MessagePath>,
    Query(Wait { wait_ms }): Query<Wait>,
) -> Answer<Json<MessageReceipt>> {
    let id = path.on(&gateway.observer.network)?;
    let wait = match wait_ms.unwrap_or_default() {
        wait_ms @ ..=LONGEST_WAIT_MS => Duration::from_millis(wait_ms),
        _ => return Err(Kind::Malformed.because(format!("`wait_ms` is at most {LONGEST_WAIT_MS}"))),
    };
    if let Ok(receipt) = timeout(wait, gateway.await_receipt(id)).await {
        return receipt.map(Json);
    }
    let last_look = gateway.observer.client.status(id).await?;
    settled(last_look).ok_or(Error::NotApplied(id))?.map(Json)
}

impl Gateway {
    /// Waits through any outage. All who wait on a ledger share its tip, and ask only once it is due.
    pub async fn await_receipt(&self, id: MessageId) -> Answer<MessageReceipt> {
        loop {
            if let Ok(tip) = self.observer.tip(id.lane.destination).await
                && applied(&tip, id.lane.source) > id.sequence.0
                && let Some(receipt) = self.observer.client.status(id).await.ok().and_then(settled)
            {
                return receipt;
            }
            sleep(POLL).await;
        }
    }
}

fn settled(status: MessageStatus) -> Option<Answer<MessageReceipt>> {
    match status {
        MessageStatus::Pending { .. } => None,
        MessageStatus::Pruned => Some(Err(Unanswered::Pruned.into())),
        MessageStatus::Applied(it) => {
            Some(MessageReceipt::of(&it).ok_or_else(Problem::stray_receipt))
        }
    }
}

/// Proof that a message was sent, which anyone can check from the genesis.
#[derive(Serialize, ToSchema)]
pub struct Proof {
    message: String,
    /// The `MessageProof`, in hex.
    proof: String,
}

/// The proof of an applied message.
#[utoipa::path(
    get,
    path = "/v1/messages/{source}/{destination}/{sequence}/proof",
    params(MessagePath),
    responses((status = OK, body = Proof))
)]
pub async fn proof(
    Extension(gateway): Shared,
    Path(path): Path<MessagePath>,
) -> Answer<Json<Proof>> {
    let id = path.on(&gateway.observer.network)?;
    let proof = gateway.observer.client.prove(id).await?;
    Ok(Json(Proof { message: id.to_string(), proof: hex::encode(proof.to_bytes()) }))
}

/// The same, as the file that `tidewater verify` reads.
#[utoipa::path(
    get,
    path = "/v1/messages/{source}/{destination}/{sequence}/proof.bin",
    params(MessagePath),
    responses((status = OK, content_type = "application/octet-stream"))
)]
pub async fn proof_file(
    Extension(gateway): Shared,
    Path(path): Path<MessagePath>,
) -> Answer<impl IntoResponse> {
    let id = path.on(&gateway.observer.network)?;
    let bytes = gateway.observer.client.prove(id).await?.to_bytes();
    let file = format!("attachment; filename=\"{}.proof\"", id.to_string().replace('/', "-"));
    Ok(([(CONTENT_TYPE, "application/octet-stream".into()), (CONTENT_DISPOSITION, file)], bytes))
}
