//! Routes about limits: every lane's positions and caps, and held transfers and how they end.

use axum::{Extension, Json};
use tidewater_proof::{MessageId, Sequence};

use super::{
    Shared,
    input::{LanePath, MessagePath, Path, Query},
    page::{Page, Paging},
    problem::{Answer, Problem},
};
use crate::{Held, HoldResolution, Limits};

/// Each lane's position, cap and rate limit for each asset, and whether it is paused.
#[utoipa::path(get, path = "/v1/limits", responses((status = OK, body = Limits)))]
pub async fn limits(Extension(gateway): Shared) -> Json<Limits> {
    Json(Limits::clone(&*gateway.observer.limits().await))
}

/// A lane's held transfers, in order. This list's cursor is a sequence number.
#[utoipa::path(
    get,
    path = "/v1/lanes/{source}/{destination}/held",
    params(LanePath, Paging),
    responses((status = OK, body = Page<Held>))
)]
pub async fn held(
    Extension(gateway): Shared,
    Path(path): Path<LanePath>,
    Query(paging): Query<Paging>,
) -> Answer<Json<Page<Held>>> {
    let lane = path.on(&gateway.observer.network)?;
    let after = paging.after(|text| text.parse::<u64>().ok())?;
    let sequence = Sequence(after.map_or(0, |after| after.saturating_add(1)));
    let held = gateway.observer.held(MessageId { lane, sequence }).await?;
    paging.page(held.into_iter().map(|it| (it.message.sequence.to_string(), it))).map(Json)
}

/// How a held transfer ended. This works after the receipt of the hold itself has been pruned.
#[utoipa::path(
    get,
    path = "/v1/messages/{source}/{destination}/{sequence}/resolution",
    params(MessagePath),
    responses((status = OK, body = HoldResolution))
)]
pub async fn resolution(
    Extension(gateway): Shared,
    Path(path): Path<MessagePath>,
) -> Answer<Json<HoldResolution>> {
    let id = path.on(&gateway.observer.network)?;
    let receipt = gateway.observer.client.resolution(id, None).await;
    let receipt =
        receipt.map_err(Problem::not_yet(format!("no hold of message {id} has ended")))?;
    HoldResolution::of(&receipt).map(Json).ok_or_else(Problem::stray_receipt)
}
