//! The HTTP gateway and the web explorer, and the read-only view of a network behind them.
//!
//! An [`Observer`] reads the network's [`Health`] and a message's [`Status`], for the commands and
//! for [`serve`] alike. Nothing runs in the background, and readings are cached briefly: an
//! unwatched network is asked nothing, and many readers cost as much as one.

mod aggregate_proof;
mod body;
mod cache;
mod diagnosis;
mod evidence;
mod evidence_summary;
mod freeze;
mod header_cache;
mod health;
mod http;
mod lanes;
mod limits;
mod observer;
mod outcome;
mod receipts;
mod recovery;
mod replica_problems;
mod status;
mod time_series;
mod timeline;
mod transaction;
mod validator_status;
mod vote_count;

pub use body::{Contents, Kind, MessageBody};
pub use diagnosis::{Cause, Waiting};
pub use evidence::RecordedEvidence;
pub use evidence_summary::{EvidenceSummary, Guilty};
pub use freeze::Freeze;
pub use health::{Health, ValidatorHealth};
pub use http::serve;
pub use lanes::{LaneHealth, Lanes, LedgerHealth};
pub use limits::{AssetLimits, LaneLimits, Limits, Paused};
pub use observer::Observer;
pub use receipts::{MessageReceipt, RefusedMessage, Reply, Span, TransactionReceipt};
pub use recovery::PendingRecovery;
pub use replica_problems::ReplicaCondition;
pub use status::Status;
pub use timeline::{Clock, Stage, Step};
pub use transaction::TransactionStatus;
