//! The outbound half of a step: taken sends become messages, wait for their lane, or are returned.
//!
//! Each lane has its own queue, and sends are taken only for a lane whose queue is empty. So at most
//! one step's sends wait here, the rest wait in the connector's store, and no lane delays another.

use std::collections::{HashMap, HashSet, VecDeque};

use tidewater_connector::api::{CommitRequest, Numbered, Outgoing, Returned, Take};
use tidewater_host::budget::{Cost, Limit, OverLimit};
use tidewater_host::{
    AccountId, BlockExecution, Host, InvalidSend, Payload, SendError, SendRequest, send_costs,
};
use tidewater_protocol::{AccountAddress, LedgerId, Register, canonical};

use crate::asset_names::AssetNames;
use crate::effects::NoEvent;

/// The most bytes of a send's data, and of each of its other fields (connector.proto, `Outgoing`).
pub const MAX_DATA: usize = 1 << 20;
pub const MAX_FIELD: usize = 255;
/// The most bytes of each field that only a replay needs.
const MAX_KEY: usize = 1024;
/// The whole ledger is one sponsor. Its connector decides the order among its own users.
const SPONSOR: AccountId = AccountId(0);

/// The waiting sends that a step asks for. A destination may have `max_sends` and `max_bytes` for each of its
/// entries, which are its shares.
#[derive(Clone, Debug, Default)]
pub struct Takes {
    pub destinations: Vec<String>,
    pub max_sends: u32,
    pub max_bytes: u32,
}

canonical!(struct Takes { destinations, max_sends, max_bytes });

impl Takes {
    pub fn to_request(&self) -> Vec<Take> {
        let (mut takes, mut places) = (Vec::new(), HashMap::new());
        for name in &self.destinations {
            let place = *places.entry(name).or_insert_with(|| {
                takes.push(Take { destination: name.clone(), max_sends: 0, max_bytes: 0 });
                takes.len() - 1
            });
            takes[place].max_sends += self.max_sends;
            takes[place].max_bytes += self.max_bytes;
        }
        takes
    }

    /// The most sends that one lane may have, or one share's if none is asked.
    pub fn most_sends(&self) -> u32 {
        self.to_request().iter().map(|it| it.max_sends).max().unwrap_or(self.max_sends)
    }

    /// What each destination that was asked has among `sends`.
    pub fn usage(&self, sends: &[Outgoing]) -> Vec<Used> {
        let mut totals = HashMap::<&str, (usize, usize)>::new();
        for send in sends {
            let (count, bytes) = totals.entry(&send.destination).or_default();
            (*count, *bytes) = (*count + 1, *bytes + send.data.len());
        }
        let used = |asked: Take| {
            let (sends, bytes) = totals.get(&*asked.destination).copied().unwrap_or_default();
            Used { asked, sends, bytes }
        };
        self.to_request().into_iter().map(used).collect()
    }
}

/// What a step has taken for one destination.
pub struct Used {
    pub asked: Take,
    pub sends: usize,
    pub bytes: usize,
}

impl Used {
    /// Whether the store may have more.
    pub fn is_full(&self) -> bool {
        self.sends >= self.asked.max_sends as usize || self.bytes >= self.asked.max_bytes as usize
    }
}

#[derive(Clone)]
struct Queued {
    id: u64,
    from: AccountAddress,
    request: SendRequest,
}

canonical!(struct Queued { id, from, request });

#[derive(Clone, Default)]
struct Queue {
    sends: VecDeque<Queued>,
    /// The ids of the last sends that were taken, which a broken connector is most likely to repeat.
    last_taken: Vec<u64>,
    /// The block time at which the first send is worth trying again.
    retry_ms: u64,
}

canonical!(struct Queue { sends, last_taken, retry_ms });

/// The taken sends that are not yet messages, by destination. The ledger's own queue stays empty,
/// and remembers the sends to unknown destinations.
#[derive(Clone, Default)]
pub struct SendQueues(Vec<Queue>);

canonical!(struct SendQueues(_));

