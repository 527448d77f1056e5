//! Finds the entry that records a transaction's or a message's outcome, with its proof.
//! An entry that is found is certain. That none is found holds only as of some final block.

use tidewater_books::{AccountId, Entry, Receipt};
use tidewater_proof::{Decode, Digest, Encode, Finality, Height, MessageId};
use tidewater_wire::{
    Unanswered,
    pb::{self, lookup_request::Subject},
};

use crate::{
    miss::Miss,
    replicas::{Replicas, Route, Stub},
};

/// What a message's destination can prove about it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MessageStatus {
    /// It had not been applied at this height. It may not even have been sent.
    Pending {
        /// A final height of the destination.
        as_of: Height,
    },
    /// It was applied. The receipt is verified, and its entry is an `Applied` that covers the message.
    Applied(Box<Receipt>),
    /// It was applied, and its receipt is older than the retention.
    Pruned,
}

impl Replicas {
    /// The verified receipt of whichever transaction used a nonce.
    pub async fn find_nonce(&self, account: AccountId, nonce: u64) -> Result<Receipt, Unanswered> {
        let question = |stub| async move {
            let subject = Subject::Nonce(pb::AccountNonce { account: account.0, nonce });
            let receipt = self.receipt_in(look_up(stub, subject, false).await?)?;
            let is_it = matches!(receipt.entry, Entry::Transaction { account: a, nonce: n, .. }
                if (a, n) == (account, nonce));
            Miss::unless(is_it, "another transaction's receipt").map(|()| receipt)
        };
        self.ask(Route::Spread, question).await
    }

    /// The verified receipt of the transaction with this id.
    pub async fn find_id(&self, id: Digest) -> Result<Receipt, Unanswered> {
        let question = |stub| async move {
            let subject = Subject::TransactionId(id.to_bytes());
            let receipt = self.receipt_in(look_up(stub, subject, false).await?)?;
            let is_it =
                matches!(receipt.entry, Entry::Transaction { id: found, .. } if found == id);
            Miss::unless(is_it, "another transaction's receipt").map(|()| receipt)
        };
        self.ask(Route::Spread, question).await
    }

    /// The status of a message to this ledger.
    pub async fn find_message(&self, id: MessageId) -> Result<MessageStatus, Unanswered> {
        let question = |stub| async move {
            let reply = look_up(stub, inbound(id), false).await?;
            if reply.held() == pb::Held::Here {
                return self
                    .message_receipt_in(id, reply)
                    .map(|r| MessageStatus::Applied(r.into()));
            }
            let newest = self.verify(&Finality::from_bytes(reply.finality)?)?;
            match newest.header().applied.get(id.lane.source.index()) {
                Some(applied)
                    if *applied > id.sequence.0 && reply.held == pb::Held::Pruned as i32 =>
                {
                    Err(Miss::Pruned)
                }
                Some(applied) if *applied > id.sequence.0 => Err(Miss::NotYet),
                _ => Ok(MessageStatus::Pending { as_of: newest.header().height }),
            }
        };
        match self.ask(Route::Spread, question).await {
            Err(Unanswered::Pruned) => Ok(MessageStatus::Pruned),
            status => status,
        }
    }

    pub fn message_receipt_in(
        &self,
        id: MessageId,
        reply: pb::LookupReply,
    ) -> Result<Receipt, Miss> {
        let receipt = self.receipt_in(reply)?;
        let covers = matches!(&receipt.entry, Entry::Applied(applied)
            if applied.source == id.lane.source && applied.sequences.contains(&id.sequence));
        Miss::unless(covers, "another message's receipt").map(|()| receipt)
    }

    pub fn receipt_in(&self, reply: pb::LookupReply) -> Result<Receipt, Miss> {
        match reply.held() {
            pb::Held::NotYet => return Err(Miss::NotYet),
            pb::Held::Pruned => return Err(Miss::Pruned),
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

pub fn inbound(id: MessageId) -> Subject {
    Subject::Inbound(pb::LanePlace { ledger: id.lane.source.0.into(), sequence: id.sequence.0 })
}

pub async fn look_up(
    mut stub: Stub,
    subject: Subject,
    with_certificate: bool,
) -> Result<pb::LookupReply, Miss> {
    let request =
        pb::LookupRequest { subject: Some(subject), with_certificate, ..Default::default() };
    Ok(stub.lookup(request).await?.into_inner())
}
