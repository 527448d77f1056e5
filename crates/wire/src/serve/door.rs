//! Who may stay connected. Newcomers are always let in: a room that is over its ration loses one of
//! its own, so no room can crowd another out. That one is from the address that takes most of the room,
//! if any takes much. Otherwise addresses count for nothing, since an attacker may have one for each connection.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    net::{IpAddr, Ipv6Addr},
    sync::Arc,
};

use parking_lot::Mutex;
use tidewater_proof::VerifyingKey;
use tokio_util::sync::CancellationToken;

use super::{CpuShare, Limits, Ration};

/// An address takes much of a ration if it holds more than one part in so many.
const FAIR_PARTS: usize = 64;

/// A group of connections that share a [`Ration`].
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Room {
    Handshakes,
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
    room: Room,
    origin: IpAddr,
    /// By [`Flow`].
    held: [usize; 3],
    /// The turn since which it has held more than its share without a break.
    heavy_since: Option<u64>,
    cpu: CpuShare,
    revoked: CancellationToken,
}

impl Guest {
    fn bytes(&self) -> usize {
        self.held.iter().sum()
    }
}

#[derive(Default)]
struct Usage {
    connections: usize,
    bytes: usize,
}

struct Register {
    limits: Limits,
    /// By the turn at which they came.
    guests: BTreeMap<u64, Guest>,
    rooms: HashMap<Room, Usage>,
    turn: u64,
}

impl Register {
    fn ration(&self, room: Room) -> Ration {
        match room {
            Room::Handshakes => Ration { connections: self.limits.handshakes, bytes: 0 },
            Room::Strangers => self.limits.strangers,
            Room::Known(_) => self.limits.known,
        }
    }

    fn insert(&mut self, number: u64, guest: Guest) {
        let (room, ration) = (guest.room, self.ration(guest.room));
        self.guests.insert(number, guest);
        let usage = self.rooms.entry(room).or_default();
        usage.connections += 1;
        if usage.connections > ration.connections {
            let crowd = self.candidates(room, ration.connections, |_| 1);
            let mut ranks =
                Vec::from_iter(crowd.iter().map(|(n, it)| (Reverse(it.cpu.credit()), *n)));
            // Half of the strangers keep their places: those with most credit, and then the oldest.
            // Of the others the oldest goes, so that each has time to do its business.
            let kept = if room == Room::Strangers { ranks.len() / 2 } else { 0 };
            ranks.select_nth_unstable(kept);
            self.revoke(ranks[kept..].iter().map(|(_, number)| *number).min());
        }
    }

    fn remove(&mut self, number: u64) -> Option<Guest> {
        let guest = self.guests.remove(&number)?;
        let usage = self.rooms.entry(guest.room).or_default();
        usage.connections -= 1;
        usage.bytes -= guest.bytes();
        Some(guest)
    }

    fn revoke(&mut self, number: Option<u64>) {
        if let Some(guest) = number.and_then(|number| self.remove(number)) {
            guest.revoked.cancel();
        }
    }

    fn hold(&mut self, number: u64, flow: Flow, change: impl FnOnce(usize) -> usize) {
        let Some(room) = self.guests.get(&number).map(|guest| guest.room) else { return };
        let ration = self.ration(room);
        let (Some(guest), Some(usage)) = (self.guests.get_mut(&number), self.rooms.get_mut(&room))
        else {
            return;
        };
        usage.bytes -= guest.bytes();
        guest.held[flow as usize] = change(guest.held[flow as usize]);
        usage.bytes += guest.bytes();
        self.turn += 1;
        let heavy = guest.bytes() > ration.bytes / 2 / ration.connections.max(1);
        guest.heavy_since = heavy.then(|| guest.heavy_since.unwrap_or(self.turn));

        // An honest caller's bytes move on, so whoever has been heavy for longest is a hoarder.
        while self.rooms.get(&room).is_some_and(|usage| usage.bytes > ration.bytes) {
            let crowd = self.candidates(room, ration.bytes, Guest::bytes);
            let hoarder = crowd.iter().min_by_key(|(_, g)| g.heavy_since.unwrap_or(u64::MAX));
            self.revoke(hoarder.map(|(number, _)| *number));
        }
    }

