//! Routes about one message: its status, its receipt and its proof.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Json,
    http::header::{CONTENT_DISPOSITION, CONTENT_TYPE},
    response::IntoResponse,
};
use serde::{Deserialize, Serialize};
use tidewater_connector::LedgerError;
use tidewater_ledger_client::{Error, SourceCheck};
use tidewater_ledger_state::OutcomeProof;
use tidewater_protocol::{Encode, Lane, MessageId, MessageName, WithAdmission};
use tokio::time::{Instant, sleep};
use utoipa::{IntoParams, ToSchema};

use super::{
    Gateway, Shared,
    bulkheads::{Bulkhead, Caller, LONGEST_QUEUEING, before},
    extractors::{MessagePath, Path, Query},
    problem::{HttpResult, Problem, ProblemKind},
    shared_lookup::SharedLookup,
    weak_map::WeakMap,
};
use crate::{MessageReceipt, Status, observer::feed::records::Records, receipts::file_with_keys};

/// The interval at which a waiting request polls the ledger.
pub const POLL: Duration = Duration::from_millis(25);
const LONGEST_WAIT_MS: u64 = 30_000;

/// The receipts for which long polls wait.
pub type AwaitedReceipts = WeakMap<(MessageName, SourceCheck), SharedLookup<MessageReceipt>>;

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
) -> HttpResult<Json<Status>> {
    let id = path.on(&gateway.observer.network)?;
    let absent =
        format!("there is no message {} yet", gateway.observer.network.register().message_name(id));
    gateway.observer.status(id).await.map(Json).map_err(Problem::not_yet(absent))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Wait {
    /// How long to wait for the message to be applied.
    #[param(maximum = 30000)]
    wait_ms: Option<u64>,
    // Saves asking the source. The gain was not measured. It is off because the receipt may then be
    // of another message with that number. Turn it on if you compare the excerpt with your own
    // bytes. See journal/decisions/answers.md.
    /// Return the receipt of whichever bytes were applied under this sequence number, without
    /// asking the source what it sent. This is for a sender that compares the proved bytes with its
    /// own message.
    any_bytes: Option<bool>,
    // Rules out a stale replica's receipt of other bytes. The gain was not measured. It is off
    // because a silent source then withholds every receipt. Turn it on before you call a message
    // displaced. See journal/bugs/bug-clients-40.md.
    /// Return a receipt only once the source has confirmed that it sent the applied bytes. This
    /// overrides `any_bytes`.
    confirmed: Option<bool>,
}

/// The receipt of a message, with the proof that it is about the message's own bytes.
#[utoipa::path(
    get,
    path = "/v1/messages/{source}/{destination}/{sequence}/receipt",
    params(MessagePath, Wait),
    responses((status = OK, body = MessageReceipt))
)]
pub async fn receipt(
    Extension(gateway): Shared,
    Extension(caller): Extension<Caller>,
    Path(path): Path<MessagePath>,
    Query(Wait { wait_ms, any_bytes, confirmed }): Query<Wait>,
) -> HttpResult<Json<MessageReceipt>> {
    let name @ MessageName { id, .. } = path.on(&gateway.observer.network)?;
    let wait = match wait_ms.unwrap_or_default() {
        wait_ms @ ..=LONGEST_WAIT_MS => Duration::from_millis(wait_ms),
        _ => {
            return Err(
                ProblemKind::Malformed.because(format!("`wait_ms` is at most {LONGEST_WAIT_MS}"))
            );
        }
    };
    let check = match (confirmed, any_bytes) {
        (Some(true), _) => SourceCheck::Required,
        (_, Some(true)) => SourceCheck::Skipped,
        _ => SourceCheck::IfItAnswers,
    };
    let arrived = Instant::now();
    if wait.is_zero() {
        let waiting = gateway.bulkheads.take(Bulkhead::Polls(id.lane.destination), caller, 1)?;
        let records = Box::pin(Records::recall(&gateway.observer, id, arrived)).await?;
        drop(waiting);
        let _permit = gateway.bulkheads.take(Bulkhead::Lane(id.lane), caller, 1)?;
        return Ok(Json(Box::pin(gateway.receipt_from(name, check, &records)).await?));
    }
    let _permit = gateway.bulkheads.take(Bulkhead::Waiting(id.lane.destination), caller, 1)?;
    let shared = gateway.awaited_receipts.share((name, check), SharedLookup::empty);
    let look = || shared.get(arrived, Box::pin(gateway.receipt(name, check, arrived)));
    Ok(Json(gateway.once_applied(caller, id, Bulkhead::Wakeups, Some(wait), look).await?))
}

