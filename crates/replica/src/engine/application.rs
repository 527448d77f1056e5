//! What the engine asks of the ledger, turned into messages for [`crate::order`].

use commonware_actor::Feedback;
use commonware_consensus::simplex::Plan;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{Activity, Context};
use commonware_consensus::types::Round;
use commonware_consensus::{Automaton, CertifiableAutomaton, Relay, Reporter};
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256;
use tidewater_proof::Digest;
use tokio::sync::{mpsc, oneshot, watch};

use super::{Alarm, Decision, View};

/// A question of the engine's. It drops the reply's other end when it no longer cares.
pub enum Request {
    /// It is our turn: make a block on `parent`.
    Propose { view: View, parent: Digest, reply: Proposal },
    /// May we vote for this block?
    Verify { view: View, parent: Digest, block: Digest, reply: oneshot::Sender<bool> },
    /// A quorum voted for this block. Answer once it is on our disk, and we vote to finalize it.
    Keep { block: Digest, reply: oneshot::Sender<bool> },
}

/// Where the digest of a proposed block goes.
pub struct Proposal(oneshot::Sender<sha256::Digest>);

impl Proposal {
    pub fn send(self, block: Digest) -> Result<(), Digest> {
        self.0.send(sha256::Digest(block.0)).map_err(|_| block)
    }

    pub fn is_closed(&self) -> bool {
        self.0.is_closed()
    }
}

/// The engine's end of the conversation.
#[derive(Clone)]
pub struct Application {
    requests: mpsc::Sender<Request>,
    decisions: watch::Sender<Option<Decision>>,
    silent_through: View,
}

impl Application {
    pub fn new(
        requests: mpsc::Sender<Request>,
        decisions: watch::Sender<Option<Decision>>,
    ) -> Self {
        Self { requests, decisions, silent_through: 0 }
    }

    /// Proposes and approves nothing up to `view`, so that the engine can only vote to move on.
    pub fn silent_through(self, view: View) -> Self {
        Self { silent_through: view, ..self }
    }

    /// Passes on a decision, unless a later one is known: that covers it.
    pub fn decide(&self, decision: Decision) {
        self.decisions.send_if_modified(|newest| {
            let is_news = newest.as_ref().is_none_or(|known| known.view() < decision.view());
            if is_news {
                *newest = Some(decision);
            }
            is_news
        });
    }

    async fn ask<T>(
        &self,
        view: View,
        request: impl FnOnce(oneshot::Sender<T>) -> Request,
    ) -> oneshot::Receiver<T> {
        let (reply, answer) = oneshot::channel();
        if view > self.silent_through {
            let _ = self.requests.send(request(reply)).await;
        }
        answer
    }
}

impl Automaton for Application {
    type Context = Context<sha256::Digest, PublicKey>;
    type Digest = sha256::Digest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<sha256::Digest> {
        let (view, parent) = (context.round.view().get(), Digest(context.parent.1.0));
        self.ask(view, |reply| Request::Propose { view, parent, reply: Proposal(reply) }).await
    }

    async fn verify(
        &mut self,
        context: Self::Context,
        block: sha256::Digest,
    ) -> oneshot::Receiver<bool> {
        let (view, parent) = (context.round.view().get(), Digest(context.parent.1.0));
        self.ask(view, |reply| Request::Verify { view, parent, block: Digest(block.0), reply })
            .await
    }
}

impl CertifiableAutomaton for Application {
    /// Always asked, silent or not: only one block of a view can get here, so a second vote to
    /// finalize repeats the first, and the engine cannot build on a block that it has not kept.
    async fn certify(&mut self, _round: Round, block: sha256::Digest) -> oneshot::Receiver<bool> {
        self.ask(View::MAX, |reply| Request::Keep { block: Digest(block.0), reply }).await
    }
}

impl Relay for Application {
    type Digest = sha256::Digest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    /// A block was sent the moment that it was made, and whoever missed it asks for it.
    fn broadcast(&mut self, _block: sha256::Digest, _plan: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

/// Those who hear what the engine has seen.
#[derive(Clone)]
pub(super) struct Reports(pub Application, pub Alarm);

impl Reporter for Reports {
    type Activity = Activity<Scheme, sha256::Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let Self(application, alarm) = self;
        alarm.hear(&activity);
        if let Activity::Finalization(finalization) = activity {
            application.decide(Decision(finalization));
        }
        Feedback::Ok
    }
}
