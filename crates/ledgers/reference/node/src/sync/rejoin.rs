//! The rejoin protocol, which decides when a restarted replica may vote without equivocating.
//!
//! A replica cannot tell whether its disk was replaced or restored, so it assumes that it was. It
//! sends its peers a random *recovery nonce*, and follows the ledger without voting until a decided
//! block carries that nonce. That block was built after this start, so no previous run of this
//! replica can have entered a later view, and a replica votes only in views that it has entered.
//! From then on, voting is safe whatever the disk holds.
//!
//! If no such block comes, the ledger needs this replica's vote, because it is restarting as a
//! whole or lacks a quorum. The replica then relies on its write-ahead log, and waits longer for
//! the others the less complete that log appears. If the peers prove that the log has lost votes,
//! the replica only votes to end the views in doubt. A log can also lack votes that nobody can
//! prove, so a replica that starts this way on a replaced disk counts as one of the ledger's f
//! faults.
//!
//! This second path also requires confirmation that the ledger as a whole has lost no block, either
//! from f + 1 running peers or from the validators' restore check.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_ledger_state::LedgerState;
use tidewater_protocol::{Era, Height};
use tidewater_server::restore_check::RestoreCheck;

use crate::consensus::simplex::{Engine, Start, UNSYNCED_VIEWS, VoteKind};
use crate::ledger::Ledger;
use crate::p2p::message::{Channel, Status};
use crate::p2p::peers::Peers;
use crate::progress::{Progress, RestartRefusal, VotingLimits};
use crate::runtime::Runtime;
use crate::timing::TIMERS;
use crate::validator_reports;
use crate::view::View;

/// What a restarting replica has observed. Every view here is proven by signatures.
#[derive(Clone, Copy, Debug, Default)]
pub struct Observations {
    /// The view of an executed block that carries this replica's recovery nonce.
    pub nonce_view: Option<View>,
    /// The view of the newest decision.
    pub decided: View,
    /// The view of the newest executed block. A downloaded block comes without a decision.
    pub executed: View,
    /// The newest view in this replica's write-ahead log.
    pub logged_view: Option<View>,
    /// The newest view in which a peer saw this replica vote.
    pub seen_voting: Option<View>,
    /// The view that the log must have reached, according to the votes that the peers saw.
    pub seen_logged_view: Option<View>,
    /// Whether a quorum responds, and this replica has executed every block that f + 1 peers
    /// report.
    pub is_caught_up: bool,
    /// Whether all peers respond, and none has a block yet.
    pub is_new: bool,
    /// Whether f + 1 peers are voting, so that an honest one has checked that the ledger lost
    /// nothing.
    pub are_peers_voting: bool,
    /// Whether the validators' reports show that this replica has every certified header.
    pub is_current: bool,
    /// The era that a pending governance recovery would begin, if certified headers are missing.
    pub recovery: Option<Era>,
    /// The time since the last decision.
    pub stalled: Duration,
}

/// Whether a restarting replica may vote.
#[derive(Debug, PartialEq, Eq)]
pub enum RejoinDecision {
    Wait,
    /// There is no sign that a vote of a previous run has been lost.
    Vote,
    /// A previous run may have cast unknown votes up to this view.
    VoteInDoubtThrough(View),
}

impl Observations {
    pub fn decide(&self) -> RejoinDecision {
        if self.nonce_view.is_some_and(|view| view <= self.decided) {
            return RejoinDecision::Vote;
        } else if !self.are_peers_voting && !self.is_current && self.recovery.is_none() {
            return RejoinDecision::Wait;
        }
        let past = self.decided.max(self.executed);
        let has_lost_votes =
            self.seen_logged_view > self.logged_view || (self.logged_view.is_none() && past > 0);
        let is_current = self.logged_view.unwrap_or(0) >= past;
        // Replicas whose logs are current start first.
        let wait = TIMERS.restart_wait * if is_current { 1 } else { 2 };
        match (self.is_caught_up, has_lost_votes) {
            (true, false) if (self.is_new && past == 0) || self.stalled >= wait => {
                RejoinDecision::Vote
            }
            (true, true) if self.stalled >= TIMERS.restart_wait_in_doubt => {
                RejoinDecision::VoteInDoubtThrough(
                    self.seen_voting.unwrap_or(0).max(past) + 1 + UNSYNCED_VIEWS,
                )
            }
            _ => RejoinDecision::Wait,
        }
    }
}

pub struct Rejoin {
    pub ledger: Arc<Ledger>,
    pub progress: Arc<Progress>,
    pub peers: Peers,
    pub validators: Arc<Mutex<validator_reports::RestoreFindings>>,
}

