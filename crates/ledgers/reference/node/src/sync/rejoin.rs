//! The task that runs the rejoin protocol: it collects what the peers and validators say, applies
//! [`super::rejoin_rules`], and then starts the consensus engine.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tidewater_ledger_state::LedgerState;
use tidewater_protocol::Height;
use tidewater_server::copy_check::Ground;
use tidewater_server::restore_check::{Finality, RestoreCheck};

use super::refusal::{log_refusal, refusal};
use super::rejoin_rules::{Observations, RejoinDecision};
use crate::consensus::simplex::{
    Application, ConsensusWal, Decision, Engine, Start, VoteFilter, VoteKind,
};
use crate::ledger::Ledger;
use crate::p2p::message::{Channel, Status};
use crate::p2p::peers::Peers;
use crate::progress::{Progress, RestartRefusal, VotingLimits};
use crate::runtime::Runtime;
use crate::timing::TIMERS;
use crate::validator_reports;
use crate::view::{View, voting_era};

pub struct Rejoin {
    pub ledger: Arc<Ledger>,
    pub progress: Arc<Progress>,
    pub peers: Peers,
    pub validators: Arc<Mutex<validator_reports::RestoreFindings>>,
}

impl Rejoin {
    /// Follows the ledger until this replica may vote, and then runs the engine. It returns only if the
    /// engine fails.
    pub async fn run(self, mut context: impl Runtime, engine: Engine) {
        let (decision, observed) = self.await_decision(&mut context, &engine).await;
        let Engine { wal, reporter, .. } = &engine;
        let (doubtful_through, intact) = match decision {
            RejoinDecision::VoteInDoubtThrough(view) => {
                tracing::warn!(view, "this replica lost votes; only following through this view");
                (view, Some(observed.peers_to_follow()))
            }
            RejoinDecision::VoteAfter(view) if observed.has_lost_votes => {
                // A failed sync stops the replica, and no vote leaves after it.
                drop(wal.set_complete_after(Some(view)));
                (view, None)
            }
            _ => (wal.complete_after().unwrap_or(0), None),
        };
        let start = match reporter.application.decision() {
            Some(decision) => Start::After(decision),
            None => Start::Genesis(LedgerState::first_parent(&self.ledger.config)),
        };
        wal.forget_eras_before(voting_era(observed.executed));
        tracing::info!(view = observed.decided, height = %self.progress.sealed_height(), "caught up; voting");
        let unrecorded = wal.may_have_voted_through().unwrap_or(0);
        let abstains_through = doubtful_through.max(unrecorded);
        let limits = VotingLimits {
            abstains_through,
            voting_era: start.era(),
            lost_view: observed.lost_view,
        };
        self.progress.set_vouched_height(observed.word_to_record());
        reporter.pacemaker.lock().enter(start.era());
        reporter.pacemaker.lock().on_start(reporter.clock.now());
        self.progress.on_joined(
            self.peers.me(),
            observed.decided.max(observed.lost_view.unwrap_or(0)),
            limits,
        );
        let (wal, filter) = (wal.clone(), VoteFilter::new(wal.clone(), doubtful_through, intact));
        let engine = engine.run(context.child("engine"), start, filter.clone());
        tokio::select! {
            biased;
            () = engine => {}
            () = self.watch_doubtful_views(&context, &wal, &filter, observed) => {}
        }
    }

    /// Takes a peer's decision, unless the peers have begun a later voting era: it may then be one of a
    /// lost history.
    fn follow(&self, application: &Application, decision: Decision) {
        if self.peers.knows_eras() && voting_era(decision.view()) >= self.peers.voting_era() {
            application.decide(decision);
        }
    }

    /// The view of a block that this replica voted to finalize, and that its store has since lost.
    /// The block may have been confirmed, so clients must see nothing older.
    fn view_of_lost_block(&self, wal: &ConsensusWal) -> Option<View> {
        let (view, block) = wal.newest_finalize_vote()?;
        if view <= self.progress.executed_view()
            || matches!(self.ledger.store.block(&block), Ok(Some(_)))
        {
            return None;
        }
        tracing::warn!(
            view,
            "the store is older than the log of votes; not answering before this view"
        );
        Some(view)
    }

