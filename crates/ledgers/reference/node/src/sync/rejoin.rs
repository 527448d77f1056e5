//! Decides when a replica that has just started may vote.
//!
//! It cannot tell by itself whether its disk is the one that it had, so it assumes not. It greets its
//! peers with a random number and follows the ledger in silence until a final block carries that
//! number. The block was made after this start, so no earlier life of this replica can have entered
//! a view after the decision that covers it, and a replica votes only in views that it has entered.
//! From there on voting is safe whatever the disk holds.
//!
//! If no such block comes, the ledger needs this replica's vote: it is restarting as a whole, or is
//! one short. Then the replica goes by its journal, and the worse that looks, the longer it first
//! waits for the others. Where the peers show that the journal is not whole, it votes only to leave
//! the views in doubt. A journal can also lack votes that nobody can show, so whenever the disk is
//! not the one that it had, a replica that starts this way counts as the ledger's one fault.
//!
//! That second way also needs somebody's word that the ledger as a whole has lost no block: that of
//! f + 1 running peers, or else the validators' ([`crate::restore_check`]).

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_ledger_state::LedgerState;
use tidewater_protocol::{Era, Height};

use crate::consensus::simplex::{Cast, Engine, Start, UNSYNCED_VIEWS};
use crate::ledger::Ledger;
use crate::p2p::message::{Channel, Status};
use crate::p2p::peers::Peers;
use crate::progress::{Progress, RestartRefusal, VotingLimits};
use crate::restore_check::RestoreCheck;
use crate::runtime::Runtime;
use crate::timing::TIMERS;
use crate::validators;
use crate::view::View;

/// What a starting replica has found out. Every view here was proven by signatures.
#[derive(Clone, Copy, Debug, Default)]
pub struct Findings {
    /// The view of a final block that carries our greeting.
    pub greeted: Option<View>,
    /// The newest decision.
    pub decided: View,
    /// The view of the newest block that we executed. A block that was fetched comes with no decision.
    pub executed: View,
    /// The newest view in our journal.
    pub journalled: Option<View>,
    /// The newest view in which a peer saw us vote.
    pub seen_voting: Option<View>,
    /// The view that our journal had reached, by the votes that the peers saw.
    pub seen_journalled: Option<View>,
    /// Enough peers answer to make a quorum with us, and we have executed all that they vouch for.
    pub is_level: bool,
    /// All peers answer, and none of them has a block yet.
    pub is_new: bool,
    /// More peers than can be lying are running, so one has checked that the ledger lost nothing.
    pub is_vouched: bool,
    /// By the validators' reports we have every certified header.
    pub is_current: bool,
    /// We lack some, but hold a governance recovery that begins this era with the next block.
    pub recovery: Option<Era>,
    /// For how long nothing has been decided.
    pub stalled: Duration,
}

/// Whether to vote.
#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Wait,
    /// Nothing shows that a vote of an earlier life is lost.
    Vote,
    /// Up to this view an earlier life may have voted, and we do not know how.
    VoteInDoubtThrough(View),
}

impl Findings {
    pub fn verdict(&self) -> Verdict {
        if self.greeted.is_some_and(|view| view <= self.decided) {
            return Verdict::Vote;
        } else if !self.is_vouched && !self.is_current && self.recovery.is_none() {
            return Verdict::Wait;
        }
        let past = self.decided.max(self.executed);
        let has_lost_votes =
            self.seen_journalled > self.journalled || (self.journalled.is_none() && past > 0);
        let is_current = self.journalled.unwrap_or(0) >= past;
        // The peers whose journals are current go first.
        let patience = TIMERS.restart_wait * if is_current { 1 } else { 2 };
        match (self.is_level, has_lost_votes) {
            (true, false) if (self.is_new && past == 0) || self.stalled >= patience => {
                Verdict::Vote
            }
            (true, true) if self.stalled >= TIMERS.restart_wait_in_doubt => {
                Verdict::VoteInDoubtThrough(
                    self.seen_voting.unwrap_or(0).max(past) + 1 + UNSYNCED_VIEWS,
                )
            }
            _ => Verdict::Wait,
        }
    }
}

pub struct Rejoin {
    pub ledger: Arc<Ledger>,
    pub progress: Arc<Progress>,
    pub peers: Peers,
    pub validators: Arc<Mutex<validators::Findings>>,
}

