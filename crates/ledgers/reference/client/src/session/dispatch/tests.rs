//! Tests of [`Dispatch`] with four replicas, some faulty or overloaded, on a simulated clock.

use tidewater_ledger_state::{AccountId, Action, Payload, SendRequest};
use tidewater_protocol::{LedgerId, NetworkId, SigningKey};

use super::*;

const MS: Duration = Duration::from_millis(1);

fn transaction(nonce: u64) -> Transaction {
    transaction_of(AccountId(0), nonce)
}

fn transaction_of(account: AccountId, nonce: u64) -> Transaction {
    let key = SigningKey::from_seed([1; 32]);
    let action = Action::Open { key: key.verifying_key() };
    Transaction::sign(NetworkId::default(), LedgerId(0), account, nonce, action, &key).unwrap()
}

fn four_replicas() -> (Dispatch, Instant) {
    let now = Instant::now();
    let mut dispatch = Dispatch::new(4, Timing::new(15 * MS, Duration::ZERO), now);
    (0..4).for_each(|replica| dispatch.on_link(replica, true));
    (dispatch, now)
}

fn submit(dispatch: &mut Dispatch, nonce: u64) -> Digest {
    dispatch.submit(PendingTransaction::of(transaction(nonce), nonce));
    transaction(nonce).id()
}

/// Returns a submission whose weight is 512.
fn filler(tag: u64) -> PendingTransaction {
    PendingTransaction::raw(tag.to_be_bytes().repeat(32).into(), tag)
}

/// Returns how many transactions each replica is sent at `now`.
fn sent(dispatch: &mut Dispatch, now: Instant) -> Vec<usize> {
    dispatch.on_tick(now);
    dispatch.flush(now).iter().map(Vec::len).collect()
}

fn decline(replica: usize, reason: Declined) -> Decline {
    Decline { replica, reason, retry_after: Duration::ZERO }
}

#[test]
fn a_transaction_goes_to_every_replica_and_again_only_when_too_few_have_it() {
    let (mut dispatch, now) = four_replicas();
    submit(&mut dispatch, 0);
    assert_eq!(sent(&mut dispatch, now), [1; 4]);
    [false, true, false].into_iter().for_each(|is_up| dispatch.on_link(2, is_up));
    submit(&mut dispatch, 1);
    assert_eq!(sent(&mut dispatch, now), [1, 1, 0, 1]);
    dispatch.on_link(3, false);
    dispatch.on_link(2, true);
    assert_eq!(sent(&mut dispatch, now), [0, 0, 2, 0]);
}

#[test]
fn one_replica_cannot_make_a_transaction_invalid_but_two_can() {
    let (mut dispatch, now) = four_replicas();
    let id = submit(&mut dispatch, 0);
    sent(&mut dispatch, now);
    for _ in 0..3 {
        assert!(dispatch.on_decline(&id, decline(0, Declined::BadSignature), now).is_none());
    }
    assert!(dispatch.on_decline(&id, decline(1, Declined::BadSignature), now).is_some());
}

#[test]
fn a_liar_cannot_turn_a_nonce_in_doubt_into_an_invalid_transaction() {
    let (mut dispatch, now) = four_replicas();
    let id = submit(&mut dispatch, 0);
    sent(&mut dispatch, now);
    assert!(dispatch.on_decline(&id, decline(0, Declined::NonceInDoubt), now).is_none());
    assert!(dispatch.on_decline(&id, decline(1, Declined::Invalid), now).is_none());
    assert!(dispatch.on_decline(&id, decline(2, Declined::NonceInDoubt), now).is_some());
}

