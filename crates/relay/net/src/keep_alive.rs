//! How a client finds out that a quiet connection has died.
//!
//! An HTTP/2 ping wakes both processes, so a client pings at a bounded rate in all, however many
//! connections it has. Where that makes pings rare, TCP keep-alive probes fill the gaps. The kernels
//! answer those, so they find a host that is cut off or has restarted, but not a frozen process.

use std::{io, time::Duration};

use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;

/// How long a connection may be quiet before it is pinged: at least, and at most.
const PING_INTERVALS: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(4));
/// Within those bounds, the mean time between a client's pings on all of its connections.
const PING_SPACING: Duration = Duration::from_millis(40);
/// The least time that a ping is given, for a busy machine or a slow link.
const PING_TIMEOUT: Duration = Duration::from_secs(1);
/// The time between keep-alive probes, which is the shortest that kernels offer.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// How many probes in a row may go unanswered.
const PROBES: u32 = 3;

/// The keep-alive settings of one client's connections.
#[derive(Clone, Copy)]
pub(crate) struct KeepAlive {
    /// How long a connection may be quiet before it is pinged.
    pub ping_interval: Duration,
}

impl KeepAlive {
    /// The settings of a client that has so many peers.
    pub fn among(peers: usize) -> Self {
        let interval = PING_SPACING.saturating_mul(peers.try_into().unwrap_or(u32::MAX));
        Self { ping_interval: interval.clamp(PING_INTERVALS.0, PING_INTERVALS.1) }
    }

    /// How long a peer may be silent, apart from a round trip.
    pub fn idle_timeout(self) -> Duration {
        self.ping_interval + PING_TIMEOUT.max(self.ping_interval / 2)
    }

    /// Has the kernel probe `socket`, if that is more frequent than the pings.
    pub fn start_probes(self, socket: &TcpStream) -> io::Result<()> {
        if self.ping_interval <= PROBE_INTERVAL {
            return Ok(());
        }
        let probes = TcpKeepalive::new().with_time(PROBE_INTERVAL).with_interval(PROBE_INTERVAL);
        SockRef::from(socket).set_tcp_keepalive(&probes.with_retries(PROBES))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_kernel_probes_a_connection_exactly_if_its_pings_are_rare() {
        let listener = crate::listen(([127, 0, 0, 1], 0).into()).unwrap();
        for (peers, timeout_ms, is_probed) in
            [(0, 1500, false), (6, 1500, false), (1024, 6000, true)]
        {
            let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let keep_alive = KeepAlive::among(peers);
            keep_alive.start_probes(&socket).unwrap();
            assert_eq!(SockRef::from(&socket).keepalive().unwrap(), is_probed);
            assert_eq!(keep_alive.idle_timeout().as_millis(), timeout_ms);
        }
    }
}
