//! A validator, and the collector that turns votes into certificates.
//!
//! The core decides, and sees no socket, clock or thread:
//! - [`Signer`] signs each final checkpoint once, within its [`Pledges`], behind a [`Journal`].
//! - [`Voting`] gets the signer what it lacks, and decides what its refusals mean.
//! - [`VoteAggregator`] turns votes into certificates, and conflicts into accusations.
//! - [`SourceAggregator`] gives each vote to the collector of its committee.
//! - [`Rotation`] agrees with the other members on each change, and keeps the [`CommitteeChain`].
//! - [`CommitteeHistory`] knows how far one source has handed over.
//!
//! The shells act: [`run`] is a validator's process, and [`follow`] gives anybody the committee's
//! certificates. [`request_aggregate`] makes one with BLS votes.
//! A [`ProposalFile`] carries a change of members from one operator to the next, and a
//! [`ProposalInbox`] from an operator to its validator.

mod aggregate;
mod collector;
mod committee_sync;
mod follower;
mod journal;
mod pledges;
mod proposal;
mod proposal_inbox;
mod roster;
mod rotation;
mod rotation_client;
mod rotation_file;
mod signer;
mod source_aggregator;
mod timing;
mod validator;
mod voting;

pub use aggregate::request_aggregate;
pub use collector::{Outcome, VoteAggregator};
pub use committee_sync::{SharedChain, read_roster};
pub use follower::{Finding, Follower, follow};
pub use journal::{
    Damage, Durable, Journal, JournalError, JournalFile, Medium, journal_length, new_journal,
};
pub use pledges::{Declined, Pledges};
pub use proposal::{ProposalError, ProposalFile};
pub use proposal_inbox::ProposalInbox;
pub use roster::CommitteeHistory;
pub use rotation::{
    Ballot, CommitteeChain, Offer, Phase, Prepared, ProposalStatus, Reply, Report, Request,
    Rotation, Synced, TrustAnchor,
};
pub use rotation_client::{ask_for_change, largest_proposal};
pub use signer::{Batch, Signer, Withheld};
pub use source_aggregator::SourceAggregator;
pub use timing::{TIMERS, Timers};
pub use validator::{Config, Error, run};
pub use voting::{SourceQuery, SourceReply, Voting, VotingOutcome, VotingStep};
