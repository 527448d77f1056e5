//! The validation and execution of transactions, and their receipts.

use tidewater_ledger_state::*;
use tidewater_protocol::MAX_AMOUNT;
use tidewater_protocol::{testing::finalize, testing::finalize_by, *};

use crate::network::*;

#[test]
fn a_reserved_nonce_is_refused_for_good() {
    let net = Network::new();
    let (state, first) = (net.of(A), (1 << 52) + (1 << 40));
    let sign = |nonce| net.sign(A, ALICE, nonce, Action::Send(vec![transfer(B, BOB, 10)]));
    for nonce in [first, 1 << 60, first + (1 << 61) - 1] {
        let error = state.check_transaction(&sign(nonce)).unwrap_err();
        assert_eq!(error, InvalidTransaction::NonceReserved { nonce });
        assert!(!state.may_become_valid(&sign(nonce), error));
    }
    for nonce in [first - 1, first + (1 << 61)] {
        assert_eq!(state.check_transaction(&sign(nonce)), Ok(()));
    }
}

#[test]
fn a_transaction_sent_twice_pays_once() {
    let mut net = Network::new();
    let transaction = net.sign(A, ALICE, 7, Action::Send(vec![transfer(B, BOB, 10)]));
    let twice = vec![transaction.clone().into(), transaction.clone().into()];
    assert_eq!(net.execute_block(A, true, twice).events.len(), 1);
    assert_eq!(net.execute(A, transaction.clone()).events, []);
    assert_eq!(
        net.of(A).check_transaction(&transaction),
        Err(InvalidTransaction::NonceUsed { nonce: 7 })
    );
    assert_eq!(net.balance(A, ALICE), OPENING - 10);
}

#[test]
fn after_its_deadline_a_transaction_gets_a_receipt_that_it_never_took_effect() {
    let net = Network::new();
    let (network, mut state) = (net.keys.genesis.network, net.of(A).clone());
    let [timely, late] = [0, 1].map(|nonce| {
        let action = Action::Send(vec![transfer(B, BOB, 10)]);
        Transaction::sign_with_deadline(network, A, ALICE, nonce, Some(5000), action, &key(ALICE))
            .unwrap()
    });
    let mut execute = |time_ms, items: &[&Transaction]| {
        let items = items.iter().map(|it| Item::from((*it).clone())).collect();
        state.execute(&Block { time_ms, items, ..Block::default() }, &mut net.verifier())
    };
    assert!(matches!(result(&execute(5000, &[&timely])), TransactionResult::Accepted(_)));
    execute(5001, &[]);
    let executed = execute(4000, &[&timely, &late]);
    assert_eq!(executed.events.len(), 1);
    assert_eq!(*result(&executed), TransactionResult::Failed(ExecutionError::DeadlinePassed));
    assert_eq!(executed.header.outbound[B.index()].size, 1, "a leader cannot set the time back");
}

#[test]
fn nonces_may_come_in_any_order() {
    let mut net = Network::new();
    for nonce in [5, 0, 9, 4, 1] {
        net.execute(A, net.sign(A, ALICE, nonce, Action::Send(vec![transfer(B, BOB, 1)])));
    }
    assert_eq!(net.sent(A, B), 5);
    assert_eq!(net.of(A).account(ALICE).unwrap().next_nonce, 10);
}

#[test]
fn thousands_of_messages_go_together_and_each_has_its_name() {
    let mut net = Network::new();
    let requests = (0..5000).map(|n| transfer([B, C][n % 2], BOB, u128::from(n < 1000)));
    let transaction = net.sign(A, ALICE, 0, Action::Send(requests.collect()));
    let ids = result(&net.execute(A, transaction.clone())).messages(&transaction);
    assert_eq!([ids[0], ids[4999]].map(|id| id.to_string()), ["0/1/0", "0/2/2499"]);
    assert_eq!((net.balance(A, ALICE), net.in_flight()), (0, 1000));
}

#[test]
fn an_overdraft_in_the_last_message_sends_none_and_is_for_good() {
    let mut net = Network::new();
    for last in [OPENING, MAX_AMOUNT] {
        let executed = net.send(A, [transfer(B, BOB, 1), transfer(C, BOB, last)]);
        let overdraft = ExecutionError::Overdraft { asset: AssetId(0), balance: OPENING };
        assert_eq!(
            (result(&executed), &executed.sent[..]),
            (&TransactionResult::Failed(overdraft), &[][..])
        );
    }
    assert_eq!(net.balance(A, ALICE), OPENING);
    assert!(net.of(A).has_used(ALICE, 0));
}

