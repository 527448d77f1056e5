//! Finds the entry that records a transaction's or a message's outcome, with its proof.

use tidewater_ledger_state::{AccountId, BoundReceipt, LedgerEvent, Receipt};
use tidewater_net::{
    LedgerError, MAX_FRAME,
    pb::{self, MAX_FOLLOWING, lookup_request::Subject},
};
use tidewater_protocol::{BatchWithProof, Decode, MessageId};

use crate::{
    miss::ReplicaError,
    replicas::{Replicas, Route, Stub},
};

/// What a destination has done under one number of a lane.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MessageStatus<R = BoundReceipt> {
    /// It has applied nothing under that number yet.
    Pending,
    /// It applied a message, and this is the verified receipt.
    Applied(Box<R>),
    /// It applied a message so long ago that neither the bytes nor the outcome can be shown.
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

impl Replicas {
    /// The verified receipt of the entry that `request` asks for, which `is_it` recognises.
    pub async fn find(
        &self,
        request: pb::LookupRequest,
        is_it: impl Fn(&LedgerEvent) -> bool,
    ) -> Result<Receipt, LedgerError> {
        let (request, is_it) = (&request, &is_it);
        let question = |stub| async move {
            let receipt = self.receipt_in(look_up(stub, request.clone()).await?)?;
            ReplicaError::unless(is_it(&receipt.entry), "a receipt of something else")
                .map(|()| receipt)
        };
        self.ask(Route::Spread, question).await
    }

    /// The verified receipt of whichever transaction used a nonce.
    pub async fn find_nonce(&self, account: AccountId, nonce: u64) -> Result<Receipt, LedgerError> {
        let subject = Subject::Nonce(pb::AccountNonce { account: account.0, nonce });
        let is_it = |entry: &LedgerEvent| matches!(*entry, LedgerEvent::Transaction { account: a, nonce: n, .. } if (a, n) == (account, nonce));
        self.find(about(subject), is_it).await
    }

    /// The receipt that covers a number of a lane to this ledger, and `with_following`, some of the
    /// next ones, without a gap. They do not show the bytes.
    pub async fn find_number(
        &self,
        id: MessageId,
        with_following: bool,
    ) -> Result<MessageStatus<Vec<Receipt>>, LedgerError> {
        let question = |stub| async move {
            let request = pb::LookupRequest { with_following, ..about(inbound(id)) };
            let mut first = look_up(stub, request).await?;
            let following = std::mem::take(&mut first.following).into_iter().take(MAX_FOLLOWING);
            let following =
                following.map(|pb::FollowingReceipt { finality, entry, index, path }| {
                    let held = pb::Held::Here.into();
                    pb::LookupReply { held, finality, entry, index, path, ..Default::default() }
                });
            let (mut receipts, mut next) = (Vec::new(), id.sequence);
            for reply in [first].into_iter().chain(following) {
                let receipt = self.receipt_in(reply)?;
                next = match &receipt.entry {
                    LedgerEvent::Applied(it)
                        if it.source == id.lane.source && it.sequences.contains(&next) =>
                    {
                        it.sequences.end
                    }
                    _ => return Err(ReplicaError::Failed("another message's receipt".into())),
                };
                receipts.push(receipt);
            }
            Ok(receipts)
        };
        let route = if with_following { Route::Bulk } else { Route::Spread };
        MessageStatus::of(self.ask(route, question).await)
    }

    /// The message that this ledger applied under a number, with its receipt.
    pub async fn find_message(&self, id: MessageId) -> Result<MessageStatus, LedgerError> {
        let question = |stub| async move { Ok(self.bound_receipt(stub, id, false).await?.0) };
        MessageStatus::of(self.ask(Route::Spread, question).await)
    }

    /// Asks one replica for a verified receipt with its message. The certificate is not verified.
    pub async fn bound_receipt(
        &self,
        stub: Stub,
        id: MessageId,
        with_certificate: bool,
    ) -> Result<(BoundReceipt, bytes::Bytes), ReplicaError> {
        let request =
            pb::LookupRequest { with_certificate, with_message: true, ..about(inbound(id)) };
        let reply = look_up(stub, request).await?;
        let (excerpt, certificate) = (reply.excerpt.clone(), reply.certificate.clone());
        let receipt = self.receipt_in(reply)?;
        let bound = BoundReceipt { excerpt: BatchWithProof::from_bytes(excerpt)?, receipt };
        ReplicaError::unless(bound.outcome()?.0.id == id, "another message's receipt")?;
        Ok((bound, certificate))
    }

    fn receipt_in(&self, reply: pb::LookupReply) -> Result<Receipt, ReplicaError> {
        match reply.held() {
            pb::Held::NotYet => return Err(ReplicaError::NotYet),
            // What waits in a replica's mempool is not among the records that it has pruned.
            pb::Held::Pruned if reply.arrived_ms.is_some() => return Err(ReplicaError::NotYet),
            pb::Held::Pruned => return Err(ReplicaError::Pruned),
            pb::Held::Unknown => return Err(ReplicaError::Failed("the replica cannot say".into())),
            pb::Held::Here => {}
        }
        let receipt = Receipt {
            finality: Decode::from_bytes(reply.finality)?,
            index: reply.index,
            entry: Decode::from_bytes(reply.entry)?,
            path: Decode::from_bytes(reply.path)?,
        };
        receipt.verify_under(self.verify(&receipt.finality)?)?;
        Ok(receipt)
    }
}

/// An entry lists every refusal in a delivery, so it can be as large as a block.
async fn look_up(stub: Stub, request: pb::LookupRequest) -> Result<pb::LookupReply, ReplicaError> {
    Ok(stub.max_decoding_message_size(MAX_FRAME).lookup(request).await?.into_inner())
}

fn inbound(id: MessageId) -> Subject {
    Subject::Inbound(pb::LanePlace { ledger: id.lane.source.0.into(), sequence: id.sequence.0 })
}

pub fn about(subject: Subject) -> pb::LookupRequest {
    pb::LookupRequest { subject: Some(subject), ..Default::default() }
}
