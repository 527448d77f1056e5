//! Who may stay connected. Newcomers are always let in: a room that is over its ration loses one of
//! its own, so no room can crowd another out. That one is from the address that takes most of the room,
//! if any takes much. Otherwise addresses count for nothing, since an attacker may have one for each connection.
//! Each room has its own lock, so no node waits while strangers are counted.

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

use super::{Limits, Ration};

/// An address takes much of a ration if it holds more than one part in so many.
const FAIR_PARTS: usize = 64;

/// The part of `address` that a caller cannot change for free: one IPv6 subscriber has a whole /64.
pub fn origin(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() & u128::MAX << 64).into(),
        v4 => v4,
    }
}

/// A group of connections that share a [`Ration`].
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Room {
    Handshakes,
    /// Handshakes that began with a listed key's hint.
    KnownHandshakes(VerifyingKey),
    Strangers,
    Known(VerifyingKey),
}

/// Which way the bytes that a connection holds are going.
#[derive(Clone, Copy)]
pub enum Flow {
    In,
    Out,
    /// Nowhere: a call's buffer stays as large as its largest message until the call ends, and a
    /// service keeps what it is working on.
    Kept,
}

struct Guest {
    origin: IpAddr,
    /// By [`Flow`].
    held: [usize; 3],
    /// The turn since which it has held more than its share without a break.
    heavy_since: Option<u64>,
    revoked: CancellationToken,
}

impl Guest {
    fn bytes(&self) -> usize {
        self.held.iter().sum()
    }
}

/// One room's connections.
struct Register {
    room: Room,
    ration: Ration,
    /// In the order in which they came.
    guests: BTreeMap<u64, Guest>,
    connections: HashMap<IpAddr, usize>,
    bytes: usize,
    turn: u64,
}

impl Register {
    fn new(room: Room, limits: &Limits) -> Self {
        let ration = match room {
            Room::Handshakes => Ration { connections: limits.handshakes, bytes: 0 },
            Room::Strangers => limits.public,
            Room::KnownHandshakes(_) | Room::Known(_) => limits.listed,
        };
        let (guests, connections) = Default::default();
        Self { room, ration, guests, connections, bytes: 0, turn: 0 }
    }

    fn insert(&mut self, number: u64, guest: Guest) {
        *self.connections.entry(guest.origin).or_default() += 1;
        self.guests.insert(number, guest);
        if self.guests.len() > self.ration.connections {
            self.revoke(self.choose_connection_to_close());
        }
    }

    /// The older half of the public keep their places. Of the others the oldest goes, so that each has
    /// time to do its business.
    fn choose_connection_to_close(&self) -> Option<u64> {
        let crowd = Vec::from_iter(self.candidates(&self.connections, self.ration.connections));
        let kept = if self.room == Room::Strangers { crowd.len() / 2 } else { 0 };
        crowd.get(kept).map(|(number, _)| **number)
    }

    fn remove(&mut self, number: u64) -> Option<Guest> {
        let guest = self.guests.remove(&number)?;
        if let Some(count @ 2..) = self.connections.remove(&guest.origin) {
            self.connections.insert(guest.origin, count - 1);
        }
        self.bytes -= guest.bytes();
        Some(guest)
    }

    fn revoke(&mut self, number: Option<u64>) {
        if let Some(guest) = number.and_then(|number| self.remove(number)) {
            guest.revoked.cancel();
        }
    }

    fn hold(&mut self, number: u64, flow: Flow, change: impl FnOnce(usize) -> usize) {
        let Some(guest) = self.guests.get_mut(&number) else { return };
        self.bytes -= guest.bytes();
        guest.held[flow as usize] = change(guest.held[flow as usize]);
        self.bytes += guest.bytes();
        self.turn += 1;
        let heavy = guest.bytes() > self.ration.bytes / 2 / self.ration.connections.max(1);
        guest.heavy_since = heavy.then(|| guest.heavy_since.unwrap_or(self.turn));

        // An honest caller's bytes move on, so whoever has been heavy for longest is a hoarder.
        while self.bytes > self.ration.bytes {
            let mut held = HashMap::<IpAddr, usize>::new();
            for guest in self.guests.values() {
                *held.entry(guest.origin).or_default() += guest.bytes();
            }
            let crowd = self.candidates(&held, self.ration.bytes);
            let hoarder = crowd.min_by_key(|(_, it)| it.heavy_since.unwrap_or(u64::MAX));
            self.revoke(hoarder.map(|(number, _)| *number));
        }
    }

