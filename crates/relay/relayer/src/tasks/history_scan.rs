//! Compares the certificates in a destination's retained blocks with their sources' headers, for the
//! blocks that this relayer has not watched (protocol.md, section 9).
//!
//! A false certificate over true messages leaves no false state, and later ones soon replace it
//! among the light client's recent certificates. Only its source's header at that height refutes it.
//! The scan reads digests, and fetches a certificate only if its digest is false.

use std::collections::BTreeSet;
use std::ops::Range;

use futures::future::join;
use parking_lot::Mutex;
use tidewater_connector::{CheckpointId, LedgerError};
use tidewater_protocol::{Height, Lane, LedgerId};
use tokio::time::{Instant, sleep};

use super::{context::Context, lane_poll};
use crate::timing::TIMERS;

/// After each page the scan pauses this many times as long as the page took, so that it yields to
/// deliveries at both ends.
const PAUSE_FACTOR: u32 = 3;
/// The most digests of true checkpoints that are remembered. All destinations hold the same ones.
const MAX_CONFIRMED: usize = 1 << 17;

/// The heights that remain to be scanned.
#[derive(Default)]
struct Unwatched(Mutex<Option<Range<Height>>>);

impl Unwatched {
    fn add(&self, new: Range<Height>) {
        let mut known = self.0.lock();
        let old = known.clone().unwrap_or(new.clone());
        *known = Some(old.start.min(new.start)..old.end.max(new.end));
    }
}

/// Scans what `destination` finalized before this relayer started, and during each later outage.
pub(super) async fn run(context: &Context, destination: LedgerId) {
    let unwatched = Unwatched::default();
    let watch = async {
        let (mut seen, mut answered_at) = (Height(1), None::<Instant>);
        loop {
            if let Ok(newest) = context.source(destination).newest().await {
                let height = newest.header().height;
                if answered_at.replace(Instant::now()).is_none_or(|it| it.elapsed() > TIMERS.outage)
                {
                    unwatched.add(seen.min(height)..height.next());
                }
                seen = height;
            }
            sleep(TIMERS.destination_poll).await;
        }
    };
    let scans = async {
        loop {
            let heights = unwatched.0.lock().take();
            match scan(context, destination, heights.unwrap_or(Height(0)..Height(0))).await {
                None => sleep(TIMERS.destination_poll).await,
                Some(rest) => {
                    unwatched.add(rest);
                    sleep(TIMERS.outage).await;
                }
            }
        }
    };
    join(watch, scans).await;
}

/// Scans `heights`, oldest first to stay ahead of pruning. Returns those that must be scanned again
/// because a ledger did not answer.
async fn scan(
    context: &Context,
    destination: LedgerId,
    heights: Range<Height>,
) -> Option<Range<Height>> {
    let (mut from, mut again, mut silent) = (heights.start, None, BTreeSet::new());
    while from < heights.end {
        let began = Instant::now();
        let page = context.destination(destination).past_checkpoints(from).await;
        let Some((ids, next)) = page.ok().filter(|(_, next)| *next > from) else {
            // Nothing follows the newest block, which a restore may have lowered.
            let newest = context.source(destination).newest().await;
            let is_done = newest.is_ok_and(|it| it.header().height < from);
            return again.or((!is_done).then_some(from)).map(|from| from..heights.end);
        };
        for id in ids {
            let is_served = id.source != destination && context.served.contains(&id.source);
            if is_served
                && !silent.contains(&id.source)
                && compare(context, destination, from, id).await.is_err()
            {
                // A source that is down must not hold up the others.
                silent.insert(id.source);
                again.get_or_insert(from);
            }
        }
        from = next;
        sleep(TIMERS.monitor_interval.max(began.elapsed() * PAUSE_FACTOR)).await;
    }
    again.map(|from| from..heights.end)
}

/// Passes the certificates of `id`, in the page at `from`, to the monitor if its source has finalized
/// another header at that height, or none.
async fn compare(
    context: &Context,
    destination: LedgerId,
    from: Height,
    id: CheckpointId,
) -> Result<(), LedgerError> {
    if context.confirmed.lock().contains(&id.digest) {
        return Ok(());
    }
    let truth = match context.source(id.source).header_at(id.height).await {
        Err(LedgerError::Pruned) => return Ok(()),
        // The source's newest header refutes a height that it has not reached.
        Err(LedgerError::NotYet) => None,
        truth => Some(CheckpointId::from(&truth?.header().checkpoint())),
    };
    if truth == Some(id) {
        let mut confirmed = context.confirmed.lock();
        if confirmed.len() >= MAX_CONFIRMED {
            confirmed.clear();
        }
        confirmed.insert(id.digest);
    } else if truth.is_none_or(|it| it.era == id.era) {
        let lane = Lane { source: id.source, destination };
        for certificate in
            context.destination(destination).past_certificates(from, id.digest).await?
        {
            lane_poll::check_past(context, lane, certificate).await?;
        }
    }
    Ok(())
}
