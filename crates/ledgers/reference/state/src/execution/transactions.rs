//! A transaction's effects: all of them, or none but the use of its nonce.
//! Whatever is accepted here can be delivered, since sizes are enforced here and not there.

use super::{Execution, check_gaps};
use crate::budget::{Limit, OverLimit};
use crate::{
    AccountId, Action, ExecutionError, InvalidTransaction, Item, LedgerConfig, LedgerEvent,
    MAX_CODE, MAX_FUEL, MAX_TRANSACTION_FUEL, Payload, SendRequest, Span, Transaction, Verdict,
    Verifier, accounts::Accounts, limits::Limits,
};

/// How long to wait for a lane's backlog to shrink, or a gap to be filled. Nothing here can tell when it will.
pub(super) const RETRY_MS: u64 = 1000;

/// Everything about a transaction that can be judged without its signature, a balance or a rate.
pub(crate) fn admit(
    charter: &LedgerConfig,
    accounts: &Accounts,
    transaction: &Transaction,
) -> Result<(), InvalidTransaction> {
    let (account, nonce) = (transaction.account(), transaction.nonce());
    if transaction.ledger() != charter.ledger {
        return Err(InvalidTransaction::WrongLedger {
            found: transaction.ledger(),
            expected: charter.ledger,
        });
    }
    let nonces = accounts.nonces(account).ok_or(InvalidTransaction::UnknownAccount { account })?;
    if accounts.key(charter, account).as_ref() != Some(transaction.key()) {
        return Err(InvalidTransaction::WrongKey { account });
    }
    if nonces.is_used(nonce) {
        return Err(InvalidTransaction::NonceUsed { nonce });
    }
    let fuel = transaction.costs().iter().map(|(_, cost)| cost.fuel).sum();
    match transaction.action() {
        Action::Send(orders) if orders.is_empty() => Err(InvalidTransaction::Empty),
        Action::Send(orders) => {
            orders.iter().try_for_each(|order| admit_order(charter, order))?;
            let limit = MAX_TRANSACTION_FUEL;
            (fuel <= limit)
                .then_some(())
                .ok_or(InvalidTransaction::TooMuchTotalFuel { found: fuel, limit })
        }
        Action::Deploy { code } => admit_size(code, MAX_CODE),
        Action::Open { .. } | Action::Remove { .. } => Ok(()),
    }
}

/// Whether each of the transaction's lanes may queue more. Assumes that [`admit`] has passed.
pub(crate) fn check_backlogs(limits: &Limits, transaction: &Transaction) -> Result<(), OverLimit> {
    let mut ledgers = transaction.costs().iter().map(|(ledger, _)| *ledger);
    ledgers.find(|ledger| limits.backlogs[ledger.index()].is_full()).map_or(Ok(()), |ledger| {
        Err(OverLimit { limit: Limit::Backlog { ledger }, retry_after_ms: RETRY_MS })
    })
}

fn admit_order(
    charter: &LedgerConfig,
    SendRequest { destination, payload, .. }: &SendRequest,
) -> Result<(), InvalidTransaction> {
    if *destination == charter.ledger || destination.index() >= charter.genesis.ledgers.len() {
        return Err(InvalidTransaction::NoLane { destination: *destination });
    }
    match *payload {
        Payload::Transfer { asset, .. } if asset.0 >= charter.assets => {
            Err(InvalidTransaction::UnknownAsset { asset })
        }
        Payload::Call { fuel, .. } if fuel > MAX_FUEL => {
            Err(InvalidTransaction::TooMuchFuel { found: fuel, limit: MAX_FUEL })
        }
        _ => admit_size(payload.data(), charter.max_payloads[destination.index()]),
    }
}

fn admit_size(bytes: &[u8], limit: usize) -> Result<(), InvalidTransaction> {
    (bytes.len() <= limit)
        .then_some(())
        .ok_or(InvalidTransaction::TooLarge { found: bytes.len(), limit })
}

