//! A client with many peers keeps only the connections that it uses.

use std::time::Duration;

use futures::stream;
use tidewater_ledger_rpc::pb::{Frame, peer_client::PeerClient};
use tidewater_net::{Dialer, Limits};
use tokio::time::{sleep, timeout};

use crate::{EVENTUALLY, Receiver, key};

#[tokio::test]
async fn an_unused_connection_is_closed_and_reopened_but_one_with_an_open_call_is_kept() {
    let (receiver, dialer) = (Receiver::start(Limits::default(), true), Dialer::new(&key(1)));
    let [used, unused] =
        [(); 2].map(|()| dialer.clone().with_fan_out(128).channel(&receiver.peers[0]));
    let call = async |channel| PeerClient::new(channel).carry(stream::pending::<Frame>()).await;
    let _open = call(used.clone()).await.unwrap();
    drop(call(unused.clone()).await.unwrap());
    assert!(unused.is_connected());
    let closing = async {
        while unused.is_connected() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(EVENTUALLY, closing).await.unwrap();
    assert!(used.is_connected());
    call(unused).await.unwrap();
}
