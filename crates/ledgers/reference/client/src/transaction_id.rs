//! A transaction's id, which includes its ledger. Only that ledger can answer for the transaction,
//! since any other could sign an event with the same hash.

use std::{fmt, str::FromStr};

use crate::lookup::about;
use tidewater_ledger_rpc::pb::{LookupRequest, lookup_request::Subject};
use tidewater_ledger_state::{LedgerEvent, Receipt, Transaction, TransactionEvent};
use tidewater_protocol::{Digest, Encode, LedgerId, ParseError};

/// A transaction's id, written `LEDGER/HASH`. A precision in a format string shortens the hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransactionId {
    /// The ledger that holds the sender's account.
    pub ledger: LedgerId,
    /// The SHA-256 of the transaction's bytes.
    pub hash: Digest,
}

impl TransactionId {
    /// Returns a transaction's id.
    pub fn of(transaction: &Transaction) -> Self {
        Self { ledger: transaction.ledger(), hash: transaction.id() }
    }

    /// Returns the id in a receipt, if it is the receipt of a transaction.
    pub fn in_receipt(receipt: &Receipt) -> Option<Self> {
        let LedgerEvent::Transaction(TransactionEvent { id: hash, .. }) = receipt.event else {
            return None;
        };
        Some(Self { ledger: receipt.signed_header.header.ledger, hash })
    }

    /// Builds the lookup request. With `with_arrival`, a replica also reports when the transaction
    /// reached it, which costs it more.
    pub(crate) fn lookup(self, with_arrival: bool) -> LookupRequest {
        LookupRequest { with_arrival, ..about(Subject::TransactionId(self.hash.to_bytes())) }
    }
}

impl fmt::Display for TransactionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/", self.ledger)?;
        self.hash.fmt(f)
    }
}

impl FromStr for TransactionId {
    type Err = ParseError;
    fn from_str(text: &str) -> Result<Self, ParseError> {
        let id = text.split_once('/').and_then(|(ledger, hash)| {
            Some(Self { ledger: ledger.parse().ok()?, hash: hash.parse().ok()? })
        });
        id.ok_or(ParseError("a ledger's number, a slash and 64 hex digits"))
    }
}
