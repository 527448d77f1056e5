//! Takes a request's transactions from their decoding to their receipts.
//!
//! Each takes its ledger's permits before anything waits or checks a signature, and they are held until
//! the answer. So all that a request keeps in memory is charged, and a full gateway refuses cheaply.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use tidewater_ledger_client::{Error, TransactionId};
use tidewater_ledger_state::{Receipt, Transaction};
use tidewater_protocol::NetworkId;
use tokio::time::{Instant, sleep, timeout_at};

use super::{
    Gateway,
    bulkheads::{BYTES_PER_PERMIT, Bulkhead, Caller, Permits},
    messages::POLL,
    middleware::Deadline,
    problem::{HttpResult, Problem, ProblemKind},
    session_pool::{SharedSession, Verdict},
};

/// How long transactions wait for their verdicts.
const REPLY_TIMEOUT: Duration = Duration::from_secs(30);
/// All waiting ends this long before the request's deadline, so that the answer has what was finished,
/// and names each transaction that was not.
const DEADLINE_MARGIN: Duration = Duration::from_secs(3);
/// About what a [`Problem`] takes in memory.
const PROBLEM_BYTES: usize = 256;
/// So many signatures are verified together, before other requests get a turn.
const SIGNATURES_PER_TURN: usize = 64;

/// A transaction's receipt, or why it has none.
pub type Answer = HttpResult<Box<Receipt>>;

/// A request's transactions for one ledger.
struct Part {
    session: Arc<SharedSession>,
    /// Each with its place in the request.
    transactions: Vec<(usize, Transaction)>,
    permits: Vec<Permits>,
}

impl Gateway {
    /// Sends those of `transactions` that were decoded, each on its own, and returns an answer for each.
    pub async fn finalize(
        &self,
        caller: Caller,
        Deadline(deadline): Deadline,
        transactions: Vec<HttpResult<Transaction>>,
    ) -> Vec<Answer> {
        let (mut answers, mut parts) = (Vec::new(), BTreeMap::new());
        for (place, transaction) in transactions.into_iter().enumerate() {
            match transaction.and_then(|it| Ok((self.admit(caller, &it)?, it))) {
                Ok(((session, permit), transaction)) => {
                    let empty = Part { session, transactions: Vec::new(), permits: Vec::new() };
                    let part = parts.entry(transaction.ledger()).or_insert(empty);
                    part.transactions.push((place, transaction));
                    part.permits.push(permit);
                }
                Err(problem) => answers.push((place, Err(problem))),
            }
        }
        let mut awaited = BTreeSet::from_iter(parts.keys().copied());
        let run = |(ledger, part)| async move {
            (ledger, self.finalize_part(caller, deadline - DEADLINE_MARGIN, part).await)
        };
        let mut running = FuturesUnordered::from_iter(parts.into_iter().map(run));
        while let Some(&ledger) = awaited.first() {
            // Finished answers are charged to a ledger that holds them up, and so delay no other.
            let bytes = |it: &Answer| if it.is_ok() { BYTES_PER_PERMIT } else { PROBLEM_BYTES };
            let held = answers.iter().map(|(_, it)| bytes(it)).sum::<usize>() / BYTES_PER_PERMIT;
            let _held = self.bulkheads.charge(Bulkhead::Submissions(ledger), caller, held);
            let Some((ledger, finished)) = running.next().await else { break };
            awaited.remove(&ledger);
            answers.extend(finished);
        }
        answers.sort_by_key(|(place, _)| *place);
        answers.into_iter().map(|(_, answer)| answer).collect()
    }

    fn admit(
        &self,
        caller: Caller,
        transaction: &Transaction,
    ) -> HttpResult<(Arc<SharedSession>, Permits)> {
        let ledger = transaction.ledger();
        self.observer.ledger(ledger)?;
        let bytes = transaction.bytes().len() + size_of_val(transaction.requests());
        let count = 1 + bytes / BYTES_PER_PERMIT;
        let permits = self.bulkheads.take(Bulkhead::Submissions(ledger), caller, count)?;
        Ok((self.sessions.session(&self.observer.client, ledger)?, permits))
    }

