//! A lane's retransmission timer. When it expires, the relayer stops relying on earlier uploads and
//! on other relayers, and delivers from the cursor.
//!
//! The cursor must reach a goal to reset the timer. If any movement reset it, a Byzantine relayer
//! could slow the lane by delivering one message at a time.

use std::{ops::Range, time::Duration};

use tidewater_protocol::Sequence;

use super::backlog::first_of;
use crate::timing::TIMERS;

/// The number of messages that the cursor must pass within one timeout.
const PROGRESS_GOAL: u64 = 2048;
/// The size of a retransmission, in messages, until one has proved necessary.
const PROBE_MESSAGES: u64 = 32;
const MAX_RETRANSMISSION: u64 = 256 * PROGRESS_GOAL;

#[derive(Clone, Copy, Debug)]
struct Retransmission {
    at: Duration,
    cursor: Sequence,
    messages: u64,
    /// Whether the destination lacked the retransmitted messages.
    was_needed: bool,
}

#[derive(Debug, Default)]
pub(super) struct RetransmitTimer {
    /// The sequence number that the cursor must reach, and the time at which the timer started.
    goal: Option<(Sequence, Duration)>,
    last: Option<Retransmission>,
}

impl RetransmitTimer {
    /// Returns the part of `awaited` to retransmit, whoever has claimed it, if the timer has
    /// expired.
    ///
    /// After a retransmission that was needed, the next is much larger, because the destination's
    /// assignments must be faulty. Retransmissions to a destination that is down or slow stay
    /// small. `slack` extends the timeout.
    pub fn retransmission(
        &mut self,
        now: Duration,
        pending_messages: Range<Sequence>,
        use_long_timeout: bool,
        extra_timeout: Duration,
    ) -> Option<Range<Sequence>> {
        let cursor = pending_messages.start;
        let fresh = (!pending_messages.is_empty())
            .then(|| (first_of(pending_messages.clone(), PROGRESS_GOAL).end, now));
        self.goal = self.goal.filter(|(goal, _)| cursor < *goal).or(fresh);
        let (_, since) = self.goal?;
        if now
            < since
                + extra_timeout
                + if use_long_timeout || self.is_stuck_at(cursor) {
                    TIMERS.backlog_retransmit_timeout
                } else {
                    TIMERS.live_retransmit_timeout
                }
        {
            return None;
        }
        let worked = self.last.filter(|last| {
            last.was_needed && now < last.at + extra_timeout + TIMERS.retransmit_growth_window
        });
        let messages = worked.map_or(PROBE_MESSAGES, |last| {
            (last.messages * 4).clamp(4 * PROGRESS_GOAL, MAX_RETRANSMISSION)
        });
        self.last = Some(Retransmission { at: now, cursor, messages, was_needed: false });
        self.goal = fresh;
        Some(first_of(pending_messages, messages))
    }

    /// Records that the destination accepted `sequences` as new. Returns whether that shows the
    /// last retransmission to have been needed.
    pub fn on_accepted(&mut self, sequences: &Range<Sequence>) -> bool {
        let retransmission = self.last.as_mut().filter(|last| sequences.contains(&last.cursor));
        retransmission
            .is_some_and(|retransmission| !std::mem::replace(&mut retransmission.was_needed, true))
    }

    /// Whether the last retransmission began at `cursor`, which has therefore not moved since.
    pub fn is_stuck_at(&self, cursor: Sequence) -> bool {
        self.last.is_some_and(|last| last.cursor == cursor)
    }
}
