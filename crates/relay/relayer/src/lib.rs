//! The relayer, which delivers messages between ledgers and monitors validators for misbehaviour.
//!
//! A relayer is trusted for nothing. Anyone can start one from the network file, and one honest
//! relayer is enough. Its decisions are made by state machines that use no socket, clock or thread:
//! - [`DeliveryScheduler`] schedules messages, acknowledgements and handovers.
//! - [`ConfirmationPlanner`] schedules confirmations.
//! - [`Monitor`] compares certificates with a source's final headers, and makes evidence.
//! - [`EvidencePool`] holds the evidence that proves something new.
//!
//! [`run`] connects them to the network and the disk.

mod config;
mod confirmation_planner;
mod evidence_pool;
mod monitor;
mod scheduler;
mod tasks;
mod timing;

pub use config::{Config, Error};
pub use confirmation_planner::ConfirmationPlanner;
pub use evidence_pool::EvidencePool;
pub use monitor::{Detection, EvidenceInputs, EvidenceRequest, Monitor};
pub use scheduler::{Action, CHUNK_BYTES, ClaimResponse, DeliveryScheduler, ReadRequest, TICK};
pub use tasks::run;
