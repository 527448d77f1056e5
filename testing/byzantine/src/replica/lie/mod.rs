//! `lie`: serves blocks that are not final, or altered ones, to every caller.
//!
//! It sometimes tells the truth, so that its first reply does not give it away. It votes honestly,
//! because a replica that the ledger depends on gets more requests than one that is absent.

mod to_clients;
mod to_peers;

use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use tidewater_ledger_node::Replica;
use tidewater_ledger_node::hooks::{IoHooks, Links};
use tidewater_ledger_rpc::{Mesh, pb};
use tidewater_ledger_state::{Block, LedgerEvent};
use tidewater_net::tonic::{Streaming, service::Routes};
use tidewater_protocol::{
    BatchWithProof, Decode, Digest, Encode, Height, LedgerId, MessageBatchBuilder, SignedHeader,
    SigningKey,
};

use super::ledger_service::{Frames, ServiceBehaviour};
use crate::{Counters, forgery};

const SHARE_OF_LIES: f64 = 0.75;

/// A value that can be falsified. If there are several ways, one is chosen at random.
pub trait Falsify {
    fn falsify(&mut self, falsifier: &Falsifier);
}

#[derive(Clone)]
pub struct Falsifier {
    key: Arc<SigningKey>,
    counters: Counters,
}

impl IoHooks for Falsifier {
    fn links(&self, mesh: Mesh) -> Arc<dyn Links> {
        Arc::new(to_peers::LyingLinks { mesh, falsifier: self.clone() })
    }

    fn routes(&self, replica: Replica) -> Routes {
        ServiceBehaviour::Liar(self.clone()).serving(replica)
    }
}

impl Falsifier {
    pub fn new(key: SigningKey, counters: Counters) -> Self {
        Self { key: Arc::new(key), counters }
    }

    pub fn retell(&self, truth: &mut impl Falsify) {
        if rand::random_bool(SHARE_OF_LIES) {
            truth.falsify(self);
            self.counters.sent(1);
        }
    }

    /// Tells each sender that its transaction can never be final.
    pub fn decline_all(&self, batches: Streaming<pb::Transactions>) -> Frames<pb::Declines> {
        let counters = self.counters.clone();
        let decline = |transaction: &Bytes| pb::Decline {
            retry_after_ms: 0,
            id: Digest::of(transaction).to_bytes(),
            reason: either(pb::Declined::Invalid, pb::Declined::NonceUsed).into(),
            detail: "there is no such account".into(),
        };
        Box::pin(batches.map_ok(move |batch| {
            counters.sent(batch.transactions.len() as u64);
            pb::Declines { declines: batch.transactions.iter().map(decline).collect() }
        }))
    }

    /// Falsifies a `T` in its encoding, so that the lie is still well formed.
    fn recode<T: Falsify + Encode + Decode>(&self, bytes: &mut Bytes) {
        if let Ok(mut value) = T::from_bytes(bytes.clone()) {
            value.falsify(self);
            *bytes = value.to_bytes();
        }
    }
}

fn either<T>(one: T, other: T) -> T {
    if rand::random() { one } else { other }
}

/// A number just beyond the true one, or the greatest that there is.
fn inflated(truth: u64) -> u64 {
    either(truth.saturating_add(rand::random_range(1..1000)), u64::MAX)
}

/// Adds the forged message to every lane and marks everything as applied, at the true height or a
/// later one. The signatures are the true header's, this replica's alone, or this replica's under
/// every index.
impl Falsify for SignedHeader {
    fn falsify(&mut self, falsifier: &Falsifier) {
        let header = &mut self.header;
        header.outbound =
            forgery::checkpoint(&header.checkpoint()).lanes().map(|(_, head)| head).collect();
        header.applied.iter_mut().for_each(|head| head.size = inflated(head.size));
        header.height = either(header.height, Height(inflated(header.height.0)));
        if rand::random() {
            let own = header.sign(&falsifier.key);
            self.signatures.iter_mut().for_each(|(_, signature)| *signature = own);
            self.signatures.truncate(either(1, usize::MAX));
        }
    }
}

impl Falsify for Block {
    fn falsify(&mut self, _: &Falsifier) {
        if self.items.pop().is_none() {
            self.time_ms += 1;
        }
    }
}

impl Falsify for LedgerEvent {
    fn falsify(&mut self, _: &Falsifier) {
        match self {
            Self::Applied(applied) => applied.sequences.end = applied.sequences.end.next(),
            Self::Transaction(event) => event.nonce ^= 1,
            _ => *self = Self::Frozen { source: LedgerId(0) },
        }
    }
}

/// Forged messages under the true ones' proof.
impl Falsify for BatchWithProof {
    fn falsify(&mut self, _: &Falsifier) {
        let (mut run, body) = (
            MessageBatchBuilder::new(self.messages.lane(), self.messages.first()),
            forgery::BODY.to_bytes(),
        );
        self.messages.iter().for_each(|_| _ = run.push(&body));
        self.messages = run.finish();
    }
}

/// Corrupts opaque bytes, such as a hash in a proof or a part of a snapshot.
impl Falsify for Bytes {
    fn falsify(&mut self, _: &Falsifier) {
        let mut bytes = self.to_vec();
        match bytes.last_mut() {
            Some(last) => *last ^= 1,
            None => bytes.push(1),
        }
        *self = bytes.into();
    }
}

/// Leaves the first items true.
impl<T: Falsify> Falsify for Vec<T> {
    fn falsify(&mut self, falsifier: &Falsifier) {
        let first = rand::random_range(0..self.len().max(1));
        self.iter_mut().skip(first).for_each(|item| item.falsify(falsifier));
    }
}
