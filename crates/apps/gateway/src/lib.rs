//! The HTTP gateway and the web explorer, and the read-only view of a network behind them.
//!
//! An [`Observer`] reads the network's [`Health`] and a message's [`Status`], for the commands and
//! for [`serve`] alike. A ledger is followed only while callers use it, and readings are cached
//! briefly: an unwatched network is asked nothing, and many readers cost as much as one.

mod account_names;
mod body;
mod evidence_summary;
mod http;
mod lists;
mod observer;
mod receipts;
mod statement;
#[cfg(test)]
mod test_receipts;

pub use account_names::explain_unknown_name;
pub use body::{Contents, Kind, MessageBody};
pub use evidence_summary::{EvidenceSummary, Guilty};
pub use http::{Audience, Token, serve};
use lists::abridged;
pub use lists::comma_separated;
pub use observer::Observer;
pub use observer::archives::ArchiveHealth;
pub use observer::diagnosis::{Cause, Waiting};
pub use observer::drain::Pace;
pub use observer::evidence::RecordedEvidence;
pub use observer::freeze::Freeze;
pub use observer::gone::Gone;
pub use observer::health::{Health, OutgoingCommittee, ValidatorHealth};
pub use observer::lanes::{LaneHealth, Lanes, LedgerHealth};
pub use observer::limits::{AssetLimits, LaneLimits, Limits, Paused, RefusedRead};
pub use observer::one_host::OneHostLedger;
pub use observer::reach::Reach;
pub use observer::recovery::PendingRecovery;
pub use observer::replica_problems::ReplicaCondition;
pub use observer::status::{SourceOutcome, Status};
pub use observer::timeline::{Clock, Stage, Step};
pub use observer::traffic::{InboundTraffic, lanes_of, most_urgent};
pub use observer::transaction::TransactionStatus;
pub use observer::verdict::{Finding, Severity, Verdict};
pub use receipts::{MessageReceipt, RefusedMessage, Reply, Span, TransactionReceipt};
pub use statement::{CSV_HEADER, JSON_FORMS, StatementGap, StatementPage, StatementRow, text_cell};
