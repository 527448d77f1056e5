//! A connector over memory, with one asset, that checks what connector.proto promises of the agent.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Mutex, MutexGuard};

use tidewater_connector::api::*;
use tidewater_protocol::Bytes;

/// The stage of a send.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stage {
    Waiting,
    Taken,
    Numbered,
    Delivered,
    Refused(String),
    Returned(String),
    Unknown,
}

/// Everything that the connector stores. A clone is a backup.
#[derive(Clone, Default)]
pub struct Store {
    lease: u64,
    pub last: StepResult,
    pub records: BTreeMap<(u32, u64), Bytes>,
    pub released: BTreeMap<u32, u64>,
    /// The sends, by id.
    pub sends: Vec<(Outgoing, Stage)>,
    waiting: BTreeMap<String, VecDeque<u64>>,
    /// The sends that have a number, by destination and sequence number.
    pub numbered: BTreeMap<String, BTreeMap<u64, u64>>,
    settled: BTreeMap<String, u64>,
    /// The change of each account's balance.
    pub balances: BTreeMap<Bytes, i128>,
    pub closed: BTreeSet<Bytes>,
    /// Every effect, and whether it was applied.
    pub effects: Vec<(Effect, bool)>,
    pub ledgers: Vec<LedgerInfo>,
    /// The first step that was replayed since the gate was opened, or 0.
    pub replayed_from: u64,
    /// The promises that the agent has broken.
    pub violations: Vec<String>,
}

impl Store {
    /// Debits the sender and stores the send, as an application's transaction does.
    pub fn send(&mut self, send: Outgoing) -> u64 {
        let id = self.sends.len() as u64;
        self.credit(&send.sender, -amount(&send.amount));
        self.waiting.entry(send.destination.clone()).or_default().push_back(id);
        self.sends.push((Outgoing { id, ..send }, Stage::Waiting));
        id
    }

    /// Like [`send`](Self::send), but a repeated key pays nothing, and a shut gate takes no send.
    #[allow(dead_code)]
    pub fn pay(&mut self, key: &str, send: Outgoing) -> Option<u64> {
        let earlier = self.sends.iter().find(|(it, _)| it.key == key).map(|(it, _)| it.id);
        let key = key.to_owned().into();
        (self.replayed_from == 0)
            .then(|| earlier.unwrap_or_else(|| self.send(Outgoing { key, ..send })))
    }

    /// Takes the recorded sends of a replayed step. An id is an index, so one that was never taken
    /// leaves a blank send, which counts as returned.
    fn put_back(&mut self, request: &CommitRequest) -> Result<ReplayReply, ConnectorError> {
        let (mut reply, blank) =
            (ReplayReply::default(), (Outgoing::default(), Stage::Returned("".into())));
        for recorded in &request.recorded_sends {
            let (id, index) = (recorded.id, recorded.id as usize);
            self.sends.resize(self.sends.len().max(index + 1), blank.clone());
            let (found, stage) =
                std::mem::replace(&mut self.sends[index], (recorded.clone(), Stage::Taken));
            self.waiting.entry(found.destination.clone()).or_default().retain(|it| *it != id);
            match stage {
                Stage::Waiting if found == *recorded => continue,
                Stage::Waiting if request.cancels_conflicts => {
                    self.credit(&found.sender, amount(&found.amount));
                    reply.cancelled.push(found);
                }
                _ if found == blank.0 => {}
                _ => return Err(ConnectorError::Conflict(format!("another send has the id {id}"))),
            }
            self.credit(&recorded.sender, -amount(&recorded.amount));
            reply.inserted.push(id);
        }
        Ok(reply)
    }

    pub fn stage(&self, send: u64) -> Stage {
        self.sends[send as usize].1.clone()
    }

    pub fn count(&self, stage: Stage) -> usize {
        self.sends.iter().filter(|it| it.1 == stage).count()
    }

    pub fn balance(&self, account: &'static str) -> i128 {
        self.balances.get(account.as_bytes()).copied().unwrap_or(0)
    }

    /// Deletes every released record, and returns how many there were.
    pub fn prune(&mut self) -> usize {
        let before = self.records.len();
        self.records.retain(|(log, position), _| Some(position) >= self.released.get(log));
        before - self.records.len()
    }

    fn credit(&mut self, account: &Bytes, amount: i128) {
        *self.balances.entry(account.clone()).or_default() += amount;
    }

