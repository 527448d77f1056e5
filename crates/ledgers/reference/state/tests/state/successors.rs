//! A ledger that opens with the accounts of an ended one.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;

use tidewater_ledger_state::*;
use tidewater_protocol::Digest;

use crate::network::*;

const CARRIED: AccountId = AccountId(5);
/// An account that was opened after a restore of the ended ledger.
const LATER: AccountId = AccountId(10_000_000_007);
const SUSPENSE: AccountId = AccountId(20_000_000_008);
const EUR: AssetId = AssetId(0);

fn opening() -> Opening {
    let carried = |number, has_key: bool| {
        let key = has_key.then(|| key(number).verifying_key());
        CarriedAccount { number, key, sponsor: ALICE }
    };
    let accounts = [(CARRIED, true), (AccountId(6), false), (LATER, true), (SUSPENSE, true)];
    Opening {
        accounts: accounts.map(|it| carried(it.0, it.1)).into(),
        balances: vec![(BOB, EUR, 7), (CARRIED, EUR, 30), (LATER, EUR, 5)],
        deficits: vec![(EUR, 20)],
        ..Opening::default()
    }
}

fn network(opening: Opening) -> Network {
    Network::with(|config| {
        if config.ledger == B {
            assert!(opening.fits(config, 1));
            (config.opening_balance, config.opening) = (0, Some(Arc::new(opening.clone())));
        }
    })
}

fn pay(net: &mut Network, account: AccountId, amount: u128) {
    let nonce = net.of(B).account(account).unwrap().next_nonce;
    net.execute(B, net.sign(B, account, nonce, Action::Send(vec![transfer(C, BOB, amount)])));
}

#[test]
fn carried_accounts_keep_their_numbers_and_keys_and_can_spend_all_that_they_hold() {
    let mut net = network(opening());
    for (account, amount) in [(BOB, 7), (CARRIED, 30), (LATER, 5)] {
        pay(&mut net, account, amount + 1);
        assert_eq!(net.balance(B, account), amount);
        pay(&mut net, account, amount);
        assert_eq!(net.balance(B, account), 0);
    }
    net.send(A, [transfer(B, AccountId(6), 1), transfer(B, LATER, 2)]);
    assert_eq!(reasons(&net.deliver_all(A, B)), [MessageError::WrongRecipient]);
    assert_eq!((net.balance(B, LATER), net.in_flight(), net.of(B).issued(EUR)), (2, 43, 22));
}

#[test]
fn a_suspense_account_spends_nothing_until_its_deficit_is_made_up() {
    let mut net = network(opening());
    // In this network B is the asset's home, and credits only what it has locked.
    pay(&mut net, CARRIED, 30);
    pay(&mut net, BOB, 7);
    let mut after_credit = |amount| {
        net.send(A, [transfer(B, SUSPENSE, amount)]);
        net.deliver_all(A, B);
        pay(&mut net, SUSPENSE, 11);
        let account = net.of(B).account(SUSPENSE).unwrap();
        (account.balances[0], account.debts[0])
    };
    assert_eq!([15, 15, 1].map(&mut after_credit), [(0, 5), (10, 0), (0, 0)]);
}

#[test]
fn a_new_account_has_no_number_that_the_lost_blocks_can_have_given_out() {
    assert_eq!(Opening::number_after(LATER), SUSPENSE);
    let net = network(opening());
    let next = AccountId(SUSPENSE.0 + 1);
    let early = net.sign(B, next, 0, Action::Send(vec![transfer(C, BOB, 1)]));
    let error = net.of(B).check_transaction(&early).unwrap_err();
    assert!(net.of(B).may_become_valid(&early, error), "the account may be opened in a moment");
    assert!(net.of(B).account(AccountId(LATER.0 + 1)).is_none());
}

#[test]
fn replicas_with_different_opening_balances_share_no_block() {
    let digest = |it| network(it).of(B).config().genesis_digest();
    let other = Opening { file: Digest([1; 32]), ..opening() };
    assert_ne!(digest(opening()), digest(other));
    let of_a_contract = Opening { balances: vec![(AccountId(6), EUR, 1)], ..opening() };
    assert!(!of_a_contract.fits(network(opening()).of(B).config(), 1));
}
