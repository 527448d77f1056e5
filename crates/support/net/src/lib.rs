//! What Tidewater's processes say to each other, and how they find and recognise one another.
//!
//! - Who is who: [`Network`], [`NodeName`], [`Contact`], [`keyfile`].
//! - Calling: [`Dialer`], [`Channel`], [`resume()`], [`SendQueue`].
//! - Answering: [`serve()`], within [`Limits`]; [`Metrics`] for the operator.

mod caller_hint;
mod channel;
mod codec;
mod credit;
mod dialer;
pub mod durable_file;
mod gcra;
pub mod keyfile;
mod metrics;
mod name;
mod network;
mod queue;
mod reply_body;
mod resume;
mod runtime_thread;
mod serve;
mod silence;
pub mod stored;
mod tls;
mod turns;
pub mod versioned_toml;

pub use async_trait::async_trait;
pub use channel::Channel;
pub use codec::{Codec, MAX_ITEMS};
pub use credit::Credit;
pub use dialer::{Dialer, Proxy};
pub use gcra::Gcra;
pub use metrics::{Counter, Gauge, Labelled, Metrics};
pub use name::{BadName, Contact, NodeName};
pub use network::{
    Description, InitialLimits, LedgerEntry, Network, NetworkError, Parameters, ReplicaEntry,
    ValidatorEntry,
};
pub use queue::SendQueue;
pub use reply_body::MAX_FRAME;
pub use resume::{REOPEN, Resumed, resume};
pub use runtime_thread::{RuntimeThread, run_on};
pub use serve::{
    Access, Caller, Charge, CpuShare, Limits, Listing, MAX_MESSAGE, PublicAccess, Quota, Ration,
    Runtimes, listen, serve, serve_on,
};
pub use tonic;
pub use turns::Turns;
