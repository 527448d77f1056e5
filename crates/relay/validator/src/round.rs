//! Decides whether a batch of votes should wait for more sources. It takes the time as an argument.
//!
//! Busy ledgers make their checkpoints at the same ticks. One batch for all of them takes one sync and one
//! signature, and validators with equal batches share one Merkle path in a certificate. So a batch waits
//! for each source that made a checkpoint at the last few ticks, and has yet to show this one's. Ticks are
//! read from the checkpoints' own times, so validators agree on them however late they run. A batch waits
//! for no other source, and so an idle one delays nobody.
//!
//! In a congested wide network, sources use only the ticks that are multiples of their *stride*.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use tidewater_connector::MAX_CHECKPOINT_STRIDE;
use tidewater_protocol::LedgerId;

use crate::timing::TIMERS;

/// A source is busy once it has made checkpoints at so many ticks in a row.
const BUSY_TICKS: u32 = 3;
/// A source that has not been heard for so many ticks is busy no longer.
const STOPPED_TICKS: u32 = 4;
/// A batch may wait one [`Rounds::window`] for every so many sources that are in it.
const SOURCES_PER_WINDOW: usize = 12;

/// Each source's last checkpoint, and the batch that is open.
pub(crate) struct Rounds {
    tick: Duration,
    heard: BTreeMap<LedgerId, Arrival>,
    open: Option<OpenBatch>,
}

#[derive(Clone, Copy)]
struct Arrival {
    at: Instant,
    /// The number of the checkpoint's tick.
    tick: u64,
    /// The stride that the source seems to have.
    stride: u64,
    /// How many of its ticks in a row, up to that one, have had a checkpoint.
    streak: u32,
}

struct OpenBatch {
    opened: Instant,
    /// When a source last joined it.
    joined: Instant,
    sources: BTreeSet<LedgerId>,
    /// The ticks at which they joined.
    ticks: BTreeSet<u64>,
}

impl Rounds {
    pub fn new(tick: Duration) -> Self {
        Self { tick, heard: BTreeMap::new(), open: None }
    }

    /// How long a batch waits for the next source. This is the most that a slow one can delay the others.
    fn window(&self) -> Duration {
        let short = (self.tick / 4).clamp(Duration::from_millis(1), Duration::from_millis(8));
        short.max(self.tick / 5)
    }

    /// Notes the arrival of a checkpoint that is dated `time_ms`.
    pub fn on_checkpoint(&mut self, source: LedgerId, time_ms: u64, now: Instant) {
        let tick = time_ms / (self.tick.as_millis() as u64).max(1);
        let (stride, streak) = match self.heard.get(&source) {
            Some(last) if last.tick == tick => (last.stride, last.streak),
            Some(last) if self.is_stride(last, tick) => {
                (tick - last.tick, last.streak.saturating_add(1))
            }
            _ => (1, 1),
        };
        self.heard.insert(source, Arrival { at: now, tick, stride, streak });
        // A batch that is still open after a tick has had no checkpoint that could be signed.
        self.open.take_if(|batch| now - batch.joined > self.tick);
        let (sources, ticks) = Default::default();
        let batch = self.open.get_or_insert(OpenBatch { opened: now, joined: now, sources, ticks });
        if batch.sources.insert(source) {
            batch.joined = now;
            batch.ticks.insert(tick);
        }
    }

    /// Whether `tick` is the next after `last` for some stride that a source may have.
    fn is_stride(&self, last: &Arrival, tick: u64) -> bool {
        let longest = if self.heard.len() > SOURCES_PER_WINDOW { MAX_CHECKPOINT_STRIDE } else { 1 };
        let gap = tick.saturating_sub(last.tick);
        gap.is_power_of_two() && gap <= longest && tick.is_multiple_of(gap)
    }

    /// When the last checkpoint of `source` arrived.
    pub fn last_heard(&self, source: LedgerId) -> Option<Instant> {
        self.heard.get(&source).map(|last| last.at)
    }

