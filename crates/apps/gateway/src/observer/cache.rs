//! Single-flight reads of one value, which is fetched on demand by one caller at a time.
//!
//! The callers who wait are all woken together. Under a fair lock each would wait for the one before
//! it to be scheduled, and on a busy runtime that queue grows faster than it drains.

use std::time::Duration;

use tokio::{
    sync::watch,
    time::{Instant, sleep_until},
};

struct Reading<T> {
    began: Instant,
    ended: Instant,
    value: T,
}

struct State<T> {
    latest: Option<Reading<T>>,
    is_fetching: bool,
}

struct SingleFlight<T>(watch::Sender<State<T>>);

/// The right to fetch. Dropping it wakes the others, so one of them takes over a cancelled fetch.
struct Turn<'a, T>(&'a SingleFlight<T>);

impl<T> Drop for Turn<'_, T> {
    fn drop(&mut self) {
        self.0.0.send_modify(|it| it.is_fetching = false);
    }
}

impl<T> Default for SingleFlight<T> {
    fn default() -> Self {
        Self(watch::Sender::new(State { latest: None, is_fetching: false }))
    }
}

impl<T: Clone> SingleFlight<T> {
    fn latest(&self, serves: impl Fn(&Reading<T>) -> bool) -> Option<T> {
        self.0.borrow().latest.as_ref().filter(|it| serves(it)).map(|it| it.value.clone())
    }

    fn store(&self, began: Instant, value: T) {
        self.0.send_modify(|it| it.latest = Some(Reading { began, ended: Instant::now(), value }));
    }

    /// Returns a reading that `serves`, or else fetches one, at least `spacing` after the last began.
    async fn or(
        &self,
        serves: impl Fn(&Reading<T>) -> bool,
        spacing: Duration,
        fetch: impl Future<Output = T>,
    ) -> T {
        let mut changes = self.0.subscribe();
        let last_began = loop {
            let (mut served, mut turn) = (None, None);
            self.0.send_if_modified(|state| {
                served = state.latest.as_ref().filter(|it| serves(it)).map(|it| it.value.clone());
                if served.is_none() && !std::mem::replace(&mut state.is_fetching, true) {
                    turn = Some(state.latest.as_ref().map(|it| it.began));
                }
                false
            });
            match (served, turn) {
                (Some(value), _) => return value,
                (None, Some(last_began)) => break last_began,
                (None, None) => _ = changes.changed().await,
            }
        };
        let _turn = Turn(self);
        if let Some(due) = last_began.map(|it| it + spacing).filter(|it| *it > Instant::now()) {
            sleep_until(due).await;
        }
        let (began, value) = (Instant::now(), fetch.await);
        self.store(began, value.clone());
        value
    }
}

/// A value with a time to live.
pub struct Cached<T> {
    ttl: Duration,
    flight: SingleFlight<T>,
}

impl<T: Clone> Cached<T> {
    pub fn with_ttl(ttl: Duration) -> Self {
        Self { ttl, flight: SingleFlight::default() }
    }

    /// Returns the cached value, if it is fresh.
    pub fn peek(&self) -> Option<T> {
        self.flight.latest(|it| it.ended.elapsed() < self.ttl)
    }

    /// Returns the cached value, however old it is.
    pub fn last(&self) -> Option<T> {
        self.flight.latest(|_| true)
    }

    /// Caches a value that has just been read in another way.
    pub fn set(&self, value: T) {
        self.flight.store(Instant::now(), value);
    }

    /// Returns the cached value, or runs `fetch` if that had expired when this was called.
    pub async fn or(&self, fetch: impl Future<Output = T>) -> T {
        let asked = Instant::now();
        let is_fresh = |it: &Reading<T>| asked.saturating_duration_since(it.ended) < self.ttl;
        self.flight.or(is_fresh, Duration::ZERO, fetch).await
    }
}

/// A read that concurrent callers share, each only if it began after that caller asked. So no
/// caller gets an answer that is older than its question.
pub struct SharedRead<T> {
    spacing: Duration,
    flight: SingleFlight<T>,
}

impl<T> Default for SharedRead<T> {
    fn default() -> Self {
        Self::spaced(Duration::ZERO)
    }
}

impl<T> SharedRead<T> {
    /// Its reads begin at least `spacing` apart, which bounds what any number of callers cost.
    pub fn spaced(spacing: Duration) -> Self {
        Self { spacing, flight: SingleFlight::default() }
    }
}

impl<T: Clone> SharedRead<T> {
    /// Returns the result of `fetch`, or of another caller's that began after this call.
    pub async fn or(&self, fetch: impl Future<Output = T>) -> T {
        let asked = Instant::now();
        self.flight.or(|it| it.began > asked, self.spacing, fetch).await
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_read_that_had_begun_does_not_answer_a_later_question() {
        let shared = SharedRead::default();
        let (release, released) = watch::channel(false);
        let fetch = async |asker| released.clone().wait_for(|it| *it).await.map(|_| asker).ok();
        let asks = futures::future::join_all((0..4).map(|asker| shared.or(fetch(asker))));
        let (answers, _) = futures::join!(asks, async { release.send_replace(true) });
        assert_eq!(answers, [0, 1, 1, 1].map(Some));
    }

    #[tokio::test]
    async fn a_crowd_costs_as_much_as_one_asker() {
        let recent = Cached::with_ttl(Duration::MAX);
        let asks = (0..100).map(|asker| recent.or(async move { asker }));
        assert_eq!(futures::future::join_all(asks).await, [0; 100]);
    }

    #[tokio::test]
    async fn a_waiter_that_is_not_polled_holds_up_nobody_and_another_takes_over_a_cancelled_fetch()
    {
        let recent = Cached::with_ttl(Duration::MAX);
        let mut first = Box::pin(recent.or(std::future::pending()));
        let [mut parked, mut last] = [1, 2].map(|it| Box::pin(recent.or(std::future::ready(it))));
        assert_eq!((&mut first).now_or_never(), None);
        assert_eq!([(&mut parked).now_or_never(), (&mut last).now_or_never()], [None, None]);
        drop(first);
        assert_eq!((last.await, parked.await), (2, 2));
    }
}
