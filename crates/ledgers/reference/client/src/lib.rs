//! The Rust SDK for the reference ledger.
//!
//! It trusts no single replica. Every answer is proven, or follows from the rules of
//! [`Quorums`](tidewater_connector::replicas::Quorums), or is "cannot tell".
//!
//! - [`Client`] sends one transaction at a time, and reads state and receipts.
//! - [`Wallet`] signs one account's transactions.
//! - [`Session`] sends many transactions concurrently. [`Client::send`] is built on it.
//!
//! This is `examples/send_payment.rs`:
//!
//! ```no_run
#![doc = include_str!("../examples/send_payment.rs")]
//! ```

mod account_names;
mod adoption_receipt;
mod blocks;
mod client;
mod differences;
mod displacement;
mod era_starts;
mod error;
mod fate;
mod forks;
mod history;
mod lane_blocks;
mod lane_diff;
mod limits;
mod lookup;
mod naming;
mod non_delivery;
mod nonces;
mod origin;
mod outcome;
mod peer_records;
mod proof_file;
mod pruning;
mod reading_start;
mod reads;
mod resolver;
mod salt;
mod session;
mod transaction_id;
mod wallet;

pub use account_names::{Books, Names};
pub use blocks::FinalBlock;
pub use client::{Accepted, Client};
pub use differences::{Difference, Differences, Unlisted, Worth};
pub use displacement::Resolution;
pub use error::Error;
pub use forks::Forks;
pub use history::WholeBlock;
pub use lane_diff::{DiffScope, LaneDiff};
pub use lookup::MessageStatus;
pub use naming::{check_proof_is_of, era_shown_by};
pub use non_delivery::ClosedTransfer;
pub use proof_file::LedgerProof;
pub use reads::{Notice, NoticeCursor, NoticePage};
pub use resolver::{RecentHeaders, RecentRecords, Resolver, SourceCheck};
pub use salt::Salt;
pub use session::{Busy, Event, Events, Session, SessionOptions};
pub use transaction_id::TransactionId;
pub use wallet::{Wallet, new_key};
