use super::*;

/// Replica 0 of four, whose turns come in the order of their numbers.
struct Ledger {
    patience: Patience,
    view: View,
    now: Duration,
}

impl Ledger {
    /// At the start of replica 1's turn, after many views of this length.
    fn with_views_of(millis: u64) -> Self {
        let mut ledger = Self { patience: Patience::new(0, 4), view: 0, now: Duration::ZERO };
        (0..41).for_each(|_| ledger.end(millis, &[0, 1, 2, 3]));
        ledger
    }

    fn see(&mut self, sign: Sign) {
        self.patience.on_sign(sign, self.now);
    }

    /// The view has a block if anybody backs one.
    fn end(&mut self, millis: u64, backers: &[usize]) {
        let view = self.view;
        (self.view, self.now) = (view + 1, self.now + Duration::from_millis(millis));
        backers.iter().for_each(|&replica| self.see(Sign::Backed(replica, view)));
        let next_leader = self.view as usize % 4;
        self.see(Sign::Ended { view, has_block: !backers.is_empty(), next_leader });
    }

    fn wait_ms(&self) -> Option<u128> {
        self.patience.ends_at().map(|at| (at - self.now).as_millis())
    }
}

#[test]
fn a_leader_is_hurried_only_where_views_have_been_short_and_never_within_a_beat() {
    let waits = [5, 100, 200, 450].map(|millis| Ledger::with_views_of(millis).wait_ms());
    assert_eq!(waits, [Some(u128::from(BEAT_MS) * 3 / 2), Some(150), None, None]);
}

#[test]
fn a_leader_that_has_proposed_is_not_hurried() {
    let mut ledger = Ledger::with_views_of(100);
    ledger.see(Sign::Backed(1, ledger.view));
    assert_eq!(ledger.wait_ms(), None);
}

#[test]
fn a_leader_that_missed_its_turn_is_skipped_until_it_backs_a_block_and_then_gets_longer() {
    let mut ledger = Ledger::with_views_of(100);
    ledger.end(150, &[]);
    (0..3).for_each(|_| ledger.end(100, &[0, 2, 3]));
    assert_eq!(ledger.wait_ms(), Some(0));
    ledger.see(Sign::Backed(1, ledger.view - 1));
    assert_eq!(ledger.wait_ms(), Some(225));
}

#[test]
fn a_ledger_whose_leaders_all_fail_hurries_only_the_first() {
    let mut ledger = Ledger::with_views_of(10);
    for _ in 0..12 {
        ledger.end(10, &[]);
        assert_eq!(ledger.wait_ms(), None);
    }
}

#[test]
fn one_liar_cannot_make_us_leave_a_view_but_two_replicas_do_and_only_once() {
    let mut ledger = Ledger::with_views_of(450);
    ledger.see(Sign::Left(2, ledger.view));
    assert_eq!(ledger.wait_ms(), None);
    ledger.see(Sign::Left(3, ledger.view));
    assert_eq!(ledger.wait_ms(), Some(0));
    ledger.patience.on_given_up();
    assert_eq!(ledger.wait_ms(), None);
}
