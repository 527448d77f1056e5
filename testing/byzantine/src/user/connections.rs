//! `connections`: opens connections and holds them: idle, in the middle of a handshake, or with
//! streams that are never read. It opens as many to the gateways: idle, with a slow request, or in a long poll.

use std::{
    collections::VecDeque,
    future::pending,
    io,
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use futures::future::join_all;
use tidewater_connector::replicas::Stub;
use tidewater_ledger_rpc::LedgerStub;
use tidewater_ledger_rpc::pb;
use tokio::{io::AsyncWriteExt, net::TcpSocket, task::JoinSet, time::sleep};

use super::HostileUser;

/// More than a ledger's replicas hold together. The oldest is closed for each new one.
const HELD: usize = 5_000;
const STREAMS: usize = 8;
/// The header of a TLS record whose 16 KiB come a byte at a time.
const SLOW_RECORD: [u8; 5] = [22, 3, 1, 0x40, 0];

pub async fn attack(user: &HostileUser) {
    let (mut tasks, mut held, mut at_gateways) = (JoinSet::new(), VecDeque::new(), VecDeque::new());
    user.repeat(|number| {
        held.push_back(if number % 5 == 0 {
            let client = user.connect();
            tasks.spawn(async move {
                let follow =
                    async |client: Stub| client.ledger().follow(pb::FollowRequest::default()).await;
                let _unread = join_all(vec![client; STREAMS].into_iter().map(follow)).await;
                pending().await
            })
        } else {
            let (address, replica) = user.next_route();
            let slow = if number % 2 == 0 { &SLOW_RECORD[..] } else { &[] };
            tasks.spawn(async move {
                hold(
                    address,
                    replica.address.parse().map_err(io::Error::other)?,
                    String::new(),
                    slow,
                )
                .await
            })
        });
        if let Some(&gateway) = user.gateways.iter().cycle().nth(number / 3 % 64) {
            let peer = user.destinations.first().copied().unwrap_or_default();
            let never =
                format!("/v1/messages/{}/{peer}/999999999999/receipt?wait_ms=30000", user.ledger);
            let (request, slow) = match number % 3 {
                0 => (String::new(), &b""[..]),
                1 => ("GET /".into(), &b"a"[..]),
                _ => (format!("GET {never} HTTP/1.1\r\nHost: localhost\r\n\r\n"), &b""[..]),
            };
            let address = Ipv4Addr::new(127, 1, 1, 1 + (number % 16) as u8);
            at_gateways.push_back(tasks.spawn(hold(address, gateway, request, slow)));
        }
        for held in [&mut held, &mut at_gateways].into_iter().filter(|it| it.len() > HELD) {
            held.pop_front().inspect(|oldest| oldest.abort());
        }
        while let Some(ended) = tasks.try_join_next() {
            user.counters.refused(ended.is_ok().into());
        }
        user.counters.sent(1);
    })
    .await;
}

/// Connects, sends `request`, and then repeats the `slow` bytes for ever, five in a second.
async fn hold(from: Ipv4Addr, to: SocketAddr, request: String, slow: &[u8]) -> io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_zero_linger()?;
    socket.bind((from, 0).into())?;
    let mut stream = socket.connect(to).await?;
    stream.write_all(request.as_bytes()).await?;
    for &byte in slow.iter().cycle() {
        stream.write_all(&[byte]).await?;
        sleep(Duration::from_millis(200)).await;
    }
    pending().await
}
