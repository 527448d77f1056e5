//! Contracts: what they can do, and the bounds that no contract or caller can exceed.

use tidewater_ledger_state::*;
use tidewater_protocol::*;

use crate::network::*;

const IMPORTS: &str = r#"
    (import "tidewater" "caller_account" (func $caller_account (result i64)))
    (import "tidewater" "set" (func $set (param i32 i32 i32 i32)))
    (import "tidewater" "reply" (func $reply (param i32 i32)))
    (import "tidewater" "call" (func $call (param i32 i64 i32 i32)))"#;

/// Deploys a contract whose handler is `body`.
pub fn deploy(net: &mut Network, ledger: LedgerId, body: &str) -> AccountId {
    let source = format!(
        r#"(module {IMPORTS} (memory (export "memory") 1) (func $handle (export "handle") {body}))"#
    );
    let executed =
        net.act(ledger, Action::Deploy { code: assemble(source.as_bytes()).expect("valid") });
    let TransactionResult::Deployed(contract) = result(&executed) else { panic!("{executed:?}") };
    *contract
}

fn stored(net: &Network, contract: AccountId, key: &[u8]) -> Option<Bytes> {
    net.of(B).contract(contract)?.get(key).cloned()
}

/// How many messages a block sent to other ledgers, apart from refusals.
fn sent_other_than_refusals(executed: &ExecutedBlock) -> usize {
    let batches = executed.sent.iter().filter(|it| it.lane().destination != executed.header.ledger);
    let bodies = batches.flat_map(|batch| batch.iter().map(|(_, bytes)| Body::parse(bytes)));
    bodies
        .filter(|body| !matches!(body, Some(Body { content: Content::Refusal { .. }, .. })))
        .count()
}

#[test]
fn the_netting_contract_adds_up_each_ledgers_debts_and_reports_them() {
    let mut net = Network::new();
    let ask = |input| call(B, NETTING, netting::FUEL, input);
    net.send(C, [ask(netting::declare(1, b""))]);
    net.deliver_all(C, B);
    let inputs = [
        netting::declare(300, &vec![7; MAX_DATA - 9]),
        netting::declare(u64::MAX, b""),
        netting::declare(4, b""),
    ];
    net.send(A, inputs.into_iter().chain([Bytes::new(), netting::report()]).map(ask));
    let executed = net.deliver_all(A, B);
    assert_eq!(reasons(&executed), [MessageError::Trapped, MessageError::Trapped]);

    let (_, reply) = executed.sent[0].iter().last().unwrap();
    assert_eq!(Body::parse(reply).unwrap().content.data(), (A, 2u64, 304u64).to_bytes());
    let reply = applied(&executed).reply(Sequence(4)).unwrap();
    assert_eq!(net.deliver_all(B, A).notices, [(ALICE, reply)]);
}

#[test]
fn a_contract_learns_who_called_from_the_ledger() {
    let mut net = Network::new();
    let contract = deploy(
        &mut net,
        B,
        "(i64.store (i32.const 0) (call $caller_account)) (call $set (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 1))",
    );
    net.execute(A, net.sign(A, BOB, 0, Action::Send(vec![call(B, contract, 5000, "I am Alice")])));
    net.deliver_all(A, B);
    assert_eq!(stored(&net, contract, b"").unwrap(), [BOB.0 as u8][..]);
}

#[test]
fn a_call_that_fails_leaves_no_write_and_no_reply() {
    let effects = "(call $set (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 1)) (call $reply (i32.const 0) (i32.const 1))";
    for (ending, reason) in [
        ("unreachable", MessageError::Trapped),
        ("(loop (br 0))", MessageError::OutOfFuel),
        ("(call $reply (i32.const 0) (i32.const 1))", MessageError::Trapped),
        (
            "(call $set (i32.const -1) (i32.const 2) (i32.const 0) (i32.const 1))",
            MessageError::Trapped,
        ),
        (
            "(call $set (i32.const 0) (i32.const 1) (i32.const 0) (i32.const -1))",
            MessageError::Trapped,
        ),
        (
            "(if (i32.lt_s (memory.grow (i32.const 32)) (i32.const 0)) (then unreachable))",
            MessageError::Trapped,
        ),
    ] {
        let mut net = Network::new();
        let contract = deploy(&mut net, B, &format!("{effects} {ending}"));
        net.send(A, [call(B, contract, MAX_FUEL, "")]);
        let executed = net.deliver_all(A, B);
        assert_eq!(reasons(&executed), [reason], "{ending}");
        assert_eq!((stored(&net, contract, b""), sent_other_than_refusals(&executed)), (None, 0));
        assert_eq!(net.sent(B, A), 1);
    }
}

