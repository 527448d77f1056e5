//! The switch of rules, and the limits that an entry of rules 2 states.

use tidewater_host::*;
use tidewater_protocol::testing::{adding, ledger_info, reseating};
use tidewater_protocol::*;

use crate::network::*;

impl Network {
    /// The change that ends the present epoch of `ledger` with the committee that `next` makes of its own.
    pub fn step(
        &self,
        ledger: LedgerId,
        next: impl Fn(&Committee) -> Committee,
    ) -> (CommitteeChange, Committee) {
        let state = self.of(ledger).relay_state();
        let next = next(state.committee());
        (self.keys.change(state.epoch(), state.committee(), &next), next)
    }

    /// Has `ledger` switch, and returns its handover.
    fn switch(&mut self, ledger: LedgerId) -> Submission {
        let (change, next) = self.step(ledger, |it| self.keys.switched(it));
        self.execute(ledger, sent(Submission::CommitteeChange(change)));
        sent(Submission::Handover(self.handover_to(ledger, &next)))
    }
}

/// `submission`, as a ledger decodes it.
pub fn sent(submission: Submission) -> Submission {
    Submission::from_bytes(submission.to_bytes()).expect("it decodes")
}

#[test]
fn a_ledger_that_has_not_switched_delays_only_the_lanes_into_it() {
    let mut net = Network::under(Rules::ONE);
    net.send(A, [transfer(B, BOB, 1), transfer(C, BOB, 1)]);
    let handover = net.switch(A);
    assert_eq!(net.of(A).header().rules(), Rules::ONE);
    net.switch(B);
    net.execute(B, handover.clone());
    net.send(A, [transfer(B, BOB, 10), transfer(C, BOB, 10)]);
    assert_eq!(net.of(A).header().rules(), Rules::TWO);
    net.send(C, [transfer(B, BOB, 100)]);
    net.deliver_all(A, B);
    net.deliver_all(C, B);
    assert_eq!(net.balance(B, BOB), OPENING + 111);

    let not_yet = Err(VerifyError::RulesAhead { found: Rules::TWO, current: Rules::ONE });
    assert_eq!(net.would_apply(C, &handover), not_yet);
    assert_eq!(net.would_apply(C, &net.delivery(A, C, 0..2)), not_yet);
    net.switch(C);
    net.execute(C, handover);
    net.deliver_all(A, C);
    assert_eq!((net.balance(C, BOB), net.in_flight()), (OPENING + 11, 0));
}

#[test]
fn a_block_is_judged_by_the_rules_that_its_ledger_had_before_it() {
    let mut net = Network::under(Rules::ONE);
    let handover = net.switch(A);
    let (change, _) = net.step(B, |it| net.keys.switched(it));
    net.execute_block(
        B,
        true,
        vec![Submission::CommitteeChange(change).into(), handover.clone().into()],
    );
    assert_eq!(net.would_apply(B, &handover), Ok(true));
}

#[test]
fn no_recovery_takes_a_ledger_back_to_rules_that_it_has_left() {
    let mut net = Network::under(Rules::ONE);
    let order = |net: &Network, ledger| {
        let recovery = net.keys.recovery(ledger, Era(1), Epoch(5), &net.keys.committee(4..8));
        Submission::Recovery { recovery, lost: None }
    };
    let change = Submission::CommitteeChange(net.step(A, |it| net.keys.switched(it)).0);
    net.execute_block(A, true, vec![change.clone().into(), order(&net, A).into()]);
    assert_eq!(net.of(A).relay_state().scheduled_recovery(), None);
    let fallen = VerifyError::WrongRules { found: Rules::ONE, expected: Rules::TWO };
    assert_eq!(net.would_apply(A, &order(&net, A)), Err(fallen));

    net.execute(B, order(&net, B));
    assert_eq!(net.would_apply(B, &change), Err(VerifyError::AwaitsRecovery));
}

