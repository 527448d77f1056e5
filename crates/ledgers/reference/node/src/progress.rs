//! How far this replica has come: the newest dispatched, executed and sealed blocks, and the state
//! of its rejoin after a restart.
//!
//! A block is *decided* when consensus finalizes it, *dispatched* when the executor has been given
//! it, *executed* when its effects are on disk, and *sealed* when a quorum has signed its header.
//! Clients see only sealed blocks, and never a lower height than before a restart.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_connector::InboundLane;
use tidewater_ledger_state::{Block, ExecutedBlock, LedgerState, ScheduledRecovery};
use tidewater_protocol::{Digest, Era, Header, Height, LedgerId, VerifiedHeader};
use tidewater_server::restore_check::Finality;
use tokio::sync::{Notify, broadcast, watch};

use crate::view::View;

/// A replica stops voting while more than this many dispatched blocks are not yet sealed.
pub const MAX_LAG: u64 = 8;

/// A replica tries for this many blocks to have an operator's word recorded. Its peers refuse that only if
/// they have gone on by a proof.
const BLOCKS_TO_RECORD_WORD: u64 = 64;

/// The fields of a block that its child is checked against.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockRef {
    pub digest: Digest,
    pub height: Height,
    pub time_ms: u64,
}

impl BlockRef {
    pub fn of_header(header: &Header) -> Self {
        Self { digest: header.block, height: header.height, time_ms: header.time_ms }
    }

    pub fn is_parent_of(&self, block: &Block) -> bool {
        block.parent == self.digest
            && self.height.0.checked_add(1) == Some(block.height.0)
            && block.time_ms >= self.time_ms
    }
}

/// A sealed block: one that a quorum has executed, synced and signed.
#[derive(Debug)]
pub struct SealedBlock {
    /// The header, with its verified finality proof.
    pub finality: VerifiedHeader,
    /// The block.
    pub block: Arc<Block>,
    /// The results of executing the block.
    pub executed: ExecutedBlock,
    /// The state of each inbound lane after the block.
    pub inbound: Vec<InboundLane>,
    /// The governance recovery that is scheduled after the block, if any.
    pub scheduled_recovery: Option<ScheduledRecovery>,
}

/// Why a replica that has caught up with its peers still refuses to restart the ledger.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RestartRefusal {
    /// Too few validators have confirmed that the replica's data is current.
    AwaitsValidators,
    /// Too many validators have lost their votes, and these ledgers have not said what they accepted.
    AwaitsLedgers(Vec<LedgerId>),
    /// The ledger once finalized this header, and no running replica has it.
    Restored(Finality),
    /// Too few replicas have their own store or log of votes to show that no final block is lost.
    /// See [`Replica::vouch`](crate::Replica::vouch).
    Unproven,
    /// The same, and no quorum of validators has answered from its own logs, so no word would count.
    Unprovable,
    /// The replica has lost its log of votes, and the others decide no block without it. See
    /// [`Replica::vote_without_log`](crate::Replica::vote_without_log).
    LostVotes,
}

impl RestartRefusal {
    /// Whether nobody knows of a later block, and yet nothing shows that there is none.
    pub fn is_for_want_of_proof(&self) -> bool {
        matches!(self, Self::Unproven | Self::Unprovable)
    }
}

/// Notifications that wake the consensus driver.
#[derive(Default)]
pub struct Wakeups {
    /// Something has happened that the driver should always look at.
    pub work: Notify,
    /// A block was executed or sealed. The driver listens only while it waits for that.
    pub progress: Notify,
    /// The mempool has a new transaction. Only an idle leader listens.
    pub transaction: Notify,
}

/// The limits on voting that a replica accepts when it rejoins consensus.
#[derive(Clone, Copy, Default)]
pub struct VotingLimits {
    /// The replica neither proposes nor notarizes up to this view: its previous run may have.
    pub abstains_through: View,
    /// The voting era of the replica's engine.
    pub voting_era: Era,
    /// The view of a block that the replica voted to finalize, and that its store lacked at the start.
    pub lost_view: Option<View>,
}

pub struct Progress {
    executed: watch::Sender<BlockRef>,
    tip: watch::Sender<Option<Arc<SealedBlock>>>,
    sealed: broadcast::Sender<Arc<SealedBlock>>,
    wakeups: Arc<Wakeups>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    dispatched: Height,
    executed_view: View,
    sealed: Height,
    newest_sealed: Option<Arc<SealedBlock>>,
    /// This replica's recovery nonce, until it votes. See [`crate::sync::rejoin`].
    nonce: Option<u64>,
    /// The view of the first executed block that carries `nonce`.
    nonce_view: Option<View>,
    /// Each rejoining peer's recovery nonce, and whether an executed block has carried it.
    peer_nonces: BTreeMap<u16, (u64, bool)>,
    /// The newest decided view and executed height when this replica began to vote.
    joined_at: (View, Height),
    limits: VotingLimits,
    refusal: Option<RestartRefusal>,
    operators_word: Option<Vec<u16>>,
    /// The height that an operator has called the ledger's newest, until a block records that word.
    vouched_height: Option<Height>,
    /// The height of the last word that an executed block has recorded.
    recorded_word: Option<Height>,
    is_ledger_stalled: bool,
    may_testify: bool,
    has_current_store: bool,
    /// Each era after the first, with its first height.
    era_starts: Vec<(Era, Height)>,
}

