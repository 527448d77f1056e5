//! Looks up and verifies the receipt of a transaction or a message, and reads an account.

use tidewater_connector::{
    LedgerError,
    pb::{NextReceipt, ReceiptReply, ReceiptRequest},
    replicas::{Quorums, ReplicaError, Replicas, Route, Stub},
};
use tidewater_ledger_rpc::{
    LedgerStub,
    pb::{self, MAX_FOLLOWING, lookup_request::Subject},
};
use tidewater_ledger_state::{
    Account, AccountId, BoundReceipt, EventSalt, LedgerEvent, Receipt, TransactionEvent,
};
use tidewater_net::MAX_FRAME;
use tidewater_protocol::{
    BatchWithProof, Decode, Height, MessageId, SignedHeader, VerifyingKey, Versioned,
};

/// The state of one sequence number on a lane's destination.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MessageStatus<R = BoundReceipt> {
    /// The destination has applied nothing under the sequence number yet.
    Pending,
    /// The destination applied a message, and this is the verified receipt.
    Applied(Box<R>),
    /// The destination applied a message, but has pruned its bytes and its outcome.
    Pruned,
}

impl<R> MessageStatus<R> {
    fn of(found: Result<R, LedgerError>) -> Result<Self, LedgerError> {
        match found {
            Ok(receipt) => Ok(Self::Applied(receipt.into())),
            Err(LedgerError::NotYet) => Ok(Self::Pending),
            Err(LedgerError::Pruned) => Ok(Self::Pruned),
            Err(unavailable) => Err(unavailable),
        }
    }
}

/// Lookups of receipts among a ledger's replicas.
pub trait Lookups {
    /// Returns the verified receipt that `request` asks for. Its event must satisfy `matches`. One
    /// from before a recovery counts only if the ledger has kept it.
    async fn find(
        &self,
        request: pb::LookupRequest,
        matches: impl Fn(&LedgerEvent) -> bool,
    ) -> Result<Receipt, LedgerError>;

    /// Like [`Replicas::ask`], for an answer that holds a receipt. A receipt of a lost history still
    /// verifies, so one from before the ledger's newest era needs f + 1 replicas of that era.
    async fn ask_in_era<T, F>(
        &self,
        route: Route,
        request_fn: impl Fn(Stub) -> F,
        receipt_of: fn(&T) -> &Receipt,
    ) -> Result<T, LedgerError>
    where
        F: Future<Output = Result<T, ReplicaError>>;

    /// Returns the verified receipt of the transaction that used a nonce.
    async fn find_nonce(&self, account: AccountId, nonce: u64) -> Result<Receipt, LedgerError>;

    /// Returns the receipt that covers a sequence number of a lane into this ledger. With
    /// `with_following`, some of the next receipts follow without a gap. They do not show the
    /// messages' bytes.
    async fn find_number(
        &self,
        id: MessageId,
        with_following: bool,
    ) -> Result<MessageStatus<Vec<Receipt>>, LedgerError>;

    /// Returns the message that this ledger applied under a sequence number, with its receipt.
    async fn find_message(&self, id: MessageId) -> Result<MessageStatus, LedgerError>;

    /// Asks one replica for a verified receipt with its message. The certificate is not verified.
    async fn bound_receipt(
        &self,
        stub: Stub,
        id: MessageId,
        with_certificate: bool,
    ) -> Result<(BoundReceipt, bytes::Bytes), ReplicaError>;
}

impl Lookups for Replicas {
    async fn find(
        &self,
        request: pb::LookupRequest,
        matches: impl Fn(&LedgerEvent) -> bool,
    ) -> Result<Receipt, LedgerError> {
        let (request, matches) = (&request, &matches);
        let request_fn = |stub| async move {
            let receipt = receipt_in(self, look_up(stub, request.clone()).await?)?;
            ReplicaError::unless(matches(&receipt.event), "a receipt of something else")
                .map(|()| receipt)
        };
        self.ask_in_era(Route::RoundRobin, request_fn, |it| it).await
    }

