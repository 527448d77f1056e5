//! Routes about the network as a whole.

use std::{collections::BTreeMap, num::NonZeroU64};

use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use tidewater_connector::LedgerError;
use tidewater_net::LedgerEntry;
use tidewater_protocol::{AccountAddress, AssetInfo, Digest, Encode, LedgerKind};
use tidewater_protocol::{Decode, Era, Height, Lane, LedgerId, TreeHead};
use utoipa::{IntoParams, ToSchema};

use super::problem::ProblemKind;
use super::{
    Shared,
    extractors::{Path, Query},
    paging::{Page, Paging},
    problem::HttpResult,
};
use crate::{EvidenceSummary, Health, lanes_of, most_urgent, observer::time_series::Sample};

/// The network's fixed parameters.
#[derive(Serialize, ToSchema)]
pub struct Network {
    /// The network's id, which every signature covers.
    id: String,
    /// The `Genesis`, in hex. A client that wants to check this gateway must get its own copy
    /// elsewhere.
    genesis: String,
    /// The list of `CommitteeChange`s that leads from genesis to the newest ledger or asset, in hex.
    changes: String,
    /// The ledgers, indexed by id.
    ledgers: Vec<Ledger>,
    /// The assets, indexed by id.
    assets: Vec<Asset>,
    /// Whether this gateway has a faucet.
    faucet: bool,
}

/// A ledger in the register.
#[derive(Serialize, ToSchema)]
struct Ledger {
    name: String,
    /// The software that runs it: `reference`, `connector` or `evm`.
    #[schema(value_type = String)]
    kind: LedgerKind,
    /// How many accounts a reference ledger opened with, which is also its example contract's number.
    /// Null for a ledger that joined, since the register does not say.
    accounts: Option<u64>,
    /// The numbers of the accounts that have a named address, by that address.
    #[schema(value_type = BTreeMap<String, u64>)]
    addresses: BTreeMap<AccountAddress, u64>,
    /// Whether this gateway knows an archive of it, and so has its statement.
    archive: bool,
}

/// An asset in the register.
#[derive(Serialize, ToSchema)]
struct Asset {
    name: String,
    /// The name of the ledger that locks and releases it, or null if it has no home.
    #[schema(required)]
    home: Option<String>,
    /// The number of digits after the decimal point.
    decimals: u8,
}

