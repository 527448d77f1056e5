//! A model of a database behind an agent: the connector of connector.proto, with its gate and its replay.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_connector::api::{
    CommitRequest, Connector, ConnectorError, Effect, EffectRefusal, LoadReply, LoadRequest,
    OpenRequest, Outgoing, PollReply, PollRequest, Record, RefusalReason, ReplayReply, StepResult,
    Take, async_trait,
};
use tidewater_host::AccountId;
use tidewater_protocol::Digest;

use super::payments::{ACCOUNTS, OPENING_BALANCE};
use crate::Counters;

/// New sends' ids skip so many after a replay.
const SKIPPED_IDS: u64 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Status {
    Waiting,
    Taken,
    Numbered(u64),
    Delivered,
    /// It was refused or returned.
    Failed,
}

/// All that a backup copies.
#[derive(Clone, Default)]
pub struct Tables {
    /// The accounts for which the owner's function refuses every credit.
    pub blocked: BTreeSet<AccountId>,
    /// Whether the agent has made a step since this server started.
    pub is_checked: bool,
    /// Whether steps were replayed since the owner last opened the gate.
    pub has_replayed: bool,
    /// What has happened since these were last taken.
    pub counters: Counters,
    balances: BTreeMap<AccountId, i128>,
    /// What the owner has put into each account, outside the relay.
    deposits: BTreeMap<AccountId, i128>,
    /// The signed credits and debits that the books have refused.
    unposted: Vec<(AccountId, i128)>,
    sends: BTreeMap<u64, (Outgoing, Status)>,
    next_id: u64,
    records: BTreeMap<(u32, u64), Bytes>,
    lease: u64,
    last_step: StepResult,
}

fn account(address: &[u8]) -> AccountId {
    AccountId::from_address(address).expect("every address here is a number")
}

fn amount(digits: &str) -> i128 {
    digits.parse().expect("every message to a database is a transfer")
}

impl Tables {
    pub fn new() -> Self {
        let mut tables = Self::default();
        (0..ACCOUNTS as u64).for_each(|it| tables.deposit(AccountId(it), OPENING_BALANCE as i128));
        tables
    }

    /// Opens the account if it is new.
    pub fn deposit(&mut self, account: AccountId, amount: i128) {
        *self.balances.entry(account).or_default() += amount;
        *self.deposits.entry(account).or_default() += amount;
    }

    /// Debits the sender and queues the send, unless its key is used, or the gate or the books forbid it.
    pub fn pay(&mut self, send: Outgoing) {
        let sender = account(&send.sender);
        if self.sends.values().any(|(it, _)| is_same_key(it, &send)) {
            self.counters.add("repeated keys that paid nothing", 1);
        } else if self.is_checked
            && !self.has_replayed
            && !self.unposted.iter().any(|it| it.0 == sender && it.1 < 0)
            && self.post(sender, -amount(&send.amount)).is_ok()
        {
            self.sends
                .insert(self.next_id, (Outgoing { id: self.next_id, ..send }, Status::Waiting));
            self.next_id += 1;
        }
    }

    /// The sender and key of each send that has an outcome, and whether it was delivered.
    pub fn outcomes(&self) -> Vec<((AccountId, Bytes), bool)> {
        let ended =
            self.sends.values().filter(|it| matches!(it.1, Status::Delivered | Status::Failed));
        ended
            .map(|(it, status)| {
                ((account(&it.sender), it.key.clone()), *status == Status::Delivered)
            })
            .collect()
    }

    pub fn has_work(&self) -> bool {
        self.unnumbered().next().is_some()
    }

    pub fn deposited(&self, account: AccountId) -> i128 {
        self.deposits.get(&account).copied().unwrap_or(0)
    }

    /// Each account's balance, with its unposted entries.
    pub fn holdings(&self) -> BTreeMap<AccountId, i128> {
        let mut holdings = self.balances.clone();
        for (account, amount) in &self.unposted {
            *holdings.entry(*account).or_default() += amount;
        }
        holdings
    }

