//! The owner's agent: it makes any [`Connector`](tidewater_connector::api::Connector) a ledger of the
//! network, which signs its headers with one key.
//!
//! The agent embeds a [`tidewater_host::Host`] and serves it through [`tidewater_server`]. Each block
//! is one *step*, which is one transaction of the connector:
//!
//! 1. `sequencer` chooses the step's input, and `effects` finds what the ledger must apply;
//! 2. the connector stores the input, applies the effects, and takes waiting sends;
//! 3. `state` executes the block from the input and the connector's result;
//! 4. the agent syncs the step to its `journal`, and signs the header. The next step stores what the block produced.
//!
//! The state is a deterministic replay of the stored inputs and results, so a crash, a lost reply and
//! a takeover by a standby all recover in the same way: `process` starts a new session.
//! docs/operating/agent.md is the operator's guide, and journal/decisions/agent.md gives the reasons.

mod accounts;
mod adopted_records;
mod alerts;
mod asset_names;
mod backlogs;
mod backoff;
mod config;
mod cursor_index;
mod effects;
mod ended;
mod error;
mod finality_lag;
mod history;
pub mod hooks;
mod journal;
mod last_signed;
mod ledger;
mod listener_lock;
mod metrics;
mod node;
mod outbox;
mod outcomes;
mod process;
mod proof;
mod proof_pages;
mod recent_records;
mod records;
mod refusal;
mod replay;
mod replay_error;
mod restore;
mod retention;
mod returns;
pub mod sealer;
mod seals;
mod second_copy;
mod selection;
mod sends;
mod sequencer;
mod slow_lanes;
mod snapshot;
mod spare_shares;
mod standby;
mod state;
mod step_size;
mod stored_history;
mod upgrade;
mod usage;
mod watchdog;

pub use config::Config;
pub use ended::EndedStore;
pub use error::AgentError;
pub use journal::{JournalSummary, inspect_journal};
pub use node::host_config;
pub use process::{check_upgrade, run};
pub use refusal::quoted;
pub use replay::{ReplayOptions, SendFate, open_gate, replay};
pub use replay_error::ReplayError;
pub use upgrade::CheckedAgent;
