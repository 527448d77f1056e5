//! Routes about one message: its status, its receipt and its proof.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Json,
    http::header::{CONTENT_DISPOSITION, CONTENT_TYPE},
    response::IntoResponse,
};
use serde::{Deserialize, Serialize};
use tidewater_connector::LedgerError;
use tidewater_ledger_client::{Error, MessageStatus, SourceCheck};
use tidewater_ledger_state::OutcomeProof;
use tidewater_ledger_state::Receipt;
use tidewater_protocol::{Encode, Era, Lane, MessageId, MessageName, Sequence, WithAdmission};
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
use crate::{MessageReceipt, Status, observer::applied, receipts::file_with_keys};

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
    let look = || gateway.receipt(name, check);
    if wait.is_zero() {
        let _permit = gateway.bulkheads.take(Bulkhead::Lane(id.lane), caller, 1)?;
        return Ok(Json(Box::pin(look()).await?));
    }
    let _permit = gateway.bulkheads.take(Bulkhead::Waiting(id.lane.destination), caller, 1)?;
    let arrived = Instant::now();
    let shared = gateway.awaited_receipts.share((name, check), SharedLookup::empty);
    let look = || shared.get(arrived, Box::pin(look()));
    Ok(Json(gateway.once_applied(caller, id, Bulkhead::Wakeups, Some(wait), look).await?))
}

impl Gateway {
    pub async fn receipt(
        &self,
        name: MessageName,
        check: SourceCheck,
    ) -> Result<MessageReceipt, Error> {
        let bound = match self.observer.receipt(name, check).await {
            Err(pruned @ Error::Ledger(LedgerError::Pruned)) if check != SourceCheck::Required => {
                self.observer.archives.receipt(name).await.ok_or(pruned)?
            }
            found => found?,
        };
        let mut shown = MessageReceipt::bound(&bound).ok_or_else(stray_receipt)?;
        shown.file = file_with_keys(&bound.receipt, &self.observer.network);
        Ok(shown)
    }

    /// The receipts from the one that covers a number on, for a reader of the whole lane.
    pub async fn lane_receipts(&self, id: MessageId) -> Result<Vec<MessageReceipt>, Error> {
        match self.observer.client.lane_receipts(id).await? {
            MessageStatus::Pending => Err(Error::NotApplied(id.into())),
            MessageStatus::Pruned => Err(LedgerError::Pruned.into()),
            MessageStatus::Applied(receipts) => {
                let era = adopted_era(receipts.first().ok_or_else(stray_receipt)?, id.lane);
                let of_era = receipts.iter().take_while(|it| adopted_era(it, id.lane) == era);
                let shown: Option<Vec<_>> = of_era.map(MessageReceipt::of).collect();
                let mut shown = shown.ok_or_else(stray_receipt)?;
                let end = shown.last().map_or(0, |it| it.end);
                let end = self.first_reopened(id, end, era).await?;
                shown.retain(|it| it.start < end);
                shown.iter_mut().for_each(|it| it.truncate(end));
                Ok(shown)
            }
        }
    }

    /// Of the numbers from `id` to `end`, which were applied in the source's `era`, the first that
    /// an adoption has reopened. `end` if there is none.
    async fn first_reopened(&self, id: MessageId, mut end: u64, era: Era) -> Result<u64, Error> {
        let tip = self.observer.tip(id.lane.destination).await?;
        if tip.adopted.get(id.lane.source.index()).is_none_or(|it| *it <= era) {
            return Ok(end);
        }
        // A binary search that tries the last number first, since usually none is reopened.
        let (mut kept, mut probe) = (id.sequence.0, end.saturating_sub(1));
        while kept + 1 < end {
            let probed = MessageId { sequence: Sequence(probe), ..id };
            let is_kept = match self.observer.client.lane_receipts(probed).await? {
                MessageStatus::Applied(found) => {
                    found.first().is_some_and(|it| adopted_era(it, id.lane) == era)
                }
                MessageStatus::Pending | MessageStatus::Pruned => false,
            };
            *(if is_kept { &mut kept } else { &mut end }) = probe;
            probe = kept.midpoint(end);
        }
        Ok(end)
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
        let (destination, began) = (id.lane.destination, Instant::now());
        let (until, queue_until) =
            wait.map(|wait| (began + wait, began + LONGEST_QUEUEING)).unzip();
        loop {
            let tip = self.observer.last_tip(destination);
            if tip.is_none_or(|tip| applied(&tip, id.lane.source) <= id.sequence.0) {
                before(until, self.number_applied(id)).await;
            }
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

/// The era of the source of `lane` that the destination had adopted when it made `receipt`.
fn adopted_era(receipt: &Receipt, lane: Lane) -> Era {
    receipt.signed_header.header.adopted.get(lane.source.index()).copied().unwrap_or_default()
}

fn stray_receipt() -> Error {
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
