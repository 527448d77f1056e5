//! The address prefixes by which strangers are grouped. Neighbouring addresses are cheap to get, so
//! a whole subnet counts for only a few callers, and a whole provider's range for a few more.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

/// A prefix's length in IPv4 and in IPv6, and how many callers it counts for at most.
/// One IPv6 subscriber has a whole /64 to call from.
const LEVELS: [(u32, u32, u32); 3] = [(32, 64, 1), (24, 48, 4), (16, 32, 16)];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Prefix {
    first: IpAddr,
    /// How many callers it counts for at most.
    pub weight: u32,
}

impl Prefix {
    /// Those that contain `address`, narrowest first.
    pub fn all_of(address: IpAddr) -> [Self; LEVELS.len()] {
        LEVELS.map(|(v4, v6, weight)| {
            let first = match address.to_canonical() {
                IpAddr::V4(ip) => Ipv4Addr::from_bits(ip.to_bits() & u32::MAX << (32 - v4)).into(),
                IpAddr::V6(ip) => {
                    Ipv6Addr::from_bits(ip.to_bits() & u128::MAX << (128 - v6)).into()
                }
            };
            Self { first, weight }
        })
    }
}

/// The part of `address` that a caller cannot change for free.
pub fn origin(address: IpAddr) -> IpAddr {
    Prefix::all_of(address)[0].first
}
