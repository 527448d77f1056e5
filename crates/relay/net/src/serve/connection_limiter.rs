//! Limits on connections and their memory, enforced by eviction.
//!
//! A new connection is always admitted. A class of callers that then exceeds its allowance loses
//! one of its own connections, so no class can displace another. The victim comes from the address
//! that uses most of the allowance, if any uses much. Otherwise addresses are ignored, since an
//! attacker may have one for each connection. Each class has its own lock, so no node waits while
//! the public's connections are counted.

use std::{
    collections::{BTreeMap, HashMap},
    net::{IpAddr, Ipv6Addr},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::{Mutex, MutexGuard};
use tidewater_protocol::VerifyingKey;
use tokio_util::sync::CancellationToken;

use super::access::{Allowance, Limits};

/// An address uses much of an allowance if it holds more than this fraction: one part in so many.
const FAIR_PARTS: usize = 64;

/// Returns the part of `address` that a caller cannot change for free. One IPv6 subscriber has a
/// whole /64.
pub fn origin(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() & u128::MAX << 64).into(),
        v4 => v4,
    }
}

/// A class of connections that share an [`Allowance`].
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum PeerClass {
    /// The connections whose first bytes have yet to show whether they have a listed key's hint.
    Unread,
    Handshakes,
    /// The handshakes that began with a listed key's hint.
    ListedHandshakes(VerifyingKey),
    Public,
    Listed(VerifyingKey),
}

/// Where the bytes that a connection holds are.
#[derive(Clone, Copy)]
pub enum Flow {
    /// Read from the socket, and not yet by a call.
    In,
    /// In a call's buffers, or with a service that is working on them.
    Kept,
}

struct Connection {
    origin: IpAddr,
    /// The bytes held, indexed by [`Flow`].
    held: [usize; 2],
    /// The tick since which the connection has continuously held more than its share.
    heavy_since: Option<u64>,
    evicted: CancellationToken,
}

impl Connection {
    fn bytes(&self) -> usize {
        self.held.iter().sum()
    }
}

/// The connections of one class.
struct Group {
    class: PeerClass,
    allowance: Allowance,
    /// The connections, oldest first.
    members: BTreeMap<u64, Connection>,
    connections: HashMap<IpAddr, usize>,
    bytes: usize,
    tick: u64,
}

impl Group {
    fn new(class: PeerClass, limits: &Limits) -> Self {
        let allowance = match class {
            PeerClass::Unread | PeerClass::Handshakes => {
                Allowance { connections: limits.handshakes, bytes: 0 }
            }
            PeerClass::Public => limits.public,
            PeerClass::ListedHandshakes(_) | PeerClass::Listed(_) => limits.listed,
        };
        let (members, connections) = Default::default();
        Self { class, allowance, members, connections, bytes: 0, tick: 0 }
    }

    fn insert(&mut self, number: u64, connection: Connection) {
        *self.connections.entry(connection.origin).or_default() += 1;
        self.members.insert(number, connection);
        if self.members.len() > self.allowance.connections {
            self.evict(self.choose_connection_to_close());
        }
    }

    /// Chooses the oldest connection, so that each has had time to finish. Among the public, the
    /// older half is protected, so that a flood cannot evict established clients.
    fn choose_connection_to_close(&self) -> Option<u64> {
        let candidates =
            Vec::from_iter(self.candidates(&self.connections, self.allowance.connections));
        let kept = if self.class == PeerClass::Public { candidates.len() / 2 } else { 0 };
        candidates.get(kept).map(|(number, _)| **number)
    }

    fn remove(&mut self, number: u64) -> Option<Connection> {
        let connection = self.members.remove(&number)?;
        if let Some(count @ 2..) = self.connections.remove(&connection.origin) {
            self.connections.insert(connection.origin, count - 1);
        }
        self.bytes -= connection.bytes();
        Some(connection)
    }

    fn evict(&mut self, number: Option<u64>) {
        if let Some(connection) = number.and_then(|number| self.remove(number)) {
            connection.evicted.cancel();
        }
    }

    fn hold(&mut self, number: u64, flow: Flow, change: impl FnOnce(usize) -> usize) {
        let Some(connection) = self.members.get_mut(&number) else { return };
        self.bytes -= connection.bytes();
        connection.held[flow as usize] = change(connection.held[flow as usize]);
        self.bytes += connection.bytes();
        self.tick += 1;
        let heavy =
            connection.bytes() > self.allowance.bytes / 2 / self.allowance.connections.max(1);
        connection.heavy_since = heavy.then(|| connection.heavy_since.unwrap_or(self.tick));

        // An honest caller's bytes are soon released, so the victim is the connection that has been
        // over its share for longest.
        while self.bytes > self.allowance.bytes {
            let mut held = HashMap::<IpAddr, usize>::new();
            for connection in self.members.values() {
                *held.entry(connection.origin).or_default() += connection.bytes();
            }
            let candidates = self.candidates(&held, self.allowance.bytes);
            let victim = candidates.min_by_key(|(_, it)| it.heavy_since.unwrap_or(u64::MAX));
            self.evict(victim.map(|(number, _)| *number));
        }
    }

