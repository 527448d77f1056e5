//! Opens authenticated connections, directly or through an HTTP proxy.
//! Attempts overlap, so a network that heals is used at once, however long its round trip.
//! A node that refuses costs one system call, and one that is frozen one handshake a dial.

use std::{io, net::IpAddr, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use rustls::{pki_types::ServerName, sign::SingleCertAndKey};
use serde::{Deserialize, Serialize};
use tidewater_protocol::SigningKey;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream, lookup_host},
    time::{Instant, MissedTickBehavior, interval, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::{Channel, Contact, CpuShare, NodeName, Turns, caller_hint, silence::Watched, tls};

/// TCP sends a lost SYN again after a second or more, so we send fresh ones instead.
const OVERLAP: Duration = Duration::from_millis(200);
/// A dial ends after this long, so that its caller may turn to another node.
const PATIENCE: Duration = Duration::from_secs(3);
const MAX_PROXY_REPLY: usize = 1024;

/// An HTTP proxy that speaks `CONNECT`. It sees only ciphertext.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proxy {
    /// Where it listens, as `host:port`.
    pub address: String,
    /// The nodes that are reached through it; empty for all.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub only: Vec<NodeName>,
}

/// Who we are to those we call, and by which way we call them.
#[derive(Clone, Default)]
pub struct Dialer {
    identity: Option<Arc<SigningKey>>,
    credentials: Option<Arc<SingleCertAndKey>>,
    proxy: Option<Proxy>,
    window: Option<u32>,
    local: Option<IpAddr>,
    turns: Turns,
    cores_per_ledger: Option<f64>,
    cpu: CpuShare,
}

impl Dialer {
    /// Calls as a stranger.
    pub fn anonymous() -> Self {
        Self::default()
    }

    /// Calls as the holder of `identity`.
    pub fn new(identity: &SigningKey) -> Self {
        let credentials = Some(tls::credentials(identity));
        Self { identity: Some(identity.clone().into()), credentials, ..Self::default() }
    }

    /// Calls through a proxy, if there is one.
    pub fn through(self, proxy: Option<Proxy>) -> Self {
        Self { proxy, ..self }
    }

    /// Lets a node send only so many bytes ahead of their reader, in place of enough for any link.
    pub fn with_window(self, bytes: u32) -> Self {
        Self { window: Some(bytes), ..self }
    }

    /// Calls from this one of the machine's addresses.
    pub fn from_address(self, local: IpAddr) -> Self {
        Self { local: Some(local), ..self }
    }

    /// Limits the processor time of the connections that each [`for_one_ledger`](Self::for_one_ledger) opens.
    pub fn with_cores_per_ledger(self, cores: f64) -> Self {
        Self { cores_per_ledger: Some(cores), ..self }
    }

    /// A dialer whose connections have that limit together, lowered to `at_most` cores if there is one.
    pub fn for_one_ledger(&self, at_most: f64) -> Self {
        let cpu = self.cores_per_ledger.map(|cores| CpuShare::of_cores(cores.min(at_most)));
        Self { cpu: cpu.unwrap_or_default(), ..self.clone() }
    }

    /// Returns a dialer whose connections run under a CPU throttle.
    pub fn taking(self, turns: Turns) -> Self {
        Self { turns, ..self }
    }

    /// A channel with a connection of its own, which is opened when first used.
    pub fn channel(&self, contact: &Contact) -> Channel {
        let serves = |proxy: &&Proxy| {
            proxy.only.is_empty() || contact.name.parse().is_ok_and(|n| proxy.only.contains(&n))
        };
        Channel::new(Route {
            contact: contact.clone(),
            server_name: match &self.identity {
                Some(identity) => caller_hint::server_name(identity, contact.identity),
                None => std::net::Ipv4Addr::UNSPECIFIED.into(),
            },
            window: self.window,
            local: self.local,
            turns: self.turns.clone(),
            cpu: self.cpu.clone(),
            proxy: self.proxy.as_ref().filter(serves).map(|proxy| proxy.address.clone()),
            tls: Arc::new(tls::client(self.credentials.clone(), contact.identity)).into(),
        })
    }
}

/// The way to one node.
pub(crate) struct Route {
    pub contact: Contact,
    pub window: Option<u32>,
    pub turns: Turns,
    pub cpu: CpuShare,
    local: Option<IpAddr>,
    proxy: Option<String>,
    tls: TlsConnector,
    server_name: ServerName<'static>,
}

impl Route {
    pub async fn dial(&self) -> io::Result<TlsStream<Watched>> {
        let socket = timeout(PATIENCE, self.reach()).await??;
        timeout(PATIENCE, self.tls.connect(self.server_name.clone(), socket)).await?
    }

    /// The first answer decides, be it yes or no.
    async fn reach(&self) -> io::Result<Watched> {
        let mut attempts = FuturesUnordered::new();
        let mut pace = interval(OVERLAP);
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

    async fn attempt(&self) -> io::Result<Watched> {
        let first_hop = self.proxy.as_ref().unwrap_or(&self.contact.address);
        let began = Instant::now();
        let mut socket = match self.local {
            Some(local) => connect_from(local, first_hop).await?,
            None => TcpStream::connect(first_hop).await?,
        };
        socket.set_nodelay(true)?;
        if self.proxy.is_some() {
            tunnel(&mut socket, &self.contact).await?;
        }
        Ok(Watched::new(socket, began.elapsed()))
    }
}

async fn connect_from(local: IpAddr, remote: &str) -> io::Result<TcpStream> {
    let socket = if local.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.bind((local, 0).into())?;
    let remote = lookup_host(remote).await?.find(|it| it.is_ipv4() == local.is_ipv4());
    socket.connect(remote.ok_or(io::ErrorKind::AddrNotAvailable)?).await
}

/// In TLS the client speaks first, so all that arrives here is the proxy's own reply.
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
