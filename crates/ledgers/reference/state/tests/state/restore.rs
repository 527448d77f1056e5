//! A ledger that is restored from a backup, and what its lost history had decided.

use tidewater_ledger_state::limits::Cause;
use tidewater_ledger_state::*;
use tidewater_protocol::testing::{abandonment, adoption, finalize, governor_key};
use tidewater_protocol::*;

use crate::network::*;

/// Restores B, and returns the order that abandons its lost blocks.
fn restore(net: &mut Network, backup: Backup) -> (Recovery, Submission) {
    restore_ledger(net, B, backup)
}

fn restore_ledger(net: &mut Network, ledger: LedgerId, backup: Backup) -> (Recovery, Submission) {
    let lost = finalize(net.of(ledger).header());
    net.restore(ledger, backup);
    let era = lost.header.era.next();
    let recovery = net.keys.recovery(ledger, era, Epoch(0), &net.keys.genesis.committee);
    let lost = Some(abandonment(&recovery, lost));
    (recovery.clone(), Submission::Recovery { recovery, lost })
}

/// The order for what A's state records, and for these lost `sends`.
fn reconciliation(net: &Network, governors: u16, sends: &[LostSend]) -> Submission {
    amended_reconciliation(net, governors, sends, |_| {})
}

fn amended_reconciliation(
    net: &Network,
    governors: u16,
    sends: &[LostSend],
    amend: impl Fn(&mut Reconciliation),
) -> Submission {
    let log = net.of(A).relay_state().outcome_log(B, net.of(A).header());
    let refusals = Vec::from_iter(log.refusals().map(|it| (it.0, it.1.to_bytes()[0])));
    let page = ReconciliationPage::split(&refusals, sends).remove(0);
    let mut order = Reconciliation {
        lane: Lane { source: A, destination: B },
        era: net.of(B).header().era,
        source_era: Era(0),
        known_from: log.known_from,
        decided: log.decided,
        answers_end: Sequence(0),
        has_all_sends: true,
        lists_replies: true,
        pages: vec![page.digest()],
        approvals: Vec::new(),
    };
    amend(&mut order);
    (0..governors).for_each(|it| order.approve(net.keys.genesis.network, it, &governor_key(B, it)));
    Submission::Reconciliation { order, index: 0, page }
}

fn paid(from: AccountId, amount: u128) -> LostSend {
    let (from, value) = (from.address(), Some((AssetId(0), amount)));
    let (era, to) = (Era(0), BOB.address());
    LostSend { era, to, sequence: Sequence(0), body: Digest::default(), from, value, refusal: None }
}

fn open(net: &mut Network) -> AccountId {
    let opened = net.act(B, Action::Open { key: key(BOB).verifying_key() });
    let &TransactionResult::Opened(account) = result(&opened) else { panic!() };
    account
}

fn set_cap(net: &Network, number: u64, cap: u128) -> LimitOrder {
    limit_order(net, number, LimitChange::SetCap { asset: AssetId(0), cap })
}

fn limit_order(net: &Network, number: u64, change: LimitChange) -> LimitOrder {
    let mut order = LimitOrder::new(Lane { source: A, destination: B }, number, change);
    (0..2).for_each(|it| order.approve(net.keys.genesis.network, it, &governor_key(B, it)));
    order
}

#[test]
fn a_message_that_is_delivered_again_keeps_the_outcome_that_its_source_has() {
    let mut net = Network::new();
    let backup = net.back_up(B);
    let opened = net.act(B, Action::Open { key: key(NOBODY).verifying_key() });
    let &TransactionResult::Opened(newcomer) = result(&opened) else { panic!() };
    let expiring = SendRequest { expires_ms: Some(net.time_ms), ..transfer(B, BOB, 1) };
    net.send(
        A,
        [expiring, transfer(B, newcomer, 20), transfer(B, BOB, 300), transfer(B, NOBODY, 4)],
    );
    net.execute(B, Submission::LimitOrder(set_cap(&net, 0, 100)));
    assert_eq!(
        reasons(&net.deliver_all(A, B)),
        [MessageError::OverCap, MessageError::UnknownRecipient]
    );
    let lost = net.deliver_all(B, A);
    assert_eq!((net.balance(A, ALICE), reasons(&lost)), (OPENING - 21, vec![]));
    let applied = net.leaves(B, A);

    let (recovery, order) = restore(&mut net, backup);
    net.time_ms += 1;
    let signed_header = finalize(&net.execute(B, order).header);
    assert_eq!(net.deliver_all(A, B).events, [], "the lane waits for its reconciliation");
    let successor = open(&mut net);
    net.execute(B, reconciliation(&net, 2, &[]));
    net.deliver_all(A, B);
    let start = Resumption::at(TreeHead::empty(), ConsistencyProof::default(), Sequence(0));
    let resumption = start.pages(&applied, applied.size()).expect("it has every leaf").remove(0);
    net.execute(
        A,
        Submission::Adoption(adoption(A, &RecoveryProof { recovery, signed_header }, resumption)),
    );
    net.deliver_all(B, A);

    assert_eq!(net.cursor(B, A), net.sent(B, A));
    let balances = [(A, ALICE), (B, BOB), (B, successor)].map(|(on, of)| net.balance(on, of));
    assert_eq!(balances, [OPENING - 21, OPENING + 1, 0]);
    let claims = net.of(B).limits().inbound(A).expect("a lane").claims().page(0).claims;
    let claims = Vec::from_iter(claims.iter().map(|(_, it)| (it.account, it.amount, it.cause)));
    assert_eq!(claims, [(newcomer.address(), 20, Cause::Delivered(Sequence(1)))]);
}

