//! The users of a restore scenario, and the promises that they can check.
//!
//! Account `n` of one ledger pays only account `n` of one other, always the same amount. So two balances
//! show how often it was debited and credited, whatever the relay's own records say.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tidewater_connector::api::Outgoing;
use tidewater_ledger_state::{
    AccountAddress, AccountId, Action, AssetId, Payload, SendRequest, Transaction,
};
use tidewater_protocol::{Lane, LedgerId};

use super::ledger::{Books, Ledger};
use super::network::{LEDGERS, Network, lanes};
use crate::world::payer;

pub const ACCOUNTS: usize = 256;
pub const OPENING_BALANCE: u128 = 1000;
/// A cap that no run reaches.
pub const CAP: u128 = 1_000_000_000;

/// The account that a sender meant by `address`. Some add [`ACCOUNTS`] to it by mistake, and so name nobody.
pub fn meant_account(address: &AccountAddress) -> AccountId {
    AccountId(
        AccountId::from_address(address).expect("every address here is a number").0
            % ACCOUNTS as u64,
    )
}

#[derive(Debug)]
struct Payer {
    lane: Lane,
    amount: u64,
    payee: AccountId,
    expires_ms: Option<u64>,
    /// How many equal payments it has asked for.
    attempts: usize,
    /// The outcomes that lost histories have shown it: whether each was a delivery.
    lost_answers: BTreeSet<bool>,
    /// Whether one end of its lane was restored before the other's runbook was done. Then no ledger may
    /// know what it was told.
    may_be_forgotten: bool,
}

#[derive(Default)]
pub struct Payments {
    /// By account.
    payers: Vec<Payer>,
    /// The ledgers that were restored since the last check.
    restored: BTreeSet<LedgerId>,
    /// The ledgers whose governors have accepted that an account may spend its balance twice.
    deferred: BTreeSet<LedgerId>,
}

impl Payments {
    /// Makes a new payment on `lane`, or one that equals a recent payment.
    pub fn pay(&mut self, net: &mut Network, lane: Lane) -> Result<()> {
        let (rng, count) = (&net.rng, self.payers.len() as u64);
        let repeats = count == ACCOUNTS as u64 || (count > 0 && rng.percent(25));
        let from = AccountId(if repeats {
            rng.within(count.saturating_sub(24)..count) / 3 * 3
        } else {
            count
        });
        self.payers.extend((!repeats).then(|| Payer {
            lane,
            amount: rng.within(100..600),
            payee: if rng.percent(15) { AccountId(from.0 + ACCOUNTS as u64) } else { from },
            expires_ms: rng.percent(25).then(|| net.now_ms + rng.within(50..1000)),
            attempts: 0,
            lost_answers: BTreeSet::new(),
            may_be_forgotten: false,
        }));
        self.payers[from.index()].attempts += 1;
        let Payer { lane, amount, payee, expires_ms, .. } = self.payers[from.index()];
        net.note("payments", (from, lane, amount));
        let genesis = &net.keys.genesis;
        match &net[lane.source].books {
            Books::Database(_, database) => {
                let send = Outgoing {
                    destination: genesis.register.ledger_name(lane.destination),
                    sender: from.to_string().into(),
                    recipient: payee.to_string().into(),
                    asset: genesis.register.asset_name(AssetId(0)),
                    amount: amount.to_string(),
                    expires_ms: expires_ms.unwrap_or(0),
                    ..Outgoing::default()
                };
                database.0.lock().pay(send, net.now_ms);
            }
            Books::Reference(state) => {
                let payload = Payload::Transfer {
                    asset: AssetId(0),
                    amount: amount.into(),
                    reference: Bytes::new(),
                };
                let request = SendRequest {
                    destination: lane.destination,
                    to: payee.into(),
                    expires_ms,
                    payload,
                };
                let (nonce, action) = (
                    state.account(from).map_or(0, |it| it.next_nonce),
                    Action::Send(vec![request]),
                );
                let signed =
                    Transaction::sign(genesis.network, lane.source, from, nonce, action, &payer())?;
                net[lane.source].overheard.push(signed.clone().into());
                net[lane.source].offer(signed);
            }
        }
        Ok(())
    }

