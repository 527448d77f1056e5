//! The relay's state machine, which every ledger embeds. It does no I/O and reads no clock.
//!
//! A [`Host`] holds the light clients, the ledger's committees, the evidence log, the outbound
//! lanes, the budgets and the caps. The ledger holds the accounts, and implements [`Ledger`] to
//! give each inbound message its effect. For each block, the ledger:
//!
//! 1. calls [`Host::begin_block`];
//! 2. passes what relayers submitted to [`BlockExecution::apply`];
//! 3. passes its users' messages to [`BlockExecution::admit`] and [`BlockExecution::send`];
//! 4. calls [`BlockExecution::finish`], which returns the header, the events and the new messages;
//! 5. stores those and its own changes atomically, and only then signs the header. It also stores
//!    a [`HostSnapshot`], unless it can replay the block.
//!
//! `examples/memory_ledger` is a complete embedding, and the tests run on it.
//!
//! The rules are in `docs/reference/protocol.md` (sections 6 to 8), `docs/operating/limits.md` and `docs/reference/ledger.md`.

mod account_id;
mod block_events;
mod body;
pub mod budget;
mod config;
mod earlier_restore;
mod error;
mod event;
mod execution;
mod flow_control;
mod host;
mod lane_excerpt;
mod lane_log;
mod lane_position;
mod ledger;
pub mod limits;
mod parsed_batch;
mod relay_state;
mod send_request;
mod size_retention;
mod snapshot;
mod source_receipt;
mod stamp;
mod trail;
mod urgency;
mod verifier;

pub use account_id::AccountId;
pub use block_events::{BlockEvents, EventSalt};
pub use body::{Body, Content, MAX_DATA, MAX_FUEL};
pub use config::HostConfig;
pub use earlier_restore::is_part_of_restore;
pub use error::{InvalidSend, MessageError, SendError};
pub use event::{Applied, Event, MessageFailure, Outcome, SequenceRange, Settled};
pub use execution::{BlockExecution, BlockFuel, BlockOutput, MAX_SUBMISSIONS, SendPermit};
pub use execution::{RecordError, RecordedBlock, RecordedDelivery, Route};
pub use host::Host;
pub use lane_excerpt::{ExcerptEvent, LaneExcerpt};
pub use lane_log::{LaneLog, Logged, Mark};
pub use lane_position::{LanePosition, lane_position};
pub use ledger::{Call, CallOutput, Ledger, Outgoing, Recipient};
pub use parsed_batch::{Credit, PREFETCH_MESSAGES, ParsedBatch};
pub use relay_state::{
    BackupSummary, EpochChange, EraEnd, EraLog, EraStart, History, KEPT_REFUSALS, LaneEras,
    LeafRun, OutcomeLog, RelayState, ScheduledRecovery, UNFINISHED_RESTORE, settlement_position,
};
pub use send_request::{Costs, MAX_HOPS, Payload, SendRequest, send_costs};
pub use size_retention::{Extent, StorageUsage};
pub use snapshot::HostSnapshot;
pub use source_receipt::{SourceReceipt, SourceReceiptError, VerifiedSourceReceipt};
pub use stamp::Stamp;
pub use tidewater_protocol::{AccountAddress, AssetId};
pub use verifier::{UncachedVerifier, Verifier};
