//! The reference ledger as a pure state machine: [`LedgerState::execute`] turns a final [`Block`]
//! into a header, events and outbound messages. It does no I/O and reads no clock.
//!
//! This crate has the accounts, transactions and contracts. The relay's rules are in
//! [`tidewater_host`], whose types are re-exported where this crate's interface uses them.
//! `docs/reference/ledger.md` specifies the ledger's bytes and rules, and `docs/building/contracts.md` its contracts.

mod account_names;
mod accounts;
mod application;
mod block;
mod config;
mod contracts;
mod error;
mod event;
pub mod netting;
mod nonces;
mod opening;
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
mod successor;
mod transaction;
mod verifier;

pub use account_names::AccountNames;
pub use accounts::{Totals, is_funded};
pub use block::{Block, Item};
pub use config::{LedgerConfig, SnapshotInterval};
pub use contracts::{Contract, InvalidContract, MAX_CODE, assemble, deploy_fuel};
pub use error::{ExecutionError, InvalidTransaction};
pub use event::{LedgerEvent, LedgerEvents, TransactionEvent, TransactionResult};
pub use nonces::restored_era_of;
pub use nonces::{GAP_LIFETIME_MS, MAX_GAPS};
pub use opening::{CarriedAccount, Opening, SUSPENSE_ACCOUNT};
pub use outcome_proof::{
    Attester, BoundReceipt, OutcomeError, OutcomeProof, ProvenOutcome, VerifiedOutcome,
};
pub use rate_limit::RateLimiter;
pub use receipt::{Receipt, VerifiedReceipt};
pub use signatures::FastSigningKey;
pub use snapshot::{READABLE_SNAPSHOTS, SNAPSHOT_VERSION, snapshot_upgraded_at};
pub use sponsors::Sponsors;
pub use state::{Account, ExecutedBlock, LedgerState};
pub use tidewater_host::{
    AccountAddress, AccountId, Applied, AssetId, BackupSummary, BlockFuel, Body, Content,
    EpochChange, EraEnd, EraLog, EraStart, EventSalt, Extent, InvalidSend, LaneEras, LeafRun,
    MAX_DATA, MAX_FUEL, MAX_HOPS, MAX_SUBMISSIONS, MessageError, MessageFailure, Outcome,
    OutcomeLog, Payload, RelayState, ScheduledRecovery, SendRequest, SequenceRange, Settled,
    SourceReceipt, Stamp, StorageUsage, UncachedVerifier, VerifiedSourceReceipt, Verifier, budget,
    limits, settlement_position,
};
pub use tidewater_host::{Event, LaneExcerpt, LanePosition, UNFINISHED_RESTORE, lane_position};
pub use transaction::{
    AccountKey, Action, MAX_SEND_REQUESTS, MAX_TRANSACTION, MAX_TRANSACTION_FUEL, Transaction,
    local_cost,
};
pub use verifier::TransactionVerifier;