#[test]
fn nobody_can_replay_a_lost_transaction_or_order_and_neither_is_called_invalid() {
    let mut net = Network::new();
    let kept = net.sign(B, ALICE, 0, Action::Send(vec![transfer(A, BOB, 1)]));
    net.execute(B, kept.clone());
    let (backup, order) = (net.back_up(B), set_cap(&net, 0, 7));
    let open = Action::Open { key: key(NOBODY).verifying_key() };
    let lost = [1, 1 << 60].map(|nonce| net.sign(B, ALICE, nonce, open.clone()));
    let mut items = Vec::from_iter(lost.iter().cloned().map(Item::from));
    items.push(Submission::LimitOrder(order.clone()).into());
    assert_eq!(net.execute_block(B, true, items.clone()).events.len(), 3);

    // A Byzantine leader puts them before the recovery, and a stranger sends them after it.
    let (_, recovery) = restore(&mut net, backup);
    assert_eq!(
        net.execute_block(B, true, [items.clone(), vec![recovery.into()]].concat()).events,
        []
    );
    assert_eq!(net.execute_block(B, true, items).events, []);
    let state = net.of(B);
    for it in &lost {
        let error = state.check_transaction(it).unwrap_err();
        assert_eq!(error, InvalidTransaction::NonceInDoubt { nonce: it.nonce() });
        assert!(state.may_become_valid(it, error));
    }
    assert_eq!(state.check_transaction(&kept), Err(InvalidTransaction::NonceUsed { nonce: 0 }));
    assert!(!state.check_limit_order(&order).unwrap_err().voids_order());
    let next = state.limit_summaries()[0].next_order;
    assert_eq!(state.check_limit_order(&set_cap(&net, next, 7)), Ok(true));
    (0..2).for_each(|_| {
        assert!(matches!(result(&net.act(B, open.clone())), TransactionResult::Opened(_)))
    });
}

#[test]
fn a_lost_payment_is_debited_once_on_its_own_governors_word_and_a_shortfall_later() {
    let mut net = Network::new();
    let backup = net.back_up(B);
    net.execute_block(B, true, Vec::new());
    let (_, order) = restore(&mut net, backup);
    net.execute(B, order);
    assert_eq!(net.send(B, [transfer(A, BOB, 1)]).events, [], "no send leaves before the debits");

    let refused = LostSend { refusal: Some(1), ..paid(ALICE, 500) };
    let sends = [paid(ALICE, 10), refused, paid(BOB, OPENING + 5)];
    assert!(net.would_apply(B, &reconciliation(&net, 1, &sends)).is_err());
    let Submission::Reconciliation { order, index, .. } = reconciliation(&net, 2, &[]) else {
        panic!()
    };
    let page = ReconciliationPage::split(&[], &sends).remove(0);
    assert!(net.would_apply(B, &Submission::Reconciliation { order, index, page }).is_err());
    (0..2).for_each(|_| _ = net.execute(B, reconciliation(&net, 2, &sends)));
    assert_eq!([ALICE, BOB].map(|it| net.balance(B, it)), [OPENING - 10, 0]);
    assert_eq!(net.of(B).limit_summaries()[0].assets[0].position, -(OPENING as i128) - 15);
    net.send(A, [transfer(B, BOB, 8)]);
    net.deliver_all(A, B);
    assert_eq!(net.balance(B, BOB), 3);
}

