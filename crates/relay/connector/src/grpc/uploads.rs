//! A standing upload stream to each replica. A slow or dead replica holds up nothing: its queue is
//! bounded and lossy, and a verdict stands once f + 1 replicas have given it.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use crate::{
    SubmitResult, pb,
    replicas::{DEADLINE, Replicas, Stub},
};
use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use tidewater_net::{CpuShare, Resumed, SendQueue, resume};
use tokio::{sync::oneshot, task::JoinSet, time::timeout};

/// By replica. The bytes themselves are shared among the queues.
const BACKLOG: usize = 128 << 20;
/// A verdict's detail is one sentence.
const LARGEST_VERDICT: usize = 4 << 10;
/// The part of a core that reading one ledger's verdicts may take. It can send any number.
const VERDICT_CORES: f64 = 0.1;

/// The verdicts on one submission so far.
struct Poll {
    verdicts: BTreeMap<usize, SubmitResult>,
    outcome: oneshot::Sender<SubmitResult>,
}

struct Polls {
    open: Mutex<HashMap<u64, Poll>>,
    replicas: usize,
    witnesses: usize,
}

impl Polls {
    fn record(&self, tag: u64, replica: usize, verdict: SubmitResult) {
        let mut open = self.open.lock();
        let Some(poll) = open.get_mut(&tag) else { return };
        poll.verdicts.insert(replica, verdict);
        if let Some(outcome) = self.decide(&poll.verdicts)
            && let Some(poll) = open.remove(&tag)
        {
            let _ = poll.outcome.send(outcome);
        }
    }

    fn decide(&self, verdicts: &BTreeMap<usize, SubmitResult>) -> Option<SubmitResult> {
        let witnessed = |kind: fn(&SubmitResult) -> bool| {
            let mut alike = verdicts.values().filter(|verdict| kind(verdict));
            alike.nth(self.witnesses - 1).cloned()
        };
        witnessed(|v| matches!(v, SubmitResult::Redundant))
            .or(witnessed(|v| matches!(v, SubmitResult::Taken | SubmitResult::Redundant))
                .and(Some(SubmitResult::Taken)))
            .or(witnessed(|v| matches!(v, SubmitResult::NotYet)))
            .or(witnessed(|v| matches!(v, SubmitResult::Refused(_))))
            .or((verdicts.len() > self.replicas - self.witnesses).then_some(SubmitResult::TryLater))
    }
}

/// Closes a poll whose caller has left.
struct Leaving<'a>(&'a Polls, u64);

impl Drop for Leaving<'_> {
    fn drop(&mut self) {
        self.0.open.lock().remove(&self.1);
    }
}

pub struct Uplinks {
    queues: Vec<Arc<SendQueue<pb::SubmitRequest>>>,
    polls: Arc<Polls>,
    tags: AtomicU64,
    _links: JoinSet<()>,
}

impl Uplinks {
    pub fn start(replicas: &Replicas, stub: fn(&Replicas, usize) -> Stub) -> Self {
        let (count, witnesses) = (replicas.len(), replicas.witnesses());
        let polls = Arc::new(Polls { open: Mutex::default(), replicas: count, witnesses });
        let queues: Vec<_> = (0..count).map(|_| SendQueue::new(BACKLOG)).collect();
        let cpu = CpuShare::of_cores(VERDICT_CORES);
        let link = |r: usize| {
            let stub = stub(replicas, r).max_decoding_message_size(LARGEST_VERDICT);
            cpu.clone().run(upload(r, stub, queues[r].clone(), polls.clone()))
        };
        Self { _links: (0..count).map(link).collect(), queues, polls, tags: AtomicU64::new(0) }
    }

    pub fn send_bundle(&self, bundle: Vec<Bytes>) {
        let size = bundle.iter().map(Bytes::len).sum();
        let request = pb::SubmitRequest { bundle, ..Default::default() };
        self.queues.iter().for_each(|queue| queue.push(request.clone(), size));
    }

    pub async fn send(&self, submission: Bytes) -> SubmitResult {
        let (tag, (outcome, decided)) = (self.tags.fetch_add(1, Relaxed), oneshot::channel());
        self.polls.open.lock().insert(tag, Poll { verdicts: BTreeMap::new(), outcome });
        let _leaving = Leaving(&self.polls, tag);
        let request = pb::SubmitRequest { tag, submission, bundle: Vec::new() };
        for queue in &self.queues {
            queue.push(request.clone(), request.submission.len());
        }
        timeout(DEADLINE, decided).await.ok().and_then(Result::ok).unwrap_or(SubmitResult::TryLater)
    }
}

async fn upload(
    replica: usize,
    stub: Stub,
    queue: Arc<SendQueue<pb::SubmitRequest>>,
    polls: Arc<Polls>,
) {
    let requests = queue.clone();
    let mut link = resume(move || {
        let (stub, requests) = (stub.clone(), requests.drain());
        async move { stub.relay().submit(requests).await }
    });
    while let Some(event) = link.next().await {
        match event {
            Resumed::Opened => {}
            Resumed::Item(reply) => polls.record(reply.tag, replica, verdict(reply)),
            Resumed::Lost(_) => {
                queue.clear();
                let tags: Vec<_> = polls.open.lock().keys().copied().collect();
                tags.into_iter().for_each(|tag| polls.record(tag, replica, SubmitResult::TryLater));
            }
        }
    }
}

fn verdict(reply: pb::SubmitReply) -> SubmitResult {
    match reply.relayed() {
        pb::SubmitResult::TryLater => SubmitResult::TryLater,
        pb::SubmitResult::Taken => SubmitResult::Taken,
        pb::SubmitResult::Redundant => SubmitResult::Redundant,
        pb::SubmitResult::NotYet => SubmitResult::NotYet,
        pb::SubmitResult::Refused => SubmitResult::Refused(reply.detail),
    }
}
