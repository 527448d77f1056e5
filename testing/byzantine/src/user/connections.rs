//! `connections`: opens connections and holds them: idle, in the middle of a handshake, or with
//! streams that are never read.

use std::{collections::VecDeque, future::pending, io, time::Duration};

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
    let (mut tasks, mut held) = (JoinSet::new(), VecDeque::new());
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
            tasks.spawn(async move {
                let socket = TcpSocket::new_v4()?;
                socket.set_zero_linger()?;
                socket.bind((address, 0).into())?;
                let mut stream =
                    socket.connect(replica.address.parse().map_err(io::Error::other)?).await?;
                for byte in SLOW_RECORD.into_iter().cycle().take_while(|_| number % 2 == 0) {
                    stream.write_all(&[byte]).await?;
                    sleep(Duration::from_millis(200)).await;
                }
                pending::<io::Result<()>>().await
            })
        });
        if held.len() > HELD {
            held.pop_front().inspect(|oldest| oldest.abort());
        }
        while let Some(ended) = tasks.try_join_next() {
            user.counters.refused(ended.is_ok().into());
        }
        user.counters.sent(1);
    })
    .await;
}
