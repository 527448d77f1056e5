//! Measures the connector's step on a local server, with no network and no cryptography.
//!
//! `step_time RATE SECONDS [long-reader]` pays at `RATE` a second from 333,334 accounts, and steps
//! every 5 ms. Each step numbers and settles earlier sends, and applies one credit for each of them.

use std::time::{Duration, Instant};

use tidewater_connector::api::{
    AssetInfo, CommitRequest, Connector, Effect, LedgerInfo, Numbered, OpenRequest, Outgoing,
    Record, Settled, Take, VERSION,
};
use tidewater_postgres::{LocalServer, Login, PostgresConnector, tokio_postgres::Client};

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

const ACCOUNTS: u32 = 333_334;
const LANES: usize = 5;
const WRITERS: u32 = 4;
const INTERVAL: Duration = Duration::from_millis(5);

#[tokio::main(worker_threads = 2)]
async fn main() -> Result {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [rate, seconds, options @ ..] = &arguments[..] else {
        return Err("usage: step_time RATE SECONDS [long-reader]".into());
    };
    let (rate, seconds): (u32, u64) = (rate.parse()?, seconds.parse()?);
    let directory = tempfile::tempdir()?;
    let address = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?;
    let server = LocalServer::create(directory.path(), address)?;
    let _process = server.start()?;
    server.set_up().await?;
    let owner = server.connect(Login::Owner).await?;
    let started = Instant::now();
    let accounts = format!("array(select g::text from generate_series(0, {ACCOUNTS} - 1) g)");
    owner.batch_execute(&format!("select ledger.deposit({accounts}, 'EUR', 1000)")).await?;
    println!("funded {ACCOUNTS} accounts in {:.1?}", started.elapsed());

    let connector = PostgresConnector::new(server.database(Login::Agent)?);
    connector.open(OpenRequest { version: VERSION, lease: 1, ledger: "here".into() }).await?;
    let ledgers =
        (0..LANES).map(|it| LedgerInfo { name: format!("l{it}"), max_data: 99 }).collect();
    let assets = vec![AssetInfo { name: "EUR".into(), decimals: 2, home: "here".into() }];
    connector
        .commit(CommitRequest { lease: 1, step: 1, ledgers, assets, ..Default::default() })
        .await?;
    let reader = server.connect(Login::App).await?;
    if !options.is_empty() {
        reader
            .batch_execute("begin isolation level repeatable read; select from tidewater.sends")
            .await?;
    }
    for writer in 0..WRITERS {
        tokio::spawn(pay(server.connect(Login::App).await?, writer, rate / WRITERS));
    }

    let (mut step, mut sends, mut sizes) = (1, Vec::new(), [0; LANES]);
    let mut ticks = tokio::time::interval(INTERVAL);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    for period in 1..=seconds / 10 {
        let (end, mut times, mut sent) = (Instant::now() + Duration::from_secs(10), Vec::new(), 0);
        while Instant::now() < end {
            ticks.tick().await;
            step += 1;
            let started = Instant::now();
            sends = connector.commit(request(step, &sends, &mut sizes)?).await?.sends;
            times.push(started.elapsed());
            sent += sends.len();
        }
        times.sort();
        let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
        let (rate, steps) = (sent / 10, times.len() / 10);
        println!("to {period}0 s: {rate} sends/s, {steps} steps/s, p50 {p50:.2?}, p99 {p99:.2?}");
    }
    let tables = "select format('%s: %s, %s live, %s dead, %s vacuums', relname,
                         pg_size_pretty(pg_total_relation_size(relid)), n_live_tup, n_dead_tup, autovacuum_count)
                  from pg_stat_user_tables where n_tup_ins > 100 order by relname";
    for row in owner.query(tables, &[]).await? {
        println!("{}", row.get::<_, &str>(0));
    }
    Ok(())
}

/// Builds the step that follows one which took `sends`.
fn request(step: u64, sends: &[Outgoing], sizes: &mut [u64; LANES]) -> Result<CommitRequest> {
    let mut request = CommitRequest { lease: 1, step, ..Default::default() };
    for lane in 0..LANES {
        let destination = format!("l{lane}");
        request.takes.push(Take { destination, max_sends: 1000, max_bytes: 1 << 20 });
    }
    let starts = *sizes;
    for send in sends {
        let size = &mut sizes[send.destination[1..].parse::<usize>()?];
        let (destination, sequence) =
            (send.destination.clone(), std::mem::replace(size, *size + 1));
        request.numbered.push(Numbered { send: send.id, destination, sequence });
        request.effects.push(Effect {
            source: send.destination.clone(),
            recipient: send.recipient.clone(),
            asset: send.asset.clone(),
            amount: send.amount.clone(),
            sequence,
            ..Default::default()
        });
    }
    for (lane, (start, before)) in starts.into_iter().zip(*sizes).enumerate() {
        request.settled.push(Settled { destination: format!("l{lane}"), start, before });
    }
    request.records.push(Record {
        log: 0,
        position: step,
        data: vec![7; 1500 + 100 * sends.len()].into(),
    });
    Ok(request)
}

/// Makes the payments that are due, every 5 ms in one transaction, from this writer's own accounts.
async fn pay(client: Client, writer: u32, rate: u32) -> Result {
    let statement = format!(
        "select count(id) from ledger.pay_many(array(select tidewater.request(
             g::text, (floor(random() * ({ACCOUNTS} / {WRITERS})) * {WRITERS} + {writer})::text,
             'l' || g % {LANES}, floor(random() * {ACCOUNTS})::text, 'EUR', 0.01)
         from generate_series($1::int8, $2::int8 - 1) g))"
    );
    let (statement, started, mut done) = (client.prepare(&statement).await?, Instant::now(), 0);
    loop {
        tokio::time::sleep(INTERVAL).await;
        let due = ((started.elapsed().as_secs_f64() * f64::from(rate)) as i64).min(done + 500);
        client.execute(&statement, &[&done, &due]).await?;
        done = due;
    }
}