#[test]
fn a_call_needs_a_contract_fuel_and_a_bottom_to_its_stack() {
    let mut net = Network::new();
    let bottomless = deploy(&mut net, B, "(call $handle)");
    net.send(
        A,
        [
            call(B, BOB, 5000, ""),
            call(B, NETTING, 1, netting::report()),
            call(B, bottomless, MAX_FUEL, ""),
        ],
    );
    assert_eq!(
        reasons(&net.deliver_all(A, B)),
        [MessageError::WrongRecipient, MessageError::OutOfFuel, MessageError::Trapped]
    );
}

#[test]
fn a_greedy_contract_fills_its_own_storage_and_no_more() {
    let mut net = Network::new();
    let hoard = "(local $n i32) (loop
        (i32.store (i32.const 0) (local.tee $n (i32.add (local.get $n) (i32.const 1))))
        (call $set (i32.const 0) (i32.const 4) (i32.const 0) (i32.const 16384)) (br 0))";
    let contract = deploy(&mut net, B, hoard);
    net.send(A, [call(B, contract, MAX_FUEL, "")]);
    assert_eq!(reasons(&net.deliver_all(A, B)), [MessageError::Trapped]);
}

#[test]
fn two_contracts_cannot_answer_each_other_for_ever() {
    let mut net = Network::new();
    let echo = deploy(&mut net, A, "(call $reply (i32.const 0) (i32.const 0))");
    let pester = deploy(
        &mut net,
        B,
        &format!("(call $call (i32.const 0) (i64.const {echo}) (i32.const 0) (i32.const 0))"),
    );
    net.send(A, [call(B, pester, 50_000, "")]);
    for _ in 0..MAX_HOPS / 2 {
        assert_eq!([reasons(&net.deliver_all(A, B)), reasons(&net.deliver_all(B, A))], [[], []]);
    }
    let last = net.deliver_all(A, B);
    assert_eq!(reasons(&last), [MessageError::Trapped]);
    assert_eq!(sent_other_than_refusals(&last), 0);
    let sent = net.sent(A, B);
    net.deliver_all(B, A);
    assert_eq!(net.sent(A, B), sent, "the refusal causes no answer");
}

#[test]
fn a_block_burns_bounded_fuel_whatever_its_leader_puts_in_and_leaves_other_lanes_their_share() {
    let mut net = Network::new();
    let fill = "(loop (memory.fill (i32.const 0) (i32.const 0) (i32.const 4096)) (br 0))";
    let burners = ["(loop (br 0))", fill].map(|code| deploy(&mut net, B, code));
    for burner in burners.repeat(2) {
        net.time_ms += 2000;
        net.send(A, vec![call(B, burner, MAX_FUEL, ""); 16]);
    }
    net.send(C, vec![call(B, NETTING, netting::FUEL, netting::declare(1, b"")); 300]);
    let both = vec![net.delivery(A, B, 0..64).into(), net.delivery(C, B, 0..300).into()];
    net.execute_block(B, true, both);
    assert_eq!((net.cursor(A, B), net.cursor(C, B)), (49, 300));
    net.deliver_all(A, B);
    assert_eq!(net.cursor(A, B), 64, "the rest waits for no rate");
}

#[test]
fn a_captured_ledger_cannot_flood_the_lane_between_two_others_through_a_contract() {
    let mut net = Network::new();
    let forward_to_c = "(call $call (i32.const 2) (i64.const 0) (i32.const 0) (i32.const 0))";
    let forwarder = deploy(&mut net, B, forward_to_c);
    // An honest source would have spread these calls over two minutes.
    let body = call(B, forwarder, MAX_FUEL, "").body(&ALICE.address()).to_bytes();
    let flood = Submission::Delivery(net.forge(&vec![body; 1000]));
    let refused = reasons(&net.execute(B, flood));
    // One sponsor's burst is forwarded. The other calls are refused, so the lane is not blocked.
    let forwarded = net.sent(B, C);
    assert!((8..=33).contains(&forwarded), "{forwarded}");
    assert_eq!(
        (net.cursor(A, B), refused),
        (1000, vec![MessageError::SendOverLimit; 1000 - forwarded as usize])
    );
}

#[test]
fn a_captured_ledger_that_calls_in_every_block_has_no_more_passed_on_than_the_budget() {
    let mut net = Network::new();
    let forward_to_c = "(call $call (i32.const 2) (i64.const 0) (i32.const 0) (i32.const 0))";
    let forwarder = deploy(&mut net, B, forward_to_c);
    let bodies = vec![call(B, forwarder, MAX_FUEL, "").body(&ALICE.address()).to_bytes(); 1000];
    for block in 1..=100 {
        net.time_ms += 10;
        net.execute(B, Submission::Delivery(net.forge(&bodies[..10 * block])));
    }
    // One second of the budget, and one sponsor's burst.
    let calls_per_s = net.of(A).config().limits.budget.fuel_per_s / u64::from(MAX_FUEL);
    assert!((calls_per_s..=calls_per_s + 33).contains(&net.sent(B, C)), "{}", net.sent(B, C));
    assert_eq!(net.cursor(A, B), 1000);
}

