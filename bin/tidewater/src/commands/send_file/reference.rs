//! Pays a file from a reference ledger, in transactions of many rows each.
//!
//! Only transactions of the account's [`Journal`] are sent, and a repeat sends the same bytes. A row
//! is signed again only once a receipt has proved its transaction void: that failed, or another one
//! used its nonce. Whatever cannot be proved stays in the journal, and is reported as unknown.
//! [`Claims`] ensure that the journal is the account's newest.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::ProgressBar;
use tidewater_deploy::NetworkDir;
use tidewater_ledger_client::{Client, Event, Forks, Session, SessionOptions, Wallet};
use tidewater_ledger_rpc::pb::Declined;
use tidewater_ledger_state::{Action, ExecutionError, MessageError};
use tidewater_net::{durable_file, keyfile};
use tidewater_payment_file::{Attempt, Journal, Outcome, Payment, Progress, Status};
use tidewater_protocol::{Era, Lane, LedgerId, MessageId, Register, Sequence};
use tokio::time::{Instant, timeout_at};

use super::claims::Claims;
use crate::address::Address;
use crate::connection::retry;
use crate::deadline::Deadline;
use crate::evm_ledger::is_evm;
use crate::sender::{faucet_key, is_transient};
use crate::undecided::Undecided;

/// The rows of one transaction. With the longest references they still fit a lane's smallest window.
const ROWS: usize = 500;
/// The same, for a lane into an EVM chain.
const ROWS_INTO_CHAIN: usize = 8;

#[derive(clap::Args)]
#[group(id = "reference_options")]
#[command(next_help_heading = "From a reference ledger")]
pub struct Args {
    /// The account's key file [default: its key in the network's faucet]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,

    /// The folder that records which ids have been paid [default: tidewater-journal, beside the file]
    #[arg(long, value_name = "FOLDER")]
    journal: Option<PathBuf>,

    /// Start the account's journal if there is none
    #[arg(long)]
    start_journal: bool,

    /// Go on with a journal that was refused as out of date, at the number in that error. An id that it lacks is paid again
    #[arg(long, value_name = "NUMBER")]
    resume_at: Option<u64>,
}

pub async fn pay(
    args: &super::Args,
    dir: &NetworkDir,
    client: &Client,
    payments: &[Payment],
    progress: &ProgressBar,
) -> Result<Vec<Outcome>> {
    let from = Address::parse(&args.from, dir.network())?;
    let key = match &args.reference.key {
        Some(file) => keyfile::read_signing_key(file)?,
        None => faucet_key(dir, from).map_err(|why| anyhow!("{why}. Name the key with --key"))?,
    };
    let journal = open_journal(args, dir, from).await?;
    let wallet = async || client.wallet(from.ledger, from.account, key.clone()).await;
    let mut wallet = retry(args.timeout, is_transient, wallet).await?;
    // Taking the nonce of an open transaction would hide its fate once the ledger has pruned.
    let open =
        journal.attempts().iter().filter(|it| it.progress == Progress::Open && !it.is_claim());
    wallet.nonce = open.map(|it| it.transaction.nonce() + 1).fold(wallet.nonce, u64::max);

    let ledgers = BTreeSet::from_iter(payments.iter().map(|it| it.to.0).chain([from.ledger]));
    let (session, mut events) = client.session_among(ledgers, SessionOptions::default())?;
    let mut run = Run {
        dir,
        client,
        claims: Claims { client, from, timeout: args.timeout, resume_at: args.reference.resume_at },
        session,
        wallet,
        timeout: args.timeout,
        payments,
        earlier: journal.attempts().len(),
        journal,
        sent: BTreeMap::new(),
        awaited: HashMap::new(),
        undecided: 0,
        failures: HashMap::new(),
        forks: HashMap::new(),
        lost_races: 0,
    };
    super::begin_to_send()?;
    run.resume().await?;
    let (mut moved_at, mut may_sign) = (Instant::now(), true);
    loop {
        // Signing waits for every verdict, so that one page and one look at the nonces serve all.
        if run.undecided == 0 && std::mem::take(&mut may_sign) {
            run.sign_the_rest().await?;
        }
        let unaccepted = run.undecided * ROWS;
        progress.set_position(payments.len().saturating_sub(unaccepted + run.awaited.len()) as u64);
        if run.undecided == 0 && run.awaited.is_empty() {
            break;
        }
        let Ok(Some(batch)) = timeout_at(moved_at + args.timeout, events.recv()).await else {
            break;
        };
        for event in batch.events {
            if matches!(event, Event::Accepted { .. } | Event::Receipts { .. }) {
                moved_at = Instant::now();
            }
            may_sign |= run.on_event(event).await?;
        }
    }
    run.finish()
}

