//! The courier, and the monitor of conflicts. A relayer has no keys and is trusted for nothing: anyone
//! can start one from the network's description, and one honest one is enough.
//!
//! The core decides, and sees no socket, clock or thread:
//! - [`DeliveryScheduler`] carries messages, acknowledgements and handovers.
//! - [`Monitor`] compares what is certified with what is final, and makes evidence.
//! - [`EvidencePool`] keeps the evidence that says something new.
//!
//! The shell acts: [`run`] is a relayer's process.

mod evidence_pool;
mod monitor;
mod scheduler;
mod tasks;
mod timing;

pub use evidence_pool::EvidencePool;
pub use monitor::{Detection, EvidenceInputs, EvidenceRequest, Monitor};
pub use scheduler::{Action, CHUNK_BYTES, ClaimResponse, DeliveryScheduler, ReadRequest, TICK};
pub use tasks::{Config, Error, run};
