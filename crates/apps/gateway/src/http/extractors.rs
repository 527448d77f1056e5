//! Request extractors. They wrap axum's, so that a malformed request also gets a [`Problem`].

use axum::{
    extract::{self, FromRequest, FromRequestParts, Request},
    http::request::Parts,
};
use bytes::Bytes;
use serde::{Deserialize, de::DeserializeOwned};
use tidewater_ledger_state::AccountId;
use tidewater_net::Network;
use tidewater_protocol::{Lane, LedgerId, MessageId, Sequence};
use utoipa::IntoParams;

use super::problem::{HttpResult, Problem, ProblemKind};

pub struct Path<T>(pub T);
pub struct Query<T>(pub T);
pub struct Body<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> HttpResult<Self> {
        let path = extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(|why| ProblemKind::Malformed.because(why.body_text()))
    }
}

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> HttpResult<Self> {
        let query = extract::Query::try_from_uri(&parts.uri);
        query
            .map(|query| Self(query.0))
            .map_err(|why| ProblemKind::Malformed.because(why.body_text()))
    }
}

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &S) -> HttpResult<Self> {
        let body = extract::Json::from_request(request, state).await;
        body.map(|body| Self(body.0)).map_err(|why| ProblemKind::Malformed.because(why.body_text()))
    }
}

pub fn unhex(field: &str, text: &str) -> HttpResult<Bytes> {
    let bytes = hex::decode(text).map(Bytes::from);
    bytes.map_err(|why| ProblemKind::Malformed.because(format!("`{field}` is not hex: {why}")))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct AccountPath {
    #[param(maximum = 65535, example = 0)]
    ledger: u16,
    #[param(example = 7)]
    account: u64,
}

impl AccountPath {
    pub fn ids(&self) -> (LedgerId, AccountId) {
        (LedgerId(self.ledger), AccountId(self.account))
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct LanePath {
    #[param(maximum = 65535, example = 0)]
    pub source: u16,
    #[param(maximum = 65535, example = 1)]
    pub destination: u16,
}

impl LanePath {
    pub fn on(&self, network: &Network) -> HttpResult<Lane> {
        let (source, destination) = (LedgerId(self.source), LedgerId(self.destination));
        let lane = Lane { source, destination };
        match network.ledger(source).and(network.ledger(destination)) {
            Some(_) if source != destination => Ok(lane),
            _ => Err(ProblemKind::NotFound.because(format!("there is no lane {lane}"))),
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct MessagePath {
    #[param(maximum = 65535, example = 0)]
    source: u16,
    #[param(maximum = 65535, example = 1)]
    destination: u16,
    #[param(example = 0)]
    sequence: u64,
}

impl MessagePath {
    pub fn on(&self, network: &Network) -> HttpResult<MessageId> {
        let lane = LanePath { source: self.source, destination: self.destination }.on(network)?;
        Ok(MessageId { lane, sequence: Sequence(self.sequence) })
    }
}
