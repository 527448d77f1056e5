//! Authenticated one-way links between a ledger's replicas.
//!
//! Frames of one class to one peer keep their order, but are lost when a link is down or too slow.
//! Each peer can have only one frame waiting for the inbox, so no frame waits behind another peer's
//! flood.

use std::{future::ready, mem::replace, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use tidewater_net::{
    Caller, Channel, Contact, CpuThrottle, Dialer, MAX_FRAME, Quota, SendQueue, StreamEvent,
    reconnect,
};
use tidewater_protocol::VerifyingKey;
use tokio::{
    sync::{Mutex, mpsc},
    task::JoinSet,
    time::sleep,
};
use tonic::{Request, Response, Status, Streaming};

use crate::pb::{
    Frame, Nothing,
    peer_client::PeerClient,
    peer_server::{Peer, PeerServer},
};

/// How often a link's receiver tells its sender that it is alive. The sender's own pings would wait
/// behind a large frame, and on a narrow link it would then take the silence for a failure.
const HEARTBEAT: Duration = Duration::from_millis(400);
/// The heartbeats stop after this many in which nothing has arrived, so that the sender notices a link
/// that is dead only in its direction. It leaves a narrow link three seconds for one TLS record.
const UNANSWERED_HEARTBEATS: u32 = 8;

/// A frame's priority. Bulk frames have their own connection, so that a vote never waits behind a
/// block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// A small frame on the path to finality.
    Urgent,
    /// A frame that is seldom needed. It is piggybacked on the next urgent frame, and costs no
    /// write of its own.
    Passenger,
    /// A frame that is large, or not urgent.
    Bulk,
}

/// The urgent connection's queue, and the bulk one's.
type Queues = [Arc<SendQueue<Frame>>; 2];

/// The sending half of the links. They close when its last clone is dropped.
#[derive(Clone)]
pub struct Mesh {
    /// The queues to each peer. Our own index has none.
    queues: Arc<[Option<Queues>]>,
    throttle: Arc<[(VerifyingKey, CpuThrottle)]>,
    _links: Arc<JoinSet<()>>,
}

impl Mesh {
    /// Links replica `me` to the others among `peers`. Returns the sending half, the frames that
    /// arrive with their senders, and the service that must be served for any to arrive.
    pub fn start(
        dialer: &Dialer,
        peers: Vec<Contact>,
        me: u16,
    ) -> (Self, mpsc::Receiver<(u16, Bytes)>, PeerServer<MeshInlet>) {
        let mut links = JoinSet::new();
        let throttle: Arc<[_]> =
            peers.iter().map(|it| (it.identity, CpuThrottle::for_peer())).collect();
        let mut link = |peer: usize, budget| {
            let (queue, throttle) = (SendQueue::new(budget), throttle[peer].1.clone());
            let channel = dialer.clone().with_throttle(throttle.clone()).channel(&peers[peer]);
            links.spawn(throttle.run(carry(channel, queue.clone())));
            queue
        };
        let queues = (0..peers.len())
            .map(|peer| {
                (peer != usize::from(me))
                    .then(|| [link(peer, MAX_FRAME / 4), link(peer, MAX_FRAME)])
            })
            .collect();
        let (inlet, arrivals) = MeshInlet::new(peers.iter().map(|peer| peer.identity));
        let service = PeerServer::new(inlet).max_decoding_message_size(MAX_FRAME + 16);
        (Self { queues, throttle, _links: Arc::new(links) }, arrivals, service)
    }

    /// Returns each peer's CPU throttle, for [`serve_on`](tidewater_net::serve_on).
    pub fn throttles(&self) -> Vec<(VerifyingKey, CpuThrottle)> {
        self.throttle.to_vec()
    }

    /// Queues a frame, and never blocks. One that is too large or for no peer is dropped.
    pub fn send(&self, peer: u16, class: Class, payload: Bytes) {
        let size = payload.len();
        match self.queues.get(usize::from(peer)) {
            _ if size > MAX_FRAME => tracing::error!(size, "dropped a frame that is too large"),
            Some(Some([urgent, bulk])) => match class {
                Class::Urgent => urgent.push(Frame { payload }, size),
                Class::Passenger => urgent.push_quietly(Frame { payload }, size),
                Class::Bulk => bulk.push(Frame { payload }, size),
            },
            _ => {}
        }
    }

