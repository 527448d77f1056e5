//! The loop and the search with which the archive's readers ask the ledgers.

use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::Error;

/// How long a reader that has caught up waits before it asks again. Longer waits make larger commits.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long it waits at least, however many searches want a new reading.
const SHORTEST_PAUSE: Duration = Duration::from_millis(20);
/// How long it waits after a ledger has failed to answer.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Repeats `step`, which returns whether there is more to read at once, until the archive must stop.
/// `report` is told of each new reason to try again, and when there is none. `wake` ends a pause.
pub async fn repeat(
    step: impl AsyncFn() -> Result<bool, Error>,
    report: impl Fn(Option<String>),
    wake: &Notify,
) -> Result<Infallible, Error> {
    let mut last_problem = None;
    loop {
        let (pause, problem) = match Box::pin(step()).await {
            Ok(true) => (Duration::ZERO, None),
            Ok(false) => (POLL_INTERVAL, None),
            Err(error @ (Error::Ledger(_) | Error::DiskFull(_))) => {
                (RETRY_INTERVAL, Some(error.to_string()))
            }
            Err(error) => return Err(error),
        };
        if last_problem.replace(problem.clone()).as_ref() != Some(&problem) {
            report(problem);
        }
        if !pause.is_zero() {
            sleep(SHORTEST_PAUSE).await;
            _ = timeout(pause, wake.notified()).await;
        }
    }
}

/// The first number from `low` to before `high` that `holds`, or else `high`. All later ones must hold too.
pub async fn first_that_holds(
    mut low: u64,
    mut high: u64,
    holds: impl AsyncFn(u64) -> Result<bool, Error>,
) -> Result<u64, Error> {
    let mut probe = low;
    while low < high {
        match holds(probe).await? {
            true => high = probe,
            false => low = probe + 1,
        }
        probe = low.midpoint(high);
    }
    Ok(high)
}
