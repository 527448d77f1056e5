//! A ledger's archive: every message that it has sent or applied, with its outcome and its proof
//! (docs/operating/archive.md).
//!
//! The archive is a client of its ledger, so no payment waits for it. It verifies what it stores, and
//! commits its cursor with its rows. Whatever was pruned before it could be read is recorded as a [`Gap`],
//! which `backfill` fills from the other copies.
//!
//! - [`run`] is the process. `blocks` follows the ledger, and `outcomes` reads the other ledgers' receipts.
//!   `webhook` posts the credits, and withdraws those that a `fork` undoes.
//! - [`Archives`] is its client. `lookup` checks what it is told of one message.

mod account_text;
mod backfill;
mod blocks;
mod client;
mod committees;
mod condition;
mod config;
mod context;
mod dates;
mod error;
mod fork;
mod freshness;
mod inbound;
mod lookup;
mod node;
mod outcomes;
mod page;
pub mod pb;
mod polling;
mod proof;
mod service;
mod statement;
mod store;
mod store_error;
mod webhook;
mod wire;

pub use account_text::{AccountError, read_account, read_account_on};
pub use client::Archives;
pub use condition::Condition;
pub use config::{Config, Webhook};
pub use dates::{Day, timestamp};
pub use error::Error;
pub use node::run;
pub use statement::{
    Bookmark, Entry, EntryOutcome, Gap, MAX_ENTRIES, Missing, Query, Statement, literal_address,
};
pub use store_error::StoreError;
pub use webhook::JsonForms;