#[test]
fn a_lost_account_has_no_successor_and_what_it_spent_is_taken_from_its_claims() {
    let mut net = Network::new();
    let backup = net.back_up(B);
    let lost = open(&mut net);
    net.send(A, [transfer(B, lost, 20), transfer(B, lost, 30), transfer(B, NOBODY, 1)]);
    net.deliver_all(A, B);
    net.deliver_all(B, A);
    let (_, order) = restore(&mut net, backup);
    net.execute(B, order);
    let new = open(&mut net);
    assert_ne!(new, lost);
    let reloaded = LedgerState::restore(net.of(B).config().clone(), net.of(B).snapshot());
    net.state[B.index()] = reloaded.expect("its own snapshot");
    net.execute(B, reconciliation(&net, 2, &[paid(lost, 25)]));
    net.send(A, [transfer(B, new, 7)]);
    net.deliver_all(A, B);
    for (claim, amount, balance) in [(0, 20, 7), (1, 30, 32)] {
        let change = LimitChange::PayOut { claim, asset: AssetId(0), to: new.address(), amount };
        let order = limit_order(&net, net.of(B).limit_summaries()[0].next_order, change);
        net.execute(B, Submission::LimitOrder(order));
        assert_eq!(net.balance(B, new), balance);
    }
    reconcile_c(&mut net);
    net.send(A, [transfer(B, lost, 400)]);
    assert_eq!(reasons(&net.deliver_all(A, B)), [MessageError::UnknownRecipient]);
    assert_eq!(net.balance(B, new), 32);
}

fn reconcile_c(net: &mut Network) {
    let with_c = |it: &mut Reconciliation| (it.lane.source, it.decided) = (C, Sequence(0));
    net.execute(B, amended_reconciliation(net, 2, &[], with_c));
}

fn defer_c(net: &mut Network) {
    let mut order =
        Reconciliation::deferral(Lane { source: C, destination: B }, net.of(B).header().era);
    (0..2).for_each(|it| order.approve(net.keys.genesis.network, it, &governor_key(B, it)));
    net.execute(
        B,
        Submission::Reconciliation { order, index: 0, page: ReconciliationPage::default() },
    );
}

/// A lost account's claims of 20 and 30 are paid to Alice and Bob while C is deferred. C's records then
/// show that it had spent 25, and an order to debit names 40 more. Returns what the two have kept, and
/// what the lost account owes, after each.
fn late_debts(until_ms: Option<u64>) -> [[u128; 3]; 2] {
    let mut net = Network::new();
    let backup = net.back_up(B);
    let lost = open(&mut net);
    net.send(A, [transfer(B, lost, 20), transfer(B, lost, 30), transfer(B, NOBODY, 1)]);
    net.deliver_all(A, B);
    net.deliver_all(B, A);
    let (_, mut order) = restore(&mut net, backup);
    let Submission::Recovery { recovery, lost: Some(abandoned) } = &mut order else { panic!() };
    let digest = Abandonment::digest(recovery, until_ms, net.keys.genesis.network);
    abandoned.until_ms = until_ms;
    abandoned.approvals = (0..2).map(|it| (it, governor_key(B, it).sign_digest(&digest))).collect();
    net.execute(B, order);
    net.execute(B, reconciliation(&net, 2, &[]));
    defer_c(&mut net);
    net.deliver_all(A, B);
    for (claim, payee, amount) in [(0, ALICE, 20), (1, BOB, 30)] {
        let change = LimitChange::PayOut { claim, asset: AssetId(0), to: payee.address(), amount };
        assert_eq!(order_next(&mut net, change), Ok(true));
    }
    let standing = |net: &Network| {
        let [alice, bob] = [ALICE, BOB].map(|it| net.balance(B, it) - OPENING);
        [alice, bob, net.of(B).debts(lost)[0]]
    };
    let with_c = |it: &mut Reconciliation| (it.lane.source, it.decided) = (C, Sequence(0));
    net.execute(B, amended_reconciliation(&net, 2, &[paid(lost, 25)], with_c));
    let reconciled = standing(&net);
    let unlisted = paid(lost, 40).transfer().expect("a transfer");
    assert_eq!(order_next(&mut net, LimitChange::DebitLost(vec![unlisted])), Ok(true));
    [reconciled, standing(&net)]
}

#[test]
fn a_lost_accounts_late_debt_is_taken_from_the_payees_of_its_claims_and_no_more_than_they_got() {
    assert_eq!(late_debts(Some(1000)), [[0, 25, 0], [0, 0, 15]]);
}

