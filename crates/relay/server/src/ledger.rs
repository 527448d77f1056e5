//! The traits through which the server sees a ledger.
//!
//! A block is *executed* when the ledger's [`Host`] has applied it, and *final* when it is durable and
//! its header is signed. Submissions are checked against the executed state, [`LiveState`]. Callers
//! are shown only what is final, [`FinalChain`].

use std::ops::Range;
use std::sync::Arc;

use tidewater_connector::{InboundLane, LedgerError};
use tidewater_host::{BlockEvents, Event, Host, RelayState, ScheduledRecovery};
use tidewater_protocol::{
    BatchWithProof, Certificate, ConsistencyProof, Encode, Genesis, Growth, Height, LaneState,
    LedgerId, LightClient, LimitOrder, Sequence, SignedHeader, Submission, VerifiedHeader,
    VerifyError,
};
use tokio::sync::{broadcast, watch};

use crate::certificate_cache::CertificateCache;
use crate::pool::SubmissionPool;
use crate::runtime::Runtime;

/// A cheap handle to a ledger's state after its last executed block. No method may wait for I/O.
pub trait LiveState: Clone + Send + Sync + 'static {
    /// Returns the network's genesis, with a register that has this ledger. Only
    /// [`RelayState::genesis`] has the ledgers that joined later. Its ring has the keys with which this
    /// ledger's replicas now sign.
    fn genesis(&self) -> &Genesis;

    /// Returns this ledger's id.
    fn id(&self) -> LedgerId;

    /// Returns the ledger's clock and worker threads.
    fn runtime(&self) -> &impl Runtime;

    /// Returns the cache of certificate checks, which the ledger also uses when it executes blocks.
    fn certificates(&self) -> &CertificateCache;

    /// Reads the relay's state. Execution may wait meanwhile, so `read` is always short.
    fn with_host<T>(&self, read: impl FnOnce(&Host) -> T) -> T;

    /// Reads the light clients. A ledger may use a recent copy, so as not to wait for a large block.
    fn with_recent_relay_state<T>(&self, read: impl Fn(&RelayState) -> T) -> T {
        self.with_host(|host| read(host.relay_state()))
    }

    /// Returns the result of [`Host::check_limit_order`], which also needs the ledger's accounts.
    fn check_limit_order(&self, order: &LimitOrder) -> Result<bool, VerifyError>;

    /// Fails if this kind of ledger never takes such a submission.
    fn check_kind(&self, _submission: &Submission) -> Result<(), VerifyError> {
        Ok(())
    }

    /// Returns the time that a block made now would have, in Unix milliseconds.
    fn next_block_time_ms(&self) -> u64;

    /// Locks the pool of verified submissions.
    fn with_pool<T>(&self, change: impl FnOnce(&mut SubmissionPool) -> T) -> T;

    /// Tells the ledger that the pool has something new for a block.
    fn on_pool_grew(&self);

    /// Tells the ledger, for its metrics, that a relayer submitted something invalid.
    fn on_invalid_submission(&self, error: &VerifyError);
}

/// A ledger's final blocks and outbound lanes.
///
/// The reads of history are called on threads that may block. A ledger that stores its trees'
/// [`Nodes`](tidewater_protocol::Nodes) answers with [`BatchWithProof::build`] and
/// [`Growth::build`].
pub trait FinalChain: LiveState {
    /// A final block.
    type Block: FinalBlock;

    /// Watches the newest final block. It is `None` until the replica has caught up.
    fn tip(&self) -> watch::Receiver<Option<Arc<Self::Block>>>;

    /// Subscribes to each new tip. Heights may jump, as after a state sync.
    fn subscribe(&self) -> broadcast::Receiver<Arc<Self::Block>>;

    /// Returns the greatest height whose header this replica may have signed.
    fn signed_height(&self) -> Height;

    /// Waits until this replica knows that, at the time of the call, no other had taken its place. A
    /// replica that is a whole quorum and can be replaced must override this.
    fn confirm_lease(&self) -> impl Future<Output = ()> + Send {
        std::future::ready(())
    }

    /// Waits until this replica has executed every block that was final at the time of the call, if
    /// another consensus than Tidewater's decides that.
    fn read_chain(&self) -> impl Future<Output = ()> + Send {
        std::future::ready(())
    }

    /// Whether that chain's node has failed, so that [`read_chain`](Self::read_chain) is not merely slow.
    fn has_lost_chain(&self) -> bool {
        false
    }

    /// How old the newest final block usually gets, if another consensus than Tidewater's decides that.
    fn finality_lag_ms(&self) -> u64 {
        0
    }

    /// The sources whose lanes that chain's contracts have stopped. No header shows a stop.
    fn stopped_lanes(&self) -> Vec<LedgerId> {
        Vec::new()
    }

    /// The time of that consensus, if its clock is behind this node's.
    fn slow_chain_time_ms(&self) -> Option<u64> {
        None
    }