impl Gateway {
    /// The receipt of `name`, for a request that `arrived` then.
    pub async fn receipt(
        &self,
        name: MessageName,
        check: SourceCheck,
        arrived: Instant,
    ) -> Result<MessageReceipt, Error> {
        let records = Records::recall(&self.observer, name.id, arrived).await?;
        self.receipt_from(name, check, &records).await
    }

    async fn receipt_from(
        &self,
        name: MessageName,
        check: SourceCheck,
        records: &Records<'_>,
    ) -> Result<MessageReceipt, Error> {
        let bound = match self.observer.receipt(name, check, records).await {
            Err(pruned @ Error::Ledger(LedgerError::Pruned)) if check != SourceCheck::Required => {
                self.observer.archives.receipt(name).await.ok_or(pruned)?
            }
            found => found?,
        };
        let mut shown = MessageReceipt::bound(&bound).ok_or_else(stray_receipt)?;
        shown.file = file_with_keys(&bound.receipt, &self.observer.network);
        Ok(shown)
    }

    /// Calls `look` until it gives a final answer, through any outage, for `wait` or without limit.
    /// The first call is made once the sequence number has been applied or the wait is over. The
    /// caller holds a permit of the destination's [`Bulkhead::Waiting`].
    pub async fn once_applied<T, F: Future<Output = Result<T, Error>>>(
        self: &Arc<Self>,
        caller: Caller,
        id: MessageId,
        queue: fn(Lane) -> Bulkhead,
        wait: Option<Duration>,
        look: impl Fn() -> F,
    ) -> Result<T, Error> {
        let began = Instant::now();
        let (until, queue_until) =
            wait.map(|wait| (began + wait, began + LONGEST_QUEUEING)).unzip();
        loop {
            before(until, self.number_applied(id)).await;
            // Boxed, so that a waiting client does not hold the memory of a lookup.
            let lookup = async { Box::pin(look()).await };
            match self.bulkheads.queue(queue(id.lane), caller, queue_until, lookup).await {
                Err(Error::NotApplied(_) | Error::Ledger(LedgerError::Unavailable(_)))
                    if until.is_none_or(|until| Instant::now() < until) => {}
                answer => return answer,
            }
            sleep(POLL).await;
        }
    }
}

pub fn stray_receipt() -> Error {
    LedgerError::Unavailable("a stray receipt".into()).into()
}

/// Proof of a message and of its outcome so far, which anyone can check from the genesis.
#[derive(Serialize, ToSchema)]
pub struct Proof {
    message: String,
    /// The `OutcomeProof`, in hex.
    proof: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ProofQuery {
    // Gives a certificate of 0.6 KB in place of 2.4. It is off because it must ask the validators,
    // and proves no outcome. Turn it on where a proof must be small. See journal/decisions/votes.md.
    /// Prove only that the message was sent, under one BLS aggregate of a quorum's votes.
    #[serde(default)]
    aggregate: bool,
}

impl ProofQuery {
    async fn prove(
        &self,
        gateway: &Gateway,
        name: MessageName,
    ) -> Result<WithAdmission<OutcomeProof>, Error> {
        let observer = &gateway.observer;
        match self.aggregate {
            true => observer.client.proof_file(|| observer.prove_with_aggregate(name)).await,
            false => observer.archives.prove(name).await,
        }
    }
}

/// The proof of a message, and of as much of its outcome as can be shown now.
#[utoipa::path(
    get,
    path = "/v1/messages/{source}/{destination}/{sequence}/proof",
    params(MessagePath, ProofQuery),
    responses((status = OK, body = Proof))
)]
pub async fn proof(
    Extension(gateway): Shared,
    Path(path): Path<MessagePath>,
    Query(query): Query<ProofQuery>,
) -> HttpResult<Json<Proof>> {
    let id = path.on(&gateway.observer.network)?;
    let proof = query.prove(&gateway, id).await?;
    Ok(Json(Proof { message: id.to_string(), proof: hex::encode(proof.to_bytes()) }))
}

/// The proof of a message, as the binary file that `tidewater verify` reads.
#[utoipa::path(
    get,
    path = "/v1/messages/{source}/{destination}/{sequence}/proof.bin",
    params(MessagePath, ProofQuery),
    responses((status = OK, content_type = "application/octet-stream"))
)]
pub async fn proof_file(
    Extension(gateway): Shared,
    Path(path): Path<MessagePath>,
    Query(query): Query<ProofQuery>,
) -> HttpResult<impl IntoResponse> {
    let id = path.on(&gateway.observer.network)?;
    let bytes = query.prove(&gateway, id).await?.to_bytes();
    let file = format!("attachment; filename=\"{}.proof\"", id.to_string().replace('/', "-"));
    Ok(([(CONTENT_TYPE, "application/octet-stream".into()), (CONTENT_DISPOSITION, file)], bytes))
}
