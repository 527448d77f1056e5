//! Reserves ports for a local network, so that several networks can run on one machine.
//!
//! The ports are below the ephemeral range, so no outgoing connection takes one while its node is
//! down. A process reserves a TCP port by binding the UDP port of the same number, which the kernel
//! releases however the process ends. Only Tidewater's processes follow this convention.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;

use parking_lot::Mutex;

use crate::error::{Error, Result};

/// Linux begins its ephemeral ports at 32,768, and other systems higher.
const RANGE: Range<u16> = 10_000..32_000;

static HELD: Mutex<Vec<UdpSocket>> = Mutex::new(Vec::new());

/// Reserves `count` free ports until this process ends.
pub fn reserve_any(ip: IpAddr, count: usize) -> Result<Vec<u16>> {
    let first = rand::random_range(RANGE);
    let mut ports = Vec::with_capacity(count);
    for port in (first..RANGE.end).chain(RANGE.start..first) {
        if ports.len() == count {
            break;
        }
        match reserve((ip, port).into()) {
            Ok(()) => ports.push(port),
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
            Err(cause) => return Err(Error::Address { address: (ip, port).into(), cause }),
        }
    }
    if ports.len() < count { Err(Error::NoPorts { needed: count }) } else { Ok(ports) }
}

/// Checks that a previously chosen port is free, and reserves it unless it is already reserved.
pub fn reclaim(address: SocketAddr) -> io::Result<()> {
    reserve(address).or_else(|_| TcpListener::bind(address).map(drop))
}

fn reserve(address: SocketAddr) -> io::Result<()> {
    let token = UdpSocket::bind((Ipv4Addr::LOCALHOST, address.port()))?;
    TcpListener::bind(address)?;
    HELD.lock().push(token);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reserved_port_is_free_for_its_node_and_for_no_other_network() {
        let ip = Ipv4Addr::LOCALHOST.into();
        let address = SocketAddr::new(ip, reserve_any(ip, 1).unwrap()[0]);
        assert_eq!(reserve(address).unwrap_err().kind(), io::ErrorKind::AddrInUse);
        reclaim(address).unwrap();
    }
}