#[test]
fn after_an_earlier_releases_restore_a_late_debt_stays_with_the_lost_account_as_it_did() {
    assert_eq!(late_debts(None), [[20, 30, 25], [20, 30, 65]]);
}

#[test]
fn a_payment_that_a_lost_account_may_have_spent_is_not_refunded() {
    for (spent, with_c, reason) in [
        (20, reconcile_c as fn(&mut Network), MessageError::Suspended),
        (0, |_| {}, MessageError::Suspended),
        (0, defer_c, MessageError::Suspended),
        (0, reconcile_c, MessageError::UnknownRecipient),
    ] {
        let mut net = Network::new();
        let backup = net.back_up(B);
        let lost = open(&mut net);
        net.send(A, [transfer(B, lost, 20)]);
        net.deliver_all(A, B);
        let (_, order) = restore(&mut net, backup);
        net.execute(B, order);
        net.execute(B, reconciliation(&net, 2, &[paid(lost, spent)]));
        with_c(&mut net);
        assert_eq!(reasons(&net.deliver_all(A, B)), [reason]);
    }
}

/// Alice's refund is delivered again before `with_c`, where the lost account's debts may be. Returns
/// whether its lane pauses until then, and its failures.
fn early_refund(
    lists_replies: bool,
    with_c: fn(&mut Network, AccountId),
) -> (bool, Vec<MessageError>) {
    let mut net = Network::new();
    net.send(B, [transfer(A, NOBODY, 20)]);
    let backup = net.back_up(B);
    let lost = open(&mut net);
    net.deliver_all(B, A);
    let (_, order) = restore(&mut net, backup);
    net.execute(B, order);
    let answered = |it: &mut Reconciliation| {
        (it.answers_end, it.lists_replies) = (Sequence(1), lists_replies);
    };
    net.execute(B, amended_reconciliation(&net, 2, &[], answered));
    let early = net.deliver_all(A, B);
    let waits = net.of(B).pause(A) == Some(Pause::Restored);
    with_c(&mut net, lost);
    let failures = reasons(&if waits { net.deliver_all(A, B) } else { early });
    assert_eq!(net.balance(B, ALICE), OPENING - 20 * failures.len() as u128);
    (waits, failures)
}

fn reconcile_c_with_a_debt(net: &mut Network, lost: AccountId) {
    let with_c = |it: &mut Reconciliation| (it.lane.source, it.decided) = (C, Sequence(0));
    net.execute(B, amended_reconciliation(net, 2, &[paid(lost, 20)], with_c));
}

#[test]
fn a_refund_waits_until_every_lane_is_reconciled_or_deferred() {
    let held = (true, vec![MessageError::Suspended]);
    assert_eq!(early_refund(true, reconcile_c_with_a_debt), held);
    assert_eq!(early_refund(true, |net, _| defer_c(net)), held);
    assert_eq!(early_refund(true, |net, _| reconcile_c(net)), (true, vec![]));
}

#[test]
fn under_an_earlier_releases_reconciliation_a_refund_is_credited_at_once_as_it_was() {
    assert_eq!(early_refund(false, reconcile_c_with_a_debt), (false, vec![]));
}

/// governors-90: A uses the numbers of refused payments again in era 1, and B adopts only era 2.
#[test]
fn a_new_message_of_a_skipped_era_does_not_get_a_lost_ones_outcome() {
    let mut net = Network::new();
    let [of_a, of_b] = [A, B].map(|it| net.back_up(it));
    net.send(A, (0..20).map(|_| transfer(B, NOBODY, 1)));
    net.deliver_all(A, B);
    net.deliver_all(B, A);
    let (_, order) = restore(&mut net, of_b);
    net.execute(B, order);
    net.execute(B, reconciliation(&net, 2, &[]));

    let (_, order) = restore_ledger(&mut net, A, of_a);
    net.execute(A, order);
    for source in [B, C] {
        let page = ReconciliationPage::split(&[], &[]).remove(0);
        let empty = Reconciliation::deferral(Lane { source, destination: A }, Era(1));
        let mut order = Reconciliation { has_all_sends: true, pages: vec![page.digest()], ..empty };
        (0..2).for_each(|it| order.approve(net.keys.genesis.network, it, &governor_key(A, it)));
        net.execute(A, Submission::Reconciliation { order, index: 0, page });
    }
    net.send(A, [transfer(B, BOB, 500)]);
    let backup = net.back_up(A);
    net.execute_block(A, true, Vec::new());
    let (recovery, order) = restore_ledger(&mut net, A, backup);
    let proof = RecoveryProof { recovery, signed_header: finalize(&net.execute(A, order).header) };
    let start = Resumption::at(TreeHead::empty(), ConsistencyProof::default(), Sequence(0));
    let resumption = start.pages(&MemoryTree::default(), 0).expect("it has every leaf").remove(0);
    net.execute(B, Submission::Adoption(adoption(B, &proof, resumption)));
    let refused = reasons(&net.deliver_all(A, B));
    assert_eq!(net.cursor(A, B), net.sent(A, B));
    assert_eq!((refused, net.balance(B, BOB)), (vec![], OPENING + 500));
}

