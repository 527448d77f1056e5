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

/// A read that concurrent callers share, each only if it began after that caller asked. So no
/// caller gets an answer that is older than its question.
pub struct SharedRead<T>(Mutex<Option<(Instant, T)>>);

impl<T> Default for SharedRead<T> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<T: Clone> SharedRead<T> {
    /// Returns the result of `fetch`, or of another caller's that began after this call.
    pub async fn or(&self, fetch: impl Future<Output = T>) -> T {
        let asked = Instant::now();
        let mut latest = self.0.lock().await;
        match &*latest {
            Some((began, answer)) if *began > asked => answer.clone(),
            _ => latest.insert((Instant::now(), fetch.await)).1.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_read_that_had_begun_does_not_answer_a_later_question() {
        let shared = SharedRead::default();
        let fetch = async |asker| {
            tokio::time::sleep(Duration::from_millis(5)).await;
            asker
        };
        let asks = (0..4).map(|asker| shared.or(fetch(asker)));
        assert_eq!(futures::future::join_all(asks).await, [0, 1, 1, 1]);
    }

    #[tokio::test]
    async fn a_crowd_costs_as_much_as_one_asker() {
        let recent = Cached::with_ttl(Duration::MAX);
        let asks = (0..100).map(|asker| recent.or(async move { asker }));
        assert_eq!(futures::future::join_all(asks).await, [0; 100]);
    }
}