    /// The guests of the address that holds most, if that is much of the `ration`, or else all.
    fn candidates(
        &self,
        held: &HashMap<IpAddr, usize>,
        ration: usize,
    ) -> impl Iterator<Item = (&u64, &Guest)> {
        let parts = held.iter().map(|(origin, held)| (*held, *origin));
        let heaviest = parts.filter(|(part, _)| *part > ration / FAIR_PARTS).max();
        let is_in = move |guest: &Guest| heaviest.is_none_or(|it| guest.origin == it.1);
        self.guests.iter().filter(move |(_, guest)| is_in(guest))
    }
}

#[derive(Clone)]
pub struct Door(Arc<Rooms>);

struct Rooms {
    limits: Limits,
    registers: Mutex<HashMap<Room, Arc<Mutex<Register>>>>,
    admitted: AtomicU64,
}

impl Door {
    pub fn new(limits: Limits) -> Self {
        Self(Arc::new(Rooms { limits, registers: Mutex::default(), admitted: 0.into() }))
    }

    fn register(&self, room: Room) -> Arc<Mutex<Register>> {
        let new = || Arc::new(Mutex::new(Register::new(room, &self.0.limits)));
        self.0.registers.lock().entry(room).or_insert_with(new).clone()
    }

    /// Lets a connection in, to make its handshake in `room`.
    pub fn admit(&self, address: IpAddr, room: Room) -> Arc<Pass> {
        let (origin, revoked) = (origin(address), CancellationToken::new());
        let (number, first) = (self.0.admitted.fetch_add(1, Relaxed), self.register(room));
        let (held, heavy_since) = Default::default();
        let guest = Guest { origin, held, heavy_since, revoked: revoked.clone() };
        first.lock().insert(number, guest);
        Arc::new(Pass { door: self.clone(), first, second: OnceLock::new(), number, revoked })
    }
}

/// One connection's place, given up when this is dropped.
pub struct Pass {
    door: Door,
    /// Its room during the handshake, and after it.
    first: Arc<Mutex<Register>>,
    second: OnceLock<Arc<Mutex<Register>>>,
    number: u64,
    revoked: CancellationToken,
}

impl Pass {
    fn register(&self) -> MutexGuard<'_, Register> {
        self.second.get().unwrap_or(&self.first).lock()
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    pub async fn revoked(&self) {
        self.revoked.cancelled().await;
    }

    /// Moves on from the handshake, before which no bytes are charged.
    pub fn enter(&self, room: Room) {
        let Some(guest) = self.first.lock().remove(self.number) else { return };
        let register = self.second.get_or_init(|| self.door.register(room));
        register.lock().insert(self.number, guest);
    }

    pub fn charge(&self, flow: Flow, bytes: usize) {
        self.register().hold(self.number, flow, |held| held + bytes);
    }

    pub fn release(&self, flow: Flow, bytes: usize) {
        self.register().hold(self.number, flow, |held| held.saturating_sub(bytes));
    }

    pub fn is_revoked(&self) -> bool {
        self.revoked.is_cancelled()
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        self.register().remove(self.number);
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
        let door = Door::new(Limits::default());
        let _idle = Vec::from_iter(
            addresses(Limits::default().handshakes).map(|it| door.admit(it, Room::Handshakes)),
        );
        let validator = [(); 2].map(|()| door.admit(HONEST, Room::Handshakes));
        assert!(validator.iter().all(|pass| !pass.is_revoked()));
    }

    #[test]
    fn handshakes_from_ever_new_addresses_of_one_subscriber_close_only_each_other() {
        let door = Door::new(Limits::default());
        let honest = door.admit(HONEST, Room::Handshakes);
        let flood = (0..5000).map(|it| [0x2001, 0xdb8, 0, 0, it, 0, 0, 1u16].into());
        let _flood = Vec::from_iter(flood.map(|it| door.admit(it, Room::Handshakes)));
        assert!(!honest.is_revoked());
    }

    #[test]
    fn listed_keys_and_earlier_callers_keep_their_connections_while_the_public_comes_and_goes() {
        let door = Door::new(Limits::default());
        let enter = |address, room| {
            let pass = door.admit(address, Room::Handshakes);
            pass.enter(room);
            pass
        };
        let earlier = enter(HONEST, Room::Strangers);
        let mut crowd = addresses(3000).map(|it| enter(it, Room::Strangers));
        let _before = Vec::from_iter(crowd.by_ref().take(1500));
        let key = tidewater_protocol::SigningKey::from_seed([1; 32]).verifying_key();
        let listed = [(); 2].map(|()| enter(HONEST, Room::Known(key)));
        let _after = Vec::from_iter(crowd);
        assert!(listed.iter().chain([&earlier]).all(|pass| !pass.is_revoked()));
    }
}
