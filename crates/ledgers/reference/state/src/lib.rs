//! The stand-in ledger as a pure state machine: [`LedgerState::execute`] turns a final [`Block`] into a
//! header, entries and outbound messages. It does no I/O and reads no clock.
//!
//! `docs/ledger.md` specifies its bytes and rules, and `docs/contracts.md` its contracts.

mod accounts;
mod block;
mod body;
mod books;
pub mod budget;
mod charter;
mod contracts;
mod cost;
mod entry;
mod execution;
mod ids;
pub mod limits;
pub mod netting;
mod nonces;
mod order;
mod outcome_proof;
mod paged;
mod quotas;
mod rate_limit;
mod reasons;
mod receipt;
mod signatures;
mod snapshot;
mod sponsors;
mod trail;
mod transaction;
mod trust;
mod verifier;

pub use accounts::Totals;
pub use block::{Block, Item};
pub use body::{Body, Content, MAX_DATA};
pub use books::{Account, Executed, LedgerState};
pub use charter::{LedgerConfig, SnapshotPace};
pub use contracts::{Contract, InvalidContract, MAX_CODE, MAX_FUEL, assemble, deploy_fuel};
pub use cost::{MAX_TRANSACTION_FUEL, home_cost};
pub use entry::{Applied, LedgerEvent, Outcome, Refused, Span, Verdict};
pub use execution::{BlockFuel, MAX_SUBMISSIONS};
pub use ids::{AccountId, Asset};
pub use nonces::{GAP_LIFETIME_MS, MAX_GAPS};
pub use order::{MAX_HOPS, Payload, SendRequest};
pub use outcome_proof::{
    Attester, BoundReceipt, OutcomeError, OutcomeProof, ProvenOutcome, VerifiedOutcome,
};
pub use rate_limit::RateLimiter;
pub use reasons::{ExecutionError, InvalidTransaction, MessageError};
pub use receipt::{Confirmed, Receipt, entries_head, entry_leaves};
pub use signatures::{AccountKey, FastSigningKey};
pub use snapshot::SNAPSHOT_VERSION;
pub use sponsors::Sponsors;
pub use transaction::{Action, MAX_ORDERS, MAX_TRANSACTION, Transaction};
pub use trust::{Ending, EraStart, RelayState, ScheduledRecovery};
pub use verifier::{UncachedVerifier, Verifier};
