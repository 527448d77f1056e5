//! A transaction's id, which names its ledger. Only that ledger can answer for it: any other could
//! put the same hash into an entry of its own, and sign that.

use std::{fmt, str::FromStr};

use crate::lookup::about;
use tidewater_ledger_rpc::pb::{LookupRequest, lookup_request::Subject};
use tidewater_ledger_state::{LedgerEvent, Receipt, Transaction, TransactionEvent};
use tidewater_protocol::{Digest, Encode, LedgerId, ParseError};

/// Written `LEDGER/HASH`. A precision in a format shortens the hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransactionId {
    /// The ledger that holds its account.
    pub ledger: LedgerId,
    /// The SHA-256 of its bytes, which identifies it within that ledger.
    pub hash: Digest,
}

impl TransactionId {
    /// That of a transaction.
    pub fn of(transaction: &Transaction) -> Self {
        Self { ledger: transaction.ledger(), hash: transaction.id() }
    }

    /// The transaction that a receipt answers for, if it is a transaction's.
    pub fn in_receipt(receipt: &Receipt) -> Option<Self> {
        let LedgerEvent::Transaction(TransactionEvent { id: hash, .. }) = receipt.event else {
            return None;
        };
        Some(Self { ledger: receipt.signed_header.header.ledger, hash })
    }

    /// `with_arrival` costs a replica more, and has it also say whether the transaction waits there.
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
