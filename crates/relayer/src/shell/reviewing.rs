//! Looks back over the blocks that a destination made while this relayer was down or cut off.
//!
//! Shows the monitor every block that believed a head or a count that is not the source's, or followed
//! a handover. Cannot see what has been pruned.

use futures::StreamExt;
use tidewater_proof::{Header, Height, LedgerId};
use tidewater_wire::{Reliance, Source, Unanswered};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use super::{Context, Error, News};
use crate::timing::TIMERS;

/// How much of a destination's chain the monitor has been shown as it grew.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Coverage {
    /// Blocks up to here may have been missed.
    missed: Height,
    reached: Height,
    /// Whether something was missed since `reached`.
    pub broken: bool,
}

impl Coverage {
    pub fn reach(&mut self, height: Height, unbroken: bool) {
        if std::mem::take(&mut self.broken) || !unbroken {
            self.missed = height;
        }
        self.reached = height;
    }
}

pub(super) async fn review(
    context: &Context,
    destination: LedgerId,
    coverage: watch::Receiver<Coverage>,
) -> Result<(), Error> {
    let mut reviewed = context.folder.reviewed(destination)?;
    let mut seen = reviewed;
    loop {
        let Coverage { missed, reached, .. } = *coverage.borrow();
        if reviewed < missed {
            reviewed = look_back(context, destination, reviewed, missed).await;
            seen = reviewed;
        } else {
            // A round behind, so that a crash forgets nothing that the monitor is still judging.
            reviewed = reviewed.max(std::mem::replace(&mut seen, reached));
        }
        context.folder.set_reviewed(destination, reviewed).await?;
        sleep(TIMERS.scan_save_interval).await;
    }
}

/// Reviews the blocks after `reviewed` up to `last`, and returns how far it got.
async fn look_back(context: &Context, ledger: LedgerId, reviewed: Height, last: Height) -> Height {
    let mut reviewed = skip_pruned(&**context.source(ledger), reviewed, last).await;
    let mut blocks = context.destination(ledger).reliances(reviewed.next());
    while reviewed < last {
        let Ok(Some((height, reliances))) =
            timeout(5 * TIMERS.scan_save_interval, blocks.next()).await
        else {
            break;
        };
        let mut doubtful = false;
        for reliance in reliances {
            doubtful = doubtful || !is_borne_out(context, ledger, reliance).await;
        }
        if doubtful && show(context, ledger, height).await.is_err() {
            break;
        }
        reviewed = height;
        sleep(TIMERS.scan_pause).await;
    }
    reviewed
}

/// The last height from `low` to `high` before those that the ledger still has.
async fn skip_pruned(ledger: &dyn Source, mut low: Height, mut high: Height) -> Height {
    let mut probe = low.next();
    while low < high {
        match ledger.final_at(probe).await {
            Err(Unanswered::Pruned) => low = probe,
            _ => high = Height(probe.0 - 1),
        }
        probe = Height(low.0.midpoint(high.0)).next();
    }
    low
}

async fn is_borne_out(context: &Context, destination: LedgerId, reliance: Reliance) -> bool {
    let (Reliance::Head { source, certified, .. } | Reliance::Count { source, certified, .. }) =
        reliance
    else {
        return false;
    };
    let agrees = |truth: &Header| match reliance {
        Reliance::Head { head, .. } => truth.outbound.get(destination.index()) == Some(&head),
        Reliance::Count { count, .. } => truth.applied.get(destination.index()) == Some(&count),
        Reliance::Handover => false,
    };
    match context.source(source).final_at(certified).await {
        Ok(block) => agrees(block.header()),
        Err(unanswered) => unanswered == Unanswered::Pruned,
    }
}

async fn show(context: &Context, destination: LedgerId, height: Height) -> Result<(), Unanswered> {
    for submission in context.destination(destination).submissions(height).await? {
        if let Some(certificate) = submission.certificate().cloned().map(Box::new)
            && let Some(monitor) = context.monitors.get(&certificate.checkpoint.source)
        {
            monitor.send(News::Accepted(certificate)).await.ok();
        }
    }
    Ok(())
}
