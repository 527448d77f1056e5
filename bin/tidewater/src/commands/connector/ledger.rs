//! The ledger under test, as an agent and an application see it. It is `london`, in a network with
//! `paris` and `tokyo`, whose assets are EUR and JPY.

use std::fmt::Debug;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use tidewater_connector::api::{
    AssetInfo, CommitRequest, Connector, ConnectorError, Effect, LedgerInfo, LoadRequest,
    OpenRequest, PollRequest, Record, StepResult, Take, VERSION, socket,
};
use tokio::time::{sleep, timeout};

use super::process::{POLL_INTERVAL, Process, TIMEOUT};

/// The balance of each check's account when the check begins.
pub const OPENING: u128 = 100_000;
/// The largest `uint64` in the interface.
pub const MAX: u64 = i64::MAX as u64;

pub struct Ledger {
    pub process: Process,
    pub connector: Box<dyn Connector>,
    pub lease: u64,
    /// The number of the last step that is known to be committed.
    pub step: u64,
    /// The current check's account.
    pub account: String,
    /// The first of the current check's ten logs.
    pub log: u32,
}

/// What a step can change, as far as the current check's account and first log show it.
#[derive(Debug, PartialEq)]
pub struct State {
    pub balance: u128,
    pub records: Vec<Record>,
    pub has_waiting_send: bool,
}

impl Ledger {
    /// Starts the connector on an empty folder.
    pub async fn create(process: Process) -> Result<Self> {
        let connector = Box::new(socket::connect(process.socket()));
        let mut ledger = Self { process, connector, lease: 0, step: 0, account: "".into(), log: 0 };
        expect("the first Open's result", ledger.open().await?, StepResult::default())?;
        Ok(ledger)
    }

    /// Takes the lease and whatever an earlier check left waiting, and opens and funds an account.
    pub async fn begin_check(&mut self, name: &str) -> Result<()> {
        (self.account, self.log) = (name.into(), self.log + 10);
        self.open().await?;
        self.process.app(&["open", name]).await?;
        let (effects, takes) = (vec![self.credit(OPENING)], vec![take("paris"), take("tokyo")]);
        let other = |name: &str| LedgerInfo { name: name.into(), max_data: 4096 };
        let ledgers = vec![other("paris"), other("tokyo")];
        let asset =
            |name: &str, decimals| AssetInfo { name: name.into(), decimals, home: "paris".into() };
        let assets = vec![asset("EUR", 2), asset("JPY", 0)];
        self.step(CommitRequest { ledgers, assets, effects, takes, ..Default::default() }).await?;
        expect("the balance after a first transfer", self.balance().await?, OPENING)
    }