    /// The sends of which no step has reported a number or a return.
    pub fn unnumbered(&self) -> impl Iterator<Item = &Outgoing> {
        let sends = self.sends.values();
        sends.filter(|it| matches!(it.1, Status::Waiting | Status::Taken)).map(|it| &it.0)
    }

    /// What the steps have added to each account, posted or not. A waiting send is in no step.
    pub fn gains(&self) -> BTreeMap<AccountId, i128> {
        let waiting = self.sends.values().filter(|it| it.1 == Status::Waiting);
        let waiting = waiting.map(|(it, _)| (account(&it.sender), amount(&it.amount)));
        let deposits = self.deposits.iter().map(|(account, amount)| (*account, -amount));
        let mut gains = self.holdings();
        for (account, amount) in waiting.chain(deposits) {
            *gains.entry(account).or_default() += amount;
        }
        gains.retain(|_, it| *it != 0);
        gains
    }

    /// A digest of all that the steps have done to the books and the sends.
    pub fn digest(&self) -> Digest {
        let taken = Vec::from_iter(self.sends.values().filter(|it| it.1 != Status::Waiting));
        Digest::of(format!("{:?} {taken:?}", self.gains()).as_bytes())
    }

    /// The owner unblocks every account, and enters again whatever an unposted entry needs.
    pub fn mend_books(&mut self) {
        self.blocked.clear();
        for (account, amount) in std::mem::take(&mut self.unposted) {
            self.deposit(account, (-amount).max(0));
            self.post(account, amount).expect("the account is open, and has the money");
        }
    }

    fn post(&mut self, account: AccountId, amount: i128) -> Result<(), RefusalReason> {
        let balance = self.balances.get_mut(&account).ok_or(RefusalReason::UnknownRecipient)?;
        if *balance + amount < 0 || (amount > 0 && self.blocked.contains(&account)) {
            return Err(RefusalReason::Declined);
        }
        *balance += amount;
        Ok(())
    }

    fn post_or_keep(&mut self, account: AccountId, amount: i128) {
        if self.post(account, amount).is_err() {
            self.counters.add(if amount < 0 { "unposted debits" } else { "unposted credits" }, 1);
            self.unposted.push((account, amount));
        }
    }

    fn undo_debit(&mut self, send: &Outgoing) {
        *self.balances.entry(account(&send.sender)).or_default() += amount(&send.amount);
    }

    /// Moves a send on from `Taken`, which each may do once.
    fn end_taken(&mut self, id: u64, next: Status) -> Outgoing {
        let (send, status) = self.sends.get_mut(&id).expect("the agent reports only taken sends");
        assert_eq!(std::mem::replace(status, next), Status::Taken, "send {id} becomes {next:?}");
        send.clone()
    }

    fn settle(&mut self, destination: &str, numbers: std::ops::Range<u64>, next: Status) {
        for (_, status) in self.sends.values_mut().filter(|it| it.0.destination == destination) {
            if matches!(*status, Status::Numbered(it) if numbers.contains(&it)) {
                *status = next;
            }
        }
    }

    fn take(&mut self, take: &Take) -> Vec<Outgoing> {
        let waiting = (self.sends.values_mut())
            .filter(|it| it.1 == Status::Waiting && it.0.destination == take.destination);
        Vec::from_iter(waiting.take(take.max_sends as usize).map(|(send, status)| {
            *status = Status::Taken;
            send.clone()
        }))
    }

    /// The part of a step that decides nothing.
    fn store_reports(&mut self, request: &CommitRequest) {
        self.records
            .extend(request.records.iter().map(|it| ((it.log, it.position), it.data.clone())));
        for prefix in &request.deletions {
            self.records
                .retain(|&(log, position), _| log != prefix.log || position >= prefix.before);
        }
        for it in &request.numbered {
            self.end_taken(it.send, Status::Numbered(it.sequence));
        }
        for it in &request.returned {
            let send = self.end_taken(it.send, Status::Failed);
            self.undo_debit(&send);
        }
        for it in &request.refused {
            self.settle(&it.destination, it.sequence..it.sequence + 1, Status::Failed);
        }
        for it in &request.settled {
            self.settle(&it.destination, it.start..it.before, Status::Delivered);
        }
    }

