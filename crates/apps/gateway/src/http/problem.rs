//! HTTP errors, as the problem details of RFC 9457.

use std::time::Duration;

use axum::{
    Extension, Json,
    http::{
        StatusCode,
        header::{CONTENT_TYPE, RETRY_AFTER},
    },
    response::{IntoResponse, Response},
};
use serde::Serialize;
use tidewater_connector::LedgerError;
use tidewater_ledger_client::Error;
use tidewater_ledger_rpc::pb::Declined;
use tidewater_protocol::TextError;
use utoipa::{
    ToSchema,
    openapi::{Content, OpenApi, Ref, RefOr, ResponseBuilder},
};

const MEDIA_TYPE: &str = "application/problem+json";

pub type HttpResult<T> = Result<T, Problem>;

#[derive(Clone, Copy)]
pub enum ProblemKind {
    Malformed,
    Unauthorized,
    Forbidden,
    NotFound,
    NotYet,
    Method,
    NonceUsed,
    Displaced,
    NumberReused,
    Ambiguous,
    Recovered,
    Pruned,
    Invalid,
    TooLong,
    Unavailable,
}

impl ProblemKind {
    pub fn because(self, detail: impl ToString) -> Problem {
        let (status, kind, title) = match self {
            Self::Malformed => (400, "/problems/malformed", "Malformed request"),
            Self::Unauthorized => (401, "/problems/unauthorized", "Unauthorized"),
            Self::Forbidden => (403, "/problems/forbidden", "Forbidden"),
            Self::NotFound => (404, "/problems/not-found", "Not found"),
            Self::NotYet => (404, "/problems/not-yet", "Not yet"),
            Self::Method => (405, "/problems/method", "Method not allowed"),
            Self::NonceUsed => (409, "/problems/nonce-used", "Nonce used"),
            Self::Displaced => (409, "/problems/displaced", "Displaced"),
            Self::NumberReused => (409, "/problems/number-reused", "Number reused"),
            Self::Ambiguous => (409, "/problems/ambiguous", "Ambiguous id"),
            Self::Recovered => (409, "/problems/recovered", "Recovered"),
            Self::Pruned => (410, "/problems/pruned", "Too old to know"),
            Self::Invalid => (422, "/problems/invalid", "Invalid transaction"),
            Self::TooLong => (422, "/problems/too-long", "Too long for HTTP/1.0"),
            Self::Unavailable => (503, "/problems/unavailable", "Unavailable"),
        };
        Problem {
            kind,
            title,
            status,
            detail: detail.to_string(),
            retry_after_s: 1,
            denies_name: false,
        }
    }
}

/// Why a request failed.
#[derive(Debug, Serialize, ToSchema)]
pub struct Problem {
    /// The kind of problem, for programs to match on.
    #[serde(rename = "type")]
    kind: &'static str,
    title: &'static str,
    status: u16,
    /// An explanation with the values that caused the problem.
    detail: String,
    /// For the `Retry-After` header of a 503.
    #[serde(skip)]
    retry_after_s: u64,
    /// Whether it says that a ledger or an asset does not exist.
    #[serde(skip)]
    denies_name: bool,
}

impl Problem {
    pub fn is(&self, kind: ProblemKind) -> bool {
        self.kind == kind.because("").kind
    }

    /// Says first what the request had `done` before it failed.
    pub fn after(self, done: String) -> Self {
        Self { detail: format!("{done}, and {}", self.detail), ..self }
    }

    pub fn full() -> Self {
        ProblemKind::Unavailable.because("the gateway is full: try again shortly")
    }

    /// The problem for a transaction that the ledger has deferred. The delay comes from one
    /// replica, so it is capped.
    pub fn limited(detail: String, retry_after: Duration) -> Self {
        let retry_after_s = retry_after.as_millis().div_ceil(1000).clamp(1, 60) as u64;
        let detail =
            format!("cannot tell how the transaction ends: it must wait, because {detail}");
        Self { retry_after_s, ..ProblemKind::Unavailable.because(detail) }
    }