/// Bob's claim was paid out to an account that the backup lacks, which has paid most of it on to A.
#[test]
fn a_claim_that_was_paid_out_to_a_lost_account_repays_its_debt() {
    let mut net = Network::new();
    let backup = net.back_up(B);
    net.execute_block(B, true, Vec::new());
    let (_, order) = restore(&mut net, backup);
    net.execute(B, order);
    assert_eq!(order_next(&mut net, LimitChange::ClaimLost(vec![lost_transfer(0, 20)])), Ok(true));
    // Had the backup's lanes still waited, its lost history could have made any later claim too.
    net.execute(B, reconciliation(&net, 2, &[]));
    reconcile_c(&mut net);
    let backup = net.back_up(B);
    let pay_out = |claim, payee: AccountId, amount| LimitChange::PayOut {
        claim,
        asset: AssetId(0),
        to: payee.address(),
        amount,
    };
    let check = |net: &Network, change| {
        net.of(B).check_limit_order(&limit_order(
            net,
            net.of(B).limit_summaries()[0].next_order,
            change,
        ))
    };
    let lost = open(&mut net);
    assert_eq!(order_next(&mut net, pay_out(0, lost, 20)), Ok(true));
    let (_, order) = restore(&mut net, backup);
    net.execute(B, order);
    assert_eq!(check(&net, pay_out(0, BOB, 20)), Err(VerifyError::ClaimUnreconciled { ledger: A }));
    net.execute(B, reconciliation(&net, 2, &[paid(lost, 15)]));
    reconcile_c(&mut net);
    let reloaded = LedgerState::restore(net.of(B).config().clone(), net.of(B).snapshot());
    net.state[B.index()] = reloaded.expect("its own snapshot");
    let successor = open(&mut net);
    let owes = VerifyError::LostAccountOwes { account: lost.0, amount: 15 };
    assert_eq!(check(&net, pay_out(0, successor, 20)), Err(owes), "the claim is paid twice");

    assert_eq!(order_next(&mut net, LimitChange::ClaimLost(vec![lost_transfer(1, 7)])), Ok(true));
    assert_eq!(order_next(&mut net, pay_out(1, BOB, 7)), Ok(true), "a later claim does not wait");
    assert_eq!(check(&net, pay_out(0, lost, 16)), Err(VerifyError::InvalidPayee));
    assert_eq!(check(&net, pay_out(0, successor, 15)), Err(VerifyError::WrongClaim));
    assert_eq!(order_next(&mut net, pay_out(0, lost, 15)), Ok(true));
    assert_eq!(order_next(&mut net, pay_out(2, successor, 5)), Ok(true));
    assert_eq!((net.of(B).debts(lost)[0], net.balance(B, successor)), (0, 5));
    assert_eq!(net.of(B).limit_summaries()[0].assets[0].suspense, 0);
}

/// B's governors go on without C, to which Alice has paid all that she had.
#[test]
#[should_panic(expected = "spent twice")] // Known issue governors-53 (what remains)
fn no_account_spends_after_a_deferral_what_it_had_paid_to_the_silent_ledger() {
    let mut net = Network::new();
    let backup = net.back_up(B);
    net.send(B, [transfer(C, BOB, OPENING)]);
    net.deliver_all(B, C);
    assert_eq!(net.balance(C, BOB), 2 * OPENING);
    let (_, order) = restore(&mut net, backup);
    net.execute(B, order);
    net.execute(B, reconciliation(&net, 2, &[]));
    defer_c(&mut net);
    net.send(B, [transfer(A, BOB, OPENING)]);
    assert_eq!(net.balance(B, ALICE), OPENING, "her balance was spent twice");
}

