//! The SDK's entry point: it sends a transaction, and follows its messages to their receipts.
//!
//! Calls that wait have no deadline, because an outage can last any time. Wrap them in a timeout.

mod waiters;

use std::{
    slice,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::stream::BoxStream;
use tidewater_connector::{LedgerError, replicas::Replicas};
use tidewater_ledger_state::{
    AccountId, LedgerEvent, Receipt, Transaction, TransactionEvent, TransactionResult,
};
use tidewater_net::{Dialer, Network};
use tidewater_protocol::{Era, Height, LedgerId, MAX_LEDGERS, Message, SigningKey, VerifiedHeader};
use tokio::sync::mpsc::Receiver;

use self::waiters::Waiters;
use crate::{
    Error, Event, Events, FinalBlock, Session, SessionOptions, TransactionId, Wallet,
    blocks::{blocks, check_readable, kept_header},
    lookup::Lookups,
};

/// The pause before an unanswered request is repeated.
pub const RETRY: Duration = Duration::from_millis(50);

/// A transaction that is final, and took effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Accepted {
    /// The height of the transaction's block.
    pub height: Height,
    /// The message that each of the transaction's requests became.
    pub messages: Vec<Message>,
    /// The transaction's result, such as the number of a new account.
    pub verdict: TransactionResult,
}

/// A client of all the ledgers in a network. It is cheap to clone.
///
/// It reaches a ledger that joined once that ledger is in [`Network::latest`]. For that, call
/// `tidewater_aggregator::discover` once, or run `follow_register` beside it.
/// It follows the nodes that move if its dialer is that of an
/// [`AddressBook`](tidewater_connector::AddressBook).
#[derive(Clone)]
pub struct Client {
    pub(crate) network: Network,
    dialer: Dialer,
    salt: u64,
    /// See [`Replicas::is_exhaustive`].
    is_exhaustive: bool,
    /// The connections by ledger id, with a place for every ledger that may ever join.
    ledgers: Arc<[OnceLock<Arc<Replicas>>]>,
    /// What the waiting calls share, by ledger id.
    waiters: Arc<[Waiters]>,
}

impl Client {
    /// Creates a client. It connects to each replica on first use.
    pub fn new(network: &Network, dialer: &Dialer) -> Self {
        tidewater_aggregator::follow_keys(network, dialer);
        let ledgers = vec![OnceLock::new(); MAX_LEDGERS].into();
        let (network, dialer) = (network.clone(), dialer.clone());
        let waiters = (0..MAX_LEDGERS).map(|_| Waiters::default()).collect();
        Self { network, dialer, salt: rand::random(), is_exhaustive: false, ledgers, waiters }
    }

    /// Returns a client that waits for every replica before it takes something for pruned.
    pub(crate) fn exhaustive(&self) -> Self {
        Self { is_exhaustive: true, ..Self::new(&self.network, &self.dialer) }
    }

    pub(crate) fn ledger(&self, ledger: LedgerId) -> Result<&Arc<Replicas>, Error> {
        let place = self.ledgers.get(ledger.index()).ok_or(Error::UnknownLedger(ledger))?;
        if let Some(replicas) = place.get() {
            return Ok(replicas);
        }
        let network = self.network.latest();
        network.ledger(ledger).ok_or(Error::UnknownLedger(ledger))?;
        Ok(place.get_or_init(|| {
            let mut replicas = Replicas::new(&network, ledger, &self.dialer, self.salt);
            replicas.is_exhaustive = self.is_exhaustive;
            Arc::new(replicas)
        }))
    }

    pub(crate) fn waiters(&self, ledger: LedgerId) -> Result<&Waiters, Error> {
        self.waiters.get(ledger.index()).ok_or(Error::UnknownLedger(ledger))
    }

