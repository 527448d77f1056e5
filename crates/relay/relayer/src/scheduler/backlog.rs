//! The messages of one lane that are not at hand: claims them, reads them, and counts their bytes
//! until the cursor has passed them.
//! Promises a bounded number of open calls and of bytes in flight, and one small call at a time to a
//! destination that is down. Trusts a grant for nothing but what to read next.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use tidewater_protocol::{MessageBatch, Sequence};

use super::{ClaimResponse, reread_limit::RereadLimit};
use crate::timing::TIMERS;

/// How many chunks are claimed or read at once: enough to hide the round trips of both.
const DEPTH: usize = 4;
/// The most messages that one read asks for.
const CHUNK: u64 = 8192;
/// The least to which that number falls while reads are slow.
const LEAST_CHUNK: u64 = 64;
/// A read that takes this long may be too large for its link.
const SLOW_READ: Duration = Duration::from_secs(1);
/// One that takes less than this leaves room for a larger one.
const QUICK_READ: Duration = Duration::from_millis(500);
/// The most messages that are taken from one grant.
const MAX_GRANT: u64 = 8 * CHUNK;
/// More than a replica grants before it is crowded, with the chunks that are then on their way.
/// With less, a grant waits for room, and nothing can be claimed while uploads wait behind a hole.
pub(super) const MAX_BYTES_IN_FLIGHT: usize = 72 * 1024 * 1024;

/// A chunk that is being read, or was uploaded.
#[derive(Debug, Default)]
struct InFlightChunk {
    bytes: usize,
    unanswered_since: Option<Duration>,
    /// Its upload may have reached nobody.
    is_in_doubt: bool,
}

impl InFlightChunk {
    fn is_unanswered(&self, now: Duration) -> bool {
        self.unanswered_since.is_some_and(|since| now < since + TIMERS.result_timeout)
    }

    /// Whether its upload may have reached nobody, because the verdict says so or none came.
    fn may_be_lost(&self, now: Duration) -> bool {
        self.is_in_doubt
            || self.unanswered_since.is_some_and(|since| since + TIMERS.result_timeout <= now)
    }

    fn is_late(&self, now: Duration) -> bool {
        self.is_unanswered(now)
            && self.unanswered_since.is_some_and(|since| since + TIMERS.late_result <= now)
    }
}

#[derive(Debug, Default)]
pub(super) struct Backlog {
    /// What is still to be read: each range's end, by its start.
    wanted: BTreeMap<Sequence, Sequence>,
    /// By the cursor that will have passed each.
    in_flight: BTreeMap<Sequence, InFlightChunk>,
    /// The first message of each open read, and when it was asked for.
    open_reads: Vec<(Sequence, Duration)>,
    /// How many messages a read asks for, if reads have been slow. A read that times out is lost
    /// whole, so on a narrow link reads of a fixed size would never deliver anything.
    read_limit: Option<u64>,
    reread_limit: RereadLimit,
    /// How long the slower of the recent reads took.
    read_time: Duration,
    open_claims: usize,
    last_claim_granted: bool,
    claim_at: Duration,
    read_at: Duration,
}

impl Backlog {
    pub fn want(&mut self, sequences: Range<Sequence>) {
        if !sequences.is_empty() {
            let end = self.wanted.entry(sequences.start).or_default();
            *end = sequences.end.max(*end);
        }
    }

    /// Gives up on what was granted and not yet read.
    pub fn abandon(&mut self) {
        self.wanted.clear();
        self.in_flight.retain(|_, flight| flight.bytes > 0);
    }

    pub fn count_as_lost(&mut self) {
        self.in_flight.clear();
    }

    pub fn on_submit_result(&mut self, end: Sequence, is_in_doubt: bool) {
        if let Some(flight) = self.in_flight.get_mut(&end) {
            (flight.unanswered_since, flight.is_in_doubt) = (None, is_in_doubt);
        }
    }