/// A has pruned the first of two lost payments that it refused, and the outcome of its own.
#[test]
fn a_listed_refund_is_no_claim_and_dismissed_doubts_leave_the_totals() {
    let mut net = Network::new();
    let backup = net.back_up(B);
    net.send(A, [transfer(B, NOBODY, 3)]);
    net.send(B, [transfer(A, NOBODY, 40), transfer(A, NOBODY, 500)]);
    net.deliver_all(B, A);
    let (_, order) = restore(&mut net, backup);
    net.execute(B, order);
    let listed = LostSend { sequence: Sequence(1), refusal: Some(1), ..paid(ALICE, 500) };
    let order = amended_reconciliation(&net, 2, &[listed], |it| {
        (it.known_from, it.decided) = (Sequence(1), Sequence(1));
        (it.has_all_sends, it.answers_end) = (false, Sequence(3));
    });
    net.execute(B, order);
    net.deliver_all(A, B);
    let claims = net.of(B).limits().inbound(A).expect("a lane").claims().page(0).claims;
    assert_eq!(Vec::from_iter(claims.iter().map(|(_, it)| it.amount)), [3, 40]);
    let number = net.of(B).limit_summaries()[0].next_order;
    let order = limit_order(&net, number, LimitChange::Dismiss { claims: 0..2 });
    net.execute(B, Submission::LimitOrder(order));
    let totals = net.of(B).limit_summaries()[0].assets[0];
    assert_eq!((totals.sent(), totals.received, totals.suspense), (0, 0, 0));
}

#[test]
fn no_transfer_leaves_until_every_lane_is_reconciled_or_its_governors_go_on_without_it() {
    let mut net = Network::new();
    let backup = net.back_up(B);
    net.execute_block(B, true, Vec::new());
    let (recovery, order) = restore(&mut net, backup);
    net.execute(B, order);
    net.execute(B, reconciliation(&net, 2, &[]));
    let network = net.keys.genesis.network;
    let deferral = |governors| {
        let mut order = Reconciliation::deferral(Lane { source: C, destination: B }, recovery.era);
        (0..governors).for_each(|it| order.approve(network, it, &governor_key(B, it)));
        Submission::Reconciliation { order, index: 0, page: ReconciliationPage::default() }
    };
    for (governors, balance) in [(1, OPENING), (2, OPENING - 1)] {
        net.execute(B, deferral(governors));
        net.send(B, [transfer(A, BOB, 1)]);
        assert_eq!(net.balance(B, ALICE), balance);
    }
    assert_eq!(net.send(B, [transfer(C, BOB, 1)]).events, [], "its own lanes still wait");
}

/// Gives B the lane's next order.
fn order_next(net: &mut Network, change: LimitChange) -> Result<bool, VerifyError> {
    let order = limit_order(net, net.of(B).limit_summaries()[0].next_order, change);
    let checked = net.of(B).check_limit_order(&order);
    net.execute(B, Submission::LimitOrder(order));
    checked
}

fn lost_transfer(sequence: u64, amount: u128) -> LostTransfer {
    LostSend { sequence: Sequence(sequence), ..paid(ALICE, amount) }.transfer().expect("a transfer")
}

#[test]
fn an_order_debits_an_unlisted_lost_payment_once_and_its_sender_is_shown_the_debt() {
    let mut net = Network::new();
    net.send(B, [transfer(A, BOB, 1)]);
    let backup = net.back_up(B);
    let debit = |it: &[(u64, u128)]| {
        LimitChange::DebitLost(it.iter().map(|it| lost_transfer(it.0, it.1)).collect())
    };
    assert_eq!(order_next(&mut net, debit(&[(2, 7)])), Err(VerifyError::NotLost));
    let (_, order) = restore(&mut net, backup);
    net.execute(B, order);
    assert_eq!(order_next(&mut net, debit(&[(2, 7)])), Err(VerifyError::NotLost));
    net.execute(B, reconciliation(&net, 2, &[(&lost_transfer(1, 10)).into()]));
    assert_eq!(order_next(&mut net, debit(&[(0, 1)])), Err(VerifyError::NotLost));
    let live = tidewater_protocol::LostTransfer { era: Era(1), ..lost_transfer(9, 1) };
    assert_eq!(order_next(&mut net, LimitChange::DebitLost(vec![live])), Err(VerifyError::NotLost));
    for _ in 0..2 {
        assert_eq!(order_next(&mut net, debit(&[(1, 10), (2, OPENING), (2, OPENING)])), Ok(true));
    }
    let account = net.of(B).account(ALICE).expect("an account");
    assert_eq!((account.balances[0], account.debts[0]), (0, 11));
    assert_eq!(net.of(B).limit_summaries()[0].assets[0].sent(), OPENING as i128 + 11);
    let listed = net.of(B).relay_state().lost_transfers_page(A, 0).debited;
    assert_eq!(listed, [lost_transfer(1, 10), lost_transfer(2, OPENING)]);
}

