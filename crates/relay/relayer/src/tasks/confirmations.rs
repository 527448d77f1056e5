//! Shows each end of a lane the other's signed header, so that both may forget what was delivered
//! (protocol.md, section 7, "Confirmation"). No delivery waits for this.

use std::sync::Arc;

use futures::future::{join, join_all};
use tidewater_connector::SubmitResult;
use tidewater_protocol::{Confirmation, Lane, LedgerId, Submission, VerifiedHeader};
use tokio::time::{Instant, sleep};

use super::context::Context;
use crate::timing::TIMERS;

/// A lane that has applied this many messages since its last confirmation gets the next one early,
/// because its destination holds their leaves in memory.
const MANY_MESSAGES: u64 = 1 << 15;

/// Confirms the lanes from the served sources to `destination`, for ever.
pub(super) async fn run(context: Arc<Context>, destination: LedgerId) {
    // A served ledger's checkpoints are streamed anyway.
    let poll = async {
        while !context.served.contains(&destination) {
            if let Ok(newest) = context.source(destination).newest().await {
                *context.views[destination.index()].header.lock() = Some(newest);
            }
            sleep(TIMERS.source_poll).await;
        }
        std::future::pending::<()>().await;
    };
    let sources = context.served.iter().filter(|it| **it != destination);
    let lanes = sources.map(|&source| confirm_lane(&context, Lane { source, destination }));
    join(poll, join_all(lanes)).await;
}

async fn confirm_lane(context: &Context, lane: Lane) {
    let newest = |ledger: LedgerId| context.views[ledger.index()].header.lock().clone();
    let count = |it: &VerifiedHeader| it.header().cursor(lane.source);
    let (mut done, mut tried, mut waiting) = (None, (0, Instant::now()), None);
    loop {
        sleep(TIMERS.shortest_confirmation_interval).await;
        // A destination's header that is ahead of the source's stream waits for it.
        let is_due = tried.1.elapsed() >= TIMERS.confirmation_interval;
        let (applied, sent) = (waiting.take().or(newest(lane.destination)), newest(lane.source));
        let Some((applied, sent)) = applied.zip(sent) else { continue };
        let position = (applied.header().era, sent.header().era, count(&applied));
        let has_adopted = applied.header().adopted.get(lane.source.index()) == Some(&position.1);
        let is_urgent = count(&applied).saturating_sub(tried.0) >= MANY_MESSAGES;
        if !has_adopted || count(&applied) == 0 || done == Some(position) || !(is_due || is_urgent)
        {
            continue;
        }
        if count(&applied) > sent.header().lane_head(lane.destination).size {
            match tried.1.elapsed() < TIMERS.longest_confirmation_wait {
                true => waiting = Some(applied),
                false => tried = (count(&applied), Instant::now()),
            }
            continue;
        }
        tried = (count(&applied), Instant::now());
        // An accepted submission can be lost, so only "redundant" shows that it has taken effect.
        if confirm(context, lane, &applied, &sent).await == Some([true; 2]) {
            done = Some(position);
        }
    }
}

/// Submits each end's header to the other, and returns which of the two had no need of it. `None` if
/// the source does not prove that it sent what was applied.
async fn confirm(
    context: &Context,
    lane: Lane,
    of_destination: &VerifiedHeader,
    of_source: &VerifiedHeader,
) -> Option<[bool; 2]> {
    let applied = *of_destination.header().applied.get(lane.source.index())?;
    let sent = of_source.header().lane_head(lane.destination);
    let proof =
        context.source(lane.source).consistency(lane.destination, applied, sent).await.ok()?;
    let submit = async |to, header: &VerifiedHeader, head| {
        let (signed_header, proof) = (header.proof().clone(), proof.clone());
        let confirmation =
            Submission::Confirmation(Confirmation { lane, signed_header, head, proof });
        context.destination(to).submit(confirmation).await == SubmitResult::Redundant
    };
    let to_source = submit(lane.source, of_destination, sent);
    Some(join(to_source, submit(lane.destination, of_source, applied)).await.into())
}
