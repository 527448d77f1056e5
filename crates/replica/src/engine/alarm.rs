//! Lets [`Patience`] end a view: it hears what the engine reports, and cuts the engine's wait short.
//!
//! Assumes that the engine's voter sleeps only towards a view's timeout, and votes to skip the view
//! when it wakes. It keeps its own rules for that vote, so a false alarm breaks none.

use std::future::pending;

use commonware_consensus::Viewable;
use commonware_consensus::simplex::elector::{Config, Elector, RoundRobinElector};
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{Activity, Attributable};
use commonware_consensus::types::Round;
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::sha256;
use tokio::sync::watch;

use super::patience::{Patience, Sign};
use super::{Leaders, Seats};
use crate::workers::Workers;

#[derive(Clone)]
pub struct Alarm {
    patience: watch::Sender<Patience>,
    leaders: RoundRobinElector<Scheme>,
    clock: Workers,
}

impl Alarm {
    pub fn new(seats: &Seats, clock: Workers) -> Self {
        let replicas = seats.scheme().participants();
        let me = seats.scheme().me().map_or(0, |me| me.index().into());
        let patience = watch::Sender::new(Patience::new(me, replicas.len()));
        Self { patience, leaders: Leaders::default().build(replicas), clock }
    }

    /// The engine reports a vote only in the name of the replica that sent it.
    pub fn hear(&self, activity: &Activity<Scheme, sha256::Digest>) {
        let view = activity.view().get();
        let ended = |round: Round, has_block| {
            let next = Round::new(round.epoch(), round.view().next());
            Sign::Ended { view, has_block, next_leader: self.leaders.elect(next, ()).into() }
        };
        let sign = match activity {
            Activity::Notarize(vote) => Sign::Backed(vote.signer().into(), view),
            Activity::Finalize(vote) => Sign::Backed(vote.signer().into(), view),
            Activity::Nullify(vote) => Sign::Left(vote.signer().into(), view),
            Activity::Notarization(_) => Sign::Approved(view),
            Activity::Certification(proof) => ended(proof.round(), true),
            Activity::Finalization(proof) => ended(proof.round(), true),
            Activity::Nullification(proof) => ended(proof.round(), false),
            _ => return,
        };
        self.patience.send_if_modified(|patience| {
            let before = patience.ends_at();
            patience.on_sign(sign, self.clock.now());
            // An alarm that is put off finds that out when it is due.
            patience.ends_at().is_some_and(|at| before != Some(at))
        });
    }

    /// Returns when the current view should be given up, at most once in each.
    pub async fn ring(self) {
        let mut news = self.patience.subscribe();
        loop {
            let ends_at = news.borrow_and_update().ends_at();
            let wait = ends_at.map(|at| at.saturating_sub(self.clock.now()));
            let due = async {
                match wait {
                    Some(wait) => self.clock.sleep(wait).await,
                    None => pending().await,
                }
            };
            if wait.is_some_and(|wait| wait.is_zero()) {
                return self.patience.send_modify(Patience::on_given_up);
            }
            tokio::select! {
                biased;
                _ = news.changed() => {}
                () = due => {}
            }
        }
    }
}
