//! Opens a TLS connection to one node, directly or through an HTTP proxy.
//!
//! Connection attempts overlap, so a network that heals is used at once, however long its round trip.
//! A node that refuses connections costs one system call for each dial, and a frozen one one handshake.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use rustls::pki_types::ServerName;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    time::{Instant, MissedTickBehavior, interval, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::{
    Contact, CpuShare, CpuThrottle,
    idle_timeout::IdleTimeoutSocket,
    resolver::resolve,
    short_polls::{CheckedSocket, TimeSlice},
};

/// The time between overlapping connection attempts. TCP would resend a lost SYN only after a
/// second.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(200);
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

    /// Makes overlapping attempts, and returns the result of the first that completes, even if it
    /// failed.
    async fn reach(&self) -> io::Result<IdleTimeoutSocket> {
        let mut attempts = FuturesUnordered::new();
        let mut pace = interval(ATTEMPT_INTERVAL);
        pace.set_missed_tick_behavior(MissedTickBehavior::Delay);
        pace.reset();
        loop {
            attempts.push(self.attempt());
            tokio::select! {
                biased;
                Some(answer) = attempts.next() => return answer,
                _ = pace.tick() => {}
            }
        }
    }

    async fn attempt(&self) -> io::Result<IdleTimeoutSocket> {
        let first_hop = self.proxy.as_ref().unwrap_or(&self.contact.address);
        let addresses = resolve(first_hop).await?;
        let began = Instant::now();
        let mut socket = match self.local {
            Some(local) => connect_from(local, &addresses).await?,
            None => TcpStream::connect(&addresses[..]).await?,
        };
        socket.set_nodelay(true)?;
        if self.proxy.is_some() {
            tunnel(&mut socket, &self.contact).await?;
        }
        Ok(IdleTimeoutSocket::new(socket, began.elapsed()))
    }
}

async fn connect_from(local: IpAddr, remote: &[SocketAddr]) -> io::Result<TcpStream> {
    let socket = if local.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.bind((local, 0).into())?;
    let remote = remote.iter().copied().find(|it| it.is_ipv4() == local.is_ipv4());
    socket.connect(remote.ok_or(io::ErrorKind::AddrNotAvailable)?).await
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