async fn open_journal(args: &super::Args, dir: &NetworkDir, from: Address) -> Result<Journal> {
    let parent = match &args.reference.journal {
        Some(folder) => folder.clone(),
        None => args.file.canonicalize()?.with_file_name("tidewater-journal"),
    };
    let folder =
        parent.join(format!("{:.16}-{}-{}", dir.network().id(), from.ledger, from.account));
    if args.reference.start_journal {
        durable_file::create_private_folder(&folder)
            .with_context(|| folder.display().to_string())?;
    }
    let (parent, is_busy) =
        (parent.display(), |it: &std::io::Error| it.kind() == ErrorKind::WouldBlock);
    match retry(args.timeout, is_busy, async || Journal::open(&folder)).await {
        Err(error) if error.kind() == ErrorKind::NotFound => bail!(
            "nothing was sent, because {parent} has no journal of {from}, and only that tells which rows \
             are paid. Name its folder with --journal. For the account's first file, add --start-journal"
        ),
        Err(error) if is_busy(&error) => {
            bail!(Undecided(format!(
                "another run is paying from {from}: repeat this one afterwards"
            )))
        }
        opened => {
            opened.with_context(|| format!("nothing was sent: cannot read the journal in {parent}"))
        }
    }
}

/// One run of the command. A transaction's tag in the session is its place in the journal.
struct Run<'a> {
    dir: &'a NetworkDir,
    client: &'a Client,
    claims: Claims<'a>,
    session: Session,
    wallet: Wallet,
    timeout: Duration,
    payments: &'a [Payment],
    journal: Journal,
    /// How many of the journal's attempts are of earlier runs.
    earlier: usize,
    /// The outcomes so far of each attempt that this run has sent.
    sent: BTreeMap<usize, Vec<Outcome>>,
    /// The attempt and the place of each message that awaits its receipt.
    awaited: HashMap<MessageId, (usize, usize)>,
    /// How many transactions await their verdict.
    undecided: usize,
    /// Why this run gave up on an id.
    failures: HashMap<String, String>,
    /// The forks of each lane's source, if those could be read.
    forks: HashMap<Lane, Option<Forks>>,
    /// How often another signer has taken this run's nonces.
    lost_races: u32,
}

