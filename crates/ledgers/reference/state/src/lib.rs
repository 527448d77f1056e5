//! The reference ledger as a pure state machine: [`LedgerState::execute`] turns a final [`Block`]
//! into a header, events and outbound messages. It does no I/O and reads no clock.
//!
//! This crate has the accounts, transactions and contracts. The relay's rules are in
//! [`tidewater_host`], whose types are re-exported where this crate's interface uses them.
//! `docs/ledger.md` specifies the ledger's bytes and rules, and `docs/contracts.md` its contracts.

mod accounts;
mod application;
mod block;
mod config;
mod contracts;
mod cost;
mod error;
mod event;
pub mod netting;
mod nonces;
mod outcome_proof;
mod paged;
mod quotas;
mod rate_limit;
mod receipt;
mod signatures;
mod snapshot;
mod snapshot_schedule;
mod sponsors;
mod state;
mod transaction;
mod verifier;

pub use accounts::Totals;
pub use block::{Block, Item};
pub use config::{LedgerConfig, SnapshotPace};
pub use contracts::{Contract, InvalidContract, MAX_CODE, assemble, deploy_fuel};
pub use cost::{MAX_TRANSACTION_FUEL, home_cost};
pub use error::{ExecutionError, InvalidTransaction};
pub use event::{LedgerEvent, TransactionEvent, Verdict};
pub use nonces::{GAP_LIFETIME_MS, MAX_GAPS};
pub use outcome_proof::{
    Attester, BoundReceipt, OutcomeError, OutcomeProof, ProvenOutcome, VerifiedOutcome,
};
pub use rate_limit::RateLimiter;
pub use receipt::{Confirmed, Receipt};
pub use signatures::{AccountKey, FastSigningKey};
pub use snapshot::SNAPSHOT_VERSION;
pub use sponsors::Sponsors;
pub use state::{Account, Executed, LedgerState};
pub use tidewater_host::{
    AccountId, Applied, Asset, BlockFuel, Body, Content, Ending, EraStart, InvalidSend, MAX_DATA,
    MAX_FUEL, MAX_HOPS, MAX_SUBMISSIONS, MessageError, Outcome, Payload, Refused, RelayState,
    ScheduledRecovery, SendRequest, Span, UncachedVerifier, Verifier, budget, entries_head,
    entry_leaves, limits,
};
pub use transaction::{Action, MAX_ORDERS, MAX_TRANSACTION, Transaction};
pub use verifier::TransactionVerifier;
