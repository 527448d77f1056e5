//! The requests to one node: few at a time, more slowly once it says that they are too many, and on new
//! connections after one has gone silent.

use std::error::Error as _;
use std::time::Duration;

use alloy::rpc::client::RpcClient;
use alloy::transports::http::Http;
use alloy::transports::{RpcError, TransportError};
use reqwest::{StatusCode, Url};
use serde_json::Value;
use serde_json::value::RawValue;
use tokio::sync::{Mutex, Semaphore, watch};
use tokio::time::{Instant, sleep, sleep_until};

use crate::abi::describe_revert;
use crate::error::{Error, Result};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// Four sealers stay within the 80 connections that Besu takes by default.
const MAX_CONNECTIONS: usize = 16;
/// The bounds of the time between two requests, while the node limits their rate.
const LEAST_SPACING: Duration = Duration::from_millis(5);
const MOST_SPACING: Duration = Duration::from_millis(500);
/// How often a request is made while the node says that there are too many.
const ATTEMPTS: usize = 8;
/// "Limit exceeded" in EIP-1474, and the code with which providers copy HTTP's.
const RATE_LIMIT_CODES: [i64; 2] = [-32005, 429];

type Reply = std::result::Result<Box<RawValue>, TransportError>;

pub(crate) struct Transport {
    url: Url,
    /// Replacing it drops its connections, and ends the requests that wait on them.
    client: watch::Sender<RpcClient>,
    connections: Semaphore,
    last_request: Mutex<Instant>,
    spacing: watch::Sender<Duration>,
}

impl Transport {
    pub fn new(address: &str) -> Result<Self> {
        let url = address.parse::<Url>().ok();
        let url = url.filter(|it| matches!(it.scheme(), "http" | "https")).ok_or_else(|| {
            Error::Invalid(
                "an RPC address must be a URL that begins with http:// or https://".into(),
            )
        })?;
        Ok(Self {
            client: watch::Sender::new(new_client(&url)?),
            url,
            connections: Semaphore::new(MAX_CONNECTIONS),
            last_request: Mutex::new(Instant::now()),
            spacing: watch::Sender::new(Duration::ZERO),
        })
    }

    /// The address without its path or password.
    pub fn origin(&self) -> String {
        self.url.origin().ascii_serialization()
    }

    /// Every method that this crate uses may be repeated.
    pub async fn request(&self, method: &'static str, params: Value) -> Result<Box<RawValue>> {
        let _connection = self.connections.acquire().await;
        let mut attempts = 0;
        loop {
            let spacing = self.await_turn().await;
            let reply = self.attempt(method, params.clone()).await?;
            let is_limited = reply.as_ref().is_err_and(is_rate_limit);
            // Requests that were refused together slow the next ones only once.
            self.spacing.send_modify(|it| match is_limited {
                true => *it = (2 * spacing).clamp(LEAST_SPACING, MOST_SPACING).max(*it),
                false if *it < LEAST_SPACING => *it = Duration::ZERO,
                false => *it -= *it / 8,
            });
            attempts += 1;
            if !is_limited || attempts == ATTEMPTS {
                return reply.map_err(|error| self.explain(method, &error));
            }
        }
    }

    /// Returns the spacing that it has kept.
    async fn await_turn(&self) -> Duration {
        let mut last_request = self.last_request.lock().await;
        let spacing = *self.spacing.borrow();
        if !spacing.is_zero() {
            sleep_until(*last_request + spacing).await;
        }
        *last_request = Instant::now();
        spacing
    }

    async fn attempt(&self, method: &'static str, params: Value) -> Result<Reply> {
        let mut current = self.client.subscribe();
        let client = current.borrow_and_update().clone();
        tokio::select! {
            biased;
            reply = client.request(method, params) => return Ok(reply),
            _ = current.changed() => {}
            () = sleep(REQUEST_TIMEOUT) => drop(self.client.send_replace(new_client(&self.url)?)),
        }
        let cause = format!("a request has timed out after {REQUEST_TIMEOUT:?}");
        Err(Error::Unreachable { node: self.origin(), cause })
    }

    fn explain(&self, method: &'static str, error: &TransportError) -> Error {
        if let RpcError::ErrorResp(reply) = error {
            return match reply.as_revert_data() {
                Some(data) => Error::Reverted(describe_revert(&data)),
                None => {
                    Error::Refused { method, message: reply.message.replace(char::is_control, "") }
                }
            };
        }
        if status_of(error) == Some(StatusCode::PAYLOAD_TOO_LARGE) {
            return Error::Refused {
                method,
                message: "the request is too large (HTTP 413)".into(),
            };
        }
        // The outer errors quote the whole URL.
        let causes = std::iter::successors(error.source(), |&cause| cause.source());
        let cause = causes.last().map_or_else(|| error.to_string(), ToString::to_string);
        Error::Unreachable { node: self.origin(), cause }
    }
}

fn new_client(url: &Url) -> Result<RpcClient> {
    // Plain HTTP trusts nobody, and so needs none of the system's certificates.
    let tls = tidewater_tls_verifier::client_config((url.scheme() == "http").then(Vec::new), false);
    let tls = tls.map_err(|error| Error::Invalid(error.to_string()))?.with_no_client_auth();
    let http = reqwest::Client::builder().pool_max_idle_per_host(MAX_CONNECTIONS).no_proxy();
    let http = http.tls_backend_preconfigured(tls).build();
    let http = http.map_err(|error| Error::Invalid(error.to_string()))?;
    Ok(RpcClient::new(Http::with_client(http, url.clone()), false))
}

fn status_of(error: &TransportError) -> Option<StatusCode> {
    let RpcError::Transport(kind) = error else { return None };
    StatusCode::from_u16(kind.as_http_error()?.status).ok()
}

fn is_rate_limit(error: &TransportError) -> bool {
    status_of(error) == Some(StatusCode::TOO_MANY_REQUESTS)
        || error.as_error_resp().is_some_and(|it| RATE_LIMIT_CODES.contains(&it.code))
}