#[test]
fn beside_a_silent_replica_every_invalid_transaction_is_answered_at_once() {
    for silent in 0..4 {
        let (mut dispatch, start) = four_replicas();
        let (mut waits, mut sendings) = (Vec::new(), 0);
        for step in 0..1100 {
            let now = start + 5 * step * MS;
            (step < 1000).then(|| dispatch.submit(filler(step.into())));
            dispatch.on_tick(now);
            for (replica, batch) in dispatch.flush(now).into_iter().enumerate() {
                sendings += batch.len();
                for bytes in batch.iter().filter(|_| replica != silent) {
                    let refusal = decline(replica, Declined::Malformed);
                    let ended = dispatch.on_decline(&Digest::of(bytes), refusal, now);
                    waits.extend(ended.map(|it| 5 * (u64::from(step) - it.tag)));
                }
            }
        }
        assert_eq!(waits.len(), 1000);
        assert!(waits.iter().all(|ms| *ms == 0));
        assert_eq!(sendings, 4000);
    }
}

#[test]
fn a_used_nonce_is_looked_up_only_if_no_block_explains_it() {
    let (mut dispatch, now) = four_replicas();
    let ids = [submit(&mut dispatch, 0), submit(&mut dispatch, 1)];
    sent(&mut dispatch, now);
    for id in &ids {
        assert!(dispatch.on_decline(id, decline(0, Declined::NonceUsed), now).is_none());
    }
    dispatch.on_final(&ids[0], now).unwrap();
    dispatch.on_tick(now + 1000 * MS);
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| dispatch.next_to_look_up())), [transaction(1)]);
}

#[test]
fn every_lost_race_is_looked_up_and_another_account_does_not_wait_for_them() {
    let (mut dispatch, mut now) = four_replicas();
    let mut lose = |dispatch: &mut Dispatch, transaction: Transaction| {
        dispatch.submit(PendingTransaction::of(transaction.clone(), 0));
        sent(dispatch, now);
        for replica in 0..4 {
            dispatch.on_decline(&transaction.id(), decline(replica, Declined::NonceUsed), now);
        }
        now += 5 * MS;
    };
    (0..200).for_each(|nonce| lose(&mut dispatch, transaction(nonce)));
    let other = transaction_of(AccountId(1), 0);
    lose(&mut dispatch, other.clone());
    // Lookups that prove nothing are repeated, although nothing has earned a retry.
    for _ in 0..2 {
        now += 5000 * MS;
        dispatch.on_tick(now);
        let lookups = Vec::from_iter(std::iter::from_fn(|| dispatch.next_to_look_up()));
        assert_eq!(lookups.len(), 201);
        assert!(lookups[..2].contains(&other));
    }
}

#[test]
fn the_block_that_holds_a_nonces_winner_ends_its_rivals_and_no_other() {
    let (mut dispatch, now) = four_replicas();
    let rival = |seed| {
        let key = SigningKey::from_seed([seed; 32]);
        let action = Action::Open { key: key.verifying_key() };
        Transaction::sign(NetworkId::default(), LedgerId(0), AccountId(0), 0, action, &key).unwrap()
    };
    let all = [rival(2), transaction(0), rival(3), transaction(1), transaction_of(AccountId(1), 0)];
    (0..).zip(&all).for_each(|(tag, it)| dispatch.submit(PendingTransaction::of(it.clone(), tag)));
    sent(&mut dispatch, now);
    dispatch.on_final(&all[1].id(), now).unwrap();
    let losers = dispatch.on_nonce_used(AccountId(0), 0);
    assert_eq!(Vec::from_iter(losers.iter().flat_map(PendingTransaction::tags)), [0, 2]);
    assert_eq!(all.map(|it| dispatch.get(&it.id()).is_some()), [false, false, false, true, true]);
}

#[test]
fn one_accounts_unanswered_transactions_do_not_spend_anothers_retries() {
    let (mut dispatch, start) = four_replicas();
    (0..500).for_each(|nonce| _ = submit(&mut dispatch, nonce));
    sent(&mut dispatch, start);
    let other = transaction_of(AccountId(1), 0);
    dispatch.submit(PendingTransaction::of(other.clone(), 0));
    sent(&mut dispatch, start + MS);
    let is_resent = (1..40).any(|tick| {
        dispatch.on_tick(start + 50 * tick * MS);
        dispatch.flush(start + 50 * tick * MS)[0].contains(other.bytes())
    });
    assert!(is_resent);
}