impl SendQueues {
    /// The number of sends that wait here for `destination`.
    pub fn waiting(&self, destination: LedgerId) -> usize {
        self.0.get(destination.index()).map_or(0, |queue| queue.sends.len())
    }

    /// The bytes of data in all the sends that wait here.
    pub fn bytes(&self) -> usize {
        let data = |it: &Queued| match &it.request.payload {
            Payload::Notice { text: data } | Payload::Transfer { reference: data, .. } => {
                data.len()
            }
            _ => 0,
        };
        self.0.iter().flat_map(|queue| &queue.sends).map(data).sum()
    }

    /// Whether no send waits here.
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|queue| queue.sends.is_empty())
    }

    /// Whether a block at `time_ms` could send something that waits here.
    pub fn is_due(&self, time_ms: u64) -> bool {
        self.0.iter().any(|queue| !queue.sends.is_empty() && queue.retry_ms <= time_ms)
    }

    /// Checks that the connector took no more than `takes` allowed. The error completes a sentence.
    pub fn check(&self, takes: &Takes, sends: &[Outgoing]) -> Result<(), String> {
        if sends.is_empty() {
            return Ok(());
        }
        let mut ids = HashSet::<_>::from_iter(self.0.iter().flat_map(|it| &it.last_taken));
        let mut left = takes.to_request();
        for send in sends {
            let Outgoing { id, destination, sender, recipient, asset, amount, data, .. } = send;
            let longest =
                [sender.len(), recipient.len(), asset.len(), amount.len()].into_iter().max();
            let problem = match left.iter_mut().find(|it| it.destination == *destination) {
                None => "whose destination the agent did not ask for",
                Some(_) if !ids.insert(id) => "which was taken before",
                Some(_) if data.len() > MAX_DATA || longest > Some(MAX_FIELD) => {
                    "which is oversized"
                }
                Some(_) if send.key.len().max(send.extra.len()) > MAX_KEY => {
                    "whose key is oversized"
                }
                Some(Take { max_sends: 0, .. } | Take { max_bytes: 0, .. }) => {
                    "which is more than the agent asked for"
                }
                Some(take) => {
                    take.max_sends -= 1;
                    take.max_bytes = take.max_bytes.saturating_sub(data.len() as u32);
                    continue;
                }
            };
            return Err(format!("has send {id}, {problem}"));
        }
        Ok(())
    }

    /// Queues the valid ones among checked `sends`, and adds the others to the `next` step's returns.
    pub fn enqueue(
        &mut self,
        host: &Host,
        names: &AssetNames,
        sends: Vec<Outgoing>,
        next: &mut CommitRequest,
    ) {
        let (register, own) = (host.register(), host.config().ledger);
        self.0.resize_with(register.ledger_count(), Queue::default);
        let mut taken = vec![Vec::new(); self.0.len()];
        for send in sends {
            let (id, lane) = (send.id, destination(register, own, &send.destination));
            taken[lane.unwrap_or(own).index()].push(id);
            match parse(host, names, lane, send) {
                Ok(queued) => self.0[queued.request.destination.index()].sends.push_back(queued),
                Err((reason, detail)) => next.returned.push(returned(id, reason, detail)),
            }
        }
        for (queue, ids) in self.0.iter_mut().zip(taken).filter(|(_, ids)| !ids.is_empty()) {
            queue.last_taken = ids;
        }
    }

    /// Sends what the budgets and the lanes allow, and reports the results in the `next` step.
    pub fn send(
        &mut self,
        block: &mut BlockExecution<NoEvent>,
        register: &Register,
        next: &mut CommitRequest,
    ) {
        let (own, time_ms) = (block.config().ledger, block.time_ms());
        for (queue, ledger) in self.0.iter_mut().zip(register.ledgers()) {
            while let Some(Queued { id, from, request }) = queue.sends.front() {
                let requests = std::slice::from_ref(request);
                let permit = match block.admit(SPONSOR, &send_costs(own, Cost::default(), requests))
                {
                    Ok(permit) => permit,
                    // A call that waited here would hold up the payments behind it.
                    Err(OverLimit { limit: Limit::QueuedFuel { .. }, .. }) => {
                        let detail = format!("too many calls wait for {}", ledger.name);
                        next.returned.push(returned(*id, "try_later", detail));
                        queue.sends.pop_front();
                        continue;
                    }
                    Err(over) => {
                        queue.retry_ms = time_ms.saturating_add(over.retry_after_ms);
                        break;
                    }
                };
                // The connector has already debited the sender.
                match block.send(permit, from, requests, |_, _| Ok::<_, SendError>(())) {
                    Ok(sent) => next.numbered.push(Numbered {
                        send: *id,
                        destination: ledger.name.clone(),
                        sequence: sent[0].sequences.start.0,
                    }),
                    // Only an acknowledgement makes room, and that causes a step by itself.
                    Err(SendError::LaneFull { .. }) => {
                        queue.retry_ms = u64::MAX;
                        break;
                    }
                    Err(SendError::Leaving { .. }) => {
                        let detail = format!("the lane to {} is closing or closed", ledger.name);
                        next.returned.push(returned(*id, "leaving", detail));
                    }
                    // A send that waited here for the room would hold up its whole lane.
                    Err(SendError::OverCap { .. }) if block.check_room(requests).is_err() => {
                        let to = &ledger.name;
                        let detail =
                            format!("transfers in flight hold the room under the cap of {to}");
                        next.returned.push(returned(*id, "try_later", detail));
                    }
                    Err(SendError::OverCap { asset, room, .. }) => {
                        let (to, asset) = (&ledger.name, &register.assets()[asset.index()].name);
                        let detail = format!(
                            "the cap of {to} leaves room for only {room} minor units of {asset}"
                        );
                        next.returned.push(returned(*id, "over_cap", detail));
                    }
                }
                queue.sends.pop_front();
            }
        }
    }
}

