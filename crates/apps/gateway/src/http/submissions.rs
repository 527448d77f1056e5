//! Takes a request's transactions from their decoding to their receipts.
//!
//! Each takes its ledger's permits before anything waits or checks a signature, and they are held until
//! the answer. So all that a request keeps in memory is charged, and a full gateway refuses cheaply.
//! A repeat of a transaction in a recent block is answered from that block, once a quorum has shown that
//! no recovery has come since.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use tidewater_ledger_client::{Error, TransactionId};
use tidewater_ledger_state::{Receipt, Transaction};
use tidewater_protocol::{LedgerId, NetworkId};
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
    transactions: Vec<Admitted>,
    permits: Vec<Permits>,
}

struct Admitted {
    /// Its place in the request.
    place: usize,
    transaction: Transaction,
    is_repeat: bool,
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
            if let Err(problem) =
                transaction.and_then(|it| self.admit(caller, place, it, &mut parts))
            {
                answers.push((place, Err(problem)));
            }
        }
        parts.retain(|_, part| !part.transactions.is_empty());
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

    /// Adds `transaction` to its ledger's part, if there are permits for it.
    fn admit(
        &self,
        caller: Caller,
        place: usize,
        transaction: Transaction,
        parts: &mut BTreeMap<LedgerId, Part>,
    ) -> HttpResult<()> {
        let ledger = transaction.ledger();
        let part = match parts.entry(ledger) {
            Entry::Occupied(part) => part.into_mut(),
            Entry::Vacant(vacant) => {
                self.observer.ledger(ledger)?;
                let session = self.sessions.session(&self.observer, ledger)?;
                vacant.insert(Part { session, transactions: Vec::new(), permits: Vec::new() })
            }
        };
        let is_repeat = part.session.is_repeat(&transaction);
        let bulkhead = if is_repeat { Bulkhead::Repeats } else { Bulkhead::Submissions };
        let bytes = transaction.bytes().len() + size_of_val(transaction.requests());
        part.permits.push(self.bulkheads.take(
            bulkhead(ledger),
            caller,
            1 + bytes / BYTES_PER_PERMIT,
        )?);
        part.transactions.push(Admitted { place, transaction, is_repeat });
        Ok(())
    }

    /// Returns each transaction's place and answer, by the time `until`.
    async fn finalize_part(
        &self,
        caller: Caller,
        until: Instant,
        Part { session, mut transactions, permits }: Part,
    ) -> Vec<(usize, Answer)> {
        let verdicts_until = until.min(Instant::now() + REPLY_TIMEOUT);
        let (permits, mut answers) = (Arc::from(permits), Vec::new());
        let mut checks =
            check_signatures(&transactions, self.observer.network.id()).await.into_iter();
        transactions.retain(|it| {
            let problem = if it.is_repeat { None } else { checks.next().and_then(Result::err) };
            problem.map(|problem| answers.push((it.place, Err(problem)))).is_none()
        });
        let sent = Vec::from_iter(transactions.iter().map(|it| it.transaction.clone()));
        let era = async {
            transactions.iter().find(|it| it.is_repeat)?;
            timeout_at(verdicts_until, session.era.current()).await.ok()?
        };
        let ((verdicts, refusal), era) =
            tokio::join!(session.submit(&sent, Arc::clone(&permits), verdicts_until), era);
        let (mut verdicts, lookups) = (verdicts.into_iter(), FuturesUnordered::new());
        for Admitted { place, transaction, is_repeat } in &transactions {
            let verdict = verdicts.next().unwrap_or(Verdict::Undecided);
            match if *is_repeat { verdict.in_era(era) } else { verdict } {
                Verdict::Final(Some(receipt)) => answers.push((*place, Ok(receipt))),
                Verdict::Final(None) => lookups.push(async move {
                    (*place, self.look_up_final(caller, transaction, until).await)
                }),
                Verdict::Problem(problem) => answers.push((*place, Err(problem))),
                Verdict::Undecided => {
                    answers.push((*place, Err(undecided(transaction, refusal.as_ref()))));
                }
            }
        }
        answers.extend(lookups.collect::<Vec<_>>().await);
        answers
    }

    /// Asks the replicas for the receipt of a transaction that was final, unless a recovery has lost its block.
    async fn look_up_final(
        &self,
        caller: Caller,
        transaction: &Transaction,
        until: Instant,
    ) -> Answer {
        let id = TransactionId::of(transaction);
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
        timeout_at(until, found).await.map_err(|_| undecided(transaction, None))
    }
}

/// Returns a result for each that is no repeat. At a replica, a bad signature would count against the key
/// that all of this gateway's clients share.
async fn check_signatures(admitted: &[Admitted], network: NetworkId) -> Vec<HttpResult<()>> {
    let new = admitted.iter().filter(|it| !it.is_repeat);
    let (new, mut checks) = (Vec::from_iter(new.map(|it| it.transaction.clone())), Vec::new());
    for (turn, transactions) in new.chunks(SIGNATURES_PER_TURN).enumerate() {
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
