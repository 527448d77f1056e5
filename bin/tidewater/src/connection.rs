//! Connects a command to a running network, and retries requests until a timeout.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, anyhow};
use tidewater_aggregator::{confirm_register, discover};
use tidewater_cli::block_on;
use tidewater_connector::LedgerError;
use tidewater_deploy::NetworkDir;
use tidewater_gateway::Observer;
use tidewater_ledger_client::{Client, Error};
use tidewater_net::Network;
use tidewater_protocol::{LedgerId, TextError};
use tokio::time::{Instant, sleep};

use crate::network_dir::NetworkDirArg;
use crate::undecided::Undecided;
use crate::{last_words, names};

pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
pub const NETWORK_DOWN_HINT: &str = "Is the network up? `tidewater up` starts a local one";

/// Whether this process has found that the register has grown since it was read.
static HAS_MISSED_NEWCOMER: AtomicBool = AtomicBool::new(false);

/// Runs `command`, and once more if it did nothing because it learnt too late of a newcomer. Only
/// the second run waits for every ledger and asks the validators, which are the first to know.
pub fn repeat_for_newcomer<T>(command: impl Fn() -> Result<T>) -> Result<T> {
    match command() {
        Err(_) if HAS_MISSED_NEWCOMER.load(Relaxed) && !last_words::has_signed() => command(),
        ended => ended,
    }
}

/// Has [`repeat_for_newcomer`] run this command again if it fails, with the newest register.
pub fn note_missed_newcomer() {
    HAS_MISSED_NEWCOMER.store(true, Relaxed);
}

/// Runs `work` with a client of the network in `--dir`, including the ledgers that have joined it.
pub fn with_client<T>(
    dir_arg: &NetworkDirArg,
    work: impl AsyncFnOnce(&NetworkDir, &Client) -> Result<T>,
) -> Result<T> {
    let dir = dir_arg.open()?;
    let ring = dir.network().ring_path().unwrap_or_default();
    dir.network().load_ring(&ring)?;
    block_on(async {
        if HAS_MISSED_NEWCOMER.load(Relaxed) {
            // If this fails, the newcomer may be missed again, and `confirm_denial` says why.
            _ = confirm_register(dir.network(), dir.dialer()).await;
        }
        let client = Client::new(&discover(dir.network(), dir.dialer()).await, dir.dialer());
        // The file only spares later commands a search, and the folder may be read-only.
        let save_ring = || _ = dir.network().save_ring(&ring);
        save_ring();
        let dir = dir.latest();
        names::set_register(dir.network().register());
        let outcome = work(&dir, &client).await;
        // A search for revisions can outlast `discover`.
        save_ring();
        match outcome {
            Err(error) => Err(add_hint(confirm_denial(error, &dir).await)),
            done => done,
        }
    })
}

/// Returns `error`, unless it denies a ledger or an asset that may have joined unnoticed.
async fn confirm_denial(error: anyhow::Error, dir: &NetworkDir) -> anyhow::Error {
    let name = match (error.downcast_ref(), error.downcast_ref()) {
        (Some(TextError::UnknownLedger { found, .. }), _) => format!("ledger {found}"),
        (Some(TextError::UnknownAsset { found, .. }), _) => format!("asset {found}"),
        (_, Some(Error::UnknownLedger(id))) => format!("ledger {id}"),
        _ => return error,
    };
    let cause = match confirm_register(dir.network(), dir.dialer()).await {
        Ok(_) if dir.network().is_latest() => return error,
        Ok(_) => {
            note_missed_newcomer();
            "this command learnt too late of a newcomer".to_owned()
        }
        Err(cause) => cause.to_string(),
    };
    anyhow!(Undecided(format!(
        "cannot tell whether {name} has joined, so this run did nothing: {cause}"
    )))
}

/// Runs `work` with a read-only observer of the network in `--dir`.
pub fn with_observer<T>(
    dir_arg: &NetworkDirArg,
    work: impl AsyncFnOnce(&Network, &Observer) -> Result<T>,
) -> Result<T> {
    with_client(dir_arg, async |dir, _| {
        work(dir.network(), &Observer::new(dir.network(), dir.dialer())).await
    })
}

fn add_hint(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(Error::Ledger(LedgerError::Unavailable(_))) => {
            anyhow!("{error:#}. {NETWORK_DOWN_HINT}")
        }
        Some(cause) if error.chain().count() == 1 => anyhow!(cause.explain(&names::register())),
        _ => error,
    }
}

/// Parses a number of seconds, which may have a fraction.
pub fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().and_then(|number| Duration::try_from_secs_f64(number).ok());
    seconds.ok_or("expected a number of seconds, like 30 or 0.5")
}

/// Repeats `ask` while its error `is_transient`, until `timeout` has passed.
pub async fn retry<T, E>(
    timeout: Duration,
    is_transient: impl Fn(&E) -> bool,
    ask: impl AsyncFn() -> Result<T, E>,
) -> Result<T, E> {
    let deadline = Instant::now() + timeout;
    loop {
        match ask().await {
            Err(error) if is_transient(&error) && Instant::now() < deadline => {
                sleep(POLL_INTERVAL).await
            }
            outcome => return outcome,
        }
    }
}

/// Runs `read`, which streams the blocks of `ledger` and would reconnect for ever, until that ledger
/// has not answered for `timeout`.
pub async fn while_answering<T>(
    client: &Client,
    ledger: LedgerId,
    timeout: Duration,
    read: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    const PROBE_INTERVAL: Duration = Duration::from_secs(1);
    let silence = async {
        loop {
            sleep(PROBE_INTERVAL).await;
            if let Err(error) = retry(timeout, |_| true, async || client.newest(ledger).await).await
            {
                return error;
            }
        }
    };
    tokio::select! {
        result = read => result,
        error = silence => Err(error),
    }
}