    /// Converts a client error, with `detail` as the explanation if the error is "not yet".
    pub fn not_yet(detail: impl ToString) -> impl FnOnce(Error) -> Self {
        move |error| match error {
            Error::Ledger(LedgerError::NotYet) => ProblemKind::NotYet.because(detail),
            error => error.into(),
        }
    }

    /// The problem for a receipt that proves another kind of event than the one requested.
    pub fn unexpected_receipt() -> Self {
        ProblemKind::Unavailable.because("the ledger's receipt is of something else")
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        let kind = match error {
            Error::UnknownLedger(_) | Error::NotReference(_) | Error::UnknownAccount(..) => {
                ProblemKind::NotFound
            }
            Error::NotApplied(_) | Error::Ledger(LedgerError::NotYet) => ProblemKind::NotYet,
            Error::Ledger(LedgerError::Pruned) | Error::TooOld(_) | Error::MayBeLost(_) => {
                ProblemKind::Pruned
            }
            Error::NumberReused { .. } => ProblemKind::NumberReused,
            Error::Ambiguous { .. } => ProblemKind::Ambiguous,
            Error::Displaced(_) => ProblemKind::Displaced,
            Error::Ledger(LedgerError::Unavailable(_)) => ProblemKind::Unavailable,
            Error::Ledger(LedgerError::Refused(_)) => ProblemKind::Forbidden,
            Error::Invalid(Declined::NonceUsed, _) => ProblemKind::NonceUsed,
            Error::Invalid(..) | Error::Failed(_) | Error::WrongKey(..) => ProblemKind::Invalid,
            Error::Encoding(_) => ProblemKind::Malformed,
        };
        Self { denies_name: matches!(error, Error::UnknownLedger(_)), ..kind.because(error) }
    }
}

impl From<TextError> for Problem {
    fn from(error: TextError) -> Self {
        let kind = match error {
            TextError::UnknownLedger { .. } | TextError::NoLane(_) => ProblemKind::NotFound,
            TextError::Form(_) => ProblemKind::Malformed,
            _ => ProblemKind::Invalid,
        };
        let denies_name =
            matches!(error, TextError::UnknownLedger { .. } | TextError::UnknownAsset { .. });
        Self { denies_name, ..kind.because(error) }
    }
}

impl From<LedgerError> for Problem {
    fn from(unanswered: LedgerError) -> Self {
        Error::from(unanswered).into()
    }
}

/// Marks a response that denies a ledger or an asset.
#[derive(Clone, Copy)]
pub struct DeniesName;

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.status).unwrap_or(StatusCode::SERVICE_UNAVAILABLE);
        let retry = (status == StatusCode::SERVICE_UNAVAILABLE)
            .then_some([(RETRY_AFTER, self.retry_after_s)]);
        let denial = self.denies_name.then_some(Extension(DeniesName));
        (status, retry, denial, [(CONTENT_TYPE, MEDIA_TYPE)], Json(self)).into_response()
    }
}

/// Adds the error responses to every operation of the OpenAPI document, and gives every response
/// the description that the standard requires.
pub fn describe(description: &mut OpenApi) {
    let failures = [("4XX", "See `type`"), ("503", "Cannot tell, or no room: ask again")];
    let paths = description.paths.paths.values_mut();
    for operation in paths.flat_map(|path| [&mut path.get, &mut path.post]).flatten() {
        for response in operation.responses.responses.values_mut() {
            if let RefOr::T(success) = response {
                success.description = "Success".into();
            }
        }
        for (status, meaning) in failures {
            let content = Content::new(Some(Ref::from_schema_name("Problem")));
            let response = ResponseBuilder::new().description(meaning).content(MEDIA_TYPE, content);
            operation.responses.responses.insert(status.into(), response.build().into());
        }
    }
}
