//! Carries each revision of a ledger's keys to every ledger (protocol.md, rule 5.8).
//!
//! A ledger takes a revision with the change that endorses it. But it may be slow to carry that change
//! out, or unable to, so the revision also goes there as a key proof, which waits for nothing.

use std::sync::Arc;

use futures::future::join_all;
use tidewater_connector::{Destination, SubmitResult};
use tidewater_net::Network;
use tidewater_protocol::{KeyRing, LedgerId, Submission, WithRevisions};
use tokio::time::sleep;

use super::context::Context;
use crate::timing::TIMERS;

/// Submits the proof of each revised ledger's keys until `destination` has them. It never returns: a new
/// revision starts the relayer's tasks again.
pub(super) async fn submit_to(context: Arc<Context>, network: Network, destination: LedgerId) {
    let (context, network) = (&context, &network);
    let submit = |revised| async move {
        let mut pause = TIMERS.evidence_retry;
        loop {
            let history = context.views[destination.index()].history.borrow().clone();
            let result = match network.key_proof(revised, history.epoch(), history.current()) {
                Some(proof) => {
                    Some(context.destination(destination).submit(Submission::KeyProof(proof)).await)
                }
                None => None,
            };
            pause = match result {
                Some(SubmitResult::Redundant) => return,
                None | Some(SubmitResult::Invalid(_)) => TIMERS.evidence_reminder.min(2 * pause),
                Some(_) => TIMERS.evidence_retry,
            };
            sleep(pause).await;
        }
    };
    let revised = Vec::from_iter(context.genesis.ring.lists().map(|(ledger, _)| ledger));
    join_all(revised.into_iter().map(submit)).await;
    std::future::pending().await
}

/// Submits evidence about `source`, or the end of its era. If the destination refuses a dispute or an end,
/// it goes again with the source's revisions, which that ledger's committee may have withheld (rule 10.6).
pub(super) async fn submit_about(
    source: LedgerId,
    submission: Submission,
    ring: &KeyRing,
    destination: &dyn Destination,
) -> SubmitResult {
    let result = destination.submit(submission.clone()).await;
    let wrapped =
        WithRevisions { revisions: ring.revisions(source).into(), submission: submission.into() };
    let may_help = !wrapped.revisions.is_empty()
        && wrapped.source().is_ok_and(|it| it != destination.ledger());
    match result {
        SubmitResult::Invalid(_) if may_help => {
            destination.submit(Submission::WithRevisions(wrapped)).await
        }
        result => result,
    }
}
