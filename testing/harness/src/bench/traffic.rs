//! The bytes that each role sends and receives, from the nodes' own metrics.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidewater_deploy::Host;
use tidewater_net::NodeName;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(1);

/// The traffic of one role's processes over the measured phases, in 10⁶ bytes a second.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RoleTraffic {
    /// What they received together.
    pub received_mb_s: f64,
    /// What they sent together.
    pub sent_mb_s: f64,
    /// The most that one of them sent and received.
    pub busiest_mb_s: f64,
}

/// Each node's counters of received and sent bytes at one moment.
pub(super) struct TrafficReading(Instant, BTreeMap<NodeName, [u64; 2]>);

impl TrafficReading {
    pub async fn take(host: &Host, nodes: &[NodeName]) -> Self {
        let read = async |&name: &NodeName| {
            let page = scrape(host, name).await?;
            Some((name, [sum(&page, "network_received_bytes")?, sum(&page, "network_sent_bytes")?]))
        };
        Self(Instant::now(), join_all(nodes.iter().map(read)).await.into_iter().flatten().collect())
    }

    /// The rates since `earlier`. A node that is down is left out, and one that was restarted counts
    /// for too little.
    pub fn since(
        &self,
        earlier: &Self,
        role: impl Fn(NodeName) -> &'static str,
    ) -> BTreeMap<&'static str, RoleTraffic> {
        let (seconds, mut roles) = ((self.0 - earlier.0).as_secs_f64(), BTreeMap::new());
        for (&name, now) in &self.1 {
            let before = earlier.1.get(&name).filter(|it| it[0] <= now[0] && it[1] <= now[1]);
            let [received, sent] = [0, 1]
                .map(|way| (now[way] - before.map_or(0, |it| it[way])) as f64 / 1e6 / seconds);
            let traffic: &mut RoleTraffic = roles.entry(role(name)).or_default();
            traffic.received_mb_s += received;
            traffic.sent_mb_s += sent;
            traffic.busiest_mb_s = traffic.busiest_mb_s.max(received + sent);
        }
        roles
    }
}

/// What the honest relayers say that they have uploaded since each last started: in all, and in
/// large deliveries.
pub(super) async fn uploaded_bytes(host: &Host, honest: &[NodeName]) -> [Option<u64>; 2] {
    let relayers = honest.iter().filter(|name| matches!(name, NodeName::Relayer(_)));
    let pages = join_all(relayers.map(|&name| scrape(host, name))).await;
    ["uploaded_bytes", "backlog_bytes"].map(|name| {
        pages.iter().flatten().filter_map(|it| sum(it, name)).reduce(u64::saturating_add)
    })
}

async fn scrape(host: &Host, name: NodeName) -> Option<String> {
    let read = async {
        let mut socket = TcpStream::connect(host.metrics(name)?).await.ok()?;
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.ok()?;
        let mut page = String::new();
        socket.read_to_string(&mut page).await.ok()?;
        Some(page)
    };
    timeout(SCRAPE_TIMEOUT, read).await.ok()?
}

/// The sum of the samples whose name contains `metric`.
fn sum(page: &str, metric: &str) -> Option<u64> {
    let samples = page.lines().filter(|it| !it.starts_with('#') && it.contains(metric));
    samples.filter_map(|line| line.rsplit(' ').next()?.parse().ok()).reduce(u64::saturating_add)
}
