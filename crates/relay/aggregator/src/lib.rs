//! Aggregates validators' votes into certificates, and tracks the committees that cast them.
//!
//! Anybody can aggregate, because a certificate proves itself. Relayers, the gateway and the
//! commands all read votes through this crate.
//!
//! These state machines have no socket, clock or thread, so the simulation runs them too:
//! - [`VoteAggregator`] turns one committee's votes into certificates, and detects conflicts.
//! - [`SourceAggregator`] routes each vote on a source to the aggregator of its committee.
//! - [`DigestResolver`] joins votes that carry only digests with their checkpoints.
//! - [`CommitteeChain`] is the network's verified sequence of committees.
//! - [`CommitteeHistory`] is how far one source has handed over along that chain.
//!
//! These do the I/O:
//! - [`subscribe`] reads every validator's vote stream, and yields certificates and evidence.
//! - [`request_aggregate`] asks for BLS votes, and makes one aggregate certificate.
//! - [`SharedChain`] keeps a chain up to date from the sources and the validators.
//! - [`discover`] and [`follow_register`] find the ledgers and assets that were added since genesis.
//! - [`LedgerSearch`] finds those ledgers while no known ledger answers.

mod anchored_genesis;
mod batch_vote;
mod bls_certificate;
mod committee_chain;
mod committee_history;
mod committee_sync;
mod digest_resolver;
mod discovery;
mod frame_limits;
mod ledger_search;
mod offenders;
mod own_key;
pub mod rotation_client;
pub mod rotation_file;
mod rotation_messages;
mod service;
mod source_aggregator;
mod stored_changes;
mod timing;
mod vote_aggregator;
mod vote_buffer;

pub use anchored_genesis::anchored_genesis;
pub use batch_vote::{BatchVote, DigestVote};
pub use bls_certificate::{request_aggregate, request_aggregate_of};
pub use committee_chain::{CommitteeChain, TrustAnchor};
pub use committee_history::CommitteeHistory;
pub use committee_sync::{SharedChain, read_committees};
pub use digest_resolver::DigestResolver;
pub use discovery::{
    await_admission, confirm_register, discover, follow_keys, follow_register, keep_changes_in,
    load_stored_changes, rediscover, stored_admission,
};
pub use frame_limits::{FRAME_BYTES, MAX_VOTES_PER_FRAME, largest_checkpoint};
pub use ledger_search::LedgerSearch;
pub use own_key::{OwnKeyError, await_own_key};
pub use rotation_client::{Successor, ask_for_change, ask_for_successor, largest_proposal};
pub use rotation_messages::{
    MAX_PROPOSALS, Offer, PhaseVote, Prepared, ProposalStatus, Reply, Report, Request,
};
pub use service::{AggregatorEvent, SourceVotes, Subscription, subscribe, subscribe_to_votes};
pub use source_aggregator::SourceAggregator;
pub use timing::{TIMERS, Timers};
pub use vote_aggregator::{AggregationOutcome, VoteAggregator};