    /// Drops the clones of `payload` that have yet to be handed to a connection.
    pub fn withdraw(&self, payload: &Bytes) {
        for queue in self.queues.iter().flatten().flatten() {
            queue.retain(|frame| !std::ptr::eq(&*frame.payload, &**payload));
        }
    }
}

async fn carry(channel: Channel, queue: Arc<SendQueue<Frame>>) {
    let peer = channel.contact().name.clone();
    let frames = queue.clone();
    let mut link = reconnect(move || {
        let (mut client, frames) = (PeerClient::new(channel.clone()), frames.drain());
        async move { client.carry(frames).await }
    });
    while let Some(event) = link.next().await {
        if let StreamEvent::Lost(status) = event {
            tracing::trace!(peer, reason = status.message(), "no link");
            // A peer that reconnects needs current frames, which the old ones would only delay.
            queue.clear();
        }
    }
}

/// One peer's sender into the inbox, which all of its calls share.
type PeerSender = Arc<Mutex<mpsc::Sender<(u16, Bytes)>>>;

/// The receiving half of the links.
pub struct MeshInlet {
    peers: Vec<(VerifyingKey, PeerSender)>,
}

impl MeshInlet {
    fn new(
        peers: impl ExactSizeIterator<Item = VerifyingKey>,
    ) -> (Self, mpsc::Receiver<(u16, Bytes)>) {
        // A throttled peer keeps the slot that it reserved, so the inbox has one slot for each
        // peer.
        let (inbox, arrivals) = mpsc::channel(peers.len().max(1));
        let sender = |peer| (peer, Arc::new(Mutex::new(inbox.clone())));
        (Self { peers: peers.map(sender).collect() }, arrivals)
    }
}

#[tidewater_net::async_trait]
impl Peer for MeshInlet {
    type CarryStream = BoxStream<'static, Result<Nothing, Status>>;

    async fn carry(
        &self,
        request: Request<Streaming<Frame>>,
    ) -> Result<Response<Self::CarryStream>, Status> {
        let caller = Caller::of(&request).and_then(|caller| caller.identity);
        let (peer, (_, sender)) = (0..)
            .zip(&self.peers)
            .find(|(_, (identity, _))| Some(*identity) == caller)
            .ok_or_else(|| Status::permission_denied("only this ledger's replicas may call"))?;
        let (quota, mut received, mut unanswered) = (Quota::of(&request), 0, 0u32);
        let is_heard = move |_: &()| {
            let has_grown = replace(&mut received, quota.received()) != received;
            unanswered = if has_grown { 0 } else { unanswered.saturating_add(1) };
            ready(unanswered < UNANSWERED_HEARTBEATS)
        };
        let (mut frames, sender) = (request.into_inner(), sender.clone());
        let receive = async move {
            while let Some(frame) = frames.message().await? {
                if sender.lock().await.send((peer, frame.payload)).await.is_err() {
                    break;
                }
            }
            Err(Status::unavailable("the link has closed"))
        };
        let heartbeats = stream::repeat(())
            .then(|()| sleep(HEARTBEAT))
            .filter(is_heard)
            .map(|()| Ok(Nothing {}));
        Ok(Response::new(stream::select(stream::once(receive), heartbeats).boxed()))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_peer_that_waits_for_its_turn_keeps_nobody_out_of_the_inbox() {
        let (inlet, mut arrivals) = MeshInlet::new((0..4).map(|key| VerifyingKey([key; 32])));
        let send = async |peer: u16| {
            let (_, sender) = &inlet.peers[usize::from(peer)];
            sender.lock().await.send((peer, Bytes::new())).await
        };
        let mut flood = std::pin::pin!(async { while send(1).await.is_ok() {} });
        assert_eq!(flood.as_mut().now_or_never(), None);
        while arrivals.try_recv().is_ok() {}
        assert_eq!(send(2).now_or_never(), Some(Ok(())));
    }
}
