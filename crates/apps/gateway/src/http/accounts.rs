//! Routes about an account. No header commits to these answers, so they carry no proof.

use std::collections::BTreeMap;

use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use tidewater_connector::LedgerError;
use tidewater_ledger_client::{Error, NoticeCursor};
use tidewater_protocol::{Decimal, Era, MessageId};
use utoipa::{IntoParams, ToSchema};

use super::{
    Shared,
    extractors::{AccountPath, Path, Query, unhex},
    paging::{Page, Paging},
    problem::{HttpResult, ProblemKind},
};

/// An account or a contract.
#[derive(Serialize, ToSchema)]
pub struct Account {
    ledger: u16,
    account: u64,
    /// The account's Ed25519 key. A contract has none.
    key: Option<String>,
    /// The balances as decimal strings, by the asset's name.
    #[schema(value_type = BTreeMap<String, String>)]
    balances: BTreeMap<String, Decimal>,
    /// An unused nonce, above all below 2^62 that the account has used.
    next_nonce: u64,
}

/// An account's key, balances and next nonce.
#[utoipa::path(
    get,
    path = "/v1/ledgers/{ledger}/accounts/{account}",
    params(AccountPath),
    responses((status = OK, body = Account))
)]
pub async fn account(
    Extension(gateway): Shared,
    Path(path): Path<AccountPath>,
) -> HttpResult<Json<Account>> {
    let (ledger, account) = path.on(&gateway.observer.network)?;
    let found = gateway.observer.client.account(ledger, account).await?;
    let balances = gateway.observer.network.latest().register().balances(&found.balances);
    let unknown = "this account holds an asset whose admission the gateway has not read yet";
    Ok(Json(Account {
        ledger: ledger.0,
        account: account.0,
        key: found.key.map(|key| key.to_string()),
        balances: balances.ok_or_else(|| ProblemKind::Unavailable.because(unknown))?,
        next_nonce: found.next_nonce,
    }))
}

/// A notice, or a contract's reply.
#[derive(Serialize, ToSchema)]
pub struct Notice {
    /// The message that carried the notice.
    message: String,
    /// The height of the block that applied the message.
    height: u64,
    /// The sender's address on the message's source.
    from: String,
    /// The notice's text, in hex.
    data: String,
}

/// The notices that an account received, oldest first.
#[utoipa::path(
    get,
    path = "/v1/ledgers/{ledger}/accounts/{account}/notices",
    params(AccountPath, Paging),
    responses((status = OK, body = Page<Notice>))
)]
pub async fn notices(
    Extension(gateway): Shared,
    Path(path): Path<AccountPath>,
    Query(paging): Query<Paging>,
) -> HttpResult<Json<Page<Notice>>> {
    let (ledger, account) = path.on(&gateway.observer.network)?;
    let after = paging.after(|cursor| {
        let (era, cursor) = cursor.split_once('.').unwrap_or(("0", cursor));
        let (height, message) = match cursor.split_once('-') {
            Some((height, id)) => (height, Some(id.replace('-', "/").parse::<MessageId>().ok()?)),
            None => (cursor, None),
        };
        Some(NoticeCursor { era: Era(era.parse().ok()?), height: height.parse().ok()?, message })
    })?;
    let found = gateway.observer.client.notices(ledger, account, after).await;
    let found = found.map_err(|error| match error {
        Error::Ledger(LedgerError::Pruned) if after.is_some() => ProblemKind::Pruned.because(
            "the cursor in `after` is older than the ledger's retention or its last recovery: begin \
             again without a cursor, and tell new notices by their `message`",
        ),
        error => error.into(),
    })?;
    let era = found.next.era.0;
    if found.notices.is_empty() && found.next.message.is_none() {
        return paging.empty_page(format!("{era}.{}", found.next.height)).map(Json);
    }
    let items = found.notices.into_iter().map(|it| {
        let (message, height, data) = (it.id.to_string(), it.height.0, hex::encode(it.text));
        let cursor = format!("{era}.{height}-{}", message.replace('/', "-"));
        let message = it.id.in_era(it.era).to_string();
        (cursor, Notice { message, height, from: it.from.to_string(), data })
    });
    paging.page(items).map(Json)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Slot {
    /// The key in the contract's storage, in hex.
    #[param(pattern = "^([0-9a-fA-F]{2})*$")]
    key: String,
}

/// What a contract has stored.
#[derive(Serialize, ToSchema)]
pub struct Stored {
    /// The value in hex, or null if nothing is stored under the key.
    value: Option<String>,
}

/// A value in a contract's storage.
#[utoipa::path(
    get,
    path = "/v1/ledgers/{ledger}/accounts/{account}/storage",
    params(AccountPath, Slot),
    responses((status = OK, body = Stored))
)]
pub async fn storage(
    Extension(gateway): Shared,
    Path(path): Path<AccountPath>,
    Query(slot): Query<Slot>,
) -> HttpResult<Json<Stored>> {
    let ((ledger, contract), key) = (path.on(&gateway.observer.network)?, unhex("key", &slot.key)?);
    let value = gateway.observer.client.storage(ledger, contract, key).await?;
    Ok(Json(Stored { value: value.map(hex::encode) }))
}
