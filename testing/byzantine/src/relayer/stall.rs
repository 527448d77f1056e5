//! Claims every chunk that a destination will grant and brings none. Meanwhile it keeps uploads open
//! on every replica that announce a large delivery, send half of it, and fall silent.

use std::{convert::Infallible, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use tidewater_connector::Destination;
use tidewater_net::{
    Channel,
    tonic::{
        body::Body,
        codegen::{Service, http::Request},
    },
};
use tidewater_protocol::LedgerId;
use tokio::time::sleep;

use super::ByzantineRelayer;

const UPLOADS_PER_REPLICA: usize = 8;
const ANNOUNCED: u32 = 1 << 20;
const RECONNECT_INTERVAL: Duration = Duration::from_millis(500);
const CLAIM_EVERY: Duration = Duration::from_millis(200);
/// A destination grants overdue chunks without end.
const MAX_CLAIMS_AT_ONCE: usize = 32;

pub(super) async fn attack(relayer: &ByzantineRelayer) {
    let uploads = relayer.replicas().flat_map(|(_, replica)| {
        let channel = relayer.dialer.channel(&replica);
        (0..UPLOADS_PER_REPLICA).map(move |_| keep_half_sent(relayer, channel.clone()))
    });
    let claims = relayer.destinations.iter().flat_map(|destination| {
        let sources = relayer.network.ledgers().filter(|source| *source != destination.ledger());
        sources.map(|source| hoard(relayer, &**destination, source))
    });
    tokio::join!(join_all(uploads), join_all(claims));
}

/// Claims beyond the lane's end too, so that a backlog finds its chunks taken from the start.
async fn hoard(relayer: &ByzantineRelayer, destination: &dyn Destination, source: LedgerId) {
    let mut highest = None;
    loop {
        for _ in 0..MAX_CLAIMS_AT_ONCE {
            let Ok(granted) = destination.claim(source, u64::MAX, None).await else { break };
            relayer.counters.sent(1);
            let Some(chunk) = granted else {
                relayer.counters.refused(1);
                break;
            };
            relayer.counters.withheld(1);
            if Some(chunk.end) <= highest {
                break;
            }
            highest = Some(chunk.end);
        }
        sleep(CLAIM_EVERY).await;
    }
}

async fn keep_half_sent(relayer: &ByzantineRelayer, mut channel: Channel) {
    // A gRPC message opens with a flag and its length.
    let half = [&[0][..], &ANNOUNCED.to_be_bytes(), &vec![0; ANNOUNCED as usize / 2]].concat();
    let half = Bytes::from(half);
    loop {
        let frames = stream::iter([Ok::<_, Infallible>(Frame::data(half.clone()))]);
        let request = Request::post("/tidewater.v1.Relay/Submit")
            .header("content-type", "application/grpc")
            .header("te", "trailers")
            .body(Body::new(StreamBody::new(frames.chain(stream::pending()))))
            .expect("the path and the headers are valid");
        if let Ok(response) = channel.call(request).await {
            relayer.counters.sent(1);
            response.into_body().collect().await.ok();
            relayer.counters.refused(1);
        }
        sleep(RECONNECT_INTERVAL).await;
    }
}
