//! The load on one EVM ledger: its accounts' wallets.
//!
//! Each message is one transaction, which is sent again until it is mined. The wallets find it in the
//! chain's final blocks, and then ask its destination for a verified receipt.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use tidewater_deploy::NetworkDir;
use tidewater_evm::abi::Gateway;
use tidewater_evm::{AccountKey, Address, B256, Error, Fees, Node, Receipt, Signed, SolEvent};
use tidewater_ledger_client::{Client, MessageStatus};
use tidewater_ledger_state::{LedgerEvent, SendRequest};
use tidewater_protocol::{Lane, LedgerId, MessageId, Sequence};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{sleep, timeout};

use super::{Composed, Keyring, PlannedTransaction, State};
use crate::chain::keyed_send;
use crate::record::{Fingerprint, Intent, TransactionOutcome};

const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const RECEIPT_INTERVAL: Duration = Duration::from_millis(50);
/// How long a transaction may stay unmined before it is sent again.
const RESEND_INTERVAL: Duration = Duration::from_secs(4);
/// The most requests that the node has to answer at once.
const CONNECTIONS: usize = 16;

pub(super) struct Wallets {
    ledger: LedgerId,
    node: Node,
    gateway: Address,
    client: Client,
    keyring: Keyring,
    state: Arc<Mutex<State>>,
    /// The start of the first phase, on the monotonic clock and in Unix microseconds.
    start: (Instant, u64),
    runtime: Handle,
    /// One permit for each connection. There are none until the blocks are being followed.
    slots: Semaphore,
    fees: Mutex<Fees>,
    /// The key and next nonce of each account that has sent.
    accounts: Mutex<HashMap<u64, Arc<tokio::sync::Mutex<Option<Wallet>>>>>,
    /// Who waits for each transaction's receipt.
    unmined: Mutex<HashMap<B256, oneshot::Sender<Receipt>>>,
    /// By destination, the tag and the index of each message that awaits its outcome.
    awaited: Vec<Mutex<BTreeMap<Sequence, (u64, usize)>>>,
}

struct Wallet {
    key: AccountKey,
    nonce: u64,
}

impl Wallets {
    pub(super) fn new(
        dir: &NetworkDir,
        ledger: LedgerId,
        keyring: Keyring,
        state: Arc<Mutex<State>>,
        start: (Instant, u64),
    ) -> Result<Arc<Self>> {
        let node = Node::new(dir.chain_file(ledger)?)?;
        Ok(Arc::new(Self {
            gateway: node.file().deployed()?.gateway,
            client: Client::new(dir.network(), dir.dialer()),
            runtime: Handle::current(),
            slots: Semaphore::new(0),
            fees: Mutex::default(),
            accounts: Mutex::default(),
            unmined: Mutex::default(),
            awaited: dir.network().ledgers().map(|_| Mutex::default()).collect(),
            ledger,
            node,
            keyring,
            state,
            start,
        }))
    }

    /// Follows the chain's blocks and the destinations' receipts until it is dropped.
    pub(super) async fn run(self: Arc<Self>) {
        let blocks = async {
            let mut next = None;
            loop {
                let error = self.follow_blocks(&mut next).await;
                tracing::debug!("cannot read the chain of ledger {}: {error:?}", self.ledger);
                sleep(RETRY_INTERVAL).await;
            }
        };
        let lanes =
            (0..self.awaited.len() as u16).map(|it| self.follow_receipts(self.lane(LedgerId(it))));
        join(blocks, join_all(lanes)).await.0
    }

    /// Makes the transactions that are still being sent give up.
    pub(super) fn close(&self) {
        self.slots.close();
    }

    /// Sends a transaction for each request, and then asks `polls` times for each one's receipt.
    pub(super) fn submit(
        self: &Arc<Self>,
        composed: &Composed,
        requests: &[SendRequest],
        tag: u64,
        polls: f64,
    ) {
        let (this, draft, id, requests) =
            (self.clone(), composed.draft, composed.id, requests.to_vec());
        self.runtime.spawn(async move {
            let sent = this.send(draft, id, &requests).await;
            let outcome =
                sent.as_ref().map_or_else(|outcome| *outcome, |_| TransactionOutcome::Accepted);
            let sent = sent.unwrap_or_default();
            let lanes = Vec::from_iter(sent.iter().map(|(_, message)| message.lane));
            this.state.lock().sql_answered(tag, outcome, &lanes, this.now_us());
            for (index, (_, MessageId { lane, sequence })) in sent.iter().enumerate() {
                this.awaited[lane.destination.index()].lock().insert(*sequence, (tag, index));
            }
            for (hash, _) in sent {
                this.poll(hash, polls).await;
            }
        });
    }

