//! What any ledger serves to validators, relayers and monitors: the `Relay` service of `relay.proto`.
//!
//! A ledger embeds a [`tidewater_host::Host`], and shows it to this crate through two traits:
//! [`LiveState`] for its state in memory, and [`FinalChain`] for its final blocks. It then:
//!
//! 1. serves a [`RelayService`], whose [`Intake`] verifies submissions and puts them in the
//!    ledger's [`SubmissionPool`];
//! 2. fills each block from [`SubmissionPool::select`], and reports each executed block to
//!    [`SubmissionPool::on_executed`];
//! 3. runs [`submit_conflicts`] and [`submit_handover_proofs`] as background tasks;
//! 4. runs [`poll_validators`], and signs nothing until [`restore_check::Polls::check`] has passed.
//!
//! Everything outside [`rpc`] reaches clocks and threads only through [`Runtime`], so the simulation
//! runs it unchanged.

mod certificate_cache;
mod conflict_detector;
mod evidence_task;
mod handover_proofs;
mod intake;
mod ledger;
mod outcomes;
pub mod pool;
pub mod restore_check;
pub mod rpc;
mod runtime;
mod shown_proofs;
mod timing;
mod validator_poll;
mod witness;

pub use certificate_cache::CertificateCache;
pub use evidence_task::submit_conflicts;
pub use handover_proofs::submit_handover_proofs;
pub use intake::{Intake, Reputation, SubmitResult};
pub use ledger::{FinalBlock, FinalChain, LiveState, inbound_lanes};
pub use outcomes::{first_header, source_receipt};
pub use pool::SubmissionPool;
pub use rpc::RelayService;
pub use runtime::Runtime;
pub use validator_poll::{PollListener, Sockets, Validators, median_offset_ms, poll_validators};
pub use witness::{Witnesses, report_loss, testify, waiting_at};
