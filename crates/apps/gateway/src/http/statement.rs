//! Routes for a ledger's statement, which its archive gives.

use axum::{
    Extension, Json,
    http::{
        Version,
        header::{CONTENT_DISPOSITION, CONTENT_TYPE},
    },
    response::IntoResponse,
};
use futures::{StreamExt, stream};
use serde::Deserialize;
use tidewater_archive::{
    Archives, Day, Query as Search, literal_address, read_account_on, timestamp,
};
use tidewater_connector::LedgerError;
use tidewater_protocol::LedgerId;
use utoipa::IntoParams;

use super::{
    Gateway, Shared,
    bulkheads::{Bulkhead, Caller},
    download,
    extractors::{Path, Query},
    paging::Paging,
    problem::{HttpResult, ProblemKind},
};
use crate::{CSV_HEADER, StatementPage};

/// How many rows of a CSV file are read at once.
const CSV_PAGE: u32 = 1000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct ArchivePath {
    /// The ledger's name or number.
    #[param(example = "london")]
    ledger: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Filter {
    /// Only the messages of this account: its address on the ledger, or `LEDGER/ADDRESS`.
    #[param(min_length = 1)]
    account: Option<String>,
    /// Only the transfers with exactly this reference.
    #[param(min_length = 1)]
    reference: Option<String>,
    /// The first day, in UTC.
    #[param(value_type = Option<String>, format = Date)]
    from: Option<Day>,
    /// The last day.
    #[param(value_type = Option<String>, format = Date)]
    to: Option<Day>,
}

impl Gateway {
    fn search(&self, path: &ArchivePath, filter: Filter) -> HttpResult<(LedgerId, Search)> {
        let ledger = self.observer.network.register().parse_ledger(&path.ledger)?;
        if !self.observer.archives.has(ledger) {
            let detail = format!("this gateway knows no archive of ledger {}", path.ledger);
            return Err(ProblemKind::NotFound.because(detail));
        }
        let (Filter { account: text, reference, from, to }, network) =
            (filter, &self.observer.network);
        let account = text.as_ref().map(|it| read_account_on(network, ledger, it));
        let account = account.transpose().map_err(|why| ProblemKind::Malformed.because(why))?;
        if reference.as_deref() == Some("") {
            return Err(ProblemKind::Malformed.because("`reference` is empty"));
        }
        let backwards = || ProblemKind::Malformed.because("`to` is an earlier day than `from`");
        let (period, reference) =
            (Day::between(from, to).ok_or_else(backwards)?, reference.map(Into::into));
        let literal = text
            .zip(account)
            .and_then(|(text, it)| literal_address(network.register(), ledger, &text, &it));
        Ok((ledger, Search { account, literal, reference, period, ..Search::default() }))
    }
}

/// What a ledger has sent and applied, oldest first, with each outcome.
#[utoipa::path(
    get,
    path = "/v1/ledgers/{ledger}/statement",
    params(ArchivePath, Filter, Paging),
    responses((status = OK, body = StatementPage))
)]
pub async fn statement(
    Extension(gateway): Shared,
    Path(path): Path<ArchivePath>,
    Query(filter): Query<Filter>,
    Query(paging): Query<Paging>,
) -> HttpResult<Json<StatementPage>> {
    let (ledger, search) = gateway.search(&path, filter)?;
    let start = paging.after(|it| it.parse().ok())?.unwrap_or_default();
    let search = Search { start, limit: paging.limit()? as u32, ..search };
    let found =
        gateway.observer.archives.search(ledger, &search).await.map_err(|error| match error {
            LedgerError::Pruned => ProblemKind::Pruned.because(Archives::STALE_BOOKMARK),
            error => error.into(),
        })?;
    Ok(Json(StatementPage::of(&found, gateway.observer.network.register())))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Partial {
    /// Whether to accept a statement that is not complete.
    partial: Option<bool>,
}

/// A whole statement as CSV. A file cannot say what it lacks, so one that is not complete is refused.
#[utoipa::path(
    get,
    path = "/v1/ledgers/{ledger}/statement.csv",
    params(ArchivePath, Filter, Partial),
    responses((status = OK, content_type = "text/csv"))
)]
pub async fn statement_file(
    Extension(gateway): Shared,
    Extension(caller): Extension<Caller>,
    Path(path): Path<ArchivePath>,
    Query(filter): Query<Filter>,
    Query(Partial { partial }): Query<Partial>,
    version: Version,
) -> HttpResult<impl IntoResponse> {
    let (ledger, search) = gateway.search(&path, filter)?;
    let permit = gateway.bulkheads.take(Bulkhead::Statements(ledger), caller, 1)?;
    let (archives, search) = (&gateway.observer.archives, Search { limit: CSV_PAGE, ..search });
    let (extent, pages) = archives.whole_statement(ledger, search).await?;
    if !extent.is_complete() && partial != Some(true) {
        let (kind, lack) = match extent.gaps.len() {
            0 if extent.is_current => (
                ProblemKind::NotFound,
                "cannot tell whether this account has other spellings".into(),
            ),
            0 => {
                (ProblemKind::NotYet, format!("has read only up to {}", timestamp(extent.time_ms)))
            }
            _ => (ProblemKind::Pruned, "has a gap in this period".into()),
        };
        return Err(kind.because(format!("the archive {lack}: add partial=true for what it has")));
    }
    let register = gateway.observer.network.register().clone();
    let file = format!("attachment; filename=\"{}.csv\"", register.ledger_name(ledger));
    let lines = pages.map(move |page| Ok(StatementPage::of(&page?, &register).csv(&register)));
    let lines = stream::iter([Ok(CSV_HEADER.into())]).chain(lines);
    let answer = download::answer(lines, version, permit).await?;
    Ok(([(CONTENT_TYPE, "text/csv; charset=utf-8".into()), (CONTENT_DISPOSITION, file)], answer))
}
