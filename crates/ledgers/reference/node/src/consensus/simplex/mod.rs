//! The BFT engine, commonware's `simplex`, which puts the digests of blocks in order.
//!
//! Promises that all honest replicas are told of one chain of final digests, while at most f lie.
//! Assumes that it is started only when the replica may vote (see [`crate::sync::rejoin`]).
//! Never sees a block: making, fetching and keeping those is [`crate::consensus::driver`]'s work.

mod application;
mod channels;
mod clock;
mod leaders;
mod signing_scheme;
mod wal;

use std::sync::Arc;
use std::time::Duration;

use commonware_consensus::simplex::{self, Floor, ForwardPolicy, SkipBudget, SkipPolicy};
use commonware_consensus::types::{Epoch, ViewDelta};
use commonware_cryptography::sha256;
use commonware_parallel::Sequential;
use commonware_runtime::Handle;
use commonware_runtime::buffer::paged::{CacheRef, page_size};
use commonware_utils::{NZDuration, NZUsize};
use tidewater_protocol::Digest;

use application::Reports;
pub use application::{Application, Request};
pub use channels::{Channel, Inlets};
pub use clock::EngineClock;
use leaders::Leaders;
pub use leaders::leader_of;
pub use signing_scheme::{Cast, Decision, SigningScheme, claimed_view};
pub use wal::ConsensusWal;
use wal::WalContext;

use crate::Runtime;
use crate::node::Node;

/// The slot for one block. A view may end without one, so views outrun heights.
pub type View = u64;

/// A vote for a block may leave unsynced if the disk holds a view at most this far before it.
/// The rules for restarting depend on it, so a release may lower it only with a new log version.
pub const UNSYNCED_VIEWS: View = 1;

/// Where the engine begins, unless its journal has come further.
pub enum Start {
    /// At the digest that the ledger's first block names as its parent.
    Genesis(Digest),
    /// After a final block. The engine votes in no view up to that block's.
    After(Decision),
}

/// Starts voting, until the handle is aborted or the calling task ends. Its thread waits for syncs.
pub fn start(
    context: impl Runtime,
    seats: &SigningScheme,
    node: &Arc<Node>,
    application: Application,
    start: Start,
) -> Handle<()> {
    let timing = &node.timing;
    let config = simplex::Config {
        scheme: seats.scheme().clone(),
        elector: Leaders::new(seats),
        blocker: channels::NeverBlock,
        automaton: application.clone(),
        relay: application.clone(),
        reporter: Reports(application, node.clone()),
        track_historical_votes: false,
        strategy: Sequential,
        partition: "votes".into(),
        mailbox_size: NZUsize!(1024),
        epoch: Epoch::zero(),
        floor: match start {
            Start::Genesis(digest) => Floor::Genesis(sha256::Digest(digest.0)),
            Start::After(decision) => Floor::Finalized(decision.into_finalization()),
        },
        replay_buffer: NZUsize!(4096),
        write_buffer: NZUsize!(4096),
        page_cache: CacheRef::new(page_size(256), NZUsize!(64)),
        // Both are longer than the pacemaker's, which ends a view by advancing the engine's clock.
        leader_timeout: timing.engine_timeout() * 2 / 3,
        certification_timeout: timing.engine_timeout(),
        timeout_retry: timing.vote_retry,
        view_retention: ViewDelta::new(8),
        // Lets a leader resign at once. The engine also skips a leader that was silent while its clock
        // was advanced twice, so a dead one costs nothing when another takes its place among the skipped.
        skip: SkipPolicy::Enabled {
            timeout: timing.engine_timeout() * 2,
            budget: SkipBudget::default(),
        },
        fetch_timeout: NZDuration!(timing.fetch_timeout),
        fetch_retry_delay: Duration::from_millis(20),
        forward: ForwardPolicy::Disabled,
    };
    let [votes, certificates, repairs] = Channel::ALL.map(|it| channels::open(it, seats, node));
    let context = WalContext::new(context, node.journal.clone(), node.engine_clock.clone());
    simplex::Engine::new(context, config).start(votes, certificates, repairs)
}
