//! How a pool divides a backlog among relayers, some of which may be hostile.

#![expect(clippy::unwrap_used, reason = "a test fails by panicking")]

use std::ops::Range;
use std::time::Duration;

use tidewater_protocol::testing::{TestSource, Testnet};
use tidewater_protocol::{Checkpoint, LedgerId, Sequence, VerifyingKey};
use tidewater_server::SubmissionPool;
use tidewater_server::pool::Admission;

const CHUNK: u64 = 8192;
const OWN: LedgerId = LedgerId(0);
const SOURCE: LedgerId = LedgerId(1);
const UNLISTED: u8 = 0;
const HONEST: u8 = 1;
const RIVAL: u8 = 2;

/// A destination's pool, and a source with a backlog for it.
struct Drain {
    pool: SubmissionPool,
    source: TestSource,
    checkpoint: Checkpoint,
    /// The size of the lane that relayers claim up to.
    size: u64,
    max_messages: Option<u64>,
}

fn key(relayer: u8) -> Option<VerifyingKey> {
    (relayer != UNLISTED).then_some(VerifyingKey([relayer; 32]))
}

impl Drain {
    fn new(messages: u64, bytes: usize) -> Self {
        let net = Testnet::new(4, 3);
        let (mut source, body) = (net.source(SOURCE), vec![0; bytes]);
        (0..messages).for_each(|_| _ = source.send(OWN, &body));
        let (pool, checkpoint) =
            (SubmissionPool::new(&net.source(OWN).header), source.cut().checkpoint());
        Self { pool, source, checkpoint, size: u64::MAX, max_messages: None }
    }

    fn of_chunks(chunks: u64) -> Self {
        Self::new(chunks * CHUNK, 20)
    }

    fn up_to(&mut self, size: u64) -> &mut Self {
        self.size = size;
        self
    }

    fn claim(&mut self, relayer: u8, now_ms: u64) -> Option<Range<u64>> {
        self.claim_from(SOURCE, relayer, now_ms)
    }

    fn claim_from(&mut self, source: LedgerId, relayer: u8, now_ms: u64) -> Option<Range<u64>> {
        let (now, size) = (Duration::from_millis(now_ms), Sequence(self.size));
        let range = self.pool.claim(now, source, size, self.max_messages, key(relayer))?;
        Some(range.start.0..range.end.0)
    }

    fn claim_all(&mut self, relayer: u8, now_ms: u64) -> Vec<Range<u64>> {
        std::iter::from_fn(|| self.claim(relayer, now_ms)).take(48).collect()
    }

    fn upload(&mut self, relayer: u8, now_ms: u64, range: Range<u64>) {
        let proven = self.source.delivery(&self.checkpoint, OWN, range).prove().unwrap();
        let (now, range) = (Duration::from_millis(now_ms), proven.delivery().range());
        let is_new = self.pool.lane(SOURCE).unwrap().insert(proven) == Admission::Wanted;
        self.pool.on_uploaded(now, key(relayer).unwrap(), SOURCE, &range, is_new);
    }
}

#[test]
fn what_a_lane_gains_within_a_claimed_chunk_is_granted_at_once() {
    let drain = &mut Drain::of_chunks(1);
    assert_eq!(drain.up_to(3000).claim(HONEST, 0), Some(0..3000));
    assert_eq!(drain.up_to(6000).claim(HONEST, 80), Some(3000..6000));
    assert_eq!(drain.claim(HONEST, 80), None);
    drain.upload(HONEST, 100, 0..6000);
    assert_eq!(drain.up_to(8000).claim(HONEST, 900), Some(6000..8000));
    assert_eq!(drain.claim(HONEST, 900), None);
}

#[test]
fn an_unlisted_relayers_claims_do_not_delay_a_listed_relayer() {
    let drain = &mut Drain::of_chunks(0);
    assert_eq!(drain.claim_all(UNLISTED, 0).len(), 48);
    assert_eq!(drain.up_to(3000).claim(HONEST, 0), Some(0..3000));
}

#[test]
fn only_a_rival_that_has_delivered_delays_a_relayer_that_has_and_only_once() {
    let drain = &mut Drain::of_chunks(5);
    drain.upload(HONEST, 0, 0..CHUNK);
    // Its delivery skips the message that is awaited.
    drain.upload(RIVAL, 0, CHUNK + 1..2 * CHUNK);
    drain.up_to(2 * CHUNK).claim_all(RIVAL, 0);
    assert_eq!(drain.claim(HONEST, 0), Some(CHUNK..2 * CHUNK));

    drain.upload(RIVAL, 0, CHUNK..2 * CHUNK);
    drain.up_to(3 * CHUNK).claim_all(RIVAL, 0);
    assert_eq!(drain.claim(HONEST, 399), None);
    assert_eq!(drain.claim(HONEST, 400), Some(2 * CHUNK..3 * CHUNK));

    drain.upload(HONEST, 450, 2 * CHUNK..3 * CHUNK);
    drain.up_to(5 * CHUNK).claim_all(RIVAL, 500);
    assert_eq!(drain.claim(HONEST, 500), Some(3 * CHUNK..4 * CHUNK));
}

