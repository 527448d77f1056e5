//! A model of a database behind an agent: the connector of connector.proto, the gate that stops sends
//! after a restore, and the owner's statements in docs/building/postgres.md.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_connector::api::{
    CommitRequest, Connector, ConnectorError, Effect, EffectRefusal, LoadReply, LoadRequest,
    LostPayment, OpenRequest, Outgoing, PollReply, PollRequest, Record, RefusalReason, StepResult,
    Take, async_trait,
};
use tidewater_host::AccountId;

use crate::Counters;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Status {
    Waiting,
    Taken,
    Numbered(u64),
    Delivered,
    /// It was refused or returned.
    Failed,
    InDoubt,
}

#[derive(Clone)]
struct Row {
    send: Outgoing,
    made_ms: u64,
    status: Status,
}

/// All that a backup copies.
#[derive(Clone, Default)]
pub struct Tables {
    pub balances: Vec<i128>,
    /// The accounts for which the owner's function refuses every credit.
    pub blocked: BTreeSet<AccountId>,
    /// What the agent has reported, and the owner has done, since these were last taken.
    pub counters: Counters,
    rows: Vec<Row>,
    queue: VecDeque<u64>,
    lost_payments: Vec<LostPayment>,
    is_gate_closed: bool,
    records: BTreeMap<(u32, u64), Bytes>,
    lease: u64,
    last_step: StepResult,
}

fn account(address: &[u8]) -> AccountId {
    AccountId::from_address(address).expect("every address here is a number")
}

fn amount(digits: &str) -> i128 {
    digits.parse().expect("every message here has an amount")
}

impl Tables {
    pub fn new(balances: Vec<i128>) -> Self {
        Self { balances, ..Self::default() }
    }

    /// Debits the sender and queues the send, unless the gate or the balance forbids it.
    pub fn pay(&mut self, send: Outgoing, now_ms: u64) {
        let balance = &mut self.balances[account(&send.sender).index()];
        let is_debtor = self.lost_payments.iter().any(|it| it.sender == send.sender);
        if !self.is_gate_closed && !is_debtor && amount(&send.amount) <= *balance {
            *balance -= amount(&send.amount);
            let send = Outgoing { id: self.rows.len() as u64, ..send };
            self.queue.push_back(send.id);
            self.rows.push(Row { send, made_ms: now_ms, status: Status::Waiting });
        }
    }

    /// The sender of each send that has an outcome, and whether it was delivered.
    pub fn answers(&self) -> Vec<(AccountId, bool)> {
        let ended =
            self.rows.iter().filter(|it| matches!(it.status, Status::Delivered | Status::Failed));
        ended.map(|it| (account(&it.send.sender), it.status == Status::Delivered)).collect()
    }

    /// Whether the agent or the owner has yet to deal with a send or a lost payment.
    pub fn has_work(&self) -> bool {
        let is_open =
            |it: &Row| matches!(it.status, Status::Waiting | Status::Taken | Status::InDoubt);
        self.is_gate_closed || !self.lost_payments.is_empty() || self.rows.iter().any(is_open)
    }

    /// Step 2 of the runbook, in a backup that has just been restored.
    pub fn on_restored(&mut self) {
        (self.is_gate_closed, self.counters) = (true, Counters::default());
        self.resolve_each_doubt(|_| true);
    }

    /// Step 6 of the runbook. A send in doubt is returned, unless its sender `may_leave`.
    pub fn resolve(&mut self, may_leave: impl Fn(AccountId) -> bool) {
        self.resolve_each_doubt(may_leave);
        for lost in std::mem::take(&mut self.lost_payments) {
            self.counters.add("lost payments that an owner debited", 1);
            self.balances[account(&lost.sender).index()] -= amount(&lost.amount);
        }
    }

