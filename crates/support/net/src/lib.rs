//! What Tidewater's processes say to each other, and how they find and recognise one another.
//!
//! - Who is who: [`Network`], [`NodeName`], [`Contact`], [`keyfile`].
//! - What is said: [`pb`], and a ledger of any kind as a [`Source`] and a [`Destination`].
//! - Calling: [`Dialer`], [`Channel`], [`resume()`], [`SendQueue`], [`Mesh`].
//! - Answering: [`serve()`], within [`Limits`]; [`Metrics`] for the operator.

mod caller_hint;
mod channel;
mod codec;
mod credit;
mod destination;
mod dialer;
pub mod keyfile;
mod mesh;
mod metrics;
mod name;
mod network;
pub mod pb;
mod queue;
mod reply_body;
mod resume;
mod runtime_thread;
mod serve;
mod silence;
mod source;
pub mod stored;
mod tls;
mod turns;
pub mod versioned_toml;

pub use async_trait::async_trait;
pub use channel::Channel;
pub use codec::MAX_ITEMS;
pub use credit::Credit;
pub use destination::{
    Destination, HANDOVERS_PER_PAGE, Inbound, InboundLane, LARGE_DELIVERY, SubmitResult,
};
pub use dialer::{Dialer, Proxy};
pub use mesh::{Class, MAX_FRAME, Mesh, MeshInlet};
pub use metrics::{Counter, Gauge, Labelled, Metrics};
pub use name::{BadName, Contact, NodeName};
pub use network::{
    Description, InitialLimits, LedgerEntry, Network, NetworkError, Parameters, ReplicaEntry,
    ValidatorEntry,
};
pub use queue::SendQueue;
pub use resume::{REOPEN, Resumed, resume};
pub use runtime_thread::{RuntimeThread, run_on};
pub use serve::{
    Access, Caller, Charge, CpuShare, Limits, Listing, MAX_MESSAGE, PublicAccess, Quota, Ration,
    Runtimes, listen, serve, serve_on,
};
pub use source::{
    AwaitedHandover, CheckpointUpdate, EPOCHS_PER_READ, Handovers, LedgerError, Source,
    chosen_sources,
};
pub use tonic;
pub use turns::Turns;