#[test]
fn a_stalled_ledger_gets_the_least_credit_and_then_four_probes_a_second() {
    let (mut dispatch, start) = four_replicas();
    (0..50_000).for_each(|tag| dispatch.submit(filler(tag)));
    assert_eq!(sent(&mut dispatch, start)[0], MIN_CREDIT / 512);
    for second in 1..20 {
        assert_eq!(sent(&mut dispatch, start + 1000 * second * MS), [4; 4]);
    }
    assert_eq!(dispatch.resent, 4 * 19);
}

#[test]
fn every_repeat_of_a_transaction_is_counted() {
    let (mut dispatch, start) = four_replicas();
    submit(&mut dispatch, 0);
    let sendings: usize = (0..800).map(|tick| sent(&mut dispatch, start + 25 * tick * MS)[0]).sum();
    assert_eq!((sendings, dispatch.resent), (9, 8));
}

/// Simulates one round trip to a ledger with `room` for that many transactions. Returns how many it
/// was offered, and how many it took.
fn offer(dispatch: &mut Dispatch, room: usize, now: Instant) -> (usize, usize) {
    dispatch.on_tick(now);
    let ids = Vec::from_iter(dispatch.flush(now)[0].iter().map(|bytes| Digest::of(bytes)));
    let (fitting, surplus) = ids.split_at(ids.len().min(room));
    for (id, replica) in surplus.iter().flat_map(|id| [(id, 0), (id, 1)]) {
        dispatch.on_decline(id, decline(replica, Declined::TryLater), now);
    }
    fitting.iter().for_each(|id| _ = dispatch.on_final(id, now));
    (ids.len(), fitting.len())
}

#[test]
fn a_ledger_that_takes_nothing_is_offered_four_a_second_and_all_the_rest_soon_after_it_recovers() {
    let (mut dispatch, start) = four_replicas();
    (0..1000).for_each(|tag| dispatch.submit(filler(tag)));
    let offers = (0..12).map(|second| offer(&mut dispatch, 0, start + 1000 * second * MS).0);
    assert_eq!(Vec::from_iter(offers)[1..], [4; 11]);
    let rounds = (0..8).map(|round| offer(&mut dispatch, 1000, start + (12_000 + 50 * round) * MS));
    assert_eq!(rounds.map(|(_, taken)| taken).sum::<usize>(), 1000);
}

#[test]
fn a_ledger_that_stays_full_gets_few_transactions_twice() {
    let (mut dispatch, start) = four_replicas();
    (0..20_000).for_each(|tag| dispatch.submit(filler(tag)));
    let rounds = (0..100).map(|round| offer(&mut dispatch, 100, start + 200 * round * MS));
    let (offered, taken) = rounds.skip(20).fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
    assert!(offered < taken * 11 / 10 && taken == 80 * 100, "{taken} of {offered}");
}

#[test]
fn a_faulty_replicas_advice_cannot_make_a_transaction_repeat_at_once() {
    let (mut dispatch, now) = four_replicas();
    let limited = submit(&mut dispatch, 0);
    sent(&mut dispatch, now);
    for (replica, retry_after) in [(0, MS), (1, 1000 * MS)] {
        let refusal = Decline { replica, reason: Declined::TryLater, retry_after };
        dispatch.on_decline(&limited, refusal, now);
    }
    assert_eq!(sent(&mut dispatch, now + 99 * MS), [0; 4]);
}

#[test]
fn a_copy_does_not_overtake_a_transaction_that_waits_for_credit() {
    let (mut dispatch, now) = four_replicas();
    (0..MIN_CREDIT as u64 / 512).for_each(|tag| dispatch.submit(filler(tag)));
    submit(&mut dispatch, 0);
    dispatch.send_copy(&transaction(0));
    assert_eq!(sent(&mut dispatch, now), [MIN_CREDIT / 512; 4]);
    dispatch.on_final(&filler(0).id, now).unwrap();
    assert_eq!(sent(&mut dispatch, now), [1, 1, 1, 2]);
}

