//! The route for every lane's positions, caps and suspense accounts.

use axum::{Extension, Json};

use super::Shared;
use crate::Limits;

/// Each lane's position, cap and suspense account for each asset, and whether it is paused.
#[utoipa::path(get, path = "/v1/limits", responses((status = OK, body = Limits)))]
pub async fn limits(Extension(gateway): Shared) -> Json<Limits> {
    Json(Limits::clone(&*gateway.observer.limits().await))
}
