//! Gets one account's transactions mined or cancelled, in bounded time.
//!
//! One task owns the nonces, and sees each through even if its sender has stopped waiting, so there
//! is never a gap. `slot` decides what to offer for one nonce. Nothing is stored.

mod slot;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use alloy::primitives::{Address, B256};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use self::slot::{Answer, Offer, RETRY_INTERVAL, Slot, View};
use crate::error::{Error, Result};
use crate::key::AccountKey;
use crate::node::{Node, Receipt};
use crate::transaction::Transaction;

/// The most transactions that wait for a block. Further senders wait for room.
const MAX_PENDING: usize = 64;
/// How long a node may show that a nonce is used before it serves the receipt.
const RECEIPT_DELAY: Duration = Duration::from_secs(10);
/// How many of the empty transactions for one nonce are remembered. Only an error's words depend on it.
const CANCELLATIONS_KEPT: usize = 16;

type Request = (Transaction, oneshot::Sender<Result<Ticket>>);

/// An account that this process alone should use. Cloning is cheap.
#[derive(Clone)]
pub struct Account {
    address: Address,
    requests: mpsc::Sender<Request>,
}

/// A transaction that has its nonce.
pub struct Ticket(oneshot::Receiver<Result<Receipt>>);

impl Ticket {
    /// Waits until the transaction is mined, whether or not it succeeds, or another has used its nonce.
    pub async fn receipt(self) -> Result<Receipt> {
        self.0.await.map_err(|_| stopped())?
    }
}

fn stopped() -> Error {
    Error::Invalid("the account's task has stopped".into())
}

impl Account {
    /// Starts the account's task, which ends with the last clone.
    pub fn start(node: Node, key: AccountKey) -> Self {
        let (address, (requests, received)) = (key.address(), mpsc::channel(1));
        tokio::spawn(Queue { node, key, mined: 0, pending: BTreeMap::new() }.run(received));
        Self { address, requests }
    }

    /// The account's address.
    pub fn address(&self) -> Address {
        self.address
    }

    /// Gives a transaction the next nonce. After an error it has none.
    pub async fn submit(&self, transaction: Transaction) -> Result<Ticket> {
        let (reply, ticket) = oneshot::channel();
        self.requests.send((transaction, reply)).await.map_err(|_| stopped())?;
        ticket.await.map_err(|_| stopped())?
    }

    /// Gets a transaction mined, and fails unless it succeeds.
    pub async fn execute(&self, transaction: Transaction) -> Result<Receipt> {
        let receipt = self.submit(transaction).await?.receipt().await?;
        if receipt.is_success() {
            Ok(receipt)
        } else {
            Err(Error::Failed(receipt.transaction_hash))
        }
    }
}

/// A nonce that is not used yet.
struct Pending {
    slot: Slot,
    /// None for an earlier process's nonce.
    wanted: Option<Wanted>,
}

struct Wanted {
    transaction: Transaction,
    /// The hash of each version that was offered. Any of them may be mined.
    hashes: Vec<B256>,
    cancellations: VecDeque<B256>,
    mined: oneshot::Sender<Result<Receipt>>,
}

impl Wanted {
    /// Tells the sender which transaction has used the nonce.
    async fn report(self, node: Node, account: Address, nonce: u64) {
        let (poll, mut deadline) = (node.file().poll_interval(), Instant::now() + RECEIPT_DELAY);
        let result = loop {
            match self.receipt(&node).await {
                _ if self.mined.is_closed() => return,
                Ok(Some(it)) if self.hashes.contains(&it.transaction_hash) => break Ok(it),
                Ok(Some(_)) => break Err(Error::Cancelled { account, nonce }),
                Ok(None) if Instant::now() >= deadline => {
                    break Err(Error::NonceTaken { account, nonce });
                }
                Ok(None) => sleep(poll).await,
                Err(_) => {
                    sleep(RETRY_INTERVAL).await;
                    deadline += RETRY_INTERVAL;
                }
            }
        };
        _ = self.mined.send(result);
    }

    async fn receipt(&self, node: &Node) -> Result<Option<Receipt>> {
        for hash in self.hashes.iter().chain(&self.cancellations).rev() {
            if let Some(receipt) = node.receipt(*hash).await? {
                return Ok(Some(receipt));
            }
        }
        Ok(None)
    }

    fn remember(&mut self, offer: Offer, hash: B256) {
        match offer {
            Offer::Wanted(_) if !self.hashes.contains(&hash) => self.hashes.push(hash),
            Offer::Empty(_) if !self.cancellations.contains(&hash) => {
                if self.cancellations.len() == CANCELLATIONS_KEPT {
                    self.cancellations.pop_front();
                }
                self.cancellations.push_back(hash);
            }
            _ => {}
        }
    }
}