    fn advance(&mut self, send: u64, from: Stage, to: Stage) {
        let found = std::mem::replace(&mut self.sends[send as usize].1, to.clone());
        if found != from {
            self.violations.push(format!("send {send} went from {found:?} to {to:?}"));
        }
    }

    fn commit(&mut self, request: &CommitRequest) -> Result<StepResult, ConnectorError> {
        if (request.lease, request.step) != (self.lease, self.last.step + 1) {
            return Err(ConnectorError::Fenced("another lease, or another step".into()));
        }
        if !request.ledgers.is_empty() {
            self.ledgers = request.ledgers.clone();
        }
        self.records
            .extend(request.records.iter().map(|it| ((it.log, it.position), it.data.clone())));
        for LogPrefix { log, before } in &request.deletions {
            self.records.retain(|key, _| key.0 != *log || key.1 >= *before);
        }
        for LogPrefix { log, before } in &request.releases {
            if self.released.insert(*log, *before) > Some(*before) {
                self.violations.push(format!("the released prefix of log {log} shrank"));
            }
        }
        for Numbered { send, destination, sequence } in &request.numbered {
            self.advance(*send, Stage::Taken, Stage::Numbered);
            let lane = self.numbered.entry(destination.clone()).or_default();
            let is_in_order = lane.last_key_value().is_none_or(|it| it.0 < sequence && it.1 < send);
            lane.insert(*sequence, *send);
            if !is_in_order || self.settled.get(destination) > Some(sequence) {
                self.violations.push(format!("send {send} was numbered out of order"));
            }
        }
        for Returned { send, reason, .. } in &request.returned {
            self.advance(*send, Stage::Taken, Stage::Returned(reason.clone()));
            let send = self.sends[*send as usize].0.clone();
            self.credit(&send.sender, amount(&send.amount));
        }
        let mut result = StepResult {
            step: request.step,
            sends: request.recorded_sends.clone(),
            refusals: Vec::new(),
        };
        for (index, effect) in (0..).zip(&request.effects) {
            let reason = match &effect.recipient {
                _ if !request.run.is_empty() => request
                    .recorded_refusals
                    .iter()
                    .find(|it| it.index == index)
                    .map(|it| it.reason()),
                to if to == "nobody" => Some(RefusalReason::UnknownRecipient),
                to => self.closed.contains(to).then_some(RefusalReason::Declined),
            };
            match reason {
                Some(reason) => {
                    result.refusals.push(EffectRefusal { index, reason: reason.into() })
                }
                None => self.credit(&effect.recipient, amount(&effect.amount)),
            }
            self.effects.push((effect.clone(), reason.is_none()));
        }
        for Settled { destination, start, before } in &request.unknown {
            let lane = self.numbered.entry(destination.clone()).or_default();
            for send in Vec::from_iter(lane.range(start..before).map(|(_, send)| *send)) {
                self.advance(send, Stage::Numbered, Stage::Unknown);
            }
        }
        for Refused { destination, sequence, reason, .. } in &request.corrections {
            if let Some(&send) = self.numbered.get(destination).and_then(|it| it.get(sequence)) {
                self.sends[send as usize].1 = Stage::Refused(reason.clone());
            }
        }
        for Refused { destination, sequence, reason, .. } in &request.refused {
            if let Some(&send) = self.numbered.get(destination).and_then(|it| it.get(sequence)) {
                self.advance(send, Stage::Numbered, Stage::Refused(reason.clone()));
            }
        }
        for Settled { destination, start, before } in &request.settled {
            if self.settled.insert(destination.clone(), *before) > Some(*start) {
                self.violations.push(format!("outcomes from {start} on were told again"));
            }
            let lane = self.numbered.entry(destination.clone()).or_default();
            for (_, send) in lane.range(start..before) {
                let stage = &mut self.sends[*send as usize].1;
                if *stage == Stage::Numbered {
                    *stage = Stage::Delivered;
                }
            }
        }
        for Take { destination, max_sends, max_bytes } in &request.takes {
            let (mut count, mut bytes) = (0, 0);
            while count < *max_sends
                && bytes < *max_bytes as usize
                && let Some(waiting) = self.waiting.get_mut(destination)
                && let Some(id) = waiting.pop_front()
            {
                self.advance(id, Stage::Waiting, Stage::Taken);
                let send = self.sends[id as usize].0.clone();
                (count, bytes) = (count + 1, bytes + send.data.len());
                result.sends.push(send);
            }
        }
        self.last = result.clone();
        Ok(result)
    }
}

