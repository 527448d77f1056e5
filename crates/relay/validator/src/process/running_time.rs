//! Times a request without counting a pause of this process.

use std::{pin::pin, time::Duration};

use tokio::time::timeout;

/// The output of `work`, and how long it took in whole `tick`s. A pause of this process counts as
/// one tick at most, however long it lasts.
pub async fn timed<T>(tick: Duration, work: impl Future<Output = T>) -> (T, Duration) {
    let (mut work, mut took) = (pin!(work), Duration::ZERO);
    loop {
        match timeout(tick, &mut work).await {
            Ok(output) => return (output, took),
            Err(_) => took += tick,
        }
    }
}
