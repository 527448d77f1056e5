//! An answer that all who ask at about the same time share.
//! It is fetched only when somebody asks, and by one asker at a time.

use std::time::Duration;

use tokio::{sync::Mutex, time::Instant};

pub struct Recent<T> {
    lasts: Duration,
    latest: Mutex<Option<(Instant, T)>>,
}

impl<T: Clone> Recent<T> {
    pub fn lasting(lasts: Duration) -> Self {
        Self { lasts, latest: Mutex::new(None) }
    }

    /// The latest answer, if it is fresh and nobody is fetching another.
    pub fn peek(&self) -> Option<T> {
        let latest = self.latest.try_lock().ok()?;
        latest.as_ref().filter(|(at, _)| at.elapsed() < self.lasts).map(|(_, it)| it.clone())
    }

    /// The latest answer, or what `fetch` gives if that one is too old.
    pub async fn or(&self, fetch: impl Future<Output = T>) -> T {
        let mut latest = self.latest.lock().await;
        match &*latest {
            Some((at, answer)) if at.elapsed() < self.lasts => answer.clone(),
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
        let recent = Recent::lasting(Duration::MAX);
        let asks = (0..100).map(|asker| recent.or(async move { asker }));
        assert_eq!(futures::future::join_all(asks).await, [0; 100]);
    }
}
