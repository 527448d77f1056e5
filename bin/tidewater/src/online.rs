//! What the commands that talk to a running network have in common: a client, and a deadline.

use std::time::Duration;

use anyhow::{Result, anyhow};
use tidewater_connector::LedgerError;
use tidewater_deploy::NetworkDir;
use tidewater_gateway::Observer;
use tidewater_ledger_client::{Client, Error};
use tidewater_net::Network;
use tokio::time::{Instant, sleep};

use crate::place::Place;
use tidewater_cli::block_on;

pub const ASK_EVERY: Duration = Duration::from_millis(100);
pub const IS_IT_UP: &str = "Is the network up? `tidewater up` starts a local one";

/// Runs `work` against the network in `place`.
pub fn with_client<T>(
    place: &Place,
    work: impl AsyncFnOnce(&NetworkDir, &Client) -> Result<T>,
) -> Result<T> {
    let site = place.site()?;
    block_on(async {
        let client = Client::new(site.network(), site.dialer());
        work(&site, &client).await.map_err(advise)
    })
}

/// The same, for a command that only looks.
pub fn with_observer<T>(
    place: &Place,
    work: impl AsyncFnOnce(&Network, &Observer) -> Result<T>,
) -> Result<T> {
    let site = place.site()?;
    block_on(async {
        work(site.network(), &Observer::new(site.network(), site.dialer())).await.map_err(advise)
    })
}

fn advise(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(Error::Unanswered(LedgerError::Unavailable(_))) => anyhow!("{error:#}. {IS_IT_UP}"),
        _ => error,
    }
}

/// Reads a flag's number of seconds.
pub fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().and_then(|number| Duration::try_from_secs_f64(number).ok());
    seconds.ok_or("expected a number of seconds, like 30 or 0.5")
}

/// Asks again while `is_passing` says that the failure may pass, for as long as `patience` lasts.
pub async fn persist<T, E>(
    patience: Duration,
    is_passing: impl Fn(&E) -> bool,
    ask: impl AsyncFn() -> Result<T, E>,
) -> Result<T, E> {
    let deadline = Instant::now() + patience;
    loop {
        match ask().await {
            Err(error) if is_passing(&error) && Instant::now() < deadline => sleep(ASK_EVERY).await,
            outcome => return outcome,
        }
    }
}
