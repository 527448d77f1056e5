//! Admission of submissions: what relayers bring.
//!
//! Nothing enters the pool unchecked, and what the pool already has costs no cryptography.
//! Relayers that have brought nothing true share one thread, so they cannot delay those that
//! have. A submission that is taken is proposed when this replica next leads.

mod check;

use std::ops::Range;
use std::sync::Arc;

use tidewater_protocol::{Delivery, LedgerId, Sequence, Submission, VerifyError, VerifyingKey};
use tokio::sync::{OwnedRwLockWriteGuard, RwLock, Semaphore};

use crate::Replica;
use crate::p2p::compact_block::is_large;
use crate::progress::MAX_LAG;

use crate::timing::TIMERS;
use check::{admit, known_verdict};

/// What became of a submission.
#[derive(Debug, PartialEq, Eq)]
pub enum SubmitResult {
    /// It waits for a block.
    Accepted,
    /// It has been applied or is waiting, or it would change nothing.
    Redundant,
    /// It begins too far beyond the lane's cursor.
    NotYet {
        /// The first message that is missing.
        awaited: Sequence,
    },
    /// There is no room.
    TryLater,
    /// It is invalid, or untimely.
    Invalid(VerifyError),
}

/// What one relayer has submitted so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Standing {
    /// It has brought nothing new yet.
    #[default]
    Stranger,
    /// It has brought something new and true, and nothing false.
    Proven,
    /// It has brought something false.
    Caught,
}

/// Semaphores that limit concurrent checks, one for each class of work. The permit moves into the
/// worker, so a relayer that disconnects does not release it early.
pub struct RelayPermits {
    live: Arc<Semaphore>,
    /// For large deliveries, so that a backlog delays no live lane.
    bulk: Arc<Semaphore>,
    strangers: Arc<Semaphore>,
    caught: Arc<Semaphore>,
    /// For evidence that freezes a lane if it is valid, and so cannot be replayed.
    freezing: Arc<Semaphore>,
    /// Write-locked during the check of the first of several bundles that arrive together.
    first_bundle: Arc<RwLock<()>>,
}

impl Default for RelayPermits {
    fn default() -> Self {
        let permits = |count| Arc::new(Semaphore::new(count));
        Self {
            live: permits(8),
            bulk: permits(8),
            strangers: permits(1),
            caught: permits(1),
            freezing: permits(1),
            first_bundle: Arc::default(),
        }
    }
}

impl RelayPermits {
    fn of(&self, node: &Replica, standing: Standing, submissions: &[Submission]) -> Arc<Semaphore> {
        match (standing, submissions) {
            (Standing::Caught, _) => self.caught.clone(),
            (_, [Submission::Evidence(it)])
                if node.ledger.state.read().relay_state().would_freeze_if_valid(it) =>
            {
                self.freezing.clone()
            }
            // Evidence that is on record costs as much each time, and anybody can replay it.
            (Standing::Stranger, _) | (_, [Submission::Evidence(_)]) => self.strangers.clone(),
            (_, [Submission::Delivery(it)]) if is_large(it) => self.bulk.clone(),
            _ => self.live.clone(),
        }
    }
}

impl Replica {
    /// A handle whose submissions share one permit, and never wait in a queue with a listed key's.
    pub(crate) fn for_public(&self) -> Self {
        let own = RelayPermits::default();
        let [live, bulk, freezing] = [(); 3].map(|()| own.strangers.clone());
        Self { relay_permits: RelayPermits { live, bulk, freezing, ..own }.into(), ..self.clone() }
    }

    /// Takes a submission for a coming block. `standing` belongs to the relayer that brought it.
    pub async fn relay(&self, submission: Submission, standing: &mut Standing) -> SubmitResult {
        if let Some(verdict) = known_verdict(self, &submission) {
            return verdict;
        }
        let mut verdicts = self.admit_from(standing, vec![submission], None).await;
        verdicts.pop().unwrap_or(SubmitResult::TryLater)
    }

    /// Takes one round's deliveries for the same block, and returns how many were new.
    pub async fn relay_bundle(&self, bundle: Vec<Delivery>, standing: &mut Standing) -> usize {
        let mut bundle = Vec::from_iter(bundle.into_iter().map(Submission::Delivery));
        let is_unknown = |it: &Submission| known_verdict(self, it).is_none();
        bundle.retain(is_unknown);
        // Honest relayers bring the same messages at the same moment, each under its own certificates.
        // All but the first wait for that one check, and then most often find nothing left to do.
        let mut first = None;
        if *standing == Standing::Proven && !bundle.is_empty() {
            first = self.relay_permits.first_bundle.clone().try_write_owned().ok();
            if first.is_none() {
                drop(self.relay_permits.first_bundle.read().await);
                bundle.retain(is_unknown);
            }
        }
        if bundle.is_empty() {
            return 0;
        }
        let verdicts = self.admit_from(standing, bundle, first).await;
        verdicts.iter().filter(|verdict| **verdict == SubmitResult::Accepted).count()
    }

    /// Checks submissions on a worker, when the relayer's standing allows, and updates that standing.
    async fn admit_from(
        &self,
        standing: &mut Standing,
        submissions: Vec<Submission>,
        first: Option<OwnedRwLockWriteGuard<()>>,
    ) -> Vec<SubmitResult> {
        let permits = self.relay_permits.of(self, *standing, &submissions);
        let permit = Arc::new(permits.acquire_owned().await);
        // Their permit lasts through the penalty, so however many they are, they cost few checks.
        let _lasting = (*standing == Standing::Caught).then(|| permit.clone());
        let node = self.clone();
        let work = move || {
            let _held = (permit, first);
            admit(&node, submissions)
        };
        let verdicts = self.workers.run(work).await;
        match verdicts.last() {
            Some(SubmitResult::Invalid(refusal)) if !refusal.is_transient() => {
                self.refused.count(refusal);
                *standing = Standing::Caught;
                self.workers.sleep(TIMERS.false_submission_penalty).await;
            }
            _ if *standing == Standing::Stranger && verdicts.contains(&SubmitResult::Accepted) => {
                *standing = Standing::Proven;
            }
            _ => {}
        }
        verdicts
    }

    /// Whether this replica knows where its lanes stand: it has caught up, or waits with its peers
    /// for a ledger that stands still.
    pub fn knows_its_lanes(&self) -> bool {
        self.tip().borrow().is_some() || self.progress.is_ledger_stalled()
    }

    /// Whether the ledger has gone on without this replica, whose grants would then be of messages
    /// that are long applied.
    pub fn is_lagging(&self) -> bool {
        let executed = self.progress.executed().height;
        self.peers.vouched(|status| status.sealed).is_some_and(|it| it.0 > executed.0 + MAX_LAG)
    }

    /// Which messages a relayer that can prove `size` of them from `source` should bring next.
    /// `relayer` is its key, if it is listed.
    pub fn claim(
        &self,
        source: LedgerId,
        size: u64,
        relayer: Option<VerifyingKey>,
    ) -> Option<Range<Sequence>> {
        let (now, mut pool) = (self.workers.now(), self.mempool.lock());
        let pool_bytes = pool.delivery_bytes();
        pool.lane(source)?.claim(now, Sequence(size), relayer, pool_bytes)
    }

    /// Notes that a listed relayer's large delivery, from `first` on, was taken. That ranks its claims.
    pub(crate) fn on_delivered(&self, relayer: VerifyingKey, source: LedgerId, first: Sequence) {
        if let Some(lane) = self.mempool.lock().lane(source) {
            lane.on_delivered(relayer, first);
        }
    }
}
