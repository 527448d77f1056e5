//! Fetches the certificates of a lane in doubt from its destination, and passes them to the source's
//! [`Monitor`](crate::Monitor) (protocol.md, section 9).
//!
//! Every request is followed by a pause, and no chain is followed, so a captured destination can cause
//! only a bounded amount of work.

use tidewater_connector::{CheckpointId, HANDOVERS_PER_PAGE, LedgerError, SubmitResult};
use tidewater_protocol::{
    Certificate, Checkpoint, Committee, Handover, Height, Lane, LedgerId, Submission,
    VerifiedCertificate, VerifyError,
};
use tokio::{
    task::{JoinError, spawn_blocking},
    time::sleep,
};

use super::checkpoint_lookup::{Verdict, look_up};
use super::context::Context;
use crate::timing::TIMERS;

/// Why a certificate that a destination reported did not reach the monitor.
#[derive(Debug, thiserror::Error)]
enum CheckError {
    #[error("the destination did not supply its committee: {0}")]
    Unavailable(#[from] LedgerError),
    #[error("the destination has not followed its committee")]
    UnknownCommittee,
    #[error("it is invalid: {0}")]
    Invalid(#[from] VerifyError),
    #[error("its verification was cancelled: {0}")]
    Cancelled(#[from] JoinError),
}

/// Checks the certificates that the destination relies on now, with one page of its handovers in each
/// round. It ends when a pass over all pages has lacked no answer.
pub(super) async fn current(context: &Context, lane: Lane) {
    let destination = context.destination(lane.destination);
    let (mut first, mut must_retry) = (0, false);
    loop {
        let (page, mut new_keys) = (first..first + HANDOVERS_PER_PAGE, 0);
        context.metrics.lane_checks.inc();
        let trusted = destination.trusted_certificates(lane.source, page.clone()).await;
        must_retry |= trusted.is_err();
        if let Ok(trusted) = trusted {
            let handovers = trusted.iter().filter(|it| it.checkpoint.next.is_some()).count();
            first = if handovers < HANDOVERS_PER_PAGE { 0 } else { page.end };
            for certificate in trusted {
                must_retry |= complete_handover(context, lane.source, &certificate).await;
                if let Err(error) = check(context, lane, certificate, &mut new_keys).await {
                    tracing::debug!(%lane, %error, "skipped a reported certificate");
                    must_retry |= matches!(error, CheckError::Unavailable(_));
                }
            }
        }
        sleep(TIMERS.destination_poll.max(TIMERS.new_key_pause * new_keys)).await;
        if first == 0 && !std::mem::take(&mut must_retry) {
            return;
        }
    }
}

/// Checks the certificates that the destination accepted last, until both ledgers have answered. A
/// false one may have been replaced by a true one.
pub(super) async fn recent(context: &Context, lane: Lane) {
    let (monitor, mut must_retry) = (&context.views[lane.source.index()].monitor, true);
    while must_retry {
        context.metrics.lane_checks.inc();
        let recent =
            context.destination(lane.destination).trusted_certificates(lane.source, 0..0).await;
        must_retry = recent.is_err();
        for certificate in recent.unwrap_or_default() {
            if !monitor.lock().wants(Some(lane.destination), &certificate.checkpoint) {
                continue;
            }
            // The monitor holds few suspects, so true certificates are left out and the rest are paced.
            let verdict = look_up(context, CheckpointId::from(&certificate.checkpoint)).await;
            if verdict != Ok(Verdict::True) {
                must_retry |=
                    check_past(context, lane, certificate).await.is_err() || verdict.is_err();
            }
        }
        sleep(TIMERS.outage).await;
    }
}

/// Checks the certificates of `id` in the page of the destination's blocks at `from`, and returns
/// whether there were any.
pub(super) async fn in_blocks(
    context: &Context,
    lane: Lane,
    from: Height,
    id: CheckpointId,
) -> Result<bool, LedgerError> {
    context.metrics.lane_checks.inc();
    let certificates =
        context.destination(lane.destination).past_certificates(from, id.digest).await;
    let is_found = certificates.as_ref().is_ok_and(|it| !it.is_empty());
    if !is_found {
        sleep(TIMERS.monitor_interval).await;
    }
    for certificate in certificates? {
        check_past(context, lane, certificate).await?;
    }
    Ok(is_found)
}

/// Like [`check`], for a certificate that the destination may have rejected. It fails only if the
/// destination does not answer.
async fn check_past(
    context: &Context,
    lane: Lane,
    certificate: Certificate,
) -> Result<(), LedgerError> {
    let mut new_keys = 0;
    let checked = check(context, lane, certificate, &mut new_keys).await;
    sleep(TIMERS.monitor_interval.max(TIMERS.new_key_pause * new_keys)).await;
    match checked {
        Err(CheckError::Unavailable(error)) => Err(error),
        _ => Ok(()),
    }
}

/// Verifies a certificate and passes it to the monitor, unless it is known to be true.
/// Adds to `new_keys` the keys for which only the destination vouched, since those are slow to check.
async fn check(
    context: &Context,
    lane: Lane,
    certificate: Certificate,
    new_keys: &mut u32,
) -> Result<(), CheckError> {
    let (view, checkpoint) = (&context.views[lane.source.index()], &certificate.checkpoint);
    let known = {
        let monitor = view.monitor.lock();
        if !monitor.wants(Some(lane.destination), checkpoint) {
            return Ok(());
        }
        monitor.committee(checkpoint).or(monitor.disputed_committee(checkpoint)).cloned()
    };
    // A true certificate costs no new keys, so true handovers to large committees delay nothing.
    if known.is_none() && is_final(context, lane.source, checkpoint).await == Ok(true) {
        return Ok(());
    }
    // Section 7: a destination judges evidence by the committee that it has itself followed.
    let followed = followed_committee(context, lane, checkpoint).await?;
    let committee = known.filter(|known| *known == followed).unwrap_or_else(|| {
        *new_keys += followed.len() as u32;
        followed
    });
    let verified = verify(certificate, committee.clone()).await?;
    view.tell_monitor(|it| it.on_trusted(Some(lane.destination), verified, committee));
    Ok(())
}

/// Whether `checkpoint` is that of the header which `source` finalized at its height.
async fn is_final(
    context: &Context,
    source: LedgerId,
    checkpoint: &Checkpoint,
) -> Result<bool, LedgerError> {
    let truth = context.source(source).header_at(checkpoint.height).await?;
    Ok(truth.checkpoint() == checkpoint)
}

/// The committee that the lane's destination has followed in the era and epoch of `checkpoint`.
async fn followed_committee(
    context: &Context,
    lane: Lane,
    checkpoint: &Checkpoint,
) -> Result<Committee, CheckError> {
    let Checkpoint { era, epoch, .. } = *checkpoint;
    let destination = context.destination(lane.destination);
    destination
        .followed_committee(lane.source, era, epoch)
        .await?
        .ok_or(CheckError::UnknownCommittee)
}

/// Gives the source a handover's certificate that it awaits, and that a quorum has shown only to a destination.
/// The other ledgers can then follow that handover, and judge evidence against its committee.
/// Returns whether it did, since the source may yet lose it.
async fn complete_handover(context: &Context, source: LedgerId, certificate: &Certificate) -> bool {
    let checkpoint = &certificate.checkpoint;
    let committees = {
        let history = context.views[source.index()].history.borrow();
        let awaited = history.awaited().find(|it| it.finality.header().checkpoint() == *checkpoint);
        awaited.and_then(|it| Some((history.committee(checkpoint.epoch)?.clone(), it.next.clone())))
    };
    // Section 6: only an aggregate certificate makes a handover.
    let Some((outgoing, next)) = committees.filter(|_| certificate.is_aggregate()) else {
        return false;
    };
    match verify(certificate.clone(), outgoing.clone()).await {
        Ok(_) => {
            let handover =
                Submission::Handover(Handover::certified(certificate.clone(), &outgoing, &next));
            context.destination(source).submit(handover).await != SubmitResult::Redundant
        }
        Err(error) => {
            tracing::debug!(%source, %error, "skipped a handover's certificate");
            false
        }
    }
}

async fn verify(
    certificate: Certificate,
    committee: Committee,
) -> Result<VerifiedCertificate, CheckError> {
    Ok(spawn_blocking(move || certificate.verify(&committee)).await??)
}