impl Rejoin {
    /// Follows the ledger until this replica may vote, and then runs the engine.
    pub async fn run(self, mut context: impl Runtime, engine: Engine) {
        let Engine { seats, wal, inlets, reports, .. } = &engine;
        let application = &reports.application;
        let mut certificates = inlets.listen(Channel::Certificates);
        let mut findings = Findings { journalled: wal.view(), ..Findings::default() };
        let mut progress = (context.current(), 0);
        let mut shown = Vec::new();
        let in_doubt_through = loop {
            context.sleep(TIMERS.join_poll).await;
            let statuses = self.peers.statuses();
            let mut proofs: Vec<_> = std::iter::from_fn(|| certificates.try_recv().ok()).collect();
            for (peer, status) in statuses.iter().filter(|status| !shown.contains(*status)) {
                proofs.push((*peer, status.decision.clone()));
                let vote = seats.own_vote(&mut context, status.your_vote.clone());
                findings.seen_voting = findings.seen_voting.max(vote.map(Cast::view));
                findings.seen_journalled = findings.seen_journalled.max(vote.map(Cast::journalled));
            }
            for (_, proof) in proofs {
                if let Some(decision) = seats.read_decision(&mut context, proof) {
                    application.decide(decision);
                }
            }
            findings.decided = application.decided_view();
            findings.greeted = self.progress.own_nonce_view();
            findings.executed = self.progress.executed_view();
            self.survey(&statuses, &mut findings);
            // An old decision is no sign of life, or a liar could keep us waiting with its archive.
            let past = findings.decided.max(findings.executed);
            if past != progress.1 || !findings.is_level {
                progress = (context.current(), past);
            }
            findings.stalled = context.current().duration_since(progress.0).unwrap_or_default();
            self.progress.set_ledger_stalled(findings.stalled >= TIMERS.still_ledger_wait);
            let validators::Findings { check, recovery, .. } = self.validators.lock().clone();
            findings.is_current = matches!(check, RestoreCheck::Current);
            findings.recovery = recovery.filter(|_| !findings.is_current && !findings.is_vouched);
            self.report_hold(&findings, check);
            shown = statuses;
            match findings.verdict() {
                Verdict::Wait => {}
                Verdict::Vote => break 0,
                Verdict::VoteInDoubtThrough(view) => {
                    tracing::warn!(view, "votes were lost, and the ledger cannot go on without us");
                    break view;
                }
            }
        };
        let start = match application.decision() {
            Some(decision) => Start::After(decision),
            None => Start::Genesis(LedgerState::first_parent(&self.ledger.config)),
        };
        tracing::info!(view = findings.decided, height = %self.progress.sealed_height(), "caught up; voting");
        let unrecorded = wal.may_have_voted_through().unwrap_or(0);
        let abstains_through = in_doubt_through.max(unrecorded);
        let limits =
            VotingLimits { abstains_through, min_era: findings.recovery.unwrap_or_default() };
        reports.pacemaker.lock().on_start(reports.clock.now());
        self.progress.on_joined(self.peers.me(), findings.decided, limits);
        let _ = engine.start(context.child("engine"), start).await;
    }

    fn survey(&self, statuses: &[(u16, Status)], findings: &mut Findings) {
        let peers = &self.peers;
        let vouched = peers.vouched(|status| status.sealed).unwrap_or(Height(0));
        // We signed the headers in a quarantined store, so we must have them again before we vote.
        let vouched = vouched.max(self.ledger.store.salvageable().unwrap_or_default().sealed);
        findings.is_level =
            statuses.len() + 1 >= peers.quorum() && self.progress.executed().height >= vouched;
        findings.is_vouched = peers.vouched(|status| status.is_running) == Some(true);
        findings.is_new =
            statuses.iter().filter(|(_, status)| status.is_new).count() == peers.others().count();
    }

    /// Tells the operator why the ledger does not start, once it is clear that no peer has more to give.
    fn report_hold(&self, findings: &Findings, check: RestoreCheck) {
        let hold = match check {
            _ if findings.is_vouched || findings.stalled < TIMERS.restart_wait_in_doubt => None,
            RestoreCheck::Current => None,
            RestoreCheck::Undecided => Some(RestartRefusal::AwaitsValidators),
            RestoreCheck::Lacks(proof) => Some(RestartRefusal::Restored(proof)),
        };
        if self.progress.replace_refusal(hold.clone()) == hold {
            return;
        }
        match hold {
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