    /// Returns the connections of the address that holds most, if that is much of the `allowance`,
    /// and otherwise all connections.
    fn candidates(
        &self,
        held: &HashMap<IpAddr, usize>,
        allowance: usize,
    ) -> impl Iterator<Item = (&u64, &Connection)> {
        let parts = held.iter().map(|(origin, held)| (*held, *origin));
        let heaviest = parts.filter(|(part, _)| *part > allowance / FAIR_PARTS).max();
        let is_in =
            move |connection: &Connection| heaviest.is_none_or(|it| connection.origin == it.1);
        self.members.iter().filter(move |(_, connection)| is_in(connection))
    }
}

#[derive(Clone)]
pub struct ConnectionLimiter(Arc<Shared>);

struct Shared {
    limits: Limits,
    groups: Mutex<HashMap<PeerClass, Arc<Mutex<Group>>>>,
    admitted: AtomicU64,
}

impl ConnectionLimiter {
    pub fn new(limits: Limits) -> Self {
        Self(Arc::new(Shared { limits, groups: Mutex::default(), admitted: 0.into() }))
    }

    fn group(&self, class: PeerClass) -> Arc<Mutex<Group>> {
        let new = || Arc::new(Mutex::new(Group::new(class, &self.0.limits)));
        self.0.groups.lock().entry(class).or_insert_with(new).clone()
    }

    /// Admits a connection to `class` for its handshake.
    pub fn admit(&self, address: IpAddr, class: PeerClass) -> Arc<ConnectionPermit> {
        let (origin, evicted) = (origin(address), CancellationToken::new());
        let (number, first) = (self.0.admitted.fetch_add(1, Relaxed), self.group(class));
        let (held, heavy_since) = Default::default();
        let connection = Connection { origin, held, heavy_since, evicted: evicted.clone() };
        first.lock().insert(number, connection);
        Arc::new(ConnectionPermit {
            limiter: self.clone(),
            first,
            second: OnceLock::new(),
            number,
            evicted,
            received: AtomicU64::new(0),
        })
    }
}

/// One connection's place in the limiter, which is released on drop.
pub struct ConnectionPermit {
    limiter: ConnectionLimiter,
    /// The connection's group during the handshake. `second` is its group afterwards.
    first: Arc<Mutex<Group>>,
    second: OnceLock<Arc<Mutex<Group>>>,
    number: u64,
    evicted: CancellationToken,
    /// The bytes that have arrived since the handshake.
    pub received: AtomicU64,
}

impl ConnectionPermit {
    fn group(&self) -> MutexGuard<'_, Group> {
        self.second.get().unwrap_or(&self.first).lock()
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    pub async fn evicted(&self) {
        self.evicted.cancelled().await;
    }

    /// Moves the connection to `class` after its handshake. No bytes are charged before this.
    pub fn enter(&self, class: PeerClass) {
        let Some(connection) = self.first.lock().remove(self.number) else { return };
        let group = self.second.get_or_init(|| self.limiter.group(class));
        group.lock().insert(self.number, connection);
    }

    pub fn charge(&self, flow: Flow, bytes: usize) {
        self.group().hold(self.number, flow, |held| held + bytes);
    }

    pub fn release(&self, flow: Flow, bytes: usize) {
        self.group().hold(self.number, flow, |held| held.saturating_sub(bytes));
    }

    pub fn is_evicted(&self) -> bool {
        self.evicted.is_cancelled()
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        self.group().remove(self.number);
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    const HONEST: IpAddr = IpAddr::V4(Ipv4Addr::new(200, 0, 0, 1));

    fn addresses(count: usize) -> impl Iterator<Item = IpAddr> {
        (0..count as u32).map(|number| Ipv4Addr::from_bits(number << 16).into())
    }

    #[test]
    fn idle_handshakes_from_many_addresses_keep_nobody_out() {
        let limiter = ConnectionLimiter::new(Limits::default());
        let _idle = Vec::from_iter(
            addresses(Limits::default().handshakes)
                .map(|it| limiter.admit(it, PeerClass::Handshakes)),
        );
        let validator = [(); 2].map(|()| limiter.admit(HONEST, PeerClass::Handshakes));
        assert!(validator.iter().all(|permit| !permit.is_evicted()));
    }

    #[test]
    fn handshakes_from_ever_new_addresses_of_one_subscriber_close_only_each_other() {
        let limiter = ConnectionLimiter::new(Limits::default());
        let honest = limiter.admit(HONEST, PeerClass::Handshakes);
        let flood = (0..5000).map(|it| [0x2001, 0xdb8, 0, 0, it, 0, 0, 1u16].into());
        let _flood = Vec::from_iter(flood.map(|it| limiter.admit(it, PeerClass::Handshakes)));
        assert!(!honest.is_evicted());
    }

    #[test]
    fn listed_keys_and_earlier_callers_keep_their_connections_while_the_public_comes_and_goes() {
        let limiter = ConnectionLimiter::new(Limits::default());
        let enter = |address, class| {
            let permit = limiter.admit(address, PeerClass::Handshakes);
            permit.enter(class);
            permit
        };
        let earlier = enter(HONEST, PeerClass::Public);
        let mut candidates = addresses(3000).map(|it| enter(it, PeerClass::Public));
        let _before = Vec::from_iter(candidates.by_ref().take(1500));
        let key = tidewater_protocol::SigningKey::from_seed([1; 32]).verifying_key();
        let listed = [(); 2].map(|()| enter(HONEST, PeerClass::Listed(key)));
        let _after = Vec::from_iter(candidates);
        assert!(listed.iter().chain([&earlier]).all(|permit| !permit.is_evicted()));
    }
}
