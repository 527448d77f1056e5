//! Parses the address of a node that is to be created.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use tidewater_deploy::Placement;

/// Places a node at `HOST:PORT`. Its metrics use the next port, on loopback.
pub fn placement(address: &str) -> Result<Placement, &'static str> {
    let parts = address.rsplit_once(':').filter(|(host, _)| !host.is_empty());
    let port = parts.and_then(|(_, port)| port.parse().ok());
    let port = port.filter(|port| (1..u16::MAX).contains(port));
    let port = port.ok_or("expected a host and a port, like north.example.org:7100")?;
    let listen: IpAddr = match address.parse().map(|it: SocketAddr| it.ip()) {
        Ok(ip) if ip == Ipv4Addr::LOCALHOST || ip == Ipv6Addr::LOCALHOST => ip,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    let metrics = (Ipv4Addr::LOCALHOST, port + 1).into();
    Ok(Placement { address: address.into(), listen: (listen, port).into(), metrics, mirror: None })
}
