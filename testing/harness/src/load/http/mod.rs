//! A client that has only the HTTP API. It posts batches of transactions to the gateways in turn, and
//! learns its messages' outcomes from each lane's stream of receipts.
//!
//! It reads every outcome from the bytes of its receipt, and leaves their proofs to the audit.

mod gateways;
mod pairing;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use serde::Deserialize;
use tidewater_ledger_client::{Event, Events};
use tidewater_ledger_rpc::pb::Declined;
use tidewater_ledger_state::{
    LedgerEvent, Receipt, Transaction, TransactionResult, restored_era_of,
};
use tidewater_protocol::{Decode, Lane, LedgerId};
use tokio::{sync::mpsc, task::JoinSet, time::sleep};

pub use gateways::{GATEWAYS_FILE, Gateways};
use pairing::Pairing;

/// How long a ledger's transactions are gathered for one request, and the most that it takes.
const GATHERING: Duration = Duration::from_millis(4);
const MAX_BATCH: usize = 256;
const MAX_BATCH_BYTES: usize = 256 << 10;
const RETRY: Duration = Duration::from_millis(100);

/// A transaction that has no definite answer yet.
pub struct Submission {
    pub bytes: Bytes,
    /// `None` for a second copy, whose answer is not reported.
    pub tag: Option<u64>,
    pub gives_up: bool,
}

pub struct HttpClient {
    /// By ledger.
    queues: Vec<mpsc::UnboundedSender<Submission>>,
    gateways: Arc<Gateways>,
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
    /// Starts a client of a network with so many `ledgers`, whose work goes on while `tasks` does.
    pub fn start(
        gateways: Arc<Gateways>,
        ledgers: u16,
        tasks: &mut JoinSet<()>,
    ) -> (Arc<Self>, mpsc::Receiver<Events>) {
        let (events, reader) = mpsc::channel(4096);
        let (queues, inboxes): (_, Vec<_>) =
            (0..ledgers).map(|_| mpsc::unbounded_channel()).unzip();
        let client = Arc::new(Self {
            queues,
            gateways,
            pairing: Mutex::default(),
            events,
            resent: 0.into(),
        });
        for (source, inbox) in (0..).map(LedgerId).zip(inboxes) {
            tasks.spawn(client.clone().gather(source, inbox));
            for destination in (0..ledgers).map(LedgerId).filter(|&it| it != source) {
                tasks.spawn(client.clone().follow(Lane { source, destination }));
            }
        }
        (client, reader)
    }

    pub fn submit(&self, ledger: LedgerId, submission: Submission) {
        self.queues[ledger.index()].send(submission).ok();
    }

    pub fn resent(&self) -> u64 {
        self.resent.load(Relaxed)
    }

    async fn gather(
        self: Arc<Self>,
        ledger: LedgerId,
        mut inbox: mpsc::UnboundedReceiver<Submission>,
    ) {
        let (mut requests, mut due) = (JoinSet::new(), Vec::new());
        while inbox.recv_many(&mut due, usize::MAX).await > 0 {
            let mut due = due.drain(..).peekable();
            while let Some(first) = due.next() {
                let (mut size, mut batch) = (first.bytes.len(), vec![first]);
                while let Some(next) = due.next_if(|it| {
                    batch.len() < MAX_BATCH && size + it.bytes.len() <= MAX_BATCH_BYTES
                }) {
                    size += next.bytes.len();
                    batch.push(next);
                }
                requests.spawn(self.clone().post(ledger, batch));
            }
            while requests.try_join_next().is_some() {}
            sleep(GATHERING).await;
        }
    }

    /// Posts a batch, reports the definite answers, and queues the other transactions again.
    async fn post(self: Arc<Self>, ledger: LedgerId, batch: Vec<Submission>) {
        let transactions = Vec::from_iter(batch.iter().map(|it| const_hex::encode(&it.bytes)));
        let body = serde_json::json!({ "transactions": transactions });
        let answer = self.gateways.post::<BatchResults>("/v1/batches", &body).await;
        let answer = answer.inspect_err(|error| tracing::warn!("a batch failed: {error:#}"));
        let mut results = answer.map(|it| it.results).unwrap_or_default().into_iter();
        let (mut answers, mut undecided) = (Vec::new(), Vec::new());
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
            sleep(RETRY).await;
            self.resent.fetch_add(undecided.len() as u64, Relaxed);
            undecided.into_iter().for_each(|it| self.submit(ledger, it));
        }
    }

    async fn follow(self: Arc<Self>, lane: Lane) {
        let mut next = 0;
        loop {
            if let Err(error) = self.read_stream(lane, &mut next).await {
                tracing::debug!("the receipts of {lane} ended: {error:#}");
            }
            sleep(RETRY).await;
        }
    }

    /// Reads a lane's server-sent events from the number `next`, which it advances.
    async fn read_stream(&self, lane: Lane, next: &mut u64) -> Result<()> {
        let path = format!("/v1/lanes/{lane}/receipts?from={next}");
        let (mut body, mut text) = (self.gateways.get(&path).await?, Vec::new());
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
        Ok(())
    }

    /// Events leave under the lock, so that no receipt overtakes its acceptance.
    async fn report(&self, update: impl FnOnce(&mut Pairing, &mut Vec<Event>)) {
        let Ok(permit) = self.events.reserve().await else { return };
        let (mut pairing, mut events) = (self.pairing.lock(), Vec::new());
        update(&mut pairing, &mut events);
        permit.send(Events { at: Instant::now(), events });
    }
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
