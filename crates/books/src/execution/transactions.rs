//! A transaction's effects: all of them, or none but the use of its nonce.
//! Whatever is accepted here can be delivered, since sizes are enforced here and not there.

use std::collections::BTreeMap;

use tidewater_proof::{LedgerId, Sequence};

use super::Execution;
use crate::{
    AccountId, Action, Charter, Entry, Limit, MAX_CODE, MAX_FUEL, MAX_TRANSACTION_FUEL, Order,
    OverLimit, Payload, RateLimiter, Rejection, Span, Transaction, Trust, TurnedAway, Verdict,
    Verifier, accounts::Accounts,
};

/// How long to wait for a lane's backlog to shrink. Nothing here can tell when it will.
const BACKLOG_RETRY_MS: u64 = 1000;

/// Everything about a transaction that can be judged without its signature, a balance or a rate.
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
    let fuel = transaction.cost().fuel;
    match transaction.action() {
        Action::Send(orders) if orders.is_empty() => Err(TurnedAway::Empty),
        Action::Send(_) if fuel > MAX_TRANSACTION_FUEL => {
            Err(TurnedAway::TooMuchTotalFuel { found: fuel, limit: MAX_TRANSACTION_FUEL })
        }
        Action::Send(orders) => orders.iter().try_for_each(|order| admit_order(charter, order)),
        Action::Deploy { code } => admit_size(code, MAX_CODE),
        Action::Open { .. } | Action::Remove { .. } => Ok(()),
    }
}

/// The limits that pass with time. `sent` gives a lane's size. Assumes that [`admit`] has passed.
pub(crate) fn check_limits(
    charter: &Charter,
    trust: &Trust,
    rate_limiter: &RateLimiter,
    sent: impl Fn(LedgerId) -> u64,
    transaction: &Transaction,
) -> Result<(), OverLimit> {
    rate_limiter.check(transaction)?;
    // The last quarter of a lane is kept for what fits in its sender's own allowance, so that a bulk
    // sender cannot fill the lane while its destination is down.
    let is_crowded = |&destination: &LedgerId| {
        let acknowledged = trust.light_clients()[destination.index()].acknowledged();
        sent(destination).saturating_sub(acknowledged) > charter.lane_limit - charter.lane_limit / 4
    };
    match transaction.orders().iter().map(|order| order.destination).find(is_crowded) {
        Some(destination) if !rate_limiter.is_within_allowance(transaction) => {
            let limit = Limit::Backlog { destination };
            Err(OverLimit { limit, retry_after_ms: BACKLOG_RETRY_MS })
        }
        _ => Ok(()),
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
        _ => admit_size(payload.data(), charter.max_payloads[destination.index()]),
    }
}

fn admit_size(bytes: &[u8], limit: usize) -> Result<(), TurnedAway> {
    (bytes.len() <= limit).then_some(()).ok_or(TurnedAway::TooLarge { found: bytes.len(), limit })
}

impl Execution<'_> {
    pub(super) fn transact(&mut self, transaction: &Transaction, verifier: &mut impl Verifier) {
        let sent = |destination| self.outbox.next(destination).0;
        if admit(self.charter, self.accounts, transaction).is_err()
            || check_limits(self.charter, self.trust, self.rate_limiter, sent, transaction).is_err()
            || !verifier.signed(transaction)
        {
            return;
        }
        let (account, nonce) = (transaction.account(), transaction.nonce());
        // A rejected transaction has taken its place in a block all the same, so it pays too.
        self.rate_limiter.charge(account, transaction.cost());
        self.use_nonce(account, nonce);
        let is_late = transaction.deadline_ms().is_some_and(|deadline| self.time_ms > deadline);
        let verdict = match transaction.action() {
            _ if is_late => Err(Rejection::DeadlinePassed),
            Action::Send(orders) => self.send(account, orders).map(Verdict::Accepted),
            Action::Deploy { code } => self.deploy(account, code).map(Verdict::Deployed),
            Action::Open { key } => self.create(account, Some(*key), 0).map(Verdict::Opened),
            Action::Remove { contract } => self.remove(account, *contract).map(Verdict::Removed),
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
}
