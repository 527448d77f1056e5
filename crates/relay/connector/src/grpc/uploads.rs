//! A long-lived `Submit` stream to each replica.
//!
//! A slow or dead replica delays nothing: its queue is bounded and drops what does not fit, and a
//! result is final once f + 1 replicas have given it.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use crate::{
    SubmitResult,
    pb::{self, relay_client::RelayClient},
    replicas::{DEADLINE, Quorums, Replicas, Stub},
};
use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use tidewater_net::{CpuPool, SendQueue, SharedMessage, SharedRequests, StreamEvent, reconnect};
use tidewater_protocol::{Encode, Gap, Submission};
use tokio::{sync::oneshot, task::JoinSet, time::timeout};

/// The capacity of each replica's queue, in bytes. The queues share the buffers.
const QUEUE_BYTES: usize = 128 << 20;
/// The bound on a reply, whose detail is one sentence.
const MAX_REPLY_BYTES: usize = 4 << 10;
/// The share of a core for reading one ledger's replies, of which it can send any number.
const REPLY_CORES: f64 = 0.1;
/// The number of the field `SubmitRequest.submission`.
const SUBMISSION_FIELD: u32 = 2;

/// The replicas' results for one submission so far.
struct PendingSubmission {
    results: BTreeMap<usize, SubmitResult>,
    outcome: oneshot::Sender<SubmitResult>,
}

struct PendingSubmissions {
    open: Mutex<HashMap<u64, PendingSubmission>>,
    quorums: Quorums,
    replicas: usize,
}

impl PendingSubmissions {
    fn record(&self, tag: u64, replica: usize, result: SubmitResult) {
        let mut open = self.open.lock();
        let Some(submission) = open.get_mut(&tag) else { return };
        submission.results.insert(replica, result);
        if let Some(outcome) = self.decide(&submission.results)
            && let Some(submission) = open.remove(&tag)
        {
            let _ = submission.outcome.send(outcome);
        }
    }

    fn decide(&self, results: &BTreeMap<usize, SubmitResult>) -> Option<SubmitResult> {
        let confirmed = |kind: fn(&SubmitResult) -> bool| {
            let mut alike = results.values().filter(|result| kind(result));
            self.quorums.confirms(alike.clone().count()).then(|| alike.next_back().cloned())?
        };
        let decided = confirmed(|v| matches!(v, SubmitResult::Redundant))
            .or(confirmed(|v| matches!(v, SubmitResult::Accepted | SubmitResult::Redundant))
                .and(Some(SubmitResult::Accepted)))
            .or(confirmed(|v| matches!(v, SubmitResult::NotYet)))
            .or(confirmed(|v| matches!(v, SubmitResult::Invalid(_))));
        let is_undecided = |v: &SubmitResult| matches!(v, SubmitResult::Undecided(_));
        let refusals = results.values().filter(|v| is_undecided(v)).count();
        match decided {
            Some(_) => decided,
            None if self.quorums.is_quorum(refusals) => confirmed(is_undecided),
            // A stale replica and a liar can both refuse an order that the others have executed, so
            // those must be heard.
            None if self.quorums.confirms(refusals) && results.len() < self.replicas => None,
            None => self.quorums.is_quorum(results.len()).then_some(SubmitResult::TryLater),
        }
    }
}

/// A guard that forgets a pending submission when its caller returns or is cancelled.
struct PendingGuard<'a>(&'a PendingSubmissions, u64);

impl Drop for PendingGuard<'_> {
    fn drop(&mut self) {
        self.0.open.lock().remove(&self.1);
    }
}

pub struct Uploads {
    queues: Vec<Arc<SendQueue<SharedMessage>>>,
    pending: Arc<PendingSubmissions>,
    tags: AtomicU64,
    _links: JoinSet<()>,
}

impl Uploads {
    pub fn start(replicas: &Replicas, stub: fn(&Replicas, usize) -> Stub) -> Self {
        let (count, quorums) = (replicas.len(), replicas.quorums);
        let pending =
            Arc::new(PendingSubmissions { open: Mutex::default(), quorums, replicas: count });
        let queues: Vec<_> = (0..count).map(|_| SendQueue::new(QUEUE_BYTES)).collect();
        let cpu = CpuPool::new(REPLY_CORES);
        let link = |r: usize| {
            cpu.share_of(r).run(upload(r, stub(replicas, r), queues[r].clone(), pending.clone()))
        };
        Self { _links: (0..count).map(link).collect(), queues, pending, tags: AtomicU64::new(0) }
    }

