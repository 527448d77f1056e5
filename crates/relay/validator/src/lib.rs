//! A validator: it verifies each source's final headers, signs their checkpoints and serves the votes.
//!
//! These state machines have no socket, clock or thread, so the simulation runs them too:
//! - [`Signer`] applies the protocol's signing rules, and batches the checkpoints that pass.
//! - [`VoteLog`] is the write-ahead log, which must sync a batch before its votes are released.
//! - [`Voting`] fetches the proofs and handovers that the signer needs for one checkpoint.
//! - [`Rotation`] runs the agreement on the next committee.
//!
//! [`run`] is the validator's process. A [`ProposalFile`] carries a committee change from one
//! operator to the next, and a [`ProposalInbox`] carries it from an operator to its validator.

mod log_record;
mod process;
mod proposal_file;
mod proposal_inbox;
mod rotation;
mod round;
mod signer;
mod timing;
mod vote_log;
mod voting;

pub use process::{Config, Error, run};
pub use proposal_file::{ProposalError, ProposalFile};
pub use proposal_inbox::ProposalInbox;
pub use rotation::{DurableRotation, Phase, Rotation};
pub use signer::{Batch, Signer, UnsyncedVotes};
pub use tidewater_wal::{Damage, Durable, WalStorage};
pub use timing::{TIMERS, Timers};
pub use vote_log::{ConvertedLog, VoteLog, VoteLogError, VoteLogFile, new_vote_log};
pub use voting::{SourceQuery, SourceReply, Voting, VotingOutcome, VotingStep};