impl Rejoin {
    /// Follows the ledger until this replica may vote, and then runs the engine.
    pub async fn run(self, mut context: impl Runtime, engine: Engine) {
        let Engine { scheme, wal, inbound, reporter, .. } = &engine;
        let application = &reporter.application;
        let mut certificates = inbound.listen(Channel::Certificates);
        let mut observed = Observations { logged_view: wal.view(), ..Observations::default() };
        let mut progress = (context.current(), 0);
        let mut previous = Vec::new();
        let in_doubt_through = loop {
            context.sleep(TIMERS.join_poll).await;
            let statuses = self.peers.statuses();
            let mut proofs: Vec<_> = std::iter::from_fn(|| certificates.try_recv().ok()).collect();
            for (peer, status) in statuses.iter().filter(|status| !previous.contains(*status)) {
                proofs.push((*peer, status.decision.clone()));
                let vote = scheme.own_vote(&mut context, status.your_vote.clone());
                observed.seen_voting = observed.seen_voting.max(vote.map(VoteKind::view));
                observed.seen_logged_view =
                    observed.seen_logged_view.max(vote.map(VoteKind::logged_view));
            }
            for (_, proof) in proofs {
                if let Some(decision) = scheme.read_decision(&mut context, proof) {
                    application.decide(decision);
                }
            }
            observed.decided = application.decided_view();
            observed.nonce_view = self.progress.own_nonce_view();
            observed.executed = self.progress.executed_view();
            self.observe_peers(&statuses, &mut observed);
            // Only a newer decision counts as progress, or a Byzantine peer could stall the restart
            // by replaying old ones.
            let past = observed.decided.max(observed.executed);
            if past != progress.1 || !observed.is_caught_up {
                progress = (context.current(), past);
            }
            observed.stalled = context.current().duration_since(progress.0).unwrap_or_default();
            self.progress.set_ledger_stalled(observed.stalled >= TIMERS.stalled_ledger_wait);
            let validator_reports::RestoreFindings { check, recovery, .. } =
                self.validators.lock().clone();
            observed.is_current = matches!(check, RestoreCheck::Current);
            observed.recovery =
                recovery.filter(|_| !observed.is_current && !observed.are_peers_voting);
            self.report_refusal(&observed, check);
            previous = statuses;
            match observed.decide() {
                RejoinDecision::Wait => {}
                RejoinDecision::Vote => break 0,
                RejoinDecision::VoteInDoubtThrough(view) => {
                    tracing::warn!(
                        view,
                        "this replica lost votes, but the ledger needs it; abstaining through this view"
                    );
                    break view;
                }
            }
        };
        let start = match application.decision() {
            Some(decision) => Start::After(decision),
            None => Start::Genesis(LedgerState::first_parent(&self.ledger.config)),
        };
        tracing::info!(view = observed.decided, height = %self.progress.sealed_height(), "caught up; voting");
        let unrecorded = wal.may_have_voted_through().unwrap_or(0);
        let abstains_through = in_doubt_through.max(unrecorded);
        let limits =
            VotingLimits { abstains_through, min_era: observed.recovery.unwrap_or_default() };
        reporter.pacemaker.lock().on_start(reporter.clock.now());
        self.progress.on_joined(self.peers.me(), observed.decided, limits);
        let _ = engine.start(context.child("engine"), start).await;
    }

    fn observe_peers(&self, statuses: &[(u16, Status)], observed: &mut Observations) {
        let peers = &self.peers;
        let vouched = peers.vouched(|status| status.sealed).unwrap_or(Height(0));
        // This replica signed the headers in a quarantined store, so it must recover them before it
        // votes.
        let vouched = vouched.max(self.ledger.store.salvageable().unwrap_or_default().sealed);
        observed.is_caught_up =
            statuses.len() + 1 >= peers.quorum() && self.progress.executed().height >= vouched;
        observed.are_peers_voting = peers.vouched(|status| status.is_running) == Some(true);
        observed.is_new =
            statuses.iter().filter(|(_, status)| status.is_new).count() == peers.others().count();
    }

    /// Tells the operator why the ledger does not restart, once it is clear that no peer has newer
    /// data.
    fn report_refusal(&self, observed: &Observations, check: RestoreCheck) {
        let refusal = match check {
            _ if observed.are_peers_voting || observed.stalled < TIMERS.restart_wait_in_doubt => {
                None
            }
            RestoreCheck::Current => None,
            RestoreCheck::Undecided => Some(RestartRefusal::AwaitsValidators),
            RestoreCheck::Lacks(proof) => Some(RestartRefusal::Restored(proof)),
        };
        if self.progress.replace_refusal(refusal.clone()) == refusal {
            return;
        }
        match refusal {
            None => {}
            Some(RestartRefusal::AwaitsValidators) => tracing::warn!(
                "not signing until a quorum of validators confirms that this ledger's data is current"
            ),
            Some(RestartRefusal::Restored(proof)) => tracing::error!(
                lost = %proof.header().height,
                height = %self.ledger.store.committed(),
                "not signing: this ledger made a block final that no running replica has, as after a \
                 restore from a backup. Start a replica that has the newer data, or else have the \
                 governors order a recovery: see `tidewater health`"
            ),
        }
    }
}