fn era_starts(state: &LedgerState) -> Vec<(Era, Height)> {
    state.relay_state().recoveries().iter().map(|it| it.header.position()).collect()
}

impl State {
    fn era(&self) -> Era {
        self.era_starts.last().map_or(Era(0), |(era, _)| *era)
    }

    fn may_publish(&self, sealed: &SealedBlock) -> bool {
        let (view, height) = self.joined_at;
        self.nonce.is_none() && sealed.block.view >= view && sealed.block.height >= height
    }
}

impl Progress {
    /// The progress of a replica that starts from `state`, whose last block is of `executed_view`.
    pub fn new(
        state: &LedgerState,
        executed_view: View,
        nonce: u64,
        wakeups: Arc<Wakeups>,
    ) -> Self {
        let (header, era_starts) = (state.header(), era_starts(state));
        let (sealed, nonce) = (header.height, Some(nonce));
        Self {
            executed: watch::Sender::new(BlockRef::of_header(header)),
            tip: watch::Sender::new(None),
            sealed: broadcast::Sender::new(32),
            wakeups,
            state: Mutex::new(State {
                sealed,
                executed_view,
                nonce,
                era_starts,
                ..State::default()
            }),
        }
    }

    pub fn dispatched_height(&self) -> Height {
        self.state.lock().dispatched
    }

    /// The newest block whose effects are on disk.
    pub fn executed(&self) -> BlockRef {
        *self.executed.borrow()
    }

    pub fn executed_view(&self) -> View {
        self.state.lock().executed_view
    }

    pub fn sealed_height(&self) -> Height {
        self.state.lock().sealed
    }

    /// The newest block that clients may see, or `None` until this replica has caught up.
    pub fn tip(&self) -> watch::Receiver<Option<Arc<SealedBlock>>> {
        self.tip.subscribe()
    }

    /// Every new tip, in order.
    pub fn subscribe(&self) -> broadcast::Receiver<Arc<SealedBlock>> {
        self.sealed.subscribe()
    }

    pub fn own_nonce(&self) -> Option<u64> {
        self.state.lock().nonce
    }

    pub fn own_nonce_view(&self) -> Option<View> {
        self.state.lock().nonce_view
    }

    /// The recovery nonces that this replica's next block should carry.
    pub fn pending_nonces(&self, limit: usize) -> Vec<u64> {
        let state = self.state.lock();
        let pending = state.peer_nonces.values().filter(|(_, is_executed)| !is_executed);
        pending.map(|(nonce, _)| *nonce).take(limit).collect()
    }

    pub fn is_voting(&self) -> bool {
        self.own_nonce().is_none()
    }

    pub fn voting_limits(&self) -> VotingLimits {
        self.state.lock().limits
    }

    /// Whether this replica votes, and has yet to get back a block that it once voted to finalize.
    pub fn lacks_voted_block(&self) -> bool {
        let state = self.state.lock();
        state.limits.lost_view > Some(state.executed_view)
    }

    /// The era and the height of the newest executed block.
    pub fn position(&self) -> (Era, Height) {
        let state = self.state.lock();
        (state.era(), self.executed().height)
    }

    /// The newest eras of the executed chain, each with its first height.
    pub fn era_starts(&self, limit: usize) -> Vec<(Era, Height)> {
        self.state.lock().era_starts.iter().rev().take(limit).copied().collect()
    }

    pub fn refusal(&self) -> Option<RestartRefusal> {
        self.state.lock().refusal.clone()
    }

    /// Records why this replica refuses to restart the ledger, and returns the previous reason.
    pub fn replace_refusal(&self, refusal: Option<RestartRefusal>) -> Option<RestartRefusal> {
        std::mem::replace(&mut self.state.lock().refusal, refusal)
    }

    pub fn give_operators_word(&self, faulty: Vec<u16>) {
        self.state.lock().operators_word = Some(faulty);
    }

    /// The peers to ignore, if the operator has told this replica to vote without its log since the
    /// last call.
    pub fn take_operators_word(&self) -> Option<Vec<u16>> {
        self.state.lock().operators_word.take()
    }

    /// The height that an operator has called the ledger's newest, while no block has recorded that word.
    pub fn vouched_height(&self) -> Option<Height> {
        self.state.lock().vouched_height
    }

    /// Takes a word, unless a block has recorded it meanwhile.
    pub fn set_vouched_height(&self, height: Option<Height>) {
        let mut state = self.state.lock();
        state.vouched_height = height.filter(|_| height != state.recorded_word);
    }