    /// Returns the first decision other than [`RejoinDecision::Wait`], and what it was based on.
    async fn await_decision(
        &self,
        context: &mut impl Runtime,
        Engine { scheme, wal, inbound, reporter, .. }: &Engine,
    ) -> (RejoinDecision, Observations) {
        let application = &reporter.application;
        let mut certificates = inbound.listen(Channel::Certificates);
        let mut observed = Observations {
            quorum: self.peers.quorum(),
            outside_quorum: self.peers.others().count() + 1 - self.peers.quorum(),
            logged_view: wal.view(),
            finalized_era: wal.finalized_era(),
            lost_view: self.view_of_lost_block(wal),
            ..Observations::default()
        };
        let (mut progress, mut caught_up_at) = ((context.current(), 0), None);
        let mut previous = Vec::new();
        let mut download = DownloadWatch::new(context.current());
        loop {
            context.sleep(TIMERS.join_poll).await;
            let statuses = self.peers.statuses();
            let mut proofs: Vec<_> = std::iter::from_fn(|| certificates.try_recv().ok()).collect();
            let mut own_votes = Vec::new();
            for (peer, status) in statuses.iter().filter(|status| !previous.contains(*status)) {
                proofs.push((*peer, status.decision.clone()));
                own_votes.extend(scheme.own_vote(context, status.your_vote.clone()));
            }
            for (_, proof) in proofs {
                if let Some(decision) = scheme.read_decision(context, proof) {
                    own_votes.extend(scheme.own_vote_in(&decision));
                    self.follow(application, decision);
                }
            }
            own_votes.extend(application.decision().and_then(|it| scheme.own_vote_in(&it)));
            observe_own_votes(wal, &own_votes, &mut observed);
            observed.decided = application.decided_view();
            observed.nonce_view = self.progress.own_nonce_view();
            observed.executed = self.progress.executed_view();
            self.observe_word(&mut observed);
            self.observe_peers(&statuses, &mut observed);
            // Only a newer decision counts as progress, or a Byzantine peer could stall the restart
            // by replaying old ones.
            let now = context.current();
            if observed.past() != progress.1 || !observed.is_caught_up {
                progress = (now, observed.past());
            }
            caught_up_at = caught_up_at.or(observed.is_caught_up.then_some(now));
            observed.stalled = now.duration_since(progress.0).unwrap_or_default();
            observed.waited = now.duration_since(caught_up_at.unwrap_or(now)).unwrap_or_default();
            self.progress.set_ledger_stalled(observed.stalled >= TIMERS.stalled_ledger_wait);
            let check = self.observe_validators(&mut observed);
            let executed = self.progress.executed().height;
            let is_offered = statuses.iter().any(|(_, status)| status.sealed > executed);
            let is_behind = observed.lacks_final_header || observed.executed < observed.decided;
            let is_downloading = download.is_under_way(now, executed, is_behind, is_offered);
            previous = statuses;
            match observed.decide() {
                RejoinDecision::Wait if is_downloading => self.report(None),
                RejoinDecision::Wait => self.report(refusal(&observed, check)),
                decision => return (decision, observed),
            }
        }
    }

    fn observe_validators(&self, observed: &mut Observations) -> RestoreCheck {
        let validator_reports::RestoreFindings { found, is_waived } =
            self.validators.lock().clone();
        self.progress.set_may_testify(found.may_testify && observed.has_whole_history());
        observed.is_word_permitted = found.permits_word;
        observed.is_current =
            found.is_current(if is_waived { Ground::OwnFiles } else { observed.ground() });
        // A certificate may be forged, so unlike a signed header it does not outweigh running peers.
        observed.lacks_final_header =
            matches!(found.check, RestoreCheck::Lacks(Finality::Header(_)));
        found.check
    }

    /// Asks for the operator while the doubtful views do not end, as when an intact peer has died
    /// meanwhile. It never returns.
    async fn watch_doubtful_views(
        &self,
        context: &impl Runtime,
        wal: &ConsensusWal,
        filter: &VoteFilter,
        mut observed: Observations,
    ) {
        let mut report_at = context.current() + 2 * TIMERS.nonce_wait;
        observed.has_operators_word = false;
        while wal.complete_after().is_none() {
            self.observe_word(&mut observed);
            self.observe_peers(&self.peers.statuses(), &mut observed);
            if observed.has_operators_word && observed.may_follow_peers() {
                observed.has_operators_word = false;
                filter.follow(observed.peers_to_follow());
                report_at = context.current() + 2 * TIMERS.nonce_wait;
            }
            self.report((context.current() >= report_at).then_some(RestartRefusal::LostVotes));
            context.sleep(TIMERS.status_poll).await;
        }
        self.report(None);
        std::future::pending().await
    }

