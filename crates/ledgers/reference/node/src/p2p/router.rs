//! Takes each frame from a peer to the part of the replica that it is for.
//!
//! Never waits for any of them: what a part has no room for is dropped, as the link might have done.
//! The work that one peer can cause is bounded apart from the other peers', by its [`Share`].

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_ledger_state::Block;
use tidewater_ledger_store::{Salvageable, state_sync};
use tidewater_net::MAX_FRAME;
use tidewater_protocol::{Decode, DecodeError, Digest, Height};
use tokio::sync::mpsc;

use crate::consensus::candidate::Candidate;
use crate::consensus::driver::Arrival;
use crate::consensus::simplex::{Channel, Decision, claimed_view};
use crate::execution::finality;
use crate::mempool::block_limits;
use crate::node::Node;
use crate::p2p::message::{Answer, CompactBlock, Frame, Question, Status};
use crate::p2p::quota::{Lease, Share};
use crate::p2p::rate_limit::SMALL;
use crate::timing::TIMERS;

/// A frame on another thread counts for at least this much, which bounds those threads.
const LEAST_READ: usize = MAX_FRAME / 8;

pub struct Router {
    node: Arc<Node>,
    orderer: mpsc::Sender<Arrival>,
    sealer: mpsc::Sender<finality::Input>,
    shares: BTreeMap<u16, Arc<Share>>,
}

impl Router {
    pub fn new(
        node: Arc<Node>,
        orderer: mpsc::Sender<Arrival>,
        sealer: mpsc::Sender<finality::Input>,
    ) -> Arc<Self> {
        let shares = node.peers.others().map(|peer| (peer, Share::new(peer).into())).collect();
        Arc::new(Self { node, orderer, sealer, shares })
    }

    pub async fn run(self: Arc<Self>, mut inbox: mpsc::Receiver<(u16, Bytes)>) {
        while let Some((peer, bytes)) = inbox.recv().await {
            if let Some(share) = self.shares.get(&peer) {
                self.read(share, bytes);
            }
        }
    }

    /// A frame that is large, or holds keys, is slow to decode. It goes to a thread, and holds up no other.
    fn read(self: &Arc<Self>, share: &Arc<Share>, bytes: Bytes) {
        let size = bytes.len();
        let is_paid = share.toll.lock().reads(self.node.workers.now(), size);
        match is_paid.then(|| Frame::with_keys_up_to(0, bytes.clone())) {
            None if size <= SMALL => {}
            None | Some(Err(DecodeError::TooManyKeys)) => {
                let Some(lease) = share.reading.lease(size.max(LEAST_READ)) else { return };
                let (router, share) = (self.clone(), share.clone());
                self.node.workers.start(move || {
                    router.route(&share, Frame::from_bytes(bytes), size);
                    drop(lease);
                });
            }
            Some(frame) => self.route(share, frame, size),
        }
    }

    fn route(&self, share: &Arc<Share>, frame: Result<Frame, DecodeError>, size: usize) {
        let peer = share.peer;
        let frame = match frame {
            Ok(frame) if share.toll.lock().admits(self.node.workers.now(), &frame) => frame,
            Ok(_) => return,
            Err(error) => return tracing::debug!(peer, %error, "a peer sent a malformed frame"),
        };
        match frame {
            Frame::Engine(channel, message) => {
                // A copy, so that what the engine keeps does not pin the link's whole buffer.
                let message = Bytes::copy_from_slice(&message[..message.len().min(1 << 16)]);
                if channel == Channel::Votes {
                    share.remember_vote(&message);
                }
                // What is about a decided view would wake the engine's thread for nothing.
                let view = claimed_view(channel, &message, self.shares.len() + 1);
                let decided = self.node.decisions.borrow().as_ref().map_or(0, Decision::view);
                if view.is_none_or(|view| view > decided) {
                    self.node.inlets.deliver(channel, peer, message);
                }
            }
            Frame::Block(block) => self.on_block(share, Arc::unwrap_or_clone(block), size),
            Frame::Outline(digest, outline) => self.on_outline(share, digest, *outline, size),
            Frame::Wanted(digest) => self.send_block(share, digest),
            Frame::Signature { height, signature, again } => {
                if height > self.node.sealed_height() {
                    let _ =
                        self.sealer.try_send(finality::Input::Signature(peer, height, signature));
                } else if again {
                    self.send_proof(share, height);
                }
            }
            Frame::Proof(proof) => {
                let _ = self.sealer.try_send(finality::Input::Proof(proof));
            }
            Frame::Ask(number, Question::Status(greeting)) => {
                let status = Answer::Status(self.status(share, greeting));
                self.node.peers.send([peer], &Frame::Answer(number, status));
            }
            Frame::Ask(number, Question::Transfer(request)) => {
                share.chores.start(&self.node, move |node| {
                    match state_sync::serve(&node.store, &request).map(Answer::Transfer) {
                        Ok(answer) => node.peers.send([peer], &Frame::Answer(number, answer)),
                        Err(error) => node.fail(error),
                    }
                })
            }
            Frame::Answer(number, answer) => self.node.peers.on_answer(peer, number, answer),
        }
    }

