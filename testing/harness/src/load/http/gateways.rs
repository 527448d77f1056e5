//! Requests to a network's gateways, in turn, over pooled connections.

use std::{
    fs,
    net::SocketAddr,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{Method, Request, body::Incoming, header::CONTENT_TYPE};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use serde::de::DeserializeOwned;
use tidewater_deploy::NetworkDir;

/// The file in a network's directory that has each gateway's `IP:PORT`, one to a line.
pub const GATEWAYS_FILE: &str = "gateways.txt";

pub struct Gateways {
    addresses: Vec<SocketAddr>,
    turn: AtomicUsize,
    client: Client<HttpConnector, Full<Bytes>>,
}

impl Gateways {
    pub fn of(dir: &NetworkDir) -> Result<Self> {
        let file = dir.folder().join(GATEWAYS_FILE);
        let advice = || format!("{} must list the gateways, as IP:PORT", file.display());
        let text = fs::read_to_string(&file).with_context(advice)?;
        let addresses = text.split_whitespace().map(str::parse).collect::<Result<Vec<_>, _>>();
        let addresses = addresses.with_context(advice)?;
        ensure!(!addresses.is_empty(), advice());
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new()).build(connector);
        Ok(Self { addresses, turn: 0.into(), client })
    }

    /// The body of the response, whatever its status.
    pub async fn get(&self, path: &str) -> Result<Incoming> {
        self.request(Method::GET, path, Vec::new()).await
    }

    pub async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &serde_json::Value,
    ) -> Result<T> {
        let response = self.request(Method::POST, path, serde_json::to_vec(body)?).await?;
        let bytes = response.collect().await?.to_bytes();
        serde_json::from_slice(&bytes).with_context(|| String::from_utf8_lossy(&bytes).into_owned())
    }

    async fn request(&self, method: Method, path: &str, body: Vec<u8>) -> Result<Incoming> {
        let address = self.addresses[self.turn.fetch_add(1, Relaxed) % self.addresses.len()];
        let request = Request::builder().method(method).uri(format!("http://{address}{path}"));
        let request = request.header(CONTENT_TYPE, "application/json").body(body.into())?;
        Ok(self.client.request(request).await?.into_body())
    }
}
