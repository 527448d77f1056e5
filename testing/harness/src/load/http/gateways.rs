//! Requests to a network's gateways, in turn, over a bounded number of connections.

use std::{
    fs,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{
    Method, Request, Response,
    body::Incoming,
    client::conn::http1::{self, SendRequest},
    header::{CONTENT_TYPE, HOST, RETRY_AFTER},
};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tidewater_deploy::NetworkDir;
use tokio::{
    net::TcpStream,
    sync::{OwnedSemaphorePermit, Semaphore},
};

/// The file in a network's directory that has each gateway's `IP:PORT`, one to a line.
const GATEWAYS_FILE: &str = "gateways.txt";

type Connection = SendRequest<Full<Bytes>>;

/// Reads the gateways' addresses. There is at least one.
pub fn addresses(dir: &NetworkDir) -> Result<Vec<SocketAddr>> {
    let file = dir.folder().join(GATEWAYS_FILE);
    let advice = || format!("{} must list the gateways, as IP:PORT", file.display());
    let text = fs::read_to_string(&file).with_context(advice)?;
    let addresses = text.split_whitespace().map(str::parse).collect::<Result<Vec<_>, _>>();
    let addresses = addresses.with_context(advice)?;
    ensure!(!addresses.is_empty(), advice());
    Ok(addresses)
}

/// Lists the gateways' `addresses` in the network's directory, for the load.
pub fn list_gateways(dir: &NetworkDir, addresses: &[SocketAddr]) -> Result<()> {
    let lines = Vec::from_iter(addresses.iter().map(ToString::to_string));
    Ok(fs::write(dir.folder().join(GATEWAYS_FILE), lines.join("\n"))?)
}

/// The delay that a response's `Retry-After` asks for, which a gateway gives in seconds.
pub fn retry_after<T>(response: &Response<T>) -> Option<Duration> {
    let seconds = response.headers().get(RETRY_AFTER)?.to_str().ok()?.parse().ok()?;
    Some(Duration::from_secs(seconds))
}

/// A connection pool with an equal share for each gateway. Hyper's own pool bounds only idle connections.
pub struct Pool {
    gateways: Vec<Arc<Gateway>>,
    turn: AtomicUsize,
}

struct Gateway {
    address: SocketAddr,
    slots: Arc<Semaphore>,
    idle: Mutex<Vec<Connection>>,
}

/// The right to one connection of a [`Pool`], for one request.
pub struct Lease {
    gateway: Arc<Gateway>,
    _slot: OwnedSemaphorePermit,
}

impl Pool {
    /// A pool of `size` connections, rounded up to a multiple of the number of `addresses`.
    pub fn new(addresses: &[SocketAddr], size: usize) -> Self {
        let gateway = |&address| {
            let slots = Arc::new(Semaphore::new(size.div_ceil(addresses.len())));
            Arc::new(Gateway { address, slots, idle: Mutex::default() })
        };
        Self { gateways: addresses.iter().map(gateway).collect(), turn: 0.into() }
    }

    /// Waits for a connection to the gateway whose turn it is.
    pub async fn lease(&self) -> Lease {
        let gateway = self.next_gateway();
        let slot = gateway.slots.clone().acquire_owned().await;
        Lease { gateway, _slot: slot.expect("the semaphore is never closed") }
    }

    /// The same, unless all of that gateway's connections are in use.
    pub fn try_lease(&self) -> Option<Lease> {
        let gateway = self.next_gateway();
        Some(Lease { _slot: gateway.slots.clone().try_acquire_owned().ok()?, gateway })
    }

    fn next_gateway(&self) -> Arc<Gateway> {
        self.gateways[self.turn.fetch_add(1, Relaxed) % self.gateways.len()].clone()
    }
}

impl Lease {
    /// Makes a request, and reads the whole response, whatever its status.
    pub async fn request(
        self,
        method: Method,
        path: &str,
        body: Vec<u8>,
    ) -> Result<Response<Bytes>> {
        let mut connection = self.connection().await?;
        let (head, body) = self.send(&mut connection, method, path, body).await?.into_parts();
        let body = body.collect().await?.to_bytes();
        self.gateway.idle.lock().push(connection);
        Ok(Response::from_parts(head, body))
    }

    /// Opens a stream, whose connection closes when the response is dropped. Keep the lease until then.
    pub async fn stream(&self, path: &str) -> Result<Response<Incoming>> {
        self.send(&mut self.connection().await?, Method::GET, path, Vec::new()).await
    }

    async fn connection(&self) -> Result<Connection> {
        let take_idle = || self.gateway.idle.lock().pop();
        while let Some(mut idle) = take_idle() {
            if idle.ready().await.is_ok() {
                return Ok(idle);
            }
        }
        let socket = TcpStream::connect(self.gateway.address).await?;
        socket.set_nodelay(true)?;
        let (connection, driver) = http1::handshake(TokioIo::new(socket)).await?;
        tokio::spawn(driver);
        Ok(connection)
    }

    async fn send(
        &self,
        connection: &mut Connection,
        method: Method,
        path: &str,
        body: Vec<u8>,
    ) -> Result<Response<Incoming>> {
        let request = Request::builder().method(method).uri(path);
        let request = request.header(HOST, self.gateway.address.to_string());
        let request = request.header(CONTENT_TYPE, "application/json").body(body.into())?;
        Ok(connection.send_request(request).await?)
    }
}