    async fn ask_in_era<T, F>(
        &self,
        route: Route,
        request_fn: impl Fn(Stub) -> F,
        receipt_of: fn(&T) -> &Receipt,
    ) -> Result<T, LedgerError>
    where
        F: Future<Output = Result<T, ReplicaError>>,
    {
        let (request_fn, found) = (&request_fn, self.ask(route, &request_fn).await?);
        let era = self.era().await?;
        if receipt_of(&found).signed_header.header.era >= era {
            return Ok(found);
        }
        let ask_current = |stub: Stub| async move {
            let status = stub.clone().relay().status(pb::StatusRequest {}).await?.into_inner();
            let is_current = SignedHeader::from_bytes(status.finality)?.header.era >= era;
            ReplicaError::unless(is_current, "a reply from before a recovery")?;
            Ok(request_fn(stub).await)
        };
        let chosen = |replies: &[Result<T, ReplicaError>]| {
            let found = replies.iter().flatten().map(|it| &receipt_of(it).signed_header.header);
            let headers = Vec::from_iter(found);
            headers.iter().position(|it| it.era >= era).or_else(|| self.quorums.agreed(&headers))
        };
        let replies = self
            .gather_at_least(Quorums::is_quorum, ask_current, |it| chosen(it).is_some())
            .await?;
        let errors = Vec::from_iter(replies.iter().filter_map(|it| it.as_ref().err().cloned()));
        let found = chosen(&replies).and_then(|index| replies.into_iter().flatten().nth(index));
        found.ok_or_else(|| self.quorums.absence(&errors))
    }

    async fn find_nonce(&self, account: AccountId, nonce: u64) -> Result<Receipt, LedgerError> {
        let subject = Subject::Nonce(pb::AccountNonce { account: account.0, nonce });
        let matches = |entry: &LedgerEvent| matches!(*entry, LedgerEvent::Transaction(TransactionEvent { account: a, nonce: n, .. }) if (a, n) == (account, nonce));
        self.find(about(subject), matches).await
    }

    async fn find_number(
        &self,
        id: MessageId,
        with_following: bool,
    ) -> Result<MessageStatus<Vec<Receipt>>, LedgerError> {
        let request_fn = |stub| async move {
            let request = pb::LookupRequest { with_following, ..Default::default() };
            let mut first = look_up_inbound(self, stub, id, request).await?;
            let following = std::mem::take(&mut first.following).into_iter().take(MAX_FOLLOWING);
            let following =
                following.map(|pb::FollowingReceipt { finality, entry, index, path }| {
                    let held = pb::Held::Here.into();
                    pb::LookupReply { held, finality, entry, index, path, ..Default::default() }
                });
            let (mut receipts, mut next) = (Vec::new(), id.sequence);
            for reply in [first].into_iter().chain(following) {
                let receipt = receipt_in(self, reply)?;
                next = match &receipt.event {
                    LedgerEvent::Applied(it)
                        if it.source == id.lane.source && it.sequences.contains(&next) =>
                    {
                        it.sequences.end
                    }
                    _ => return Err(ReplicaError::Failed("another message's receipt".into())),
                };
                receipts.push(receipt);
            }
            // Only the first may be of an earlier era, since only that one is then confirmed.
            let is_current = |it: &&Receipt| it.signed_header.header.era >= self.seen_era();
            receipts.truncate(1 + receipts[1..].iter().take_while(is_current).count());
            Ok(receipts)
        };
        let route = if with_following { Route::Bulk } else { Route::RoundRobin };
        // The era must be known before a reply is cut to it.
        if with_following {
            self.era().await?;
        }
        MessageStatus::of(self.ask_in_era(route, request_fn, |it: &Vec<Receipt>| &it[0]).await)
    }

    async fn find_message(&self, id: MessageId) -> Result<MessageStatus, LedgerError> {
        let request_fn = |stub| async move { Ok(self.bound_receipt(stub, id, false).await?.0) };
        MessageStatus::of(
            self.ask_in_era(Route::RoundRobin, request_fn, |it: &BoundReceipt| &it.receipt).await,
        )
    }

