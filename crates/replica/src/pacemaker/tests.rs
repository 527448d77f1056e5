use tidewater_books::Item;
use tidewater_proof::{LedgerId, Submission, testing::Testnet};

use super::*;

fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

fn follower() -> Pacemaker {
    Pacemaker::new(Timing::new(20), 1, 4)
}

/// Seals a block every 10 ms for a second, and says when the first complaint came.
fn first_complaint(pacemaker: &mut Pacemaker, cut: bool, signers: &[u16]) -> Option<u64> {
    (1..100).find_map(|height| {
        let now = ms(10 * height);
        signers.iter().for_each(|&peer| pacemaker.on_signature(peer, Height(height), now));
        pacemaker.on_own_delay(now);
        pacemaker.on_sealed(&Block { height: Height(height), cut, ..Block::default() }, now);
        pacemaker.poll(Duration::ZERO, now).complain.map(|_| 10 * height)
    })
}

#[test]
fn a_leader_that_makes_blocks_and_no_checkpoints_is_complained_of() {
    assert_eq!(first_complaint(&mut follower(), true, &[0, 2, 3]), None);
    assert_eq!(first_complaint(&mut follower(), false, &[0, 2, 3]), Some(140));
}

#[test]
fn a_leader_is_slow_only_beside_a_quorum_that_is_not() {
    assert_eq!(first_complaint(&mut follower(), true, &[2, 3]), Some(50));
    assert_eq!(first_complaint(&mut follower(), true, &[0, 2]), None);
    assert_eq!(first_complaint(&mut follower(), true, &[]), None);
}

#[test]
fn complaints_count_only_together_and_time_each_view_out_once() {
    let mut pacemaker = follower();
    let poll = |pacemaker: &mut Pacemaker, peer, at| {
        pacemaker.on_own_delay(ms(at));
        pacemaker.on_complaint(peer, Term::of(1), ms(at));
        let actions = pacemaker.poll(Duration::ZERO, ms(at));
        (actions.leave.is_some(), actions.time_out)
    };
    assert_eq!(poll(&mut pacemaker, 2, 0), (false, false));
    assert_eq!(poll(&mut pacemaker, 3, 1000), (false, false));
    assert_eq!(poll(&mut pacemaker, 2, 1001), (true, true));
    assert_eq!(poll(&mut pacemaker, 2, 1002), (true, false));
    pacemaker.on_view(2, ms(1003));
    assert_eq!(poll(&mut pacemaker, 2, 1003), (true, true));
}

/// The first view of a term.
fn first_view(term: u64) -> View {
    term * 1_000_000 + 1
}

#[test]
fn a_ledger_whose_leaders_all_fail_waits_twice_as_long_for_each() {
    let (mut pacemaker, mut now) = (follower(), Duration::ZERO);
    let waits = [1, 2, 3, 4, 5, 6].map(|next| {
        let began = now;
        while pacemaker.poll(Duration::ZERO, now).complain.is_none() {
            now += ms(1);
        }
        pacemaker.on_view(first_view(next), now);
        now - began
    });
    assert_eq!(waits, [100, 200, 400, 800, 1600, 1600].map(ms));
}

#[test]
fn a_ledger_whose_leaders_all_leave_work_out_gives_each_longer() {
    let (mut pacemaker, mut now) = (follower(), Duration::ZERO);
    let terms = [1, 2, 3, 4, 5].map(|next| {
        let began = now;
        loop {
            pacemaker.on_own_delay(now);
            pacemaker.on_ignored(pacemaker.leader(), now);
            if pacemaker.poll(Duration::ZERO, now).complain.is_some() {
                break;
            }
            now += ms(1);
        }
        pacemaker.on_view(first_view(next), now);
        now - began
    });
    assert_eq!(terms, [0, 300, 900, 2100, 4500].map(ms));
}

