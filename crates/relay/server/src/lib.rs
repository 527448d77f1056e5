//! What any ledger serves to validators, relayers and monitors: the `Relay` service of `relay.proto`.
//!
//! A ledger embeds a [`tidewater_host::Host`], and shows it to this crate through two traits:
//! [`LiveState`] for its state in memory, and [`FinalChain`] for its final blocks. It then:
//!
//! 1. serves a [`RelayService`], whose [`Intake`] verifies submissions and puts them in the
//!    ledger's [`SubmissionPool`];
//! 2. fills each block from [`SubmissionPool::select`], and reports each executed block to
//!    [`SubmissionPool::on_executed`];
//! 3. runs [`submit_conflicts`], [`submit_handover_proofs`], [`submit_close_pages`] and
//!    [`audit_checkpoints`] as background tasks;
//! 4. runs [`poll_validators`], and signs nothing until [`restore_check::Polls::check`] has passed;
//! 5. starts again when [`await_new_keys`] returns.
//!
//! Everything outside [`rpc`] and the audit reaches clocks and threads only through [`Runtime`], so the
//! simulation runs it unchanged.

mod audit;
mod certificate_cache;
mod close_pages;
mod conflict_detector;
mod contacts;
pub mod copy_check;
mod departed;
mod evidence_task;
mod fork;
mod handover_proofs;
mod intake;
mod ledger;
mod outcomes;
mod own_keys;
pub mod pool;
pub mod restore_check;
pub mod rpc;
mod runtime;
mod shown_proofs;
mod signed_sizes;
mod timing;
mod unchecked;
mod validator_poll;
mod witness;

pub use audit::audit_checkpoints;
pub use certificate_cache::CertificateCache;
pub use close_pages::submit_close_pages;
pub use contacts::known_nodes;
pub use evidence_task::submit_conflicts;
pub use handover_proofs::submit_handover_proofs;
pub use intake::{Intake, Reputation, SubmitResult};
pub use ledger::{FinalBlock, FinalChain, LiveState, inbound_lanes};
pub use outcomes::{first_header, first_header_within, source_receipt};
pub use own_keys::await_new_keys;
pub use pool::SubmissionPool;
pub use rpc::RelayService;
pub use runtime::Runtime;
pub use signed_sizes::NeededSizes;
pub use validator_poll::{PollListener, Sockets, Validators, median_offset_ms, poll_validators};
pub use witness::{Witnesses, report_loss, testify};