#[test]
fn a_pause_between_two_blocks_has_nothing_sent_twice() {
    let (mut dispatch, start) = four_replicas();
    submit(&mut dispatch, 0);
    sent(&mut dispatch, start);
    dispatch.on_block(start + 100 * MS);
    assert!((4..100).all(|tick| sent(&mut dispatch, start + 25 * tick * MS) == [0; 4]));
    assert_eq!(sent(&mut dispatch, start + 3000 * MS), [1; 4]);
}

#[test]
fn a_ledger_that_gets_slower_and_slower_gets_nothing_twice() {
    let (mut dispatch, start) = four_replicas();
    let mut in_flight = VecDeque::new();
    for tick in 0..400 {
        let now = start + 25 * tick * MS;
        while let Some((_, id)) = in_flight.pop_front_if(|(due, _)| *due <= now) {
            dispatch.on_final(&id, now).unwrap();
        }
        in_flight.push_back((now + 5 * tick * MS, submit(&mut dispatch, tick.into())));
        assert_eq!(sent(&mut dispatch, now), [1; 4]);
    }
}

/// Offers `offered` transactions every 10 ms to a ledger that makes 1,000 final in that time.
/// Returns how many became final in the last second, and the longest latency.
fn overload(offered: u64) -> (usize, Duration) {
    let (mut dispatch, start) = four_replicas();
    let (mut queue, mut finals, mut longest) = (VecDeque::new(), 0, Duration::ZERO);
    let mut submitted_weight = 0;
    for step in 0..150 {
        let now = start + 10 * step * MS;
        for (id, sent) in queue.drain(..queue.len().min(1000)) {
            dispatch.on_final(&id, now).unwrap();
            (finals, longest) = (finals + usize::from(step >= 50), longest.max(now - sent));
        }
        dispatch.on_tick(now);
        let tags = (0..offered).map(|number| u64::from(step) * offered + number);
        let room = dispatch.covered_weight().saturating_sub(submitted_weight).div_ceil(512);
        tags.take(room as usize).for_each(|tag| dispatch.submit(filler(tag).giving_up()));
        submitted_weight += 512 * room.min(offered);
        let batch = dispatch.flush(now).swap_remove(0);
        assert_eq!(batch.len() as u64, room.min(offered), "what has credit is sent at once");
        queue.extend(batch.iter().map(|bytes| (Digest::of(bytes), now)));
    }
    assert_eq!(dispatch.resent, 0);
    (finals, longest)
}

#[test]
fn an_overload_is_refused_at_once_and_costs_neither_throughput_nor_a_long_queue() {
    for offered in [1000, 1500, 5000] {
        let (finals, longest) = overload(offered);
        assert_eq!(finals, 100_000);
        assert!(longest <= 200 * MS, "{longest:?}");
    }
}

#[test]
fn two_full_replicas_make_a_transaction_wait_and_only_a_quorum_makes_it_give_up() {
    let (mut dispatch, now) = four_replicas();
    let patient = submit(&mut dispatch, 0);
    dispatch.submit(PendingTransaction::of(transaction(1), 1).giving_up());
    sent(&mut dispatch, now);
    let ended = [0, 1].map(|replica| {
        let busy = decline(replica, Declined::TryLater);
        [patient, transaction(1).id()].map(|id| dispatch.on_decline(&id, busy, now).is_some())
    });
    assert_eq!(ended, [[false, false], [false, false]]);
    assert!(
        dispatch.on_decline(&transaction(1).id(), decline(2, Declined::TryLater), now).is_some()
    );
    assert_eq!(sent(&mut dispatch, now + 50 * MS), [0; 4]);
    assert_eq!(sent(&mut dispatch, now + 100 * MS), [1; 4]);
}

#[test]
fn one_replica_cannot_end_with_its_own_reason_a_transaction_that_two_had_no_room_for() {
    for reason in [Declined::NonceUsed, Declined::BadSignature] {
        let (mut dispatch, now) = four_replicas();
        let id = transaction(0).id();
        dispatch.submit(PendingTransaction::of(transaction(0), 0).giving_up());
        sent(&mut dispatch, now);
        for (replica, reason) in [(0, Declined::TryLater), (1, Declined::TryLater), (2, reason)] {
            assert!(dispatch.on_decline(&id, decline(replica, reason), now).is_none());
        }
        assert!(dispatch.on_final(&id, now).is_some());
    }
}