    fn resolve_each_doubt(&mut self, may_leave: impl Fn(AccountId) -> bool) {
        for Row { send, status, .. } in
            self.rows.iter_mut().filter(|it| it.status == Status::InDoubt)
        {
            // All payments of one sender are equal, so any of them will do for this send.
            let is_same = |it: &LostPayment| it.may_be_in_doubt && it.sender == send.sender;
            *status = if let Some(index) = self.lost_payments.iter().position(is_same) {
                self.lost_payments.remove(index);
                Status::Delivered
            } else if may_leave(account(&send.sender)) {
                self.queue.push_back(send.id);
                Status::Waiting
            } else {
                self.balances[account(&send.sender).index()] += amount(&send.amount);
                Status::Failed
            };
            tracing::info!(sender = ?send.sender, ?status, "the owner resolves a doubt");
        }
    }

    /// Moves a send on from `Taken`, which each may do once.
    fn end_taken(&mut self, id: u64, status: Status) -> &Outgoing {
        let row = &mut self.rows[id as usize];
        assert_eq!(
            std::mem::replace(&mut row.status, status),
            Status::Taken,
            "send {id} becomes {status:?}"
        );
        &row.send
    }

    fn settle(&mut self, destination: &str, numbers: std::ops::Range<u64>, status: Status) {
        for row in self.rows.iter_mut().filter(|it| it.send.destination == destination) {
            if matches!(row.status, Status::Numbered(it) if numbers.contains(&it)) {
                row.status = status;
            }
        }
    }

    fn apply(&mut self, effect: &Effect) -> Result<(), RefusalReason> {
        let recipient = account(&effect.recipient);
        let balance =
            self.balances.get_mut(recipient.index()).ok_or(RefusalReason::UnknownRecipient)?;
        if self.blocked.contains(&recipient) {
            return Err(RefusalReason::Declined);
        }
        *balance += amount(&effect.amount);
        Ok(())
    }

    fn take(&mut self, take: &Take) -> Vec<Outgoing> {
        let mut taken = Vec::new();
        self.queue.retain(|id| {
            let row = &mut self.rows[*id as usize];
            let is_taken = row.send.destination == take.destination
                && taken.len() < take.max_sends as usize
                && (take.made_before_ms == 0 || row.made_ms < take.made_before_ms);
            if is_taken {
                row.status = Status::Taken;
                taken.push(row.send.clone());
            }
            !is_taken
        });
        taken
    }

    fn commit(&mut self, request: CommitRequest) -> StepResult {
        self.records.extend(request.records.into_iter().map(|it| ((it.log, it.position), it.data)));
        for prefix in request.deletions {
            self.records
                .retain(|&(log, position), _| log != prefix.log || position >= prefix.before);
        }
        self.is_gate_closed = request.is_restoring;
        for it in request.numbered {
            self.end_taken(it.send, Status::Numbered(it.sequence));
        }
        for it in request.returned {
            let send = self.end_taken(it.send, Status::Failed);
            let (sender, value) = (account(&send.sender), amount(&send.amount));
            self.balances[sender.index()] += value;
        }
        let refusals = Vec::from_iter((0..).zip(&request.effects).filter_map(|(index, effect)| {
            Some(EffectRefusal { index, reason: self.apply(effect).err()?.into() })
        }));
        for it in request.refused {
            self.settle(&it.destination, it.sequence..it.sequence + 1, Status::Failed);
        }
        for it in request.settled {
            self.settle(&it.destination, it.start..it.before, Status::Delivered);
        }
        let sends = request.takes.iter().flat_map(|it| self.take(it)).collect();
        for it in request.recalled {
            let (status, event) = match it.is_delivered {
                true => (Status::Delivered, "waiting sends that had been delivered"),
                false => (Status::InDoubt, "waiting sends in doubt"),
            };
            let sender = account(&self.end_taken(it.send, status).sender);
            tracing::info!(%sender, ?status, "a send is recalled");
            self.counters.add(event, 1);
        }
        self.lost_payments.extend(request.lost);
        self.last_step = StepResult { step: request.step, refusals, sends };
        self.last_step.clone()
    }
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
        let mut tables = self.0.lock();
        match (request.lease, request.step) == (tables.lease, tables.last_step.step + 1) {
            true => Ok(tables.commit(request)),
            false => Err(ConnectorError::Fenced(format!("step {} is out of turn", request.step))),
        }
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
