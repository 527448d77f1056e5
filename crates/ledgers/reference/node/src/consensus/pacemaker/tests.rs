//! Tests of the pacemaker of one replica out of four, on a manual clock.

use super::*;

const MS: Duration = Duration::from_millis(1);

struct Views {
    pacemaker: Pacemaker,
    now: Duration,
    round_trip: Duration,
}

impl Views {
    fn new() -> Self {
        let mut pacemaker = Pacemaker::new(Timing::new(40), 4);
        pacemaker.on_start(Duration::ZERO);
        Self { pacemaker, now: Duration::ZERO, round_trip: MS }
    }

    /// Simulates one view. `needed` gives the time to notarize a block, from its leader and its
    /// size.
    fn play(&mut self, needed: impl Fn(u16, usize) -> Duration) -> (ViewEnd, Duration) {
        let Self { pacemaker, now, round_trip } = self;
        let (view, leader, bytes, began) =
            (pacemaker.view, pacemaker.leader(), pacemaker.block_size().next(), *now);
        if leader == 0 && !pacemaker.skipped().contains(&0) {
            pacemaker.on_proposed(view, bytes, pacemaker.due);
        }
        let passes_at = pacemaker.due.saturating_add(needed(leader, bytes));
        let end = if passes_at < pacemaker.deadline() { ViewEnd::Block } else { ViewEnd::NoBlock };
        *now = passes_at.min(pacemaker.deadline());
        let time_ms = now.as_millis() as u64;
        if end == ViewEnd::Block {
            pacemaker.parent = Parent { view, time_ms, is_empty: false };
        }
        pacemaker.on_view_end(view, end, *round_trip, *now, time_ms);
        (end, *now - began)
    }

    /// Simulates `views` views, and returns how many ended with a block.
    fn blocks(&mut self, views: usize, needed: impl Fn(u16, usize) -> Duration) -> usize {
        (0..views).filter(|_| self.play(&needed).0 == ViewEnd::Block).count()
    }
}

#[test]
fn a_dead_leader_costs_one_short_timeout_in_each_period() {
    let (mut views, mut waits) = (Views::new(), Vec::new());
    while views.now < 23_000 * MS {
        let (end, took) = views.play(|leader, _| if leader == 2 { Duration::MAX } else { 5 * MS });
        waits.extend((end == ViewEnd::NoBlock && !took.is_zero()).then_some(took));
    }
    assert!(waits.len() == 3 && waits.iter().all(|it| *it <= 110 * MS), "{waits:?}");
}

#[test]
fn no_more_leaders_are_skipped_than_may_be_faulty() {
    let mut views = Views::new();
    for _ in 0..20 {
        views.play(|_, _| Duration::MAX);
        assert!(views.pacemaker.skipped().len() <= 1);
    }
}

#[test]
fn a_leader_that_proposes_just_before_the_timeout_gains_no_time() {
    let mut views = Views::new();
    for _ in 0..100 {
        let dared = views.pacemaker.timeout() - MS;
        views.play(|leader, _| if leader == 2 { dared } else { 5 * MS });
    }
    assert_eq!(views.pacemaker.timeout(), 65 * MS);
}

#[test]
fn the_timeout_grows_until_blocks_pass_and_no_further_than_its_ceiling() {
    let mut views = Views::new();
    views.blocks(16, |_, _| 20_000 * MS);
    assert_eq!(views.blocks(20, |_, _| 20_000 * MS), 20);
    assert_eq!(views.pacemaker.timeout(), 30_000 * MS);
    views.blocks(4, |_, _| 5 * MS);
    assert!(views.pacemaker.timeout() < 100 * MS);
}

#[test]
fn a_leader_whose_blocks_pass_at_once_cannot_keep_the_timeout_too_short_for_the_others() {
    let mut views = Views::new();
    let needed = |leader, _| if leader == 2 { Duration::ZERO } else { 5000 * MS };
    views.blocks(40, needed);
    assert_eq!(views.blocks(20, needed), 20);
}