    async fn send(
        &self,
        draft: PlannedTransaction,
        id: Fingerprint,
        requests: &[SendRequest],
    ) -> Result<Vec<(B256, MessageId)>, TransactionOutcome> {
        let account = self.accounts.lock().entry(draft.account).or_default().clone();
        let mut account = account.lock().await;
        let wallet = match &mut *account {
            Some(wallet) => wallet,
            empty => {
                let key = AccountKey::from_seed((self.keyring)(self.ledger, draft.account));
                let nonce = self.ask(|| self.node.next_nonce(key.address())).await?;
                empty.insert(Wallet { key, nonce })
            }
        };
        let (from, mut mining) = (wallet.key.address(), Vec::new());
        for (index, request) in requests.iter().enumerate() {
            // Nearly any signature is some account's. The nearest fault is one for another chain.
            let chain_id =
                self.node.file().chain_id + u64::from(draft.intent == Intent::BadSignature);
            let (send, fees) = (keyed_send(self.gateway, request, id, index), *self.fees.lock());
            let mut signed = send.sign(&wallet.key, chain_id, wallet.nonce, fees);
            if draft.intent == Intent::Malformed {
                signed.bytes.0.truncate(signed.bytes.len() - 7);
            }
            let (found, receipt) = oneshot::channel();
            self.unmined.lock().insert(signed.hash, found);
            let sent = self.ask(|| self.node.broadcast(from, &signed)).await;
            // A repeat after a lost answer is refused if the first copy has been mined.
            if sent.is_err() && self.ask(|| self.node.receipt(signed.hash)).await?.is_none() {
                sent?;
            }
            if draft.resubmitted {
                _ = self.node.broadcast(from, &signed).await;
            }
            wallet.nonce += 1;
            mining.push(self.mined(from, signed, receipt));
        }
        drop(account);
        join_all(mining).await.into_iter().collect()
    }

    async fn mined(
        &self,
        from: Address,
        signed: Signed,
        mut receipt: oneshot::Receiver<Receipt>,
    ) -> Result<(B256, MessageId), TransactionOutcome> {
        loop {
            if let Ok(receipt) = timeout(RESEND_INTERVAL, &mut receipt).await {
                let mut logs = receipt.iter().flat_map(|it| &it.logs);
                let sent = logs.find_map(|log| Gateway::Sent::decode_log_data(log).ok());
                let sent = sent.ok_or(TransactionOutcome::TurnedAway)?;
                let lane = self.lane(LedgerId(sent.destination));
                return Ok((signed.hash, MessageId { lane, sequence: Sequence(sent.sequence) }));
            }
            // A transaction that reverts logs nothing, so the blocks do not show it.
            match self.ask(|| self.node.receipt(signed.hash)).await? {
                Some(receipt) if receipt.is_success() => {}
                Some(_) => return Err(TransactionOutcome::TurnedAway),
                None => {
                    self.state.lock().progress.resent += 1;
                    _ = self.ask(|| self.node.broadcast(from, &signed)).await;
                }
            }
        }
    }

    /// Repeats a request until the node answers it.
    async fn ask<T, F>(&self, request: impl Fn() -> F) -> Result<T, TransactionOutcome>
    where
        F: Future<Output = Result<T, Error>>,
    {
        loop {
            let _slot = self.slots.acquire().await.map_err(|_| TransactionOutcome::GivenUp)?;
            match request().await {
                Ok(answer) => return Ok(answer),
                Err(Error::Unreachable { .. }) => {}
                Err(error) => {
                    tracing::debug!("ledger {} turned a transaction away: {error}", self.ledger);
                    return Err(TransactionOutcome::TurnedAway);
                }
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn poll(&self, hash: B256, times: f64) {
        for _ in 0..(times + rand::random::<f64>()) as u64 {
            self.state.lock().progress.polls += 1;
            let _slot = self.slots.acquire().await;
            let is_answered = self.node.receipt(hash).await.is_ok();
            self.state.lock().progress.polls_answered += u64::from(is_answered);
        }
    }

    /// Reads the final blocks from `next` on, until a request fails.
    async fn follow_blocks(&self, next: &mut Option<u64>) -> Result<()> {
        *self.fees.lock() = self.node.fees().await?;
        let next = match next {
            Some(next) => next,
            None => {
                let first = self.node.final_block().await?.number + 1;
                self.slots.add_permits(CONNECTIONS);
                next.insert(first)
            }
        };
        loop {
            self.node.await_final(*next).await?;
            for receipt in self.node.receipts(&self.node.block(*next).await?, self.gateway).await? {
                if let Some(found) = self.unmined.lock().remove(&receipt.transaction_hash) {
                    _ = found.send(receipt);
                }
            }
            *next += 1;
            *self.fees.lock() = self.node.fees().await?;
        }
    }

    async fn follow_receipts(&self, lane: Lane) {
        let awaited = &self.awaited[lane.destination.index()];
        loop {
            sleep(RECEIPT_INTERVAL).await;
            let Some(sequence) = awaited.lock().keys().next().copied() else { continue };
            let found = self.client.lane_receipts(MessageId { lane, sequence }).await;
            let Ok(MessageStatus::Applied(receipts)) = found else { continue };
            let (mut awaited, mut state, now_us) =
                (awaited.lock(), self.state.lock(), self.now_us());
            for receipt in *receipts {
                let LedgerEvent::Applied(applied) = receipt.event else { continue };
                let newest = state.progress.heights.entry(lane.destination).or_default();
                *newest = receipt.signed_header.header.height.max(*newest);
                for (sequence, message) in
                    awaited.extract_if(applied.sequences.clone(), |_, _| true)
                {
                    state.sql_receipt(
                        message,
                        lane,
                        applied.failure(sequence).map(|it| it.reason),
                        now_us,
                    );
                }
            }
        }
    }

    fn lane(&self, destination: LedgerId) -> Lane {
        Lane { source: self.ledger, destination }
    }

    fn now_us(&self) -> u64 {
        self.start.1 + self.start.0.elapsed().as_micros() as u64
    }
}
