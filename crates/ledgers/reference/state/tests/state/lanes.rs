//! Failed messages, refunds, full lanes and checkpoints on the reference ledger.

use proptest::prelude::*;
use tidewater_ledger_state::*;
use tidewater_protocol::MAX_AMOUNT;
use tidewater_protocol::*;

use crate::network::*;

#[test]
fn failed_transfers_come_back_and_the_lane_goes_on() {
    let mut net = Network::new();
    let by = |last| SendRequest { expires_ms: Some(last), ..transfer(B, BOB, 7) };
    let notice = request(B, BOB, Payload::Notice { text: "margin call".into() });
    net.send(A, [transfer(B, NOBODY, 5), by(1999), transfer(B, NETTING, 11), by(2000), notice]);
    net.time_ms = 2000;
    let executed = net.deliver_all(A, B);
    assert_eq!(
        reasons(&executed),
        [MessageError::UnknownRecipient, MessageError::Expired, MessageError::WrongRecipient]
    );
    assert_eq!(applied(&executed).failure(Sequence(2)).unwrap().refund(), Some(Sequence(2)));
    assert_eq!(executed.notices, [(BOB, "0/1/4".parse().unwrap())]);
    assert_eq!(net.in_flight(), 23);
    assert_eq!(reasons(&net.deliver_all(B, A)), []);
    assert_eq!(
        (net.balance(A, ALICE), net.balance(B, BOB), net.in_flight()),
        (OPENING - 7, OPENING + 7, 0)
    );
}

#[test]
fn a_full_lane_takes_only_refusals_until_it_is_acknowledged() {
    let mut net = Network::with(|config| config.lane_limit = 2);
    net.send(A, [transfer(B, BOB, 1), transfer(B, BOB, 1)]);
    let full = TransactionResult::Failed(ExecutionError::LaneFull { destination: B });
    assert_eq!(result(&net.send(A, [transfer(C, BOB, 1), transfer(B, BOB, 1)])), &full);
    net.send(B, [transfer(A, NOBODY, 1), call(A, NETTING, netting::FUEL, netting::report())]);
    assert_eq!(
        reasons(&net.deliver_all(B, A)),
        [MessageError::UnknownRecipient, MessageError::SendOverLimit]
    );
    assert_eq!((net.sent(A, B), net.sent(A, C)), (4, 0));

    net.deliver_all(A, B);
    for (source, destination, count) in [(B, A, 2), (A, B, 4)] {
        let header = net.of(destination).header();
        let confirmed =
            net.execute(source, tidewater_protocol::testing::confirmation(header, source));
        assert_eq!(confirmed.acknowledged[destination.index()], count);
    }
    assert_eq!(net.of(B).relay_state().light_client(A).unwrap().acknowledged(), 2);
    let acknowledgement = Submission::Acknowledgement(net.certificate(B));
    net.execute(A, acknowledgement.clone());
    assert_eq!(net.would_apply(A, &acknowledgement), Ok(false));
    assert_ne!(result(&net.send(A, [transfer(B, BOB, 1)])), &full);
}

#[test]
fn a_requested_checkpoint_is_made_only_when_something_has_changed() {
    let mut net = Network::new();
    let transaction = net.sign(A, ALICE, 0, Action::Send(vec![transfer(B, BOB, 1)]));
    assert!(!net.execute_block(A, false, vec![transaction.into()]).header.is_checkpoint);
    assert!(net.of(A).is_dirty());
    assert!(net.execute_block(A, true, vec![]).header.is_checkpoint);
    assert!(!net.execute_block(A, true, vec![]).header.is_checkpoint);
    assert!(net.deliver_all(A, B).header.is_checkpoint);
    let with_nonce =
        Block { checkpoint_requested: true, recovery_nonces: vec![7], ..Block::default() };
    assert!(net.of(A).clone().execute(&with_nonce, &mut net.verifier()).header.is_checkpoint);
}

#[test]
fn a_byzantine_committee_can_neither_overflow_a_balance_nor_block_a_lane() {
    let opening = u128::MAX - 1000;
    let mut net = Network::with(|it| (it.limits.cap, it.opening_balance) = (MAX_CAP, opening));
    let body = |to: AccountId, content| {
        Body { from: b"0", to: &to.address(), expires_ms: None, content }.to_bytes()
    };
    let pay = |asset, amount| {
        body(BOB, Content::Transfer { asset: AssetId(asset), amount, reference: &[] })
    };
    let refund = |to, amount| {
        body(
            to,
            Content::Refusal {
                of: Sequence(0),
                root: Default::default(),
                reason: MessageError::Expired,
                refund: Some((AssetId(0), amount)),
                refunded: None,
            },
        )
    };
    let greedy = body(NETTING, Content::Call { fuel: u32::MAX, hops: u8::MAX, input: &[2] });
    let bodies = [
        Bytes::new(),
        "junk".into(),
        pay(0, MAX_AMOUNT),
        pay(0, u128::MAX),
        pay(99, 1),
        refund(NOBODY, 1),
        refund(BOB, u128::MAX),
        refund(BOB, MAX_AMOUNT),
        greedy,
    ];
    let executed = net.execute(B, Submission::Delivery(net.forge(&bodies)));
    use MessageError::*;
    let due =
        [Malformed, Malformed, Overflow, OverCap, UnknownAsset, Malformed, Malformed, Suspended];
    assert_eq!(reasons(&executed), due);
    assert_eq!((net.cursor(A, B), net.balance(B, BOB)), (9, opening));
    assert_eq!((net.in_flight(), net.limits(B, A).suspense), (0, MAX_AMOUNT));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    #[test]
    fn whatever_is_sent_failed_or_delivered_value_is_conserved(
        steps in prop::collection::vec((0..3u16, 1..3u16, 0..7u64, 0..700u128, any::<bool>()), 1..24),
    ) {
        let mut net = Network::new();
        for (source, offset, to, amount, is_carried) in steps {
            let (source, destination) = (LedgerId(source), LedgerId((source + offset) % 3));
            net.send(source, [transfer(destination, AccountId(to), amount)]);
            if is_carried && net.cursor(source, destination) < net.sent(source, destination) {
                net.deliver_all(source, destination);
            }
            prop_assert!(net.in_flight() >= 0);
        }
        let lanes = [(A, B), (A, C), (B, A), (B, C), (C, A), (C, B)];
        while let Some(&(from, to)) = lanes.iter().find(|&&(from, to)| net.cursor(from, to) < net.sent(from, to)) {
            net.deliver_all(from, to);
        }
        prop_assert_eq!(net.in_flight(), 0);
    }
}

#[test]
fn a_name_and_a_number_are_one_account_and_no_other_spelling_is() {
    let iban: AccountAddress = "DE89370400440532013000".parse().unwrap();
    let mut net = Network::with(|it| it.names = AccountNames::from_iter([(iban, BOB.0)]));
    let to = |address: &str| SendRequest { to: address.parse().unwrap(), ..transfer(B, BOB, 5) };
    net.send(A, ["DE89370400440532013000", "1", "01", "+1", "de89370400440532013000"].map(to));
    assert_eq!(reasons(&net.deliver_all(A, B)), [MessageError::UnknownRecipient; 3]);
    assert_eq!(net.balance(B, BOB), OPENING + 10);
}
