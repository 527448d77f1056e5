//! Reads both copies of a store after each start, and then daily, so that one's damage is found while
//! the other is whole. It works for a tenth of the time.

use std::ops::Bound;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use super::log::Segment;
use super::{Alarm, Index, Snapshot, Space, StoreError};

const INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);
/// How many times as long as each step it rests after that.
const REST: u32 = 9;
/// The pairs that are read from one snapshot. A long one would keep replaced tables and memory.
const STEP_PAIRS: usize = 10_000;

/// Scrubs until it has raised the alarm, or the other end of `stop` is dropped. It leaves out a log that is
/// known to be damaged.
pub fn run(index: &Index, alarm: &Arc<Alarm>, is_log_whole: bool, stop: &Receiver<()>) {
    let wait = |time| stop.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
    loop {
        let mut began = Instant::now();
        let rest = || {
            let goes_on = wait(began.elapsed() * REST);
            began = Instant::now();
            goes_on
        };
        if pass(index, alarm, is_log_whole, rest).is_err() || !wait(INTERVAL) {
            return;
        }
    }
}

/// Reads everything once, unless `goes_on` says otherwise after a step.
pub fn pass(
    index: &Index,
    alarm: &Arc<Alarm>,
    with_log: bool,
    mut goes_on: impl FnMut() -> bool,
) -> Result<(), StoreError> {
    for number in (1..=index.flushed()).filter(|_| with_log) {
        if !Segment::read(index.store(), number).map_err(|it| alarm.raise(it))?.is_closed {
            return Err(alarm.raise(StoreError::LogDamaged(number)));
        }
        if !goes_on() {
            return Ok(());
        }
    }
    for space in Space::ALL {
        let mut after = Bound::Unbounded;
        loop {
            let pairs = Snapshot::new(index, alarm).range(space, (after, Bound::Unbounded));
            let last = pairs.take(STEP_PAIRS).try_fold(None, |_, pair| pair.map(Some))?;
            let Some((key, _)) = last else { break };
            after = Bound::Excluded(key);
            if !goes_on() {
                return Ok(());
            }
        }
    }
    Ok(())
}