    fn observe_word(&self, observed: &mut Observations) {
        if let Some(faulty) = self.progress.take_operators_word() {
            (observed.has_operators_word, observed.faulty) = (true, faulty);
        }
    }

    fn observe_peers(&self, statuses: &[(u16, Status)], observed: &mut Observations) {
        let voting = statuses.iter().filter(|(_, it)| it.is_running);
        observed.voting_peers = voting.map(|(peer, it)| (*peer, it.vouched_height)).collect();
        let statuses =
            Vec::from_iter(statuses.iter().filter(|(peer, _)| !observed.faulty.contains(peer)));
        let (peers, executed) = (&self.peers, self.progress.executed().height);
        observed.do_all_respond = statuses.len() == peers.others().count();
        let vouched = peers.vouched(|status| status.sealed).unwrap_or(Height(0));
        // This replica signed the headers in a quarantined store, so it must recover them before it
        // votes.
        let vouched = vouched.max(self.ledger.store.salvageable().unwrap_or_default().sealed);
        observed.is_caught_up = statuses.len() + 1 >= peers.quorum()
            && executed >= vouched
            && peers.knows_eras()
            && voting_era(self.progress.executed_view()) >= peers.voting_era();
        observed.has_all_blocks = statuses.iter().all(|(_, status)| status.sealed <= executed);
        observed.is_new =
            observed.do_all_respond && statuses.iter().all(|(_, status)| status.is_new);
        observed.current_stores = usize::from(self.progress.has_current_store())
            + statuses.iter().filter(|(_, status)| status.has_current_store).count();
        let own = (self.progress.has_current_store(), self.progress.vouched_height());
        let stores = statuses.iter().map(|(_, it)| (it.has_current_store, it.vouched_height));
        observed.vouched_stores =
            stores.chain([own]).filter(|it| *it == (false, Some(executed))).count();
        observed.height = executed;
        observed.intact_peers =
            statuses.iter().filter_map(|(peer, it)| Some((*peer, it.logged_view?))).collect();
    }

    /// Tells the operator why this replica does not vote.
    fn report(&self, refusal: Option<RestartRefusal>) {
        if self.progress.replace_refusal(refusal.clone()) != refusal
            && let Some(refusal) = refusal
        {
            log_refusal(&refusal, self.ledger.store.committed());
        }
    }
}

/// Compares the log with votes that carry this replica's signature, and durably marks it as
/// incomplete if it lacks one.
fn observe_own_votes(wal: &ConsensusWal, votes: &[VoteKind], observed: &mut Observations) {
    observed.seen_voting = votes.iter().map(|vote| vote.view()).chain(observed.seen_voting).max();
    if let Some(complete_after) = wal.complete_after() {
        let covered = complete_after.max(observed.logged_view.unwrap_or(0));
        if votes.iter().any(|vote| vote.logged_view() > covered) {
            // A failed sync stops the replica.
            drop(wal.set_complete_after(None));
        }
    }
    observed.has_lost_votes = wal.complete_after().is_none();
    observed.complete_after = wal.complete_after().unwrap_or(0);
}

/// Tells a slow download from a lack of blocks that needs an operator. A peer's false claim of more
/// blocks can hide that lack only for a bounded time.
struct DownloadWatch {
    executed: Height,
    advanced_at: SystemTime,
    /// When this replica last had every block that it could prove to exist.
    level_at: SystemTime,
    downloading_at: Option<SystemTime>,
}

impl DownloadWatch {
    fn new(now: SystemTime) -> Self {
        Self { executed: Height(0), advanced_at: now, level_at: now, downloading_at: None }
    }

    /// Whether blocks are arriving, or did so lately that the rejoin may still follow by itself.
    /// `is_behind` rests on proofs, and `is_offered` on one peer's claim of more blocks.
    fn is_under_way(
        &mut self,
        now: SystemTime,
        executed: Height,
        is_behind: bool,
        is_offered: bool,
    ) -> bool {
        let since = |then| now.duration_since(then).unwrap_or_default();
        if std::mem::replace(&mut self.executed, executed) < executed {
            self.advanced_at = now;
        }
        if !is_behind {
            self.level_at = now;
        }
        let patience = if is_offered { TIMERS.longest_download_timeout } else { Duration::ZERO };
        // A replica that follows a running ledger is behind for a moment with each block.
        if since(self.level_at) >= TIMERS.restart_wait && since(self.advanced_at) <= patience {
            self.downloading_at = Some(now);
        }
        self.downloading_at.is_some_and(|then| since(then) < 2 * TIMERS.nonce_wait)
    }
}
