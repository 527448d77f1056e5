//! Who a server's callers are, where each class is served, and within which limits.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Genesis, VerifyingKey};
use tokio::runtime::Handle;

use crate::CpuThrottle;

/// What one class of callers may hold at once. Beyond it, one of the class's connections is
/// evicted.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    /// The most open connections.
    pub connections: usize,
    /// The most bytes in requests that are incomplete, unread or held by a service, and in unsent
    /// replies.
    pub bytes: usize,
}

/// A server's resource limits.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most connections of the public that are still in their handshake. As many again may have
    /// sent nothing yet.
    pub handshakes: usize,
    /// The allowance of the whole public together.
    pub public: Allowance,
    /// The allowance of each listed key.
    pub listed: Allowance,
    /// The most concurrent calls on one connection.
    pub streams: u32,
    /// The part of a core that the public's thread may use, handshakes included.
    pub public_cores: f64,
    /// The part of a core for all nodes' connections. Listed keys' handshakes get the same again.
    pub node_cores: f64,
    /// The cores for all listed keys' blocking work, and also the most threads that one key may
    /// occupy.
    pub worker_cores: u8,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            handshakes: 512,
            public: Allowance { connections: 1024, bytes: 256 << 20 },
            listed: Allowance { connections: 256, bytes: 192 << 20 },
            streams: 128,
            public_cores: 0.3,
            node_cores: 0.8,
            worker_cores: 8,
        }
    }
}

/// Where a node serves the public. Its configuration says `"shared"`, `"closed"` or an address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PublicAccess {
    /// On the same port as nodes and listed clients.
    #[default]
    Shared,
    // This and the next keep strangers from a node's port. The gain was not measured. They are off
    // because anybody may then no longer relay or read there. Turn one on for a private network, or
    // to put a firewall before the public. See journal/decisions/two-listeners.md.
    /// Nowhere: a caller whose key is not listed is disconnected after the handshake.
    Closed,
    /// Only on a port of its own, which a proxy or a firewall can guard.
    #[serde(untagged)]
    At(SocketAddr),
}

/// The role in which a key is listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Listing {
    /// The key is a replica's, a validator's or a relayer's.
    Node,
    /// The key is a client's, such as a gateway's or a bank's.
    Client,
    /// A revision has retired the key. Its holder is one of the public, and loses the connections that
    /// it opened before.
    Retired,
}

impl Listing {
    /// [`Self::Retired`], if some ledger has retired `key`.
    pub fn if_retired(genesis: &Genesis, key: &VerifyingKey) -> Option<Self> {
        genesis.ring.lists().any(|(it, _)| genesis.has_retired(it, key)).then_some(Self::Retired)
    }
}

/// The caller behind a request.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    /// The key that the caller proved to hold. Anybody can make one.
    pub identity: Option<VerifyingKey>,
    /// Whether the server lists that key. Otherwise the caller is one of the public.
    pub is_listed: bool,
    /// A number that is different for each connection to this server.
    pub connection: u64,
    /// The part of the caller's address that it cannot change for free.
    pub origin: IpAddr,
}

impl Caller {
    /// Returns the caller's key, if the server lists it.
    pub fn listed_key(&self) -> Option<VerifyingKey> {
        self.identity.filter(|_| self.is_listed)
    }

    /// Returns a request's caller, which is present on every request that came through
    /// [`serve`](crate::serve()).
    pub fn of<T>(request: &tonic::Request<T>) -> Option<&Self> {
        request.extensions().get()
    }
}

/// The runtimes on which listed keys' connections are served once their handshake is done.
/// No class of caller can delay another that has a runtime of its own.
#[derive(Clone)]
pub struct Runtimes {
    /// The runtime for listed clients.
    pub clients: Handle,
    /// The runtime for validators, listed relayers and other ledgers' replicas.
    pub nodes: Handle,
    /// The runtime for a replica's peers.
    pub peers: Handle,
    /// Those peers, each with the throttle that its outbound connections use.
    pub peer_throttles: Vec<(VerifyingKey, CpuThrottle)>,
}

impl Runtimes {
    /// Uses the current runtime for every listed key.
    pub fn current() -> Self {
        let [clients, nodes, peers] = [(); 3].map(|()| Handle::current());
        Self { clients, nodes, peers, peer_throttles: Vec::new() }
    }
}

/// Whom a server serves, and within which limits.
pub struct Access<F> {
    /// The function that looks a key up.
    pub listing: F,
    /// Where everybody else is served.
    pub public: PublicAccess,
    /// The resource limits.
    pub limits: Limits,
}