    /// Starts the connector if it is down, and takes a new lease as soon as it answers.
    pub async fn open(&mut self) -> Result<StepResult> {
        let began = Instant::now();
        self.lease = rand::random_range(1..=MAX);
        loop {
            self.process.ensure_running()?;
            match call(self.connector.open(self.open_request(self.lease))).await {
                Err(ConnectorError::Unavailable(_)) if began.elapsed() < TIMEOUT => {}
                result => {
                    return result.inspect(|it| self.step = it.step).context("Open failed");
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    pub fn open_request(&self, lease: u64) -> OpenRequest {
        OpenRequest { version: VERSION, lease, ledger: "london".into() }
    }

    pub async fn restart(&mut self) -> Result<StepResult> {
        self.process.kill();
        self.open().await
    }

    /// Gives a request the current lease and the next step's number.
    pub fn next(&self, request: CommitRequest) -> CommitRequest {
        CommitRequest { lease: self.lease, step: self.step + 1, ..request }
    }

    /// Commits the next step, which must succeed.
    pub async fn step(&mut self, request: CommitRequest) -> Result<StepResult> {
        let result = call(self.connector.commit(self.next(request))).await;
        let result = result.context("a valid Commit failed")?;
        self.step += 1;
        expect("the step in Commit's reply", result.step, self.step)?;
        Ok(result)
    }

    /// A step that changes every part of [`State`]: it credits 1 for each of `count` records.
    pub fn busy_step(&self, count: u64) -> CommitRequest {
        let first = (self.step + 1) * 1000;
        let record = |at: u64| record(self.log, first + at, at.to_be_bytes().repeat(32));
        let (records, takes) = ((0..count).map(record).collect(), vec![take("paris")]);
        let effects = (0..count).map(|at| Effect { sequence: first + at, ..self.credit(1) });
        let effects = effects.collect();
        self.next(CommitRequest { records, effects, takes, ..Default::default() })
    }

    /// A transfer from `paris` to the current check's account.
    pub fn credit(&self, amount: u128) -> Effect {
        Effect {
            source: "paris".into(),
            sequence: self.step,
            sender: b"carol".to_vec().into(),
            recipient: self.account.clone().into(),
            asset: "EUR".into(),
            amount: amount.to_string(),
            ..Default::default()
        }
    }

    pub async fn poll(&self) -> Result<Vec<String>> {
        let reply =
            call(self.connector.poll(PollRequest { lease: self.lease, is_restoring: false })).await;
        let mut destinations = reply.context("Poll failed")?.destinations;
        destinations.sort();
        Ok(destinations)
    }

    pub async fn load(&self, request: LoadRequest) -> Result<Vec<Record>> {
        Ok(call(self.connector.load(request)).await.context("Load failed")?.records)
    }

    /// Reads a whole log.
    pub async fn records(&self, log: u32) -> Result<Vec<Record>> {
        let (mut records, mut start) = (Vec::new(), 0);
        while start <= MAX {
            let page = LoadRequest { log, start, max_records: 1000, max_bytes: 128 << 20 };
            let page = self.load(page).await?;
            let Some(last) = page.last() else { break };
            ensure!(last.position >= start, "Load returned a record before `start`");
            start = last.position.saturating_add(1);
            records.extend(page);
        }
        Ok(records)
    }

    pub async fn balance(&self) -> Result<u128> {
        self.balance_of(&self.account, "EUR").await
    }

    pub async fn balance_of(&self, account: &str, asset: &str) -> Result<u128> {
        let text = self.process.app(&["balance", account, asset]).await?;
        text.parse().with_context(|| format!("the application printed the balance {text:?}"))
    }

    /// Has the application pay `carol`, or send her a notice if `amount` is 0. Returns the send's id.
    pub async fn send(&self, destination: &str, amount: u128, data: &str) -> Result<u64> {
        let (asset, amount) =
            if amount > 0 { ("EUR", amount.to_string()) } else { ("", "".into()) };
        let args = ["send", &self.account, destination, "carol", asset, &amount, data];
        let text = self.process.app(&args).await?;
        text.parse().with_context(|| format!("the application printed the send's id {text:?}"))
    }

    pub async fn state(&self) -> Result<State> {
        let (balance, records) = (self.balance().await?, self.records(self.log).await?);
        Ok(State { balance, records, has_waiting_send: !self.poll().await?.is_empty() })
    }

    /// Fails unless the ledger is in the state `expected`. `when` says what has just happened.
    pub async fn expect_state(&self, when: &str, expected: &State) -> Result<()> {
        let State { balance, records, has_waiting_send: waits } = self.state().await?;
        expect(&format!("{when}, the balance"), balance, expected.balance)?;
        expect(&format!("{when}, the number of records"), records.len(), expected.records.len())?;
        ensure!(records == expected.records, "{when}, the records differ");
        expect(&format!("{when}, whether a send waits"), waits, expected.has_waiting_send)
    }
}

impl State {
    /// Advances the state by a [`Ledger::busy_step`].
    pub fn apply(&mut self, step: &CommitRequest) {
        self.balance += step.effects.len() as u128;
        self.records.extend(step.records.iter().cloned());
        self.has_waiting_send = false;
    }
}

/// Gives up on a call after [`TIMEOUT`].
pub async fn call<T>(
    call: impl Future<Output = Result<T, ConnectorError>>,
) -> Result<T, ConnectorError> {
    let silence = || Err(ConnectorError::Unavailable("it did not reply".into()));
    timeout(TIMEOUT, call).await.unwrap_or_else(|_| silence())
}

pub fn expect<T: PartialEq + Debug>(what: &str, found: T, expected: T) -> Result<()> {
    let show = |value: T| format!("{:.400}", format!("{value:?}"));
    ensure!(found == expected, "{what}: expected {}, found {}", show(expected), show(found));
    Ok(())
}

pub fn expect_aborted<T>(what: &str, result: Result<T, ConnectorError>) -> Result<()> {
    match result {
        Err(ConnectorError::Fenced(_)) => Ok(()),
        Err(error) => bail!("{what} must fail with ABORTED, and not with: {error}"),
        Ok(_) => bail!("{what} succeeded, and must fail with ABORTED"),
    }
}

pub fn record(log: u32, position: u64, data: impl Into<Vec<u8>>) -> Record {
    Record { log, position, data: data.into().into() }
}

/// A request for all the sends to `destination`.
pub fn take(destination: &str) -> Take {
    Take { destination: destination.into(), max_sends: 1000, max_bytes: 1 << 20 }
}

pub fn taking(take: Take) -> CommitRequest {
    CommitRequest { takes: vec![take], ..Default::default() }
}

pub fn send_ids(result: &StepResult) -> Vec<u64> {
    result.sends.iter().map(|send| send.id).collect()
}
