//! Times a request without counting a pause of this process.

use std::{pin::pin, time::Duration};

use tokio::time::{Instant, timeout};

/// A pause of this process counts as this much at most, however long it lasts.
const TICK: Duration = Duration::from_millis(200);

/// Returns the output of `work`, and for how long this process ran while it waited for it.
pub async fn running_time<T>(work: impl Future<Output = T>) -> (T, Duration) {
    let (mut work, mut took) = (pin!(work), Duration::ZERO);
    loop {
        let began = Instant::now();
        let output = timeout(TICK, &mut work).await;
        took += TICK.min(began.elapsed());
        if let Ok(output) = output {
            return (output, took);
        }
    }
}
