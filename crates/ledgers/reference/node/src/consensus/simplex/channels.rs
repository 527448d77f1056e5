//! The engine's three network channels, multiplexed over the links between the replicas.
//!
//! The links may lose messages. The engine recovers by resending votes and requesting certificates.

use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Recipients};
use commonware_runtime::{IoBuf, IoBufs};
use commonware_utils::NZUsize;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::signing_scheme::SigningScheme;
use super::violations::Violations;
use super::vote_filter::VoteFilter;
use super::wal::{ConsensusWal, Outgoing};
use crate::p2p::message::{Channel, Frame};
use crate::p2p::peers::Peers;

const QUEUE_CAPACITY: NonZeroUsize = NZUsize!(1024);

type Messages = mpsc::Receiver<(u16, Bytes)>;

/// One channel's inbound queue, with its receiver until a listener takes that.
struct InboundQueue(mpsc::Sender<(u16, Bytes)>, Option<Messages>);

impl Default for InboundQueue {
    fn default() -> Self {
        let (sender, messages) = mpsc::channel(QUEUE_CAPACITY.get());
        Self(sender, Some(messages))
    }
}

/// The inbound queues of the three channels. Messages are buffered until a channel has a listener,
/// so a leader that starts just before its peers does not lose its first view.
#[derive(Clone, Default)]
pub struct InboundQueues(Arc<Mutex<[InboundQueue; 3]>>);

impl InboundQueues {
    /// Returns the receiver for `channel`, and disconnects the previous listener.
    pub fn listen(&self, channel: Channel) -> Messages {
        let queue = &mut self.0.lock()[channel as usize];
        queue.1.take().unwrap_or_else(|| {
            let (sender, messages) = mpsc::channel(QUEUE_CAPACITY.get());
            queue.0 = sender;
            messages
        })
    }

    pub fn deliver(&self, channel: Channel, from: u16, message: Bytes) {
        let _ = self.0.lock()[channel as usize].0.try_send((from, message));
    }
}

pub(super) fn open(
    channel: Channel,
    scheme: &SigningScheme,
    peers: Peers,
    wal: ConsensusWal,
    filter: &VoteFilter,
    violations: &Violations,
    inbound: &InboundQueues,
) -> (Sender, Receiver) {
    let filter = (channel == Channel::Votes).then(|| filter.clone());
    let sender = Sender { channel, scheme: scheme.clone(), peers, wal, filter: filter.clone() };
    (
        sender,
        Receiver {
            scheme: scheme.clone(),
            filter,
            violations: violations.clone(),
            messages: inbound.listen(channel),
        },
    )
}

#[derive(Clone)]
pub(super) struct Sender {
    channel: Channel,
    scheme: SigningScheme,
    peers: Peers,
    wal: ConsensusWal,
    filter: Option<VoteFilter>,
}

pub(super) struct AddressedSender<'a> {
    sender: &'a Sender,
    to: Vec<u16>,
}

impl LimitedSender for Sender {
    type PublicKey = PublicKey;
    type Checked<'a> = AddressedSender<'a>;

    fn check(
        &mut self,
        recipients: Recipients<PublicKey>,
    ) -> Result<AddressedSender<'_>, SystemTime> {
        let to = match recipients {
            Recipients::All => self.peers.others().collect(),
            Recipients::Some(keys) => keys.iter().filter_map(|k| self.scheme.replica(k)).collect(),
            Recipients::One(key) => self.scheme.replica(&key).into_iter().collect(),
        };
        Ok(AddressedSender { sender: self, to })
    }
}

impl CheckedSender for AddressedSender<'_> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.to.iter().filter_map(|&replica| self.sender.scheme.key(replica).cloned()).collect()
    }

    /// Blocks the engine while a vote is synced to the write-ahead log. The engine could otherwise
    /// act on a certificate that contains a vote which is not durable.
    fn send(self, message: impl Into<IoBufs> + Send, _priority: bool) -> Unreliable<Feedback> {
        let Sender { channel, peers, wal, filter, .. } = self.sender;
        let message = Bytes::from(message.into().coalesce());
        let is_allowed = filter.as_ref().is_none_or(|it| it.may_send(&message));
        if is_allowed && matches!(channel, Channel::Votes) {
            wal.on_own_vote(&message);
        }
        if is_allowed && wal.prepare_to_send(Outgoing::of(*channel, &message)) {
            peers.send(self.to, &Frame::Engine(*channel, message));
        }
        Unreliable::new(Feedback::Ok)
    }
}

pub(super) struct Receiver {
    scheme: SigningScheme,
    filter: Option<VoteFilter>,
    violations: Violations,
    messages: mpsc::Receiver<(u16, Bytes)>,
}

impl std::fmt::Debug for Receiver {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.messages.fmt(formatter)
    }
}

impl commonware_p2p::Receiver for Receiver {
    type Error = io::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> io::Result<(PublicKey, IoBuf)> {
        while let Some((from, message)) = self.messages.recv().await {
            if let Some(key) = self.scheme.key(from)
                && self.violations.admits(key)
                && self.filter.as_ref().is_none_or(|it| it.may_receive(from, &message))
            {
                return Ok((key.clone(), message.into()));
            }
        }
        Err(io::ErrorKind::BrokenPipe.into())
    }

    fn capacity(&self) -> NonZeroUsize {
        QUEUE_CAPACITY
    }
}
