//! The engine's application callbacks, which become requests to [`crate::consensus::driver`] and
//! events for the pacemaker.

use std::sync::Arc;

use commonware_actor::Feedback;
use commonware_consensus::simplex::Plan;
use commonware_consensus::simplex::types::{Activity, Attributable, Context};
use commonware_consensus::types::Round;
use commonware_consensus::{Automaton, CertifiableAutomaton, Epochable, Relay, Reporter, Viewable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256;
use parking_lot::Mutex;
use tidewater_protocol::{Digest, Era};
use tokio::sync::{mpsc, oneshot, watch};

use super::scheme::Scheme;
use super::signing_scheme::Decision;
use crate::clock::LedgerClock;
use crate::consensus::pacemaker::Pacemaker;
use crate::p2p::peers::Peers;
use crate::progress::Wakeups;
use crate::view::{View, ViewEnd, view_in, view_of};

/// A request from the engine, which closes the reply channel when it no longer needs the answer.
pub enum Request {
    /// This replica leads the view, and must build a block on `parent`.
    Propose { view: View, parent: Digest, reply: Proposal },
    /// The engine asks whether to cast a notarize vote for this block.
    Verify { view: View, parent: Digest, block: Digest, reply: oneshot::Sender<bool> },
    /// This block is notarized. The reply, sent once it is on disk, releases the finalize vote.
    Certify { view: View, block: Digest, reply: oneshot::Sender<bool> },
}

/// The reply channel for the digest of a proposed block.
pub struct Proposal(oneshot::Sender<sha256::Digest>);

impl Proposal {
    pub fn send(self, block: Digest) -> Result<(), Digest> {
        self.0.send(sha256::Digest(block.0)).map_err(|_| block)
    }

    pub fn is_closed(&self) -> bool {
        self.0.is_closed()
    }
}

/// The application that the engine calls. It forwards requests and decisions to the driver.
#[derive(Clone)]
pub struct Application {
    requests: mpsc::Sender<Request>,
    decisions: watch::Sender<Option<Decision>>,
}

impl Application {
    pub fn new(
        requests: mpsc::Sender<Request>,
        decisions: watch::Sender<Option<Decision>>,
    ) -> Self {
        Self { requests, decisions }
    }

    /// The view of the newest decision, or zero.
    pub fn decided_view(&self) -> View {
        self.decisions.borrow().as_ref().map_or(0, Decision::view)
    }

    pub fn decision(&self) -> Option<Decision> {
        self.decisions.borrow().clone()
    }

    /// Publishes a decision, unless a later one, which implies it, is already known.
    pub fn decide(&self, decision: Decision) {
        self.decisions.send_if_modified(|newest| {
            let is_newer = newest.as_ref().is_none_or(|known| known.view() < decision.view());
            if is_newer {
                *newest = Some(decision);
            }
            is_newer
        });
    }

    async fn ask<T>(
        &self,
        request: impl FnOnce(oneshot::Sender<T>) -> Request,
    ) -> oneshot::Receiver<T> {
        let (reply, answer) = oneshot::channel();
        let _ = self.requests.send(request(reply)).await;
        answer
    }
}

impl Automaton for Application {
    type Context = Context<sha256::Digest, PublicKey>;
    type Digest = sha256::Digest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<sha256::Digest> {
        let (view, parent) = (view_of(context.round), Digest(context.parent.1.0));
        self.ask(|reply| Request::Propose { view, parent, reply: Proposal(reply) }).await
    }

    async fn verify(
        &mut self,
        context: Self::Context,
        block: sha256::Digest,
    ) -> oneshot::Receiver<bool> {
        let (view, parent) = (view_of(context.round), Digest(context.parent.1.0));
        self.ask(|reply| Request::Verify { view, parent, block: Digest(block.0), reply }).await
    }
}

impl CertifiableAutomaton for Application {
    async fn certify(&mut self, round: Round, block: sha256::Digest) -> oneshot::Receiver<bool> {
        self.ask(|reply| Request::Certify { view: view_of(round), block: Digest(block.0), reply })
            .await
    }
}

impl Relay for Application {
    type Digest = sha256::Digest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    /// Does nothing: the driver broadcasts a block when it builds it, and peers request what they
    /// miss.
    fn broadcast(&mut self, _block: sha256::Digest, _plan: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

/// Receives the engine's activity reports, and updates the pacemaker and the newest decision.
#[derive(Clone)]
pub struct ActivityReporter {
    pub application: Application,
    pub pacemaker: Arc<Mutex<Pacemaker>>,
    pub wakeups: Arc<Wakeups>,
    pub peers: Peers,
    pub clock: LedgerClock,
}

impl ActivityReporter {
    fn on_view_end(&self, view: View, end: ViewEnd) {
        let (now, now_ms) = (self.clock.now(), self.clock.time_ms());
        let round_trip = self.peers.round_trip();
        let mut pacemaker = self.pacemaker.lock();
        if pacemaker.on_view_end(view, end, round_trip, now, now_ms) {
            let (me, timeout) = (self.peers.me(), pacemaker.timeout());
            tracing::trace!(me, now_ms, view, ?end, ?timeout, "a view has ended");
            drop(pacemaker);
            self.peers.on_view_end(end);
            self.wakeups.work.notify_one();
        }
    }
}

impl Reporter for ActivityReporter {
    type Activity = Activity<Scheme, sha256::Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let view = view_in(Era(activity.epoch().get()), activity.view().get());
        match activity {
            Activity::Certification(_) => self.on_view_end(view, ViewEnd::Block),
            Activity::Nullification(_) => self.on_view_end(view, ViewEnd::NoBlock),
            Activity::Finalization(finalization) => {
                self.on_view_end(view, ViewEnd::Block);
                self.application.decide(Decision(finalization));
            }
            Activity::Nullify(vote) => {
                let (voter, now) = (usize::from(vote.signer()), self.clock.now());
                if self.pacemaker.lock().on_skip_vote(voter, view, now) {
                    self.wakeups.work.notify_one();
                }
            }
            _ => {}
        }
        Feedback::Ok
    }
}
