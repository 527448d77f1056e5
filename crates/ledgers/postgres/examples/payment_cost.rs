//! Measures the server's processor time for each part of a payment, beside a plain debit with an outbox row.
//!
//! `payment_cost ROUNDS EARLIER_SENDS` first makes and settles the earlier sends. Then the parts take
//! turns, so that they share the machine's noise. Keys are random, and accounts follow Zipf's law.

use std::collections::BTreeMap;

use tidewater_connector::api::{
    AssetInfo, CommitRequest, Connector, Effect, LedgerInfo, Numbered, OpenRequest, Outgoing,
    Record, Settled, Take, VERSION,
};
use tidewater_postgres::tokio_postgres::{Client, Statement};
use tidewater_postgres::{LocalServer, Login, PostgresConnector};

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error>>;

const ACCOUNTS: u64 = 333_334;
const LANES: usize = 5;
const SINGLES: usize = 200;
const SET: usize = 50;
/// The payments of a round: the single ones, and as many in each of the two kinds of set.
const ROUND: usize = SINGLES + 2 * 80 * SET;
/// What the agent stores of each message, at each end.
const RECORD_BYTES: usize = 150;

const FLOOR_TABLES: &str = r#"
    create table public.accounts (address text collate "C" primary key, balance numeric) with (fillfactor = 80);
    insert into public.accounts select address, 1e9 from ledger_private.accounts;
    create table public.outbox (id bigint generated always as identity primary key, key text collate "C",
        sender text collate "C", destination text, recipient text, asset text, amount numeric, reference text,
        unique (sender, key));
    grant all on public.accounts, public.outbox to ledger_app"#;
const FLOOR: &str = "
    with debited as (update public.accounts set balance = balance - 0.01 where address = $2 and balance >= 0.01 returning address)
    insert into public.outbox (key, sender, destination, recipient, asset, amount, reference)
    select $1, address, 'l0', $3, 'EUR', 0.01, $1 from debited returning id";
const PAY: &str = "select ledger.pay($1, $2, 'l0', $3, 'EUR', 0.01, $1)";
const PAY_MANY: &str = "select id from ledger.pay_many(array(
    select tidewater.request(key, sender, 'l' || n % 5, recipient, 'EUR', 0.01, key)
    from unnest($1::text[], $2::text[], $3::text[]) with ordinality given (key, sender, recipient, n)))";

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [rounds, earlier] = &arguments[..] else {
        return Err("usage: payment_cost ROUNDS EARLIER_SENDS".into());
    };
    let (rounds, earlier): (usize, usize) = (rounds.parse()?, earlier.parse()?);
    let directory = tempfile::tempdir()?;
    let address = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?;
    let server = LocalServer::create(directory.path(), address)?;
    let _process = server.start()?;
    server.set_up().await?;
    let superuser = server.connect(Login::Superuser).await?;
    superuser.batch_execute("alter database ledger set jit = on").await?;
    let (owner, app) = (server.connect(Login::Owner).await?, server.connect(Login::App).await?);
    // Every account has paid before.
    let accounts = format!(
        "select ledger.deposit(array(select generate_series(1, {ACCOUNTS})::text), 'EUR', 1e9);
         insert into ledger_private.totals select address, 'EUR', 0, 1e9 from ledger_private.accounts"
    );
    owner.batch_execute(&format!("{accounts}; {FLOOR_TABLES}")).await?;
    let mut agent = Agent::open(&server).await?;
    for _ in 0..earlier / 10_000 {
        pay_sets(&app, 1, 10_000, false).await?;
        let sends = agent.settle().await?;
        agent.deliver(&sends).await?;
    }
    let history =
        "insert into public.outbox (key, sender) select key, sender from tidewater_private.sends";
    owner.batch_execute(history).await?;
    owner.batch_execute("vacuum analyze").await?;

    let backends = "select array_agg(pid) from pg_stat_activity where datname = 'ledger' and usename is not null";
    let mut meter =
        Meter { pids: superuser.query_one(backends, &[]).await?.get(0), costs: BTreeMap::new() };
    let (floor, pay) = (app.prepare(FLOOR).await?, app.prepare(PAY).await?);
    for _ in 0..rounds {
        meter.measure("1. a plain debit and outbox row", SINGLES, pay_singly(&app, &floor)).await?;
        meter.measure("2. pay", SINGLES, pay_singly(&app, &pay)).await?;
        meter.measure("3. pay_many, one sender", 80 * SET, pay_sets(&app, 80, SET, true)).await?;
        meter.measure("4. pay_many, any senders", 80 * SET, pay_sets(&app, 80, SET, false)).await?;
        let sends =
            meter.measure("5. taking, numbering and settling", ROUND, agent.settle()).await?;
        assert_eq!(sends.len(), ROUND);
        meter.measure("6. delivery", ROUND, agent.deliver(&sends)).await?;
    }
    meter.print();
    Ok(())
}

fn key() -> String {
    format!("{:032x}", rand::random::<u128>())
}

