//! Gets one account's transactions mined: it assigns their nonces, and replaces those that are stuck.
//!
//! One task owns the nonces, and sees each through even if its sender has stopped waiting, so there
//! is never a gap. Nothing is stored. What an earlier process left in the node's pool is given the
//! usual time, and then replaced by a transaction that does nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use alloy::primitives::{Address, B256, Bytes};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use crate::error::{Error, Result};
use crate::key::AccountKey;
use crate::node::{Node, Receipt};
use crate::transaction::{Fees, Transaction};

/// A transaction that so many blocks have passed over is sent again, with higher fees.
const PATIENCE_BLOCKS: u64 = 3;
/// The most transactions that wait for a block. Further senders wait for room.
const MAX_PENDING: usize = 64;
/// How long a node may show that a nonce is used before it serves the receipt.
const RECEIPT_DELAY: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const EMPTY_TRANSACTION_GAS: u64 = 21_000;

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
    /// Waits until the transaction is mined, whether or not it succeeds.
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
        tokio::spawn(Queue { node, key, pending: BTreeMap::new() }.run(received));
        Self { address, requests }
    }

    /// The account's address.
    pub fn address(&self) -> Address {
        self.address
    }

    /// Gives a transaction the next nonce. After an error it has none, and will not be mined.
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

struct Pending {
    transaction: Transaction,
    fees: Fees,
    /// The hash of each version that was sent. Any of them may be mined.
    hashes: Vec<B256>,
    /// How many new blocks were seen since the last version was sent.
    waited_blocks: u64,
    mined: oneshot::Sender<Result<Receipt>>,
}

impl Pending {
    fn new(transaction: Transaction, fees: Fees, hashes: Vec<B256>) -> (Self, Ticket) {
        let (mined, ticket) = oneshot::channel();
        (Self { transaction, fees, hashes, waited_blocks: 0, mined }, Ticket(ticket))
    }

    /// The receipt of whichever version has used the nonce, unless another transaction has.
    async fn receipt(&self, node: &Node) -> Result<Option<Receipt>> {
        let deadline = Instant::now() + RECEIPT_DELAY;
        while !self.mined.is_closed() && Instant::now() < deadline {
            for hash in self.hashes.iter().rev() {
                if let Some(receipt) = node.receipt(*hash).await? {
                    return Ok(Some(receipt));
                }
            }
            sleep(Duration::from_millis(node.file().poll_ms.get())).await;
        }
        Ok(None)
    }
}

struct Queue {
    node: Node,
    key: AccountKey,
    /// By nonce.
    pending: BTreeMap<u64, Pending>,
}

impl Queue {
    async fn run(mut self, mut requests: mpsc::Receiver<Request>) {
        let mut head = 0;
        loop {
            tokio::select! {
                request = requests.recv(), if self.pending.len() < MAX_PENDING => {
                    let Some((transaction, reply)) = request else { return };
                    _ = reply.send(self.add(transaction).await);
                }
                newest = self.node.block_after(head), if !self.pending.is_empty() => {
                    match self.on_block().await {
                        Ok(()) => head = newest,
                        Err(error) => {
                            tracing::warn!(%error, "cannot follow this account's transactions");
                            sleep(RETRY_INTERVAL).await;
                        }
                    }
                }
            }
        }
    }

    async fn add(&mut self, transaction: Transaction) -> Result<Ticket> {
        let (account, fees) = (self.key.address(), self.node.fees().await?);
        let nonce = match self.pending.last_key_value() {
            Some((last, _)) => last + 1,
            None => self.node.next_nonce(account).await?,
        };
        let signed = transaction.sign(&self.key, self.node.file().chain_id, nonce, fees);
        match self.node.broadcast(account, &signed).await {
            Err(error @ (Error::Refused { .. } | Error::NoGas(_))) => Err(error),
            // Without a refusal the node may have it, so the nonce is taken.
            _ => {
                let (pending, ticket) = Pending::new(transaction, fees, vec![signed.hash]);
                self.pending.insert(nonce, pending);
                Ok(ticket)
            }
        }
    }

    async fn on_block(&mut self) -> Result<()> {
        let account = self.key.address();
        let mined = self.node.mined_nonces(account).await?;
        while let Some(entry) = self.pending.first_entry().filter(|it| *it.key() < mined) {
            let receipt = entry.get().receipt(&self.node).await?;
            let receipt = receipt.ok_or(Error::NonceTaken { account, nonce: *entry.key() });
            _ = entry.remove().mined.send(receipt);
        }
        let first = self.pending.first_key_value().map_or(mined, |(nonce, _)| *nonce);
        for nonce in mined..first {
            let gas = EMPTY_TRANSACTION_GAS;
            let nothing = Transaction { to: Some(account), input: Bytes::new(), gas };
            self.pending.insert(nonce, Pending::new(nothing, Fees::default(), Vec::new()).0);
        }
        self.replace_stuck().await
    }

    async fn replace_stuck(&mut self) -> Result<()> {
        for (&nonce, pending) in &mut self.pending {
            pending.waited_blocks += 1;
            if pending.waited_blocks < PATIENCE_BLOCKS {
                continue;
            }
            (pending.fees, pending.waited_blocks) =
                (pending.fees.raised(self.node.fees().await?), 0);
            let chain_id = self.node.file().chain_id;
            let signed = pending.transaction.sign(&self.key, chain_id, nonce, pending.fees);
            if !pending.hashes.contains(&signed.hash) {
                pending.hashes.push(signed.hash);
            }
            if let Err(error) = self.node.broadcast(self.key.address(), &signed).await {
                tracing::warn!(%error, nonce, "cannot replace a transaction that is stuck");
            }
        }
        Ok(())
    }
}
