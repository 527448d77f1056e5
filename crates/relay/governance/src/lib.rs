//! Pure planners for the orders that a ledger's governors sign.
//!
//! A planner takes what a command has read from the ledgers, and returns the unsigned order or the
//! reason, in a governor's words, why there is none. It does no I/O and reads no clock.

mod lost_transfers;
mod statement;

pub use lost_transfers::{add_statement, plan_credits, plan_debits};
pub use statement::{StatedPayment, Statement};