#[test]
fn a_captured_ledger_cannot_fill_anothers_disk_with_replies_that_it_never_acknowledges() {
    let mut net = Network::new();
    let contract = deploy(&mut net, B, "(call $reply (i32.const 0) (i32.const 50000))");
    net.set_budget(B, A, Budget { bytes_per_s: 125, ..Budget::default() });
    net.deliver_all(A, B);
    let ask = |net: &mut Network| {
        net.time_ms += 1000;
        net.send(A, [call(B, contract, MAX_FUEL, "")]);
        net.deliver_all(A, B)
    };
    let replies: usize = (0..20).map(|_| sent_other_than_refusals(&ask(&mut net))).sum();
    assert_eq!(replies, 6, "a full backlog, which is 256,000 bytes at that rate");
    assert_eq!(reasons(&ask(&mut net)), [MessageError::SendOverLimit]);

    net.deliver_all(B, A);
    net.execute(B, Submission::Acknowledgement(net.certificate(A)));
    net.execute(B, tidewater_protocol::testing::confirmation(net.of(A).header(), B));
    assert_eq!(reasons(&ask(&mut net)), []);
}

#[test]
fn a_captured_ledger_cannot_lift_the_limit_on_anothers_backlog_by_announcing_a_budget() {
    let mut net = Network::with(|config| config.limits.budget.bytes_per_s = 125);
    let contract = deploy(&mut net, B, "(call $reply (i32.const 0) (i32.const 50000))");
    let ask = call(B, contract, MAX_FUEL, "");
    let budget = Budget { bytes_per_s: Budget::MAX_PER_S, ..Budget::default() };
    let content = tidewater_ledger_state::Content::Announcement(
        tidewater_protocol::Announcement::Budget(budget),
    );
    let mut bodies =
        vec![tidewater_ledger_state::Body { content, ..ask.body(&ALICE.address()) }.to_bytes()];
    let mut replies = 0;
    for _ in 0..20 {
        bodies.push(ask.body(&ALICE.address()).to_bytes());
        replies +=
            sent_other_than_refusals(&net.execute(B, Submission::Delivery(net.forge(&bodies))));
    }
    assert_eq!(replies, 6, "a full backlog, which is 256,000 bytes at B's own rate");
}

#[test]
fn a_backlog_of_ordinary_traffic_does_not_wait_for_fuel() {
    let mut net = Network::new();
    let mut twenty = vec![request(B, BOB, Payload::Notice { text: Bytes::new() }); 19];
    twenty.push(call(B, NETTING, netting::FUEL, netting::declare(1, b"")));
    for _ in 0..16 {
        net.time_ms += 500;
        net.send(A, twenty.iter().cycle().take(5000).cloned());
    }
    net.deliver_all(A, B);
    assert_eq!(net.cursor(A, B), 80_000);
}

#[test]
fn a_message_that_a_contract_sends_is_paid_for_and_has_only_the_fuel_that_is_left() {
    let mut net = Network::new();
    let contract = deploy(&mut net, B, "(call $reply (i32.const 0) (i32.const 10000))");
    net.send(A, [call(B, contract, 150_000, ""), call(B, contract, 200_000, "")]);
    let executed = net.deliver_all(A, B);
    assert_eq!(reasons(&executed), [MessageError::OutOfFuel]);
    let (_, reply) = executed.sent[0].iter().last().unwrap();
    let content = Body::parse(reply).unwrap().content;
    assert!(matches!(content, Content::Reply { fuel: 30_000..40_000, .. }));
}