#[test]
fn a_transfer_that_the_backup_lacks_becomes_a_claim_once_and_one_that_it_has_never() {
    let mut net = Network::new();
    net.send(A, [transfer(B, BOB, 1)]);
    net.deliver_all(A, B);
    let backup = net.back_up(B);
    net.execute_block(B, true, Vec::new());
    let (_, order) = restore(&mut net, backup);
    net.execute(B, order);
    let claim = |sequence| LimitChange::ClaimLost(vec![lost_transfer(sequence, 70)]);
    assert_eq!(order_next(&mut net, claim(0)), Err(VerifyError::NotLost));
    assert_eq!(order_next(&mut net, claim(1)), Ok(true));
    let reloaded = LedgerState::restore(net.of(B).config().clone(), net.of(B).snapshot());
    net.state[B.index()] = reloaded.expect("its own snapshot");
    assert_eq!(order_next(&mut net, claim(1)), Ok(true));
    let claims = net.of(B).limits().inbound(A).expect("a lane").claims().page(0).claims;
    let claims = Vec::from_iter(claims.iter().map(|(_, it)| (it.account, it.amount, it.cause)));
    assert_eq!(claims, [(BOB.address(), 70, Cause::LostCredit(Sequence(1)))]);
    assert_eq!(net.of(B).limit_summaries()[0].assets[0].received, 71);
}

#[test]
fn a_strangers_key_gets_one_answer_for_used_and_unused_nonces() {
    let mut net = Network::new();
    let action = Action::Send(vec![transfer(A, BOB, 1)]);
    net.execute(B, net.sign(B, ALICE, 0, action.clone()));
    let backup = net.back_up(B);
    net.execute_block(B, true, Vec::new());
    let (_, recovery) = restore(&mut net, backup);
    net.execute(B, recovery);
    for nonce in [0, 1] {
        let network = net.keys.genesis.network;
        let probe =
            Transaction::sign(network, B, ALICE, nonce, action.clone(), &key(NOBODY)).unwrap();
        let error = net.of(B).check_transaction(&probe);
        assert_eq!(error, Err(InvalidTransaction::NonceInDoubt { nonce }));
    }
}

#[test]
#[should_panic(expected = "taken again")] // Known issue: journal/bugs/bug-api-10.md
fn a_later_eras_nonce_that_an_earlier_release_took_is_not_taken_again_after_a_restore() {
    let mut net = Network::new();
    let action = Action::Open { key: key(BOB).verifying_key() };
    let transaction = net.sign(B, ALICE, (1 << 52) + (1 << 40), action);
    let backup = net.back_up(B);
    let executed = net.execute(B, transaction.clone());
    assert!(matches!(result(&executed), TransactionResult::Opened(_)));
    let (_, recovery) = restore(&mut net, backup);
    net.execute(B, recovery);
    assert!(net.of(B).check_transaction(&transaction).is_err(), "taken again");
}

#[test]
fn a_lane_pauses_while_too_many_calls_wait_and_each_then_leaves_once() {
    let mut net = Network::new();
    let onward = "(call $call (i32.const 2) (i64.const 1) (i32.const 0) (i32.const 60000))";
    let contract = crate::contracts::deploy(&mut net, B, onward);
    let backup = net.back_up(B);
    for _ in 0..8 {
        net.time_ms += 1000;
        net.send(A, [call(B, contract, MAX_FUEL, "")]);
    }
    let digests = |executed: ExecutedBlock| {
        let batch = executed.sent.iter().find(|it| it.lane().destination == C).unwrap();
        Vec::from_iter(batch.iter().map(|it| Body::parse(it.1).unwrap().lost_digest()))
    };
    let body = digests(net.deliver_all(A, B))[0];
    let listed = vec![LostSend { body, value: None, ..paid(contract, 0) }; 2];

    let (_, order) = restore(&mut net, backup);
    net.execute(B, order);
    let delivered = |it: &mut Reconciliation| {
        (it.decided, it.answers_end) = (Sequence(8), Sequence(8));
    };
    net.execute(B, amended_reconciliation(&net, 2, &[], delivered));
    (0..8).for_each(|_| _ = net.deliver_all(A, B));
    assert_eq!(net.cursor(A, B), 5);

    let calls = |executed| digests(executed).iter().filter(|it| **it == body).count();
    let order = amended_reconciliation(&net, 2, &listed, |it| it.lane.source = C);
    assert_eq!(calls(net.execute(B, order)), 5 - 2);
    for next in 5..8 {
        assert_eq!(calls(net.execute(B, net.delivery(A, B, next..next + 1))), 1);
    }
}