    pub fn send_bundle(&self, request: pb::SubmitRequest) {
        self.push(&SharedMessage::new(&request));
    }

    pub async fn send(&self, submission: &Submission) -> SubmitResult {
        let parts = parts_of(submission);
        self.ask(|request| SharedMessage::with_field(&request, SUBMISSION_FIELD, parts)).await
    }

    pub async fn probe(&self, probe: pb::Probe) -> SubmitResult {
        self.ask(|request| SharedMessage::new(&pb::SubmitRequest { probe: Some(probe), ..request }))
            .await
    }

    fn push(&self, message: &SharedMessage) {
        self.queues.iter().for_each(|queue| queue.push(message.clone(), message.size()));
    }

    /// Sends the message that `complete` makes of a request with a new tag, and awaits its result.
    async fn ask(&self, complete: impl FnOnce(pb::SubmitRequest) -> SharedMessage) -> SubmitResult {
        let (tag, (outcome, decided)) = (self.tags.fetch_add(1, Relaxed), oneshot::channel());
        self.pending
            .open
            .lock()
            .insert(tag, PendingSubmission { results: BTreeMap::new(), outcome });
        let _guard = PendingGuard(&self.pending, tag);
        self.push(&complete(pb::SubmitRequest { tag, ..Default::default() }));
        timeout(DEADLINE, decided).await.ok().and_then(Result::ok).unwrap_or(SubmitResult::TryLater)
    }
}

/// A submission's encoding, in parts. A large delivery's messages stay in the buffer that they were read into.
fn parts_of(submission: &Submission) -> Vec<Bytes> {
    let mut encoded = Vec::new();
    let gap = submission.encode_with_gap(&mut encoded, Encode::encode);
    let mut rest = Bytes::from(encoded);
    match gap {
        Some(Gap { position, bytes }) => vec![rest.split_to(position), bytes, rest],
        None => vec![rest],
    }
}

async fn upload(
    replica: usize,
    stub: Stub,
    queue: Arc<SendQueue<SharedMessage>>,
    pending: Arc<PendingSubmissions>,
) {
    let requests = queue.clone();
    let mut link = reconnect(move || {
        let channel = SharedRequests::new(stub.channel.clone(), requests.drain());
        let mut client = RelayClient::new(channel).max_decoding_message_size(MAX_REPLY_BYTES);
        async move { client.submit(futures::stream::empty::<pb::SubmitRequest>()).await }
    });
    while let Some(event) = link.next().await {
        match event {
            StreamEvent::Opened => {}
            StreamEvent::Item(reply) => pending.record(reply.tag, replica, result(reply)),
            StreamEvent::Lost(_) => {
                queue.clear();
                let tags: Vec<_> = pending.open.lock().keys().copied().collect();
                tags.into_iter()
                    .for_each(|tag| pending.record(tag, replica, SubmitResult::TryLater));
            }
        }
    }
}

fn result(reply: pb::SubmitReply) -> SubmitResult {
    match reply.result() {
        pb::SubmitResult::TryLater => SubmitResult::TryLater,
        pb::SubmitResult::Accepted => SubmitResult::Accepted,
        pb::SubmitResult::Redundant => SubmitResult::Redundant,
        pb::SubmitResult::NotYet => SubmitResult::NotYet,
        pb::SubmitResult::Invalid => SubmitResult::Invalid(reply.detail),
        pb::SubmitResult::Undecided => SubmitResult::Undecided(reply.detail),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stale_replica_and_a_liar_cannot_refuse_an_order_that_the_others_executed() {
        let pending =
            PendingSubmissions { open: Mutex::default(), quorums: Quorums::of(4), replicas: 4 };
        let decide = |results: &[&SubmitResult]| {
            pending.decide(&results.iter().copied().cloned().enumerate().collect())
        };
        let (no, done) = (&SubmitResult::Undecided("no asset".into()), &SubmitResult::Redundant);
        assert_eq!(decide(&[no, &SubmitResult::Invalid("a lie".into())]), None);
        assert_eq!(decide(&[no, no, done]), None);
        assert_eq!(decide(&[no, no, done, done]).as_ref(), Some(done));
        assert_eq!(decide(&[no, no, no]).as_ref(), Some(no));
    }
}
