//! Each end of a connection is known by its key.

use futures::stream;
use tidewater_ledger_rpc::pb::{Frame, peer_client::PeerClient};
use tidewater_net::{
    Contact, Dialer, Limits,
    tonic::{Code, Status},
};

use crate::{Receiver, key};

async fn call(dialer: Dialer, contact: &Contact) -> Result<(), Status> {
    PeerClient::new(dialer.channel(contact)).carry(stream::pending::<Frame>()).await.map(drop)
}

#[tokio::test]
async fn a_server_with_another_key_is_not_spoken_to() {
    let receiver = Receiver::start(Limits::default(), true);
    let expected = Contact { identity: key(9).verifying_key(), ..receiver.peers[0].clone() };
    let refusal = call(Dialer::new(&key(1)), &expected).await.unwrap_err();
    assert!(refusal.message().contains("another network"), "{refusal}");
}

#[tokio::test]
async fn only_a_peer_can_send_frames() {
    let receiver = Receiver::start(Limits::default(), true);
    for outsider in [Dialer::anonymous(), Dialer::new(&key(9))] {
        let refusal = call(outsider, &receiver.peers[0]).await.unwrap_err();
        assert_eq!(refusal.code(), Code::PermissionDenied);
    }
    call(Dialer::new(&key(1)), &receiver.peers[0]).await.unwrap();
}
