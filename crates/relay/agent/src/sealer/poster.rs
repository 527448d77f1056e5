//! Sends the chain what it lacks: notes from the pool, handovers, committees, and votes.
//!
//! Nothing is queued. Each round derives the calls from the newest state, and leaves out those that are
//! on their way. Every call is idempotent, so a restart or a second sealer repeats one at worst.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::mem::{Discriminant, discriminant};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use tidewater_host::{Host, Route};
use tidewater_protocol::{Digest, Encode, Lane, LedgerId, NextCommittee, Submission, quorum};
use tidewater_server::{LiveState, Runtime};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::action::{Action, ActionCall};
use super::agenda::try_order;
use super::chain::{Call, Chain, ChainError, LaneView};
use super::contract_state::ContractState;
use super::proposals::{due_actions, ended_by, has_ended, is_followed};
use super::replay::Replay;
use crate::ledger::AgentLedger;

/// The longest time between two rounds.
const ROUND: Duration = Duration::from_millis(250);
/// After this long without a block, a sealer causes one. Only a newer header can refute a certificate
/// that was forged for a later height.
const HEARTBEAT: Duration = Duration::from_secs(2);
/// The sealers take turns of this length in posting each peer's acknowledgements and confirmations.
const TURN_MS: u64 = 1000;
/// The least time between a sealer's confirmations of one lane.
const CONFIRMATION_SPACING: Duration = Duration::from_secs(10);
/// How long the gateway may trust a committee that the host has not verified. Anybody may make it
/// follow a handover, and relayers then need a moment to bring the rest of that. After that time the sealer
/// posts an empty note, and waits for so many more blocks, so that a halted or slow chain stops no lane.
const HANDOVER_GRACE: Duration = Duration::from_secs(10);
const HANDOVER_GRACE_BLOCKS: u64 = 5;
/// The pause before a failed call is repeated, and the longest wait for one to end.
const RETRY: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
/// Of the 64 notes that a sealer may log in a block, so many may share the routine call.
const ROUTINE_NOTES: usize = 48;
const OTHER_NOTES: usize = 16;
/// The routine call ends with the note that takes it past this size. Nodes refuse 128 KiB.
const ROUTINE_BYTES: usize = 64 << 10;

/// The state after a block whose heads have been checked.
pub struct Checked {
    pub replay: Replay,
    pub contracts: ContractState,
    /// The block's number on the chain.
    pub number: u64,
}

/// What a call is about. At most one call about each subject is on its way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Subject {
    Routine,
    Note(Digest),
    Committee(Digest),
    Handover(LedgerId),
    Grace(LedgerId),
    Stop(LedgerId),
    /// Rivals without a submission differ only in their calls.
    Action(Digest, Option<Discriminant<ActionCall>>),
}

pub struct Poster {
    chain: Arc<dyn Chain>,
    ledger: AgentLedger,
    sealers: usize,
    calls: FuturesUnordered<BoxFuture<'static, (Subject, Result<u64, ChainError>)>>,
    /// For each subject, the block that must be executed before the state shows its last call.
    busy: HashMap<Subject, u64>,
    confirmed_at: HashMap<Lane, Instant>,
    /// For each lane with an unverified committee, when its grace began, and the block that ends it.
    graces: HashMap<LedgerId, (Instant, Option<u64>)>,
    last_error: Option<ChainError>,
}

impl Poster {
    pub fn new(chain: Arc<dyn Chain>, ledger: AgentLedger) -> Self {
        let sealers = ledger.genesis().keys(ledger.id()).map_or(1, |it| it.replicas.len());
        let (calls, busy, confirmed_at, graces, last_error) = Default::default();
        Self { chain, ledger, sealers, calls, busy, confirmed_at, graces, last_error }
    }

    pub async fn run(mut self, mut checked: watch::Receiver<Arc<Checked>>) -> Infallible {
        let (mut state, mut changed_at) = (checked.borrow().clone(), Instant::now());
        checked.mark_changed();
        loop {
            tokio::select! {
                Ok(()) = checked.changed() => {
                    (state, changed_at) = (checked.borrow_and_update().clone(), Instant::now());
                    self.busy.retain(|_, block| *block > state.number);
                    self.vote_on_actions(&state);
                }
                Some((subject, result)) = self.calls.next() => self.on_result(subject, result),
                () = self.ledger.work.notified() => {}
                () = sleep(ROUND) => {}
            }
            self.busy.retain(|_, block| *block > state.number);
            let waiting = self.ledger.with_pool(|pool| Vec::from_iter(pool.waiting().cloned()));
            self.keep_lanes(&state, &waiting);
            let is_idle = changed_at.elapsed() >= HEARTBEAT && self.has_turn(self.ledger.id());
            self.post_notes(&state.replay, waiting, is_idle);
        }
    }

