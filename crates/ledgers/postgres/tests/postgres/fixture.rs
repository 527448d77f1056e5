//! A server with the example ledger, and a driver that makes the agent's calls.

use std::time::{Duration, Instant};

use tempfile::TempDir;
use tidewater_connector::api::{
    AssetInfo, CommitRequest, Connector, ConnectorError, Effect, LedgerInfo, OpenRequest, Outgoing,
    PollRequest, StepResult, Take, VERSION,
};
use tidewater_postgres::{
    Database, LocalServer, Login, PostgresConnector, RunningServer,
    tokio_postgres::{Client, SimpleQueryMessage},
};

use crate::standby::free_address;

/// The ledger `london`, in which `alice` and `bob` each have 1,000 EUR.
pub struct Ledger {
    pub process: Option<RunningServer>,
    pub server: LocalServer,
    pub owner: Client,
    pub app: Client,
    pub agent: Agent,
    pub directory: TempDir,
}

impl Ledger {
    pub async fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let server = LocalServer::create(directory.path(), free_address()).unwrap();
        let process = Some(server.start().unwrap());
        server.set_up().await.unwrap();
        let owner = server.connect(Login::Owner).await.unwrap();
        run(&owner, "select ledger.deposit('{alice,bob}', 'EUR', 1000)").await;
        let app = server.connect(Login::App).await.unwrap();
        let mut agent = Agent::new(server.database(Login::Agent).unwrap());
        agent.open().await.unwrap();
        let ledger = |name: &str| LedgerInfo { name: name.into(), max_data: 1000 };
        let asset =
            |name: &str, decimals| AssetInfo { name: name.into(), decimals, home: "paris".into() };
        let (ledgers, assets) =
            (vec![ledger("paris"), ledger("tokyo")], vec![asset("EUR", 2), asset("JPY", 0)]);
        agent.step(CommitRequest { ledgers, assets, ..Default::default() }).await;
        Self { process, server, owner, app, agent, directory }
    }

    pub async fn connect(&self, login: Login) -> Client {
        self.server.connect(login).await.unwrap()
    }

    pub async fn balance(&self, account: &str) -> String {
        let filter = format!("account = '{account}' and asset = 'EUR'");
        run(&self.app, &format!("select round(balance, 2) from ledger.balances where {filter}"))
            .await
    }
}

/// A connector, with the lease and the step that an agent would remember.
pub struct Agent {
    pub connector: PostgresConnector,
    pub lease: u64,
    pub step: u64,
    /// The last step whose commit has returned, which an agent may sign before it is shown.
    pub committed: u64,
}

impl Agent {
    pub fn new(database: Database) -> Self {
        Self { connector: PostgresConnector::new(database), lease: 0, step: 0, committed: 0 }
    }

    pub async fn open(&mut self) -> Result<StepResult, ConnectorError> {
        self.lease = rand::random_range(1..1 << 63);
        let request = OpenRequest { version: VERSION, lease: self.lease, ledger: "london".into() };
        let result = self.connector.open(request).await?;
        self.show(result.step).await.map(|()| result)
    }

    pub async fn try_step(&mut self, request: CommitRequest) -> Result<StepResult, ConnectorError> {
        let request = CommitRequest { lease: self.lease, step: self.step + 1, ..request };
        let result = self.connector.commit(request).await?;
        self.committed = result.step;
        self.show(result.step).await.map(|()| result)
    }

    /// A step counts as confirmed only once this succeeds, since its caller gets no result otherwise.
    pub async fn show(&mut self, step: u64) -> Result<(), ConnectorError> {
        self.connector.show(step).await?;
        self.step = step;
        Ok(())
    }

    pub async fn step(&mut self, request: CommitRequest) -> StepResult {
        self.try_step(request).await.unwrap()
    }

    /// Takes up to `max_sends` of the sends to `paris`.
    pub async fn take(&mut self, max_sends: u32) -> Vec<Outgoing> {
        self.step(taking(max_sends)).await.sends
    }

    pub async fn poll(&self) -> Result<Vec<String>, ConnectorError> {
        Ok(self
            .connector
            .poll(PollRequest { lease: self.lease, is_restoring: false })
            .await?
            .destinations)
    }
}

/// A step that takes up to `max_sends` of the sends to `paris`.
pub fn taking(max_sends: u32) -> CommitRequest {
    let take = Take { destination: "paris".into(), max_sends, max_bytes: 1 << 20 };
    CommitRequest { takes: vec![take], ..Default::default() }
}

pub fn applying(effects: impl IntoIterator<Item = Effect>) -> CommitRequest {
    CommitRequest { effects: effects.into_iter().collect(), ..Default::default() }
}

/// A transfer of euro cents from `paris`.
pub fn transfer(sequence: u64, recipient: impl AsRef<[u8]>, cents: u128) -> Effect {
    Effect {
        source: "paris".into(),
        sequence,
        sender: b"carol".to_vec().into(),
        recipient: recipient.as_ref().to_vec().into(),
        asset: "EUR".into(),
        amount: cents.to_string(),
        ..Default::default()
    }
}

/// The statement that pays `carol` in `paris`, with the key as the payment's reference.
pub fn pay(key: impl std::fmt::Display, sender: &str, euros: &str) -> String {
    format!("select ledger.pay('{key}', '{sender}', 'paris', 'carol', 'EUR', {euros}, '{key}')")
}

/// The same payment as a row of a set.
pub fn request(key: impl std::fmt::Display, sender: &str, euros: &str) -> String {
    pay(key, sender, euros).replace("select ledger.pay", "tidewater.request")
}

pub fn pay_many(requests: impl IntoIterator<Item = String>) -> String {
    format!("select * from ledger.pay_many(array[{}])", Vec::from_iter(requests).join(", "))
}

pub fn references(sends: &[Outgoing]) -> Vec<String> {
    sends.iter().map(|send| String::from_utf8_lossy(&send.data).into()).collect()
}

/// Runs SQL, and returns its rows as `psql --no-align` prints them, or its error's message.
pub async fn try_run(client: &Client, sql: &str) -> Result<String, String> {
    let messages = client.simple_query(sql).await.map_err(|error| {
        error.as_db_error().map_or(error.to_string(), |error| error.message().into())
    })?;
    let line = |message: &SimpleQueryMessage| {
        let SimpleQueryMessage::Row(row) = message else { return None };
        Some(Vec::from_iter((0..row.len()).map(|it| row.get(it).unwrap_or_default())).join("|"))
    };
    Ok(Vec::from_iter(messages.iter().filter_map(line)).join("\n"))
}

pub async fn run(client: &Client, sql: &str) -> String {
    try_run(client, sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"))
}

/// Asserts that SQL fails with a message that contains `expected`.
pub async fn assert_fails(client: &Client, sql: &str, expected: &str) {
    let result = try_run(client, sql).await;
    assert!(result.as_ref().is_err_and(|it| it.contains(expected)), "{sql}: {result:?}");
}

/// Waits until a query returns true.
pub async fn wait_until(client: &Client, query: &str) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while run(client, query).await != "t" {
        assert!(Instant::now() < deadline, "timed out: {query}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