#[test]
fn host_calls_and_starting_burn_fuel() {
    let mut net = Network::new();
    let asker = deploy(&mut net, B, &"(drop (call $caller_account))".repeat(200));
    let globals = "(global i32 (i32.const 0))".repeat(200);
    let source =
        format!(r#"(module (memory (export "memory") 0) {globals} (func (export "handle")))"#);
    net.act(B, Action::Deploy { code: assemble(source.as_bytes()).unwrap() });
    for (fuel, due) in [(7000, &[MessageError::OutOfFuel; 2][..]), (20_000, &[])] {
        net.send(A, [asker, AccountId(asker.0 + 1)].map(|to| call(B, to, fuel, "")));
        assert_eq!(reasons(&net.deliver_all(A, B)), due);
    }
}

#[test]
fn the_generated_modules_are_valid_but_for_those_beyond_a_bound() {
    use costly_modules::*;
    for module in [costly_to_run(), costly_to_start(), costly_to_deploy()].concat() {
        let result = assemble(&module.code).map(drop);
        assert!(module.code.len() <= MAX_CODE, "{}", module.name);
        assert_eq!(
            result.is_err(),
            module.name.starts_with("too many"),
            "{}: {result:?}",
            module.name
        );
    }
}

#[test]
fn code_that_breaks_the_rules_is_not_deployed() {
    let handle = r#"(func $handle (export "handle"))"#;
    for source in [
        format!("(module {handle})"),
        r#"(module (memory (export "memory") 1))"#.to_owned(),
        format!(r#"(module (memory (export "memory") 33) {handle})"#),
        format!(r#"(module (memory (export "memory") 1) (table 9999 funcref) {handle})"#),
        format!(r#"(module (memory (export "memory") 1) {handle} (start $handle))"#),
        format!(
            r#"(module (import "tidewater" "set_committee" (func)) (memory (export "memory") 1) {handle})"#
        ),
    ] {
        let code = wat::parse_str(&source).unwrap().into();
        let executed = Network::new().act(A, Action::Deploy { code });
        assert_eq!(
            result(&executed),
            &TransactionResult::Failed(ExecutionError::InvalidContract),
            "{source}"
        );
    }
}

#[test]
fn a_module_may_have_exactly_its_limit_of_each_item() {
    for (item, most) in [
        ("(func nop nop nop nop)", 9999),
        // Its 2,146 bytes pay for 524 functions, with `handle`.
        ("(func)", 523),
        ("(global i32 (i32.const 0))", 1000),
        (r#"(data "")"#, 1000),
        ("(elem func)", 1000),
    ] {
        let is_valid = |count| {
            let items = item.repeat(count);
            let source = format!(
                r#"(module (memory (export "memory") 1) (func (export "handle")) {items})"#
            );
            assemble(source.as_bytes()).is_ok()
        };
        assert_eq!([most, most + 1].map(is_valid), [true, false], "{item}");
    }
}

#[test]
fn code_that_goes_on_after_the_end_of_its_function_is_refused() {
    let one_function = b"\0asm\x01\0\0\0\x01\x04\x01\x60\0\0\x03\x02\x01\0";
    let end_then_a_constant = b"\x0a\x07\x01\x05\0\x0b\x41\0\x0b";
    assert!(assemble(&[one_function.as_slice(), end_then_a_constant].concat()).is_err());
}

#[test]
fn poly_network_a_certified_call_cannot_reach_the_committee_or_a_cursor() {
    let mut net = Network::new();
    let (sitting, next) = (net.keys.committee(0..4), net.keys.committee(4..8));
    let coup = Submission::CommitteeChange(net.keys.change(Epoch(0), &sitting, &next)).to_bytes();
    let targets = [ALICE, NETTING, NOBODY].map(|to| call(A, to, netting::FUEL, coup.clone()));
    net.send(B, targets.into_iter().chain([transfer(A, BOB, 1)]));
    let executed = net.deliver_all(B, A);
    let failure =
        [MessageError::WrongRecipient, MessageError::Trapped, MessageError::UnknownRecipient];
    assert_eq!(reasons(&executed), failure);
    assert_eq!((net.of(A).relay_state().committee(), executed.header.next), (&sitting, None));
    assert_eq!((net.cursor(B, A), net.balance(A, BOB)), (4, OPENING + 1));
}

/// A handler can only send a message, which leaves after its block. So its closest approach to
/// reentrancy is to have a relayer or a leader submit the delivery again.
#[test]
fn ibc_a_delivery_that_its_own_handler_has_submitted_again_is_applied_once() {
    let mut net = Network::new();
    let contract = deploy(&mut net, B, "(call $reply (i32.const 0) (i32.const 1))");
    net.send(A, [call(B, contract, 5000, ""), transfer(B, BOB, 1)]);
    let delivery = Item::from(net.delivery(A, B, 0..2));
    net.execute_block(B, true, vec![delivery.clone(), delivery.clone()]);
    assert_eq!(net.execute(B, delivery).events, []);
    assert_eq!((net.sent(B, A), net.balance(B, BOB)), (1, OPENING + 1));
}

/// Regression test: in an optimised build, the interpreter once used stack for each iteration of
/// such a loop.
#[test]
fn no_loop_overflows_the_stack_of_the_thread_that_runs_it() {
    let run_all = || {
        for module in costly_modules::costly_to_run() {
            let mut net = Network::new();
            let deployed = net.act(B, Action::Deploy { code: module.code });
            let TransactionResult::Deployed(contract) = *result(&deployed) else {
                panic!("{deployed:?}")
            };
            net.send(A, [call(B, contract, MAX_FUEL, "")]);
            assert_eq!(applied(&net.deliver_all(A, B)).sequences.end, Sequence(1));
        }
    };
    std::thread::Builder::new().stack_size(512 << 10).spawn(run_all).unwrap().join().unwrap();
}
