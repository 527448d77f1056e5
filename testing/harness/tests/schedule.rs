//! The load's schedule follows the scenario and the seed, and nothing else.

use std::collections::BTreeSet;

use tidewater_harness::{
    load::{Options, PlannedTransaction, Schedule, Share},
    record::Intent,
    seed::Seed,
};

fn drafts(keys: &str, options: Options) -> Vec<PlannedTransaction> {
    let text = format!("traffic.accounts = 6000\n[[phase]]\nseconds = 10\n{keys}");
    Schedule::new(&text.parse().expect("a scenario"), &options).collect()
}

fn seeded(keys: &str) -> Vec<PlannedTransaction> {
    drafts(keys, Options::new(Seed(5)))
}

fn is_near(found: usize, expected: usize) -> bool {
    found.abs_diff(expected) as f64 <= 4.0 * (expected as f64).sqrt()
}

#[test]
fn a_seed_repeats_its_schedule() {
    assert_eq!(seeded("rate = 100"), seeded("rate = 100"));
    assert_ne!(seeded("rate = 100"), drafts("rate = 100", Options::new(Seed(6))));
}

#[test]
fn arrivals_are_poisson_at_the_rate_of_messages() {
    let drafts = seeded("rate = 10_000\nbatch = 10");
    assert!(is_near(drafts.len(), 10_000));
    let long_gaps = drafts.array_windows().filter(|[a, b]| (b.due - a.due).as_micros() >= 1000);
    assert!(is_near(long_gaps.count(), 3679), "one gap in e is longer than the mean");
}

#[test]
fn a_ramp_is_linear_either_way_and_silence_is_silent() {
    let first_half = |keys| seeded(keys).iter().filter(|draft| draft.due.as_secs() < 5).count();
    assert!(is_near(first_half("rate = 0\nramp_to = 2000"), 2500));
    assert!(is_near(first_half("rate = 2000\nramp_to = 0"), 7500));
    assert!(seeded("rate = 0").is_empty());
}

#[test]
fn senders_follow_the_skew_and_stay_on_the_sources_in_use() {
    let drafts = seeded("rate = 1000\nfrom = [2, 4]");
    assert_eq!(BTreeSet::from_iter(drafts.iter().map(|it| it.source)), BTreeSet::from([2, 4]));
    let by = |account| drafts.iter().filter(|draft| draft.account == account).count();
    assert!(is_near(by(0), 1336) && is_near(by(1), 668), "1/7.485 of them, and half of that");
}

#[test]
fn invalid_transactions_are_extra_and_no_nonce_is_used_twice() {
    let drafts = seeded("rate = 1000\ninvalid = 0.3");
    let valid = drafts.iter().filter(|draft| draft.intent == Intent::Valid).count();
    assert!(is_near(valid, 10_000) && is_near(drafts.len() - valid, 3000));
    let nonces = BTreeSet::from_iter(drafts.iter().map(|it| (it.source, it.account, it.nonce)));
    assert_eq!(nonces.len(), drafts.len());
}

#[test]
fn shares_divide_the_rate_and_have_no_sender_in_common() {
    for index in 0..3 {
        let share = Share { index, of: 3 };
        let drafts = drafts("rate = 900", Options { share, ..Options::new(Seed(5)) });
        assert!(is_near(drafts.len(), 3000));
        assert!(drafts.iter().all(|it| it.account % 3 == u64::from(index) && it.account < 1000));
    }
}