    pub fn on_cursor(&mut self, cursor: Sequence) {
        self.in_flight.retain(|end, _| *end > cursor);
        self.claim_at = Duration::ZERO;
    }

    /// How much longer the other relayers may take over their chunks, because the source is slow to
    /// read from. Reading the same messages ourselves would only take their share of its links.
    pub fn slack(&self) -> Duration {
        if self.read_time < QUICK_READ {
            Duration::ZERO
        } else {
            3 * self.read_time.min(2 * SLOW_READ)
        }
    }

    /// Whether to make one more claim now, which then counts as open.
    pub fn next_claim(&mut self, now: Duration) -> bool {
        let due = self.claim_at <= now
            && self.in_flight.values().filter(|flight| flight.is_unanswered(now)).count() < DEPTH
            && (self.last_claim_granted || self.open_claims == 0)
            && self.open_claims + self.open_reads.len() < DEPTH
            && self.wanted.is_empty()
            && self.has_room();
        self.open_claims += usize::from(due);
        due
    }

    /// Takes the part of a grant that lies within `unsent`.
    pub fn on_claim(&mut self, now: Duration, response: ClaimResponse, unsent: Range<Sequence>) {
        self.open_claims = self.open_claims.saturating_sub(1);
        self.last_claim_granted = false;
        self.claim_at = match response {
            ClaimResponse::Unanswered => now + TIMERS.unanswered_claim_pause,
            ClaimResponse::Nothing => now + TIMERS.lost_claim_pause,
            ClaimResponse::Chunk(chunk) if self.is_likely_on_its_way(now, &chunk) => {
                now + TIMERS.lost_claim_pause
            }
            ClaimResponse::Chunk(chunk) => {
                let chunk = chunk.start.max(unsent.start)..chunk.end.min(unsent.end);
                self.last_claim_granted = !chunk.is_empty();
                self.want(first_of(chunk, MAX_GRANT));
                if self.last_claim_granted { now } else { now + TIMERS.lost_claim_pause }
            }
        };
    }

    /// An overdue chunk is granted to anybody, its own carrier too. While our upload of a later
    /// one is late too, the way is more likely slow than its carrier idle. One that has only just
    /// left says nothing: grants come out of order, and nobody carries one that is passed over.
    fn is_likely_on_its_way(&self, now: Duration, chunk: &Range<Sequence>) -> bool {
        let mut later = self.in_flight.range(chunk.end..);
        later.any(|(end, flight)| {
            (*end == chunk.end && !flight.may_be_lost(now)) || flight.is_late(now)
        })
    }

    /// The lowest chunk that is wanted and not yet applied, if it can be read now.
    pub fn next_read(&mut self, now: Duration, cursor: Sequence) -> Option<Range<Sequence>> {
        self.wanted.retain(|_, end| *end > cursor);
        let (&start, &end) = self.wanted.first_key_value()?;
        // The chunk at the cursor is exempt, or the uploads that wait for it would shut it out.
        let fits = self.has_room() || start <= cursor;
        if self.read_at > now || self.open_reads.len() >= DEPTH || !fits {
            return None;
        }
        let chunk = first_of(start.max(cursor)..end, self.read_limit.unwrap_or(CHUNK));
        if !self.reread_limit.allows(now, &chunk) {
            return None;
        }
        self.wanted.pop_first();
        self.want(chunk.end..end);
        let flight = self.in_flight.entry(chunk.end).or_default();
        (flight.unanswered_since, flight.is_in_doubt) = (None, false);
        self.open_reads.push((chunk.start, now));
        Some(chunk)
    }

    /// Notes that `run` was read in answer to `asked`, and is being uploaded.
    pub fn on_read(&mut self, now: Duration, asked: Range<Sequence>, run: Option<&MessageBatch>) {
        if let Some(index) = self.open_reads.iter().position(|(first, _)| *first == asked.start) {
            let (_, asked_at) = self.open_reads.remove(index);
            self.resize_reads(now.saturating_sub(asked_at), run.is_some());
        }
        self.want(run.map_or(asked.start, MessageBatch::end)..asked.end);
        match run {
            Some(run) => {
                self.reread_limit.record(now, run.range(), run.packed().len());
                let flight = self.in_flight.entry(run.end()).or_default();
                flight.bytes += run.packed().len();
                flight.unanswered_since = Some(now);
            }
            None => self.read_at = now + TIMERS.unanswered_claim_pause,
        }
    }

