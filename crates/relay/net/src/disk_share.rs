//! The default of a node's `keep_bytes`: its share of its host's free disk.

use std::io;
use std::net::IpAddr;
use std::path::Path;

use crate::{Network, durable_file};

/// The ledgers' nodes on one host together keep one part in so many of its free disk.
const DISK_PARTS: u64 = 10;
const MAX_BYTES: u64 = 8 << 30;

/// A tenth of the free space on the disk of `file`, divided among the replicas and agents that the
/// `network` lists on the host of `address`, and at most 8 GiB.
///
/// `file` records the largest such value, so that a start on a full disk gives up no history.
pub fn default_keep_bytes(network: &Network, address: &str, file: &Path) -> io::Result<u64> {
    let existing = file.ancestors().find(|it| it.exists());
    let disk = rustix::fs::statvfs(existing.unwrap_or(Path::new(".")))?;
    let [of_free, of_whole] = [disk.f_bavail, disk.f_blocks].map(|blocks| {
        let nodes = network.ledgers().flat_map(|it| network.replicas(it)).map(|it| &*it.address);
        share(blocks.saturating_mul(disk.f_frsize), address, nodes)
    });
    // The file may have come from a larger disk.
    Ok(largest_so_far(of_free, file).min(of_whole))
}

fn largest_so_far(bytes: u64, file: &Path) -> u64 {
    let recorded = std::fs::read_to_string(file).ok().and_then(|it| it.parse().ok()).unwrap_or(0);
    if bytes > recorded
        && let Err(error) = durable_file::create(file, bytes.to_string().as_bytes())
    {
        tracing::info!(%error, "the default of keep_bytes will be measured again at the next start");
    }
    bytes.max(recorded)
}

fn share<'a>(free_bytes: u64, own: &str, nodes: impl Iterator<Item = &'a str>) -> u64 {
    let neighbours = nodes.filter(|it| host(it) == host(own)).count().max(1);
    (free_bytes / DISK_PARTS / neighbours as u64).min(MAX_BYTES)
}

/// The host of `host:port`. All loopback addresses are one host.
fn host(address: &str) -> &str {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    let ip = host.trim_matches(['[', ']']).parse::<IpAddr>();
    if ip.is_ok_and(|it| it.is_loopback()) { "localhost" } else { host }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_on_a_full_disk_keeps_the_earlier_share() {
        let folder = tempfile::tempdir().expect("a folder");
        let starts = [500, 0, 700, 600].map(|it| largest_so_far(it, &folder.path().join("share")));
        assert_eq!(starts, [500, 500, 700, 700]);
    }

    #[test]
    fn the_nodes_of_one_host_share_a_tenth_of_its_disk_up_to_the_maximum() {
        let nodes = ["127.0.0.1:1", "127.0.0.2:2", "[::1]:3", "localhost:4", "bank.example:1"];
        assert_eq!(share(4000, nodes[0], nodes.into_iter()), 100);
        assert_eq!(share(4000, nodes[4], nodes.into_iter()), 400);
        assert_eq!(share(u64::MAX, nodes[0], nodes.into_iter()), 8 << 30);
    }
}