    /// Stops the lanes that the host would not apply, and takes the others to the host's committees.
    fn keep_lanes(
        &mut self,
        Checked { replay, contracts, number }: &Checked,
        waiting: &[Submission],
    ) {
        let host = &replay.host;
        let ending = HashSet::<_>::from_iter(waiting.iter().filter_map(|it| ended_by(host, it)));
        for (&source, lane) in &contracts.lanes {
            let is_running = lane.is_running();
            let is_handover =
                |it: &Submission| matches!(it, Submission::Handover(it) if it.source() == source);
            let is_verified = is_followed(host, source, lane) || waiting.iter().any(is_handover);
            if !is_running || is_verified {
                self.graces.remove(&source);
            }
            if !is_running {
                continue;
            }
            // evm.md, "Stops": the contracts verify no evidence, so they rely on these votes.
            let must_stop = has_ended(replay, source)
                || ending.contains(&source)
                || replay.agenda.replaced.contains(&source)
                || (!is_verified && self.has_grace_ended(source, *number));
            if must_stop {
                self.post(Subject::Stop(source), Call::Stop(source, lane.stop_round));
            } else if let Some((subject, call)) = next_step(host, source, lane) {
                self.post(subject, call);
            }
        }
    }

    /// Begins or advances the grace of the lane from `source`, after block `number`.
    fn has_grace_ended(&mut self, source: LedgerId, number: u64) -> bool {
        let (since, last_block) = *self.graces.entry(source).or_insert((Instant::now(), None));
        if last_block.is_none() && since.elapsed() >= HANDOVER_GRACE {
            self.post(Subject::Grace(source), Call::Note(Vec::new()));
        }
        last_block.is_some_and(|it| it <= number)
    }

    /// Posts what waits in the pool. If the chain `is_idle`, it posts the routine call even without a note.
    fn post_notes(&mut self, replay: &Replay, waiting: Vec<Submission>, is_idle: bool) {
        let (mut routine, mut bytes, mut stale) = (Vec::new(), 0, HashSet::new());
        self.confirmed_at.retain(|_, at| at.elapsed() < CONFIRMATION_SPACING);
        for submission in waiting {
            let (subject, is_due) = match &submission {
                Submission::Acknowledgement(it) => {
                    (Subject::Routine, self.has_turn(it.checkpoint.source))
                }
                Submission::Confirmation(it) => {
                    let is_recent = self.confirmed_at.contains_key(&it.lane);
                    (Subject::Routine, !is_recent && self.has_turn(it.signed_header.header.ledger))
                }
                other => {
                    let notes = self.busy.keys().filter(|it| matches!(it, Subject::Note(_)));
                    (Subject::Note(other.id()), notes.count() < OTHER_NOTES)
                }
            };
            let is_full = routine.len() >= ROUTINE_NOTES || bytes >= ROUTINE_BYTES;
            if !is_due
                || self.busy.contains_key(&subject)
                || (subject == Subject::Routine && is_full)
            {
                continue;
            }
            if !self.has_effect(replay, &submission) {
                stale.insert(submission.id());
            } else if subject == Subject::Routine {
                if let Submission::Confirmation(it) = &submission {
                    self.confirmed_at.insert(it.lane, Instant::now());
                }
                let note = submission.to_bytes();
                bytes += note.len();
                routine.push(note);
            } else {
                self.post(subject, Call::Note(vec![submission.to_bytes()]));
            }
        }
        if !stale.is_empty() {
            self.ledger.with_pool(|pool| pool.discard(&stale));
        }
        if is_idle || !routine.is_empty() {
            self.post(Subject::Routine, Call::Note(routine));
        }
    }

