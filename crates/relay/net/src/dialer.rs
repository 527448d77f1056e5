//! [`Dialer`]: a client's identity and connection settings, from which it makes channels.

use std::{net::IpAddr, sync::Arc};

use rustls::sign::SingleCertAndKey;
use serde::{Deserialize, Serialize};
use tidewater_protocol::{SigningKey, VerifyingKey};

use crate::{
    Channel, Contact, CpuPool, CpuThrottle, Locator, Network, NetworkFile, NodeName, caller_hint,
    channel::Position, keep_alive::KeepAlive, route::Route, tls,
};

/// An HTTP proxy that speaks `CONNECT`. It sees only ciphertext.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proxy {
    /// The listening address, as `host:port`.
    pub address: String,
    /// The nodes that are reached through it; empty for all.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub only: Vec<NodeName>,
}

/// The identity under which we call other nodes, and how we reach them.
#[derive(Clone, Default)]
pub struct Dialer {
    identity: Option<Arc<SigningKey>>,
    credentials: Option<Arc<SingleCertAndKey>>,
    proxy: Option<Proxy>,
    /// The file whose addresses win over those that a change of committee gives.
    addresses: Option<Arc<NetworkFile>>,
    locator: Option<Arc<dyn Locator>>,
    /// See [`Self::following`].
    network: Option<Network>,
    /// See [`Self::accepting_any_key`].
    accepts_any_key: bool,
    window: Option<u32>,
    /// See [`Self::with_fan_out`].
    fan_out: Option<usize>,
    local: Option<IpAddr>,
    throttle: CpuThrottle,
    cores_per_ledger: Option<f64>,
    /// The processor time of the channels, in which each node has an account of its own.
    cpu: Option<Arc<CpuPool<VerifyingKey>>>,
}

impl Dialer {
    /// Calls as an unauthenticated client.
    pub fn anonymous() -> Self {
        Self::default()
    }

    /// Calls as the holder of `identity`.
    pub fn new(identity: &SigningKey) -> Self {
        Self::default().calling_as(identity)
    }

    /// The same dialer with another identity.
    pub fn calling_as(self, identity: &SigningKey) -> Self {
        let credentials = Some(tls::credentials(identity));
        Self { identity: Some(identity.clone().into()), credentials, ..self }
    }

    /// The same dialer as an unauthenticated client.
    pub fn without_identity(self) -> Self {
        Self { identity: None, credentials: None, ..self }
    }

    /// Makes each channel to a replica expect the key that the [latest](Network::latest) `network` gives
    /// it. A revision then ends the connection to the retired key.
    pub fn following(self, network: &Network) -> Self {
        Self { network: Some(network.clone()), ..self }
    }

    /// Does not authenticate the nodes. That suits only public requests whose replies prove themselves.
    pub fn accepting_any_key(self) -> Self {
        Self { accepts_any_key: true, ..self }
    }

    /// Whether it is [`accepting_any_key`](Self::accepting_any_key).
    pub fn accepts_any_key(&self) -> bool {
        self.accepts_any_key
    }

    /// Calls through a proxy, if there is one.
    pub fn through(self, proxy: Option<Proxy>) -> Self {
        Self { proxy, ..self }
    }

    /// Dials each node that the network file names at the address that it has there. A change of
    /// committee carries the nodes' own addresses, at which the public may not be served.
    pub fn with_addresses_of(self, network: &Network) -> Self {
        Self { addresses: Some(network.network_file.clone()), ..self }
    }

    /// Dials a node that has moved at the address that `locator` gives. After
    /// [`with_addresses_of`](Self::with_addresses_of), the file's address is still tried first.
    pub fn with_locator(self, locator: Arc<dyn Locator>) -> Self {
        Self { locator: Some(locator), ..self }
    }

    fn address_of<'a>(&'a self, contact: &'a Contact) -> &'a String {
        let local = self.addresses.as_ref().and_then(|file| {
            let founder =
                || file.validators.iter().find(|it| it.member.identity == contact.identity);
            let named = contact.name.parse().ok().and_then(|name| file.addresses.get(&name));
            named.or_else(|| founder().map(|it| &it.address))
        });
        local.unwrap_or(&contact.address)
    }

