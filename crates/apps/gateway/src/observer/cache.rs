//! A single-flight cache of one value, with a time to live. The value is fetched on demand, by one
//! caller at a time.

use std::time::Duration;

use tokio::{sync::Mutex, time::Instant};

pub struct Cached<T> {
    ttl: Duration,
    latest: Mutex<Option<(Instant, T)>>,
}

impl<T: Clone> Cached<T> {
    pub fn with_ttl(ttl: Duration) -> Self {
        Self { ttl, latest: Mutex::new(None) }
    }

    /// Returns the cached value, if it is fresh and no fetch is in progress.
    pub fn peek(&self) -> Option<T> {
        let latest = self.latest.try_lock().ok()?;
        latest.as_ref().filter(|(at, _)| at.elapsed() < self.ttl).map(|(_, it)| it.clone())
    }

    /// Returns the cached value, or runs `fetch` if that has expired.
    pub async fn or(&self, fetch: impl Future<Output = T>) -> T {
        let mut latest = self.latest.lock().await;
        match &*latest {
            Some((at, answer)) if at.elapsed() < self.ttl => answer.clone(),
            _ => {
                let answer = fetch.await;
                latest.insert((Instant::now(), answer)).1.clone()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_crowd_costs_as_much_as_one_asker() {
        let recent = Cached::with_ttl(Duration::MAX);
        let asks = (0..100).map(|asker| recent.or(async move { asker }));
        assert_eq!(futures::future::join_all(asks).await, [0; 100]);
    }
}
