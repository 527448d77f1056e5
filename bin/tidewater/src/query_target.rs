//! The argument of `status` and `proof`: a message id or a transaction id.

use anyhow::{Context, Result};
use tidewater_ledger_client::TransactionId;
use tidewater_protocol::{MessageName, Register};

#[derive(Clone, Copy)]
pub enum QueryTarget {
    Message(MessageName),
    Transaction(TransactionId),
}

impl QueryTarget {
    pub fn parse(text: &str, register: &Register) -> Result<Self> {
        Ok(match text.matches('/').count() {
            2 => Self::Message(register.parse_message(text)?),
            _ => Self::Transaction(parse_transaction(text, register)?),
        })
    }
}

pub fn parse_transaction(text: &str, register: &Register) -> Result<TransactionId> {
    let parts = text.split_once('/').and_then(|(ledger, hash)| Some((ledger, hash.parse().ok()?)));
    let (ledger, hash) = parts.context(
        "a message is written like london/frankfurt/17, and a transaction as LEDGER/HASH, with 64 hex digits",
    )?;
    Ok(TransactionId { ledger: register.parse_ledger(ledger)?, hash })
}