#[test]
fn a_forger_cannot_spend_or_use_up_a_nonce() {
    let mut net = Network::new();
    let (network, action) = (net.keys.genesis.network, Action::Send(vec![transfer(B, BOB, 1)]));
    let sign = |network, ledger, key| {
        Transaction::sign(network, ledger, ALICE, 0, action.clone(), &key).unwrap()
    };
    let mut forged = vec![
        sign(network, A, key(BOB)),
        sign(NetworkId::default(), A, key(ALICE)),
        sign(network, C, key(ALICE)),
    ];
    let honest = sign(network, A, key(ALICE));
    forged.extend((0..honest.bytes().len()).filter_map(|at| {
        let mut bytes = honest.bytes().to_vec();
        bytes[at] ^= 1;
        Transaction::from_bytes(bytes.into()).ok()
    }));
    assert_eq!(net.execute_block(A, true, forged.into_iter().map(Item::from).collect()).events, []);
    net.execute(A, honest);
    assert_eq!(net.sent(A, B), 1);
}

#[test]
fn a_refusal_is_final_only_if_no_later_state_can_lift_it() {
    let mut net = Network::new();
    net.execute_block(A, true, Vec::new());
    let (state, network) = (net.of(A), net.keys.genesis.network);
    let is_final = |account, request, deadline_ms| {
        let (action, key) = (Action::Send(vec![request]), key(ALICE));
        let it = Transaction::sign_with_deadline(network, A, account, 0, deadline_ms, action, &key);
        let it = it.unwrap();
        !state.may_become_valid(&it, state.check_transaction(&it).unwrap_err())
    };
    let of_asset =
        |asset| request(B, BOB, Payload::Transfer { asset, amount: 1, reference: Bytes::new() });
    let now_ms = state.header().time_ms;
    for (account, request) in [
        (AccountId(99), transfer(B, BOB, 1)),
        (ALICE, transfer(LedgerId(1023), BOB, 1)),
        (ALICE, of_asset(AssetId(1023))),
    ] {
        let deadlines = [None, Some(now_ms), Some(now_ms - 1)];
        assert_eq!(
            deadlines.map(|it| is_final(account, request.clone(), it)),
            [false, false, true]
        );
    }
    for (account, request) in [
        (AccountId(u64::MAX), transfer(B, BOB, 1)),
        (BOB, transfer(B, BOB, 1)),
        (ALICE, transfer(A, BOB, 1)),
        (ALICE, transfer(LedgerId(1024), BOB, 1)),
        (ALICE, of_asset(AssetId(1024))),
    ] {
        assert!(is_final(account, request, None));
    }
}

#[test]
fn what_could_not_be_delivered_is_invalid() {
    let net = Network::new();
    let check_transaction =
        |requests| net.of(A).check_transaction(&net.sign(A, ALICE, 0, Action::Send(requests)));
    let notice = |len| request(B, BOB, Payload::Notice { text: vec![0; len].into() });
    let gold = Payload::Transfer { asset: AssetId(9), amount: 1, reference: Bytes::new() };
    assert_eq!(check_transaction(vec![]), Err(InvalidTransaction::Empty));
    for destination in [A, LedgerId(3)] {
        assert_eq!(
            check_transaction(vec![transfer(destination, BOB, 1)]),
            Err(InvalidTransaction::Send(InvalidSend::NoLane { destination }))
        );
    }
    assert_eq!(
        check_transaction(vec![request(B, BOB, gold)]),
        Err(InvalidTransaction::Send(InvalidSend::UnknownAsset { asset: AssetId(9) }))
    );
    assert!(matches!(
        check_transaction(vec![call(B, NETTING, MAX_FUEL + 1, "")]),
        Err(InvalidTransaction::Send(InvalidSend::TooMuchFuel { .. }))
    ));
    assert!(matches!(
        check_transaction(vec![notice(MAX_DATA + 1)]),
        Err(InvalidTransaction::Send(InvalidSend::TooLarge { .. }))
    ));
    assert_eq!(check_transaction(vec![notice(MAX_DATA)]), Ok(()));
}

#[test]
fn an_opened_account_receives_and_spends() {
    let mut net = Network::new();
    let carol = AccountId(5);
    let opened = net.act(B, Action::Open { key: key(carol).verifying_key() });
    assert_eq!(result(&opened), &TransactionResult::Opened(carol));
    net.send(A, [transfer(B, carol, 30)]);
    net.deliver_all(A, B);
    net.execute(B, net.sign(B, carol, 0, Action::Send(vec![transfer(C, BOB, 20)])));
    assert_eq!((net.balance(B, carol), net.in_flight()), (10, 20));
}