    /// Returns each transaction's place and answer, by the time `until`.
    async fn finalize_part(
        &self,
        caller: Caller,
        until: Instant,
        Part { session, transactions, permits }: Part,
    ) -> Vec<(usize, Answer)> {
        let (verdicts_until, permits) =
            (until.min(Instant::now() + REPLY_TIMEOUT), Arc::from(permits));
        let (places, transactions): (Vec<_>, Vec<_>) = transactions.into_iter().unzip();
        let checks = check_signatures(&transactions, self.observer.network.id()).await;
        let (mut answers, mut sent_places, mut sent) = (Vec::new(), Vec::new(), Vec::new());
        for ((place, transaction), check) in places.into_iter().zip(transactions).zip(checks) {
            match check {
                Ok(()) => {
                    sent_places.push(place);
                    sent.push(transaction);
                }
                Err(problem) => answers.push((place, Err(problem))),
            }
        }
        let (verdicts, refusal) = session.submit(&sent, Arc::clone(&permits), verdicts_until).await;
        let (mut verdicts, lookups) = (verdicts.into_iter(), FuturesUnordered::new());
        for (place, transaction) in sent_places.into_iter().zip(&sent) {
            match verdicts.next().unwrap_or(Verdict::Undecided) {
                Verdict::Final(Some(receipt)) => answers.push((place, Ok(receipt))),
                Verdict::Final(None) => lookups.push(async move {
                    (place, self.look_up_final(caller, TransactionId::of(transaction), until).await)
                }),
                Verdict::Problem(problem) => answers.push((place, Err(problem))),
                Verdict::Undecided => {
                    answers.push((place, Err(undecided(transaction, refusal.as_ref()))));
                }
            }
        }
        answers.extend(lookups.collect::<Vec<_>>().await);
        answers
    }

    /// Asks the replicas for the receipt of a transaction that is known to be final.
    async fn look_up_final(&self, caller: Caller, id: TransactionId, until: Instant) -> Answer {
        let found = async {
            loop {
                let lookup = async { Box::pin(self.observer.client.transaction_by_id(id)).await };
                let bulkhead = Bulkhead::Confirmations(id.ledger);
                match self.bulkheads.queue(bulkhead, caller, None, lookup).await {
                    Ok(receipt) => return Box::new(receipt),
                    Err(_) => sleep(POLL).await,
                }
            }
        };
        timeout_at(until, found).await.map_err(|_| {
            let why = format!("transaction {id} is final, but its receipt is late: ask again");
            ProblemKind::Unavailable.because(why)
        })
    }
}

/// At a replica, a bad signature would count against the key that all of this gateway's clients share.
async fn check_signatures(transactions: &[Transaction], network: NetworkId) -> Vec<HttpResult<()>> {
    let mut checks = Vec::new();
    for (turn, transactions) in transactions.chunks(SIGNATURES_PER_TURN).enumerate() {
        if turn > 0 {
            tokio::task::yield_now().await;
        }
        let verdicts = Transaction::verify_batch(network, transactions);
        checks.extend(transactions.iter().zip(verdicts).map(|(it, is_valid)| match is_valid {
            true => Ok(()),
            false => it.verify(network).map_err(|why| ProblemKind::Invalid.because(why)),
        }));
    }
    checks
}

/// The transaction has been sent, so not even a `refusal` to show its outcome may look like a rejection.
fn undecided(transaction: &Transaction, refusal: Option<&Error>) -> Problem {
    let advice = match (refusal, transaction.deadline_ms()) {
        (Some(refusal), _) => &refusal.to_string(),
        (None, Some(_)) => {
            "post the same bytes again, which after its deadline gets a receipt either way"
        }
        (None, None) => {
            "post the same bytes again. It has no deadline, so it may take effect at any time"
        }
    };
    let id = TransactionId::of(transaction);
    ProblemKind::Unavailable
        .because(format!("cannot tell whether transaction {id} is final: {advice}"))
}