    pub fn has_recorded_word(&self, height: Height) -> bool {
        self.state.lock().recorded_word == Some(height)
    }

    /// Whether this replica has no tip yet, but has all that its peers have, and nothing has been
    /// decided for a while.
    pub fn is_ledger_stalled(&self) -> bool {
        self.state.lock().is_ledger_stalled
    }

    pub fn set_ledger_stalled(&self, is_stalled: bool) {
        self.state.lock().is_ledger_stalled = is_stalled;
    }

    /// Whether this replica would know of anything that its ledger has accepted from another: it has a
    /// tip, or would start were it not for its own witnesses.
    pub fn may_testify(&self) -> bool {
        let has_tip = self.tip.borrow().is_some();
        has_tip || self.state.lock().may_testify
    }

    pub fn set_may_testify(&self, may_testify: bool) {
        self.state.lock().may_testify = may_testify;
    }

    /// Whether this replica's store holds every block that it has ever signed.
    pub fn has_current_store(&self) -> bool {
        self.state.lock().has_current_store
    }

    pub fn set_current_store(&self, is_current: bool) {
        self.state.lock().has_current_store = is_current;
    }

    /// Records the nonce in a peer's status request. A peer that votes sends none.
    pub fn on_peer_nonce(&self, peer: u16, nonce: Option<u64>) {
        let nonces = &mut self.state.lock().peer_nonces;
        match nonce {
            None => drop(nonces.remove(&peer)),
            Some(nonce) if nonces.get(&peer).is_none_or(|(known, _)| *known != nonce) => {
                nonces.insert(peer, (nonce, false));
                self.wakeups.work.notify_one();
            }
            Some(_) => {}
        }
    }

    pub fn on_dispatched(&self, height: Height) {
        self.state.lock().dispatched = height;
    }

    pub fn on_executed(&self, header: &Header, block: &Block) {
        let mut state = self.state.lock();
        if state.nonce.is_some_and(|own| block.recovery_nonces.contains(&own)) {
            state.nonce_view.get_or_insert(block.view);
        }
        state.executed_view = block.view;
        // A block that turns up before this replica votes shows that the word was false, or is spent.
        let is_spent = block.word.is_some() || state.nonce.is_some();
        state.recorded_word = block.word.or(state.recorded_word);
        state
            .vouched_height
            .take_if(|it| is_spent || header.height.0 > it.0 + BLOCKS_TO_RECORD_WORD);
        if header.era > state.era() {
            state.era_starts.push(header.position());
        }
        for (nonce, is_executed) in state.peer_nonces.values_mut() {
            *is_executed |= block.recovery_nonces.contains(nonce);
        }
        self.executed.send_replace(BlockRef::of_header(header));
        self.wakeups.progress.notify_one();
    }

    pub fn on_sealed(&self, sealed: SealedBlock) {
        let (sealed, mut state) = (Arc::new(sealed), self.state.lock());
        state.sealed = sealed.block.height;
        state.newest_sealed = Some(sealed.clone());
        if state.may_publish(&sealed) {
            (state.is_ledger_stalled, state.may_testify) = (false, false);
            self.tip.send_replace(Some(sealed.clone()));
            let _ = self.sealed.send(sealed);
        }
        self.wakeups.progress.notify_one();
    }

    /// Records that the executor has replaced the state with a snapshot, taken in `view`.
    pub fn on_snapshot_loaded(&self, snapshot: &LedgerState, view: View) {
        let mut state = self.state.lock();
        (state.executed_view, state.era_starts) = (view, era_starts(snapshot));
        self.executed.send_replace(BlockRef::of_header(snapshot.header()));
    }

    /// Records that sealing continues from that snapshot. There is no tip until the next block.
    pub fn on_restored(&self, height: Height) {
        let mut state = self.state.lock();
        (state.sealed, state.newest_sealed) = (height, None);
        // The old nonce may be in a skipped block, and peers propose each nonce only once.
        state.nonce = state.nonce.map(|own| own.wrapping_add(1));
        self.tip.send_replace(None);
        self.wakeups.work.notify_one();
    }

    /// Records that replica `me` begins to vote. Nothing is published until sealing has reached
    /// view `decided`, because clients could otherwise see less than the previous run showed them.
    pub fn on_joined(&self, me: u16, decided: View, limits: VotingLimits) {
        self.wakeups.work.notify_one();
        let mut state = self.state.lock();
        (state.limits, state.refusal) = (limits, None);
        // A nonce also forces a checkpoint, so this replica proposes its own if no block has it.
        if let (Some(own), None) = (state.nonce.take(), state.nonce_view) {
            state.peer_nonces.insert(me, (own, false));
        }
        state.joined_at = (decided, self.executed().height);
        self.tip.send_replace(state.newest_sealed.clone().filter(|it| state.may_publish(it)));
    }
}
