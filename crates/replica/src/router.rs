//! Takes each frame from a peer to the part of the replica that it is for.
//!
//! Never waits for any of them: what a part has no room for is dropped, as the link might have done.
//! The work that one peer can cause is bounded apart from the other peers'.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_books::Block;
use tidewater_proof::{Decode, Digest, Height, Malformed};
use tidewater_store::transfer;
use tokio::sync::{Semaphore, mpsc};

use crate::candidate::Candidate;
use crate::engine::{Cast, Channel, Decision, View};
use crate::frame::{Answer, Frame, Outline, Question, Status};
use crate::node::Node;
use crate::order::Arrival;
use crate::pool::limit;
use crate::toll::Toll;
use crate::{gossip, seal};

/// How many threads one peer may keep busy.
const CHORES: usize = 6;
/// And how many more with its gossip. What finds none is checked when it is in a block.
const CHECKS: usize = 2;
const FILL_PAUSE: Duration = Duration::from_millis(2);
const FILL_TRIES: usize = 20;

type Decoded = Result<Frame, Malformed>;

pub struct Router {
    node: Arc<Node>,
    orderer: mpsc::Sender<Arrival>,
    sealer: mpsc::Sender<seal::Input>,
    chores: BTreeMap<u16, Arc<Semaphore>>,
    checks: BTreeMap<u16, Arc<Semaphore>>,
    tolls: BTreeMap<u16, Toll>,
    /// Each peer's newest vote, which it will ask for if it restarts.
    votes: BTreeMap<u16, ((View, View), Bytes)>,
}

impl Router {
    pub fn new(
        node: Arc<Node>,
        orderer: mpsc::Sender<Arrival>,
        sealer: mpsc::Sender<seal::Input>,
    ) -> Self {
        let each = |turns| {
            node.peers.others().map(|peer| (peer, Arc::new(Semaphore::new(turns)))).collect()
        };
        let (chores, checks) = (each(CHORES), each(CHECKS));
        Self {
            chores,
            checks,
            tolls: BTreeMap::new(),
            node,
            orderer,
            sealer,
            votes: BTreeMap::new(),
        }
    }

    pub async fn run(mut self, mut inbox: mpsc::Receiver<(u16, Bytes)>) {
        let (decoded, mut slow) = mpsc::channel(CHORES);
        loop {
            let (peer, frame) = tokio::select! {
                biased;
                Some(arrival) = slow.recv() => arrival,
                arrival = inbox.recv() => {
                    let Some((peer, bytes)) = arrival else { return };
                    let Some(frame) = self.decode(peer, bytes, &decoded) else { continue };
                    (peer, frame)
                }
            };
            match frame {
                Ok(frame) => self.route(peer, frame),
                Err(error) => tracing::debug!(peer, %error, "a peer sent a malformed frame"),
            }
        }
    }

    /// Keys are slow to decode, so a frame that has any comes `later`, and holds up no other.
    fn decode(
        &self,
        peer: u16,
        bytes: Bytes,
        later: &mpsc::Sender<(u16, Decoded)>,
    ) -> Option<Decoded> {
        self.chores.get(&peer)?;
        let quick = Frame::with_keys_up_to(0, bytes.clone());
        if !matches!(quick, Err(Malformed::TooManyKeys)) {
            return Some(quick);
        }
        let later = later.clone();
        self.chore(peer, move |_| drop(later.try_send((peer, Frame::from_bytes(bytes)))));
        None
    }

    fn route(&mut self, peer: u16, frame: Frame) {
        if !self.tolls.entry(peer).or_default().admits(self.node.workers.now(), &frame) {
            return;
        }
        match frame {
            Frame::Engine(channel, message) => {
                // A copy, so that what the engine keeps does not pin the link's whole buffer.
                let message = Bytes::copy_from_slice(&message[..message.len().min(1 << 16)]);
                if channel == Channel::Votes {
                    self.remember_vote(peer, &message);
                }
                self.node.inlets.deliver(channel, peer, message);
            }
            Frame::Gossip(transactions) => {
                let check = gossip::hear(&self.node, peer, transactions);
                self.start(&self.checks[&peer], check);
            }
            Frame::Block(block) => self.on_block(peer, Arc::unwrap_or_clone(block)),
            Frame::Outline(digest, outline) => self.on_outline(peer, digest, *outline),
            Frame::Wanted(digest) => self.send_block(peer, digest),
            Frame::Signature { height, signature, again } => {
                if again && height <= self.node.sealed_height() {
                    self.send_proof(peer, height);
                }
                let _ = self.sealer.try_send(seal::Input::Signature(peer, height, signature));
            }
            Frame::Proof(proof) => {
                let _ = self.sealer.try_send(seal::Input::Proof(proof));
            }
            Frame::Ask(number, Question::Status(greeting)) => {
                let status = Answer::Status(self.status(peer, greeting));
                self.node.peers.send([peer], &Frame::Answer(number, status));
            }
            Frame::Ask(number, Question::Transfer(request)) => self.chore(peer, move |node| {
                match transfer::serve(&node.store, &request).map(Answer::Transfer) {
                    Ok(answer) => node.peers.send([peer], &Frame::Answer(number, answer)),
                    Err(error) => node.fail(error),
                }
            }),
            Frame::Answer(number, answer) => self.node.peers.on_answer(peer, number, answer),
        }
    }

