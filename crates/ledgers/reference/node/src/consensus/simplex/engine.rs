//! Configures and starts commonware's Simplex engine.

use std::time::Duration;

use commonware_consensus::simplex::{self, Floor, ForwardPolicy, SkipBudget, SkipPolicy};
use commonware_consensus::types::{Epoch, ViewDelta};
use commonware_cryptography::sha256;
use commonware_parallel::Sequential;
use commonware_runtime::buffer::paged::{CacheRef, page_size};
use commonware_utils::{NZDuration, NZUsize};
use tidewater_protocol::{Digest, Era};

use super::application::ActivityReporter;
use super::channels::{self, InboundQueues};
use super::clock::EngineClock;
use super::leaders::Leaders;
use super::signing_scheme::{Decision, SigningScheme};
use super::violations::Violations;
use super::vote_filter::VoteFilter;
use super::wal::{ConsensusWal, WalContext, partition_of};
use crate::p2p::message::Channel;
use crate::runtime::Runtime;
use crate::timing::Timing;
use crate::view::voting_era;

/// Where the engine starts, unless its write-ahead log is further ahead.
pub enum Start {
    /// The engine starts at the digest that the ledger's first block names as its parent.
    Genesis(Digest),
    /// The engine starts after a decided block, and votes in no view up to that block's.
    After(Decision),
}

impl Start {
    pub fn era(&self) -> Era {
        match self {
            Self::Genesis(_) => Era(0),
            Self::After(decision) => voting_era(decision.view()),
        }
    }
}

/// All that the engine needs, held until this replica may vote.
#[derive(Clone)]
pub struct Engine {
    pub scheme: SigningScheme,
    pub wal: ConsensusWal,
    pub inbound: InboundQueues,
    pub clock: EngineClock,
    pub reporter: ActivityReporter,
    pub timing: Timing,
}

impl Engine {
    /// Votes until the engine fails or this future is dropped. Syncs block the thread.
    pub async fn run(self, context: impl Runtime, start: Start, filter: VoteFilter) {
        let Self { scheme, wal, inbound, clock, reporter, timing } = self;
        let peers = reporter.peers.clone();
        let violations = Violations::new(reporter.clock.clone());
        let config = simplex::Config {
            scheme: scheme.scheme().clone(),
            elector: Leaders::new(&scheme),
            blocker: violations.clone(),
            automaton: reporter.application.clone(),
            relay: reporter.application.clone(),
            reporter,
            track_historical_votes: false,
            strategy: Sequential,
            partition: partition_of(start.era()),
            mailbox_size: NZUsize!(1024),
            epoch: Epoch::new(start.era().0),
            floor: match start {
                Start::Genesis(digest) => Floor::Genesis(sha256::Digest(digest.0)),
                Start::After(decision) => Floor::Finalized(decision.into_finalization()),
            },
            replay_buffer: NZUsize!(4096),
            write_buffer: NZUsize!(4096),
            page_cache: CacheRef::new(page_size(256), NZUsize!(64)),
            // Both timeouts exceed the pacemaker's, which ends a view by advancing the engine's
            // clock.
            leader_timeout: timing.engine_timeout() * 2 / 3,
            certification_timeout: timing.engine_timeout(),
            timeout_retry: timing.vote_retry,
            view_retention: ViewDelta::new(8),
            // This lets a leader skip its own view at once. The engine also skips a leader that was
            // silent during two clock jumps, so a dead leader costs nothing after it leaves the
            // pacemaker's list.
            skip: SkipPolicy::Enabled {
                timeout: timing.engine_timeout() * 2,
                budget: SkipBudget::default(),
            },
            fetch_timeout: NZDuration!(timing.fetch_timeout),
            fetch_retry_delay: Duration::from_millis(20),
            forward: ForwardPolicy::Disabled,
        };
        let [votes, certificates, repairs] =
            [Channel::Votes, Channel::Certificates, Channel::Repairs].map(|it| {
                channels::open(
                    it,
                    &scheme,
                    peers.clone(),
                    wal.clone(),
                    &filter,
                    &violations,
                    &inbound,
                )
            });
        let (context, _guard) = WalContext::new(context, wal, clock);
        _ = simplex::Engine::new(context, config).start(votes, certificates, repairs).await;
    }
}