    /// Like [`ledger`](Self::ledger), for the calls of `ledger.proto`.
    pub(crate) fn reference(&self, ledger: LedgerId) -> Result<&Arc<Replicas>, Error> {
        Some(self.ledger(ledger)?).filter(|it| it.is_reference()).ok_or(Error::NotReference(ledger))
    }

    /// Returns a wallet that starts at the account's next nonce, as of a quorum's newest block.
    pub async fn wallet(
        &self,
        ledger: LedgerId,
        account: AccountId,
        key: SigningKey,
    ) -> Result<Wallet, Error> {
        let found = self.account(ledger, account).await?;
        if found.key != Some(key.verifying_key()) {
            return Err(Error::WrongKey(ledger, account));
        }
        let network = self.ledger(ledger)?.genesis.network;
        Ok(Wallet { network, ledger, account, key, nonce: found.next_nonce })
    }

    /// Starts a session for one ledger's transactions, over this client's connections. It reports
    /// no receipts of messages.
    pub fn session(&self, ledger: LedgerId) -> Result<(Session, Receiver<Events>), Error> {
        self.session_with(ledger, SessionOptions::default())
    }

    /// Like [`session`](Self::session), with the given options.
    pub fn session_with(
        &self,
        ledger: LedgerId,
        options: SessionOptions,
    ) -> Result<(Session, Receiver<Events>), Error> {
        Ok(Session::among(slice::from_ref(self.reference(ledger)?), options))
    }

    /// Sends a transaction until it is final or found invalid. Sending the same transaction again
    /// is always safe. It gives the same answer until the record is pruned, and [`Error::TooOld`]
    /// after that.
    pub async fn send(&self, transaction: Transaction) -> Result<Accepted, Error> {
        self.send_noting_limits(transaction, |_| {}).await
    }

    /// Like [`send`](Self::send), and calls `note` with an explanation whenever the replicas defer
    /// the transaction: see [`Event::Deferred`].
    pub async fn send_noting_limits(
        &self,
        transaction: Transaction,
        mut note: impl FnMut(String),
    ) -> Result<Accepted, Error> {
        let failed = |why: String| Error::from(LedgerError::Unavailable(why));
        let mut turn = self.waiters(transaction.ledger())?.turn();
        let outcome = 'sessions: loop {
            let (session, mut events) = self.session(transaction.ledger())?;
            session.submit(transaction.clone(), 0).map_err(|busy| failed(busy.to_string()))?;
            while let Some(batch) = turn.run(events.recv()).await {
                let Some(batch) = batch else { break 'sessions None };
                for event in batch.events {
                    match event {
                        Event::Deferred { detail, .. } => {
                            turn.on_deferred();
                            note(detail);
                        }
                        Event::Unreadable { reason, .. } => return Err(reason.into()),
                        event => break 'sessions Some(event),
                    }
                }
            }
            drop((session, events));
            turn.await_next().await;
        };
        match outcome {
            Some(Event::Accepted { height, messages, era, verdict, .. }) => {
                Ok(Accepted { height, messages: transaction.messages(&messages, era), verdict })
            }
            Some(Event::TooOld { .. }) => Err(Error::TooOld(transaction.nonce())),
            Some(Event::Failed { reason, .. }) => Err(Error::Failed(reason)),
            Some(Event::Declined { reason, detail, .. }) => Err(Error::Invalid(reason, detail)),
            _ => Err(failed("the session has ended".into())),
        }
    }

    /// Returns the verified receipt of the transaction that used a nonce.
    pub async fn transaction(
        &self,
        ledger: LedgerId,
        account: AccountId,
        nonce: u64,
    ) -> Result<Receipt, Error> {
        Ok(self.reference(ledger)?.find_nonce(account, nonce).await?)
    }