#[test]
fn a_silent_replica_loses_its_next_term_at_once_unless_it_has_signed_again() {
    for has_signed in [false, true] {
        let mut pacemaker = follower();
        assert_eq!(first_complaint(&mut pacemaker, true, &[0, 3]), None);
        if has_signed {
            pacemaker.on_signature(2, Height(99), ms(995));
        }
        pacemaker.on_view(first_view(2), ms(1020));
        assert_eq!(pacemaker.poll(Duration::ZERO, ms(1020)).complain.is_none(), has_signed);
    }
}

/// Plays a second of blocks that take 5 ms, while all claim to have signed every height to come.
/// The leader proposes on each tick at which it `runs`. Says when the first complaint came.
fn first_complaint_of_proposals(runs: fn(u64) -> bool) -> Option<u64> {
    let (mut pacemaker, mut height, mut due_ms) = (follower(), Height(0), 0);
    let mut in_progress = None;
    [0, 2, 3].into_iter().for_each(|peer| pacemaker.on_signature(peer, Height(u64::MAX), ms(0)));
    let mut source = Testnet::new(4, 2).source(LedgerId(1));
    let checkpoint = source.cut().checkpoint();
    let item = Item::from(Submission::Acknowledgement(source.certify(&checkpoint)));
    (0..1000).find(|&time_ms| {
        if time_ms >= due_ms && runs(time_ms) {
            (height, due_ms) = (height.next(), (time_ms + 1).next_multiple_of(20));
            pacemaker.on_proposal(height, ms(time_ms));
            let items = vec![item.clone()];
            in_progress = Some(Block { height, time_ms, cut: true, items, ..Block::default() });
        }
        if let Some(block) = in_progress.take_if(|it| it.time_ms + 5 == time_ms) {
            pacemaker.on_sealed(&block, ms(time_ms));
        }
        pacemaker.poll(Duration::ZERO, ms(time_ms)).complain.is_some()
    })
}

#[test]
fn a_leader_that_is_often_a_little_late_is_complained_of_whatever_it_claims_to_have_signed() {
    assert_eq!(first_complaint_of_proposals(|_| true), None);
    assert_eq!(first_complaint_of_proposals(|time_ms| !(100..140).contains(&time_ms)), None);
    assert_eq!(first_complaint_of_proposals(|time_ms| time_ms < 100), Some(145));
    assert!(first_complaint_of_proposals(|time_ms| time_ms % 60 == 0).is_some_and(|it| it < 200));
}

#[test]
fn a_leader_that_equivocates_is_complained_of_for_the_rest_of_its_term() {
    let mut pacemaker = follower();
    pacemaker.on_equivocation(1);
    assert_eq!(pacemaker.cause(ms(5000)), Some(Cause::Equivocates));
    pacemaker.on_view(first_view(1), ms(5000));
    pacemaker.on_equivocation(2);
    assert_eq!(pacemaker.cause(ms(5000)), None);
}

#[test]
fn a_congested_ledger_keeps_a_leader_that_lags_but_not_one_that_stops() {
    // Blocks take 100 ms, 250 ms apart. The leader signs each 150 ms late, and stops after the eighth.
    let mut pacemaker = follower();
    let complaint = (0..4000).find(|&now| {
        let height = Height(1 + now / 250);
        match now % 250 {
            _ if height.0 > 8 => {}
            0 => pacemaker.on_proposal(height, ms(now)),
            100 => {
                [2, 3].into_iter().for_each(|peer| pacemaker.on_signature(peer, height, ms(now)));
                pacemaker.on_sealed(&Block { height, cut: true, ..Block::default() }, ms(now));
            }
            249 => pacemaker.on_signature(0, height, ms(now)),
            _ => {}
        }
        pacemaker.on_own_delay(ms(now.min(100)));
        pacemaker.poll(Duration::ZERO, ms(now)).complain.is_some()
    });
    assert!(complaint.is_some_and(|now| (2000..2600).contains(&now)), "{complaint:?}");
}
