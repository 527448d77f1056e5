//! A network as people see it: why a message is stuck, the HTTP API, and the explorer.
//!
//! An [`Observer`] reads the network's [`Health`] and a message's [`Status`], for the command line
//! and for [`serve`] alike. Nothing runs in the background: a network that nobody looks at is asked
//! nothing, and any number of onlookers cost as much as one.

mod body;
mod chain;
mod charges;
mod health;
mod history;
mod http;
mod observer;
mod receipts;
mod recent;
mod roll;
mod status;
mod waiting;

pub use body::{Kind, MessageBody};
pub use health::{Health, LaneHealth, LedgerHealth, ValidatorHealth};
pub use http::serve;
pub use observer::Observer;
pub use receipts::{MessageReceipt, Refusal, Reply};
pub use status::{Stage, Status, Step};
pub use waiting::{Cause, Waiting};