#[test]
fn only_a_valid_change_or_order_of_its_own_stops_a_ledger_for_rules_that_it_lacks() {
    let mut net = Network::of_keys(testing::Testnet::under(Rules::TWO, 4, 3), |_| {});
    let (change, next) = net.step(A, |it| net.keys.switched(it));
    let recovery = |ledger| net.keys.recovery(ledger, Era(1), Epoch(1), &next);
    let order = |recovery| sent(Submission::Recovery { recovery, lost: None });
    let commits = net.step(A, Committee::clone).0.commits;
    let harmless = [
        sent(Submission::Handover(net.keys.source(C).hand_over(&next))),
        sent(Submission::CommitteeChange(CommitteeChange { commits, ..change.clone() })),
        Submission::Undecoded { rules: Rules(3), payload: "junk".into() },
        order(Recovery { approvals: Vec::new(), ..recovery(A) }),
        order(recovery(B)),
    ];
    let fatal = [(A, sent(Submission::CommitteeChange(change))), (B, order(recovery(B)))];
    net.execute_block(A, true, harmless.map(Input::from).into());
    assert_eq!(net.of(A).relay_state().unsupported_rules(), None);

    for (ledger, submission) in fatal {
        assert!(submission.leads_to_unsupported_rules());
        assert_eq!(
            net.would_apply(ledger, &submission),
            Err(VerifyError::UnsupportedRules { found: Rules(3) })
        );
        net.execute(ledger, submission);
        assert_eq!(net.of(ledger).relay_state().unsupported_rules(), Some(Rules(3)));
    }
}

#[test]
fn a_ledger_can_name_each_committee_that_it_has_followed_by_steps() {
    let mut net = Network::of_keys(testing::Testnet::under(Rules::TWO, 4, 3), |_| {});
    let mut forger = net.keys.source(A);
    let puppets = [2..6, 4..8, 6..10].map(|it| reseating(&net.keys.genesis.committee, it));
    for next in &puppets {
        net.execute(B, sent(Submission::Handover(forger.hand_over(next))));
    }
    let followed = |epoch| net.of(B).relay_state().followed_committee(A, Era(0), Epoch(epoch));
    assert_eq!([1, 2, 3].map(followed), puppets.map(Some));
    assert_eq!(followed(4), None);
}

#[test]
fn a_source_keeps_to_the_limits_in_its_destinations_entry() {
    let (mut net, newcomer) =
        (Network::of_keys(testing::Testnet::under(Rules::TWO, 4, 3), |_| {}), LedgerId(3));
    let own_limits = Some(EntryLimits { max_fuel: 500, ..LedgerKind::Evm.usual_limits() });
    let entry = [LedgerInfo {
        kind: LedgerKind::Evm,
        max_payload: 1024,
        own_limits,
        ..ledger_info(newcomer)
    }];
    net.execute(A, sent(Submission::CommitteeChange(net.step(A, |it| adding(it, &entry, &[])).0)));
    let check = |fuel, bytes| {
        let call = Payload::Call { fuel, input: vec![0; bytes].into() };
        net.of(A).config().check_send(&request(newcomer, BOB, call))
    };
    assert_eq!(check(500, 1024), Ok(()));
    assert_eq!(check(501, 1024), Err(InvalidSend::TooMuchFuel { found: 501, limit: 500 }));
    assert_eq!(check(500, 1025), Err(InvalidSend::TooLarge { found: 1025, limit: 1024 }));
}

/// The restore check asks whoever has an address, so without them it would ask nobody, and pass.
#[test]
fn a_ledger_keeps_the_addresses_that_a_step_does_not_repeat() {
    let mut net = Network::of_keys(testing::Testnet::under(Rules::TWO, 4, 3), |_| {});
    for newcomer in [3, 4].map(|it| [ledger_info(LedgerId(it))]) {
        let (join, _) = net.step(A, |it| adding(it, &newcomer, &[]));
        net.execute(A, sent(Submission::CommitteeChange(join)));
    }
    let addresses = net.of(A).relay_state().addresses();
    assert_eq!((addresses.validators.len(), addresses.replicas.len()), (4, 2));
}

#[test]
fn an_operators_word_under_rules_1_is_recorded_once_after_the_switch() {
    let mut net = Network::under(Rules::ONE);
    let mut block = net.ledgers[A.index()].host.begin_block::<u8>(0, Some(Digest::default()));
    block.record_operators_word(Height(0));
    assert!(block.finish(Digest::default(), false).events.is_empty());
    net.switch(A);
    let mut words = || {
        let events = net.execute_block(A, true, Vec::new()).events;
        events.iter().filter(|it| matches!(it, Event::Vouched { after: Height(0) })).count()
    };
    assert_eq!([words(), words()], [1, 0]);
}
