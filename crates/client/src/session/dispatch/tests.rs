//! Four replicas, some of them censors or overloaded, on a clock that the test moves.

use tidewater_books::{AccountId, Action};
use tidewater_proof::{LedgerId, NetworkId, SigningKey};

use super::*;
use crate::distance::tests::round_trips;

const SECOND: Duration = Duration::from_secs(1);

fn transaction(account: u64, nonce: u64) -> Transaction {
    let key = SigningKey::from_seed([1; 32]);
    let action = Action::Open { key: key.verifying_key() };
    Transaction::sign(NetworkId::default(), LedgerId(0), AccountId(account), nonce, action, &key)
        .unwrap()
}

fn four_replicas() -> (Dispatch, Instant) {
    let mut dispatch = Dispatch::new(4);
    (0..4).for_each(|replica| dispatch.on_link(replica, true));
    (dispatch, Instant::now())
}

fn submit(dispatch: &mut Dispatch, account: u64, nonce: u64) -> Digest {
    dispatch.submit(Parcel::of(transaction(account, nonce), nonce));
    transaction(account, nonce).id()
}

fn sent_to(dispatch: &mut Dispatch, now: Instant) -> Vec<usize> {
    std::iter::from_fn(|| dispatch.next(now)).map(|(replica, _)| replica).collect()
}

#[test]
fn an_account_keeps_its_replica_until_the_link_breaks() {
    let (mut dispatch, now) = four_replicas();
    (0..3).for_each(|nonce| _ = submit(&mut dispatch, 6, nonce));
    assert_eq!(sent_to(&mut dispatch, now), [2, 2, 2]);
    dispatch.on_link(2, false);
    assert_eq!(sent_to(&mut dispatch, now), [3, 3, 3]);
}

#[test]
fn a_censor_loses_all_that_it_holds_once_it_is_overtaken() {
    let (mut dispatch, start) = four_replicas();
    (0..3).for_each(|nonce| _ = submit(&mut dispatch, 0, nonce));
    assert_eq!(sent_to(&mut dispatch, start), [0, 0, 0]);
    let later = submit(&mut dispatch, 1, 0);
    sent_to(&mut dispatch, start + SECOND / 100);
    dispatch.on_final(&later, start + SECOND / 10).unwrap();

    dispatch.on_tick(start + SECOND);
    submit(&mut dispatch, 0, 3);
    assert_eq!(sent_to(&mut dispatch, start + SECOND), [1, 1, 1, 1]);

    (4..7).for_each(|nonce| _ = submit(&mut dispatch, 0, nonce));
    assert_eq!(sent_to(&mut dispatch, start + 60 * SECOND), [0, 1, 1], "it is tried with one only");
}

#[test]
fn a_stalled_ledger_gets_probes_and_no_storm() {
    let (mut dispatch, start) = four_replicas();
    (0..1000).for_each(|account| _ = submit(&mut dispatch, account, 0));
    assert_eq!(sent_to(&mut dispatch, start).len(), 1000);
    for second in 1..20 {
        dispatch.on_tick(start + second * SECOND);
        assert_eq!(sent_to(&mut dispatch, start + second * SECOND).len(), 4);
    }
}

#[test]
fn an_overloaded_ledger_is_offered_less_and_less() {
    let (mut dispatch, start) = four_replicas();
    (0..1000).for_each(|account| _ = submit(&mut dispatch, account, 0));
    let offers = (0..12).map(|second| {
        let now = start + second * SECOND;
        let offered: Vec<_> = std::iter::from_fn(|| dispatch.next(now)).collect();
        for (replica, bytes) in &offered {
            dispatch.on_decline(*replica, &Digest::of(bytes), Declined::TryLater, now);
        }
        assert!(dispatch.next(now).is_none());
        offered.len()
    });
    assert_eq!(offers.fold(0, |_, last| last), 4);
}

#[test]
fn one_replica_cannot_turn_a_transaction_away_but_two_can() {
    let (mut dispatch, now) = four_replicas();
    let id = submit(&mut dispatch, 0, 0);
    assert_eq!(sent_to(&mut dispatch, now), [0]);
    for _ in 0..3 {
        assert!(dispatch.on_decline(0, &id, Declined::BadSignature, now).is_none());
    }
    assert_eq!(sent_to(&mut dispatch, now), [1]);
    assert!(dispatch.on_decline(1, &id, Declined::BadSignature, now).is_some());
}