#[test]
fn a_receipt_proves_its_own_event_and_no_other() {
    let mut net = Network::new();
    let send = |nonce| net.sign(A, ALICE, nonce, Action::Send(vec![transfer(B, BOB, 1)])).into();
    let ExecutedBlock { header, events, .. } =
        net.execute_block(A, true, (0..5).map(send).collect());
    let receipt = Receipt::build(&finalize(&header), &events, 3).unwrap();
    let receipt = Receipt::from_bytes(receipt.to_bytes()).unwrap();
    assert_eq!(receipt.verify(&net.keys.genesis).unwrap().event(), &events[3]);
    for doctored in [
        Receipt { event: events[2].clone(), ..receipt.clone() },
        Receipt { index: 2, ..receipt.clone() },
        Receipt { index: u64::MAX, ..receipt.clone() },
        Receipt { signed_header: finalize_by(&header, 0..2), ..receipt },
    ] {
        assert!(doctored.verify(&net.keys.genesis).is_err());
    }
}

#[test]
fn a_transaction_cannot_be_replayed_on_another_network_or_ledger() {
    let mut net = Network::new();
    let payment = || Action::Send(vec![transfer(C, BOB, 1)]);
    let abroad =
        Transaction::sign(NetworkId(Digest::of(b"another")), A, ALICE, 0, payment(), &key(ALICE));
    assert_eq!(net.execute(A, abroad.unwrap()).events, []);
    let here = net.sign(A, ALICE, 0, payment());
    assert_eq!(
        net.of(B).check_transaction(&here),
        Err(InvalidTransaction::WrongLedger { found: A, expected: B })
    );
    assert_eq!(net.execute(B, here.clone()).events, []);
    assert!(matches!(result(&net.execute(A, here)), TransactionResult::Accepted(_)));
}

fn with_deadline(net: &Network, from: AccountId, it: SendRequest, deadline_ms: u64) -> Transaction {
    let (network, action) = (net.keys.genesis.network, Action::Send(vec![it]));
    let nonce = net.of(A).account(from).map_or(0, |it| it.next_nonce);
    Transaction::sign_with_deadline(network, A, from, nonce, Some(deadline_ms), action, &key(from))
        .expect("not too large")
}

#[test]
fn a_late_transaction_that_was_called_invalid_stays_so_when_what_it_names_is_added() {
    let (opened, joined) = (AccountId(NETTING.0 + 1), LedgerId(3));
    let francs = Payload::Transfer { asset: AssetId(4), amount: 1, reference: Bytes::new() };
    for (from, request) in [
        (opened, transfer(B, BOB, 1)),
        (BOB, transfer(joined, BOB, 1)),
        (BOB, request(B, BOB, francs)),
    ] {
        let mut net = Network::new();
        net.execute_block(A, true, Vec::new());
        let [invalid, undecided] =
            [1, 0].map(|age_ms| with_deadline(&net, from, request.clone(), net.time_ms - age_ms));
        let error = net.of(A).check_transaction(&invalid).unwrap_err();
        assert!(!net.of(A).may_become_valid(&invalid, error));

        net.act(A, Action::Open { key: key(opened).verifying_key() });
        let founders = net.keys.genesis.committee.clone();
        let franc = AssetInfo { name: "CHF".into(), home: Some(A), decimals: 2 };
        let next = testing::adding(&founders, &[testing::ledger_info(joined)], &[franc]);
        net.execute(A, Submission::CommitteeChange(net.keys.change(Epoch(0), &founders, &next)));

        let state = LedgerState::restore(net.of(A).config().clone(), net.of(A).snapshot()).unwrap();
        assert_eq!(state.check_transaction(&invalid), Err(InvalidTransaction::AddedAfterDeadline));
        let execute = |it: &Transaction, seed| {
            let (time_ms, items) = (net.time_ms + 1, vec![it.clone().into()]);
            state
                .clone()
                .execute(&Block { time_ms, items, seed, ..Block::default() }, &mut net.verifier())
        };
        assert_eq!(execute(&invalid, net.seed).events, []);
        let late = TransactionResult::Failed(ExecutionError::DeadlinePassed);
        assert_eq!(*result(&execute(&undecided, net.seed)), late);
        assert_eq!(*result(&execute(&invalid, None)), late, "an old block keeps its result");
    }
}

