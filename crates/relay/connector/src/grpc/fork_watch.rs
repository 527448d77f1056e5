//! Finds a ledger whose replicas show two histories side by side (protocol.md, section 8).
//!
//! A reader follows only f + 1 replicas, which may all be on one branch. So each poll takes the newest
//! checkpoint of the next replica in turn, with the request that a validator makes. It compares that
//! with the stream's last checkpoints, and asks every replica for that height. The branch that is
//! behind gets its turn, and the other then has that height too.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tidewater_protocol::{ConflictKind, Decode, SignedHeader, VerifiedHeader};
use tokio::time::timeout;

use crate::{
    pb,
    replicas::{DEADLINE, Position, ReplicaError, Replicas},
};

/// How many checkpoints are kept for comparison. A replica that trails by more is replaced for its lag.
const COMPARED: usize = 64;

/// Compares the headers that one ledger's replicas show.
#[derive(Default)]
pub struct ForkWatch {
    /// The last checkpoints that a stream has verified, oldest first.
    recent: Mutex<VecDeque<VerifiedHeader>>,
    /// The result of the last poll, which may have been ahead of the stream.
    polled: Mutex<Option<VerifiedHeader>>,
    polls: AtomicUsize,
    found: Mutex<Option<[VerifiedHeader; 2]>>,
}

impl ForkWatch {
    /// Keeps a stream's next checkpoint.
    pub fn on_checkpoint(&self, checkpoint: &VerifiedHeader) {
        let mut recent = self.recent.lock();
        if recent.len() == COMPARED {
            recent.pop_front();
        }
        recent.push_back(checkpoint.clone());
    }

    /// Compares a stream's later copy of the checkpoint at `position` with the first.
    pub fn on_copy(
        &self,
        replicas: &Replicas,
        position: Position,
        copy: Bytes,
    ) -> Result<(), ReplicaError> {
        let is_first = |it: &&VerifiedHeader| it.header().position() == position;
        let first = self.recent.lock().iter().rfind(is_first).cloned();
        first.map_or(Ok(()), |first| self.compare(replicas, &first, copy))
    }

    /// Polls the replicas once, and takes the fork that this or a stream has found.
    pub async fn poll(&self, replicas: &Replicas) -> Option<[VerifiedHeader; 2]> {
        if replicas.len() > 1 && self.found.lock().is_none() {
            timeout(DEADLINE, self.poll_next(replicas)).await.ok();
        }
        self.found.lock().take()
    }

    /// Compares a replica's signed header with `first`. An equal one costs no cryptography.
    fn compare(
        &self,
        replicas: &Replicas,
        first: &VerifiedHeader,
        second: Bytes,
    ) -> Result<(), ReplicaError> {
        let second = SignedHeader::from_bytes(second)?;
        if second.header.position() == first.header().position() && second.header != *first.header()
        {
            let second = replicas.verify(&second)?;
            *self.found.lock() = Some([first.clone(), second]);
        }
        Ok(())
    }

    /// Compares `header` with the stream's last checkpoints, at any heights.
    fn compare_with_recent(&self, header: &VerifiedHeader) {
        let checkpoint = header.checkpoint();
        let conflicts = |it: &&VerifiedHeader| {
            it.header().era == checkpoint.era
                && ConflictKind::between(it.checkpoint(), checkpoint).is_some()
        };
        if let Some(other) = self.recent.lock().iter().find(conflicts) {
            *self.found.lock() = Some([other.clone(), header.clone()]);
        }
    }

    async fn poll_next(&self, replicas: &Replicas) -> Result<(), ReplicaError> {
        let relay = |replica| {
            replicas
                .stub(replica)
                .max_decoding_message_size(replicas.largest_checkpoint_reply())
                .relay()
        };
        let replica = self.polls.fetch_add(1, Ordering::Relaxed) % replicas.len();
        let request = pb::CheckpointsRequest::default();
        let first = relay(replica).checkpoints(request).await?.into_inner().message().await?;
        let Some(first) = first else { return Ok(()) };
        let newest = &replicas.verify(&SignedHeader::from_bytes(first.finality)?)?;
        let before = self.polled.lock().replace(newest.clone());
        before.iter().chain([newest]).for_each(|it| self.compare_with_recent(it));

        let request = pb::HeaderAtRequest { height: newest.header().height.0 };
        let compare = |replica| async move {
            let reply = relay(replica).header_at(request).await?;
            self.compare(replicas, newest, reply.into_inner().finality)
        };
        // Every answer counts, however late: a branch could otherwise hide by being slow.
        let mut asked = FuturesUnordered::from_iter((0..replicas.len()).map(compare));
        while self.found.lock().is_none() && asked.next().await.is_some() {}
        Ok(())
    }
}
