//! A lane's retransmission timer. When it expires, the relayer stops relying on earlier uploads and
//! on other relayers, and delivers from the cursor.
//!
//! The cursor must reach a goal to reset the timer. If any movement reset it, a Byzantine relayer
//! could slow the lane by delivering one message at a time.
//!
//! Bundles get no result, so a late cursor does not show whether they are lost or only queued. A lane
//! without a backlog therefore sends a probe first, and repeats nothing that the destination holds.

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

/// How far the question whether overdue messages have arrived has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Probe {
    #[default]
    Unasked,
    /// The destination has been asked about this goal.
    Open(Sequence),
    /// The destination lacks some of the messages before this goal.
    Lost(Sequence),
}

/// What an expired timer calls for.
#[derive(Debug)]
pub(super) enum Expiry {
    /// Ask whether the destination has all messages before this one.
    Probe(Sequence),
    /// Deliver these messages, whoever has claimed them.
    Retransmit(Range<Sequence>),
}

#[derive(Clone, Copy, Debug)]
struct Goal {
    /// The sequence number that the cursor must reach.
    end: Sequence,
    set_at: Duration,
    /// The time from which the timeout counts.
    since: Duration,
    /// Whether a probe has shown that the destination holds the messages.
    has_arrived: bool,
}

#[derive(Debug, Default)]
pub(super) struct RetransmitTimer {
    goal: Option<Goal>,
    expires_at: Option<Duration>,
    probe: Probe,
    /// The cursor when the timer last expired.
    expired_at: Option<Sequence>,
    last: Option<Retransmission>,
}

impl RetransmitTimer {
    /// Returns what to do about `pending_messages`, if the timer has expired.
    ///
    /// After a retransmission that was needed, the next is much larger, because the destination's
    /// assignments must be faulty. Retransmissions to a destination that is down or slow stay
    /// small. A lane with a backlog passes its `extra_timeout`, and sends no probe. `scaled` reduces a
    /// count of large messages.
    pub fn poll(
        &mut self,
        now: Duration,
        pending_messages: Range<Sequence>,
        is_held: bool,
        extra_timeout: Option<Duration>,
        scaled: impl Fn(u64) -> u64,
    ) -> Option<Expiry> {
        let (cursor, end) =
            (pending_messages.start, first_of(pending_messages.clone(), scaled(PROGRESS_GOAL)).end);
        let fresh =
            (cursor < end).then_some(Goal { end, set_at: now, since: now, has_arrived: false });
        // The messages may have turned out to be large since the goal was set.
        let open = self.goal.filter(|goal| cursor < goal.end && cursor < end);
        self.goal = open.map(|goal| Goal { end: goal.end.min(end), ..goal }).or(fresh);
        let (has_backlog, extra_timeout) =
            (extra_timeout.is_some(), extra_timeout.unwrap_or_default());
        let is_held = is_held || self.goal.is_some_and(|goal| goal.has_arrived);
        let was_in_vain = self.last.is_some_and(|last| last.cursor == cursor);
        let timeout = match has_backlog || is_held || was_in_vain {
            true => TIMERS.backlog_retransmit_timeout + extra_timeout,
            false => TIMERS.live_retransmit_timeout,
        };
        self.expires_at = self.goal.map(|goal| goal.since + timeout).filter(|at| now < *at);
        let goal = self.goal.filter(|_| self.expires_at.is_none())?;
        self.expired_at = Some(cursor);
        if !has_backlog && self.probe != Probe::Lost(goal.end) {
            if matches!(self.probe, Probe::Open(_)) {
                return None;
            }
            self.probe = Probe::Open(goal.end);
            return Some(Expiry::Probe(goal.end));
        }
        let worked = self.last.filter(|last| {
            last.was_needed && now < last.at + extra_timeout + TIMERS.retransmit_growth_window
        });
        let messages = worked.map_or(PROBE_MESSAGES, |last| {
            (last.messages * 4).clamp(4 * PROGRESS_GOAL, MAX_RETRANSMISSION)
        });
        self.last = Some(Retransmission { at: now, cursor, messages, was_needed: false });
        (self.goal, self.probe) = (fresh, Probe::Unasked);
        self.expires_at = Some(now + TIMERS.live_retransmit_timeout);
        Some(Expiry::Retransmit(first_of(pending_messages, scaled(messages))))
    }

    /// When to poll again, unless an event comes first.
    pub fn deadline(&self) -> Option<Duration> {
        self.expires_at
    }

    /// Lets the timeout count from `now`, because the messages have not been uploaded before.
    pub fn postpone(&mut self, now: Duration) {
        self.goal.iter_mut().for_each(|goal| goal.since = now);
    }

    /// Takes the answer to a probe.
    pub fn on_probe(&mut self, now: Duration, has_arrived: bool) {
        let Probe::Open(end) = std::mem::take(&mut self.probe) else { return };
        match self.goal.as_mut().filter(|goal| goal.end == end) {
            Some(goal) if has_arrived && now < goal.set_at + TIMERS.longest_hold => {
                (goal.since, goal.has_arrived) = (now, true)
            }
            Some(_) => self.probe = Probe::Lost(end),
            None => {}
        }
    }

    /// Records that the destination accepted `sequences` as new. Returns whether that shows the
    /// last retransmission to have been needed.
    pub fn on_accepted(&mut self, sequences: &Range<Sequence>) -> bool {
        let retransmission = self.last.as_mut().filter(|last| sequences.contains(&last.cursor));
        retransmission
            .is_some_and(|retransmission| !std::mem::replace(&mut retransmission.was_needed, true))
    }

    /// Whether the timer last expired at `cursor`, which has therefore not moved since.
    pub fn is_stuck_at(&self, cursor: Sequence) -> bool {
        self.expired_at == Some(cursor)
    }
}
