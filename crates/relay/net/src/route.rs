//! Opens a TLS connection to one node, directly or through an HTTP proxy.
//!
//! Connection attempts overlap, so a network that heals is used at once, however long its round trip.
//! A node that refuses connections costs one system call for each dial, and a frozen one one handshake.

use std::{io, net::IpAddr, pin::pin, sync::Arc, time::Duration};

use futures::future::{Either, select};
use rustls::pki_types::ServerName;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{Instant, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::{
    Contact, CpuShare, CpuThrottle, Locator,
    happy_eyeballs::{connect_in_turn, overlapping},
    idle_timeout::IdleTimeoutSocket,
    keep_alive::KeepAlive,
    resolver::resolve,
    short_polls::{CheckedSocket, TimeSlice},
};

/// The timeout of each of a dial's two stages, so that the caller can turn to another node.
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_PROXY_REPLY: usize = 1024;
/// How long a dial may take before the node is also sought elsewhere.
const HEAD_START: Duration = Duration::from_millis(700);

type Stream = TlsStream<CheckedSocket<IdleTimeoutSocket, TimeSlice>>;

/// Everything that is needed to connect to one node.
pub(crate) struct Route {
    pub contact: Contact,
    pub locator: Option<Arc<dyn Locator>>,
    /// Whether the contact's address is tried before an announced one.
    pub prefers_contact: bool,
    pub window: Option<u32>,
    pub keep_alive: KeepAlive,
    /// Whether a connection is closed once no call uses it.
    pub closes_unused: bool,
    pub throttle: CpuThrottle,
    pub cpu: CpuShare,
    pub local: Option<IpAddr>,
    pub proxy: Option<String>,
    pub tls: TlsConnector,
    pub server_name: ServerName<'static>,
}

impl Route {
    /// The address that a dial tries first.
    pub fn first_address(&self) -> String {
        let locator = self.locator.as_ref().filter(|_| !self.prefers_contact);
        let announced = locator.and_then(|it| it.endpoint(&self.contact.identity));
        announced.unwrap_or_else(|| self.contact.address.clone())
    }

    /// Dials the first address. If that fails or is slow, it also dials the announced one.
    pub async fn dial(&self) -> io::Result<Stream> {
        let address = self.first_address();
        let mut first = pin!(self.dial_at(&address));
        let Some(locator) = &self.locator else { return first.await };
        let second = pin!(async {
            let announced = locator.look_up(&self.contact.identity).await;
            let announced = announced.filter(|it| *it != address)?;
            let moved = |error| io::Error::other(format!("it has moved to {announced}: {error}"));
            Some(self.dial_at(&announced).await.map_err(moved))
        });
        let ended = match timeout(HEAD_START, &mut first).await {
            Ok(result) => Either::Left((result, second)),
            Err(_) => select(first, second).await,
        };
        match ended {
            Either::Left((Ok(stream), _)) | Either::Right((Some(Ok(stream)), _)) => Ok(stream),
            Either::Left((failed, second)) => second.await.unwrap_or(failed),
            Either::Right((_, first)) => first.await,
        }
    }

    async fn dial_at(&self, address: &str) -> io::Result<Stream> {
        let socket =
            timeout(DIAL_TIMEOUT, overlapping(|turn| self.attempt(address, turn))).await??;
        let mut socket = CheckedSocket::new(socket, TimeSlice);
        socket.read_ahead();
        timeout(DIAL_TIMEOUT, self.tls.connect(self.server_name.clone(), socket)).await?
    }

    async fn attempt(&self, address: &str, turn: usize) -> io::Result<IdleTimeoutSocket> {
        let first_hop = self.proxy.as_deref().unwrap_or(address);
        let addresses = resolve(first_hop).await?;
        let began = Instant::now();
        let mut socket = connect_in_turn(self.local, &addresses, turn).await?;
        if self.proxy.is_some() {
            tunnel(&mut socket, &self.contact.name, address).await?;
        }
        self.keep_alive.start_probes(&socket)?;
        Ok(IdleTimeoutSocket::new(socket, self.keep_alive.idle_timeout() + began.elapsed()))
    }
}

/// Opens an HTTP `CONNECT` tunnel. In TLS the client speaks first, so only the proxy's reply can
/// arrive.
async fn tunnel(socket: &mut TcpStream, name: &str, address: &str) -> io::Result<()> {
    let request =
        format!("CONNECT {address} HTTP/1.1\r\nHost: {address}\r\nTidewater-To: {name}\r\n\r\n");
    socket.write_all(request.as_bytes()).await?;
    let mut reply = Vec::with_capacity(MAX_PROXY_REPLY);
    while !reply.ends_with(b"\r\n\r\n") {
        if reply.len() >= MAX_PROXY_REPLY || socket.read_buf(&mut reply).await? == 0 {
            return Err(io::Error::other("the proxy gave no complete reply"));
        }
    }
    match String::from_utf8_lossy(&reply).split_whitespace().nth(1) {
        Some("200") => Ok(()),
        status => Err(io::Error::other(format!("the proxy answered {}", status.unwrap_or("")))),
    }
}