#[test]
fn a_used_nonce_is_looked_up_only_if_no_block_explains_it() {
    let (mut dispatch, now) = four_replicas();
    let ids = [submit(&mut dispatch, 0, 0), submit(&mut dispatch, 0, 1)];
    sent_to(&mut dispatch, now);
    ids.iter()
        .for_each(|id| assert!(dispatch.on_decline(0, id, Declined::NonceUsed, now).is_none()));
    dispatch.on_final(&ids[0], now).unwrap();
    assert_eq!(dispatch.on_tick(now + SECOND), [transaction(0, 1)]);
}

#[test]
fn a_censor_that_holds_only_invalid_transactions_loses_them_all_after_one_probe() {
    let (mut dispatch, start) = four_replicas();
    (0..100).for_each(|tag| dispatch.submit(Parcel::raw(vec![tag].into(), tag.into())));
    assert_eq!(sent_to(&mut dispatch, start), [0; 100]);

    let (now, mut turned_away) = (start + SECOND, 0);
    dispatch.on_tick(now);
    while let Some((replica, bytes)) = dispatch.next(now) {
        if replica != 0 {
            let ended = dispatch.on_decline(replica, &Digest::of(&bytes), Declined::Malformed, now);
            turned_away += ended.iter().count();
        }
    }
    assert_eq!(turned_away, 100);
}

#[test]
fn a_censor_cannot_hide_a_transaction_behind_invalid_ones_that_it_turns_away() {
    let (mut dispatch, start) = four_replicas();
    submit(&mut dispatch, 0, 0);
    sent_to(&mut dispatch, start);
    let mut probes = (1..=2).map(|second| {
        let now = start + second * SECOND;
        let invalid = submit(&mut dispatch, 0, second.into());
        assert_eq!(sent_to(&mut dispatch, now), [0]);
        dispatch.on_tick(now);
        let (_, probe) = dispatch.next(now).unwrap();
        (0..2).for_each(|r| _ = dispatch.on_decline(r, &invalid, Declined::BadSignature, now));
        probe
    });
    assert!(probes.any(|probe| probe == transaction(0, 0).bytes()));
}

#[test]
fn a_censor_loses_all_that_it_holds_once_a_probes_nonce_proves_used() {
    let (mut dispatch, start) = four_replicas();
    let ids = Vec::from_iter((0..100).map(|nonce| submit(&mut dispatch, 0, nonce)));
    sent_to(&mut dispatch, start);

    let now = start + SECOND;
    dispatch.on_tick(now);
    assert_eq!(sent_to(&mut dispatch, now), [1], "a probe");
    dispatch.on_decline(1, &ids[99], Declined::NonceUsed, now);
    dispatch.give_up(&ids[99], now).unwrap();
    assert_eq!(sent_to(&mut dispatch, now), [1; 99]);
}

#[test]
fn a_near_replica_gets_every_accounts_transactions_until_it_censors() {
    let (mut dispatch, start) = four_replicas();
    dispatch.on_round_trips(&round_trips([220, 220, 1, 80]));
    let ids = Vec::from_iter((0..4).map(|account| submit(&mut dispatch, account, 0)));
    assert_eq!(sent_to(&mut dispatch, start), [2; 4]);

    dispatch.on_tick(start + SECOND);
    assert_eq!(sent_to(&mut dispatch, start + SECOND), [3], "a probe");
    dispatch.on_final(&ids[3], start + 2 * SECOND).unwrap();
    dispatch.on_tick(start + 2 * SECOND);
    assert_eq!(sent_to(&mut dispatch, start + 2 * SECOND), [0, 1, 3]);
}

#[test]
fn a_ledger_that_spans_continents_is_given_time_for_its_slowest_leader() {
    let (mut dispatch, start) = four_replicas();
    dispatch.on_round_trips(&round_trips([220, 220, 1, 80]));
    submit(&mut dispatch, 0, 0);
    sent_to(&mut dispatch, start);
    dispatch.on_tick(start + SECOND * 3 / 4);
    assert!(sent_to(&mut dispatch, start + SECOND * 3 / 4).is_empty());
}

