//! Polls one lane's destination for the certificates that it has accepted, and passes them to the
//! source's [`Monitor`](crate::Monitor) (protocol.md, section 9).
//!
//! This finds a forgery that no running relayer saw, or that one saw and then forgot. The rate is
//! fixed and no chain is followed, so a captured destination can cause only a bounded amount of work.

use futures::future::join;
use tidewater_connector::{HANDOVERS_PER_PAGE, LedgerError};
use tidewater_protocol::{
    Certificate, Checkpoint, Committee, Handover, Lane, LedgerId, Submission, VerifiedCertificate,
    VerifyError,
};
use tokio::{
    sync::Notify,
    task::{JoinError, spawn_blocking},
    time::{Instant, sleep, timeout},
};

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

/// Polls the destination of `lane` for ever.
pub(super) async fn run(context: &Context, lane: Lane) {
    let reconnected = Notify::new();
    join(poll_current(context, lane, &reconnected), poll_recent(context, lane, &reconnected)).await;
}

/// Checks the certificates that the destination relies on now, with one page of its handovers in each round.
async fn poll_current(context: &Context, lane: Lane, reconnected: &Notify) {
    let destination = context.destination(lane.destination);
    let (mut first, mut answered_at) = (0, Instant::now());
    loop {
        let (page, mut new_keys) = (first..first + HANDOVERS_PER_PAGE, 0);
        if let Ok(trusted) = destination.trusted_certificates(lane.source, page.clone()).await {
            // After an outage or a pause, the live stream has missed some certificates.
            if std::mem::replace(&mut answered_at, Instant::now()).elapsed() > TIMERS.outage {
                reconnected.notify_one();
            }
            let handovers = trusted.iter().filter(|it| it.checkpoint.next.is_some()).count();
            first = if handovers < HANDOVERS_PER_PAGE { 0 } else { page.end };
            for certificate in trusted {
                complete_handover(context, lane.source, &certificate).await;
                // The next round tries again.
                if let Err(error) = check(context, lane, certificate, &mut new_keys).await {
                    tracing::debug!(%lane, %error, "skipped a reported certificate");
                }
            }
        }
        sleep(TIMERS.destination_poll.max(TIMERS.new_key_pause * new_keys)).await;
    }
}

/// Checks the certificates that the destination accepted last: at the start, after each outage, and
/// at a slow fixed rate. A false one may have been replaced by a true one while this relayer was away.
async fn poll_recent(context: &Context, lane: Lane, reconnected: &Notify) {
    let monitor = &context.views[lane.source.index()].monitor;
    loop {
        let recent =
            context.destination(lane.destination).trusted_certificates(lane.source, 0..0).await;
        let mut must_retry = recent.is_err();
        for certificate in recent.unwrap_or_default() {
            if !monitor.lock().wants(Some(lane.destination), &certificate.checkpoint) {
                continue;
            }
            // The monitor holds few suspects, so true certificates are left out and the rest are paced.
            let (mut new_keys, truth) =
                (0, is_final(context, lane.source, &certificate.checkpoint).await);
            if truth != Ok(true) {
                let checked = check(context, lane, certificate, &mut new_keys).await;
                must_retry |= matches!(checked, Err(CheckError::Unavailable(_)))
                    || matches!(truth, Err(LedgerError::Unavailable(_)));
            }
            sleep(TIMERS.monitor_interval.max(TIMERS.new_key_pause * new_keys)).await;
        }
        let pause = if must_retry { TIMERS.outage } else { TIMERS.recent_certificates_poll };
        timeout(pause, reconnected.notified()).await.ok();
    }
}

/// Like [`check`], for a certificate from the destination's blocks, which may have rejected it. It fails
/// only if the destination does not answer.
pub(super) async fn check_past(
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
    let (monitor, checkpoint) =
        (&context.views[lane.source.index()].monitor, &certificate.checkpoint);
    let known = {
        let monitor = monitor.lock();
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
    monitor.lock().on_trusted(Some(lane.destination), verified, committee);
    Ok(())
}

/// Whether `checkpoint` is that of the header which `source` finalized at its height.
async fn is_final(
    context: &Context,
    source: LedgerId,
    checkpoint: &Checkpoint,
) -> Result<bool, LedgerError> {
    let truth = context.source(source).header_at(checkpoint.height).await?;
    Ok(truth.header().checkpoint() == *checkpoint)
}

/// The committee that the lane's destination has followed in the era and epoch of `checkpoint`.
async fn followed_committee(
    context: &Context,
    lane: Lane,
    checkpoint: &Checkpoint,
) -> Result<Committee, CheckError> {
    let Checkpoint { era, epoch, .. } = *checkpoint;
    let link = context.destination(lane.destination).chain_link(lane.source, era, epoch).await?;
    // The first link of a lane may be a recovery of the destination, which has an era of its own.
    let link = link.filter(|it| !it.handovers.is_empty() || it.start().1 == epoch);
    let link = link.ok_or(CheckError::UnknownCommittee)?;
    Ok(link.committees().next().unwrap_or(&context.genesis.committee).clone())
}

/// Gives the source a handover's certificate that it awaits, and that a quorum has shown only to a destination.
/// The other ledgers can then follow that handover, and judge evidence against its committee.
async fn complete_handover(context: &Context, source: LedgerId, certificate: &Certificate) {
    let checkpoint = &certificate.checkpoint;
    let committees = {
        let history = context.views[source.index()].history.borrow();
        let awaited = history.awaited().find(|it| it.finality.header().checkpoint() == *checkpoint);
        awaited.and_then(|it| Some((history.committee(checkpoint.epoch)?.clone(), it.next.clone())))
    };
    // Section 6: only an aggregate certificate makes a handover.
    let Some((outgoing, next)) = committees.filter(|_| certificate.is_aggregate()) else { return };
    match verify(certificate.clone(), outgoing).await {
        Ok(_) => {
            let handover = Submission::Handover(Handover::certified(certificate.clone(), next));
            context.destination(source).submit(handover).await;
        }
        Err(error) => tracing::debug!(%source, %error, "skipped a handover's certificate"),
    }
}

async fn verify(
    certificate: Certificate,
    committee: Committee,
) -> Result<VerifiedCertificate, CheckError> {
    Ok(spawn_blocking(move || certificate.verify(&committee)).await??)
}