/// The network's id, genesis, ledgers and assets.
#[utoipa::path(get, path = "/v1/network", responses((status = OK, body = Network)))]
pub async fn network(Extension(gateway): Shared) -> Json<Network> {
    let (network, faucet) = (&gateway.observer.network, gateway.faucet_state.is_some());
    let ledger = |id| {
        let LedgerEntry { name, kind, accounts, addresses, .. } = network.ledger(id)?.clone();
        let accounts = (accounts > 0 || !network.has_joined(id)).then_some(accounts);
        Some(Ledger { name, kind, accounts, addresses, archive: gateway.observer.archives.has(id) })
    };
    let asset = |AssetInfo { name, home, decimals }| Asset {
        name,
        home: home.map(|home| network.register().ledger_name(home)),
        decimals,
    };
    Json(Network {
        id: network.id().to_string(),
        genesis: hex::encode(network.genesis().to_bytes()),
        changes: hex::encode(
            Vec::from_iter(network.changes().iter().map(|it| &it.change)).to_bytes(),
        ),
        ledgers: network.ledgers().filter_map(ledger).collect(),
        assets: network.register().assets().iter().cloned().map(asset).collect(),
        faucet,
    })
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct LedgerPath {
    /// The ledger's name or number.
    #[param(example = "london")]
    ledger: String,
}

/// A ledger's newest final header.
#[derive(Serialize, ToSchema)]
pub struct NewestHeader {
    /// The `SignedHeader`, in hex.
    header: String,
    /// If it was asked for, the consistency proof from the given head of a lane to the header's, in hex.
    consistency: Option<String>,
    /// If it was asked for, the given era's first `SignedHeader`, in hex.
    first_of_era: Option<String>,
    /// That header's parent, in hex.
    last_before_era: Option<String>,
    /// If it was asked for, the `Receipt` of the given adoption, in hex.
    adoption: Option<String>,
    /// The parent of that receipt's header, in hex, if the ledger has kept it.
    before_adoption: Option<String>,
    /// If it was asked for, and a checkpoint has followed, the proof that the header descends from a block.
    descent: Option<Descent>,
}

/// The proof that a ledger's newest header descends from an earlier block.
#[derive(Serialize, ToSchema)]
pub struct Descent {
    /// Each `SignedHeader` from that block's to the next checkpoint's, in hex.
    headers: Vec<String>,
    /// The consistency proof from that checkpoint's trail to the newest header's, in hex.
    trail: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EarlierHead {
    /// A destination's number and an earlier `TreeHead` of the lane to it, in hex. A proof that the
    /// header extends that head shows that no restore has lost its messages.
    extending: Option<String>,
    /// A block's height. The proof that the header descends from it shows that no recovery has abandoned it.
    #[param(value_type = Option<u64>, minimum = 1)]
    descending_from: Option<NonZeroU64>,
    /// An era. The headers between which it began show the last earlier block that the ledger has kept.
    #[param(value_type = Option<u64>, minimum = 1)]
    start_of: Option<NonZeroU64>,
    /// A source's number and one of its eras, as `SOURCE@ERA`. The receipt of that era's adoption shows
    /// from which number on the lane's earlier receipts were replaced.
    #[param(pattern = "^[0-9]+@[0-9]+$")]
    adoption: Option<String>,
}

/// A ledger's newest header. Its era tells a current receipt from one of a history that was lost.
#[utoipa::path(
    get,
    path = "/v1/ledgers/{ledger}/header",
    params(LedgerPath, EarlierHead),
    responses((status = OK, body = NewestHeader))
)]
pub async fn header(
    Extension(gateway): Shared,
    Path(path): Path<LedgerPath>,
    Query(EarlierHead { extending, descending_from, start_of, adoption }): Query<EarlierHead>,
) -> HttpResult<Json<NewestHeader>> {
    let ledger = gateway.observer.network.register().parse_ledger(&path.ledger)?;
    let newest = gateway.observer.client.newest(ledger).await?;
    let mut consistency = None;
    if let Some(text) = extending {
        let head = hex::decode(text).ok().and_then(|it| Decode::from_bytes(it.into()).ok());
        let (destination, old): (LedgerId, TreeHead) =
            head.ok_or_else(|| ProblemKind::Malformed.because("`extending` is not a lane's head"))?;
        let source = &gateway.observer.ends(Lane { source: ledger, destination })?.0.source;
        let new = newest.header().lane_head(destination);
        // A head that was lost has no proof, and the header alone says so.
        consistency = match source.consistency(destination, old, new).await {
            Err(LedgerError::Pruned) => return Err(LedgerError::Pruned.into()),
            proof => proof.ok().map(|it| hex::encode(it.to_bytes())),
        };
    }
    let mut descent = None;
    if let Some(height) = descending_from {
        let chain = &gateway.observer.ledger(ledger)?.chain;
        let found = chain.descent(newest.header(), Height(height.get())).await?;
        descent = found.map(|(headers, trail)| Descent {
            headers: headers.iter().map(|it| hex::encode(it.proof().to_bytes())).collect(),
            trail: hex::encode(trail.to_bytes()),
        });
    }
    let mut boundary = [None, None];
    if let Some(era) = start_of {
        let chain = &gateway.observer.ledger(ledger)?.chain;
        let headers = chain.era_boundary(newest.header(), Era(era.get())).await?;
        boundary = headers.map(|it| Some(hex::encode(it.proof().to_bytes())));
    }
    let (mut adopted, mut before_adoption) = (None, None);
    if let Some(text) = adoption {
        let numbers = text.split_once('@').and_then(|it| it.0.parse().ok().zip(it.1.parse().ok()));
        let (source, era) = numbers
            .ok_or_else(|| ProblemKind::Malformed.because("`adoption` is not SOURCE@ERA"))?;
        let lane = Lane { source: LedgerId(source), destination: ledger };
        let chain = &gateway.observer.ledger(ledger)?.chain;
        let (receipt, parent) = chain.adoption(newest.header(), lane, Era(era)).await?;
        adopted = Some(hex::encode(receipt.to_bytes()));
        before_adoption = parent.map(|it| hex::encode(it.proof().to_bytes()));
    }
    let (header, [last_before_era, first_of_era]) =
        (hex::encode(newest.proof().to_bytes()), boundary);
    Ok(Json(NewestHeader {
        header,
        consistency,
        first_of_era,
        last_before_era,
        adoption: adopted,
        before_adoption,
        descent,
    }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct LaneFilter {
    /// Only the lanes to and from the ledger with this name or id.
    ledger: Option<String>,
    /// At most so many lanes: those that have stopped or are late, and then the busiest.
    lanes: Option<u64>,
}

/// The ledgers, lanes and validators, and how many more validators the network can lose.
#[utoipa::path(get, path = "/v1/health", params(LaneFilter), responses((status = OK, body = Health)))]
pub async fn health(
    Extension(gateway): Shared,
    Query(LaneFilter { ledger, lanes }): Query<LaneFilter>,
) -> HttpResult<Json<Health>> {
    let only =
        ledger.map(|it| gateway.observer.network.register().parse_ledger(&it)).transpose()?;
    let count = lanes.and_then(|it| it.try_into().ok()).unwrap_or(usize::MAX);
    let health = gateway.observer.health().await;
    let lanes = most_urgent(lanes_of(&health.lanes, only), count).into_iter().cloned().collect();
    Ok(Json(Health { lanes, ..Health::clone(&health) }))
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

/// One page of evidence.
#[derive(Serialize, ToSchema)]
pub struct EvidencePage {
    #[serde(flatten)]
    page: Page<EvidenceSummary>,
    /// The ledgers that did not answer, or whose evidence could not all be checked.
    silent: Vec<u16>,
    /// The ids of the pieces that a ledger holds, and that could not be confirmed.
    unchecked: Vec<String>,
    /// Those of them that rest on a retired key and name no validator, with their files and key proofs.
    /// Whoever holds that key could have made them. Only the first page has them.
    retired: Vec<EvidenceSummary>,
}

/// The evidence on the ledgers' records, in the order of its ids. A piece may come more than once.
#[utoipa::path(get, path = "/v1/evidence", params(Paging), responses((status = OK, body = EvidencePage)))]
pub async fn evidence(
    Extension(gateway): Shared,
    Query(paging): Query<Paging>,
) -> HttpResult<Json<EvidencePage>> {
    let after = paging.after(|text| text.parse::<Digest>().ok())?;
    let record = gateway.observer.evidence().await?;
    let mut summaries = Vec::from_iter(&record.summaries);
    summaries.sort_by_key(|summary| summary.id);
    let (cursors, read) = cursors(summaries.iter().map(|summary| summary.id), after);
    let items = cursors.iter().map(Digest::to_string).zip(summaries.into_iter().cloned());
    let silent = record.silent.iter().map(|ledger| ledger.0).collect();
    let unchecked = record.unchecked.keys().map(Digest::to_string).collect();
    let retired = if after.is_none() { record.retired.clone() } else { Vec::new() };
    Ok(Json(EvidencePage { page: paging.page(items.skip(read))?, silent, unchecked, retired }))
}

/// The cursor after each of `ids`, and how many of them the holder of `after` has read. A cursor is
/// a hash of all the ids up to it, so a new piece that sorts before it sends its reader to the start.
fn cursors(ids: impl Iterator<Item = Digest>, after: Option<Digest>) -> (Vec<Digest>, usize) {
    let cursors = Vec::from_iter(ids.scan(Digest::default(), |cursor, id| {
        *cursor = Digest::of_parts(&[&cursor.0, &id.0]);
        Some(*cursor)
    }));
    let read = cursors.iter().position(|cursor| Some(*cursor) == after).map_or(0, |at| at + 1);
    (cursors, read)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_of_evidence_misses_no_piece_that_sorts_before_its_cursor() {
        let ids = |ids: &'static [u8]| ids.iter().map(|id| Digest([*id; 32]));
        let after = cursors(ids(&[3, 5]), None).0.pop();
        assert_eq!(cursors(ids(&[3, 5, 7]), after).1, 2);
        assert_eq!(cursors(ids(&[3, 4, 5]), after).1, 0);
    }
}
