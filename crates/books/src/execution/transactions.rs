//! A transaction's effects: all of them, or none but the use of its nonce.
//! Whatever is accepted here can be delivered, since sizes are enforced here and not there.

use std::collections::BTreeMap;

use tidewater_proof::{LedgerId, Sequence};

use super::Execution;
use crate::{
    AccountId, Action, Charter, Entry, MAX_CODE, MAX_DATA, MAX_FUEL, Order, Payload, Rejection,
    Span, Transaction, TurnedAway, Verdict, Verifier, accounts::Accounts, contracts::Program,
};

/// Everything about a transaction that can be judged without its signature or a balance.
pub(crate) fn admit(
    charter: &Charter,
    accounts: &Accounts,
    transaction: &Transaction,
) -> Result<(), TurnedAway> {
    let (account, nonce) = (transaction.account(), transaction.nonce());
    if transaction.ledger() != charter.ledger {
        return Err(TurnedAway::WrongLedger {
            found: transaction.ledger(),
            expected: charter.ledger,
        });
    }
    let nonces = accounts.nonces(account).ok_or(TurnedAway::UnknownAccount { account })?;
    if accounts.key(charter, account).as_ref() != Some(transaction.key()) {
        return Err(TurnedAway::WrongKey { account });
    }
    if nonces.is_used(nonce) {
        return Err(TurnedAway::NonceUsed { nonce });
    }
    match transaction.action() {
        Action::Send(orders) if orders.is_empty() => Err(TurnedAway::Empty),
        Action::Send(orders) => orders.iter().try_for_each(|order| admit_order(charter, order)),
        Action::Deploy { code } => admit_size(code, MAX_CODE),
        Action::Open { .. } => Ok(()),
    }
}

fn admit_order(
    charter: &Charter,
    Order { destination, payload, .. }: &Order,
) -> Result<(), TurnedAway> {
    if *destination == charter.ledger || destination.index() >= charter.genesis.ledgers.len() {
        return Err(TurnedAway::NoLane { destination: *destination });
    }
    match *payload {
        Payload::Transfer { asset, .. } if asset.0 >= charter.assets => {
            Err(TurnedAway::UnknownAsset { asset })
        }
        Payload::Call { fuel, .. } if fuel > MAX_FUEL => {
            Err(TurnedAway::TooMuchFuel { found: fuel, limit: MAX_FUEL })
        }
        Payload::Transfer { memo: ref data, .. }
        | Payload::Notice { text: ref data }
        | Payload::Call { input: ref data, .. } => admit_size(data, MAX_DATA),
    }
}

fn admit_size(bytes: &[u8], limit: usize) -> Result<(), TurnedAway> {
    (bytes.len() <= limit).then_some(()).ok_or(TurnedAway::TooLarge { found: bytes.len(), limit })
}

impl Execution<'_> {
    pub(super) fn transact(&mut self, transaction: &Transaction, verifier: &mut impl Verifier) {
        if admit(self.charter, self.accounts, transaction).is_err() || !verifier.signed(transaction)
        {
            return;
        }
        let (account, nonce) = (transaction.account(), transaction.nonce());
        self.accounts.use_nonce(account, nonce);
        let verdict = match transaction.action() {
            Action::Send(orders) => self.send(account, orders).map(Verdict::Accepted),
            Action::Deploy { code } => self.deploy(code).map(Verdict::Deployed),
            Action::Open { key } => {
                self.accounts.create(Some(*key)).map(Verdict::Opened).ok_or(Rejection::NoRoom)
            }
        };
        let verdict = verdict.unwrap_or_else(Verdict::Rejected);
        self.effects.entries.push(Entry::Transaction {
            account,
            nonce,
            id: transaction.id(),
            verdict,
        });
    }

    fn send(&mut self, from: AccountId, orders: &[Order]) -> Result<Vec<Span>, Rejection> {
        let spans = self.spans(orders)?;
        self.debit(from, orders)?;
        for order in orders {
            self.outbox.send(order.destination, &order.body(from));
        }
        Ok(spans)
    }

    /// The numbers that `orders` would get, if every lane has room.
    fn spans(&self, orders: &[Order]) -> Result<Vec<Span>, Rejection> {
        let mut counts = BTreeMap::<LedgerId, u64>::new();
        orders.iter().for_each(|order| *counts.entry(order.destination).or_default() += 1);
        let spans = counts.into_iter().map(|(destination, count)| {
            let first = self.outbox.next(destination);
            let span = Span { destination, sequences: first..Sequence(first.0 + count) };
            self.has_room(destination, count)
                .then_some(span)
                .ok_or(Rejection::LaneFull { destination })
        });
        spans.collect()
    }

    /// Burns what `orders` transfer, if the account holds all of it and the rate limits allow it.
    fn debit(&mut self, from: AccountId, orders: &[Order]) -> Result<(), Rejection> {
        let mut sums = BTreeMap::<_, u128>::new();
        for order in orders {
            if let Payload::Transfer { asset, amount, .. } = order.payload {
                *sums.entry((asset, order.destination)).or_default() += u128::from(amount);
            }
        }
        let sums = Vec::from_iter(sums.into_iter().map(|((asset, to), sum)| (asset, to, sum)));
        for of_asset in sums.chunk_by(|a, b| a.0 == b.0) {
            let asset = of_asset[0].0;
            let balance = self.accounts.balance(from, asset).unwrap_or(0);
            if of_asset.iter().map(|(.., sum)| sum).sum::<u128>() > balance.into() {
                return Err(Rejection::Overdraft { asset, balance });
            }
        }
        for &(asset, destination, sum) in &sums {
            let rate = self.limits.outbound(destination, asset.0);
            let allowance = rate.map_or(0, |rate| rate.allowance(from.0));
            if sum > allowance {
                let allowance = allowance as u64;
                return Err(Rejection::RateLimited { destination, asset, allowance });
            }
        }
        for (asset, destination, sum) in sums {
            self.accounts.burn(from, asset, sum as u64);
            self.limits.record_debit(destination, asset.0, from.0, sum);
        }
        Ok(())
    }

    fn deploy(&mut self, code: &[u8]) -> Result<AccountId, Rejection> {
        if self.contracts.is_full() {
            return Err(Rejection::NoRoom);
        }
        let program = Program::compile(code).map_err(|_| Rejection::InvalidContract)?;
        let account = self.accounts.create(None).ok_or(Rejection::NoRoom)?;
        self.contracts.install(account, program);
        Ok(account)
    }
}
