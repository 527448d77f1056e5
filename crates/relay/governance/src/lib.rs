//! Pure planners for the orders that a ledger's governors sign.
//!
//! A planner takes what a command has read from the ledgers, and returns the unsigned order or the
//! reason, in a governor's words, why there is none. It does no I/O and reads no clock.

mod anchors;
mod approvals;
mod claims;
mod entries;
mod jumped;
mod order;
mod recovery;
mod resumption;
pub mod succession;
mod survey;

pub use anchors::is_sound_anchor;
pub use approvals::valid_approvals;
pub use claims::{ClosingLane, era_of_transfer, plan_pay_out};
pub use entries::{Entries, add_successors};
pub use jumped::{plan_jumped, starting_committees};
pub use order::Order;
pub use recovery::{EraState, RecoveryOutcome, recovery_to_adopt};
pub use resumption::{AppliedSuffix, RecoveredLane, plan_resumption};
pub use survey::{Holding, Survey};
