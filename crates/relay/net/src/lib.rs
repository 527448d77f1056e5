//! The transport under all of Tidewater's services: gRPC over TLS that is pinned to identity keys,
//! with limits on every caller. It also reads and writes the files that nodes have in common.
//!
//! - Identities and files: [`Network`], [`NodeName`], [`Contact`], [`keyfile`], [`versioned_toml`].
//! - Clients: [`Dialer`], [`Channel`], [`reconnect()`], [`SendQueue`], [`SharedRequests`].
//! - Servers: [`serve()`], [`serve_http1`], [`Limits`], [`Quota`], [`ReadPolicy`], and [`Metrics`] for the operator.
//! - Rate limits: [`Gcra`], [`CpuPool`], [`CpuShare`], [`CpuThrottle`], [`FairGate`], [`QueueLimit`].

mod caller_hint;
mod channel;
pub mod checksummed_file;
mod codec;
mod cpu_share;
mod cpu_throttle;
mod dialer;
mod disk_share;
mod endpoint;
mod fair_gate;
mod framing;
mod gcra;
mod gone_ledgers;
mod happy_eyeballs;
mod idle_timeout;
mod keep_alive;
mod key_search;
pub mod keyfile;
mod locator;
mod metrics;
mod network;
mod network_file;
mod network_growth;
mod node_name;
mod parameters;
mod queue_limit;
mod read_ahead;
mod read_policy;
mod reconnect;
mod reply_body;
mod resolver;
mod route;
mod running_time;
mod runtime_thread;
mod send_queue;
mod serve;
mod shard;
mod shared_message;
mod short_polls;
mod stated_rules;
mod tls;
mod traffic;
pub mod versioned_toml;

pub use async_trait::async_trait;
pub use channel::Channel;
pub use codec::{Codec, MAX_ITEMS};
pub use cpu_share::{CpuPool, CpuShare, cpu_timed};
pub use cpu_throttle::CpuThrottle;
pub use dialer::{Dialer, Proxy};
pub use disk_share::default_keep_bytes;
pub use endpoint::Endpoint;
pub use fair_gate::FairGate;
pub use framing::{MAX_FRAME, MAX_MESSAGE};
pub use gcra::Gcra;
pub use locator::Locator;
pub use metrics::{Counter, DROPPED_LOG_LINES, Gauge, Labelled, Metrics};
pub use network::{Network, NetworkError};
pub use network_file::{ArchiveEntry, LedgerEntry, NetworkFile, ReplicaEntry, ValidatorEntry};
pub use network_growth::committee_of;
pub use node_name::{Contact, InvalidNodeName, NodeName};
pub use parameters::{InitialLimits, Parameters};
pub use queue_limit::QueueLimit;
pub use read_policy::{LedgerAccess, ReadPolicy, Rights, Scope};
pub use reconnect::{RECONNECT_INTERVAL, StreamEvent, reconnect};
pub use running_time::running_time;
pub use runtime_thread::{RuntimeThread, run_on};
pub use send_queue::SendQueue;
pub use serve::{
    Access, Allowance, Caller, Charge, Limits, Listing, PublicAccess, Quota, Runtimes, listen,
    serve, serve_http1, serve_on,
};
pub use shard::Shard;
pub use shared_message::{SharedMessage, SharedRequests};
pub use stated_rules::stated_rules;
pub use tidewater_durable_file as durable_file;
pub use tonic;