    /// Whether a note would still change anything. Another sealer may have logged the same.
    fn has_effect(&self, Replay { host, agenda, .. }: &Replay, note: &Submission) -> bool {
        match Route::of(note) {
            Ok(Route::Action) => !agenda.covers(note, host) && try_order(host, note).is_some(),
            _ if agenda.era_ends.covers(note) => false,
            _ if matches!(note, Submission::JointConfirmation(it) if host.is_closed_by(it)) => true,
            _ => host.relay_state().would_apply(note, &mut self.ledger.certificates()) == Ok(true),
        }
    }

    fn has_turn(&self, peer: LedgerId) -> bool {
        let turn = self.ledger.runtime().now().as_millis() as u64 / TURN_MS + u64::from(peer.0);
        turn % self.sealers as u64 == u64::from(self.ledger.agent.seals.index())
    }

    fn vote_on_actions(&mut self, Checked { replay, contracts, number }: &Checked) {
        for action in due_actions(replay, contracts) {
            // Evidence that is not yet logged, or is too large for a note, keeps its lane stopped too.
            let ends_lane = |it: &Submission| {
                ended_by(&replay.host, it).is_some_and(|it| action.lanes.contains(&it))
            };
            if !(action.lifts_stop() && self.ledger.with_pool(|pool| pool.waiting().any(ends_lane)))
            {
                self.vote(action, *number);
            }
        }
    }

    /// Votes for an action that is due after block `number`, or executes it once it has its votes.
    /// No vote can be withdrawn, so it waits for the owner's, who could otherwise keep it for later.
    fn vote(&mut self, action: Action, number: u64) {
        let name = (&action.lanes, action.nonce, &action.submission);
        let kind = action.calls.last().map(discriminant);
        let subject = Subject::Action(Digest::of(&name.to_bytes()), kind);
        let (chain, needed) = (self.chain.clone(), quorum(self.sealers));
        self.start(subject, async move {
            let votes = chain.votes(&action).await?;
            if action.needs_owner() && !votes.has_owner {
                Ok(number + 1)
            } else if !votes.has_own {
                tracing::info!(action = %votes.hash, needs_owner = action.needs_owner(), "voting");
                chain.post(Call::Vote(action)).await
            } else if votes.sealers >= needed {
                chain.post(Call::Execute(action)).await
            } else {
                Ok(number + 1)
            }
        });
    }

    fn post(&mut self, subject: Subject, call: Call) {
        let chain = self.chain.clone();
        self.start(subject, async move { chain.post(call).await });
    }

    fn start(
        &mut self,
        subject: Subject,
        call: impl Future<Output = Result<u64, ChainError>> + Send + 'static,
    ) {
        if self.busy.contains_key(&subject) {
            return;
        }
        self.busy.insert(subject, u64::MAX);
        self.calls.push(Box::pin(async move {
            let late = |_| Err(ChainError("no block has taken the transaction".into()));
            let result = timeout(CALL_TIMEOUT, call).await.unwrap_or_else(late);
            if result.is_err() {
                sleep(RETRY).await;
            }
            (subject, result)
        }));
    }

    fn on_result(&mut self, subject: Subject, result: Result<u64, ChainError>) {
        self.busy.insert(subject, *result.as_ref().unwrap_or(&0));
        if let (Subject::Grace(source), Ok(block)) = (subject, &result) {
            self.graces.entry(source).and_modify(|it| it.1 = Some(block + HANDOVER_GRACE_BLOCKS));
        }
        if let Err(error) = result
            && self.last_error.replace(error.clone()).as_ref() != Some(&error)
        {
            tracing::warn!(?subject, %error, "a call to the chain has failed");
        }
    }
}

/// The call that takes the gateway's lane from `source` one step towards the host's committee.
fn next_step(host: &Host, source: LedgerId, lane: &LaneView) -> Option<(Subject, Call)> {
    let (state, trusted) = (host.relay_state(), lane.epoch);
    if !lane.is_installed {
        let committee = state.find_committee(source, trusted.committee)?;
        return Some((Subject::Committee(trusted.committee), Call::Install(committee)));
    }
    let handover = state.light_client(source)?.chain().ending(trusted.era, trusted.epoch)?;
    let NextCommittee::Step(step) = &handover.next else { return None };
    Some((Subject::Handover(source), Call::Follow(handover.certificate.clone().into(), step.head)))
}
