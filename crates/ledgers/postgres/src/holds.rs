//! How long an unexplained error in the owner's function holds a lane before its message becomes unposted.
//!
//! A failed step leaves nothing in the database, so the times are kept here. A restart forgets them,
//! which only holds the lane for longer.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tidewater_connector::api::Effect;

/// The default limit on a hold.
pub(crate) const HOLD_LIMIT: Duration = Duration::from_secs(60);
/// How much longer a lost connection, a lack of resources or an I/O error may take to mend.
const RESOURCE_FACTOR: u32 = 60;
/// How long an error of bad data that has outlasted its hold goes on making its messages unposted at once. Otherwise each
/// message that breaks a constraint would hold its lane anew.
const KNOWN_FOR: Duration = Duration::from_secs(60 * 60);
/// The time after which any other error is forgotten, if its lane has not been tried again.
const STALE_AFTER: Duration = Duration::from_secs(5 * 60);

/// The most time that counts between two failures, since nobody has seen the error in between.
const MAX_GAP: Duration = Duration::from_secs(5);
/// How long an error lasts before it is tried in a new session.
const NEW_SESSION_AFTER: Duration = Duration::from_secs(5);

struct Hold {
    /// The number of the message that fails.
    sequence: Option<u64>,
    /// For how long it has been seen to fail.
    held_for: Duration,
    last_seen: Instant,
    /// The last time that any error held this lane.
    last_failure: Instant,
    /// When it had first failed for as long as the limit.
    expired_at: Option<Instant>,
    is_overdue: bool,
}

/// The holds, by lane and by cause. A cause begins with its SQLSTATE, and is empty for an error that
/// must hold its lane for as long as it lasts.
pub(crate) struct Holds {
    limit: Duration,
    holds: BTreeMap<(String, String), Hold>,
    /// When each error first held its lane, since that lane last moved. An empty cause is included.
    first_seen: BTreeMap<(String, String), Instant>,
}

fn is_known_bad_data(cause: &str, hold: &Hold) -> bool {
    // These classes are too many rows, bad values, constraints, check options, and STRICT and ASSERT.
    hold.is_overdue && matches!(cause.get(..2), Some("21" | "22" | "23" | "44" | "P0"))
}

impl Holds {
    pub fn new(limit: Duration) -> Self {
        Self { limit, holds: BTreeMap::new(), first_seen: BTreeMap::new() }
    }

    /// Returns, by lane, the causes for which a step with these `effects` keeps a message as unposted.
    pub fn overdue(&mut self, effects: &[Effect], now: Instant) -> BTreeMap<String, Vec<String>> {
        // A lane has moved on if the agent itself has refused its message, as for an expiry.
        self.holds.retain(|(lane, cause), hold| {
            let mut of_lane = effects.iter().filter(|it| it.source == *lane).peekable();
            is_known_bad_data(cause, hold)
                || of_lane.peek().is_none()
                || of_lane.any(|it| Some(it.sequence) == hold.sequence)
        });
        self.holds.retain(|(_, cause), hold| {
            now - hold.last_failure
                < if is_known_bad_data(cause, hold) { KNOWN_FOR } else { STALE_AFTER }
        });
        let mut overdue = BTreeMap::<_, Vec<_>>::new();
        for ((lane, cause), _) in self.holds.iter().filter(|(_, hold)| hold.is_overdue) {
            overdue.entry(lane.clone()).or_default().push(cause.clone());
        }
        overdue
    }

    pub fn on_failure(&mut self, lane: &str, sequence: Option<u64>, cause: &str, now: Instant) {
        let limit = match cause.get(..2) {
            // No message has passed, so the time of any other error would prove nothing either.
            None => return self.end_holds(|it| it == lane),
            Some("08" | "53" | "58" | "XX") => self.limit * RESOURCE_FACTOR,
            Some(_) => self.limit,
        };
        let new = Hold {
            sequence,
            held_for: Duration::ZERO,
            last_seen: now,
            last_failure: now,
            expired_at: None,
            is_overdue: false,
        };
        let hold = self.holds.entry((lane.into(), cause.into())).or_insert(new);
        hold.held_for += MAX_GAP.min(now - std::mem::replace(&mut hold.last_seen, now));
        hold.is_overdue = hold.held_for >= limit;
        // A batch may meet several errors in turn, and the first must still count after the last.
        let of_lane = self.holds.iter_mut().filter(|((it, _), _)| it == lane);
        of_lane.for_each(|(_, hold)| hold.last_failure = now);
    }

    /// Returns whether an error must be tried in a newer session than the one that `began` then: soon
    /// after it appears, and again before its hold ends. A session keeps compiled functions and plans,
    /// which a change of a table can make fail for good.
    pub fn needs_new_session(
        &mut self,
        lane: &str,
        cause: &str,
        began: Instant,
        now: Instant,
    ) -> bool {
        let key = (lane.to_owned(), cause.to_owned());
        let first = *self.first_seen.entry(key.clone()).or_insert(now);
        if now - first < NEW_SESSION_AFTER {
            return false;
        }
        let Some(hold) = self.holds.get_mut(&key).filter(|it| it.is_overdue) else {
            return began < first;
        };
        hold.is_overdue = began > *hold.expired_at.get_or_insert(now);
        !hold.is_overdue
    }

    /// Forgets the errors of each lane that `has_moved`.
    pub fn on_success(&mut self, has_moved: impl Fn(&str) -> bool) {
        self.first_seen.retain(|(lane, _), _| !has_moved(lane));
        self.end_holds(has_moved);
    }

    fn end_holds(&mut self, has_moved: impl Fn(&str) -> bool) {
        self.holds.retain(|(lane, cause), hold| !has_moved(lane) || is_known_bad_data(cause, hold));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fails message `sequence` of paris with each of the `causes`, at each of the `times`.
    fn fail(
        holds: &mut Holds,
        sequence: u64,
        causes: &[&str],
        times: impl Iterator<Item = Instant>,
    ) {
        for now in times {
            holds.overdue(&[effect(sequence)], now);
            causes.iter().for_each(|cause| holds.on_failure("paris", Some(sequence), cause, now));
        }
    }

    fn effect(sequence: u64) -> Effect {
        Effect { source: "paris".into(), sequence, ..Default::default() }
    }

    #[test]
    fn only_an_error_that_lasts_becomes_overdue_and_only_bad_data_stays_so() {
        let (mut holds, start) = (Holds::new(HOLD_LIMIT), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        fail(&mut holds, 0, &["23503"], (0..50).map(at));
        holds.on_success(|_| true);
        let causes = ["23503", "42P01", "53100", "P0002"];
        fail(&mut holds, 0, &causes, (50..110).map(at));
        assert!(holds.overdue(&[effect(0)], at(110)).is_empty());
        fail(&mut holds, 0, &causes, (110..111).map(at));
        assert_eq!(holds.overdue(&[effect(0)], at(111))["paris"], ["23503", "42P01", "P0002"]);
        holds.on_success(|lane| lane == "paris");
        assert_eq!(holds.overdue(&[effect(1)], at(3000))["paris"], ["23503", "P0002"]);
        assert!(holds.overdue(&[effect(1)], at(4000)).is_empty());
    }

    #[test]
    fn neither_another_messages_hold_nor_time_without_a_failure_counts() {
        let (mut holds, start) = (Holds::new(HOLD_LIMIT), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        fail(&mut holds, 0, &["42P01"], (0..70).map(at));
        fail(&mut holds, 1, &["42P01"], [70, 71, 200, 201].into_iter().map(at));
        assert!(holds.overdue(&[effect(1)], at(202)).is_empty());
    }
}
