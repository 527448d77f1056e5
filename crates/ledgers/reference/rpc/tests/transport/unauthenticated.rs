//! Unauthenticated clients' connections and half-sent messages are limited, and keep nobody else
//! out.

use std::convert::Infallible;

use bytes::Bytes;
use futures::{StreamExt, stream};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use prost::Message;
use tidewater_ledger_rpc::pb;
use tidewater_net::{Allowance, Dialer, Limits, tonic::body::Body};
use tokio::{io::AsyncReadExt, net::TcpStream, task::JoinSet, time::timeout};
use tower_service::Service;

use crate::{EVENTUALLY, Receiver, key};

const TIGHT: Limits = Limits {
    public_cores: 0.4,
    node_cores: 0.8,
    worker_cores: 1,
    handshakes: 8,
    public: Allowance { connections: 8, bytes: 1 << 20 },
    listed: Allowance { connections: 4, bytes: 1 << 20 },
    streams: 4,
};

/// The first `sent` bytes of a frame of `size` bytes.
fn part_of_a_frame(size: usize, sent: usize) -> Bytes {
    let message = pb::Frame { payload: vec![0; size].into() }.encode_to_vec();
    let prefix = u32::try_from(message.len()).expect("a small frame").to_be_bytes();
    [0].into_iter().chain(prefix).chain(message.into_iter().take(sent)).collect()
}

/// Sends `start` and then nothing. The returned future completes when the connection is evicted.
async fn send_and_stall(receiver: &Receiver, start: Bytes) -> impl Future<Output = ()> + use<> {
    let frames = stream::iter([Ok::<_, Infallible>(Frame::data(start))]).chain(stream::pending());
    let request = http::Request::post("/tidewater.v1.Peer/Carry")
        .header("content-type", "application/grpc")
        .body(Body::new(StreamBody::new(frames)));
    let mut channel = Dialer::new(&key(1)).channel(&receiver.peers[0]);
    let reply = channel.call(request.expect("a request")).await;
    async move {
        if let Ok(reply) = reply {
            drop(reply.into_body().collect().await);
        }
        drop(channel);
    }
}

async fn wait_for_evictions(stalled: &mut JoinSet<()>, count: usize) {
    for _ in 0..count {
        timeout(EVENTUALLY, stalled.join_next()).await.expect("a squatter stayed");
    }
}

#[tokio::test]
async fn handshakes_that_never_end_keep_nobody_out() {
    let mut receiver = Receiver::start(TIGHT, false);
    let mut idlers = JoinSet::new();
    for _ in 0..100 {
        let mut socket = TcpStream::connect(&receiver.peers[0].address).await.unwrap();
        idlers.spawn(async move { drop(socket.read(&mut [0]).await) });
    }
    let mesh = receiver.sender(&Dialer::new(&key(1)));
    receiver.hears(&mesh, "let in").await;
    wait_for_evictions(&mut idlers, 100).await;
}

/// The public's CPU share is so small that its first handshake uses it up for hours.
#[tokio::test]
async fn a_node_connects_while_the_public_has_used_up_the_time_for_handshakes() {
    let mut receiver = Receiver::start(Limits { public_cores: 1e-9, ..TIGHT }, true);
    let mut clients = JoinSet::new();
    for network in 1..=20 {
        let dialer = Dialer::anonymous().from_address([127, network, 0, 1].into());
        let mut channel = dialer.channel(&receiver.peers[0]);
        clients.spawn(channel.call(http::Request::post("/").body(Body::empty()).unwrap()));
    }
    clients.join_all().await;
    let mesh = receiver.sender(&Dialer::new(&key(1)));
    receiver.hears(&mesh, "let in").await;
}

#[tokio::test]
async fn idle_connections_from_many_addresses_do_not_keep_a_newcomer_out() {
    let public = Allowance { connections: 64, ..TIGHT.public };
    let mut receiver = Receiver::start(Limits { public, ..TIGHT }, false);
    let mut idlers = Vec::new();
    for host in 1..=64 {
        let dialer = Dialer::anonymous().from_address([127, host, 0, 1].into());
        let mut channel = dialer.channel(&receiver.peers[0]);
        channel.call(http::Request::post("/").body(Body::empty()).unwrap()).await.unwrap();
        idlers.push(channel);
    }
    let mesh = receiver.sender(&Dialer::new(&key(1)).from_address([127, 0, 2, 1].into()));
    receiver.hears(&mesh, "let in").await;
}

#[tokio::test]
async fn a_full_public_listener_makes_room_for_a_newcomer() {
    let mut receiver = Receiver::start(TIGHT, false);
    let mut stalled = JoinSet::new();
    for _ in 0..40 {
        stalled.spawn(send_and_stall(&receiver, part_of_a_frame(500_000, 0)).await);
    }
    wait_for_evictions(&mut stalled, 40 - TIGHT.public.connections).await;
    let mesh = receiver.sender(&Dialer::new(&key(1)));
    receiver.hears(&mesh, "let in").await;
}

#[tokio::test]
async fn half_sent_messages_cost_their_senders_the_connection_and_nobody_else() {
    let mut receiver = Receiver::start(TIGHT, false);
    let honest = send_and_stall(&receiver, part_of_a_frame(500_000, 100)).await;
    let mut bystander = JoinSet::new();
    bystander.spawn(honest);
    let mut stalled = JoinSet::new();
    for _ in 0..5 {
        stalled.spawn(send_and_stall(&receiver, part_of_a_frame(500_000, 400_000)).await);
    }
    wait_for_evictions(&mut stalled, 3).await;
    let mesh = receiver.sender(&Dialer::new(&key(1)));
    receiver.hears(&mesh, "let in").await;
    assert!(bystander.try_join_next().is_none());
}

#[tokio::test]
async fn the_buffers_that_whole_messages_leave_behind_are_limited_too() {
    let receiver = Receiver::start(TIGHT, false);
    let mut stalled = JoinSet::new();
    for _ in 0..5 {
        stalled.spawn(send_and_stall(&receiver, part_of_a_frame(400_000, usize::MAX)).await);
    }
    wait_for_evictions(&mut stalled, 3).await;
}

/// Peer frames have no list, so this shows that fields are counted before decoding, in any message.
#[tokio::test]
async fn a_message_of_countless_empty_fields_is_refused_undecoded() {
    let receiver = Receiver::start(Limits::default(), true);
    let message = [0x0a, 0].repeat(2 * tidewater_net::MAX_ITEMS);
    let prefix = u32::try_from(message.len()).unwrap().to_be_bytes();
    let frame: Bytes = [0].into_iter().chain(prefix).chain(message).collect();
    let request = http::Request::post("/tidewater.v1.Peer/Carry")
        .header("content-type", "application/grpc")
        .body(Body::new(http_body_util::Full::new(frame)));
    let mut channel = Dialer::new(&key(1)).channel(&receiver.peers[0]);
    let (head, body) = channel.call(request.unwrap()).await.unwrap().into_parts();
    let trailers = body.collect().await.unwrap().trailers().cloned().unwrap_or(head.headers);
    assert!(trailers["grpc-message"].to_str().unwrap().contains("65536"), "{trailers:?}");
}
