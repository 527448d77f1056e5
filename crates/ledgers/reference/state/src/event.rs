//! The reference ledger's events: the relay's events, and the results of transactions.

use tidewater_host::Event;
use tidewater_protocol::{Digest, Lane, MessageId, canonical};

use crate::{AccountId, ExecutionError, SequenceRange, Transaction};

/// An event in a block of the reference ledger.
pub type LedgerEvent = Event<TransactionEvent>;

/// The events of one block.
pub type LedgerEvents = tidewater_host::BlockEvents<TransactionEvent>;

/// The record of a transaction that used its nonce.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransactionEvent {
    /// The account that signed the transaction.
    pub account: AccountId,
    /// The nonce that it used.
    pub nonce: u64,
    /// The transaction's id.
    pub id: Digest,
    /// The transaction's result.
    pub result: TransactionResult,
}

canonical!(struct TransactionEvent { account, nonce, id, result });

/// The result of a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransactionResult {
    /// All its messages were sent. There is one range for each destination, in ascending order.
    Accepted(Vec<SequenceRange>),
    /// A contract was deployed with this number.
    Deployed(AccountId),
    /// An account was opened with this number.
    Opened(AccountId),
    /// The contract with this number was removed.
    Removed(AccountId),
    /// The transaction had no effect, and its nonce cannot be used again.
    Failed(ExecutionError),
}

canonical!(enum TransactionResult {
    0 => Accepted(spans), 1 => Deployed(contract), 2 => Opened(account), 3 => Failed(why),
    4 => Removed(contract)
});

impl TransactionResult {
    /// The id of each request's message, if this is the result that accepted `transaction`.
    pub fn messages(&self, transaction: &Transaction) -> Vec<MessageId> {
        let Self::Accepted(spans) = self else { return Vec::new() };
        let mut spans = spans.clone();
        let ids = transaction.requests().iter().filter_map(|request| {
            let span = spans.iter_mut().find(|span| span.destination == request.destination)?;
            let sequence = span.sequences.start;
            span.sequences.start = sequence.next();
            let lane = Lane { source: transaction.ledger(), destination: request.destination };
            Some(MessageId { lane, sequence })
        });
        ids.collect()
    }
}
