//! The argument of `status` and `proof`: a message id or a transaction id.

use tidewater_ledger_client::TransactionId;
use tidewater_protocol::MessageId;

#[derive(Clone, Copy)]
pub enum QueryTarget {
    Message(MessageId),
    Transaction(TransactionId),
}

impl QueryTarget {
    pub fn parse(text: &str) -> Result<Self, &'static str> {
        let target = text.parse().map(Self::Message).ok();
        let target = target.or_else(|| text.parse().map(Self::Transaction).ok());
        target.ok_or("a message is written like 0/1/17, and a transaction as LEDGER/HASH, with 64 hex digits")
    }
}