impl Execution<'_> {
    /// Reads the accounts of these items' senders, and changes nothing. In so short a loop the cache
    /// misses overlap, where executing would wait for each in turn.
    pub(super) fn fetch_senders(&self, items: &[Item]) {
        let mut sum = 0;
        for item in items {
            let Item::Transaction(transaction) = item else { continue };
            let account = transaction.account();
            sum ^= self.charter.key(account).map_or(0, |key| u64::from(key.0[0]));
            sum ^= self.accounts.gaps(account) as u64;
            if let Some(SendRequest { payload, .. }) = transaction.orders().first() {
                sum ^= payload.data().last().map_or(0, |byte| u64::from(*byte));
                if let Payload::Transfer { asset, .. } = payload {
                    sum ^= self.accounts.balance(account, *asset).unwrap_or(0);
                }
            }
        }
        std::hint::black_box(sum);
    }

    pub(super) fn transact(&mut self, transaction: &Transaction, verifier: &mut impl Verifier) {
        let sponsors = &self.rate_limiter.sponsors;
        // A transaction that is then rejected has taken its place in a block, so it pays too.
        if admit(self.charter, self.accounts, transaction).is_err()
            || check_backlogs(self.limits, transaction).is_err()
            || check_gaps(self.accounts, self.quotas, sponsors, transaction, self.time_ms).is_err()
            || !verifier.signed(transaction)
            || self.rate_limiter.admit(transaction).is_err()
        {
            return;
        }
        let (account, nonce) = (transaction.account(), transaction.nonce());
        self.use_nonce(account, nonce);
        let is_late = transaction.deadline_ms().is_some_and(|deadline| self.time_ms > deadline);
        let verdict = match transaction.action() {
            _ if is_late => Err(ExecutionError::DeadlinePassed),
            Action::Send(orders) => self.send(account, orders).map(Verdict::Accepted),
            Action::Deploy { code } => self.deploy(account, code).map(Verdict::Deployed),
            Action::Open { key } => self.create(account, Some(*key), 0).map(Verdict::Opened),
            Action::Remove { contract } => self.remove(account, *contract).map(Verdict::Removed),
        };
        let verdict = verdict.unwrap_or_else(Verdict::Rejected);
        self.effects.entries.push(LedgerEvent::Transaction {
            account,
            nonce,
            id: transaction.id(),
            verdict,
        });
    }

    fn send(
        &mut self,
        from: AccountId,
        orders: &[SendRequest],
    ) -> Result<Vec<Span>, ExecutionError> {
        let spans = self.spans(orders)?;
        self.debit(from, orders)?;
        for order in orders {
            self.outbox.send(order.destination, &order.body(from));
        }
        Ok(spans)
    }

    /// The numbers that `orders` would get, if every lane has room.
    fn spans(&self, orders: &[SendRequest]) -> Result<Vec<Span>, ExecutionError> {
        let mut spans = Vec::<Span>::with_capacity(1);
        for &SendRequest { destination, .. } in orders {
            match spans.binary_search_by_key(&destination, |span| span.destination) {
                Ok(at) => spans[at].sequences.end.0 += 1,
                Err(at) => {
                    let first = self.outbox.next(destination);
                    spans.insert(at, Span { destination, sequences: first..first.next() });
                }
            }
        }
        for Span { destination, sequences } in &spans {
            if !self.has_room(*destination, sequences.end.0 - sequences.start.0) {
                return Err(ExecutionError::LaneFull { destination: *destination });
            }
        }
        Ok(spans)
    }

    /// Burns what `orders` transfer, if the account holds all of it and it fits the destinations' caps.
    fn debit(&mut self, from: AccountId, orders: &[SendRequest]) -> Result<(), ExecutionError> {
        let mut sums = Vec::from_iter(orders.iter().filter_map(|order| {
            let Payload::Transfer { asset, amount, .. } = order.payload else { return None };
            Some((asset, order.destination, u128::from(amount)))
        }));
        sums.sort_unstable_by_key(|&(asset, destination, _)| (asset, destination));
        sums.dedup_by(|later, kept| {
            ((later.0, later.1) == (kept.0, kept.1)).then(|| kept.2 += later.2).is_some()
        });
        for of_asset in sums.chunk_by(|a, b| a.0 == b.0) {
            let asset = of_asset[0].0;
            let balance = self.accounts.balance(from, asset).unwrap_or(0);
            if of_asset.iter().map(|(.., sum)| sum).sum::<u128>() > balance.into() {
                return Err(ExecutionError::Overdraft { asset, balance });
            }
        }
        for &(asset, destination, sum) in &sums {
            let room = self.limits.asset_mut(destination, asset.0).room();
            if sum > room {
                // The sum is within a balance, so the room fits in 64 bits.
                return Err(ExecutionError::OverCap { destination, asset, room: room as u64 });
            }
        }
        for (asset, destination, sum) in sums {
            self.accounts.burn(from, asset, sum as u64);
            self.limits.asset_mut(destination, asset.0).record_debit(sum);
        }
        Ok(())
    }
}
