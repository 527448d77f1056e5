//! The courier, and the monitor of conflicts. A relayer has no keys and is trusted for nothing: anyone
//! can start one from the network's description, and one honest one is enough.
//!
//! The core decides, and sees no socket, clock or thread:
//! - [`DeliveryScheduler`] carries messages, acknowledgements and handovers.
//! - [`Monitor`] compares what is certified with what is final, and makes evidence.
//! - [`Dossier`] keeps the evidence that says something new.
//!
//! The shell acts: [`run`] is a relayer's process.

mod courier;
mod dossier;
mod monitor;
mod shell;
mod timing;

pub use courier::{CHUNK_BYTES, DeliveryScheduler, Errand, Grant, Reading, TICK};
pub use dossier::Dossier;
pub use monitor::{Detection, EvidenceInputs, EvidenceRequest, Monitor};
pub use shell::{Config, Error, run};
