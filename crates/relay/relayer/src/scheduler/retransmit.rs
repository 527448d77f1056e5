//! When to stop counting on earlier uploads and on other relayers, and carry from the cursor.
//! The cursor must reach a goal, not merely move, or a rival could keep the hedge from ever running
//! out by delivering one message at a time.

use std::{ops::Range, time::Duration};

use tidewater_protocol::Sequence;

use super::backlog::first_of;
use crate::timing::TIMERS;

/// How many messages the cursor must pass within a hedge.
const STRIDE: u64 = 2048;
/// How many messages a rescue carries until one has been needed.
const PROBE: u64 = 32;
const MAX_RETRANSMISSION: u64 = 256 * STRIDE;

#[derive(Clone, Copy, Debug)]
struct Retransmission {
    at: Duration,
    cursor: Sequence,
    messages: u64,
    /// Whether the destination lacked what it brought.
    was_needed: bool,
}

#[derive(Debug, Default)]
pub(super) struct RetransmitTimer {
    /// What the cursor is to reach, and since when.
    goal: Option<(Sequence, Duration)>,
    last: Option<Retransmission>,
}

impl RetransmitTimer {
    /// The part of `awaited` to carry now whoever has claimed it, if the hedge has run out.
    ///
    /// After a rescue that was needed the next is much larger, since the grants must be bad.
    /// To a destination that is down, or only slow, they stay small. `slack` is added to the wait.
    pub fn retransmission(
        &mut self,
        now: Duration,
        awaited: Range<Sequence>,
        patient: bool,
        slack: Duration,
    ) -> Option<Range<Sequence>> {
        let cursor = awaited.start;
        let fresh = (!awaited.is_empty()).then(|| (first_of(awaited.clone(), STRIDE).end, now));
        self.goal = self.goal.filter(|(goal, _)| cursor < *goal).or(fresh);
        let (_, since) = self.goal?;
        if now
            < since
                + slack
                + if patient || self.is_stuck_at(cursor) {
                    TIMERS.backlog_retransmit_timeout
                } else {
                    TIMERS.live_retransmit_timeout
                }
        {
            return None;
        }
        let worked = self.last.filter(|last| {
            last.was_needed && now < last.at + slack + TIMERS.retransmit_growth_window
        });
        let messages =
            worked.map_or(PROBE, |last| (last.messages * 4).clamp(4 * STRIDE, MAX_RETRANSMISSION));
        self.last = Some(Retransmission { at: now, cursor, messages, was_needed: false });
        self.goal = fresh;
        Some(first_of(awaited, messages))
    }

    /// The destination took `sequences` as new. Says whether that shows the last rescue was needed.
    pub fn on_taken(&mut self, sequences: &Range<Sequence>) -> bool {
        let retransmission = self.last.as_mut().filter(|last| sequences.contains(&last.cursor));
        retransmission
            .is_some_and(|retransmission| !std::mem::replace(&mut retransmission.was_needed, true))
    }

    /// Whether a rescue has been tried at this very cursor.
    pub fn is_stuck_at(&self, cursor: Sequence) -> bool {
        self.last.is_some_and(|last| last.cursor == cursor)
    }
}