/// The other ledger that has exactly this name. With aliases, a lane could be taken from twice.
pub fn destination(register: &Register, own: LedgerId, name: &str) -> Option<LedgerId> {
    register.ledger_ids().find(|id| *id != own && register.ledgers()[id.index()].name == name)
}

fn returned(send: u64, reason: &str, detail: String) -> Returned {
    Returned { send, reason: reason.to_owned(), detail }
}

/// Converts a send, or gives the reason and the detail with which to return it.
fn parse(
    host: &Host,
    names: &AssetNames,
    destination: Option<LedgerId>,
    send: Outgoing,
) -> Result<Queued, (&'static str, String)> {
    let unknown = |reason, what, name: &str| (reason, format!("no {what} is named {name:?}"));
    let destination =
        destination.ok_or_else(|| unknown("unknown_ledger", "other ledger", &send.destination))?;
    let address =
        |bytes| AccountAddress::new(bytes).map_err(|error| ("invalid", error.to_string()));
    let (from, to) = (address(&send.sender)?, address(&send.recipient)?);
    let payload = if send.asset.is_empty() && send.amount.is_empty() {
        Payload::Notice { text: send.data }
    } else {
        // The connector has debited the asset of exactly this name, so no alias may stand for another.
        let asset = names.find(host.register().assets(), &send.asset);
        let asset = asset.ok_or_else(|| unknown("unknown_asset", "asset", &send.asset))?;
        let amount = send.amount.parse().map_err(|_| {
            ("invalid", format!("{:?} is not a whole number of minor units", send.amount))
        })?;
        Payload::Transfer { asset, amount, reference: send.data }
    };
    let expires_ms = Some(send.expires_ms).filter(|it| *it != 0);
    let request = SendRequest { destination, to, expires_ms, payload };
    match host.config().check_send(&request) {
        Ok(()) => Ok(Queued { id: send.id, from, request }),
        Err(error @ InvalidSend::TooLarge { .. }) => Err(("too_large", error.to_string())),
        Err(error) => Err(("invalid", error.to_string())),
    }
}