    /// How many messages to `destination` this replica may still show, but can no longer promise to
    /// keep. One that prunes its own store has none.
    fn released(&self, _destination: LedgerId) -> u64 {
        0
    }

    /// Reads the signed header at `height`.
    fn header_at(&self, height: Height) -> Result<SignedHeader, LedgerError>;

    /// Gives some of this ledger's final `headers` the signatures of its current keys, or leaves them as
    /// they are if too few replicas sign.
    fn sign_again(&self, headers: Vec<&mut SignedHeader>) -> impl Future<Output = ()> + Send;

    /// Reads the first stored header at or above `height`. A ledger that does not store the headers of
    /// blocks without events must override this.
    fn header_from(&self, height: Height) -> Result<SignedHeader, LedgerError> {
        self.header_at(height)
    }

    /// Reads the events of the block at `height`. A ledger keeps them as long as the header.
    fn events_at(
        &self,
        height: Height,
    ) -> Result<BlockEvents<<Self::Block as FinalBlock>::Transaction>, LedgerError>;

    /// Reads the certificates in up to [`BLOCKS_PER_SCAN`](tidewater_connector::BLOCKS_PER_SCAN) stored
    /// blocks from `from` on, and returns the height after those. It may skip to the oldest block instead.
    fn certificates_from(&self, from: Height) -> Result<(Vec<Certificate>, Height), LedgerError>;

    /// Reads messages to `destination`, proved under the lane's root at `size`: the first of
    /// `sequences`, and as many more as fit in `max_bytes`.
    fn read_messages(
        &self,
        destination: LedgerId,
        sequences: Range<Sequence>,
        size: u64,
        max_bytes: usize,
    ) -> Result<BatchWithProof, LedgerError>;

    /// Reads how the lane to `destination` grew from size `old` to the greater size `new`.
    fn growth(&self, destination: LedgerId, old: u64, new: u64) -> Result<Growth, LedgerError>;

    /// Proves that the lane to `destination` at size `new` extends the same lane at size `old`.
    fn consistency_proof(
        &self,
        destination: LedgerId,
        old: u64,
        new: u64,
    ) -> Result<ConsistencyProof, LedgerError> {
        if old == 0 || old == new {
            return Ok(ConsistencyProof::default());
        }
        self.growth(destination, old, new)?.consistency_proof().ok_or(LedgerError::Pruned)
    }

    /// Returns whether the replica is fit to serve, for `Status`.
    fn is_ready(&self) -> bool;

    /// Returns whether the executed state is the ledger's newest, so that a result based on its
    /// cursors may be shown. That can hold without a tip, while a whole ledger waits to start.
    fn has_current_cursors(&self) -> bool;

    /// Returns whether other replicas are so far ahead that this one should grant no claims.
    fn is_lagging(&self) -> bool;

    /// Returns whether the restore check keeps the ledger from starting. It then has no tip, but must
    /// still accept evidence of a fork, and a proof of new keys.
    fn is_blocked_by_restore_check(&self) -> bool;
}

/// A final block, and what its execution did.
pub trait FinalBlock: Send + Sync + 'static {
    /// The ledger's own kind of event, which the server only hashes.
    type Transaction: Encode;

    /// Returns the block's header.
    fn header(&self) -> &VerifiedHeader;

    /// Returns the submissions in the block, whether or not they were valid.
    fn submissions(&self) -> impl Iterator<Item = &Submission>;

    /// Returns the events that the header commits to.
    fn events(&self) -> &[Event<Self::Transaction>];

    /// Returns the [`inbound_lanes`] after the block.
    fn inbound(&self) -> &[InboundLane];

    /// Returns the governance recovery that is pending after the block.
    fn scheduled_recovery(&self) -> Option<ScheduledRecovery>;
}

/// Returns the state of each inbound lane, indexed by source.
pub fn inbound_lanes(host: &Host) -> Vec<InboundLane> {
    let lane = |(source, client): (u16, &LightClient)| InboundLane {
        source: LedgerId(source),
        cursor: client.cursor(),
        era: client.era(),
        epoch: client.epoch(),
        acknowledged: client.acknowledged(),
        settled: host.relay_state().settled(LedgerId(source)),
        confirmed: host.relay_state().confirmed_from(LedgerId(source)),
        confirmed_sent: host.relay_state().prunable(LedgerId(source)),
        awaits_acknowledgement: host.is_acknowledgement_urgent(LedgerId(source)),
        awaits_confirmation: host.is_confirmation_urgent(LedgerId(source)),
        closing: host.relay_state().lane_state(LedgerId(source)) == LaneState::Closing,
        frozen: client.is_frozen(),
        paused: host.reported_pause(LedgerId(source)),
    };
    (0..).zip(host.relay_state().light_clients()).map(lane).collect()
}
