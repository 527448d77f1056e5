//! The SDK's front door: send a transaction, and follow its messages to their receipts.
//! Waiting has no deadline of its own, since an outage may last: wrap a call in a timeout.

use std::{slice, sync::Arc, time::Duration};

use futures::{StreamExt, stream::BoxStream};
use tidewater_books::{AccountId, Receipt, Transaction, Verdict};
use tidewater_proof::{
    Certificate, Chain, Decode, Delivery, Digest, Epoch, Final, Height, LedgerId, MessageId,
    MessageProof, SigningKey,
};
use tidewater_wire::{Dialer, Network, Source, Unanswered};
use tokio::sync::mpsc::Receiver;

use crate::{
    Error, Event, Events, FinalBlock, MessageStatus, Session, SessionOptions, Wallet,
    blocks::blocks,
    checkpoints::checkpoints,
    lookup::{inbound, look_up},
    miss::Miss,
    replicas::{Replicas, Route},
    stand_in::StandIn,
};

/// The pause before a question that got no answer is asked again.
pub const RETRY: Duration = Duration::from_millis(50);

/// A transaction that is final, and took effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Accepted {
    /// Its block.
    pub height: Height,
    /// The message that each of its orders became.
    pub messages: Vec<MessageId>,
    /// What the block says of it, such as the number of a new account.
    pub verdict: Verdict,
}

/// A network, as its users see it. Cheap to clone.
#[derive(Clone)]
pub struct Client {
    ledgers: Arc<[Arc<Replicas>]>,
}

impl Client {
    /// Nothing is dialled until it is needed.
    pub fn new(network: &Network, dialer: &Dialer) -> Self {
        Self { ledgers: Replicas::of_all(network, dialer, rand::random()).into() }
    }

    pub(crate) fn ledger(&self, ledger: LedgerId) -> Result<&Arc<Replicas>, Error> {
        self.ledgers.get(ledger.index()).ok_or(Error::UnknownLedger(ledger))
    }

    /// A wallet that starts at the account's next nonce.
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

    /// A session for one ledger's transactions, over this client's connections.
    /// It reports no receipts, and remembers what it sent until it is dropped.
    pub fn session(&self, ledger: LedgerId) -> Result<(Session, Receiver<Events>), Error> {
        Ok(Session::among(slice::from_ref(self.ledger(ledger)?), SessionOptions::default()))
    }

    /// Sends a transaction, to one replica after another, until it is final or turned away.
    /// Sending the same one again is always safe, and gives the same answer.
    pub async fn send(&self, transaction: Transaction) -> Result<Accepted, Error> {
        let (session, mut events) = self.session(transaction.ledger())?;
        let failed = |why: String| Error::from(Unanswered::Unavailable(why));
        session.submit(transaction, 0).map_err(|busy| failed(busy.to_string()))?;
        match events.recv().await.and_then(|batch| batch.events.into_iter().next()) {
            Some(Event::Accepted { height, messages, verdict, .. }) => {
                Ok(Accepted { height, messages, verdict })
            }
            Some(Event::Rejected { reason, .. }) => Err(Error::Rejected(reason)),
            Some(Event::TurnedAway { reason, detail, .. }) => {
                Err(Error::TurnedAway(reason, detail))
            }
            Some(Event::Receipts { .. }) | None => Err(failed("the session has ended".into())),
        }
    }

    /// The verified receipt of whichever transaction used a nonce.
    pub async fn transaction(
        &self,
        ledger: LedgerId,
        account: AccountId,
        nonce: u64,
    ) -> Result<Receipt, Error> {
        Ok(self.ledger(ledger)?.find_nonce(account, nonce).await?)
    }

    /// The verified receipt of the transaction with this id. Once a ledger has pruned anything, it
    /// cannot tell an unknown id from a pruned one.
    pub async fn transaction_by_id(&self, ledger: LedgerId, id: Digest) -> Result<Receipt, Error> {
        Ok(self.ledger(ledger)?.find_id(id).await?)
    }

    /// What the destination can prove about a message now.
    pub async fn status(&self, id: MessageId) -> Result<MessageStatus, Error> {
        self.ledger(id.lane.source)?;
        Ok(self.ledger(id.lane.destination)?.find_message(id).await?)
    }

    /// Waits until a message is applied, and returns its verified receipt.
    pub async fn receipt(&self, id: MessageId) -> Result<Receipt, Error> {
        self.ledger(id.lane.source)?;
        let destination = self.ledger(id.lane.destination)?;
        let covers = |block: &Final| {
            block.header().applied.get(id.lane.source.index()) > Some(&id.sequence.0)
        };
        checkpoints(destination.clone(), false).any(async |next| covers(&next.finality)).await;
        loop {
            match destination.find_message(id).await {
                Ok(MessageStatus::Applied(receipt)) => return Ok(*receipt),
                Ok(MessageStatus::Pruned) => return Err(Unanswered::Pruned.into()),
                Ok(MessageStatus::Pending { .. }) | Err(_) => tokio::time::sleep(RETRY).await,
            }
        }
    }

    /// A proof that an applied message was sent, which anyone can check offline from the genesis.
    pub async fn prove(&self, id: MessageId) -> Result<MessageProof, Error> {
        let (source, destination) =
            (self.ledger(id.lane.source)?, self.ledger(id.lane.destination)?);
        let question = |stub| async move {
            let stand_in = StandIn::new(source.clone());
            let reply = look_up(stub, inbound(id), true).await?;
            let certificate = reply.certificate.clone();
            destination.message_receipt_in(id, reply)?;
            let certificate = Certificate::from_bytes(certificate)?;
            let no_proof = || Miss::Failed("a certificate that leads to no proof".into());
            let head = *certificate.checkpoint.lane(id.lane.destination).ok_or_else(no_proof)?;
            let sequences = id.sequence..id.sequence.next();
            let excerpt = stand_in.read(id.lane.destination, sequences, head, 0).await?;
            let known = stand_in.handovers_in(Some(certificate.checkpoint.era), Epoch(0)).await?;
            let recovery =
                known.recoveries.into_iter().find(|it| it.verify(&source.genesis).is_ok());
            let known = Chain { recovery, handovers: known.certified };
            let proof = MessageProof::new(Delivery { certificate, excerpt }, &known);
            let proof = proof.ok_or_else(no_proof)?;
            proof.verify(&source.genesis)?;
            Ok(proof)
        };
        match destination.ask(Route::Near, question).await {
            Err(Unanswered::NotYet) => Err(Error::NotApplied(id)),
            proof => Ok(proof?),
        }
    }

    /// A ledger's final blocks: from the newest, or from a height with no gap until one is pruned.
    pub fn blocks(
        &self,
        ledger: LedgerId,
        from: Option<Height>,
    ) -> Result<BoxStream<'static, FinalBlock>, Error> {
        Ok(blocks(self.ledger(ledger)?.clone(), from))
    }
}