#[test]
fn a_ledger_that_stays_full_gets_few_transactions_twice() {
    const TAKEN_IN_A_ROUND: usize = 100;
    let (mut dispatch, start) = four_replicas();
    (1..4).for_each(|replica| dispatch.on_link(replica, false));
    (0..20_000u64)
        .for_each(|tag| dispatch.submit(Parcel::raw(tag.to_be_bytes().repeat(32).into(), tag)));
    let (mut offered, mut taken) = (0, 0);
    for round in 0..100 {
        let now = start + round * SECOND / 5;
        let ids =
            Vec::from_iter(std::iter::from_fn(|| dispatch.next(now)).map(|it| Digest::of(&it.1)));
        let (fitting, surplus) = ids.split_at(ids.len().min(TAKEN_IN_A_ROUND));
        surplus.iter().for_each(|id| _ = dispatch.on_decline(0, id, Declined::TryLater, now));
        fitting.iter().for_each(|id| _ = dispatch.on_final(id, now));
        if round >= 20 {
            (offered, taken) = (offered + ids.len(), taken + fitting.len());
        }
    }
    assert!(
        offered < taken * 11 / 10 && taken > 80 * TAKEN_IN_A_ROUND * 2 / 3,
        "{taken} of {offered}"
    );
}

/// Sends `offered(tick)` transactions in each tick of 50 ms, to replicas that work through what they
/// are given in order, at these `speeds` a tick. Returns the resendings, and the longest wait.
fn queue_at(speeds: [usize; 4], offered: impl Fn(u32) -> u64) -> (u64, Duration) {
    let (mut dispatch, start) = four_replicas();
    let mut queues: [VecDeque<Digest>; 4] = Default::default();
    let (mut submitted, mut longest) = (Vec::new(), Duration::ZERO);
    for tick in 0..1200 {
        let now = start + SECOND / 20 * tick;
        for (queue, speed) in queues.iter_mut().zip(speeds) {
            let served = queue.drain(..speed.min(queue.len()));
            for parcel in served.filter_map(|id| dispatch.on_final(&id, now)) {
                longest = longest.max(now - submitted[parcel.tags[0] as usize]);
            }
        }
        dispatch.on_tick(now);
        for _ in 0..offered(tick) {
            let tag = submitted.len() as u64;
            submit(&mut dispatch, tag, tag);
            submitted.push(now);
        }
        while let Some((replica, bytes)) = dispatch.next(now) {
            queues[replica].push_back(Digest::of(&bytes));
        }
    }
    assert!(dispatch.parcels.is_empty());
    (dispatch.resent, longest)
}

#[test]
fn a_ledger_that_falls_many_seconds_behind_gets_few_transactions_twice() {
    let (resent, longest) = queue_at([4, 4, 4, 3], |tick| if tick < 300 { 24 } else { 0 });
    assert!(longest > 2 * GREATEST_PATIENCE);
    assert!(resent < 300 * 24 / 10, "{resent}: more than the slowest replica had left at the end");
}

#[test]
fn a_replica_cannot_keep_its_clients_by_letting_a_few_through() {
    let (_, longest) = queue_at([20, 20, 20, 1], |tick| if tick < 300 { 24 } else { 0 });
    assert!(longest < SECOND, "{longest:?}");
}

#[test]
fn a_rate_limited_transaction_waits_and_holds_up_no_other() {
    let (mut dispatch, now) = four_replicas();
    let limited = submit(&mut dispatch, 0, 0);
    for replica in [0, 1] {
        assert_eq!(sent_to(&mut dispatch, now), [replica]);
        dispatch.on_rate_limit(replica, &limited, u64::MAX, now);
    }
    let other = submit(&mut dispatch, 4, 0);
    assert_eq!(sent_to(&mut dispatch, now), [0]);
    dispatch.on_final(&other, now);
    for (later, sendings) in [(SECOND / 2, 0), (SECOND, 1)] {
        dispatch.on_tick(now + later);
        assert_eq!(sent_to(&mut dispatch, now + later).len(), sendings);
    }
}