    fn on_block(&self, share: &Share, block: Block, size: usize) {
        let (peer, Some(lease)) = (share.peer, share.blocks.lease(size)) else { return };
        let (orderer, is_heavy) = (self.orderer.clone(), Candidate::is_heavy(&block));
        let offer = move |node: &Node| offer(node, &orderer, peer, block, lease);
        if is_heavy { share.chores.start(&self.node, offer) } else { offer(&self.node) }
    }

    /// The orderer forgets a block once it is executed. But until a quorum has executed it there is
    /// no finality proof to catch up by, so those whom its leader left out must get it from here.
    fn send_block(&self, share: &Arc<Share>, digest: Digest) {
        let (orderer, asker) = (self.orderer.clone(), share.clone());
        share.chores.start(&self.node, move |node| match node.store.block(&digest) {
            Ok(Some(block)) => node.peers.send([asker.peer], &Frame::Block(block.into())),
            Ok(None) => drop(orderer.try_send(Arrival::Wanted(asker, digest))),
            Err(error) => node.fail(error),
        });
    }

    /// The messages are most often here, or a moment away. If not, the leader sends the whole block.
    fn on_outline(&self, share: &Share, digest: Digest, outline: CompactBlock, size: usize) {
        let leases = share.chores.lease(1).zip(share.blocks.lease(size));
        let Some((turn, lease)) = leases.filter(|_| outline.fits()) else { return };
        let (node, orderer, peer) = (self.node.clone(), self.orderer.clone(), share.peer);
        self.node.workers.spawn(async move {
            let (_turn, mut unfilled) = (turn, (outline, lease));
            let until = node.workers.now() + node.pacemaker.lock().fetch_delay();
            while node.workers.now() < until {
                let (its_node, orderer) = (node.clone(), orderer.clone());
                let fill = node.workers.run(move || {
                    let Some(block) = unfilled.0.fill(&its_node.pool.lock()) else {
                        return Some(unfilled);
                    };
                    offer(&its_node, &orderer, peer, block, unfilled.1);
                    None
                });
                let Some(again) = fill.await else { return };
                unfilled = again;
                node.workers.sleep(TIMERS.outline_retry).await;
            }
            node.peers.send([peer], &Frame::Wanted(digest));
        });
    }

    fn send_proof(&self, share: &Share, height: Height) {
        let peer = share.peer;
        share.chores.start(&self.node, move |node| match node.stored_proof(height) {
            Ok(Some(proof)) => node.peers.send([peer], &Frame::Proof(proof.proof().clone().into())),
            Ok(None) => {}
            Err(error) => node.fail(error),
        });
    }

    fn status(&self, share: &Share, greeting: Option<u64>) -> Status {
        let node = &self.node;
        node.on_greeting(share.peer, greeting);
        let decision =
            greeting.and_then(|_| node.decisions.borrow().as_ref().map(Decision::to_bytes));
        let your_vote = greeting.and_then(|_| share.vote());
        let salvageable = node.store.salvageable();
        let Salvageable { sealed, snapshot } = salvageable.unwrap_or_default();
        Status {
            sealed: node.sealed_height().max(sealed),
            snapshot: node.store.snapshot_height().unwrap_or_default().max(snapshot),
            clock_ms: node.clock_ms(),
            is_running: node.is_voting() && !node.awaits_recovery(),
            is_new: node.store.committed().0 == 0 && salvageable.is_none(),
            decision: decision.unwrap_or_default(),
            your_vote: your_vote.unwrap_or_default(),
        }
    }
}

fn offer(node: &Node, orderer: &mpsc::Sender<Arrival>, peer: u16, block: Block, lease: Lease) {
    if !block_limits::fits(&block) {
        return tracing::debug!(peer, "a peer sent a block that is too large");
    }
    match Candidate::new(node, block) {
        Ok(candidate) => drop(orderer.try_send(Arrival::Offered(peer, candidate.into(), lease))),
        Err(refusal) => tracing::debug!(peer, %refusal, "a peer sent a false block"),
    }
}
