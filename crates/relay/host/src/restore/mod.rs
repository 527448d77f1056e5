//! The rules for a ledger that goes on without blocks that it has signed, and for its peers
//! (protocol.md, section 6, "After a restore").
//!
//! - A restored ledger knows each lane's [`Loss`], and its governors bring what the other ledger has
//!   recorded of it. [`Restores`] keeps that, and each inbound message is classified by it as an [`Arrival`].
//! - Every ledger keeps an [`OutcomeLog`] and an [`EraLog`] for the day on which a peer is restored.
//!
//! These rules see no account and no light client. `execution/restore.rs` carries out what they decide.

mod arrival;
mod era_log;
mod loss;
mod lost_calls;
mod lost_history;
mod lost_transfers;
mod outcome_log;

pub(crate) use arrival::Arrival;
pub use era_log::EraLog;
pub use loss::Loss;
pub(crate) use lost_calls::LostCalls;
pub use lost_history::LostSends;
pub(crate) use lost_history::{LostOutcome, Restores};
pub use lost_transfers::{EarlierLoss, LostTransfersPage};
pub use outcome_log::{KEPT_REFUSALS, OutcomeLog};
