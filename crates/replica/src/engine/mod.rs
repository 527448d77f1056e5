//! The BFT engine, commonware's `simplex`, which puts the digests of blocks in order.
//!
//! Promises that all honest replicas are told of one chain of final digests, while at most f lie.
//! Assumes that it is started only when the replica may vote (see [`crate::join`]).
//! Never sees a block: making, fetching and keeping those is [`crate::order`]'s work.

mod alarm;
mod application;
mod channels;
mod journal;
mod patience;
mod seats;

use std::time::Duration;

use commonware_consensus::simplex::elector::RoundRobin;
use commonware_consensus::simplex::{self, Floor, ForwardPolicy, SkipBudget, SkipPolicy};
use commonware_consensus::types::{Epoch, ViewDelta};
use commonware_cryptography::sha256::{self, Sha256};
use commonware_parallel::Sequential;
use commonware_runtime::Handle;
use commonware_runtime::buffer::paged::{CacheRef, page_size};
use commonware_utils::{NZDuration, NZUsize};
use tidewater_proof::Digest;

use alarm::Alarm;
use application::Reports;
pub use application::{Application, Request};
pub use channels::{Channel, Inlets};
pub use journal::Journal;
use journal::Journalled;
pub use seats::{Cast, Decision, Seats};

use crate::Runtime;
use crate::node::Node;

/// One leader's turn. Views that end in a timeout have no block, so views outrun heights.
pub type View = u64;

type Leaders = RoundRobin<Sha256>;

/// The longest that a leader may keep the others waiting for its block. See also [`patience`].
pub const LEADER_TIMEOUT: Duration = Duration::from_millis(300);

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
    seats: &Seats,
    node: &Node,
    application: Application,
    start: Start,
) -> Handle<()> {
    let alarm = Alarm::new(seats, node.workers.clone());
    let config = simplex::Config {
        scheme: seats.scheme().clone(),
        elector: Leaders::default(),
        blocker: channels::NeverBlock,
        automaton: application.clone(),
        relay: application.clone(),
        reporter: Reports(application, alarm.clone()),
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
        leader_timeout: LEADER_TIMEOUT,
        certification_timeout: LEADER_TIMEOUT * 3,
        timeout_retry: LEADER_TIMEOUT / 2,
        view_retention: ViewDelta::new(8),
        skip: SkipPolicy::Enabled {
            timeout: LEADER_TIMEOUT * 7 / 2,
            budget: SkipBudget::default(),
        },
        fetch_timeout: NZDuration!(LEADER_TIMEOUT),
        fetch_retry_delay: Duration::from_millis(20),
        forward: ForwardPolicy::Disabled,
    };
    let [votes, certificates, repairs] = Channel::ALL.map(|it| channels::open(it, seats, node));
    let context = Journalled::new(context, node.journal.clone(), alarm);
    simplex::Engine::new(context, config).start(votes, certificates, repairs)
}
