//! Opens a TLS connection to one node, directly or through an HTTP proxy.
//!
//! Connection attempts overlap, so a network that heals is used at once, however long its round trip.
//! A node that refuses connections costs one system call for each dial, and a frozen one one handshake.

use std::{io, net::IpAddr, time::Duration};

use rustls::pki_types::ServerName;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{Instant, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::{
    Contact, CpuShare, CpuThrottle,
    happy_eyeballs::{connect_in_turn, overlapping},
    idle_timeout::IdleTimeoutSocket,
    resolver::resolve,
    short_polls::{CheckedSocket, TimeSlice},
};

/// The timeout of each of a dial's two stages, so that the caller can turn to another node.
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_PROXY_REPLY: usize = 1024;

/// Everything that is needed to connect to one node.
pub(crate) struct Route {
    pub contact: Contact,
    pub window: Option<u32>,
    pub throttle: CpuThrottle,
    pub cpu: CpuShare,
    pub local: Option<IpAddr>,
    pub proxy: Option<String>,
    pub tls: TlsConnector,
    pub server_name: ServerName<'static>,
}

impl Route {
    pub async fn dial(&self) -> io::Result<TlsStream<CheckedSocket<IdleTimeoutSocket, TimeSlice>>> {
        let socket = CheckedSocket::new(timeout(DIAL_TIMEOUT, self.reach()).await??, TimeSlice);
        timeout(DIAL_TIMEOUT, self.tls.connect(self.server_name.clone(), socket)).await?
    }

    async fn reach(&self) -> io::Result<IdleTimeoutSocket> {
        overlapping(|turn| self.attempt(turn)).await
    }

    async fn attempt(&self, turn: usize) -> io::Result<IdleTimeoutSocket> {
        let first_hop = self.proxy.as_ref().unwrap_or(&self.contact.address);
        let addresses = resolve(first_hop).await?;
        let began = Instant::now();
        let mut socket = connect_in_turn(self.local, &addresses, turn).await?;
        if self.proxy.is_some() {
            tunnel(&mut socket, &self.contact).await?;
        }
        Ok(IdleTimeoutSocket::new(socket, began.elapsed()))
    }
}

/// Opens an HTTP `CONNECT` tunnel. In TLS the client speaks first, so only the proxy's reply can
/// arrive.
async fn tunnel(socket: &mut TcpStream, target: &Contact) -> io::Result<()> {
    let Contact { name, address, .. } = target;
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