#[test]
fn a_rate_limited_transaction_waits_as_an_honest_replica_advises_and_holds_up_no_other() {
    let (mut dispatch, now) = four_replicas();
    let limited = submit(&mut dispatch, 0);
    sent(&mut dispatch, now);
    for (replica, retry_after) in [(0, Duration::MAX), (1, 1000 * MS)] {
        let refusal = Decline { replica, reason: Declined::TryLater, retry_after };
        dispatch.on_decline(&limited, refusal, now);
    }
    assert_eq!(dispatch.in_flight_weight, 0);
    assert_eq!(sent(&mut dispatch, now + 999 * MS), [0; 4]);
    assert_eq!(sent(&mut dispatch, now + 1000 * MS), [1; 4]);
}

#[test]
fn a_transaction_that_goes_unanswered_is_sent_again_and_later_if_the_replicas_are_distant() {
    for (round_trip, after_750_ms) in [(Duration::ZERO, [1; 4]), (220 * MS, [0; 4])] {
        let (mut dispatch, start) = four_replicas();
        dispatch.timing = Timing::new(15 * MS, round_trip);
        submit(&mut dispatch, 0);
        sent(&mut dispatch, start);
        assert_eq!(sent(&mut dispatch, start + 750 * MS), after_750_ms);
        assert_eq!(sent(&mut dispatch, start + 5000 * MS), [1; 4]);
    }
}

#[test]
fn on_a_narrow_ledger_what_gives_up_is_taken_for_no_more_than_a_second_ahead() {
    let (mut dispatch, start) = four_replicas();
    let (mut queue, mut submitted) = (VecDeque::new(), 0);
    for step in 0..300 {
        let now = start + 10 * step * MS;
        for id in queue.drain(..queue.len().min(15)) {
            dispatch.on_final(&id, now).unwrap();
        }
        dispatch.on_tick(now);
        while 512 * submitted < dispatch.covered_weight() {
            dispatch.submit(filler(submitted).giving_up());
            submitted += 1;
        }
        queue.extend(dispatch.flush(now)[0].iter().map(|bytes| Digest::of(bytes)));
        assert!((15..=1500).contains(&queue.len()), "{}", queue.len());
    }
}

/// Simulates clients that offer all that they may to a ledger whose mempool holds 900 transactions,
/// and which makes 300 final every 200 ms. After 10 s it makes all final every 50 ms. Returns, for
/// each second, how many transactions became final and how many were refused.
fn share_a_narrow_ledger(clients: u64) -> Vec<(usize, usize)> {
    let start = Instant::now();
    let mut all = Vec::from_iter((0..clients).map(|_| (four_replicas().0, 0)));
    let (mut mempool, mut seconds) = (VecDeque::<(usize, Digest)>::new(), vec![(0, 0); 15]);
    for step in 0..3000 {
        let (now, second) = (start + (1000 + 5 * step) * MS, &mut seconds[step as usize / 200]);
        let (capacity, block, steps_a_block) =
            if step < 2000 { (900, 300, 40) } else { (16_384, 16_384, 10) };
        let block = if step % steps_a_block == 0 { block.min(mempool.len()) } else { 0 };
        for (client, id) in mempool.drain(..block) {
            all[client].0.on_final(&id, now).unwrap();
            second.0 += 1;
        }
        for (client, (dispatch, submitted)) in all.iter_mut().enumerate() {
            (step % 5 == 0).then(|| dispatch.on_tick(now));
            let room = dispatch.covered_weight().saturating_sub(512 * *submitted).div_ceil(512);
            for _ in 0..room.min(100_u64.div_ceil(clients)) {
                dispatch.submit(filler(*submitted).giving_up());
                *submitted += 1;
            }
            for id in dispatch.flush(now)[0].iter().map(|bytes| Digest::of(bytes)) {
                if mempool.len() < capacity {
                    mempool.push_back((client, id));
                    continue;
                }
                second.1 += 1;
                for replica in 0..4 {
                    dispatch.on_decline(&id, decline(replica, Declined::TryLater), now);
                }
            }
        }
    }
    seconds
}