#[test]
fn a_relayer_that_has_yet_to_deliver_does_not_repeat_the_work_of_one_that_has() {
    let drain = &mut Drain::of_chunks(1);
    drain.upload(RIVAL, 0, 0..CHUNK);
    drain.claim(RIVAL, 0);
    assert_eq!(drain.claim(HONEST, 0), Some(2 * CHUNK..3 * CHUNK));
}

#[test]
fn relayers_that_claim_less_than_a_chunk_are_granted_consecutive_parts_of_it() {
    let drain = &mut Drain::of_chunks(0);
    let parts = [Some(100), Some(0), Some(300), None].map(|most| {
        drain.max_messages = most;
        drain.claim(HONEST, 0).unwrap()
    });
    assert_eq!(parts, [0..100, 100..101, 101..401, 401..CHUNK]);
}

#[test]
fn an_overdue_chunk_goes_to_one_more_relayer_and_then_to_all() {
    let drain = &mut Drain::of_chunks(0);
    let claims = [(1, 0), (2, 399), (2, 400), (3, 499), (3, 500), (4, 500)];
    let grants = claims.map(|(relayer, ms)| drain.up_to(CHUNK).claim(relayer, ms).is_some());
    assert_eq!(grants, [true, false, true, false, true, true]);
}

#[test]
fn a_relayer_gains_no_time_by_claiming_one_message_more_each_time() {
    for (hoarder, other) in [(RIVAL, HONEST), (UNLISTED, UNLISTED)] {
        let drain = &mut Drain::of_chunks(0);
        (1..=400).for_each(|ms| _ = drain.up_to(ms).claim(hoarder, ms - 1));
        assert_eq!(drain.claim(other, 400), Some(0..400));
    }
}

#[test]
fn a_lease_follows_the_waiting_relayers_upload_time_and_not_the_holders() {
    for (own_ms, holders_ms, lease_ms) in [(50, 900, 400), (900, 50, 1800)] {
        let drain = &mut Drain::of_chunks(2);
        for (relayer, time_ms) in [(HONEST, own_ms), (RIVAL, holders_ms)] {
            let range = drain.claim(relayer, 1000 - time_ms).unwrap();
            drain.upload(relayer, 1000, range);
        }
        let held = drain.up_to(3 * CHUNK).claim(RIVAL, 1000).unwrap();
        assert_eq!(drain.claim(HONEST, 999 + lease_ms), None);
        assert_eq!(drain.claim(HONEST, 1000 + lease_ms), Some(held));
    }
}

#[test]
fn a_window_grows_over_a_long_route_and_shrinks_when_uploads_queue() {
    let (drain, mut now_ms) = (&mut Drain::of_chunks(30), 0);
    let windows = [500, 500, 900, 900].map(|upload_ms| {
        let grants = drain.claim_all(HONEST, now_ms);
        now_ms += upload_ms;
        grants.iter().for_each(|range| drain.upload(HONEST, now_ms, range.clone()));
        grants.len()
    });
    assert_eq!(windows, [4, 8, 16, 2]);
}

#[test]
fn one_window_covers_all_lanes_but_stops_no_lane_and_no_other_relayer() {
    let (drain, other) = (&mut Drain::of_chunks(0), LedgerId(2));
    assert_eq!(drain.claim_all(RIVAL, 0).len(), 4);
    assert_eq!([0; 2].map(|ms| drain.claim_from(other, RIVAL, ms)), [Some(0..CHUNK), None]);
    assert_eq!(drain.claim_all(HONEST, 0).len(), 4);
}

#[test]
fn relayers_share_a_chunk_of_large_messages_until_the_queue_is_full() {
    let drain = &mut Drain::new(60, 1 << 20);
    assert_eq!(drain.up_to(60).claim(RIVAL, 0), Some(0..60));
    drain.upload(RIVAL, 10, 0..1);
    drain.max_messages = Some(1);
    let mut next = 2;
    while let Some(range) = drain.claim(HONEST, 10) {
        assert_eq!(range, next..next + 1);
        drain.upload(RIVAL, 10, range);
        next += 1;
    }
    assert_eq!(next, 57);
    assert_eq!(drain.claim(HONEST, 400), Some(1..2), "a full queue still takes what it waits for");
}

#[test]
fn deliveries_that_overlap_do_not_stop_a_lanes_grants() {
    let drain = &mut Drain::new(60, 100 << 10);
    (0..20).for_each(|first| drain.upload(RIVAL, 0, first..first + 40));
    assert_eq!(drain.up_to(60).claim(HONEST, 0), Some(59..60));
}
