//! A ledger in one file, which each transaction reads and replaces under a file lock. It can be
//! given one defect, by a name that appears below in a call of `has`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::time::Duration;

use prost::Message;
use tidewater_connector::api::{
    CommitRequest, Connector, ConnectorError, Effect, EffectKind, EffectRefusal, LoadReply,
    LoadRequest, OpenRequest, Outgoing, PollReply, PollRequest, Record, StepResult, VERSION,
    async_trait,
};

/// How long a defect that depends on timing leaves itself exposed.
const WINDOW: Duration = Duration::from_millis(400);

#[derive(Clone, Message)]
struct Store {
    #[prost(uint64, tag = 1)]
    lease: u64,
    #[prost(message, required, tag = 2)]
    last: StepResult,
    #[prost(message, repeated, tag = 3)]
    records: Vec<Record>,
    /// Each send's id is its index.
    #[prost(message, repeated, tag = 4)]
    sends: Vec<Send>,
    #[prost(btree_map = "string, uint64", tag = 5)]
    balances: BTreeMap<String, u64>,
    #[prost(uint64, repeated, tag = 6)]
    seen_sequences: Vec<u64>,
}

#[derive(Clone, Message)]
struct Send {
    #[prost(message, required, tag = 1)]
    outgoing: Outgoing,
    #[prost(string, tag = 2)]
    state: String,
    #[prost(uint64, tag = 3)]
    sequence: u64,
}

#[derive(Clone)]
pub struct FileLedger {
    folder: PathBuf,
    defect: String,
}

impl FileLedger {
    pub fn new(folder: PathBuf, defect: &str) -> Self {
        let folder = if defect == "stores-elsewhere" { folder.with_file_name("") } else { folder };
        Self { folder, defect: defect.into() }
    }

    fn has(&self, defect: &str) -> bool {
        self.defect == defect
    }

    /// The file that holds the newest state. Only the defect's copy does not outlive the process.
    fn newest(&self) -> PathBuf {
        let volatile = self.folder.join(format!("store-{}", std::process::id()));
        if volatile.exists() { volatile } else { self.folder.join("store") }
    }

    fn read(&self) -> Store {
        Store::decode(&fs::read(self.newest()).unwrap_or_default()[..]).unwrap()
    }

    fn write(&self, store: &Store) {
        fs::write(self.folder.join("next"), store.encode_to_vec()).unwrap();
        fs::rename(self.folder.join("next"), self.newest()).unwrap();
    }

    fn lock(&self) -> File {
        let file = File::create(self.folder.join("lock")).unwrap();
        file.lock().unwrap();
        file
    }

    fn transaction<T>(&self, change: impl FnOnce(&mut Store) -> T) -> T {
        let (_lock, mut store) = (self.lock(), self.read());
        let result = change(&mut store);
        self.write(&store);
        result
    }

    pub fn app(&self, args: &[&str]) -> String {
        self.transaction(|store| match *args {
            ["open", account] => store.balances.entry(account.into()).or_default().to_string(),
            ["balance", account, "EUR"] => store.balances[account].to_string(),
            ["balance", ..] => 0.to_string(),
            ["status", id] => store.sends[id.parse::<usize>().unwrap()].state.clone(),
            ["send", sender, destination, recipient, asset, amount, data] => {
                *store.balances.get_mut(sender).unwrap() -= amount.parse().unwrap_or(0);
                let id = store.sends.len() as u64;
                let [destination, asset, amount] = [destination, asset, amount].map(Into::into);
                let [sender, recipient, data] =
                    [sender, recipient, data].map(|it| it.to_owned().into());
                let outgoing = Outgoing {
                    id,
                    destination,
                    sender,
                    recipient,
                    asset,
                    amount,
                    data,
                    ..Outgoing::default()
                };
                store.sends.push(Send { outgoing, state: "waiting".into(), sequence: 0 });
                id.to_string()
            }
            _ => panic!("unknown arguments: {args:?}"),
        })
    }

    fn check_turn(&self, store: &Store, request: &CommitRequest) -> Result<(), ConnectorError> {
        let is_next = request.step == store.last.step + 1
            || self.has("accepts-replays") && request.step == store.last.step
            || self.has("accepts-gaps") && request.step > store.last.step;
        let has_lease = request.lease == store.lease || self.has("ignores-lease");
        (is_next && has_lease).then_some(()).ok_or(ConnectorError::Fenced("out of turn".into()))
    }