    /// Sets a smaller HTTP/2 window, so that a node can send only so many bytes ahead of their
    /// reader.
    pub fn with_window(self, bytes: u32) -> Self {
        Self { window: Some(bytes), ..self }
    }

    /// Suits a client that calls so many `peers`, most of them seldom. It closes each connection that
    /// no call has used for some seconds, and the more peers it has, the less often it pings each.
    pub fn with_fan_out(self, peers: usize) -> Self {
        Self { fan_out: Some(peers), ..self }
    }

    /// Whether the dialer keeps its connections few: see [`Self::with_fan_out`].
    pub fn has_fan_out(&self) -> bool {
        self.fan_out.is_some()
    }

    /// Calls from this one of the machine's addresses.
    pub fn from_address(self, local: IpAddr) -> Self {
        Self { local: Some(local), ..self }
    }

    /// Limits the processor time of this dialer's connections, and its clones', to `cores`. Busy nodes
    /// divide that evenly, and a connection waits only for what its own node has cost.
    pub fn with_cores(self, cores: f64) -> Self {
        Self { cpu: Some(CpuPool::new(cores).into()), ..self }
    }

    /// Limits the processor time of the connections that each [`for_one_ledger`](Self::for_one_ledger) opens.
    pub fn with_cores_per_ledger(self, cores: f64) -> Self {
        Self { cores_per_ledger: Some(cores), ..self }
    }

    /// Returns a dialer [with](Self::with_cores) that limit, capped at `at_most` cores. Without a
    /// limit, it returns a clone.
    pub fn for_one_ledger(&self, at_most: f64) -> Self {
        match self.cores_per_ledger {
            Some(cores) => self.clone().with_cores(cores.min(at_most)),
            None => self.clone(),
        }
    }

    /// Returns a dialer whose connections run under a CPU throttle.
    pub fn with_throttle(self, throttle: CpuThrottle) -> Self {
        Self { throttle, ..self }
    }

    /// A channel with a connection of its own, which is opened when first used.
    pub fn channel(&self, contact: &Contact) -> Channel {
        Channel::new(self.route(contact), self.position_of(contact))
    }

    /// The position whose key a channel to `contact` follows, if the network knows that replica.
    fn position_of(&self, contact: &Contact) -> Option<Position> {
        let network = self.network.clone().filter(|_| !self.accepts_any_key)?;
        let Ok(NodeName::Replica(ledger, index)) = contact.name.parse() else { return None };
        let is_known = (network.latest_genesis().key_history(ledger))
            .any(|(_, keys)| keys.replicas.get(usize::from(index)) == Some(&contact.identity));
        let (dialer, contact) = (self.clone(), contact.clone());
        let route_to =
            Box::new(move |identity| dialer.route(&Contact { identity, ..contact.clone() }));
        is_known.then(|| Position { network, ledger, index, route_to })
    }

    fn route(&self, contact: &Contact) -> Route {
        let expected = Some(contact.identity).filter(|_| !self.accepts_any_key);
        let serves = |proxy: &&Proxy| {
            proxy.only.is_empty() || contact.name.parse().is_ok_and(|n| proxy.only.contains(&n))
        };
        Route {
            contact: Contact { address: self.address_of(contact).clone(), ..contact.clone() },
            server_name: match &self.identity {
                Some(identity) => caller_hint::server_name(identity, contact.identity),
                None => std::net::Ipv4Addr::UNSPECIFIED.into(),
            },
            locator: self.locator.clone(),
            prefers_contact: self.addresses.is_some(),
            window: self.window,
            keep_alive: KeepAlive::among(self.fan_out.unwrap_or(1)),
            closes_unused: self.has_fan_out(),
            local: self.local,
            throttle: self.throttle.clone(),
            cpu: self.cpu.as_ref().map(|it| it.share_of(contact.identity)).unwrap_or_default(),
            proxy: self.proxy.as_ref().filter(serves).map(|proxy| proxy.address.clone()),
            tls: Arc::new(tls::client(self.credentials.clone(), expected)).into(),
        }
    }
}
