//! Applications that pay both ways, record what they were told, and check it against the tables.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tidewater_postgres::{Database, Error, tokio_postgres::Client};
use tokio::{runtime::Runtime, task::JoinHandle};

use crate::driver::eventually;
use crate::rows;

const NAMES: [&str; 2] = ["london", "frankfurt"];
const WRITERS: usize = 4;
/// The sum of all EUR balances, in cents.
const TOTAL: &str =
    "select (sum(balance) * 100)::numeric(39) from ledger.balances where asset = 'EUR'";

/// Four writers on each database. One payment in ten goes to an account that does not exist.
pub struct Applications {
    runtime: Runtime,
    urls: [String; 2],
    opening_total: u128,
    is_stopping: Arc<AtomicBool>,
    /// For each ledger and writer, the confirmed payments, as `key|id`.
    writers: [Vec<JoinHandle<Vec<String>>>; 2],
}

impl Applications {
    pub fn start(urls: [String; 2]) -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let (runtime, is_stopping) = (runtime.unwrap(), Arc::<AtomicBool>::default());
        let opening_total = total(&urls);
        let writers = [0, 1].map(|ledger| {
            let database = Database::new(&urls[ledger]).unwrap();
            let write =
                |writer| write(database.clone(), NAMES[1 - ledger], writer, is_stopping.clone());
            Vec::from_iter((0..WRITERS).map(|writer| runtime.spawn(write(writer))))
        });
        Self { runtime, urls, opening_total, is_stopping, writers }
    }

    /// Waits until 100 more payments have ended on each ledger.
    pub fn await_progress(&self) {
        for url in &self.urls {
            let count = || rows(url, "select count(*) from tidewater.outcomes").parse::<u64>().ok();
            let mut first = None;
            eventually(|| count().is_some_and(|now| now >= *first.get_or_insert(now) + 100));
        }
    }

    /// Stops paying, and checks that every confirmed payment ended once, in order and truthfully.
    pub fn check(self) {
        self.is_stopping.store(true, Relaxed);
        let confirmed = self.writers.map(|writers| {
            self.runtime.block_on(futures::future::try_join_all(writers)).unwrap().concat()
        });
        let have_ended = "select bool_and(status in ('delivered', 'refused')) from tidewater.sends";
        eventually(|| self.urls.iter().all(|url| rows(url, have_ended) == "t"));
        for (ledger, confirmed) in confirmed.iter().enumerate() {
            let (source, destination) = (&self.urls[ledger], &self.urls[1 - ledger]);
            let stored = rows(source, "select key, id from tidewater.sends");
            assert!(
                BTreeSet::from_iter(stored.lines()) == confirmed.iter().map(|it| &**it).collect()
            );
            let sent = "select sequence, reference, amount, status = 'refused' from tidewater.sends
                        order by sequence";
            let received =
                "select sequence, reference, amount, refusal is not null from tidewater.received
                            where kind = 'transfer' order by step, index";
            assert!(rows(source, sent) == rows(destination, received), "from {}", NAMES[ledger]);
            let is_right = "select bool_and((status = 'refused') = (recipient = 'nobody')
                                            and coalesce(refunds, 0) = (status = 'refused')::int)
                            from tidewater.sends left join (select send, count(*) as refunds
                            from tidewater.received group by send) r on send = id";
            assert_eq!(rows(source, is_right), "t");
        }
        assert_eq!(total(&self.urls), self.opening_total);
    }
}

fn total(urls: &[String; 2]) -> u128 {
    urls.iter().map(|url| rows(url, TOTAL).parse::<u128>().unwrap()).sum()
}

/// Pays until it is told to stop, and repeats each payment with its key until it is confirmed.
async fn write(
    database: Database,
    to: &str,
    writer: usize,
    is_stopping: Arc<AtomicBool>,
) -> Vec<String> {
    let (mut confirmed, mut client) = (Vec::new(), None::<Client>);
    while !is_stopping.load(Relaxed) {
        let key = format!("{writer}-{}", confirmed.len());
        let recipient = if confirmed.len() % 10 == 9 { "nobody" } else { "7" };
        let sql = format!(
            "select ledger.pay('{key}', '{writer}', '{to}', '{recipient}', 'EUR', 0.25, '{key}')"
        );
        let mut attempt = async || -> Result<i64, Error> {
            let open = match client.take() {
                Some(open) => open,
                None => database.connect().await?,
            };
            let id = open.query_one(&sql, &[]).await?.get(0);
            client = Some(open);
            Ok(id)
        };
        let id = loop {
            tokio::time::sleep(Duration::from_millis(5)).await;
            if let Ok(id) = attempt().await {
                break id;
            }
        };
        confirmed.push(format!("{key}|{id}"));
    }
    confirmed
}
