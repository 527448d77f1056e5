//! The addresses from which nodes call. A caller's identity is unknown until its handshake is done,
//! so only its address can keep a node's handshake out of the queue that strangers fill.
//! An address gives nothing but a place in that other queue.

use std::{
    collections::HashMap,
    net::{IpAddr, Ipv6Addr},
};

use parking_lot::Mutex;
use tidewater_proof::VerifyingKey;
use tokio::net::lookup_host;

use crate::Contact;

/// The part of `address` that a caller cannot change for free: one IPv6 subscriber has a whole /64.
pub fn origin(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() & u128::MAX << 64).into(),
        v4 => v4,
    }
}

/// One address for each identity: that of its last call, or else the one at which it listens.
#[derive(Default)]
pub struct NodeAddresses(Mutex<HashMap<VerifyingKey, IpAddr>>);

impl NodeAddresses {
    pub async fn look_up(&self, contact: Contact) {
        if let Some(found) = lookup_host(&contact.address).await.ok().and_then(|mut it| it.next()) {
            self.0.lock().entry(contact.identity).or_insert(origin(found.ip()));
        }
    }

    pub fn record(&self, identity: VerifyingKey, address: IpAddr) {
        self.0.lock().insert(identity, origin(address));
    }

    pub fn contains(&self, address: IpAddr) -> bool {
        let origin = origin(address);
        self.0.lock().values().any(|known| *known == origin)
    }
}