fn amount(text: &str) -> i128 {
    text.parse().unwrap_or(0)
}

/// A function that runs before each commit, and again after it with its result. An error is what
/// the agent gets.
type Hook = dyn FnMut(&CommitRequest, Option<&mut StepResult>) -> Result<(), ConnectorError> + Send;

#[derive(Default)]
pub struct MemoryConnector {
    store: Mutex<Store>,
    hook: Mutex<Option<Box<Hook>>>,
    /// The store's run. Without one, the connector lacks the optional calls.
    pub run: Mutex<String>,
}

impl MemoryConnector {
    pub fn store(&self) -> MutexGuard<'_, Store> {
        self.store.lock().unwrap()
    }

    pub fn set_hook(
        &self,
        hook: impl FnMut(&CommitRequest, Option<&mut StepResult>) -> Result<(), ConnectorError>
        + Send
        + 'static,
    ) {
        *self.hook.lock().unwrap() = Some(Box::new(hook));
    }

    pub fn clear_hook(&self) {
        *self.hook.lock().unwrap() = None;
    }

    fn run_hook(
        &self,
        request: &CommitRequest,
        result: Option<&mut StepResult>,
    ) -> Result<(), ConnectorError> {
        self.hook.lock().unwrap().as_mut().map_or(Ok(()), |hook| hook(request, result))
    }
}

#[async_trait]
impl Connector for MemoryConnector {
    async fn open(&self, request: OpenRequest) -> Result<StepResult, ConnectorError> {
        let mut store = self.store();
        store.lease = request.lease;
        Ok(store.last.clone())
    }

    async fn commit(&self, request: CommitRequest) -> Result<StepResult, ConnectorError> {
        self.run_hook(&request, None)?;
        let mut result = self.store().commit(&request)?;
        self.run_hook(&request, Some(&mut result))?;
        Ok(result)
    }

    async fn describe(&self, _: DescribeRequest) -> Result<StoreStatus, ConnectorError> {
        let (run, replayed_from) = (self.run.lock().unwrap().clone(), self.store().replayed_from);
        let can_replay = !run.is_empty();
        Ok(StoreStatus {
            server: "memory".into(),
            run,
            can_replay,
            replayed_from,
            ..StoreStatus::default()
        })
    }

    async fn replay(&self, request: CommitRequest) -> Result<ReplayReply, ConnectorError> {
        self.run_hook(&request, None)?;
        assert_eq!(request.run, *self.run.lock().unwrap());
        let (reply, mut result) = {
            let mut store = self.store();
            // A step that fails changes nothing.
            let mut next = store.clone();
            next.commit(&request)?;
            let reply = next.put_back(&request)?;
            next.replayed_from =
                if next.replayed_from == 0 { request.step } else { next.replayed_from };
            *store = next;
            (reply, store.last.clone())
        };
        self.run_hook(&request, Some(&mut result))?;
        Ok(reply)
    }

    async fn open_gate(&self, _: OpenGateRequest) -> Result<OpenGateReply, ConnectorError> {
        self.store().replayed_from = 0;
        Ok(OpenGateReply {})
    }

    async fn poll(&self, request: PollRequest) -> Result<PollReply, ConnectorError> {
        let store = self.store();
        if request.lease != store.lease {
            return Err(ConnectorError::Fenced("another lease".into()));
        }
        let waiting = store.waiting.iter().filter(|(_, sends)| !sends.is_empty());
        Ok(PollReply {
            destinations: waiting.map(|(name, _)| name.clone()).collect(),
            has_second_copy: false,
        })
    }

    async fn load(&self, request: LoadRequest) -> Result<LoadReply, ConnectorError> {
        let LoadRequest { log, start, max_records, max_bytes } = request;
        let (store, mut bytes) = (self.store(), 0);
        let found = store.records.range((log, start)..(log + 1, 0)).take(max_records as usize);
        let found = found.take_while(|(_, data)| {
            bytes += data.len();
            bytes - data.len() < max_bytes as usize
        });
        let record =
            |(&(log, position), data): (_, &Bytes)| Record { log, position, data: data.clone() };
        Ok(LoadReply { records: found.map(record).collect() })
    }
}
