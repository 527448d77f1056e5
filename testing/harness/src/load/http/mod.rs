//! A client that has only the HTTP API. It posts batches of transactions to the gateways in turn, and
//! learns its messages' outcomes from each lane's stream of receipts.
//!
//! It reads every outcome from the bytes of its receipt, and leaves their proofs to the audit.

mod gateways;
mod pairing;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::{Method, StatusCode};
use parking_lot::Mutex;
use serde::Deserialize;
use tidewater_ledger_client::{Event, Events};
use tidewater_ledger_rpc::pb::Declined;
use tidewater_ledger_state::{
    LedgerEvent, Receipt, Transaction, TransactionResult, restored_era_of,
};
use tidewater_protocol::{Decode, Lane, LedgerId};
use tokio::{sync::mpsc, task::JoinSet, time::sleep};

use gateways::{Lease, retry_after};
pub use gateways::{Pool, addresses, list_gateways};
use pairing::Pairing;

use super::Share;

/// How long a ledger's transactions are gathered for one request, and the most that it takes.
const GATHERING: Duration = Duration::from_millis(4);
const MAX_BATCH: usize = 256;
const MAX_BATCH_BYTES: usize = 256 << 10;
/// The batches that all shares of a load have in flight for each ledger. Full ones are all that a gateway admits for it.
const BATCHES: usize = 64;
/// The wait after a connection has failed.
const RETRY_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// A batch's results have no headers. Alone, each undecided one would be told to wait at least this long.
const LEAST_RETRY_AFTER: Duration = Duration::from_secs(1);

/// A transaction that has no definite answer yet.
pub struct Submission {
    pub bytes: Bytes,
    /// `None` for a second copy, whose answer is not reported.
    pub tag: Option<u64>,
    pub gives_up: bool,
}

pub struct HttpClient {
    queues: BTreeMap<LedgerId, mpsc::UnboundedSender<Submission>>,
    pairing: Mutex<Pairing>,
    events: mpsc::Sender<Events>,
    resent: AtomicU64,
}

#[derive(Deserialize)]
struct BatchResults {
    results: Vec<BatchResult>,
}

#[derive(Deserialize)]
struct BatchResult {
    receipt: Option<Proved>,
    problem: Option<Problem>,
}

#[derive(Deserialize)]
struct Proved {
    receipt: String,
}

#[derive(Deserialize)]
struct Problem {
    status: u16,
    detail: String,
}

impl Proved {
    fn decode(&self) -> Result<Receipt> {
        Ok(Receipt::from_bytes(const_hex::decode(&self.receipt)?.into())?)
    }
}

impl HttpClient {
    /// Starts a client that sends on these `lanes`, and whose work goes on while `tasks` does.
    pub fn start(
        gateways: &[SocketAddr],
        lanes: &BTreeSet<Lane>,
        share: Share,
        tasks: &mut JoinSet<()>,
    ) -> (Arc<Self>, mpsc::Receiver<Events>) {
        let (events, reader) = mpsc::channel(4096);
        let (queues, inboxes): (_, Vec<_>) = sources(lanes)
            .into_iter()
            .map(|source| {
                let (queue, inbox) = mpsc::unbounded_channel();
                ((source, queue), (source, inbox))
            })
            .unzip();
        let client = Arc::new(Self { queues, pairing: Mutex::default(), events, resent: 0.into() });
        for (source, inbox) in inboxes {
            tasks.spawn(client.clone().gather(
                source,
                Pool::new(gateways, share.part_of(BATCHES)),
                inbox,
            ));
        }
        // A stream that opens again must not wait for the end of another, so each gateway has room for all.
        let streams = Arc::new(Pool::new(gateways, lanes.len() * gateways.len()));
        for &lane in lanes {
            tasks.spawn(client.clone().follow(lane, streams.clone()));
        }
        (client, reader)
    }

    /// The most connections that such a client has open.
    pub fn most_connections(gateways: usize, lanes: &BTreeSet<Lane>, share: Share) -> usize {
        lanes.len() + sources(lanes).len() * share.part_of(BATCHES).next_multiple_of(gateways)
    }

    pub fn submit(&self, ledger: LedgerId, submission: Submission) {
        self.queues[&ledger].send(submission).ok();
    }

    pub fn resent(&self) -> u64 {
        self.resent.load(Relaxed)
    }

    async fn gather(
        self: Arc<Self>,
        ledger: LedgerId,
        pool: Pool,
        mut inbox: mpsc::UnboundedReceiver<Submission>,
    ) {
        let (mut requests, mut due) = (JoinSet::new(), VecDeque::new());
        while let Some(first) = inbox.recv().await {
            due.push_back(first);
            while !due.is_empty() {
                // While every connection is in use, the batches grow.
                let lease = pool.lease().await;
                due.extend(std::iter::from_fn(|| inbox.try_recv().ok()));
                requests.spawn(self.clone().post(ledger, lease, take_batch(&mut due)));
                while requests.try_join_next().is_some() {}
            }
            sleep(GATHERING).await;
        }
    }

