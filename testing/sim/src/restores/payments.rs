//! The users of a restore scenario, and the promises that they can check.
//!
//! Account `n` of one ledger pays only one account of one other, always the same amount. So balances
//! show how often it was debited and credited, whatever the relay's own records say.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tidewater_connector::api::Outgoing;
use tidewater_ledger_state::{
    AccountAddress, AccountId, Action, AssetId, Payload, SendRequest, Transaction, netting,
};
use tidewater_protocol::{Encode, Lane, LedgerId};

use super::ledger::Books;
use super::network::{Network, lanes};
use super::succession::Successor;
use crate::world::payer;

pub const ACCOUNTS: usize = 256;
pub const OPENING_BALANCE: u128 = 1000;
/// A cap that no run reaches.
pub const CAP: u128 = 1_000_000_000;
/// The last account of genesis only calls and opens accounts.
const CALLER: AccountId = AccountId(ACCOUNTS as u64 - 1);
/// A reference ledger's contract comes after the accounts of genesis, and new accounts after that.
const CONTRACT: AccountId = AccountId(ACCOUNTS as u64);

/// The account of genesis that belongs to the same user as `address`.
pub fn first_account(address: &AccountAddress) -> AccountId {
    let account = AccountId::from_address(address).expect("every address here is a number");
    AccountId(account.0 % ACCOUNTS as u64)
}

/// The account that a user may open later.
fn second_account(first: AccountId) -> AccountId {
    AccountId(first.0 + ACCOUNTS as u64)
}

#[derive(Clone, Copy, Debug)]
struct Payer {
    lane: Lane,
    amount: u64,
    payee: AccountId,
    expires_ms: Option<u64>,
    /// How many keys or nonces it has used. Each may pay once.
    keys: u64,
}

#[derive(Default)]
pub struct Payments {
    /// By account.
    payers: Vec<Payer>,
    /// By sender and key, whether a database has shown a payment as delivered or as failed.
    shown: BTreeMap<(AccountId, Bytes), bool>,
}

/// Has a reference ledger's account sign `action`.
fn submit(
    net: &mut Network,
    ledger: LedgerId,
    from: AccountId,
    nonce: u64,
    action: Action,
) -> Result<()> {
    let signed =
        Transaction::sign(net.keys.genesis.network, ledger, from, nonce, action, &payer())?;
    net[ledger].overheard.push(signed.clone().into());
    net[ledger].offer(signed);
    Ok(())
}

fn act_as_caller(net: &mut Network, ledger: LedgerId, action: Action) -> Result<()> {
    let Books::Reference(state) = &net[ledger].books else { return Ok(()) };
    let nonce = state.account(CALLER).map_or(0, |it| it.next_nonce);
    submit(net, ledger, CALLER, nonce, action)
}

impl Payments {
    /// Makes a new payment on `lane`, or an equal one, or repeats a recent one under its key.
    pub fn pay(&mut self, net: &mut Network, lane: Lane) -> Result<()> {
        let (rng, count) = (&net.rng, self.payers.len() as u64);
        let is_known = count == CALLER.0 || (count > 0 && rng.percent(40));
        let from =
            AccountId(if is_known { rng.within(count.saturating_sub(24)..count) } else { count });
        self.payers.extend((!is_known).then(|| Payer {
            lane,
            amount: rng.within(100..600),
            payee: if rng.percent(25) { second_account(from) } else { from },
            expires_ms: rng.percent(25).then(|| net.now_ms + rng.within(50..1000)),
            keys: 0,
        }));
        let user = &mut self.payers[from.index()];
        user.keys += u64::from(!is_known || rng.percent(40));
        let (key, Payer { lane, amount, payee, expires_ms, .. }) =
            (rng.within(0..user.keys), *user);
        net.note("payments", (from, key, lane, amount));
        let register = &net.keys.genesis.register;
        let send = Outgoing {
            destination: register.ledger_name(lane.destination),
            sender: from.to_string().into(),
            recipient: payee.to_string().into(),
            asset: register.asset_name(AssetId(0)),
            amount: amount.to_string(),
            expires_ms: expires_ms.unwrap_or(0),
            key: key.to_bytes(),
            ..Outgoing::default()
        };
        if net[lane.source].with_database(|it| it.pay(send)).is_some() {
            return Ok(());
        }
        let payload =
            Payload::Transfer { asset: AssetId(0), amount: amount.into(), reference: Bytes::new() };
        let request =
            SendRequest { destination: lane.destination, to: payee.into(), expires_ms, payload };
        submit(net, lane.source, from, key, Action::Send(vec![request]))
    }

    /// Calls the contract of the lane's destination, whose storage a replay must bring back.
    pub fn call(&self, net: &mut Network, Lane { source, destination }: Lane) -> Result<()> {
        if net[source].is_database() || net[destination].is_database() {
            return Ok(());
        }
        let input = netting::declare(net.rng.within(1..100), b"");
        let payload = Payload::Call { fuel: netting::FUEL, input };
        let expires_ms = net.rng.percent(25).then(|| net.now_ms + net.rng.within(50..1000));
        let request = SendRequest { destination, to: CONTRACT.into(), expires_ms, payload };
        net.note("calls", (source, destination));
        act_as_caller(net, source, Action::Send(vec![request]))
    }

