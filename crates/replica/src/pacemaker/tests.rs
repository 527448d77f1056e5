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
    assert_eq!(first_complaint(&mut follower(), true, &[2, 3]), Some(100));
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
