//! A network as people see it: why a message is stuck, the HTTP API, and the explorer.
//!
//! An [`Observer`] reads the network's [`Health`] and a message's [`Status`], for the command line
//! and for [`serve`] alike. Nothing runs in the background: a network that nobody looks at is asked
//! nothing, and any number of onlookers cost as much as one.

mod aggregate_proof;
mod body;
mod chain;
mod charge;
mod conditions;
mod evidence;
mod freeze;
mod health;
mod history;
mod http;
mod lanes;
mod limits;
mod observer;
mod receipts;
mod recent;
mod recovery;
mod roll;
mod settlement;
mod status;
mod timeline;
mod transaction;
mod votes;
mod waiting;

pub use body::{Contents, Kind, MessageBody};
pub use charge::{Charge, Guilty};
pub use conditions::ReplicaCondition;
pub use evidence::Record;
pub use freeze::Freeze;
pub use health::{Health, ValidatorHealth};
pub use http::serve;
pub use lanes::{LaneHealth, Lanes, LedgerHealth};
pub use limits::{AssetLimits, LaneLimits, Limits, Paused};
pub use observer::Observer;
pub use receipts::{MessageReceipt, RefusedMessage, Reply, Span, TransactionReceipt};
pub use recovery::PendingRecovery;
pub use status::Status;
pub use timeline::{Clock, Stage, Step};
pub use transaction::TransactionStatus;
pub use waiting::{Cause, Waiting};