    /// Halves the size of reads after a slow one, and adds a quarter after a quick success.
    fn resize_reads(&mut self, took: Duration, succeeded: bool) {
        let limit = self.read_limit.unwrap_or(CHUNK);
        self.read_time = took.max(self.read_time * 7 / 8);
        if took >= SLOW_READ {
            self.read_limit = Some((limit / 2).max(LEAST_CHUNK));
        } else if succeeded && took < QUICK_READ {
            self.read_limit = Some(limit + limit / 4).filter(|limit| *limit < CHUNK);
        }
    }

    fn has_room(&self) -> bool {
        self.in_flight.values().map(|flight| flight.bytes).sum::<usize>() < MAX_BYTES_IN_FLIGHT
    }
}

/// The first `count` of `sequences`, or all if they are fewer.
pub(super) fn first_of(sequences: Range<Sequence>, count: u64) -> Range<Sequence> {
    sequences.start..sequences.end.min(Sequence(sequences.start.0.saturating_add(count)))
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Lane, LedgerId, MessageBatchBuilder};

    use super::*;

    /// Whether the chunk that holds this one message is uploaded when it is granted.
    fn carries(backlog: &mut Backlog, now: Duration, message: u64) -> bool {
        let response = ClaimResponse::Chunk(Sequence(message)..Sequence(message + 1));
        backlog.on_claim(now, response, Sequence(0)..Sequence(9));
        let Some(chunk) = backlog.next_read(now, Sequence(0)) else { return false };
        let lane = Lane { source: LedgerId(0), destination: LedgerId(1) };
        let mut run = MessageBatchBuilder::new(lane, chunk.start);
        run.push(b"body");
        backlog.on_read(now, chunk, Some(&run.finish()));
        true
    }

    #[test]
    fn a_read_that_times_out_is_repeated_at_half_the_size_and_one_that_is_refused_is_not() {
        let (mut backlog, mut now) = (Backlog::default(), Duration::ZERO);
        backlog.want(Sequence(0)..Sequence(CHUNK));
        let sizes = [Duration::ZERO, SLOW_READ, SLOW_READ, SLOW_READ].map(|failing_after| {
            let chunk = backlog.next_read(now, Sequence(0)).expect("a read");
            backlog.on_read(now + failing_after, chunk.clone(), None);
            now += failing_after + TIMERS.unanswered_claim_pause;
            chunk.end.0
        });
        assert_eq!(sizes, [CHUNK, CHUNK, CHUNK / 2, CHUNK / 4]);
    }

    #[test]
    fn a_grant_that_a_later_one_overtook_is_carried_unless_uploads_are_late() {
        let backlog = &mut Backlog::default();
        assert!(carries(backlog, Duration::ZERO, 2));
        assert!(carries(backlog, TIMERS.late_result / 2, 1));
        assert!(!carries(backlog, TIMERS.late_result, 0));
    }

    #[test]
    fn a_chunk_is_carried_twice_only_if_its_upload_may_have_been_lost() {
        let backlog = &mut Backlog::default();
        assert!(carries(backlog, Duration::ZERO, 0));
        backlog.on_submit_result(Sequence(1), true);
        assert!(carries(backlog, Duration::ZERO, 0));
        assert!(!carries(backlog, Duration::ZERO, 0));
        assert!(carries(backlog, TIMERS.result_timeout, 0));
        backlog.on_submit_result(Sequence(1), false);
        assert!(!carries(backlog, Duration::ZERO, 0));
        assert!(!carries(backlog, 2 * TIMERS.result_timeout, 0));
    }
}