    /// Has a database refuse credits to some recent accounts, or accept them again.
    pub fn block_or_unblock(&self, net: &Network, ledger: LedgerId) {
        let recent = (0..self.payers.len() as u64 + 8).rev().take(24).map(AccountId);
        net[ledger]
            .with_database(|it| it.blocked = recent.filter(|_| net.rng.percent(25)).collect());
    }

    /// Whether `sender` was ever told that a payment had failed.
    fn has_failed(&self, sender: AccountId, answers: &[(AccountId, bool)]) -> bool {
        self.payers[sender.index()].lost_answers.contains(&false)
            || answers.contains(&(sender, false))
    }

    /// Has a database's owner resolve what is listed, once its agent has compared every waiting send. The owner
    /// lets no send leave whose application was told that it had failed.
    pub fn resolve_doubts(&self, net: &Network, id: LedgerId) {
        let ledger = &net[id];
        let is_reconciled =
            LEDGERS.iter().all(|it| ledger.host().relay_state().loss(*it).is_none());
        if ledger.is_up() && is_reconciled && !ledger.has_reports() {
            ledger.with_database(|tables| {
                let answers = tables.answers();
                tables.resolve(|it| !self.has_failed(it, &answers) && net.rng.percent(70));
            });
        }
    }

    /// Remembers what `ledger` has told its users, before it goes back to a backup.
    pub fn on_loss(&mut self, ledger: &Ledger) {
        for (sender, is_delivered) in ledger.answers() {
            self.payers[sender.index()].lost_answers.insert(is_delivered);
        }
        self.restored.insert(ledger.id());
        for Payer { lane, may_be_forgotten, .. } in &mut self.payers {
            *may_be_forgotten |= self.restored.is_superset(&[lane.source, lane.destination].into());
        }
    }

    pub fn on_deferral(&mut self, ledger: LedgerId) {
        self.deferred.insert(ledger);
    }

    pub fn has_unchecked_loss(&self) -> bool {
        !self.restored.is_empty()
    }

    /// Checks every payment, in a network that is at rest.
    pub fn check(&mut self, net: &Network) -> Result<()> {
        self.restored.clear();
        let answers = LEDGERS.map(|it| net[it].answers()).concat();
        for (account, payer) in (0..).map(AccountId).zip(&self.payers) {
            let gain = |ledger: LedgerId| net[ledger].balance(account) - OPENING_BALANCE as i128;
            let (debited, credited) = (-gain(payer.lane.source), gain(payer.lane.destination));
            ensure!(
                debited == credited,
                "account {account} has paid {debited}, and its payee got {credited}: {payer:?}"
            );
            let paid = usize::try_from(credited / i128::from(payer.amount))?;
            let [delivered, failed] = [true, false]
                .map(|it| answers.iter().filter(|answer| **answer == (account, it)).count());
            ensure!(
                delivered <= paid && paid + failed <= payer.attempts,
                "account {account} has made {paid} payments, and is shown {delivered} as delivered and {failed} as failed: {payer:?}"
            );
            // Of several equal payments, nobody can tell which one a lost answer was about.
            let holds =
                |is_delivered: &bool| if *is_delivered { paid > 0 } else { paid < payer.attempts };
            ensure!(
                payer.may_be_forgotten || payer.lost_answers.iter().all(holds),
                "account {account} has made {paid} payments, and was told otherwise before a restore: {payer:?}"
            );
            ensure!(
                debited <= OPENING_BALANCE as i128 || self.deferred.contains(&payer.lane.source),
                "account {account} has spent its balance twice: {payer:?}"
            );
        }
        for lane in lanes() {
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