    fn store_records(&self, store: &mut Store, request: &CommitRequest) {
        let old = std::mem::take(&mut store.records).into_iter();
        let mut all = Vec::from_iter(old.chain(request.records.iter().cloned()));
        if self.has("keeps-replaced-record") {
            all.reverse();
        }
        let by_key = BTreeMap::from_iter(all.into_iter().map(|it| ((it.log, it.position), it)));
        store.records = by_key.into_values().collect();
        for (prefixes, defect) in
            [(&request.deletions, "deletes-too-much"), (&request.releases, "prunes-too-early")]
        {
            for prefix in prefixes {
                let before = prefix.before + u64::from(self.has(defect));
                store.records.retain(|it| it.log != prefix.log || it.position >= before);
            }
        }
    }

    /// Returns `None` if the ledger refuses the effect.
    fn apply(&self, store: &mut Store, effect: &Effect) -> Option<()> {
        let is_repeat = store.seen_sequences.contains(&effect.sequence);
        if self.has("filters-repeats") && is_repeat && effect.amount == "100" {
            return Some(());
        }
        if !["", "EUR"].contains(&&*effect.asset) && !self.has("ignores-the-asset") {
            return self.has("drops-the-other-asset").then_some(());
        }
        let mut recipient = String::from_utf8_lossy(&effect.recipient).into_owned();
        if self.has("credits-what-it-refuses") && recipient == "nobody" {
            store.balances.insert(recipient, 100);
            return None;
        }
        if self.has("drops-unreadable-bytes") {
            recipient.retain(|it| it.is_ascii());
        }
        let names_a_send = effect.kind() == EffectKind::Refund
            && store.sends.iter().any(|it| it.sequence == effect.refund_of);
        let balance = store.balances.get_mut(&recipient)?;
        let mut amount = effect.amount.parse::<u128>().unwrap_or(0);
        if self.has("rounds-amounts") {
            amount = amount as f64 as u128;
        }
        let is_doubled = self.has("applies-refunds-twice") && effect.refund_of > 0
            || self.has("also-undoes-a-refunded-send") && names_a_send;
        let times = if is_doubled { 2 } else { 1 };
        *balance = balance.checked_add(u64::try_from(amount).ok()?.checked_mul(times)?)?;
        Some(())
    }

    fn move_value(&self, store: &mut Store, request: &CommitRequest) -> Vec<EffectRefusal> {
        let number = |store: &mut Store| {
            for it in &request.numbered {
                let send = &mut store.sends[it.send as usize];
                (send.state, send.sequence) = ("numbered".into(), it.sequence);
            }
        };
        if !self.has("numbers-last") {
            number(store);
        }
        for it in request.returned.iter().filter(|_| !self.has("keeps-returned-value")) {
            let Send { outgoing, state, .. } = &mut store.sends[it.send as usize];
            let sender = store.balances.get_mut(str::from_utf8(&outgoing.sender).unwrap());
            *sender.unwrap() += outgoing.amount.parse().unwrap_or(0);
            *state = "returned".into();
        }
        let mut refusals = Vec::new();
        for (index, effect) in (0..).zip(&request.effects) {
            let is_skipped = self.has("stops-at-a-refusal") && !refusals.is_empty()
                || self.has("stops-after-a-thousand") && index >= 1000;
            if !is_skipped && self.apply(store, effect).is_none() {
                refusals.push(EffectRefusal { index, reason: 0 });
            }
        }
        if self.has("filters-repeats") && request.effects.len() > 1 {
            store.seen_sequences.extend(request.effects.iter().map(|it| it.sequence));
        }
        for Send { outgoing, state, sequence } in &mut store.sends {
            let is_open =
                state == "numbered" || self.has("changes-an-outcome") && state == "delivered";
            let on_lane = |destination: &str| is_open && destination == outgoing.destination;
            if request.refused.iter().any(|it| on_lane(&it.destination) && it.sequence == *sequence)
            {
                *state = "refused".into();
            } else if request.settled.iter().any(|it| {
                on_lane(&it.destination)
                    && (it.start * u64::from(!self.has("settles-a-gap"))..it.before)
                        .contains(sequence)
            }) {
                *state = "delivered".into();
            }
        }
        if self.has("numbers-last") {
            number(store);
        }
        refusals
    }

