//! The route for every lane's positions, caps and suspense accounts.

use axum::{Extension, Json};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{Shared, extractors::Query, problem::HttpResult};
use crate::Limits;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct LedgerFilter {
    /// Only the lanes into the ledger with this name or id.
    ledger: Option<String>,
}

/// Each lane's position, cap and suspense account for each asset, and whether it is paused.
#[utoipa::path(get, path = "/v1/limits", params(LedgerFilter), responses((status = OK, body = Limits)))]
pub async fn limits(
    Extension(gateway): Shared,
    Query(LedgerFilter { ledger }): Query<LedgerFilter>,
) -> HttpResult<Json<Limits>> {
    let only =
        ledger.map(|it| gateway.observer.network.register().parse_ledger(&it)).transpose()?;
    Ok(Json(gateway.observer.limits(only).await))
}