fn account() -> String {
    (1 + (ACCOUNTS as f64).powf(rand::random()) as u64 * 7919 % ACCOUNTS).to_string()
}

async fn pay_singly(app: &Client, statement: &Statement) -> Result {
    for _ in 0..SINGLES {
        app.query_one(statement, &[&key(), &account(), &account()]).await?;
    }
    Ok(())
}

async fn pay_sets(app: &Client, count: usize, size: usize, has_one_sender: bool) -> Result {
    let (statement, list) = (app.prepare(PAY_MANY).await?, |item: fn() -> String| {
        Vec::from_iter((0..size).map(|_| item()))
    });
    for _ in 0..count {
        let senders = if has_one_sender { vec![account(); size] } else { list(account) };
        for row in app.query(&statement, &[&list(key), &senders, &list(account)]).await? {
            row.try_get::<_, i64>("id")?;
        }
    }
    Ok(())
}

/// Makes the agent's calls, with no network and no cryptography.
struct Agent {
    connector: PostgresConnector,
    step: u64,
    sizes: [u64; LANES],
}

impl Agent {
    async fn open(server: &LocalServer) -> Result<Self> {
        let connector = PostgresConnector::new(server.database(Login::Agent)?);
        connector.open(OpenRequest { version: VERSION, lease: 1, ledger: "here".into() }).await?;
        let ledgers =
            (0..LANES).map(|it| LedgerInfo { name: format!("l{it}"), max_data: 99 }).collect();
        let assets = vec![AssetInfo { name: "EUR".into(), decimals: 2, home: "here".into() }];
        let mut agent = Self { connector, step: 0, sizes: [0; LANES] };
        agent.step(0, CommitRequest { ledgers, assets, ..Default::default() }).await?;
        Ok(agent)
    }

    async fn step(&mut self, messages: usize, request: CommitRequest) -> Result<Vec<Outgoing>> {
        self.step += 1;
        let data = vec![7; RECORD_BYTES * messages].into();
        let records = vec![Record { log: 0, position: self.step, data }];
        Ok(self
            .connector
            .commit(CommitRequest { lease: 1, step: self.step, records, ..request })
            .await?
            .sends)
    }

    /// Takes every waiting send, numbers it and reports it as delivered.
    async fn settle(&mut self) -> Result<Vec<Outgoing>> {
        let take =
            |lane| Take { destination: format!("l{lane}"), max_sends: 16_384, max_bytes: 1 << 20 };
        let sends = self
            .step(0, CommitRequest { takes: (0..LANES).map(take).collect(), ..Default::default() })
            .await?;
        let mut request = CommitRequest::default();
        for (lane, size) in self.sizes.iter_mut().enumerate() {
            let (destination, start) = (format!("l{lane}"), *size);
            for send in sends.iter().filter(|it| it.destination == destination) {
                request.numbered.push(Numbered {
                    send: send.id,
                    destination: destination.clone(),
                    sequence: *size,
                });
                *size += 1;
            }
            request.settled.push(Settled { destination, start, before: *size });
        }
        self.step(sends.len(), request).await?;
        Ok(sends)
    }

    /// Applies one credit for each send.
    async fn deliver(&mut self, sends: &[Outgoing]) -> Result {
        let effect = |send: &Outgoing| {
            let Outgoing { id, destination, sender, recipient, asset, amount, data, .. } =
                send.clone();
            Effect {
                source: destination,
                sequence: id,
                sender,
                recipient,
                asset,
                amount,
                data,
                ..Default::default()
            }
        };
        let effects = sends.iter().map(effect).collect();
        self.step(sends.len(), CommitRequest { effects, ..Default::default() }).await.map(drop)
    }
}

/// The backends' microseconds for one payment, by part and round.
struct Meter {
    pids: Vec<i32>,
    costs: BTreeMap<&'static str, Vec<f64>>,
}

impl Meter {
    fn used_ns(&self) -> Result<f64> {
        let of_process = |pid| {
            let statistics = std::fs::read_to_string(format!("/proc/{pid}/schedstat"))?;
            Ok(statistics.split(' ').next().unwrap_or_default().parse::<f64>()?)
        };
        self.pids.iter().map(of_process).sum()
    }

    async fn measure<T>(
        &mut self,
        part: &'static str,
        payments: usize,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (before, result) = (self.used_ns()?, work.await?);
        let cost = (self.used_ns()? - before) / 1e3 / payments as f64;
        self.costs.entry(part).or_default().push(cost);
        Ok(result)
    }

    fn print(self) {
        let mut floor = None;
        for (part, mut costs) in self.costs {
            costs.sort_by(f64::total_cmp);
            let [low, median, high] = [1, 2, 3].map(|quarter| costs[costs.len() * quarter / 4]);
            let ratio = median / *floor.get_or_insert(median);
            println!(
                "{part:34} {median:6.1} µs, quartiles {low:.1} to {high:.1}, {ratio:.2} of the first"
            );
        }
    }
}
