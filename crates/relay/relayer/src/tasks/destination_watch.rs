//! Resolves the [doubts](super::doubts) about one destination (protocol.md, section 9).
//!
//! A digest that the source's stream has not shown is compared with the source's header at its height.
//! Only if that does not confirm it are the lane's certificates fetched. At the start, and whenever the
//! destination's stream may have left blocks out, the same is done with the digests of all certificates
//! that its light clients keep. Each lane's checks run by themselves, so no source delays another.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, future::join3, stream::FuturesUnordered};
use tidewater_connector::{CheckpointId, LedgerError, MAX_KEPT_CHECKPOINTS};
use tidewater_protocol::{Height, Lane, LedgerId};
use tokio::time::sleep;

use super::checkpoint_lookup::{Verdict, known_verdict, look_up};
use super::doubts::{Check, Doubts};
use super::{context::Context, history_scan, lane_check};
use crate::timing::TIMERS;

/// How many of a lane's kept certificates its state rests on. They are compared without a pause.
const RELIED_ON: usize = 3;

/// Watches `destination` for ever.
pub(super) async fn run(context: &Context, destination: LedgerId) {
    let doubts = &context.served_destinations[&destination].doubts;
    let watch = Watch { context, destination, doubts };
    join3(watch.run_checks(), watch.catch_up(), history_scan::run(context, destination, doubts))
        .await;
}

struct Watch<'a> {
    context: &'a Context,
    destination: LedgerId,
    doubts: &'a Doubts,
}

impl Watch<'_> {
    /// Runs each requested check. One that is requested while it runs is repeated afterwards.
    async fn run_checks(&self) {
        let (mut running, mut checks) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            tokio::select! {
                Some(ended) = checks.next() => { running.remove(&ended); }
                next = self.doubts.next_check(&running) => {
                    running.insert(next);
                    checks.push(self.check(next));
                }
            }
        }
    }

    async fn check(&self, (source, check): (LedgerId, Check)) -> (LedgerId, Check) {
        let lane = Lane { source, destination: self.destination };
        match check {
            Check::Unknown => self.compare_unknown(lane).await,
            Check::Current => lane_check::current(self.context, lane).await,
            Check::Recent => lane_check::recent(self.context, lane).await,
        }
        (source, check)
    }

    async fn compare_unknown(&self, lane: Lane) {
        while let Some((id, block)) = self.doubts.next_unknown(lane.source) {
            if known_verdict(self.context, &id).is_none() && block.is_some() {
                // The source's stream is usually only a moment behind.
                sleep(TIMERS.suspect_grace).await;
            }
            if look_up(self.context, id).await == Ok(Verdict::True) {
                continue;
            }
            self.doubts.request(lane.source, Check::Current);
            // Later certificates may have replaced it in the light client by now.
            let Some(block) = block else {
                self.doubts.request(lane.source, Check::Recent);
                continue;
            };
            match lane_check::in_blocks(self.context, lane, block, id).await {
                Ok(true) => {}
                Ok(false) => self.doubts.request(lane.source, Check::Recent),
                Err(_) => self.doubts.add_block(block),
            }
        }
    }

    /// Reads what the destination's stream has left out, each time that it may have.
    async fn catch_up(&self) {
        let mut from = self.doubts.next_missed().await;
        loop {
            let older = self.read_kept(from).await;
            sleep(TIMERS.destination_poll).await;
            let Ok(older) = older else { continue };
            from = tokio::select! {
                from = self.doubts.next_missed() => from,
                () = self.compare_older(older) => self.doubts.next_missed().await,
            };
        }
    }

    /// Queues the blocks since `from`, and the checkpoints that the lanes rely on. Returns the other
    /// checkpoints that the light clients keep.
    async fn read_kept(&self, from: Height) -> Result<Vec<CheckpointId>, LedgerError> {
        let (context, destination) = (self.context, self.destination);
        let mut kept = context.destination(destination).kept_checkpoints().await?;
        let newest = context.source(destination).newest_of_quorum().await?.header().height;
        self.doubts.add_unwatched(from.min(newest).max(Height(1))..newest.next());
        kept.retain(|id| context.serves(Lane { source: id.source, destination }));
        let mut counts = BTreeMap::<_, usize>::new();
        kept.retain(|id| {
            let count = counts.entry(id.source).or_default();
            *count += 1;
            if *count <= RELIED_ON {
                self.doubts.add_unknown(*id, None);
            } else if *count == MAX_KEPT_CHECKPOINTS / 2 {
                // The list may lack the lane's oldest handovers.
                self.doubts.request(id.source, Check::Current);
            }
            (RELIED_ON + 1..=MAX_KEPT_CHECKPOINTS).contains(count)
        });
        Ok(kept)
    }

    /// Compares these checkpoints at a slow pace, until their sources have answered about each.
    async fn compare_older(&self, mut ids: Vec<CheckpointId>) {
        let pause = TIMERS.old_checkpoint_pause * self.context.genesis.ledger_count() as u32;
        while !ids.is_empty() {
            let mut silent = BTreeSet::new();
            for id in std::mem::take(&mut ids) {
                if silent.contains(&id.source) {
                    ids.push(id);
                    continue;
                }
                if known_verdict(self.context, &id).is_none() {
                    sleep(pause).await;
                }
                match look_up(self.context, id).await {
                    Ok(Verdict::True) => {}
                    Ok(Verdict::Suspect | Verdict::Pruned) => {
                        self.doubts.request(id.source, Check::Current);
                        self.doubts.request(id.source, Check::Recent);
                    }
                    Err(_) => {
                        silent.insert(id.source);
                        ids.push(id);
                    }
                }
            }
            sleep(TIMERS.outage).await;
        }
    }
}
