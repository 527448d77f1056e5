//! The traffic of `tidewater up --load` from one PostgreSQL ledger: an application that calls the
//! example ledger's `pay`, with one transaction for each message.

use std::time::Duration;

use rand::distr::{Alphanumeric, SampleString};
use tidewater_postgres::{
    Database, Error,
    tokio_postgres::{Client, Statement},
};
use tokio::time::{interval, sleep};

/// The number of connections, each of which sends an equal part of the traffic.
const CONNECTIONS: u32 = 16;
const RECONNECT_INTERVAL: Duration = Duration::from_millis(200);
const PAY: &str = "select ledger.pay($1, $2, $3, $4, $5, $6::text::numeric, $7)";

/// The arguments of `ledger.pay` after the idempotency key. A notice has no asset and no amount.
pub type Payment = [Option<String>; 6];

/// Sends one payment from `draw` in each `period`, until the process ends.
pub fn start(
    database: &Database,
    period: Duration,
    draw: impl Fn() -> Payment + Clone + Send + 'static,
) {
    for index in 0..CONNECTIONS {
        let (database, draw) = (database.clone(), draw.clone());
        tokio::spawn(async move {
            sleep(period * index).await;
            let (mut ticks, mut client) = (interval(period * CONNECTIONS), None);
            loop {
                ticks.tick().await;
                let (key, payment) = (Alphanumeric.sample_string(&mut rand::rng(), 20), draw());
                // The key makes it safe to repeat a call whose answer was lost.
                while pay(&database, &mut client, &key, &payment).await.is_err() {
                    client = None;
                    sleep(RECONNECT_INTERVAL).await;
                }
            }
        });
    }
}

/// Fails only if the connection does. A payment that the ledger turns down is dropped.
async fn pay(
    database: &Database,
    client: &mut Option<(Client, Statement)>,
    key: &str,
    [from, ledger, to, asset, amount, text]: &Payment,
) -> Result<(), Error> {
    let (client, statement) = match client {
        Some(open) => open,
        None => {
            let opened = database.connect().await?;
            let statement = opened.prepare(PAY).await?;
            client.insert((opened, statement))
        }
    };
    match client.execute(&*statement, &[&key, from, ledger, to, asset, amount, text]).await {
        Err(error) if client.is_closed() => Err(error.into()),
        _ => Ok(()),
    }
}
