//! The network between the nodes, where a scenario needs to cut or slow it.
//!
//! An HTTP CONNECT proxy with a port for each node that dials, which is how it knows who does. It
//! carries only the links that it was given, so all other traffic costs nothing, and it sees only
//! TLS. It loses no single packets: a link is slow, or cut, or both.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tidewater_net::NodeName;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use super::shaped_link::{Condition, Interface, carry};

/// From one node, to another.
pub type Link = (NodeName, NodeName);

/// By node, its interface for sending and its interface for receiving.
type Interfaces = BTreeMap<NodeName, [Interface; 2]>;
type Conditions = BTreeMap<Link, watch::Sender<Condition>>;

const MOST_THREADS: usize = 4;
const LONGEST_REQUEST: usize = 1024;
const BACKLOG: u32 = 1024;
const ACCEPT_AGAIN: Duration = Duration::from_millis(10);

pub struct Proxy {
    conditions: Arc<Conditions>,
    doors: BTreeMap<NodeName, SocketAddr>,
    runtime: Option<Runtime>,
}

impl Proxy {
    /// Carries these links and their reverses, all of them unhindered for now.
    pub fn start(links: &BTreeSet<Link>, seed: u64) -> Result<Self> {
        let both_ways = links.iter().flat_map(|&(from, to)| [(from, to), (to, from)]);
        let conditions: Arc<Conditions> =
            Arc::new(both_ways.map(|link| (link, watch::Sender::default())).collect());
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(std::thread::available_parallelism()?.get().min(MOST_THREADS))
            .thread_name("proxy")
            .enable_all()
            .build()?;

        let interface = |()| Interface::new(tokio::time::Instant::now().into());
        let interfaces = conditions.keys().map(|link| (link.0, [(); 2].map(interface)));
        let interfaces = Arc::new(Interfaces::from_iter(interfaces));
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut doors = BTreeMap::new();
        for dialler in conditions.keys().map(|link| link.0).collect::<BTreeSet<_>>() {
            let _inside = runtime.enter();
            let socket = TcpSocket::new_v4()?;
            socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
            let listener = socket.listen(BACKLOG)?;
            doors.insert(dialler, listener.local_addr()?);
            let (conditions, mut rng) = (conditions.clone(), SmallRng::from_rng(&mut rng));
            let interfaces = interfaces.clone();
            runtime.spawn(async move {
                loop {
                    let Ok((near, _)) = listener.accept().await else {
                        tokio::time::sleep(ACCEPT_AGAIN).await;
                        continue;
                    };
                    let rng = SmallRng::from_rng(&mut rng);
                    tokio::spawn(tunnel(
                        dialler,
                        near,
                        conditions.clone(),
                        interfaces.clone(),
                        rng,
                    ));
                }
            });
        }
        Ok(Self { conditions, doors, runtime: Some(runtime) })
    }

    /// The proxy address that a node must dial, and the peers that it reaches through it.
    pub fn route(&self, dialler: NodeName) -> Option<(SocketAddr, Vec<NodeName>)> {
        let reached = self.conditions.keys().filter(|link| link.0 == dialler).map(|link| link.1);
        Some((*self.doors.get(&dialler)?, reached.collect()))
    }