    fn remember_vote(&mut self, peer: u16, vote: &Bytes) {
        if let Some(cast) = Cast::claimed_by(vote.clone())
            && let rank = (cast.view(), cast.journalled())
            && self.votes.get(&peer).is_none_or(|(newest, _)| *newest < rank)
        {
            self.votes.insert(peer, (rank, vote.clone()));
        }
    }

    fn on_block(&self, peer: u16, block: Block) {
        let (orderer, is_heavy) = (self.orderer.clone(), Candidate::is_heavy(&block));
        let offer = move |node: &Node| offer(node, &orderer, peer, block);
        if is_heavy { self.chore(peer, offer) } else { offer(&self.node) }
    }

    /// The orderer forgets a block once it is executed. But until a quorum has executed it there is
    /// no finality proof to catch up by, so those whom its leader left out must get it from here.
    fn send_block(&self, peer: u16, digest: Digest) {
        let orderer = self.orderer.clone();
        self.chore(peer, move |node| match node.store.block(&digest) {
            Ok(Some(block)) => node.peers.send([peer], &Frame::Block(block.into())),
            Ok(None) => drop(orderer.try_send(Arrival::Wanted(peer, digest))),
            Err(error) => node.fail(error),
        });
    }

    /// The messages are most often here, or a moment away. If not, the leader sends the whole block.
    fn on_outline(&self, peer: u16, digest: Digest, outline: Outline) {
        let Ok(turn) = self.chores[&peer].clone().try_acquire_owned() else { return };
        let (node, orderer) = (self.node.clone(), self.orderer.clone());
        self.node.workers.spawn(async move {
            let _turn = turn;
            for _ in 0..FILL_TRIES {
                let block = outline.fill(&node.pool.lock());
                if let Some(block) = block {
                    let workers = node.workers.clone();
                    return workers.run(move || offer(&node, &orderer, peer, block)).await;
                }
                node.workers.sleep(FILL_PAUSE).await;
            }
            node.peers.send([peer], &Frame::Wanted(digest));
        });
    }

    fn send_proof(&self, peer: u16, height: Height) {
        self.chore(peer, move |node| match node.stored_proof(height) {
            Ok(Some(proof)) => node.peers.send([peer], &Frame::Proof(proof.proof().clone().into())),
            Ok(None) => {}
            Err(error) => node.fail(error),
        });
    }

    fn status(&self, peer: u16, greeting: Option<u64>) -> Status {
        let node = &self.node;
        node.on_greeting(peer, greeting);
        let decision =
            greeting.and_then(|_| node.decisions.borrow().as_ref().map(Decision::to_bytes));
        let your_vote = greeting.and(self.votes.get(&peer)).map(|(_, vote)| vote.clone());
        Status {
            sealed: node.sealed_height(),
            snapshot: node.store.snapshot_height().unwrap_or_default(),
            clock_ms: u64::try_from(node.workers.now().as_millis()).unwrap_or(u64::MAX),
            is_new: node.store.committed().0 == 0,
            decision: decision.unwrap_or_default(),
            your_vote: your_vote.unwrap_or_default(),
        }
    }

    fn chore(&self, peer: u16, work: impl FnOnce(&Node) + Send + 'static) {
        self.start(&self.chores[&peer], work);
    }

    fn start(&self, turns: &Arc<Semaphore>, work: impl FnOnce(&Node) + Send + 'static) {
        if let Ok(turn) = turns.clone().try_acquire_owned() {
            let node = self.node.clone();
            self.node.workers.start(move || {
                work(&node);
                drop(turn);
            });
        }
    }
}

fn offer(node: &Node, orderer: &mpsc::Sender<Arrival>, peer: u16, block: Block) {
    if !limit::fits(&block) {
        return tracing::debug!(peer, "a peer sent a block that is too large");
    }
    match Candidate::new(node, block) {
        Ok(candidate) => drop(orderer.try_send(Arrival::Offered(peer, Arc::new(candidate)))),
        Err(refusal) => tracing::debug!(peer, %refusal, "a peer sent a false block"),
    }
}
