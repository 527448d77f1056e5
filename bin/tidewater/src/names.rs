//! The names that a command prints for ledgers, lanes, messages and transactions.
//!
//! A command deals with one network, so its register is kept for the whole process, from the moment
//! that the network is opened. Before that, and for an unknown id, the number is printed. JSON
//! output always has numbers.

use std::sync::{PoisonError, RwLock};

use tidewater_ledger_client::TransactionId;
use tidewater_protocol::{Lane, LedgerId, MessageName, Register};

static REGISTER: RwLock<Option<Register>> = RwLock::new(None);

pub fn set_register(register: &Register) {
    *REGISTER.write().unwrap_or_else(PoisonError::into_inner) = Some(register.clone());
}

pub fn register() -> Register {
    let register = REGISTER.read().unwrap_or_else(PoisonError::into_inner).clone();
    register.unwrap_or_else(|| Register::new(Default::default()))
}

pub fn ledger(id: impl Into<LedgerId>) -> String {
    register().ledger_name(id.into())
}

pub fn lane(source: impl Into<LedgerId>, destination: impl Into<LedgerId>) -> String {
    register().lane_name(Lane { source: source.into(), destination: destination.into() })
}

pub fn message(id: impl Into<MessageName>) -> String {
    register().message_name(id)
}

pub fn transaction(id: TransactionId) -> String {
    format!("{}/{}", ledger(id.ledger), id.hash)
}
