//! Pure planners for the orders that a ledger's governors sign.
//!
//! A planner takes what a command has read from the ledgers, and returns the unsigned order or the
//! reason, in a governor's words, why there is none. It does no I/O and reads no clock.

mod anchors;
mod approvals;
mod claims;
mod coverage;
mod debited_again;
mod drafts;
mod entries;
mod jumped;
mod lost_history;
mod lost_sends;
mod lost_transfers;
mod older_refusals;
mod order;
mod reconciliation;
mod recovery;
mod resumption;
mod statement;
pub mod succession;
mod survey;

pub use anchors::is_sound_anchor;
pub use approvals::valid_approvals;
pub use claims::{ClosingLane, plan_pay_out};
pub use coverage::{Coverage, coverage};
pub use debited_again::DebitedAgain;
pub use entries::{Entries, add_successors};
pub use jumped::{plan_jumped, starting_committees};
pub use lost_history::{LostHistory, LostHistoryScan};
pub use lost_sends::{LostInBlock, LostLane};
pub use lost_transfers::{add_statement, check_eras, plan_credits, plan_debits, undebited};
pub use older_refusals::OlderRefusals;
pub use order::Order;
pub use reconciliation::{
    PlannedReconciliation, ReconciliationError, ReconciliationInput, plan_reconciliation,
    reconciliation_submissions,
};
pub use recovery::{EraState, RecoveryOutcome, recovery_to_adopt};
pub use resumption::{AppliedSuffix, RecoveredLane, plan_resumption};
pub use statement::{StatedPayment, Statement};
pub use survey::{Holding, Standing, Survey};
