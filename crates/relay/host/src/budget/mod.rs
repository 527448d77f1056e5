//! Message costs and lane budgets (ledger.md, "Budgets").
//!
//! A destination's governors set the [`Budget`] of each source. Both ends price a message with
//! [`MessageCost::new`]. The source stays within the budget with a [`Limiter`], which shares it
//! among sponsors, and stops at a full [`Backlog`]. The destination checks this with a [`Meter`],
//! which allows everything that those two can admit. So only a dishonest source is ever paused.
//!
//! A sponsor is any number by which the embedding ledger groups its senders.

mod backlog;
mod cost;
mod fair_queue;
mod first_budget;
mod limiter;
mod meter;
mod window;

pub(crate) use backlog::BACKLOG_CHUNKS;
pub use backlog::{BACKLOG_S, Backlog};
pub(crate) use cost::MESSAGE_BYTES;
pub use cost::{Cost, MessageCost, REPLY_BYTE_FUEL, Response};
pub use first_budget::first_budget;
pub use limiter::{Limit, Limiter, OverLimit};
pub use meter::Meter;
pub use tidewater_protocol::Budget;
pub(crate) use window::Window;