    async fn bound_receipt(
        &self,
        stub: Stub,
        id: MessageId,
        with_certificate: bool,
    ) -> Result<(BoundReceipt, bytes::Bytes), ReplicaError> {
        let request =
            pb::LookupRequest { with_certificate, with_message: true, ..Default::default() };
        let reply = look_up_inbound(self, stub, id, request).await?;
        let (batch, certificate) = (reply.excerpt.clone(), reply.certificate.clone());
        let receipt = receipt_in(self, reply)?;
        let bound = BoundReceipt { batch: BatchWithProof::from_bytes(batch)?, receipt };
        let outcome = bound
            .outcome()
            .map_err(|error| ReplicaError::Failed(format!("a false reply: {error}")))?;
        ReplicaError::unless(outcome.0.id == id, "another message's receipt")?;
        Ok((bound, certificate))
    }
}

fn receipt_in(replicas: &Replicas, reply: pb::LookupReply) -> Result<Receipt, ReplicaError> {
    match reply.held() {
        pb::Held::NotYet => return Err(ReplicaError::NotYet),
        // A transaction that is in a replica's mempool is not among the records that it has pruned.
        pb::Held::Pruned if reply.arrived_ms.is_some() => return Err(ReplicaError::NotYet),
        pb::Held::Pruned => return Err(ReplicaError::Pruned),
        pb::Held::Unknown => return Err(ReplicaError::Failed("the replica cannot say".into())),
        pb::Held::Here => {}
    }
    let signed_header = SignedHeader::from_bytes(reply.finality)?;
    let (salt, event) = EventSalt::split(signed_header.rules(), reply.entry)?;
    let path = Decode::from_bytes(reply.path)?;
    let receipt = Receipt { signed_header, index: reply.index, salt, event, path };
    receipt.verify_under(replicas.verify(&receipt.signed_header)?)?;
    Ok(receipt)
}

/// Sends a lookup. An event lists every failed message of a delivery, so a reply can be as large as
/// a block.
async fn look_up(stub: Stub, request: pb::LookupRequest) -> Result<pb::LookupReply, ReplicaError> {
    Ok(stub.max_decoding_message_size(MAX_FRAME).ledger().lookup(request).await?.into_inner())
}

/// Asks a ledger of any kind for the receipt of message `id`, with the options in `request`.
async fn look_up_inbound(
    replicas: &Replicas,
    stub: Stub,
    id: MessageId,
    request: pb::LookupRequest,
) -> Result<pb::LookupReply, ReplicaError> {
    let (source, sequence) = (id.lane.source.0.into(), id.sequence.0);
    if replicas.is_reference() {
        let subject = Some(Subject::Inbound(pb::LanePlace { ledger: source, sequence }));
        return look_up(stub, pb::LookupRequest { subject, ..request }).await;
    }
    let pb::LookupRequest { with_message, with_following, .. } = request;
    let request = ReceiptRequest { source, sequence, with_message, with_following };
    let reply = stub.max_decoding_message_size(MAX_FRAME).history().receipt(request).await?;
    let ReceiptReply {
        finality,
        event: entry,
        index,
        path,
        batch: excerpt,
        certificate,
        following,
    } = reply.into_inner();
    let following = following.into_iter().map(|NextReceipt { finality, event, index, path }| {
        pb::FollowingReceipt { finality, entry: event, index, path }
    });
    Ok(pb::LookupReply {
        held: pb::Held::Here.into(),
        following: following.collect(),
        finality,
        entry,
        index,
        path,
        excerpt,
        certificate,
        ..Default::default()
    })
}

pub fn about(subject: Subject) -> pb::LookupRequest {
    pb::LookupRequest { subject: Some(subject), ..Default::default() }
}

/// Reads an account from one replica, with the height at which the replica read it.
pub async fn read_account(
    stub: Stub,
    id: AccountId,
) -> Result<(Height, Option<Account>), ReplicaError> {
    let reply = stub.ledger().account(pb::AccountRequest { account: id.0 }).await?.into_inner();
    let key = VerifyingKey::from_bytes(reply.key).ok();
    let found = Account {
        key,
        balances: pb::unpack_balances(&reply.balances),
        debts: pb::unpack_balances(&reply.debts),
        next_nonce: reply.next_nonce,
    };
    Ok((Height(reply.height), reply.exists.then_some(found)))
}
