//! Request extractors. They wrap axum's, so that a malformed request also gets a [`Problem`].

use axum::{
    extract::{self, FromRequest, FromRequestParts, Request},
    http::request::Parts,
};
use bytes::Bytes;
use serde::{Deserialize, de::DeserializeOwned};
use tidewater_archive::read_account_on;
use tidewater_ledger_client::Error;
use tidewater_ledger_state::AccountId;
use tidewater_net::Network;
use tidewater_protocol::{Lane, LedgerId, MessageName, TextError};
use utoipa::IntoParams;

use super::problem::{HttpResult, Problem, ProblemKind};
use crate::account_names::explain_unknown_name;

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

/// The account that `address` numbers or names on a reference ledger. It need not exist.
pub fn find_account(
    network: &Network,
    ledger: &str,
    address: &str,
) -> HttpResult<(LedgerId, AccountId)> {
    let id = network.register().parse_ledger(ledger)?;
    if !network.register().is_reference(id) {
        return Err(
            ProblemKind::NotFound.because(Error::NotReference(id).explain(network.register()))
        );
    }
    let address =
        read_account_on(network, id, address).map_err(|why| ProblemKind::NotFound.because(why))?;
    let number = network.account_number(id, &address);
    let unknown = || explain_unknown_name(network, id, address, ledger);
    Ok((id, AccountId(number.ok_or_else(|| ProblemKind::NotFound.because(unknown()))?)))
}

/// The lane between two different ledgers, each given by its name or number.
pub fn find_lane(network: &Network, source: &str, destination: &str) -> HttpResult<Lane> {
    let register = network.register();
    let (source, destination) =
        (register.parse_ledger(source)?, register.parse_ledger(destination)?);
    if source == destination {
        return Err(TextError::NoLane(register.ledger_name(source)).into());
    }
    Ok(Lane { source, destination })
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct AccountPath {
    /// The ledger's name or number.
    #[param(example = "london")]
    ledger: String,
    /// The account's number, or its named address.
    #[param(example = "7")]
    account: String,
}

impl AccountPath {
    pub fn on(&self, network: &Network) -> HttpResult<(LedgerId, AccountId)> {
        find_account(network, &self.ledger, &self.account)
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct LanePath {
    /// The source's name or number.
    #[param(example = "london")]
    source: String,
    /// The destination's name or number.
    #[param(example = "frankfurt")]
    destination: String,
}

impl LanePath {
    pub fn on(&self, network: &Network) -> HttpResult<Lane> {
        find_lane(network, &self.source, &self.destination)
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct MessagePath {
    /// The source's name or number.
    #[param(example = "london")]
    source: String,
    /// The destination's name or number.
    #[param(example = "frankfurt")]
    destination: String,
    /// The sequence number, with `@ERA` and `~DIGEST` if the id has them.
    #[param(example = "0", pattern = "^[0-9]+(@[0-9]+)?(~[0-9a-f]{16})?$")]
    sequence: String,
}

impl MessagePath {
    pub fn on(&self, network: &Network) -> HttpResult<MessageName> {
        let lane = find_lane(network, &self.source, &self.destination)?;
        MessageName::on(lane, &self.sequence).ok_or_else(|| {
            ProblemKind::Malformed
                .because("`sequence` is a number, such as 17, or 17@1 if its id has an era")
        })
    }
}