    /// Posts a batch, reports the definite answers, and queues the other transactions again.
    async fn post(self: Arc<Self>, ledger: LedgerId, lease: Lease, batch: Vec<Submission>) {
        let (results, delay) = post_batch(lease, &batch).await.unwrap_or_else(|error| {
            tracing::warn!("a batch failed: {error:#}");
            (Vec::new(), RETRY_AFTER_FAILURE)
        });
        let (mut results, mut answers, mut undecided) =
            (results.into_iter(), Vec::new(), Vec::new());
        for submission in batch {
            let (result, Some(tag)) = (results.next(), submission.tag) else { continue };
            match result.and_then(|it| definite(ledger, tag, &submission, it)) {
                Some(event) => answers.push(event),
                None => undecided.push(submission),
            }
        }
        self.report(|pairing, events| {
            answers.into_iter().for_each(|it| pairing.on_answer(it, events))
        })
        .await;
        if !undecided.is_empty() {
            sleep(delay).await;
            self.resent.fetch_add(undecided.len() as u64, Relaxed);
            undecided.into_iter().for_each(|it| self.submit(ledger, it));
        }
    }

    async fn follow(self: Arc<Self>, lane: Lane, pool: Arc<Pool>) {
        let mut next = 0;
        loop {
            let ended = self.read_stream(pool.lease().await, lane, &mut next).await;
            let ended =
                ended.inspect_err(|it| tracing::debug!("the receipts of {lane} ended: {it:#}"));
            sleep(ended.ok().flatten().unwrap_or(RETRY_AFTER_FAILURE)).await;
        }
    }

    /// Reads a lane's server-sent events from the number `next`, which it advances. Returns the
    /// response's `Retry-After`.
    async fn read_stream(
        &self,
        lease: Lease,
        lane: Lane,
        next: &mut u64,
    ) -> Result<Option<Duration>> {
        let response = lease.stream(&format!("/v1/lanes/{lane}/receipts?from={next}")).await?;
        let (delay, mut body, mut text) =
            (retry_after(&response), response.into_body(), Vec::new());
        while let Some(frame) = body.frame().await {
            text.extend_from_slice(&frame?.into_data().unwrap_or_default());
            let whole = text.iter().rposition(|&it| it == b'\n').map_or(0, |last| last + 1);
            let lines = String::from_utf8(text.drain(..whole).collect())?;
            for data in Vec::from_iter(lines.lines().filter_map(|it| it.strip_prefix("data: "))) {
                let receipt = serde_json::from_str::<Proved>(data)
                    .with_context(|| data.to_owned())?
                    .decode()?;
                let LedgerEvent::Applied(applied) = receipt.event else { bail!("a stray receipt") };
                let height = receipt.signed_header.header.height;
                *next = applied.sequences.end.0;
                self.report(|pairing, events| pairing.on_applied(lane, height, applied, events))
                    .await;
            }
        }
        Ok(delay)
    }

    /// Events leave under the lock, so that no receipt overtakes its acceptance.
    async fn report(&self, update: impl FnOnce(&mut Pairing, &mut Vec<Event>)) {
        let Ok(permit) = self.events.reserve().await else { return };
        let (mut pairing, mut events) = (self.pairing.lock(), Vec::new());
        update(&mut pairing, &mut events);
        permit.send(Events { at: Instant::now(), events });
    }
}

fn sources(lanes: &BTreeSet<Lane>) -> BTreeSet<LedgerId> {
    lanes.iter().map(|lane| lane.source).collect()
}

/// Takes as many of the oldest submissions as fit in one request, and at least one.
fn take_batch(due: &mut VecDeque<Submission>) -> Vec<Submission> {
    let mut size = 0;
    let fitting = due.iter().take(MAX_BATCH).take_while(|it| {
        size += it.bytes.len();
        size <= MAX_BATCH_BYTES
    });
    let count = fitting.count().max(1);
    due.drain(..count).collect()
}

/// Returns each transaction's result, and how long those that are undecided must wait.
async fn post_batch(lease: Lease, batch: &[Submission]) -> Result<(Vec<BatchResult>, Duration)> {
    let transactions = Vec::from_iter(batch.iter().map(|it| const_hex::encode(&it.bytes)));
    let body = serde_json::to_vec(&serde_json::json!({ "transactions": transactions }))?;
    let response = lease.request(Method::POST, "/v1/batches", body).await?;
    let text = || String::from_utf8_lossy(response.body()).into_owned();
    let results = if response.status() == StatusCode::SERVICE_UNAVAILABLE {
        let problem = || Some(Problem { status: response.status().as_u16(), detail: text() });
        batch.iter().map(|_| BatchResult { receipt: None, problem: problem() }).collect()
    } else {
        serde_json::from_slice::<BatchResults>(response.body()).with_context(text)?.results
    };
    Ok((results, retry_after(&response).unwrap_or(LEAST_RETRY_AFTER)))
}

/// The event that ends a submission, unless the gateway cannot tell.
fn definite(
    ledger: LedgerId,
    tag: u64,
    submission: &Submission,
    result: BatchResult,
) -> Option<Event> {
    if let Some(Problem { status, detail }) = result.problem {
        let reason = match status {
            410 => return Some(Event::TooOld { tag, ledger }),
            409 => Declined::NonceUsed,
            400 | 422 => Declined::Invalid,
            _ => submission.gives_up.then_some(Declined::TryLater)?,
        };
        return Some(Event::Declined { tag, ledger, reason, detail });
    }
    let Receipt { signed_header, event, .. } = result.receipt?.decode().ok()?;
    let (LedgerEvent::Transaction(event), header) = (event, signed_header.header) else {
        return None;
    };
    Some(match event.result {
        TransactionResult::Failed(reason) => {
            Event::Failed { tag, ledger, height: header.height, reason }
        }
        verdict => {
            let messages =
                verdict.messages(&Transaction::from_bytes(submission.bytes.clone()).ok()?);
            let era = restored_era_of(event.nonce, header.era);
            Event::Accepted { tag, ledger, height: header.height, messages, era, verdict }
        }
    })
}