#[test]
fn blocks_shrink_to_what_a_narrow_link_carries_and_grow_again_when_it_heals() {
    let mut views = Views::new();
    let at_a_megabyte_a_second = |_, bytes| Duration::from_micros(bytes as u64);
    views.blocks(60, at_a_megabyte_a_second);
    assert_eq!(views.blocks(20, at_a_megabyte_a_second), 20);
    assert!((200_000..=500_000).contains(&views.pacemaker.block_size().limit()));
    assert!(views.pacemaker.is_overloaded(views.now));
    views.blocks(120, |_, _| 5 * MS);
    assert_eq!(views.pacemaker.block_size().limit(), crate::mempool::block_limits::BLOCK_BYTES);
    assert!(!views.pacemaker.is_overloaded(views.now));
}

#[test]
fn a_ledger_whose_clients_hold_the_surplus_back_is_overloaded_until_its_links_heal() {
    let mut views = Views::new();
    views.blocks(20, |_, _| 160 * MS);
    assert_eq!(views.pacemaker.block_size().limit(), crate::mempool::block_limits::BLOCK_BYTES);
    for view in 0..100 {
        // Most measurements of the round trip wait behind a block.
        views.round_trip = if view % 4 == 0 { MS } else { 150 * MS };
        views.play(|_, _| 160 * MS);
        assert!(views.pacemaker.is_overloaded(views.now));
    }
    let healed = views.now;
    while views.pacemaker.is_overloaded(views.now) {
        views.play(|_, _| 5 * MS);
        assert!(views.now < healed + 2000 * MS);
    }
}

#[test]
fn neither_distance_nor_one_slow_leader_counts_as_overload_but_a_stall_does() {
    let (mut distant, mut near) = (Views { round_trip: 300 * MS, ..Views::new() }, Views::new());
    distant.blocks(20, |_, _| 600 * MS);
    for _ in 0..100 {
        distant.play(|_, _| 600 * MS);
        near.play(|leader, _| if leader == 2 { 500 * MS } else { 5 * MS });
        assert!(!distant.pacemaker.is_overloaded(distant.now));
        assert!(!near.pacemaker.is_overloaded(near.now));
    }
    assert!(near.pacemaker.is_overloaded(near.now + 3001 * MS));
}

#[test]
fn distance_alone_does_not_keep_blocks_small() {
    let mut views = Views::new();
    views.blocks(400, |_, _| 400 * MS);
    assert_eq!(views.pacemaker.block_size().limit(), crate::mempool::block_limits::BLOCK_BYTES);
}

#[test]
fn two_skip_votes_time_a_view_out_at_once_and_one_does_not() {
    let Views { mut pacemaker, now, .. } = Views::new();
    assert!(!pacemaker.on_skip_vote(2, 1, now) && !pacemaker.on_skip_vote(2, 1, now));
    assert!(!pacemaker.poll(now));
    assert!(pacemaker.on_skip_vote(3, 1, now) && pacemaker.poll(now));
    assert!(!pacemaker.on_skip_vote(0, 1, now) && !pacemaker.poll(now));
}

#[test]
fn views_that_fail_without_a_large_block_give_the_next_large_one_no_more_time_than_they_had() {
    let mut views = Views::new();
    for _ in 0..40 {
        views.pacemaker.set_light(true);
        views.play(|_, _| Duration::MAX);
    }
    let timeout = views.pacemaker.timeout();
    assert!((2000 * MS..2100 * MS).contains(&timeout), "{timeout:?}");
}

#[test]
fn a_light_view_that_began_on_very_slow_links_is_shortened_when_they_heal() {
    let mut views = Views { round_trip: 9000 * MS, ..Views::new() };
    for _ in 0..40 {
        views.pacemaker.set_light(true);
        views.play(|_, _| 9000 * MS);
    }
    let Views { mut pacemaker, now, .. } = views;
    pacemaker.set_light(true);
    pacemaker.notice_heal(|| 8000 * MS);
    assert!(!pacemaker.poll(now + 20_000 * MS));
    pacemaker.notice_heal(|| MS);
    assert!(pacemaker.poll(now + 2300 * MS));
}

#[test]
fn a_leader_that_slows_its_own_view_and_the_next_does_not_make_the_ledger_overloaded() {
    let mut views = Views::new();
    for _ in 0..400 {
        // It raises the timeout gradually, so that none of its views fails.
        let dared = (views.pacemaker.timeout() - MS).min(150 * MS);
        views.play(|leader, _| if leader >= 2 { dared } else { 5 * MS });
        assert!(!views.pacemaker.is_overloaded(views.now));
    }
}