    /// Gives every link its condition, which holds for open connections too.
    pub fn set(&self, condition_of: impl Fn(Link) -> Condition) {
        for (&link, condition) in self.conditions.iter() {
            let new = condition_of(link);
            condition.send_if_modified(|old| std::mem::replace(old, new) != new);
        }
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        // Unlike dropping a runtime, this is allowed inside another.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// Serves one connection. Any failure closes it, which the caller takes as a refusal.
async fn tunnel(
    dialler: NodeName,
    mut near: TcpStream,
    conditions: Arc<Conditions>,
    interfaces: Arc<Interfaces>,
    mut rng: SmallRng,
) -> Result<()> {
    let (target, address) = read_request(&mut near).await?;
    let watch = |link| conditions.get(&link).map(watch::Sender::subscribe).context("no such link");
    let (outward, inward) = (watch((dialler, target))?, watch((target, dialler))?);

    let ways = [*outward.borrow(), *inward.borrow()];
    if ways.iter().any(|way| way.cut) {
        // The handshake is lost. Only the caller's own timeout ends this attempt.
        tokio::io::copy(&mut near, &mut tokio::io::sink()).await?;
        return Ok(());
    }
    let round_trip: Duration = ways.iter().map(|way| way.draw_delay(&mut rng)).sum();
    if !round_trip.is_zero() {
        tokio::time::sleep(round_trip).await;
    }
    let mut far = TcpStream::connect(address).await?;
    far.set_nodelay(true)?;
    near.set_nodelay(true)?;
    near.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;

    let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
    let other_rng = SmallRng::from_rng(&mut rng);
    let between = |from, to| [interfaces[&from][0].clone(), interfaces[&to][1].clone()];
    tokio::join!(
        carry(from_near, to_far, outward, between(dialler, target), rng),
        carry(from_far, to_near, inward, between(target, dialler), other_rng)
    );
    Ok(())
}

/// Whom the caller wants, and at which address. It sends nothing more until it is answered.
async fn read_request(near: &mut TcpStream) -> Result<(NodeName, String)> {
    let mut request = Vec::with_capacity(LONGEST_REQUEST);
    while !request.ends_with(b"\r\n\r\n") {
        ensure!(request.len() < LONGEST_REQUEST, "the request is too long");
        ensure!(near.read_buf(&mut request).await? > 0, "the dialler left");
    }
    let request = String::from_utf8(request)?;
    let word_after = |opening| {
        let rest = request.lines().find_map(|line| line.strip_prefix(opening));
        rest.and_then(|rest| rest.split_whitespace().next()).context("not a request for a tunnel")
    };
    Ok((word_after("Tidewater-To:")?.parse()?, word_after("CONNECT ")?.to_owned()))
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::time::Instant;

    use super::*;

    const LINK: Link = (NodeName::Relayer(0), NodeName::Validator(3));
    const OK: &[u8; 19] = b"HTTP/1.1 200 OK\r\n\r\n";

    fn knock(proxy: &Proxy, target: &TcpListener) -> TcpStream {
        let mut stream = TcpStream::connect(proxy.route(LINK.0).unwrap().0).unwrap();
        let address = target.local_addr().unwrap();
        write!(stream, "CONNECT {address} HTTP/1.1\r\nTidewater-To: {}\r\n\r\n", LINK.1).unwrap();
        stream
    }

    fn hears<const N: usize>(stream: &mut TcpStream, bytes: &[u8; N]) {
        let mut heard = [0; N];
        stream.set_read_timeout(None).unwrap();
        stream.read_exact(&mut heard).unwrap();
        assert_eq!(&heard, bytes);
    }

    fn is_silent(stream: &mut TcpStream) -> bool {
        stream.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
        stream.read(&mut [0]).is_err()
    }

    #[test]
    fn a_cut_silences_one_way_of_an_open_tunnel_and_lets_no_new_one_open() {
        let proxy = Proxy::start(&BTreeSet::from([LINK]), 0).unwrap();
        let target = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut near = knock(&proxy, &target);
        hears(&mut near, OK);
        let (mut far, _) = target.accept().unwrap();

        proxy.set(|link| Condition { cut: link == LINK, ..Condition::default() });
        near.write_all(b"lost").unwrap();
        far.write_all(b"heard").unwrap();
        hears(&mut near, b"heard");
        assert!(is_silent(&mut far) && is_silent(&mut knock(&proxy, &target)));

        let delay = Duration::from_millis(50);
        proxy.set(|_| Condition { delay, ..Condition::default() });
        hears(&mut far, b"lost");
        let sent = Instant::now();
        near.write_all(b"slow").unwrap();
        hears(&mut far, b"slow");
        assert!(sent.elapsed() >= delay);
    }
}