impl Run<'_> {
    fn register(&self) -> &Register {
        self.dir.network().register()
    }

    async fn ledger_time_ms(&self) -> Result<u64> {
        let newest = async || self.client.newest(self.wallet.ledger).await;
        Ok(retry(self.timeout, is_transient, newest).await?.header().time_ms)
    }

    /// Sends again each open transaction that has an id of the file.
    async fn resume(&mut self) -> Result<()> {
        let mut unchanged_rows = BTreeMap::<usize, usize>::new();
        for payment in self.payments {
            let Some((index, place)) = self.journal.find(&payment.id) else { continue };
            let Attempt { transaction, progress, .. } = &self.journal.attempts()[index];
            if *progress == Progress::Open {
                let is_unchanged = transaction.requests()[place] == payment.request();
                *unchanged_rows.entry(index).or_default() += usize::from(is_unchanged);
            }
        }
        let time_ms = self.ledger_time_ms().await?;
        for (index, unchanged) in &unchanged_rows {
            let Attempt { ids, transaction, .. } = &self.journal.attempts()[*index];
            // Sending it could pay a row that the payer has withdrawn. Once late, it only yields a receipt.
            let wait_s = transaction.deadline_ms().unwrap_or(0).saturating_sub(time_ms) / 1000 + 1;
            ensure!(
                *unchanged == ids.len() || transaction.is_late(time_ms),
                Undecided(format!(
                    "this run sent nothing. An unfinished run has signed the id {:?} with rows that this \
                     file lacks or has changed. That expires in {wait_s} s: repeat the command then",
                    ids[0]
                ))
            );
        }
        self.claims.confirm(&mut self.journal).await?;
        unchanged_rows.into_keys().try_for_each(|index| self.send(index))
    }

    /// Signs, journals and sends the rows whose ids are free.
    async fn sign_the_rest(&mut self) -> Result<()> {
        let mut by_ledger = BTreeMap::<LedgerId, Vec<&Payment>>::new();
        for payment in self.payments {
            if self.journal.find(&payment.id).is_none() && !self.failures.contains_key(&payment.id)
            {
                by_ledger.entry(payment.to.0).or_default().push(payment);
            }
        }
        if by_ledger.is_empty() {
            return Ok(());
        }
        let claim = self.claims.sign_next(&self.journal, &self.wallet).await?;
        if self.journal.attempts().len() > self.earlier {
            self.lost_races += 1;
            self.client.skip_taken_nonces(&mut self.wallet, self.lost_races).await?;
            // While the claim is awaited, a steady signer would take the next nonce each time.
            self.wallet.nonce += u64::from(self.lost_races - 1);
        }
        let deadline_ms = Deadline::After(self.timeout).unix_ms(self.ledger_time_ms().await?);
        let mut signed = vec![(Vec::new(), claim)];
        for (ledger, rows) in by_ledger {
            let most = if is_evm(self.dir.network(), ledger) { ROWS_INTO_CHAIN } else { ROWS };
            for rows in rows.chunks(most) {
                let action = Action::Send(rows.iter().map(|it| it.request()).collect());
                let transaction = self.wallet.sign_with_deadline(action, Some(deadline_ms))?;
                signed.push((rows.iter().map(|it| it.id.clone()).collect(), transaction));
            }
        }
        let first = self.journal.attempts().len() + 1;
        self.journal.add(signed).context("cannot write the journal")?;
        self.claims.confirm(&mut self.journal).await?;
        (first..self.journal.attempts().len()).try_for_each(|index| self.send(index))
    }

    fn send(&mut self, index: usize) -> Result<()> {
        let Attempt { ids, transaction, .. } = &self.journal.attempts()[index];
        self.session.submit(transaction.clone(), index as u64)?;
        self.sent.insert(index, vec![Outcome::new(Status::Pending, ""); ids.len()]);
        self.undecided += 1;
        Ok(())
    }

    /// Returns whether the event has freed any id.
    async fn on_event(&mut self, event: Event) -> Result<bool> {
        self.undecided -= usize::from(event.tag().is_some());
        match event {
            Event::Accepted { tag, messages, era, .. } => {
                self.on_accepted(tag as usize, &messages, era).await;
            }
            Event::Failed { tag, reason, .. } => {
                let index = tag as usize;
                // What failed in an earlier run, or waited too long, gets another try.
                if index >= self.earlier && reason != ExecutionError::DeadlinePassed {
                    let why =
                        format!("its transaction failed: {}", reason.explain(self.register()));
                    let ids = self.journal.attempts()[index].ids.iter();
                    self.failures.extend(ids.map(|id| (id.clone(), why.clone())));
                }
                return self.void(index);
            }
            Event::Declined { tag, reason, detail, .. } => {
                let transaction = &self.journal.attempts()[tag as usize].transaction;
                let rival = async || self.client.rival(transaction).await;
                if reason == Declined::NonceUsed
                    && let Ok(Some(_)) = retry(self.timeout, is_transient, rival).await
                {
                    return self.void(tag as usize);
                }
                self.mark(tag, Status::Unknown, format!("its transaction is declined: {detail}"));
            }
            Event::TooOld { tag, .. } => {
                let why =
                    "its nonce is used, and the record is pruned: see the account's statement";
                self.mark(tag, Status::Unknown, why.into());
            }
            Event::Deferred { tag, detail, .. } => self.mark(tag, Status::Pending, detail),
            Event::Unreadable { reason, .. } => bail!(reason),
            Event::Displaced(id) => self.end(id, Status::Unknown, "it was displaced on its lane"),
            Event::ReceiptTooOld(id) => {
                self.end(id, Status::Unknown, "its receipt is pruned or lost")
            }
            Event::Receipts { lane, sequences, refusals, .. } => {
                for (sequence, reason) in refusals {
                    let status = match reason {
                        MessageError::Suspended | MessageError::AppliedEarlier => Status::Unknown,
                        _ => Status::Refused,
                    };
                    self.end(MessageId { lane, sequence }, status, &reason.to_string());
                }
                for sequence in (sequences.start.0..sequences.end.0).map(Sequence) {
                    self.end(MessageId { lane, sequence }, Status::Delivered, "");
                }
            }
        }
        Ok(false)
    }

    async fn on_accepted(&mut self, index: usize, ids: &[MessageId], era: Era) {
        let messages = self.journal.attempts()[index].transaction.messages(ids, era);
        let mut outcomes = Vec::new();
        for (place, message) in messages.iter().enumerate() {
            let (id, lane) = (message.id, message.id.lane);
            let forks = match self.forks.get(&lane) {
                Some(forks) => forks,
                None => {
                    let forks = self.client.forks(lane).await.ok();
                    self.forks.entry(lane).or_insert(forks)
                }
            };
            let name = match forks {
                Some(forks) => forks.name(id, &message.body, era),
                None => id.in_era(era).with_digest_of(&message.body),
            };
            let message = self.register().message_name(name);
            outcomes.push(Outcome { message, ..Outcome::new(Status::Pending, "") });
            self.awaited.insert(id, (index, place));
        }
        self.sent.insert(index, outcomes);
    }

    fn void(&mut self, index: usize) -> Result<bool> {
        self.sent.remove(&index);
        self.journal.close(index, Progress::Void)?;
        Ok(true)
    }

    /// Gives all rows of a transaction that has no messages the same outcome.
    fn mark(&mut self, tag: u64, status: Status, reason: String) {
        self.sent.entry(tag as usize).and_modify(|it| it.fill(Outcome::new(status, reason)));
    }

    /// Gives a message its outcome, unless it has one.
    fn end(&mut self, id: MessageId, status: Status, reason: &str) {
        if let Some((index, place)) = self.awaited.remove(&id)
            && let Some(outcomes) = self.sent.get_mut(&index)
        {
            (outcomes[place].status, outcomes[place].reason) = (status, reason.into());
        }
    }

    /// Journals the outcomes that are final, which the ledgers will prune, and returns each row's.
    fn finish(mut self) -> Result<Vec<Outcome>> {
        for (index, outcomes) in &self.sent {
            if outcomes.iter().all(|it| matches!(it.status, Status::Delivered | Status::Refused)) {
                self.journal.close(*index, Progress::Ended(outcomes.clone()))?;
            }
        }
        self.journal.sync().context("cannot write the journal")?;
        Ok(self.payments.iter().map(|it| self.outcome(it)).collect())
    }

    fn outcome(&self, payment: &Payment) -> Outcome {
        let Some((index, place)) = self.journal.find(&payment.id) else {
            let why =
                self.failures.get(&payment.id).map_or("its turn did not come in time", |it| it);
            return Outcome::new(Status::Failed, why);
        };
        let attempt = &self.journal.attempts()[index];
        if attempt.transaction.requests()[place] != payment.request() {
            return Outcome::new(Status::Conflict, "its id was used for a different payment");
        }
        let outcomes = match &attempt.progress {
            Progress::Ended(outcomes) => outcomes,
            _ => &self.sent[&index],
        };
        Outcome { is_repeat: index < self.earlier, ..outcomes[place].clone() }
    }
}