/// A's call expires at 1,500 ms, and is delivered again later, before B is reconciled with C. That ledger
/// has applied its onward call, or an equal one, under a certificate of `certified_ms`. Returns whether the
/// call waits for C's records, and its failures.
fn expired_call(certified_ms: u64, lists_replies: bool) -> (bool, Vec<MessageError>) {
    let mut net = Network::new();
    let onward = "(call $call (i32.const 2) (i64.const 1) (i32.const 0) (i32.const 8))";
    let contract = crate::contracts::deploy(&mut net, B, onward);
    let backup = net.back_up(B);
    net.send(A, [SendRequest { expires_ms: Some(1500), ..call(B, contract, 50_000, "") }]);
    let executed = net.deliver_all(A, B);
    let batch =
        executed.sent.iter().find(|it| it.lane().destination == C).expect("an onward batch");
    let (_, first) = batch.iter().next().expect("an onward call");
    let body = LostSend::dated(Body::parse(first).expect("a body").lost_digest(), certified_ms);
    let listed = [LostSend { body, value: None, ..paid(contract, 0) }];

    let (_, order) = restore(&mut net, backup);
    net.time_ms = 2000;
    net.execute(B, order);
    let undecided = |it: &mut Reconciliation| {
        (it.answers_end, it.lists_replies) = (Sequence(1), lists_replies);
    };
    net.execute(B, amended_reconciliation(&net, 2, &[], undecided));
    let early = net.deliver_all(A, B);
    let waits = net.of(B).pause(A) == Some(Pause::Restored);
    net.execute(B, amended_reconciliation(&net, 2, &listed, |it| it.lane.source = C));
    let sent = net.sent(B, C);
    let decided = if waits { net.deliver_all(A, B) } else { early };
    assert_eq!((net.cursor(A, B), net.sent(B, C)), (1, sent));
    (waits, reasons(&decided))
}

#[test]
fn an_expired_call_is_delivered_again_only_if_its_onward_call_was_made_in_time() {
    assert_eq!(expired_call(1500, true), (true, vec![]));
    assert_eq!(expired_call(1501, true), (true, vec![MessageError::Expired]));
}

/// A and C have each sent an equal call that has expired, and the list has one onward call for both.
#[test]
fn two_lanes_with_expired_calls_do_not_wait_for_each_other_and_only_one_call_runs() {
    let mut net = Network::new();
    let onward = "(call $call (i32.const 2) (i64.const 1) (i32.const 0) (i32.const 8))";
    let contract = crate::contracts::deploy(&mut net, B, onward);
    let backup = net.back_up(B);
    for source in [A, C] {
        net.send(source, [SendRequest { expires_ms: Some(1500), ..call(B, contract, 50_000, "") }]);
    }
    let executed = net.deliver_all(A, B);
    let batch = executed.sent.iter().find(|it| it.lane().destination == C).expect("a batch");
    let (_, first) = batch.iter().next().expect("an onward call");
    let body = LostSend::dated(Body::parse(first).expect("a body").lost_digest(), 1000);
    let listed = [LostSend { body, value: None, ..paid(contract, 0) }];

    let (_, order) = restore(&mut net, backup);
    net.time_ms = 2000;
    net.execute(B, order);
    for (source, sends) in [(A, &[][..]), (C, &listed)] {
        let undecided =
            |it: &mut Reconciliation| (it.lane.source, it.answers_end) = (source, Sequence(1));
        net.execute(B, amended_reconciliation(&net, 2, sends, undecided));
    }
    net.deliver_all(A, B);
    assert_eq!(net.of(B).pause(A), Some(Pause::Restored));
    let failures = [C, A].map(|source| reasons(&net.deliver_all(source, B)));
    assert_eq!(failures, [vec![], vec![MessageError::Expired]]);
}

#[test]
fn under_an_earlier_releases_reconciliation_a_call_expires_as_it_did() {
    assert_eq!(expired_call(1500, false), (false, vec![MessageError::Expired]));
}
