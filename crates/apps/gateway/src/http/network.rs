//! Routes about the network as a whole.

use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use tidewater_protocol::{Digest, Encode};
use utoipa::{IntoParams, ToSchema};

use super::{
    Shared,
    extractors::Query,
    paging::{Page, Paging},
    problem::HttpResult,
};
use crate::{EvidenceSummary, Health, observer::time_series::Sample};

/// The network's fixed parameters.
#[derive(Serialize, ToSchema)]
pub struct Network {
    /// The network's id, which every signature covers.
    id: String,
    /// The `Genesis`, in hex. A client that wants to check this gateway must get its own copy
    /// elsewhere.
    genesis: String,
    ledgers: usize,
    /// How many accounts each ledger opened with, which is also its example contract's number.
    accounts: Vec<u64>,
    assets: u16,
    /// Whether this gateway has a faucet.
    faucet: bool,
}

/// The network's id, genesis and size.
#[utoipa::path(get, path = "/v1/network", responses((status = OK, body = Network)))]
pub async fn network(Extension(gateway): Shared) -> Json<Network> {
    let (network, faucet) = (&gateway.observer.network, gateway.faucet_state.is_some());
    let network_file = network.file();
    Json(Network {
        id: network.id().to_string(),
        genesis: hex::encode(network.genesis().to_bytes()),
        ledgers: network_file.ledgers.len(),
        accounts: network_file.ledgers.iter().map(|ledger| ledger.accounts).collect(),
        assets: network_file.assets.len() as u16,
        faucet,
    })
}

/// The ledgers, lanes and validators, and how many more validators the network can lose.
#[utoipa::path(get, path = "/v1/health", responses((status = OK, body = Health)))]
pub async fn health(Extension(gateway): Shared) -> Json<Health> {
    Json(Health::clone(&*gateway.observer.health().await))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Since {
    /// Only samples after this time.
    since_ms: Option<u64>,
}

/// Throughput and latency at each of the last 600 readings of the network's health.
/// They are forgotten once the gateway has been idle for half a minute or so.
#[utoipa::path(get, path = "/v1/history", params(Since), responses((status = OK, body = Vec<Sample>)))]
pub async fn history(Extension(gateway): Shared, Query(since): Query<Since>) -> Json<Vec<Sample>> {
    Json(gateway.observer.history.since(since.since_ms.unwrap_or_default()))
}

/// The evidence on the ledgers' records, in the order of its ids.
#[utoipa::path(get, path = "/v1/evidence", params(Paging), responses((status = OK, body = Page<EvidenceSummary>)))]
pub async fn evidence(
    Extension(gateway): Shared,
    Query(paging): Query<Paging>,
) -> HttpResult<Json<Page<EvidenceSummary>>> {
    let after = paging.after(|text| text.parse::<Digest>().ok())?;
    let record = gateway.observer.evidence().await?;
    let mut later =
        Vec::from_iter(record.summaries.iter().filter(|summary| Some(summary.id) > after));
    later.sort_by_key(|summary| summary.id);
    paging
        .page(later.into_iter().map(|summary| (summary.id.to_string(), summary.clone())))
        .map(Json)
}