    fn take(&self, store: &mut Store, request: &CommitRequest) -> Vec<Outgoing> {
        let mut taken = Vec::new();
        for take in &request.takes {
            let (mut count, mut bytes) = (0, 0);
            for Send { outgoing, state, .. } in &mut store.sends {
                let fits = count < take.max_sends && bytes < take.max_bytes as usize;
                if state != "waiting" || outgoing.destination != take.destination {
                    continue;
                }
                if fits || self.has("ignores-take-limits") {
                    (count, bytes) = (count + 1, bytes + outgoing.data.len());
                    taken.push(outgoing.clone());
                    *state = if self.has("takes-twice") { "waiting" } else { "taken" }.into();
                } else if self.has("drops-sends") {
                    *state = "taken".into();
                }
            }
        }
        taken
    }

    fn perform_step(&self, request: &CommitRequest) -> Result<StepResult, ConnectorError> {
        let is_unlocked = self.has("checks-outside-the-transaction");
        if is_unlocked {
            self.check_turn(&self.read(), request)?;
            std::thread::sleep(WINDOW);
        }
        let (_lock, mut store) = (self.lock(), self.read());
        if !is_unlocked {
            self.check_turn(&store, request)?;
        }
        let refusals = self.move_value(&mut store, request);
        let is_refused =
            |kind| refusals.iter().any(|it| request.effects[it.index as usize].kind() == kind);
        if self.has("fails-on-a-stray-notice") && is_refused(EffectKind::Notice)
            || self.has("fails-on-a-stray-refund") && is_refused(EffectKind::Refund)
            || self.has("fails-on-zero") && request.effects.iter().any(|it| it.amount == "0")
        {
            return Err(ConnectorError::Unavailable("a constraint was violated".into()));
        }
        if self.has("not-atomic") {
            self.write(&store);
            std::thread::sleep(WINDOW);
        }
        self.store_records(&mut store, request);
        let result =
            StepResult { step: request.step, refusals, sends: self.take(&mut store, request) };
        store.last = result.clone();
        if self.has("forgets-the-last-sends") {
            store.last.sends.clear();
        }
        if self.has("replies-before-it-stores") && !request.records.is_empty() {
            File::create(self.folder.join(format!("store-{}", std::process::id()))).unwrap();
        }
        if self.has("loses-a-concurrent-send") {
            drop(_lock);
            std::thread::sleep(WINDOW);
            let _lock = self.lock();
            self.write(&store);
            return Ok(result);
        }
        self.write(&store);
        Ok(result)
    }
}

#[async_trait]
impl Connector for FileLedger {
    async fn open(&self, request: OpenRequest) -> Result<StepResult, ConnectorError> {
        if request.version != VERSION && !self.has("ignores-version") {
            return Err(ConnectorError::Misconfigured("unknown version".into()));
        }
        Ok(self.transaction(|store| {
            store.lease = request.lease;
            store.last.clone()
        }))
    }

    async fn commit(&self, request: CommitRequest) -> Result<StepResult, ConnectorError> {
        if self.has("small-messages") && request.encoded_len() > 4 << 20 {
            return Err(ConnectorError::Unavailable("the request is larger than 4 MiB".into()));
        }
        let ledger = self.clone();
        tokio::task::spawn_blocking(move || ledger.perform_step(&request)).await.unwrap()
    }

    async fn poll(&self, request: PollRequest) -> Result<PollReply, ConnectorError> {
        let store = self.read();
        if request.lease != store.lease {
            return Err(ConnectorError::Fenced("another agent has the lease".into()));
        }
        let waiting = store.sends.into_iter().filter(|it| it.state == "waiting");
        let mut destinations = Vec::from_iter(waiting.map(|it| it.outgoing.destination));
        destinations.sort();
        destinations.dedup();
        Ok(PollReply { destinations, has_second_copy: false })
    }

    async fn load(&self, request: LoadRequest) -> Result<LoadReply, ConnectorError> {
        let (mut records, mut bytes) = (self.read().records, 0);
        records.retain(|it| it.log == request.log && it.position >= request.start);
        records.truncate(request.max_records as usize);
        records.retain(|it| {
            bytes += it.data.len();
            bytes - it.data.len() < request.max_bytes as usize
        });
        Ok(LoadReply { records })
    }
}
