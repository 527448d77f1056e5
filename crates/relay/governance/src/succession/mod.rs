//! Plans the opening balances of a ledger's successor (docs/operating/succession.md).
//!
//! A ledger that has lost every current copy has ended. Its newest copy gives the balances at some past
//! height. Its peers have closed their lanes, so their records of what happened since are final.
//!
//! - Each asset's total follows from the peers' positions alone, which are never pruned.
//! - Messages only say whose the difference is. Each has at most one entry.
//! - Whatever no message explains, and whatever no account can hold, is a line of the suspense account.

mod advice;
mod books;
mod earlier;
mod file;
mod lanes;
mod pay_outs;
mod plan;
mod records;
mod stand_in;

pub use advice::{Advice, Reason as AdviceReason};
pub use earlier::EarlierSuccession;
pub use file::{
    Account, Entry, EntryKind, LanePosition, LaneStatement, LeftOut, MadePayment, RefusedReturn,
    Succession, SuspenseCause, SuspenseLine, Total, Unsent, Witness,
};
pub use pay_outs::{ClaimEvent, paid_back};
pub use plan::{Plan, Waiting, plan_succession};
pub use records::{AppliedPayments, Books, EndedCopy, LaneEnd, Payment, Peer, PeerRecords};
