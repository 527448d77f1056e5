//! The connection to the ledger's other replicas: broadcasts, requests, and each peer's last
//! status.
//!
//! Links authenticate the sender, and may lose any message. One peer's claim is only a hint, while
//! a claim by f + 1 peers holds for at least one honest replica.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use commonware_runtime::Clock;
use parking_lot::Mutex;
use tidewater_ledger_rpc::Class;
use tidewater_ledger_state::Block;
use tidewater_protocol::{Encode, Era, Height, faults, quorum};
use tidewater_server::median_offset_ms;
use tokio::sync::oneshot;

use crate::p2p::message::{Frame, PeerRequest, PeerResponse, Status};
use crate::timing::TIMERS;
use crate::view::ViewEnd;

/// The largest proposal that may share a write with a vote, and so delay it.
const MAX_PASSENGER: usize = 64 << 10;

/// Clock differences below this are treated as measurement noise.
const NOISE_MS: u64 = 20;

/// The outbound links to the ledger's other replicas, over real sockets or in a simulation.
pub trait Links: Send + Sync + 'static {
    /// Sends an encoded message without blocking. The message may be lost.
    fn send(&self, peer: u16, class: Class, frame: Bytes);

    /// Removes this message from the send queues in which it still waits.
    fn withdraw(&self, _frame: &Bytes) {}

    /// A test hook that may alter each block before this replica proposes it.
    fn before_proposing(&self, _block: &mut Block, _parent_time_ms: u64) {}
}

/// A peer's newest status, with its clock offset and round-trip time.
#[derive(Clone)]
pub struct PeerStatus {
    pub status: Status,
    pub ahead_ms: i64,
    pub round_trip: Duration,
}

#[derive(Default)]
struct PeerState {
    next_request_id: u64,
    pending: BTreeMap<(u16, u64), oneshot::Sender<PeerResponse>>,
    statuses: BTreeMap<u16, PeerStatus>,
    /// The round trips of the peers that answer only after the timeout.
    late_round_trips: BTreeMap<u16, Duration>,
    /// The peers that have answered a status request, or let one time out.
    polled: BTreeSet<u16>,
    /// This replica's encoded proposal for the current view.
    proposal: Option<Bytes>,
}

#[derive(Clone)]
pub struct Peers {
    links: Arc<dyn Links>,
    me: u16,
    replicas: u16,
    state: Arc<Mutex<PeerState>>,
}

impl Peers {
    /// Request ids start at the random `first_request_id`, so that a response to this replica's
    /// previous run is not mistaken for a new one.
    pub fn new(links: Arc<dyn Links>, me: u16, replicas: u16, first_request_id: u64) -> Self {
        let state = PeerState { next_request_id: first_request_id, ..PeerState::default() };
        Self { links, me, replicas, state: Arc::new(Mutex::new(state)) }
    }

    pub fn me(&self) -> u16 {
        self.me
    }

    pub fn others(&self) -> impl Iterator<Item = u16> + Clone + use<> {
        let (me, replicas) = (self.me, self.replicas);
        (me + 1..replicas).chain(0..me)
    }

    /// How often a voting replica looks at its peers' statuses. Without peers that is only housekeeping.
    pub fn review_interval(&self) -> Duration {
        self.others().next().map_or(2 * TIMERS.maintenance_interval, |_| TIMERS.status_poll)
    }

    pub fn faults(&self) -> usize {
        faults(self.replicas.into())
    }

    pub fn quorum(&self) -> usize {
        quorum(self.replicas.into())
    }

    pub fn send(&self, to: impl IntoIterator<Item = u16>, frame: &Frame) {
        let (class, bytes) = (frame.class(), frame.to_bytes());
        for peer in to.into_iter().filter(|&peer| peer != self.me) {
            self.links.send(peer, class, bytes.clone());
        }
    }

    pub fn broadcast(&self, frame: &Frame) {
        self.send(self.others(), frame);
    }

    pub fn before_proposing(&self, block: &mut Block, parent_time_ms: u64) {
        self.links.before_proposing(block, parent_time_ms);
    }

    /// Broadcasts a proposal. A small one shares a write with the leader's vote, which follows at
    /// once.
    pub fn broadcast_proposal(&self, frame: &Frame) {
        let bytes = frame.to_bytes();
        let class = if bytes.len() <= MAX_PASSENGER { Class::Passenger } else { frame.class() };
        self.others().for_each(|peer| self.links.send(peer, class, bytes.clone()));
        self.state.lock().proposal = Some(bytes);
    }

    /// Withdraws this replica's unsent proposal if its view failed, so that it cannot delay the
    /// next one.
    pub fn on_view_end(&self, end: ViewEnd) {
        let proposal = self.state.lock().proposal.take();
        if let (Some(proposal), ViewEnd::NoBlock) = (proposal, end) {
            self.links.withdraw(&proposal);
        }
    }

    pub async fn ask(
        &self,
        clock: &impl Clock,
        peer: u16,
        request: PeerRequest,
        timeout: Duration,
    ) -> Option<PeerResponse> {
        clock.timeout(timeout, self.request(peer, request)).await.ok()?.ok()
    }