    /// The guests of the origin that weighs most in `room`, if that is much of the `ration`, or else all.
    fn candidates(
        &self,
        room: Room,
        ration: usize,
        weight: impl Fn(&Guest) -> usize,
    ) -> Vec<(u64, &Guest)> {
        let guests = || self.guests.iter().filter(|(_, guest)| guest.room == room);
        let mut origins = BTreeMap::<IpAddr, usize>::new();
        for (_, guest) in guests() {
            *origins.entry(guest.origin).or_default() += weight(guest);
        }
        let heavy = origins.into_iter().filter(|(_, weight)| *weight > ration / FAIR_PARTS);
        let origin = heavy.max_by_key(|(_, weight)| *weight).map(|(ip, _)| ip);
        guests()
            .filter(|(_, g)| origin.is_none_or(|ip| g.origin == ip))
            .map(|(n, g)| (*n, g))
            .collect()
    }
}

/// One IPv6 subscriber has a whole /64 to call from.
pub fn origin(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    }
}

#[derive(Clone)]
pub struct Door(Arc<Mutex<Register>>);

impl Door {
    pub fn new(limits: Limits) -> Self {
        let register = Register { limits, guests: BTreeMap::new(), rooms: HashMap::new(), turn: 0 };
        Self(Arc::new(Mutex::new(register)))
    }

    pub fn admit(&self, address: IpAddr) -> Arc<Pass> {
        let (origin, revoked) = (origin(address), CancellationToken::new());
        let mut register = self.0.lock();
        register.turn += 1;
        let (number, room) = (register.turn, Room::Handshakes);
        let (held, heavy_since, cpu) = Default::default();
        let guest = Guest { room, origin, held, heavy_since, cpu, revoked: revoked.clone() };
        register.insert(number, guest);
        Arc::new(Pass { door: self.clone(), number, revoked })
    }
}

/// One connection's place, given up when this is dropped.
pub struct Pass {
    door: Door,
    number: u64,
    revoked: CancellationToken,
}

impl Pass {
    pub fn number(&self) -> u64 {
        self.number
    }

    pub async fn revoked(&self) {
        self.revoked.cancelled().await;
    }

    /// Moves on from the handshake, before which no bytes are charged.
    pub fn enter(&self, room: Room, cpu: CpuShare) {
        let mut register = self.door.0.lock();
        if let Some(guest) = register.remove(self.number) {
            register.insert(self.number, Guest { room, cpu, ..guest });
        }
    }

    pub fn charge(&self, flow: Flow, bytes: usize) {
        self.door.0.lock().hold(self.number, flow, |held| held + bytes);
    }

    pub fn release(&self, flow: Flow, bytes: usize) {
        self.door.0.lock().hold(self.number, flow, |held| held.saturating_sub(bytes));
    }

    pub fn is_revoked(&self) -> bool {
        self.revoked.is_cancelled()
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        self.door.0.lock().remove(self.number);
    }
}

#[cfg(test)]
mod tests {
    use std::{net::Ipv4Addr, time::Duration};

    use super::super::cpu::{Owner, Scheduler};
    use super::*;

    const HONEST: IpAddr = IpAddr::V4(Ipv4Addr::new(200, 0, 0, 1));

    fn addresses(count: usize) -> impl Iterator<Item = IpAddr> {
        (0..count as u32).map(|number| Ipv4Addr::from_bits(number).into())
    }

    #[test]
    fn idle_handshakes_from_many_addresses_keep_nobody_out() {
        let door = Door::new(Limits::default());
        let _idle =
            Vec::from_iter(addresses(Limits::default().handshakes).map(|it| door.admit(it)));
        let validator = [(); 2].map(|()| door.admit(HONEST));
        assert!(validator.iter().all(|pass| !pass.is_revoked()));
    }

    #[test]
    fn a_payer_keeps_its_connections_while_strangers_from_many_addresses_come_and_go() {
        let (door, scheduler) = (Door::new(Limits::default()), Scheduler::new(1.0));
        let enter = |address, credit| {
            let (pass, cpu) = (door.admit(address), scheduler.join(Owner::Address(address)));
            cpu.reward(credit);
            pass.enter(Room::Strangers, cpu);
            pass
        };
        let mut crowd = addresses(3000).map(|it| enter(it, Duration::ZERO));
        let _before = Vec::from_iter(crowd.by_ref().take(1500));
        let payer = [Duration::from_millis(1), Duration::ZERO].map(|credit| enter(HONEST, credit));
        let _after = Vec::from_iter(crowd);
        assert!(payer.iter().all(|pass| !pass.is_revoked()));
    }
}