#[test]
fn clients_that_give_up_send_a_full_mempool_little_that_it_refuses_and_recover_after_it_heals() {
    for clients in [1, 8] {
        let seconds = share_a_narrow_ledger(clients);
        for (finals, refused) in &seconds[3..10] {
            assert!(*finals == 1500 && *refused <= finals / 10, "{clients} clients: {seconds:?}");
        }
        assert!(seconds[14].0 >= 20_000, "{clients} clients: {seconds:?}");
    }
}

#[test]
fn a_full_lane_gets_only_probes_delays_no_other_and_drains_once_it_moves() {
    let (mut dispatch, mut now) = four_replicas();
    let key = SigningKey::from_seed([1; 32]);
    let notice = |destination, nonce| {
        let (to, payload) = (AccountId(1).into(), Payload::Notice { text: Bytes::new() });
        let send = Action::Send(vec![SendRequest { destination, to, expires_ms: None, payload }]);
        Transaction::sign(NetworkId::default(), LedgerId(0), AccountId(0), nonce, send, &key)
            .unwrap()
    };
    let ids = |dispatch: &mut Dispatch, now| {
        Vec::from_iter(dispatch.flush(now)[0].iter().map(|it| Digest::of(it)))
    };
    let defer_all = |dispatch: &mut Dispatch, now| {
        let sent = ids(dispatch, now);
        for (id, replica) in sent.iter().flat_map(|id| [(id, 0), (id, 1)]) {
            let refusal = Decline { replica, reason: Declined::TryLater, retry_after: 1000 * MS };
            dispatch.on_decline(id, refusal, now);
        }
        sent
    };
    let other = notice(LedgerId(2), 5000);
    for it in (0..5000).map(|nonce| notice(LedgerId(1), nonce)).chain([other.clone()]) {
        dispatch.submit(PendingTransaction::of(it, 0));
    }
    defer_all(&mut dispatch, now);
    for _ in 0..3 {
        assert_eq!(dispatch.deferred.len(), 5001, "the lane is full");
        now += 1000 * MS;
        let sent = defer_all(&mut dispatch, now);
        assert_eq!((sent.len(), sent.contains(&other.id())), (501, true));
    }
    now += 1000 * MS;
    for _ in 0..4 {
        ids(&mut dispatch, now).iter().for_each(|id| _ = dispatch.on_final(id, now));
    }
    assert!(dispatch.deferred.is_empty());
}

#[test]
fn a_transaction_is_forgotten_only_with_the_last_of_its_submissions() {
    let (mut dispatch, now) = four_replicas();
    let id = submit(&mut dispatch, 0);
    dispatch.submit(PendingTransaction::of(transaction(0), 7));
    sent(&mut dispatch, now);
    let covered = dispatch.covered_weight();
    let unsent = PendingTransaction::of(transaction(1), 1);
    let weight = unsent.weight() as u64;
    dispatch.submit(unsent);

    assert_eq!(dispatch.abandon(&[0, 1].into()), 2);
    assert_eq!(Vec::from_iter(dispatch.get(&id).unwrap().tags()), [7]);
    assert_eq!(dispatch.abandon(&[0, 7].into()), 1);
    assert_eq!(dispatch.covered_weight(), covered + 2 * weight);
    assert_eq!(sent(&mut dispatch, now + 60_000 * MS), [0; 4]);
}

#[test]
fn transactions_that_need_no_credit_leave_it_to_those_that_do() {
    let (mut dispatch, now) = four_replicas();
    let count = 2 * MIN_CREDIT / 512;
    (0..count as u64).for_each(|tag| dispatch.submit_unqueued(filler(tag).without_credit()));
    submit(&mut dispatch, 0);
    assert_eq!(sent(&mut dispatch, now), [count + 1; 4]);
}