    /// Opens accounts that a backup lacks, and that some users pay.
    pub fn open_account(&self, net: &mut Network, ledger: LedgerId) -> Result<()> {
        let newest = self.payers.len() as u64;
        for first in (newest.saturating_sub(4)..newest + 8).map(AccountId) {
            net[ledger].with_database(|it| it.deposit(second_account(first), 0));
        }
        net.note("new accounts", ledger);
        act_as_caller(net, ledger, Action::Open { key: payer().verifying_key() })
    }

    /// Has a database's owner block other accounts, and make deposits that a backup lacks.
    pub fn change_books(&self, net: &Network, ledger: LedgerId) {
        let recent =
            (0..(self.payers.len() as u64 + 8).min(CALLER.0)).rev().take(24).map(AccountId);
        net[ledger].with_database(|tables| {
            tables.blocked = recent.clone().filter(|_| net.rng.percent(25)).collect();
            recent.filter(|_| net.rng.percent(50)).for_each(|it| tables.deposit(it, 1000));
        });
    }

    /// Checks that a database which runs still shows every outcome that it has shown.
    pub fn check_outcomes(&mut self, net: &Network, ledger: LedgerId) -> Result<()> {
        let Some(outcomes) = net[ledger].with_database(|it| it.outcomes()) else { return Ok(()) };
        if !net[ledger].is_up {
            return Ok(());
        }
        let outcomes = BTreeMap::from_iter(outcomes);
        for (payment, shown) in &self.shown {
            let is_own = self.payers[payment.0.index()].lane.source == ledger;
            let found = outcomes.get(payment);
            ensure!(
                !is_own || found == Some(shown),
                "the outcome of {payment:?} was {shown}, and is {found:?}"
            );
        }
        self.shown.extend(outcomes);
        Ok(())
    }

    /// Checks the payments between two ledgers that were succeeded in turn, unless the second admits a gap.
    pub fn check_successors(&self, first: &Successor, second: &Successor) -> Result<()> {
        let is_between = |it: &Payer| {
            let lane = Lane { source: first.ended, destination: second.ended };
            [lane, lane.reverse()].contains(&it.lane) && !second.inexact.contains(&first.ended)
        };
        for (account, payer) in (0..).map(AccountId).zip(&self.payers).filter(|it| is_between(it.1))
        {
            let gains = [first, second].into_iter().flat_map(|it| {
                [account, second_account(account)]
                    .map(|own| it.gains.get(&own).copied().unwrap_or(0))
            });
            let sum: i128 = gains.sum();
            ensure!(sum == 0, "account {account} and its payee have gained {sum}: {payer:?}");
        }
        Ok(())
    }

    /// Checks every payment, in a network that is at rest. A `successor` stands for the ledger that has ended.
    pub fn check_balances(&self, net: &Network, successor: Option<&Successor>) -> Result<()> {
        let successor_of = |ledger: LedgerId| successor.filter(|it| it.ended == ledger);
        let has_gaps = |lane: Lane| {
            successor_of(lane.source).is_some_and(|it| it.inexact.contains(&lane.destination))
        };
        let mut total = successor.map_or(0, |it| it.unexplained);
        for (account, payer) in (0..).map(AccountId).zip(&self.payers) {
            let gain_of = |ledger: LedgerId, account: AccountId| match successor_of(ledger) {
                Some(it) => it.gains.get(&account).copied().unwrap_or(0),
                None => net[ledger].gain(account),
            };
            let gain = |it: LedgerId| gain_of(it, account) + gain_of(it, second_account(account));
            let (debited, credited) = (-gain(payer.lane.source), gain(payer.lane.destination));
            total += credited - debited;
            if has_gaps(payer.lane) || has_gaps(payer.lane.reverse()) {
                continue;
            }
            ensure!(
                debited == credited,
                "account {account} has paid {debited}, and its payee got {credited}: {payer:?}"
            );
            let paid = u64::try_from(credited / i128::from(payer.amount))?;
            let shown = |it| {
                self.shown.iter().filter(|shown| (shown.0.0, *shown.1) == (account, it)).count()
                    as u64
            };
            let (delivered, failed) = (shown(true), shown(false));
            ensure!(
                delivered <= paid && paid + failed <= payer.keys,
                "account {account} has made {paid} payments, and is shown {delivered} as delivered and {failed} as failed: {payer:?}"
            );
        }
        ensure!(total == 0, "all ledgers together have gained {total}");
        for lane in lanes().filter(|it| net[it.source].is_up && net[it.destination].is_up) {
            let totals = |it: Lane| {
                net[it.destination].host().limits().inbound(it.source).map(|it| it.assets()[0])
            };
            let sent = totals(lane.reverse()).map(|it| it.sent());
            let received = totals(lane).map(|it| it.received as i128);
            ensure!(
                sent == received,
                "the positions on lane {lane} differ: {sent:?} was sent, and {received:?} received"
            );
        }
        Ok(())
    }
}