fn answer_of(sent: &Result<()>) -> Answer {
    match sent {
        Ok(()) => Answer::Taken,
        Err(Error::Refused { .. } | Error::NoGas(_)) => Answer::Refused,
        Err(_) => Answer::Unknown,
    }
}

struct Queue {
    node: Node,
    key: AccountKey,
    /// How many nonces were used at the last look. A node behind a balancer may know of fewer.
    mined: u64,
    /// By nonce.
    pending: BTreeMap<u64, Pending>,
}

impl Queue {
    async fn run(mut self, mut requests: mpsc::Receiver<Request>) {
        let (mut head, mut clock, mut reported) = (0, interval(RETRY_INTERVAL / 2), None);
        clock.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let is_waiting = !self.pending.is_empty();
            tokio::select! {
                request = requests.recv(), if self.pending.len() < MAX_PENDING => {
                    let Some((transaction, reply)) = request else { return };
                    _ = reply.send(self.add(transaction).await);
                    continue;
                }
                newest = self.node.block_after(head), if is_waiting => {
                    head = newest;
                    self.pending.values_mut().for_each(|it| it.slot.on_block(Instant::now()));
                }
                _ = clock.tick(), if is_waiting => if !self.is_due() { continue },
            }
            let problem = self.review().await.err().map(|it| it.to_string());
            if let Some(error) = problem.as_ref().filter(|_| problem != reported) {
                tracing::warn!(
                    error,
                    "cannot see this account's transactions through; trying again"
                );
            }
            reported = problem;
        }
    }

    fn is_due(&self) -> bool {
        self.pending.values().any(|it| it.slot.is_due(Instant::now()))
    }

    async fn add(&mut self, transaction: Transaction) -> Result<Ticket> {
        let (account, fees) = (self.key.address(), self.node.fees().await?);
        let nonce = match self.pending.last_key_value() {
            Some((last, _)) => last + 1,
            None => self.node.next_nonce(account).await?.max(self.mined),
        };
        let signed = transaction.sign(&self.key, self.node.file().chain_id, nonce, fees);
        let sent = self.node.broadcast(account, &signed).await;
        let answer = answer_of(&sent);
        // Without a refusal the node may have it, so the nonce is taken.
        if answer == Answer::Refused {
            sent?;
        }
        let (slot, (mined, ticket)) =
            (Slot::new(transaction.gas, fees, answer, Instant::now()), oneshot::channel());
        let (hashes, cancellations) = (vec![signed.hash], VecDeque::new());
        let wanted = Some(Wanted { transaction, hashes, cancellations, mined });
        self.pending.insert(nonce, Pending { slot, wanted });
        Ok(Ticket(ticket))
    }

    /// Ends the nonces that are used, and makes the offers that are due.
    async fn review(&mut self) -> Result<()> {
        let account = self.key.address();
        self.mined = self.node.mined_nonces(account).await?;
        let unused = self.pending.split_off(&self.mined);
        for (nonce, used) in std::mem::replace(&mut self.pending, unused) {
            if let Some(wanted) = used.wanted {
                tokio::spawn(wanted.report(self.node.clone(), account, nonce));
            }
        }
        let first = self.pending.first_key_value().map_or(self.mined, |(nonce, _)| *nonce);
        for nonce in self.mined..first {
            self.pending
                .insert(nonce, Pending { slot: Slot::inherited(Instant::now()), wanted: None });
        }
        if self.is_due() { self.make_offers().await } else { Ok(()) }
    }

    async fn make_offers(&mut self) -> Result<()> {
        let (node, account) = (&self.node, self.key.address());
        let (pooled, block) = futures::try_join!(node.next_nonce(account), node.latest_block())?;
        let (market, empty) = (node.fees_after(&block).await?, Transaction::empty(account));
        for (&nonce, Pending { slot, wanted }) in &mut self.pending {
            let (is_pooled, is_first) = (nonce < pooled, nonce == self.mined);
            let view = View { market, block_gas: block.gas_limit, is_pooled, is_first };
            let Some(offer) = slot.next_offer(view, Instant::now()) else { continue };
            let (transaction, fees) = match (offer, &*wanted) {
                (Offer::Wanted(fees), Some(it)) => (&it.transaction, fees),
                (Offer::Wanted(fees) | Offer::Empty(fees), _) => (&empty, fees),
            };
            let signed = transaction.sign(&self.key, node.file().chain_id, nonce, fees);
            if let Some(wanted) = wanted {
                wanted.remember(offer, signed.hash);
            }
            let sent = node.broadcast(account, &signed).await;
            slot.on_answer(offer, answer_of(&sent), Instant::now());
            // No later nonce can be mined before this one.
            sent?;
        }
        Ok(())
    }
}