    /// Returns the verified receipt of the transaction with this id. A ledger that has pruned
    /// anything cannot tell an unknown id from a pruned one, unless the transaction is in a
    /// mempool. Nor can one that has been restored, which may have abandoned its block.
    pub async fn transaction_by_id(&self, id: TransactionId) -> Result<Receipt, Error> {
        let replicas = self.reference(id.ledger)?;
        let matches = |it: &LedgerEvent| matches!(*it, LedgerEvent::Transaction(TransactionEvent { id: hash, .. }) if hash == id.hash);
        match replicas.find(id.lookup(false), matches).await {
            Err(LedgerError::Pruned) => Ok(replicas.find(id.lookup(true), matches).await?),
            Err(LedgerError::NotYet) if self.was_restored(id.ledger).await? => {
                // The mempools are asked before the blocks, so one that becomes final meanwhile is found.
                let is_pending = self.confirmed_arrived_ms(id).await.is_some();
                match replicas.find(id.lookup(false), matches).await {
                    Err(LedgerError::NotYet) if !is_pending => Err(LedgerError::Pruned.into()),
                    found => Ok(found?),
                }
            }
            found => Ok(found?),
        }
    }

    /// Returns a ledger's era, as a quorum has shown it within the last second.
    pub async fn era(&self, ledger: LedgerId) -> Result<Era, Error> {
        Ok(self.ledger(ledger)?.era().await?)
    }

    /// Whether any recovery of `ledger` was a restore. No other recovery abandons blocks.
    pub async fn was_restored(&self, ledger: LedgerId) -> Result<bool, Error> {
        Ok(self.restored_era(ledger).await? > Era(0))
    }

    /// The era that the last restore of `ledger` began, or 0.
    pub(crate) async fn restored_era(&self, ledger: LedgerId) -> Result<Era, Error> {
        if self.ledger(ledger)?.era().await? == Era(0) {
            return Ok(Era(0));
        }
        let lanes = self.readable_limits(ledger).await?;
        Ok(lanes.iter().map(|it| it.restored_era()).max().unwrap_or_default())
    }

    /// Returns the verified receipt of another transaction that used this one's nonce. If there is
    /// one, this transaction can never take effect, and it is safe to sign the same action with a
    /// new nonce.
    pub async fn rival(&self, transaction: &Transaction) -> Result<Option<Receipt>, Error> {
        let (account, nonce) = (transaction.account(), transaction.nonce());
        // Signing again must not rest on a history that a quorum has abandoned.
        self.newest(transaction.ledger()).await?;
        let receipt = self.transaction(transaction.ledger(), account, nonce).await?;
        let is_other = matches!(receipt.event, LedgerEvent::Transaction(TransactionEvent { id, .. }) if id != transaction.id());
        Ok(is_other.then_some(receipt))
    }

    /// Returns the first header at or above `height` that a ledger's agent has kept. A reference
    /// ledger keeps every header until it prunes, so for one this fails with "pruned".
    pub async fn kept_header(
        &self,
        ledger: LedgerId,
        height: Height,
    ) -> Result<VerifiedHeader, Error> {
        let replicas = Some(self.ledger(ledger)?).filter(|it| !it.is_reference());
        Ok(kept_header(replicas.ok_or(LedgerError::Pruned)?, height).await?)
    }

    /// Fails if `ledger` refuses this client's key its blocks. A stream of [`blocks`](Self::blocks)
    /// ends in that case, and this says where to list the key.
    pub async fn check_readable(&self, ledger: LedgerId) -> Result<(), Error> {
        Ok(check_readable(self.ledger(ledger)?, None).await?)
    }

    /// Streams a ledger's final blocks, from the newest or from a given height. From a given height
    /// a reference ledger's stream has no gaps, and ends at a pruned block. Any other ledger's may
    /// leave out the blocks that had no event and no message, and starts after those that it pruned.
    /// Any stream ends if the ledger refuses this client's key: see [`check_readable`](Self::check_readable).
    pub fn blocks(
        &self,
        ledger: LedgerId,
        from: Option<Height>,
    ) -> Result<BoxStream<'static, FinalBlock>, Error> {
        Ok(blocks(self.ledger(ledger)?.clone(), from))
    }
}