    fn commit(&mut self, request: CommitRequest) -> StepResult {
        self.store_reports(&request);
        let refuse = |(index, it): (u32, &Effect)| {
            let reason = self.post(account(&it.recipient), amount(&it.amount)).err()?;
            Some(EffectRefusal { index, reason: reason.into() })
        };
        let refusals = Vec::from_iter((0..).zip(&request.effects).filter_map(refuse));
        let sends = request.takes.iter().flat_map(|it| self.take(it)).collect();
        (self.is_checked, self.last_step) =
            (true, StepResult { step: request.step, refusals, sends });
        self.last_step.clone()
    }

    fn replay(&mut self, request: CommitRequest) -> Result<ReplayReply, ConnectorError> {
        let recorded = &request.recorded_sends;
        let conflicts = self.sends.values().filter(|(it, status)| {
            let is_recorded = *status == Status::Waiting && recorded.contains(it);
            !is_recorded && recorded.iter().any(|other| other.id == it.id || is_same_key(it, other))
        });
        let conflicts = Vec::from_iter(conflicts.cloned());
        let mut reply = ReplayReply::default();
        for (send, status) in conflicts {
            assert_eq!(status, Status::Waiting, "a recorded send conflicts with one that has left");
            if !request.cancels_conflicts {
                return Err(ConnectorError::Conflict(format!("send {}", send.id)));
            }
            self.sends.remove(&send.id);
            self.undo_debit(&send);
            self.counters.add("sends that a replay cancelled", 1);
            reply.cancelled.push(send);
        }
        self.store_reports(&request);
        for (index, it) in (0..).zip(&request.effects) {
            if request.recorded_refusals.iter().all(|refusal| refusal.index != index) {
                self.post_or_keep(account(&it.recipient), amount(&it.amount));
            }
        }
        for send in recorded {
            if self.sends.insert(send.id, (send.clone(), Status::Taken)).is_none() {
                self.post_or_keep(account(&send.sender), -amount(&send.amount));
                self.counters.add("sends that a replay put back", 1);
                reply.inserted.push(send.id);
            }
            self.next_id = self.next_id.max(send.id + SKIPPED_IDS);
        }
        let (refusals, sends) = (request.recorded_refusals, request.recorded_sends);
        self.last_step = StepResult { step: request.step, refusals, sends };
        (self.is_checked, self.has_replayed) = (false, true);
        Ok(reply)
    }

    fn require_turn(&mut self, request: &CommitRequest) -> Result<&mut Self, ConnectorError> {
        match (request.lease, request.step) == (self.lease, self.last_step.step + 1) {
            true => Ok(self),
            false => Err(ConnectorError::Fenced(format!("step {} is out of turn", request.step))),
        }
    }
}

fn is_same_key(a: &Outgoing, b: &Outgoing) -> bool {
    (&a.sender, &a.key) == (&b.sender, &b.key)
}

pub struct Database(pub Mutex<Tables>);

#[async_trait]
impl Connector for Database {
    async fn open(&self, request: OpenRequest) -> Result<StepResult, ConnectorError> {
        let mut tables = self.0.lock();
        tables.lease = request.lease;
        Ok(tables.last_step.clone())
    }

    async fn commit(&self, request: CommitRequest) -> Result<StepResult, ConnectorError> {
        Ok(self.0.lock().require_turn(&request)?.commit(request))
    }

    async fn replay(&self, request: CommitRequest) -> Result<ReplayReply, ConnectorError> {
        self.0.lock().require_turn(&request)?.replay(request)
    }

    async fn poll(&self, _: PollRequest) -> Result<PollReply, ConnectorError> {
        unreachable!("the seed decides when a step is made")
    }

    async fn load(&self, request: LoadRequest) -> Result<LoadReply, ConnectorError> {
        let (tables, LoadRequest { log, start, max_records, .. }) = (self.0.lock(), request);
        let found = tables.records.range((log, start)..=(log, u64::MAX)).take(max_records as usize);
        let records =
            found.map(|(&(log, position), data)| Record { log, position, data: data.clone() });
        Ok(LoadReply { records: records.collect() })
    }
}