/// Ledgers whose lane from A to B is full, and a notice for that lane. No account has a quota for nonce gaps.
fn with_a_full_lane() -> (Network, SendRequest) {
    let mut net = Network::with(|config| {
        config.state_quota = 0;
        let edit = |it: &mut RegisterEntries| it.ledgers[B.index()].kind = LedgerKind::Connector;
        testing::edit_register(&mut config.genesis, edit);
    });
    let order = net.next_order(A, B, LimitChange::SetWindow { always_binds: true });
    _ = (net.execute(B, Submission::LimitOrder(order)), net.deliver_all(B, A));
    let notice = request(B, BOB, Payload::Notice { text: vec![0; 1 << 19].into() });
    while !net.send(A, [notice.clone()]).events.is_empty() {
        net.time_ms += 1000;
    }
    (net, notice)
}

#[test]
#[should_panic(expected = "the healthy lane's payment waits")] // Known issue: journal/decisions/full-lanes.md
fn an_account_pays_a_healthy_ledger_between_its_payments_on_a_full_lane() {
    let (mut net, notice) = with_a_full_lane();
    let first = net.of(A).account(ALICE).unwrap().next_nonce;
    for nonce in (first..).step_by(2).take(20) {
        let waiting = net.sign(A, ALICE, nonce, Action::Send(vec![notice.clone()]));
        assert!(net.of(A).check_transaction(&waiting).is_err());
        net.execute(A, net.sign(A, ALICE, nonce + 1, Action::Send(vec![transfer(C, BOB, 1)])));
        assert!(net.of(A).has_used(ALICE, nonce + 1), "the healthy lane's payment waits");
    }
}

/// Resends each `waiting` transaction that a replica would admit, and returns how many have failed.
fn resend(net: &mut Network, waiting: &mut Vec<Transaction>) -> usize {
    let before = waiting.len();
    waiting.retain(|it| {
        if net.of(A).check_transaction(it).is_err() {
            return true;
        }
        assert!(net.of(A).would_fail_on_full_lane(it));
        assert_eq!(net.of(A).rate_limiter().admit_failing(it), Ok(()));
        let full = TransactionResult::Failed(ExecutionError::LaneFull { destination: B });
        assert_eq!(*result(&net.execute(A, it.clone())), full);
        false
    });
    before - waiting.len()
}

#[test]
fn an_account_that_resends_its_payments_on_a_full_lane_goes_on_paying_a_healthy_one() {
    let (mut net, notice) = with_a_full_lane();
    let (first, mut waiting) = (net.of(A).account(ALICE).unwrap().next_nonce, Vec::new());
    let mut failures = Vec::new();
    for nonce in (first..).step_by(2).take(20) {
        net.time_ms += 1000;
        waiting.push(net.sign(A, ALICE, nonce, Action::Send(vec![notice.clone()])));
        assert!(net.of(A).check_transaction(waiting.last().unwrap()).is_err());
        net.execute(A, net.sign(A, ALICE, nonce + 1, Action::Send(vec![transfer(C, BOB, 1)])));
        assert!(net.of(A).has_used(ALICE, nonce + 1), "the healthy lane's payment waits");
        failures.push(resend(&mut net, &mut waiting));
    }
    // A payment fails only while its account has six of its eight gaps.
    assert_eq!((&failures[..5], &failures[5..]), (&[0; 5][..], &[1; 15][..]));
}

#[test]
fn a_late_transaction_gets_its_receipt_although_its_lane_is_full() {
    let (mut net, notice) = with_a_full_lane();
    let waiting = with_deadline(&net, ALICE, notice, net.time_ms + 60_000);
    net.time_ms += 60_000;
    net.execute_block(A, true, Vec::new());
    let full = budget::OverLimit::indefinitely(budget::Limit::Window { ledger: B });
    assert_eq!(net.of(A).check_transaction(&waiting), Err(full.into()));
    let mut forecast = net.of(A).rate_limiter();
    assert_eq!(forecast.check(&waiting), Err(full));

    net.time_ms += 1;
    net.execute_block(A, true, Vec::new());
    forecast.copy_settings(&net.of(A).rate_limiter());
    assert_eq!((net.of(A).check_transaction(&waiting), forecast.admit(&waiting)), (Ok(()), Ok(())));
    let late = TransactionResult::Failed(ExecutionError::DeadlinePassed);
    assert_eq!(*result(&net.execute(A, waiting)), late);
}