    /// Sends a request. Its response may never come.
    pub fn request(&self, peer: u16, request: PeerRequest) -> oneshot::Receiver<PeerResponse> {
        let (reply, response) = oneshot::channel();
        let number = {
            let mut state = self.state.lock();
            let number = state.next_request_id.wrapping_add(1);
            state.next_request_id = number;
            state.pending.retain(|_, reply| !reply.is_closed());
            state.pending.insert((peer, number), reply);
            number
        };
        self.send([peer], &Frame::Request(number, request));
        response
    }

    pub fn on_response(&self, peer: u16, number: u64, response: PeerResponse) {
        if let Some(reply) = self.state.lock().pending.remove(&(peer, number)) {
            let _ = reply.send(response);
        }
    }

    /// Records a peer's status, or with `None` that the peer did not respond.
    pub fn record_status(&self, peer: u16, status: Option<PeerStatus>) {
        let mut state = self.state.lock();
        state.polled.insert(peer);
        if status.is_some() {
            state.late_round_trips.remove(&peer);
        }
        match status {
            Some(status) => state.statuses.insert(peer, status),
            None => state.statuses.remove(&peer),
        };
    }

    /// Records the round trip of a status that came after its timeout, or with `None` that it never came.
    pub fn record_late_status(&self, peer: u16, round_trip: Option<Duration>) {
        let mut state = self.state.lock();
        match round_trip.filter(|_| !state.statuses.contains_key(&peer)) {
            Some(round_trip) => state.late_round_trips.insert(peer, round_trip),
            None => state.late_round_trips.remove(&peer),
        };
    }

    /// Whether a peer answered the newest status request that has ended.
    pub fn is_responsive(&self, peer: u16) -> bool {
        self.state.lock().statuses.contains_key(&peer)
    }

    /// The newest status of each responsive peer.
    pub fn statuses(&self) -> Vec<(u16, Status)> {
        self.state.lock().statuses.iter().map(|(&peer, it)| (peer, it.status.clone())).collect()
    }

    /// The (f + 1)th greatest value among the peers' statuses, which at least one honest peer has
    /// reached.
    pub fn vouched<T: Ord>(&self, value: impl Fn(&Status) -> T) -> Option<T> {
        let mut values: Vec<T> =
            self.state.lock().statuses.values().map(|h| value(&h.status)).collect();
        values.sort_unstable();
        values.into_iter().rev().nth(self.faults())
    }

    /// The height up to which f + 1 peers say that an earlier release's rules apply. This replica must
    /// execute none of those blocks (ledger.md, "Upgrades").
    pub fn upgraded_at(&self) -> Height {
        self.vouched(|status| status.upgraded_at).unwrap_or_default()
    }

    /// Whether enough peers have been heard for [`Self::has_abandoned`]: f + 1 that list the same
    /// eras, or else all that will answer.
    pub fn knows_eras(&self) -> bool {
        let state = self.state.lock();
        let lists = state.statuses.values().map(|it| &it.status.era_starts);
        state.polled.len() == self.others().count()
            || lists
                .clone()
                .any(|list| lists.clone().filter(|it| *it == list).count() > self.faults())
    }

    /// Whether f + 1 peers say that a later era than `era` has begun at or below `height`. A block
    /// there belongs to a lost history, although its finality proof is valid.
    pub fn has_abandoned(&self, era: Era, height: Height) -> bool {
        let ends_it = |&(later, first): &(Era, Height)| later > era && first <= height;
        self.vouched(|status| status.era_starts.iter().any(ends_it)) == Some(true)
    }

    /// The newest voting era in which f + 1 peers have executed a block.
    pub fn voting_era(&self) -> Era {
        self.vouched(|status| status.voting_era).unwrap_or_default()
    }

    /// The round-trip time to the slowest of the peers that are needed for a quorum, among those
    /// that respond, even if late.
    pub fn round_trip(&self) -> Duration {
        let state = self.state.lock();
        let timely = state.statuses.values().map(|it| &it.round_trip);
        let mut times = Vec::from_iter(timely.chain(state.late_round_trips.values()).copied());
        times.sort_unstable();
        times.into_iter().take(self.quorum() - 1).next_back().unwrap_or_default()
    }

    /// How far the median of the replicas' clocks is ahead of this machine's, counting this replica
    /// as `own_ms` ahead. A replica with a wrong clock thus builds and accepts the same blocks as
    /// the others.
    pub fn ahead_ms(&self, own_ms: i64) -> i64 {
        let state = self.state.lock();
        // A reading of a clock may be wrong by half its round trip.
        let exact = state.statuses.values().filter(|it| it.round_trip <= TIMERS.status_timeout);
        let ahead = exact.map(|it| it.ahead_ms).chain([own_ms]).collect();
        let median = median_offset_ms(ahead, self.replicas.into());
        median.filter(|median| median.abs_diff(own_ms) > NOISE_MS).unwrap_or(own_ms)
    }
}