    /// Whether the stream of `source` has brought a checkpoint so lately that it will bring the next.
    pub fn is_live(&self, source: LedgerId, now: Instant) -> bool {
        let last = self.heard.get(&source);
        last.is_some_and(|last| now - last.at < self.patience(last).max(TIMERS.live_source))
    }

    /// How long after `last` its source counts as stopped.
    fn patience(&self, last: &Arrival) -> Duration {
        self.tick * (last.stride as u32 + STOPPED_TICKS - 1)
    }

    /// Until when the open batch should wait, or `None` if it should be signed now.
    pub fn wait_until(&self, now: Instant) -> Option<Instant> {
        let batch = self.open.as_ref()?;
        let is_awaited = |(source, last): (&LedgerId, &Arrival)| {
            last.streak >= BUSY_TICKS
                && batch.ticks.contains(&last.tick.saturating_add(last.stride))
                && !batch.sources.contains(source)
                && now - last.at < self.patience(last)
        };
        let longest = self.window() * batch.sources.len().div_ceil(SOURCES_PER_WINDOW) as u32;
        let until = (batch.joined + self.window()).min(batch.opened + longest.min(self.tick));
        (now < until && self.heard.iter().any(is_awaited)).then_some(until)
    }

    /// Notes that the open batch has been taken.
    pub fn close(&mut self) {
        self.open = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays checkpoints, each given as its source, its time and its arrival, with a tick of 100 ms.
    /// Returns until when the batch waits after each.
    fn waits(arrivals: impl IntoIterator<Item = (u16, u64, u64)>) -> Vec<Option<u128>> {
        let (start, mut rounds) = (Instant::now(), Rounds::new(Duration::from_millis(100)));
        let arrive = |(source, time_ms, arrival_ms)| {
            let now = start + Duration::from_millis(arrival_ms);
            if rounds.wait_until(now).is_none() {
                rounds.close();
            }
            rounds.on_checkpoint(LedgerId(source), time_ms, now);
            rounds.wait_until(now).map(|until| (until - start).as_millis())
        };
        arrivals.into_iter().map(arrive).collect()
    }

    fn busy(sources: u16) -> impl Iterator<Item = (u16, u64, u64)> {
        [0, 100, 200].into_iter().flat_map(move |ms| (0..sources).map(move |it| (it, ms, ms)))
    }

    #[test]
    fn a_round_waits_for_a_busy_source_but_not_for_an_idle_one_or_one_that_has_stopped() {
        let later = [(2, 210, 210), (0, 300, 370), (1, 300, 375), (0, 400, 400), (0, 500, 500)];
        assert_eq!(waits(busy(2).chain(later))[6..], [None, Some(390), None, Some(420), None]);
    }

    #[test]
    fn a_round_of_sources_that_use_every_fourth_tick_is_one_batch() {
        let rounds = [0, 400, 800, 1200].into_iter();
        let waits = waits(rounds.flat_map(|ms| (0..64).map(move |it| (it, ms, ms))));
        assert!(waits[192..255].iter().all(Option::is_some) && waits[255].is_none());
    }

    #[test]
    fn a_source_is_live_between_its_checkpoints_however_long_a_tick_is() {
        let (start, tick) = (Instant::now(), Duration::from_millis(250));
        let mut rounds = Rounds::new(tick);
        rounds.on_checkpoint(LedgerId(0), 0, start);
        assert_eq!(
            [1, 3, 4].map(|it| rounds.is_live(LedgerId(0), start + it * tick)),
            [true, true, false]
        );
    }

    #[test]
    fn a_wide_round_stays_one_batch_while_its_sources_keep_arriving() {
        let waits = waits(busy(64).chain((0..64).map(|it| (it, 300, 300 + u64::from(it)))));
        assert!(waits[192..255].iter().all(Option::is_some) && waits[255].is_none());
    }
}
